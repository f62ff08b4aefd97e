"""The S3 server that other tests use as their store."""

import http.client
from concurrent.futures import ThreadPoolExecutor

from harness.cluster import ROOT
from harness.process import wait_until

DESCRIPTORS = 100


def test_it_answers_more_clients_than_it_has_descriptors(cluster):
    address = cluster.free_address()
    server = ["prlimit", f"--nofile={DESCRIPTORS}", str(ROOT / ".tools/bin/s3_server"), address, str(cluster.dir)]
    cluster.spawn("s3", server)

    def ask_and_stay(_=None):
        connection = http.client.HTTPConnection(address, timeout=20)
        try:
            connection.request("GET", "/bucket/key")
        except ConnectionRefusedError:
            return None
        assert b"AccessDenied" in connection.getresponse().read()
        return connection

    wait_until(ask_and_stay, "the server")
    with ThreadPoolExecutor(50) as pool:
        connections = list(pool.map(ask_and_stay, range(3 * DESCRIPTORS)))
    assert all(connections)
