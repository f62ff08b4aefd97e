"""Lists every socket and file of a fleet with groups, a page and a store, so that a new one can't be forgotten."""

import os
import stat
from pathlib import Path

import psutil
import pytest

from harness import await_flag, log

pytestmark = pytest.mark.cold


def train_in_a_group(method):
    import torch
    import torch.distributed as dist

    import instep.torch

    place = {"rank": int(os.environ["RANK"]), "world_size": int(os.environ["WORLD_SIZE"])}
    address = f"tcp://{os.environ['MASTER_ADDR']}:{os.environ['MASTER_PORT']}"
    dist.init_process_group("gloo")
    dist.destroy_process_group()
    dist.init_process_group("gloo", **({"init_method": address, **place} if method == "tcp" else {}))
    model = torch.nn.Linear(2, 1)
    with instep.torch.join(model, torch.optim.SGD(model.parameters()), batch=2) as job:
        for step in job.steps():
            loss = model(torch.tensor(step.samples).float()[:, None].sin().expand(-1, 2)).mean()
            loss.backward()
            step.submit("loss", loss.detach())
            step.commit()
            if step.number == 5:
                log("trained", pid=os.getpid(), port=int(os.environ["MASTER_PORT"]))
                with job.aside():
                    await_flag("end")


def listeners(pid):
    return {it.laddr for it in psutil.Process(pid).net_connections("inet") if it.status == psutil.CONN_LISTEN}


def is_open_to_others(path, top):
    folders = [folder for folder in path.parents if top in folder.parents]
    return bool(path.stat().st_mode & stat.S_IROTH) and all(it.stat().st_mode & stat.S_IXOTH for it in folders)


@pytest.fixture
def usual_umask():
    before = os.umask(0o022)
    yield
    os.umask(before)


def test_a_fleet_has_only_the_sockets_and_the_open_files_that_are_listed_here(cluster, usual_umask):
    cluster.env["INSTEP_TOKEN"] = token = os.urandom(24).hex()
    store, page = cluster.dir / "new/store", cluster.free_address()
    leader = cluster.coordinator(store=store.as_uri(), http=page, min_workers=3, patience=120)
    kinds = ("env", 2), ("tcp", 2), ("env", 1)
    hosts = [cluster.host(train_in_a_group, 1, {"method": method}, processes=size) for method, size in kinds]
    workers = [event.pid for event in cluster.wait_events("trained", 5, timeout=240)]

    # These ask for the token, or for the page's key.
    assert {f"{ip}:{port}" for ip, port in listeners(leader.pid)} == {leader.address, page}
    assert [len(listeners(host.pid)) for host in hosts] == [1, 1, 1]
    # Gloo's own.
    assert {address.ip for worker in workers for address in listeners(worker)} <= {"127.0.0.1"}
    ports = {event.port for event in cluster.events("trained")}
    assert not ports & {address.port for worker in workers for address in listeners(worker)}
    assert not any(token in " ".join(psutil.Process(it.pid).cmdline()) for it in [leader, *hosts])

    files = [path for top in (store, leader.dir, *(host.dir for host in hosts)) for path in Path(top).rglob("*")]
    assert any(path.name.startswith("scalars-") for path in files)
    assert [path for path in files if path.is_file() and is_open_to_others(path, cluster.dir)] == []
