# Limits that adapt, and their caps

Status: current.

## The problem
An independent review found three limits that grew by their own effect.

| what happened | cause |
| --- | --- |
| Five hosts waited for one slow joiner for 1, 2, 4 and in the end 60 s (scenario 5104). | Its limit doubled at each return, up to 256 times, while its absence stopped growing at 64 s. |
| After two stalls of the whole fleet, one lost host cost 10 s (5105). | The stalls counted as an overload, whose slack was remembered for three times as long as they had lasted. |
| The silent loss of 30% of 224 real hosts was acted on after 4.4 s. | The leader waits half its slack before it reroutes the group of a lost delegate. That wait then counted as the group's delay, and the slack is three times the delay. |

The rule now is that a wait which the leader has caused is no evidence, and that every limit has a cap. `coordinator/shared/limits.rs` has them all, and a test compares the manual's table with it.
The detectors of silence, lateness, a first step, idle members and ended loops give one kind of `Verdict`, which logs the wait and the limit. Stragglers, thin lines and a split fleet have since joined them. A single broken link has not, since it is judged by a count of failures and not by a time. The real run had logged no limit, so its cause had to be found in the simulator.

## A slow joiner
A worker that needs ever longer looks, at each try, like one that needs a little more. So no rule can let every slow first step through and also bound the wait.

| option | |
| --- | --- |
| No doubling | A joiner that needs 2 s after every admission would never get in. |
| A cap of 30 s alone | A worker that always needs 24 s would still cost the others a quarter of their time, by arithmetic. |
| An absence in proportion to the wait, from the first removal on | A healthy worker that is late once would stay out for many seconds. |
| **That cap, and an absence that goes on doubling up to 32 times the wait** | Chosen. In the end such a worker costs about 5% of the time. |

In 5104 the longest wait is now 30.3 s. A compilation is done once, and goes on while its worker is out, so it needs no doubling at all. What is given up is a joiner that needs over 30 s after every admission. It now needs `--patience`.
The manual had promised every joiner 5 to 30 s more. That was never so while most members wait, and making it so would stop the fleet for 5 s at each slow join. The manual was corrected.

## The slack after a stall
| option | |
| --- | --- |
| A cap of 2 s on the slack | A starved fleet, or hosts that stall together for longer, would be removed. |
| Don't count the time in which the leader heard nobody | It ends 5105, but not the same with nine hosts of ten. |
| The whole slack while many hosts are silent | The loss of an eighth of the fleet would cost 10 s. |
| **The whole slack while delays keep coming, or while most of the hosts that earned it are silent again** | Chosen. Otherwise 1.6 s are left, 2 s after the last delay. |

In 5105 the loss now costs 2.0 s. It is the slack itself that falls, so a hung worker and a lost leader are found sooner too. A stall also makes the fleet count as noisy, and the two together stay within the 2 s of the manual.
A fall takes effect one tick late. Otherwise the group of a lost delegate, which had yet to be rerouted, would be over its limit at once.

What is left: if most of the hosts that have just stalled are then lost, that looks like another stall, and costs up to 10 s.

## Lost delegates
If a host's delegate was quiet too, its silence counts only from its rerouting, for the slack and for the failure timeout. The review had tried that for every rerouted host, and a healthy one was removed: a host that is slow by itself then earns no slack.

In the simulator, 67 of 224 hosts are lost. One host in eight stands still about every 0.6 s, and the others more seldom and for a quarter as long. That noise is invented. These are the seconds until the last was removed, for two or three seeds. No healthy host was.

| the longest pause | no delegate lost | two | three |
| --- | --- | --- | --- |
| 200 ms | 0.6 to 0.8 | 0.5 to 0.8 | 0.5 to 0.8 |
| 300 ms | 0.8 to 1.4 | 0.9 to 1.2 | 0.9 to 1.2 |
| 400 ms | 1.5 to 1.8 | 1.4 to 1.8 | 1.2 to 1.9 |

With such noise the review had measured 1.5 to 1.8 s without delegates, and 3.3 to 7.3 s with two or three. So a delegate's loss now costs about what any host's does.
The aim of 1.5 s is missed in the last row, with or without delegates. There the limit is the usual 375 ms and three times the pauses that healthy hosts have. That margin was left alone, since
[starved fleets already remove healthy hosts](bugs/starved-host-removed-from-a-wide-fleet.md). It has not been measured again on real machines.
