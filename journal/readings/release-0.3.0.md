# Second reading: the tests that changed for 0.3.0

An independent review read each change to an existing test since 9dd0c590. It had written none of them, except the last, and did not run the simulator.
**No change can excuse a wrong sum or a receipt for a step that is then lost.** One was a little looser than its reason needed, and has been tightened.

## Replaced tests
| commit | change | verdict |
| --- | --- | --- |
| 76fecc70 | Steps may overtake a kept step that is not written. | Right, since the manual allows that. A silent store gives no receipts in any job, so the real demand is the new export without a wait. It runs a moment after the later receipt, and could miss a short gap. The final exports are unchanged. |
| ab1ba63b | A leader knows the record that it read as a standby. | Right. It keeps one record, and only if that was read within 1 s of the claim. A script has the case. |
| 4d6caca2 | A stop's step is at least the last committed one. | Right. Those steps were committed before the answer, and any later step still fails. |
| 5ee04027 | A lone host may wait for a second one. | Right, by the rule that one copy is not enough. The job must name that wait, a witness's disk must be gone, and the excuse ends 60 s after the last notice. |
| 1c3b3a75 | The pause of a worker that has taken no step puts no deadline off. | Stricter. |
| 3dffb69a | After an accepted loss has gone back to an older snapshot, the disks may rebuild the step. | Right for its seed, and **a little looser.** It doesn't ask whether the store lacked that snapshot. So until the next one, a wrong deletion from the store passes if the disks still have every piece. |
| 356fc5ed | The disks stand in only if the job had deleted that snapshot from the store before the fence. | Right, and it closes that gap. The first deletion is judged when it is made. |
| 03b41551 | After an accepted loss, the kept steps may have gaps. | Right. A step may be missing only if a snapshot was saved at least `--keep-last` intervals after it, so that it was rightly deleted. |

## Other changes
| commit | change | verdict |
| --- | --- | --- |
| dbdcacbd, f1c1eb77 | The test of a version that drifts is no longer expected to fail. | Stricter: it has four cases, and also checks the old members' states and each `flush`. |
| f0dcbb42 | The judge of the promises adds passes up. | The same for a job that is not additive. The bound grows by one rounding for each kept pass, as the manual says. A try that was not agreed counts only if it was offered, and the next pass names its samples. |
| 7737d23e, 24485b70, a86c590f, 344d5a40, 1adc1015, d17615c8 | More jobs, cases, scripts and expected failures. | They only add. |
| a64c8ef2 | The simulated operator repeats `instep require` while the ledger has another version. | Right, as the manual asks after a new ledger. No demand has changed. |
| 4188aaec | The simulated worker is split into files. | Its lines have only moved, and it has gained a constructor. |
| c2a94eed | The messages of 0.3.0 are pinned. | Stricter. |
| 6ad32ab1 | The test of `share_memory_` has five kinds of tensor. | Another reader found it stricter: the first case is the old test, with a check of the result. |

## A later replacement
Another reader, who had not written it, read ec5f8dde. A worker that is back in its loop after a resume is judged like any member, and owes its receipts again when it next leaves. That is as strict.

## The last two changes
A reader who had written neither read these.

| commit | change | verdict |
| --- | --- | --- |
| e231e494 | With `spins`, a group's victim strikes only once its fellows have taken their flags. | At least as strict, in all three tests that use `spins`: no assertion or limit has changed, and the fellows now always spin. A fellow that never comes fails the test. The diagnosis is right: in the failed run, both fellows raised `HostError` in `next_step`, and their flags were made 0.94 s after the victim's, when the group had been replaced. A fellow that is still in `next_step` at the strike is now met only by chance, in the cases without `spins`. |
| 9a61e3e5 | Only a failed fetch makes a kept step of a move count as missing. | It affects only the kept steps and the warning of `status`, and a line of the log. Only `is_on_its_way` and the line that sets `unobtainable_since` read the new field, and `unobtainable_since` gets the same values as before. Nothing that is saved has changed. |
