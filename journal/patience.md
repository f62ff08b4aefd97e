# Whom to wait for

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

## Left as it is
A worker that is slow by less than three typical steps, or by less than a second, is waited for in every step. With one
host of eight four times slower, goodput fell to 0.36. Removing whoever costs more than it brings would mend that, but it
would also evict rank 0 of any program that does a little extra there, and then the next rank 0. `instep status` names
the straggler, and `instep evict` removes it.

## On real machines
With 192 one-core VMs and the usual 0.35 s, two runs of 50 and 20 s each removed one healthy worker, which in the first
was a member again 1.5 s later.
