# `instep recover` reported no loss if its leader restarted just after carrying it out

Status: fixed.

**How it showed.** An independent tester of the operator's tools suspected it from the code, and the simulator confirmed it. The leader gave steps up and was killed before it answered.
The command asked the next leader, which found nothing to give up, and reported only that the job "goes on after step 4, the newest that is known to be committed".
A leader with running members would have said "Nothing is lost".

**Cause.** The report was only in the leader's memory, and no commit record names the command that it carries out.

**Fix.** The command carries the loss that was announced to it, and the commit record says whether a loss was ever accepted. If both hold, a leader that has not itself given up
that loss says that an earlier leader may have, and after which step (`describe_earlier_loss` in `decisions.rs`). `instep store --accept-data-loss` gets the same line.

**Test.** `a_command_whose_leader_restarts_just_after_the_loss_does_not_say_that_nothing_is_lost` in `crates/sim/tests/scripts/recover.rs` fails without the fix.

**Cost.** The line says "may". It also appears if the job accepted a loss long ago, and the data that this command would have given up has come back.

**Review.** An independent tester read the fix, and found no fault. On `31042c7f`, no report of a sound move or of a store that was given up was seen to have the new line. No leader was killed between a loss and its report.
