# Releasing a step before the ledger has it

Every step waits for the ledger to take its `Agree` entry. `crates/model/src/release.rs` checks the rules under which the hosts could be told first. The runtime doesn't do so yet.
