"""Keys and regions from `~/.aws`. The machine's role is served on loopback."""

import json
import sys
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import pytest

KEYS = "aws_access_key_id = {}\naws_secret_access_key = secret\n"
PROGRAM = json.dumps({"Version": 1, "AccessKeyId": "program", "SecretAccessKey": "secret"})
ROLE = {"AccessKeyId": "role", "SecretAccessKey": "secret", "Token": "t", "Expiration": "2100-01-01T00:00:00Z"}


@pytest.fixture
def export(cluster):
    """Runs `instep export` on an empty bucket. Returns the key and region of each signature, and the error."""
    signatures = set()

    class Handler(BaseHTTPRequestHandler):
        def do_GET(self):
            if self.path.startswith("/latest/"):
                body = json.dumps(ROLE) if self.path.endswith("/name") else "name"
            else:
                key, _, region, *_ = self.headers["Authorization"].split("Credential=")[1].split("/")
                signatures.add((key, region))
                body = "<ListBucketResult></ListBucketResult>"
            self.send_response(200)
            self.end_headers()
            self.wfile.write(body.encode())

        do_PUT = do_GET

    def run(config, credentials, variables, options=""):
        (cluster.dir / ".aws").mkdir()
        (cluster.dir / "keys.py").write_text(f"print({PROGRAM!r})")
        (cluster.dir / ".aws/config").write_text(config.format(program=f"{sys.executable} {cluster.dir}/keys.py"))
        (cluster.dir / ".aws/credentials").write_text(credentials)
        url = f"http://127.0.0.1:{server.server_port}"
        endpoints = dict.fromkeys(["AWS_ENDPOINT", "AWS_METADATA_ENDPOINT", "AWS_EC2_METADATA_SERVICE_ENDPOINT"], url)
        arguments = ["export", "--store", f"s3://bucket/job{options}", "--out", cluster.dir / "out.safetensors"]
        return signatures, cluster.command(*arguments, env={"HOME": str(cluster.dir)} | endpoints | variables).stderr

    with ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, args=[0.01]).start()
        yield run
        server.shutdown()


CONFIG = "[default]\nregion = eu-west-1\n[profile lab]\nregion = eu-north-1\n"
BOTH = "[default]\n" + KEYS.format("default") + "[lab]\n" + KEYS.format("lab")
LAB = {"AWS_PROFILE": "lab"}
VARIABLES = {"AWS_ACCESS_KEY_ID": "variable", "AWS_SECRET_ACCESS_KEY": "secret", "AWS_REGION": "us-west-2"}
CASES = {
    "default": (CONFIG, BOTH, {}, ("default", "eu-west-1")),
    "named": (CONFIG, BOTH, LAB, ("lab", "eu-north-1")),
    "crlf": (CONFIG.replace("\n", "\r\n"), BOTH.replace("\n", "\r\n"), LAB, ("lab", "eu-north-1")),
    "variables": (CONFIG, BOTH, LAB | VARIABLES, ("variable", "us-west-2")),
    "program": ("[profile lab]\ncredential_process = {program}\n", "", LAB, ("program", "us-east-1")),
    "keyless": (CONFIG, "", {}, ("role", "eu-west-1")),
    "no_default": ("[profile lab]\nregion = eu-north-1\n", "", {}, ("role", "us-east-1")),
    "empty": ("", "", {}, ("role", "us-east-1")),
}


@pytest.mark.parametrize("case", CASES)
def test_keys_and_region_are_found_in_the_order_of_aws_own_tools(export, case):
    *settings, expected = CASES[case]
    signatures, error = export(*settings)
    assert signatures == {expected}, error


def test_a_url_can_name_the_profile(export):
    assert export(CONFIG, BOTH, {}, "?aws_profile=lab")[0] == {("lab", "eu-north-1")}


def test_a_misspelt_profile_is_named_and_no_other_keys_are_used(export):
    signatures, error = export(CONFIG, BOTH, {"AWS_PROFILE": "lba"})
    assert not signatures
    assert "the AWS profile `lba` gives no keys" in error
