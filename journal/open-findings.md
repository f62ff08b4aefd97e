# Open findings

Everything that is known to be wrong or missing, and is not fixed yet. The simulator's failing seeds are listed in
[simulator.md](simulator.md#open). A finding leaves this page only with a test that fails without its fix.

## Snapshots

## Copies

## Holding and deleting data

## Transfers

## The user's loop

## PyTorch

## Recovery

## Changing the store

## Tests
