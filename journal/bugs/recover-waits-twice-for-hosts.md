# `instep recover` waited for starting hosts after they had had ten seconds

Status: fixed. It cost 3 s, and was no hang.

**How it showed.** Seeds 1003062758, 1006092065 and 1012059849, on `b5858eb8`, were still checking the pieces at the simulator's deadline of 20 s. Three waits add up. The first was traced in the last of those seeds.

| time | wait |
| --- | --- |
| 7.6 s | The restored ledger names another store, so a standby leaves the office to others for 3.6 s. A late pulse of the dead leader begins that again, and makes the standby more patient. |
| 10 s | The store must stand still, since the ledger doesn't know its last leader. |
| 3 s | Hosts that are starting may connect. |

**Fix.** The third wait now runs during the second. The disks are still searched only afterwards.

**Test.** `recover_waits_for_starting_hosts_while_it_waits_for_the_last_leader` fails without the fix. The three seeds pass with it, under the same deadline.

**Cost.** None.
