# A sound fork is refused after a lost store

- **Found by** an independent review of the newest fixes to the core and the commands.
- **How it showed.** Once a fork has given up a lost store, although no step was lost, the same `instep fork` fails. 0.2.0 says that the fork exists.
- **Cause.** Since the fix of 4103, `has_lost_steps` in crates/cli/src/fork/mod.rs holds for any accepted loss.
- **Fix.** None. That fix stays, since without it the command vouches for a job that has begun again.
- **Test.** Scenario 4202 in tests/attacks is expected to fail.
