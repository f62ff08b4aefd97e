# Open findings

Everything that is known to be wrong or missing, and is not fixed yet. The simulator's failing seeds are listed in
[simulator.md](simulator.md#open). A finding leaves this page only with a test that fails without its fix.

## Snapshots

## Copies

## Holding and deleting data

## Transfers

## The user's loop

## PyTorch
- The adapter can't see a `GradScaler` that the loop uses and `join` was not given. The optimizer then gets scaled gradients, as it
  would in plain PyTorch without `scaler.step`.
- Each gradient's checksum is compared by itself, which on an accelerator would synchronise once for each tensor.

## Recovery

## Changing the store

## Tests
