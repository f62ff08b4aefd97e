# A stopped job needs disks that it has let go

Status: open. No step is lost, and no fix was tried.

- **Found by** an independent review of the operator's commands. 0.2.0 has it too.
- **How it showed.** Three hosts without a store were stopped, and one exited later than the others. Those two exited with 0 and did not ask to keep their disks. Without those disks, the restart waited for `instep recover`.
- **Cause.** In a job without members, `dismiss` in crates/protocol/src/coordinator/ending/dismissal.rs lets a host go that the newest record still names as a witness. No later record drops it.
- **Test.** Scenario 4107 in tests/attacks, which is expected to fail.
