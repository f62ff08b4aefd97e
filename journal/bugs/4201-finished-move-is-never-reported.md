# A finished move is never reported

Status: open.

- **Found by** an independent review of the newest fixes to the core and the commands.
- **How it showed.** `instep store --none` on a finished or stopped job that is run again moved the job, but waited for running members until its timeout, in about five of six tries. 0.2.0 did so too.
- **Cause.** `is_new_place_filled` counts only the hosts that are heard when the command asks, and they exit between two polls.
- **Fix.** None was tried. Starting the hosts with no worker lets the command succeed.
- **Test.** Scenario 4201 in tests/attacks. It is a race, so CI does not run it.
