"""A job on MinIO, an S3 server that shares no code with instep or its other tests. Run by `make test-minio`."""

import shutil
import urllib.request

import boto3
import pytest

from chronicle import kill, restart, start, step_on, stop_and_check
from harness.cluster import ROOT
from harness.process import wait_until


@pytest.fixture
def s3(cluster):
    url = f"http://{cluster.free_address()}"
    settings = {"MINIO_ROOT_USER": "user", "MINIO_ROOT_PASSWORD": "password", "HOME": str(cluster.dir)}
    command = [str(ROOT / ".tools/minio/bin/minio"), "server", str(cluster.dir / "minio"), "--address", url[7:]]
    cluster.spawn("minio-server", command, settings | {"MINIO_UPDATE": "off", "MINIO_BROWSER": "off"})

    def is_ready():
        try:
            return urllib.request.urlopen(f"{url}/minio/health/cluster").status == 200
        except OSError:
            return False

    wait_until(is_ready, "MinIO")
    cluster.env |= {"AWS_ENDPOINT": url, "AWS_ACCESS_KEY_ID": "user", "AWS_SECRET_ACCESS_KEY": "password"}
    keys = {"aws_access_key_id": "user", "aws_secret_access_key": "password"}
    client = boto3.client("s3", endpoint_url=url, region_name="us-east-1", **keys)
    client.create_bucket(Bucket="bucket")
    return client


@pytest.mark.parametrize("versioned", [False, True])
def test_a_job_outlives_every_machine_and_what_it_deletes_is_freed(cluster, s3, versioned):
    if versioned:
        s3.put_bucket_versioning(Bucket="bucket", VersioningConfiguration={"Status": "Enabled"})
    # Versions of somebody else's objects, which fill the first page of a listing.
    for number in range(1100 if versioned else 0):
        s3.put_object(Bucket="bucket", Key=f"a job/data/0000-notes-{number % 100}")
    start(cluster, 3, 1, store="s3://bucket/a%20job", patience=30)
    step_on(cluster, 20)
    everything = cluster.coordinators + cluster.hosts
    kill(*everything)
    for process in everything:
        shutil.rmtree(process.dir)
    restart(*everything)
    step_on(cluster, members=3)

    def listed(operation, field):
        return [row for page in s3.get_paginator(operation).paginate(Bucket="bucket") for row in page.get(field, [])]

    earlier = {row["Key"] for row in listed("list_objects_v2", "Contents")}

    def folders_with_deletions():
        return {key.split("/")[1] for key in earlier - {row["Key"] for row in listed("list_objects_v2", "Contents")}}

    wait_until(lambda: folders_with_deletions() >= {"data", "records"}, "deletions", timeout=120)
    stop_and_check(cluster)
    kill(*cluster.coordinators)
    visible = {row["Key"] for row in listed("list_objects_v2", "Contents")}
    versions = listed("list_object_versions", "Versions")
    assert {row["Key"] for row in versions} <= visible
    assert not listed("list_object_versions", "DeleteMarkers")
    assert sum("notes" in row["Key"] for row in versions) == (1100 if versioned else 0)
