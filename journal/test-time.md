# How long the tests take

Status: current.

The last section, [One pool](#one-pool), describes how the tests run now. The others tell how they ran before it.

## The problem
`make test` took about 30 minutes on 32 cores, so it was run too seldom. Its stages ran one after another, and the Python
tests eight at a time. It must also pass on two cores and 24 GiB within 90 minutes, builds included.

## Where the time went
One run on 759261fb recorded each test's duration and processor time. Other work had loaded the 32 cores to between 25 and 200, so all figures are high.

| part | tests | their durations, summed | processor time |
| --- | --- | --- | --- |
| Python, side by side | 1,731 | 11,500 s | 8,300 s |
| Python, on cores of their own or alone | 55 | 790 s | 1,050 s |
| The simulator's 24,000 seeds | | | 1,460 s |
| The simulator's scripts | 760 | | 880 s |
| The model checker | | | 490 s |
| All other Rust tests | | 50 s | 130 s |

That is 12,300 s of processor time, so 32 cores can't be quicker than 6.4 minutes, and two cores than 100. The average Python test keeps
two thirds of a core busy, so eight at a time left most cores idle. A worker that imports PyTorch and builds an optimizer costs about 6 s before its first step.

## What was done

| change | what it gains by itself |
| --- | --- |
| One Python test for each core, and one more, as far as there are 3 GiB for each | The stage's time is the sum of durations over that number. With 26 at a time it took 425 s, where eight would need 1,300 s |
| The longest tests first, from `tests/durations.json`, and the others mixed | With 20 at a time in the files' order, the stage took 47 s more than an even share. Now it took 30 s more, collection included |
| One thread for PyTorch in pytest's own process, as in every worker | 1,720 s of processor time there became 1,090 s. Its 32 threads had spun on tiny tensors |
| Tests that share a module's fixture go to one worker | It keeps the mixed order from running a fixture's job once for each worker |
| The simulator and the model run beside the Python tests, at the lowest priority | They had taken 407 s by themselves at that load |
| The simulator and the model are built with the profile `sim` | 22%: 150 seeds took 6.1 s of processor time, against 7.8 s |
| A simulated line is shared out once a tick, not once a transfer | One script had taken 296 s, two thirds of it there. All scripts took 342 s on twelve threads before, and 86 s on ten after |
| Two tests that ran alone get eight cores of their own | Their 127 s now overlap with other tests |
| All builds, linters and installs run side by side, before any test | Not measured by itself |

No test's limits, timing or workload changed. One test moved the other way: `test_a_long_log_of_many_shards_fits_an_etcd_with_default_limits`
needs 400 s of processor time, and took 269 of its 300 s among the others, so it now has cores of its own.

## Options that were not taken
- **A long `--patience` for every test that is not about failure detection.** It was not needed: with the defaults, two whole runs had no failure at those loads.
  It would also have stopped most tests from running what users run.
- **cargo-nextest.** The Rust tests are no longer on the critical path, and it would be one more tool to install.
- **Four cores in place of eight for `own_cores`.** It would halve that stage, but those tests use up to ten cores in bursts, and count on not being starved.
- **Fewer tests alone.** The demo and the tests with 64 and 102 workers size themselves by the machine, and the leader's takeover keeps a deadline of 1.5 s on a disk that all tests share.

## Wrong guesses
- The other Rust tests at first ran beside the Python tests too. At a load above 200, `calls_go_round_a_silent_link_and_use_it_again_once_healed` then waited 20 s for a call.
  By the code, a connection to etcd that has never answered gets `FIRST_ANSWER_TIMEOUT`, and the test's proxy keeps one from before or during the cut silent for good. That has [been fixed](bugs/etcd-link-dialled-during-a-cut.md). These tests run by themselves again.
- An optimized simulator was expected to be several times as fast. The development profile already had `opt-level = 1`.
- Cached bytecode for the tests' own modules was expected to speed the workers' start up. It took about 0.5 s either way, and 3.8 s with PyTorch.

## The result
One run of `.ci/run` on a fresh clone of 6b0553f0, on a quiet machine of 32 cores, took 15 min 42 s. Building took 4 min 40 s, and the tests 11 min 2 s: 42 s for Rust, 301 s for the shared stage beside the simulator,
210 s for `own_cores` and 102 s for `alone`.

That run used 255 minutes of processor time, builds included.

## On two cores
`make test` of 9261a096, already built, ran once on two cores with a limit of 24 GiB. It had priority on those cores, and shared the disk and the caches with much other work.
**It took 97 minutes, and so misses the limit of 90 even without its builds.** The shared stage took 74 minutes, `own_cores` 17 and `alone` 4. It used 141 minutes of processor time, and at most 8.4 GB.

Two tests failed. The sample of 4,000 seeds lacked one rare event that its test demands, so the sample is now the same on any machine, which adds about nine minutes on two cores.
`test_each_habit_trains_as_in_plain_pytorch_through_restarts_and_a_join` failed because its joiner applied no step, probably since the job ended first. Its member now waits longer for the joiner.

### Tries at a shorter run
The stage of 74 minutes had left so much time idle that the simulator's tests ended within it, at the lowest priority. So more tests at a time looked like the cure.
Each try had priority on two cores of a machine whose load was 75 to 350. That is a poor stand-in for a small machine: in one sample of ten seconds the tests got only about 1.4 cores. None was run to its end.

| try | commit | result |
| --- | --- | --- |
| Five tests at a time | efd9528e | A PyTorch worker took up to a minute to start. One of the first 22 tests failed for that. |
| Four, with at most one PyTorch test for each core; the shared stage alone | a draft of 8d9c83d1 | None of 669 tests failed. They have 43% of the stage's processor time and took 29 minutes, which makes about 67 for the stage. |
| The same in `make test`, beside the simulator | 91ffad0d | Three of the first 45 tests failed. Workers took 50 to 100 s to start in the two whose logs were read. |

Both were taken back, and three tests run at a time again. **So `make test` has still not been shown to pass on two cores within 90 minutes.**

Scheduling alone can't be enough. The tests need about 160 minutes of processor time, which is 80 on two cores before any build. On 32 loaded cores the shared stage took 6,700 s of it, half in the files that use PyTorch.
Python had 73% of the samples on two cores, and most of that was in processes that lived for under 10 s of processor time.

| what could be saved | measured | verdict |
| --- | --- | --- |
| Compiling the package and the test in every worker, where `PYTHONDONTWRITEBYTECODE` is set | The parser shows in the profile. The gain is within the noise of 0.1 s a worker. | The Makefile unsets it. |
| The garbage collector, with a threshold of 50,000 in workers | A PyTorch worker's start and exit take 3.6 to 4.8 s in place of 4.9 to 5.6. | Not taken. The adapter hooks into collections, so the tests would cover less. |
| The collector off during the import only | 4.2 to 5.4 s | Too little. |
| A quicker simulator | Its profile is flat, with 6% in the largest function, and another allocator gained nothing. | |

## On a machine that shares its cores and its disk
CI failed three times while the hypervisor took about half of the time. In the last run, four of six failures were tests that need about ten steps a second for minutes.

| try | result |
| --- | --- |
| Busy loops at the lowest priority beside the test of the ledger's growth | It took 28 s in place of 22 s, with `nice` and with `SCHED_IDLE`. So the guess that the simulator alone starved it was wrong. |
| Four runs of the test of the disks' growth at once | Each took 110 to 118 s, on one core or on eight. One alone took 64 s. |
| The same four in memory | Each took 38 to 42 s. So the disk set their pace. A second reader found a run in memory looser, so the four tests of growth run on the disk, one at a time. |
| The store's proxy makes up for sleeps that end late | It had carried less than its rate, so a snapshot of 12.6 s took up to 27 s. It was kept. |
| The simulator runs beside the compilers, and 23 Python tests run at once in place of 33 | It was kept, and was not measured by itself. |
| Every wait leaves out stolen time | A second reader found it looser, since it has no cap and excuses idle hangs. It was not taken. |

The commits between 2a8d7e20 and a44a96c9 were made again from their final files, one for each area. So the hashes from that time that this journal names no longer exist.

## One pool
On 594fb2cb, `.ci/run` took 49 minutes on 32 cores. Six stages ran one after another, each with a fixed number of tests at a time, and the first that failed hid all later ones.
The aim is 20 minutes. [The whole runs](#the-whole-runs) took longer. The table's gains were measured while other work held the machine's load between 80 and 135.

| change | what it gains by itself |
| --- | --- |
| Workers are forks of a server that has imported PyTorch and the trainers | An independent review measured its prototype: 20 scenarios took 356 s of processor time in place of 621 s, and 200 tests 622 s in place of 746 s. The final version starts more tests cold, and was not measured again. |
| Pytest, the scenarios, the judge, the oldest trainers, MinIO and the recipes share one pool | All but the tests marked `alone` took 16 min 9 s at that load. As stages they had taken an estimated 31 minutes. A replay of the records through the rule of admission gives 11 minutes for a quiet machine. |
| A test marked `own_cores` gets twice the cores that it uses, three at least, beside the other tests | Their stage of about 6 minutes is gone. They hold 12 cores for the first 6 minutes of the replay. |
| Third-party crates are copied from an archive | The copy of 4 GB takes 8 s. Only PyO3 and the NumPy crate were seen to compile again. The same review measured the release build at 20 processor minutes in place of 38. |
| uv links the Python packages from its cache | A new clone no longer unpacks 7 GB. The oldest trainers, MinIO, Kubernetes and the validators were ready in 12 s. pip was not timed. |
| Clippy has a target folder of its own | It no longer waits for the build of the tests. It needs 150 s of processor time. |

The tests need about 13,000 s of processor time, and the builds and the simulator about 7,500 s. That makes an estimate of 6 minutes for the builds, 11 for the pool and 3 for what runs alone.
In the replay, a density of 0.9 in place of 0.75 saves a minute and a half. It was not taken, since most refusals had come from tests that were starved.

Two passes ran every test but those marked `alone`, and none failed for the load. The second found a real regression, in which a closed job kept its model.
Both kept a core dump of a child of `instep drill`, which had aborted in `Command::spawn` before its `exec`. A test that kills the drill is the likely cause, since the child then has nobody to report to.

The durations in tests/usage.json come from those passes. They were shortened for the load, by half of each test's processor time and by a third at most, so they are estimates until `--record` runs on a quiet machine.

### The whole runs
| other work on the machine | builds and the simulator | in all | failures |
| --- | --- | --- | --- |
| a load of 50 to 80 in all | 15 min 33 s | 34 min 32 s | One of 3,462: a page of the journal had lost its title. |
| up to 12 cores for the first 14 minutes | 7 min 36 s | 22 min 35 s | Three of 3,488: the fuzzers' hosts ignored a new action, [a slow link carried copies](bugs/copies-on-a-starved-slow-link.md), and scenario 1252 failed for a reason that is not traced. |

In the second, everything else was built after 3 min 19 s, and the pool then waited four minutes for the simulator, whose test programs run one after another. That is the next thing to shorten.

### Options that were not taken
- **A scheduler for pytest-xdist.** Each of its 40 workers would collect every test, which takes 20 s, and a worker must be given its next test before it runs the present one. A batch imports only its own file.
- **Cgroups with a high weight for `own_cores`.** They need root, and differ between their two versions. Affinity needs neither.
- **The simulator beside the tests.** It would use the slack that keeps them from starving.
- **sccache.** It needs a daemon, and caches neither build scripts nor procedural macros.
- **One target folder for all checkouts.** Cargo judges a workspace's own crates by their files' times, so one checkout could get another's build.

### What the fork servers must get right
- A server dies with the run that started it, and a fork with its client. Each reads a pipe whose other end only its owner holds, and the kernel sends SIGKILL when that closes.
- A fork can't enter its client's namespaces or become another user. Such a client starts a new interpreter.
- Forks share the seed of `hash` and their addresses, which would hide an order that depends on them. So a test's workers take turns between two servers.
- A host signals both its child and the worker, so a fork gets a notice twice. Tests of signals start cold.

### Wrong guesses
- uv was expected to choose what pip chooses. It left out rich, which changes how Lightning draws its progress, so the group now names it.
- Cargo was expected to put a hash in the name of each crate's files. Those of a `cdylib` have none, and without them crc-fast and all that depends on it compiled again.
- The first meter counted a worker twice if its host ended within the same sample. It showed 20 cores for one short test.

### The simulator's programs side by side
The model checker's four programs kept six cores busy for 133 s, one after another, and now run beside the simulator's. With about 300 more tests and scripts, two whole runs took 23 min 39 s and about 23 minutes. Other work shared the machine with both.
The simulator still ended after six and a half minutes, three after the other builds, so the aim of 20 minutes is not met.

The first run failed three of 3,785: a golden file was stale, a test knew the arena's old layout, and one covered the tmpfs that held the checkout. The second found [a small disk that filled](bugs/least-disk-holds-two-old-snapshots.md).
Two of etcd's tests also missed their deadline of 300 ms in it, while eight jobs that write to the same disk ran beside them.

## The release of 0.3.0
A run on c756e541, with the simulator's sweeps on about half of the cores for most of it, took 32 minutes, and failed 3 of 3,933. Four of those minutes were the wait for [a sharded job that hung](bugs/sharded-processes-lay-the-state-out-differently.md).
The others were [a refused write](bugs/least-disk-refuses-a-write-under-load.md), and a test of groups that was itself wrong: its victim could strike before the others had begun to spin, and their replacements then spun for ever.
