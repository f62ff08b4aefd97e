# Five seeds of the sweeps failed

Status: fixed.

**How it showed.** An independent review found them in the sweeps of `005b9ed6` ([sweeps.md](../sweeps.md)). Each takes 5 to 28 faults, and gives this run only up to `759261fb`.
The five have five causes. None loses data, and one is a wait without an end.

| seed | what the oracle objected to | cause | fix |
| --- | --- | --- | --- |
| 920053667, everyday | The job waits for a sign of life from a dead member. | The only member vanished after the last snapshot. A silent member is removed only if somebody waits for it, and a new worker that loads the last step and exits waits for nobody. So the job **never** finished. | Such a worker counts as waiting (`finish::awaits_only_silent_members`). Its host stays until the members are removed, since only its roster says that a loop has ended. |
| 921053277 | A lost copy is not replaced in time. | A paused host woke up to two orders for one copy. The first named a dead source. The second named live ones, and was dropped as a repetition, so the copy waited 3 s for the first to fail. | A repeated order fetches from its new sources at once, and the first success counts (`Begun::fetch_from_new_sources`). |
| 921041158 | `instep recover` takes 23 s to answer. | The ledger was lost during the command. The new leader waited 10 s for the last one to stop, and only then spent 6 s on an unreadable object. | The store is read during that wait, once the last leader has missed a sign of life (`search_store_early`). |
| 920019314, everyday | A host of a finished job stays for 40 s. | It was kept between a failed copy of its reserve and the next try, although the copy had succeeded and no host was staying. | A host is held only while some other could take its copies (`replication/last_copies.rs`). |
| 920019250, everyday | A second run with a 6 GiB state waits for over 20 s, and `status` gives no reason. | The leader read the snapshot back at one slice a tick, which is 20 slices a second on any store. | [The verification](../verifying-the-store.md) reads 32 at a time, begins each read when the last ends, and shows in `status`. |

**Tests.** `crates/sim/tests/scripts/sweep_findings.rs` has a script for each, which fails without its fix. The first three seeds were also seen to pass with their fixes alone, before any message changed.
The fixes of the last two change messages, so only their scripts show them.

**A wrong guess.** The third looked like too many tries of the unreadable object. Fewer would have passed the seed, and made the command give up on a flaky store sooner. Most of the time was the wait before the tries.
