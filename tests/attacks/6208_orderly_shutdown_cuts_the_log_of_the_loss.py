"""A job under `--save-every` submits its loss in every tenth step, and finishes. Once its hosts have exited, a script
stops the coordinator with SIGTERM, as the manual allows. Nothing fails.

The log of the loss has a line for each committed step that has single numbers, so it must have all twenty.
The control waits for five seconds before it stops the coordinator.
"""

import json
import time

from harness import CONTROL, expect, free_address, main, need


def scenario(lab):
    coordinator = lab.new_job("--store", lab.store, "--save-every", 6, "--http", free_address())
    hosts = lab.hosts(2, program="p6208_worker.py")
    need(lambda: all(host.ended() for host in hosts), "the job to finish")
    need(lambda: lab.status().get("committed") == 200, "the last step to be committed", 5)
    time.sleep(5 if CONTROL else 0)
    coordinator.terminate()
    need(coordinator.ended, "the coordinator to exit")
    logs = (lab.folder / "coordinator").glob("scalars-*.jsonl")
    steps = [json.loads(line)["step"] for log in logs for line in log.read_text().splitlines()]
    lacking = [step for step in range(10, 201, 10) if step not in steps]
    expect(not lacking, f"the coordinator exited with {coordinator.returncode}, and its log lacks the steps {lacking}")


main(scenario)
