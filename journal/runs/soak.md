# The soak

```sh
python3 benchmarks/soak/sample.py .venv/bin/instep workloads/soak.toml out/soak --seed 4002 \
    --set fleet.hosts=16 --set 'fleet.workers_per_host=[2,1,3]' --coordinator-flags "--delegates-from 8"
```

That is 32 workers on 16 hosts, with a delegate, a store, and three coordinators on etcd. It took 0.9 core of a machine with 32, whose load from other work was 100 to 470. So its times mean nothing.
Steps have 1 MiB, so it doesn't cover further lanes, the grid, or commits by snapshot. **No run was of the final commit.** The third is of main about a quarter of an hour before the last change to the code.

| commit; seed | minutes | steps | faults | verdict of the checker | healthy workers removed; reloads |
| --- | --- | --- | --- | --- | --- |
| 84b7b233; 4001 | 60 | 9,278 | 1,195 | passed | 0; 0 |
| 556ce8b2; 4002 | 60 | 8,742 | 1,193 | passed | 0; 0 |
| ad08783e; 4005 | 60 | 8,849 | 1,186 | passed | 0; 0 |

**The first found [a leak](../bugs/agent-keeps-attached-workers.md):** an agent's descriptors went from 85 to 229, and its mappings from 225 to 416. The second has the fix.

## The second run
Each figure is the greatest among the processes of a kind that lived through the hour, as its median and peak in ten minutes.

| minutes | 0 to 10 | to 20 | to 30 | to 40 | to 50 | to 60 |
| --- | --- | --- | --- | --- | --- | --- |
| coordinator (2): private memory, MiB | 13.6 (14.2) | 14.3 (14.3) | 14.7 (15.2) | 15.4 (15.5) | 15.7 (16.3) | 15.9 (15.9) |
| coordinator (2): descriptors | 41 (44) | 42 (46) | 43 (51) | 43 (53) | 44 (48) | 42 (48) |
| etcd (2): private memory, MiB | 42.5 (52.1) | 54.4 (59.3) | 55.7 (62.9) | 55.8 (61.7) | 57.1 (64.6) | 59.5 (63.8) |
| etcd (2): descriptors | 32 (37) | 32 (35) | 32 (37) | 32 (38) | 32 (35) | 32 (36) |
| agent (14): private memory, MiB | 45.2 (47.6) | 48.7 (54.3) | 55.8 (57.4) | 57.4 (57.6) | 57.8 (59.2) | 60.6 (60.7) |
| agent (14): shared memory, MiB | 17.2 (18.2) | 17.2 (18.7) | 17.2 (18.2) | 17.2 (18.7) | 17.7 (18.7) | 18.2 (19.2) |
| agent (14): descriptors | 81 (98) | 81 (89) | 82 (111) | 81 (91) | 81 (89) | 80 (105) |
| agent (14): mappings | 221 (261) | 235 (247) | 235 (241) | 243 (279) | 245 (253) | 243 (255) |
| worker (26): private memory, MiB | 4.9 (4.9) | 4.9 (4.9) | 4.9 (4.9) | 4.9 (4.9) | 4.9 (4.9) | 4.9 (4.9) |
| worker (26): shared memory, MiB | 15.2 (15.7) | 15.2 (17.4) | 16.9 (17.7) | 16.9 (17.6) | 16.9 (17.7) | 16.9 (17.7) |
| worker (26): descriptors | 11 (11) | 11 (11) | 11 (11) | 11 (11) | 11 (11) | 11 (11) |
| fullest host disk, MiB | 20.8 (21.8) | 22.8 (23.3) | 23.8 (25.9) | 25.9 (25.9) | 26.9 (26.9) | 27.1 (27.1) |
| store, MiB | 10.6 (26.8) | 11.7 (26.8) | 11.7 (27.9) | 11.7 (22.8) | 10.8 (32.9) | 10.7 (28.9) |
| ledger's database, MiB | 0.5 (0.6) | 0.7 (0.7) | 0.7 (0.7) | 0.7 (0.7) | 0.7 (0.7) | 0.7 (0.7) |
| ledger with etcd's own log, MiB | 122.6 (122.6) | 122.8 (122.8) | 122.8 (122.8) | 122.8 (122.8) | 122.8 (122.9) | 122.9 (122.9) |
| step time, ms | 357.7 (531.8) | 338.4 (448.6) | 338.4 (472.3) | 330.5 (414.7) | 413.2 (981.6) | 483.7 (2127.9) |
| the machine's load | 131.4 (394.1) | 105.1 (185.7) | 168.5 (473.9) | 162.9 (178.5) | 171.9 (467.4) | 215.7 (335.5) |

