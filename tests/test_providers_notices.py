"""`--notices`, against mocks of what the providers document.

The mocks run in a network that has only loopback, so that no fault can send a request to a real metadata service.
"""

import json
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

import pytest

import exact_sums
from harness import Cluster, wait_until
from harness.namespaces import run_isolated

VARIABLES = ["AWS_EC2_METADATA_SERVICE_ENDPOINT", "GCE_METADATA_HOST", "AZURE_POD_IDENTITY_AUTHORITY_HOST"]


class Metadata(ThreadingHTTPServer):
    """All three providers' services in one."""

    def __init__(self):
        super().__init__(("127.0.0.1", 0), Handler)
        self.is_broken, self.has_notice, self.polls, self.token = True, False, 0, "first"
        self.env = dict.fromkeys(VARIABLES, f"http://127.0.0.1:{self.server_port}")
        self.env["GCE_METADATA_HOST"] = f"127.0.0.1:{self.server_port}"
        self.requests = 0
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def answer(self, method, path, headers):
        self.requests += 1
        if self.is_broken:
            return [(503, "TRUE"), (200, "<html>A captive portal</html>")][self.requests % 2]
        if path == "/latest/api/token":
            is_sound = method == "PUT" and headers["X-aws-ec2-metadata-token-ttl-seconds"]
            return (200, self.token) if is_sound else (400, "")
        if path == "/latest/meta-data/spot/instance-action":
            if headers["X-aws-ec2-metadata-token"] != self.token:
                return 401, ""
            self.polls += 1
            return (200, '{"action": "terminate", "time": "2030-01-01T00:00:00Z"}') if self.has_notice else (404, "")
        if path == "/computeMetadata/v1/instance/preempted" and headers["Metadata-Flavor"] == "Google":
            self.polls += 1
            return 200, "TRUE" if self.has_notice else "FALSE"
        if path.startswith("/metadata/instance/compute/name?api-version=") and headers["Metadata"] == "true":
            return 200, "pool_1"
        if path.startswith("/metadata/scheduledevents?api-version=") and headers["Metadata"] == "true":
            self.polls += 1
            events = [("Preempt", "pool_12"), ("Freeze", "pool_1"), *[("Preempt", "pool_1")] * self.has_notice]
            events = [{"EventType": kind, "EventStatus": "Scheduled", "Resources": [name]} for kind, name in events]
            return 200, json.dumps({"DocumentIncarnation": 1, "Events": events})
        return 400, ""


class Handler(BaseHTTPRequestHandler):
    def do_GET(self):
        code, text = self.server.answer(self.command, self.path, self.headers)
        self.send_response_only(code)
        self.send_header("Content-Length", str(len(text)))
        self.end_headers()
        self.wfile.write(text.encode())

    do_PUT = do_GET


def preempt_one_of_two(directory, source):
    service, unasked = Metadata(), Metadata()
    with Cluster(Path(directory)) as cluster:
        cluster.coordinator(store=cluster.store(), patience=60)
        stayer = cluster.host(exact_sums.train, args={"tie": True}, env=unasked.env)
        env = service.env | {"HTTP_PROXY": "http://127.0.0.1:9", "http_proxy": "http://127.0.0.1:9"}
        leaver = cluster.host(exact_sums.train, 2, {"tie": True}, env, notices=source, exit_code_on_notice=75)
        if not source.startswith("file:"):
            wait_until(lambda: "can't check for a notice" in leaver.output(), "a warning")
            service.is_broken = False
            wait_until(lambda: service.polls >= 1, "a poll")
            service.token = "second"
            wait_until(lambda: service.polls >= 3, "polls after the token has expired")
        before = cluster.wait_committed(cluster.wait_members(3)["committed"] + 3)["committed"]
        assert "got notice" not in leaver.output()

        service.has_notice = True
        cluster.flag("notice")
        assert leaver.wait(25) == 75
        cluster.wait_committed(cluster.wait_members(1)["committed"] + 3)
        cluster.flag("stop")
        cluster.finish(stayer)
        exact_sums.check(cluster)
        assert not [event for event in cluster.events("refused") if event.step > before], "a step was aborted"
        assert unasked.requests == 0


@pytest.mark.parametrize("source", ["aws", "gcp", "azure", "file:{}/notice.flag"])
def test_a_host_leaves_within_25_seconds_and_aborts_no_step(tmp_path, source):
    run_isolated(preempt_one_of_two, directory=str(tmp_path), source=source.format(tmp_path))


@pytest.mark.parametrize("source", ["ec2", "file:"])
def test_an_unknown_source_is_refused(cluster, source):
    host = cluster.host(exact_sums.train, notices=source)
    assert host.wait() == 2 and "aws, gcp, azure or file:PATH" in host.output()
