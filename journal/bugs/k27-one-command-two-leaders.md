# K27: The oracle reported a wrong answer when two leaders carried out one `instep recover`

Status: fixed. It was an error of the simulator's oracle, and the runtime is unchanged.

**How it showed.** Seed 181157318 on `17b4704`: "a3.2 has a state that is not the job's after step 47". Two coordinators carry out one command, each with one host. One goes on and
commits steps. The other's fence lands later, in a restored ledger, and is committed by its host. The first one's host then stops that leader, and the next term keeps every step.
A sweep of the simulator found it.

**Cause.** The oracle took all steps from before the later fence for given up, and then objected to a state that had them. They were taken after the operator's command, which gave none of them up.

**Fix.** A loss no longer gives up the steps that follow another fence of the same command (`Oracle::precedes`). The oracle thus demands that they are kept.

**Test.** `a_command_that_two_leaders_carry_out_does_not_give_up_the_steps_that_follow_it` in `crates/sim/tests/scripts/no_harm.rs`, which fails with the same message without the change.

**Cost.** None.
