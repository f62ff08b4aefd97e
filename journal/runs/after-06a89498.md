# Sweeps of 06a89498, and a test run under load

## The simulator
| sweep | first seed | seeds | failed |
| --- | --- | --- | --- |
| full | 1,310,000,000 | 10,000 | 1 |
| `--everyday` | 1,311,000,000 | 10,000 | 0 |
| `--always kept` | 1,312,000,000 | 10,000 | 1 |

- Seed 1310000241 hangs after 36 faults, in its third generation. It has no members, and its leader saves a record every 0.8 s without naming a wait. Its workers [were waiting for a third host](../bugs/unnamed-wait-for-hosts.md).
- Seed 1312006635 keeps one step more than `--keep-last 1` asks for, in [the fence after an accepted loss](../bugs/fence-keeps-a-step-too-many.md). No step is lost.
- On an earlier commit, `--always kept` hung in seed 1302001857, after a damaged store and a lost ledger during `instep store --none`. The cause was that of the first seed.

## The tests under load
The tests of an earlier commit ran at a load of about 80, while the hypervisor took over 40% of the time. Five failed.

| test | why |
| --- | --- |
| `test_every_type_and_every_mistake_is_checked...[python]` | Its killed worker had not yet been admitted, so nobody needed the history that it then deletes. |
| `test_stand_ins_in_pytorch` | Two workers had not joined after 62 s. |
| `test_a_takeover_costs_commits_by_snapshot...` | Snapshots took 22 to 27 s in place of 12.6 s, so the two at the takeover passed its limit of 37.8 s. |
| Two tests of etcd's failover in crates/storage | A call took 0.75 and 0.80 s. `make test` runs nothing beside them. |

## CI on 0ae2c5ea
The hypervisor took about 55% of the time. The linters and all Rust tests passed, and three of 2,747 Python tests failed, so the later stages did not run. Those three then passed by themselves.

| test | why |
| --- | --- |
| `test_a_takeover_costs_commits_by_snapshot...` | Snapshots took 21 s, and the takeover 39 s. By itself it took 28 s. |
| `test_the_store_does_not_grow_with_the_number_of_steps[directory]` | Step 600 did not come in 60 s. Side by side afterwards, the test took 81 s on this code and on 2a8d7e20. |
| `test_disks_and_the_store_hold_far_less_than_the_whole_log` | 3,000 steps did not come in 280 s. By itself it took 202 s, at about 44% of steal. |
