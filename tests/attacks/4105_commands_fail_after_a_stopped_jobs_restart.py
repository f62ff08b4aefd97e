"""Three coordinators on etcd, and a stopped job. To go on, the operator restarts all of them, and once they listen runs
`instep resize`.

Today: it fails after 5 s with "no leader answered", as do `stop`, `export --join` and `fork --join`. Under 0.2.0 each
succeeds. A worker with a `timeout` below 10 s gets `Unreachable`.

Right: a command waits for a leader for its `--timeout` of 60 s, and what worked under 0.2.0 still does (D82, D126).

Cause: since the fix of 4008, no standby takes the office for 10.6 s (election/standby.rs). A command without
`--timeout` gives up after 5 s, even if standbys of the job answer (cli/src/operate.rs).

Control: the command has `--timeout 60`.
"""

from lib_4007 import StoppedJob

from harness import CONTROL, expect, instep, kill, main, need


def scenario(lab):
    job = StoppedJob(lab)
    kill(*job.coordinators)
    coordinators = job.control.start_all("--store", lab.store)
    need(lambda: all("listening" in coordinator.log() for coordinator in coordinators), "the coordinators")
    flags = ("--timeout", 60) if CONTROL else ()
    answer = instep("resize", "--join", lab.address, "--max-workers", 8, *flags, seconds=120)
    expect(not answer.returncode, f"the command has failed, although every coordinator runs: {answer.stderr}")


main(scenario)
