# A finished move is never reported

Status: fixed.

- **Found by** an independent review of the newest fixes to the core and the commands.
- **How it showed.** `instep store --none` on a finished or stopped job that is run again moved the job, but waited for running members until its timeout, in about five of six tries. 0.2.0 did so too.
- **Cause.** `is_new_place_filled` counts only the hosts that are heard when the command asks, and they exit between two polls.
- **Fix.** Once the job has ended, the leader looks for itself before it lets any host go, and remembers that the new place was filled. Holding the hosts until the command had its answer would let a command that is paused keep them.
- **A first fix was too narrow.** It counted no host that had said goodbye, which they all may do within the 50 ms between two of the leader's looks. The scenario then failed once in CI. An ended job without members now counts the disks that its hosts leave behind.
- **Test.** Scenario 4201 in tests/attacks.
