"""An operator stops a job that has just finished, and later extends it with a higher `until`.

Either the stop has no effect on a finished job, and the hosts take the further steps. Or it holds, and then `status`
says that the job is stopped, which is how an operator or a script learns that `instep resume` is needed. The control
leaves the stop out."""

from harness import CONTROL, expect, instep, main, need


def scenario(lab):
    lab.new_job("--store", lab.store)
    hosts = lab.hosts(2, UNTIL=20)
    need(lambda: all(host.ended() for host in hosts) and lab.status().get("finished"), "the job to finish")
    if not CONTROL:
        instep("stop", "--join", lab.address)
    hosts = lab.hosts(2, UNTIL=40)
    need(lambda: all(host.ended() for host in hosts), "the second run to end")
    status = lab.status()
    facts = {name: status[name] for name in ("committed", "finished", "stopped", "waiting_for")}
    expect(
        status["committed"] == 40 or status["stopped"],
        f"the hosts exited with {[host.returncode for host in hosts]} and took no step, and the status has {facts}",
    )


main(scenario)