- **Level:** descriptors, mappings, threads, the workers' memory, the ledger and the store.
- **Not quite level: the private memory of agents, coordinators and etcd.** The median agent had 32.1, 42.8, 45.8, 47.7, 48.3 and 50.2 MiB, so it still gained about 9 MiB an hour in the second half, and a coordinator about 2.
  The agent tells `malloc` to keep up to 32 MiB of freed memory in each arena, and a curve that flattens fits that. [A later heap profile](../bugs/agent-keeps-freed-memory.md) confirmed it.
- The fullest host disk grew ever more slowly, and by 0.2 MiB in the last ten minutes.
- Both runs stood still for about 20 s at the same moment, when a test of starvation had taken the machine's load to 470, and etcd's syncs took over a second.
- The leader was paused 15 times in each run, and changed 18 and 23 times. Its kills of a standby go on hitting that machine once it leads, which [explained every further change in a later run](../bugs/leader-changes-when-all-hosts-are-lost.md).

## The third run
An agent now [releases its freed memory](../bugs/agent-keeps-freed-memory.md) once a minute.

| minutes | 0 to 10 | to 20 | to 30 | to 40 | to 50 | to 60 |
| --- | --- | --- | --- | --- | --- | --- |
| coordinator (2): private memory, MiB | 14.5 (14.6) | 15 (15.5) | 15.2 (16.2) | 16.2 (16.2) | 16.2 (16.3) | 16.3 (16.4) |
| coordinator (2): descriptors | 42 (53) | 42 (52) | 42 (52) | 44 (50) | 43 (56) | 46 (56) |
| etcd (2): private memory, MiB | 42.3 (51.7) | 56.2 (61.4) | 54.5 (63.7) | 56.5 (60.5) | 56.8 (64.2) | 58.2 (65.4) |
| etcd (2): descriptors | 32 (38) | 32 (38) | 32 (35) | 32 (36) | 32 (37) | 32 (38) |
| agent (14): private memory, MiB | 37 (45.6) | 40.2 (45.8) | 43.8 (47.1) | 45.3 (49.5) | 42.8 (48.1) | 43.5 (47.9) |
| agent (14): shared memory, MiB | 17.5 (18.3) | 17.5 (18) | 17.5 (17.8) | 18.5 (19.4) | 18.5 (19.3) | 18.5 (19.3) |
| agent (14): descriptors | 87 (117) | 77 (93) | 87 (111) | 87 (108) | 87 (92) | 86 (92) |
| agent (14): mappings | 237 (263) | 241 (261) | 241 (253) | 245 (261) | 243 (251) | 241 (259) |
| worker (26): private memory, MiB | 4.9 (4.9) | 4.9 (5.2) | 5.2 (5.2) | 5.2 (5.2) | 5.2 (5.2) | 5.2 (5.2) |
| worker (26): shared memory, MiB | 14.7 (16.1) | 14.7 (15.4) | 14.7 (17.1) | 15.7 (16.8) | 15.7 (15.7) | 15.7 (15.8) |
| worker (26): descriptors | 11 (11) | 11 (11) | 11 (11) | 11 (11) | 11 (11) | 11 (11) |
| fullest host disk, MiB | 15.5 (16.8) | 20.6 (21.6) | 23.6 (24.1) | 24.9 (24.9) | 26.9 (26.9) | 26.9 (26.9) |
| store, MiB | 11.2 (32.8) | 9.6 (23.8) | 10.7 (28.8) | 11.7 (28.1) | 11.7 (27.8) | 11.7 (22.9) |
| ledger's database, MiB | 0.6 (0.6) | 0.6 (0.6) | 0.6 (0.6) | 0.7 (0.7) | 0.7 (0.7) | 0.7 (0.7) |
| ledger with etcd's own log, MiB | 122.6 (122.7) | 122.7 (122.7) | 122.7 (122.7) | 122.8 (122.8) | 122.8 (122.8) | 122.8 (122.9) |
| step time, ms | 327.6 (343.7) | 553.5 (1564.3) | 389.4 (1262.3) | 353.5 (446.2) | 329 (372.6) | 326.7 (716.6) |
| the machine's load | 197.7 (287.1) | 297.6 (379.5) | 244.7 (340.8) | 170.7 (320.5) | 76 (94.5) | 98.4 (186.3) |

- **Agents and coordinators are level in the second half.** The median agent had 26.3, 27.4, 32.2, 34.5, 33.4 and 34.1 MiB.
- etcd still gained 1.7 MiB in the last twenty minutes. The fullest host disk grew until minute 50, to the same size as in the second run.
- The leader was paused 15 times, and changed 24 times.
- The job resumed from the store alone. The checker could not judge one reload, that of the resumed worker at step 8,873.
