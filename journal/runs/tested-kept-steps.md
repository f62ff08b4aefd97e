# An independent test of kept steps

Each run had four hosts of one worker, two coordinators and etcd, as real processes on a machine with a load of 100 to 280. It kept every seventh step of a state of 0.8 MB, which depends on every sample and on the order of the steps.
Each export was compared with a plain loop's state, to the bit, and its step and cursor were checked.

## What held
Seven runs went through eight faults each, in a random order: a killed leader, a leader paused for 6 s, a host back with an empty disk, `kill -9` of all, two damaged pieces, two deleted pieces, a move to another store,
and a move during which the leader was killed. Three began without a store. After each fault the newest kept steps were exported from the running job, and after `instep stop` every seventh step.

| `--keep-last` | runs | result |
| --- | --- | --- |
| 6 | 3 | Exactly the last six could be exported. By a mistake of the script, nothing was damaged in a store. |
| 100 | 4 | All were right, and the hosts put damaged and deleted pieces back. One run had both copies of a step damaged a second before its stop, and that export failed with a clear error. |

Five earlier runs are not counted: the script restarted coordinators with the old `--store`, and the job waited, as the manual says. No run happened to move to `--none`.

## What was found
**From no store to a store, `instep store` succeeded before the kept steps were there.** They followed as repairs, each with a warning that the store lacked it. When all processes were killed as the command returned,
the store lacked one of 21, in the only such run. An operator who then gives up the disks loses it. A move between two stores had all 21.
