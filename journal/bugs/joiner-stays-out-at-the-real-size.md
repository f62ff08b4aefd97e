# A joiner can stay out while the store is short of room

Status: fixed. The real size has since [passed twice with the log](../real-size.md#the-runs-of-030), with 77 GiB free the last time. The fix had [a gap](second-try-forgotten-during-a-load.md), which is closed. It was known as KH1.

**How it showed.** At [the real size](../real-size.md), on 927fe3a7, the joiner had no first step within the script's 600 s. On 1bc139d8 it had taken 71 s. The disk had 75 GiB free in place of 77, which is five times the state, and the machine's own host was busier.
Of 242 samples of `status`, 96 waited for room in the store and 116 for the store itself. The hosts kept to their budgets. That run's logs were not kept, so we don't know how many steps the survivor took meanwhile. It was not run again.

**Likely cause.** Five times the state is about what the job itself needs, so room is short around every snapshot. A shortage drops every hold. A joiner that is slower than the snapshots then loses its log, and begins again.
We reproduced that with steps of 17 MB, a sole member, and a load that takes as long as seven steps. These are the joiner's loads until it got in, in two runs on a loaded machine.

| the store's room | the least `--memory` | a step more, so that the member may give a frozen state | over four times the least |
| --- | --- | --- | --- |
| 5 times the state | 7, 6 | 5, 6 | 2, 6 |
| 15 times | 1, 1 | | |

So the room decides, and the budget hardly does. With a load of four steps it took 3, 2 and 2 loads. The small joiner always got in at last, so a further cause at the real size, or a change between the two commits, is not ruled out.

**Fix.** The leader remembers a learner whose hold a shortage has dropped. At the next shortage, steps wait until that learner has caught up or stops making progress, and `status` says so. Only then is the snapshot ordered.
Waiting at the first shortage was not chosen, since most joiners get in by themselves. A first version waited only for a learner that had begun again from the new snapshot, and failed when its first load outlasted two shortages.

**Cost.** In such a store, a slow joiner stops the job for up to one load and replay. A store that can't say how much room it has still drops every hold when it refuses a write.

**A wait that the fix added.** In six of nine runs of the test on a loaded machine, the job waited for a minute for room, although the joiner no longer needed its hold.
The snapshot that frees the room was ordered only with a new step, or after twice `--patience` without one. When the wait for the joiner ended, no step could come.
It is now ordered as soon as the store has room only for it (`is_only_room_for_snapshot`).

**Test.** tests/test_slow_joiner.py. A third load fails it. So does the long wait.
