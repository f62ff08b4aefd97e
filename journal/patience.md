# Whom to wait for

Status: current.

## The problem
Removing a healthy host costs one repeated exchange and its workers for half a second. Waiting for a dead one costs the
whole fleet. [trade-offs.md](trade-offs.md) has what different amounts of patience cost on the main job; this is about
the hosts and workers that come back and do it again.

## What the first rules got wrong
The first was found by a drill of 24 workers at 200 ms a step, and the second by reading the rule with that in mind.

- **A host that was removed and turned out alive got twice its silence as patience, up to 2 s.** One that paused for 1 s
  every 3 to 4 s was then waited out every time: a median stall of 1.08 s, where removing it costs 0.3. Its pauses also
  counted as several scares, and raised the patience for everyone. Now only a silence under 0.8 s, the longest seen on
  healthy VMs, earns patience, and a noisy fleet means four different hosts. The same drill's median stall is 0.15 s.
- **A newcomer's time limit doubled with each removal,** so that a long first step (compilation, warming a cache) gets
  through in the end. But a machine that has simply become five times slower also comes back as a newcomer. It would
  get through on its second try, and the typical step would then grow to fit it. Now a worker that was late as a veteran gets no
  such allowance, and its returns thin out by a factor of four each. A host eight times slower for 35 s is now removed
  five times, for about a second each.

## Being brisk while machines vanish
A replay of a real spot fleet had 79 silent losses in 228 s, and goodput 0.80. The leader's log showed two kinds of waste.
Losses of several hosts took 405 ms, not 305, because we paused for a wave to end, although a silence that is on its way
can be seen coming. And the eightieth silence got the same benefit of the doubt as the first, when none had ever ended.

| option | |
| --- | --- |
| A fixed 150 ms | not tried: healthy VMs stand still for longer, and a calm job would resize for nothing |
| A limit from the silences seen, always | not tried: it learns of a noisy fleet only by removing someone |
| **That, but only within a minute of a loss that stayed one** | the limit is three heartbeats, or twice the longest silence that ended in that minute |

A brisk leader also doesn't wait until others are waiting. We had called that patience free, and it is not: the whole
exchange is repeated after a loss, and the sooner it starts, the more of it hides behind compute. A job that loses nobody
behaves as before, and so does one with `--patience`.

| one run each, on a busy machine | goodput | stall, median / worst | healthy removed |
| --- | --- | --- | --- |
| before | 0.796 | 359 / 1,165 ms | 0 |
| brisk, and no pause in a wave of silences | 0.882 | 70 / 239 ms | 0 |

Briskness uncovered a race, which the test of a 30 s pause caught. A worker woke, caught up and was admitted between two
of its host's heartbeats. The last of them still called it silent, so it was removed again 17 ms later, "silent for
30096 ms". Waiting until others wait had usually let the next heartbeat in first. Now a roster that offers a worker as a
candidate ends that worker's silence.

## Laggards
A worker that is slow by less than three typical steps was waited for in every step: with one host of eight four times
slower, goodput fell to 0.36. We had left that, since removing whoever costs more than it brings would evict rank 0 of any
program that does a little extra there, and then the next rank 0. The rule now in `laggards.rs` has these guards:
the same members in step after step, a second lost in all, a fifth to be gained, at least 16 members, at most a quarter of
them, and never rank 0 alone. They leave at a commit, which voids nothing.

One host of eight at half speed for 30 s of 40 now gives goodput 0.86; waiting for it would give about 0.6, by arithmetic.
Our first version tried each laggard again after 4 s, and with a new slow worker every 9 s that gave 0.73: a try costs the
whole job a slow step, and wins back one worker of 32. So a laggard now stays out about until its absence has cost as much as
a try, and longer each time, up to 64 s. The price is that a machine which is simply slower hardly takes part. `--patience`
turns the rule off.

One slow step is enough to remove a laggard again, but only if it is its first since it returned. At first any slow step within
30 s was enough, and so a healthy worker with an occasional hiccup could be kept out for a minute at a time ([sweeps.md](sweeps.md)).

## A member that is late now and then
Each removal for lateness doubled the next absence, up to 64 s, and was forgotten only after 30 s without another. The simulator's workers
are late in about one step of 75. At 300 ms a step that is once in 30 s, so in a few runs a healthy worker was soon kept out for a minute at a
time, in a fleet of five that it served well (seeds 93080646 and 117090177 on `d5c2965`).

A late step costs every member the wait, and a step that is served gains one member's time. So the removals are now also forgotten once the
worker has served for the wait times the number of members: 5 s in a fleet of five with quick steps. From 30 members on, the 30 s come first, and
nothing changes. A shorter fixed memory was rejected by that arithmetic, since among 512 workers one late step costs more than a worker brings in 8 minutes.

## A member that waits in `flush`
A member that calls `flush` between two steps has submitted nothing to the next, so it looked as if it were computing. If the commit took
over a second and three steps it was removed as late, and with a slow store it was barred again and again (seed 109073229 on `e825fc5`).
Hosts now name such workers in their heartbeats.

| option | result |
| --- | --- |
| Don't count it as busy | It is removed just after its flush returns, since the others' wait still counts. |
| Count its own lateness from the end of its flush | Another member is removed, which had waited for its first tensor and then went on computing. |
| Count nobody's lateness during a flush | Not built. The commit may need a snapshot that a hung member holds up, and that member would never be removed. |
| Count from the end of the flush for it and for all who waited | Chosen. A member that computed all along is late as before. |

The cost is that steps wait for as long as the flush does. Without that member they could have gone on for the window, which is 10 s at most.

## On real machines
The main job on 32 four-core VMs, where healthy hosts do fall silent:

| patience | runs | vanished host's stall, median | goodput | healthy workers removed |
| --- | --- | --- | --- | --- |
| 600 ms | one of 90 s | 446 ms | 0.873 | 0 |
| 300 ms | one of 90 s | 247 ms | 0.875 | 0 |
| 300 ms, and 150 while brisk (the default) | three of 180 s | 62, 89 and 164 ms | 0.888, 0.898 and 0.895 | 16, 0 and 0 |

The one healthy host was removed at the usual 300 ms, and not for briskness. (The first run had a quicker etcd than the second,
which hides its cost.) With 192 one-core VMs and 350 ms, two early runs each removed one healthy worker, and ten later ones none.

**Where briskness does little.** With all 512 workers on one machine, heartbeats are often 50 ms late, and 180 at the start.
Twice the longest silence of the last minute is then between 200 ms and the usual limit, so the main job there gains little.
A shorter memory might win half a point of goodput, by arithmetic, and would remove more healthy hosts. We have not tried it.
