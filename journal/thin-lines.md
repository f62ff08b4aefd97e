# A host with a thin line

Status: current.

## The problem
A cloud throttles a machine's network when its burst credit runs out. With one host of twelve at 20 Mbit/s, a job fell from 2.55 to 0.56 steps a second,
and nobody was named. [Stragglers](patience.md) are judged by when their tensors are ready, and this host's were on time. Its links were not broken either, since bytes kept arriving.

## The options
| option | what became of it |
| --- | --- |
| Blame whoever a host waits for | Not built. A result waits for every partial, so all wait for all. A line that is thin inwards shows at another host than one that is thin outwards. |
| Time each payload as it arrives | Not built. It costs nothing, but chunks under 16 KiB arrive whole, and a host that is out has no chunks. It would need a test of the line too. |
| **When waits are costly, every host times an echo** | Built. One mechanism finds the host and decides when it may return. |

The leader counts the time in which every member waits for results. Once that has become a habit by the stragglers' rule, each host has up to three peers echo a step's bytes, for a second
at most, and reports its best rate. `coordinator/membership/thin_lines.rs` has the table by which a host is removed, at a step boundary. The host itself then keeps its workers out, and tests
its line every 2 s, so a new leader changes nothing. It comes back at once if the job falls below `--min-workers`. A host that can't be spared, or any under `--patience`, is only named.

## When no step ends
The first design needed three agreed steps. But each loss aborts the exchange, so once that outlasts the gap between preemptions, no step is agreed ([6602](bugs/6602-thin-line-and-preemptions-stop-the-job.md)).
A step is *overdue* once its attempts together have waited for 5 s, and for three times the last all-reduce. Three, since a loss late in an exchange costs about two and a half, and full lines under churn should not be surveyed at each loss.
An overdue step is surveyed while it waits, and is judged by its longest attempt, which is a lower bound. Surveys repeat, and their pause doubles once every host has had its turn. A wait on a link that is known to have failed doesn't count.

| option | what became of it |
| --- | --- |
| **Remove the host as soon as the survey ends** | Built. The verdict says that the step has already taken longer than one without that host would. |
| Remove it with the next loss, which aborts the attempt anyway | Not built. It saves at most one quick exchange, and waits for up to a whole gap. |
| Admit learners whenever an attempt is aborted | Not built. Survivors carry their gradients, but a joiner must compute its own, so each retry would be longer and less likely to end. They are admitted once the job falls below `--min-workers`, as before. |
| Judge stragglers in mid-step too | Not built. Survivors keep their work at a loss, unless a fixed global batch is not additive, and a member that is far slower is removed as late. |

## Wrong guesses
- **The time from the last submission to the last vote is not the wait for the network.** It was 2 ms in steps that took 3 s, in which workers waited for a result before they went on.
- **A step's bytes at the line's rate explain less than we thought.** A quarter of the wait was too much to ask: partials of integers and of 16-bit floats are twice as wide, and a small round has few owners. It is an eighth.
- **The simulator's first thin line was a queue of whole packets.** Links behind it looked dead, and were removed as broken. TCP shares a line out, so now every waiting payload trickles.

## Results
Twelve hosts of two workers in network namespaces, 1 MB a step, on a busy machine. From 15 s after the line was throttled, three runs had 2.87, 2.96 and 2.93 steps a second,
against 3.00, 2.80 and 2.90 when calm. Each had all 24 workers back 20 s after the line had healed.
`crates/sim/tests/scripts/thin_lines.rs` has a change of leader, a job that needs the host, and a fleet whose lines are all thin.

## Limits
- A job needs four hosts, and at most a quarter of them can be removed.
- An echo uses one connection, so it finds a line only if that is eight times slower than one connection between the others. A fall from 25 to 5 Gbit/s goes unnoticed.
- A job that is bound by its network for good pays for a survey after 10 s, 20 s and so on, up to one in five minutes. Each costs up to 48 hosts four handshakes and three steps' bytes, of 32 MiB at most.
- Among more than 48 hosts, a thin line that isn't near the last voters, as when workers wait for a result in mid-step, is found only when its turn comes.

## Starved hosts were taken for thin lines
In two of twelve [wide runs](thousand-hosts.md), 8 of 1,000 and 2 of 512 hosts were removed, all on a machine that had lost 37 to 58% of its processor time. They had measured 18 and 26 Mbit/s. At 18, a step's bytes
take 0.9 s, and the median step took 0.5. So the measurement was wrong, and reading the rule gave three causes:

| cause | change |
| --- | --- |
| A starved processor is slow to echo, whatever its line | A test that fails with every peer ends with a control: the same echo, with the host itself. Unless that is four times as quick, the line isn't blamed. |
| All hosts echoed at once, sixteen on each machine, with 3,000 handshakes | A survey asks 48 hosts: the first circles of the last three steps' last voters, and others in turn. That is 192 handshakes at most. |
| Whether a removal pays was judged by the last step, which the survey itself had slowed | It is judged by the step before the survey, if that was quicker. |

The longer first pause for wide fleets had only made surveys rarer, and is gone. The simulator's echo now costs processor time. One script starves a host until it is tested, and one finds a thin line among 150 hosts with one survey.
On real processes a host at 20 Mbit/s is still removed: 2.87 steps a second, against 3.00 when calm. In [eight wide runs](runs/figures-width.md) on starved machines nobody was. Which of the three changes does most is not known.

Weighed and not built: echoes on the all-reduce's own connections need no handshake, but wait behind its chunks. A second test of the suspects adds 3 s and a slow step to every true removal.
