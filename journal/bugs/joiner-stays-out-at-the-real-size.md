# A joiner can stay out while the store is short of room

**Status:** open. No step is lost, and no answer is wrong.

**How it showed.** At [the real size](../real-size.md), on 927fe3a7, the joiner had no first step within the script's 600 s. On 1bc139d8 it had taken 71 s. The disk had 75 GiB free in place of 77, which is five times the state, and the machine's own host was busier.
Of 242 samples of `status`, 96 waited for room in the store and 116 for the store itself. The hosts kept to their budgets. That run's logs were not kept, so we don't know how many steps the survivor took meanwhile. It was not run again.

**Likely cause.** Five times the state is about what the job itself needs, so room is short around every snapshot. A shortage drops every hold. A joiner that is slower than the snapshots then loses its log, and begins again.
We reproduced that with steps of 17 MB, a sole member, and a load that takes as long as seven steps. These are the joiner's loads until it got in, in two runs on a loaded machine.

| the store's room | the least `--memory` | a step more, so that the member may give a frozen state | over four times the least |
| --- | --- | --- | --- |
| 5 times the state | 7, 6 | 5, 6 | 2, 6 |
| 15 times | 1, 1 | | |

So the room decides, and the budget hardly does. With a load of four steps it took 3, 2 and 2 loads. The small joiner always got in at last, so a further cause at the real size, or a change between the two commits, is not ruled out.

**What to do.** Give a store that has a limit room for the joiner's hold too: 11 times the state in all.

**A fix** could put off the snapshot that the shortage orders, and so slow the steps, while a learner makes progress. Or the joiner could ask for a frozen state once it has lost its log. Neither was built.

**Test.** `test_a_joiner_does_not_load_again_and_again_from_a_store_of_five_states` in tests/test_open_bugs.py is expected to fail.
