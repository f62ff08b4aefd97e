# The last host of a wave saved no reserve in four cases

Status: fixed.

**How it showed.** An independent review varied the test of the [reserve](lone-host-is-killed-while-it-waits.md) in the simulator. All hosts but one were lost with their disks, and the
last one was then killed or left. In these cases `instep recover` gave up every committed step.

| case | cause | fix |
| --- | --- | --- |
| The last host was a spare, in a job that calls `commit`. | It could complete no step, so it stayed a newcomer, and those were not taken to have the state. Nor did it go on alone after 300 s. | A snapshot that is saved and proved shows that it has the state. |
| It had a notice, and steps took a second or more. | A repair was ordered only once commits were overdue, and its worker had left by then. | It is ordered as soon as the wait begins. |
| Its worker died while the slices were written. | The reserve was named only while a member had the state. | Only the disk is asked about. |
| Workers mixed `commit` and `advance`, and a record was on its way. | The snapshot was ordered of the newest step, which a worker in `commit` had not applied. | That step and the one before are tried in turn. |

**Test.** The five scripts in `crates/sim/tests/scripts/reserve.rs`, each of which fails without its fix.

**Cost.** None.

**Review.** A second independent review tried two workers on each host, a last spare under `advance` and under mixed calls, a notice, and a restart of the leader, and found
[two more cases](no-reserve-after-a-restart-or-a-notice.md) without a reserve.
