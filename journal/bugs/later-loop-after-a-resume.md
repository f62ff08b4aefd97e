# A program that a stop had taken past its loop trained in its next one

Status: fixed.

- **Found by** an independent review of the commands that steer a job.
- **How it showed.** A program had two loops, the first until step 10,000, and an evaluation between them. `instep stop` ended the first after step 15, and `instep resume` came during the evaluation. The same processes then joined again, and trained step 16 and all later ones with the second loop's body. Nothing warned.
- **Cause.** A worker forgot a stop when another loop began, and relied on its host to repeat it. `resume` waits only until the loops have ended, and not until the programs have. A restart of the coordinators could do the same in the releases.
- **Fix.** A worker whose loop an operator's stop has ended begins no other. Its later loops have no steps, as they had without the resume, and the program exits.
- **Not chosen.** `resume` could wait until every host has exited. But a program may stay for hours after its loop, and a host that is cut off can't say that it is still there.
- **Test.** `test_a_program_that_a_stop_has_taken_past_its_loop_trains_no_step_in_a_later_one` in tests/test_resume_and_keep.py.
