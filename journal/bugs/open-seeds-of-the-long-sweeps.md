# The open seeds of the long sweeps

Status: fixed. Each was traced on `b5858eb8`, or on `b26c498e` if it failed only there. Of ten seeds, seven were faults of the runtime, although most had been taken for waits by design or errors of the simulator.

| seeds | cause |
| --- | --- |
| 1003035844 | [`instep recover` gave up the only history that was left.](recover-drops-the-only-history.md) |
| 1005037064 | [An only copy stayed on a host with a notice.](only-copy-on-a-host-with-a-notice.md) |
| 1004037241 | [A learner never got a state.](second-learner-never-asks.md) |
| 1005031374 | [`instep init` was refused for ever.](init-judged-by-another-store.md) |
| 1003062758, 1006092065 | [`instep recover` waited twice for hosts.](recover-waits-twice-for-hosts.md) |
| 1001030937 | [A learner dropped a replay without need.](replay-dropped-before-its-hash.md) |

## Errors of the simulator
These include later seeds, and those that had been called bounded waits by reading alone. With the corrections, each runs to its end.

| seeds | what happens | correction |
| --- | --- | --- |
| 1007049893, 1012043259 | One machine creates several jobs on empty ledgers. The leader rightly names a command for the job in its ledger. The oracle followed another, since a dead leader's fence had reached a store late, or since the ledger had adopted a closing record, which is no fence. | After the faults, the oracle follows the job of a ledger that has had no other. |
| 1005029149 | A stray run repeats a lone replay, as it must. Its store is full, so only its ledger gets the hash. That ledger is lost, and the next stray run repeats the replay too. The oracle allowed one repetition for each step. | It allows another if the ledger doesn't know the leader that ordered the last. |
| 1012059316, 1000012831, 1003047219, 1003057883, 1004060276, 1005078918 | An evicted worker hangs for 45 s. Its host has a last copy, learns of the notice when that worker wakes, and stays for 20 s. | The stay counts from when such a worker leaves its loop. |
| 1007031220 | The job takes 500 steps a second, and a snapshot is being saved. The log has 1,925 steps, and 344 more are only agreed. | The bound of 2,048 steps is on the committed log. The agreed steps have their own, of 1,024. |
| 1000037985, 1000054663, 1000062157, 1005053729, 1005095824 | Copies of a dead leader's pulses reach the ledger up to 12 s after a fault. No standby can tell them from a live leader's, so the next claim is late. | While nobody leads, the deadline counts from the last such pulse, as it already did from a stray claim. |
| 1005085946, 1006084224, 1011001296 | The job finishes late in the 20 s, without a further step. Its hosts then stay 10 s for an unreadable object. | The first finish after the faults counts like a step. |
| 1001030278 | [The last host stays for one that has vanished.](last-hosts-wait-for-a-silent-one.md) | That may take 40 s, if `status` says so. |

Four seeds are still misjudged. In 1003025170 the job names its command within the deadline, but the simulator's operator waits 4 s more before it acts. In 1002053260 and 1006025456, steps go on, but the simulator's own slow steps never leave 16 workers together for four steps. In 1000020676, a job finishes on an excused second history, and the oracle waits for the first.
