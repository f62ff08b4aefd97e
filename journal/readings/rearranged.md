# Second readings: tests that were rearranged inside two fixes, and hosts that fall silent one by one

An independent review, which wrote none of these changes, read them from their diffs. The rule is that of [first-round.md](first-round.md). **No test has become less strict. One case had lost its test, and has one again.**

| commit | change | verdict |
| --- | --- | --- |
| `2850ffd3` | The partition in `a_step_that_was_refused_beyond_a_partition_is_never_replayed_there` has moved into a function | As strict. The same statements run in the same order, and the assertion is unchanged. |
| `2850ffd3` | `pieces_of_steps_that_were_given_up_...` is no longer expected to fail, and shares its body with a second script | As strict. It gets the same setup and the same 3 steps as before. |
| `2850ffd3` | `give_up_and_restart` also asserts after its wait that no sample is blamed | Only stricter. |
| `69c8f0a4` | `train` has a parameter `until` and one more kind of trouble, and a test is no longer expected to fail | As strict. The default is the old 3, no earlier test asks for that trouble, and the body of that test is unchanged. |
| `8b8190f9` | Two tests stop the coordinator before the other hosts | Right, as [an earlier reading](last.md) says. But no test was left in which the leader sees the hosts of a wave fall silent one by one, and then goes too. |

`the_last_host_keeps_every_step_if_the_others_fall_silent_one_by_one` in `crates/sim/tests/scripts/removed_member.rs` now covers that, with gaps from 20 ms to 2.5 s, with a notice and with a restart.
It demands that `instep recover` keeps every committed step, whether the last disk has a reserve or a whole snapshot.
