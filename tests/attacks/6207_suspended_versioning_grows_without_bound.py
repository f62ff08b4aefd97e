"""A job runs in an S3 bucket whose versioning was once on, and is now suspended, which is the only way to turn it off.

In a versioned bucket instep deletes every version of its own objects, so the bucket's entries must not grow with the
job's age. A refusal of that bucket at `instep init` is right too. In the control, versioning stays on.
It needs MinIO's `minio`, on PATH or in ./.tools/minio/bin (`make minio-tools`)."""

import hashlib
import hmac
import http.client
import os
import re
import shutil
import time
import urllib.parse

from harness import CONTROL, ENVIRONMENT, NotSetUp, expect, free_address, instep, main, need

KEY, SECRET, REGION = "dummy-id", "dummy-secret", "us-east-1"


def request(address, method, query="", body=b""):
    """A signed request about the bucket. The query's parameters must be sorted."""
    now, digest = time.strftime("%Y%m%dT%H%M%SZ", time.gmtime()), hashlib.sha256(body).hexdigest()
    headers = {"host": address, "x-amz-content-sha256": digest, "x-amz-date": now}
    names, scope = ";".join(headers), [now[:8], REGION, "s3", "aws4_request"]
    lines = [method, "/bucket", query, *(f"{name}:{value}" for name, value in headers.items()), "", names, digest]
    text = ["AWS4-HMAC-SHA256", now, "/".join(scope), hashlib.sha256("\n".join(lines).encode()).hexdigest()]
    key = f"AWS4{SECRET}".encode()
    for part in [*scope, "\n".join(text)]:
        key = hmac.digest(key, part.encode(), "sha256")
    credential = f"Credential={KEY}/{'/'.join(scope)}, SignedHeaders={names}, Signature={key.hex()}"
    connection = http.client.HTTPConnection(address, timeout=20)
    try:
        connection.request(
            method, f"/bucket?{query}", body, headers | {"authorization": f"AWS4-HMAC-SHA256 {credential}"}
        )
        answer = connection.getresponse()
        return answer.status, answer.read().decode()
    except OSError as error:
        return 0, str(error)
    finally:
        connection.close()


def count_entries(address):
    """The bucket's versions and its delete markers."""
    versions, markers, after = 0, 0, ""
    while True:
        _, page = request(address, "GET", f"{after}versions=")
        versions, markers = versions + page.count("<Version>"), markers + page.count("<DeleteMarker>")
        if "<IsTruncated>true" not in page:
            return versions, markers
        after = f"key-marker={urllib.parse.quote(re.search('<NextKeyMarker>(.*?)<', page)[1], safe='')}&"


def scenario(lab):
    minio = shutil.which("minio") or shutil.which("minio", path=os.path.abspath(".tools/minio/bin"))
    if not minio:
        raise NotSetUp("minio is neither on PATH nor in ./.tools/minio/bin")
    address = free_address()
    where = "--address", address, "--console-address", free_address(), "--certs-dir", lab.folder / "certs"
    settings = {"MINIO_ROOT_USER": KEY, "MINIO_ROOT_PASSWORD": SECRET, "MINIO_UPDATE": "off", "MINIO_BROWSER": "off"}
    lab.spawn("minio", [minio, "server", *where, lab.folder / "s3"], HOME=lab.folder, **settings)
    need(lambda: request(address, "PUT")[0] == 200, "the bucket")
    for status in ["Enabled"] if CONTROL else ["Enabled", "Suspended"]:
        body = f"<VersioningConfiguration><Status>{status}</Status></VersioningConfiguration>".encode()
        need(lambda body=body: request(address, "PUT", "versioning=", body)[0] == 200, "the bucket's versioning", 10)
    ENVIRONMENT.update(
        AWS_ENDPOINT=f"http://{address}", AWS_REGION=REGION, AWS_ACCESS_KEY_ID=KEY, AWS_SECRET_ACCESS_KEY=SECRET
    )

    lab.coordinator("--store", "s3://bucket/job")
    created = instep("init", "--join", lab.address, seconds=70)
    if not CONTROL and created.returncode and "version" in created.stderr:
        return
    lab.hosts(2)
    counts = []
    for step in 100, 500:
        need(lambda step=step: lab.newest() >= step, f"step {step}", 240)
        counts.append(count_entries(address))
    expect(
        sum(counts[1]) < sum(counts[0]) + 400,
        f"the bucket's versions and delete markers grew from {counts[0]} at step 100 to {counts[1]} at step 500",
    )


main(scenario)
