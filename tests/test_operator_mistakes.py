"""Copied directories, wrong stores, badly placed coordinators, and commands that are given at a bad moment."""

import re
import shutil

import pytest

from chronicle import kill, restart
from harness import wait_until
from scenario import (
    advance,
    assert_goes_on,
    assert_resumes_from_the_store_alone,
    assert_waits_for,
    back_up,
    copy_at_one_moment,
    files_in,
    forget_history,
    lose,
    newest,
    release,
    start_alone,
    start_host,
    start_hosts,
    warm_up,
    with_store,
)

# Each process finds this store in its own working directory, so one of them can lack it.
STORE_IN_CWD = "file:///proc/self/cwd/store"


def copy_of(machine):
    machine.pause()
    back_up(machine.dir)
    machine.resume()
    return machine.dir.with_suffix(".backup")


def store_of_another_job(cluster):
    theirs = cluster.dir / "theirs"
    cluster.finish(start_alone(cluster, args={"until": 5}, store=theirs.as_uri()))
    forget_history(cluster)
    return theirs


def await_deletion_of_the_newest_record(cluster):
    record = max((cluster.dir / "store/records").glob("0*"))
    wait_until(lambda: not record.exists(), "the scrub to delete a record", 30)


def test_a_leader_that_no_host_can_reach_hands_over(cluster):
    etcd = cluster.etcd(1)
    first = cluster.coordinator(etcd=etcd)
    warm_up(cluster, start_hosts(cluster, 3))
    # The hosts were never told of this one.
    unreachable = cluster.coordinator(etcd=etcd)
    first.kill()
    cluster.wait_status(lambda status: status["leading"] and status["leader"] == unreachable.address, "a takeover")
    first.start()
    assert_goes_on(cluster)


@pytest.mark.parametrize("when", ["leading", "taking over"])
def test_a_leader_that_lacks_the_store_hands_over(cluster, when):
    etcd = cluster.etcd(1)
    cluster.store()
    mounts = [cluster.dir / name / "store" for name in ("first", "second")]
    for mount in mounts:
        mount.parent.mkdir()
        mount.symlink_to(cluster.dir / "store")
    first, second = (cluster.coordinator(etcd=etcd, store=STORE_IN_CWD, cwd=mount.parent) for mount in mounts)
    warm_up(cluster, start_hosts(cluster, 2, cwd=cluster.dir))
    if when == "leading":
        mounts[cluster.leader() is second].unlink()
    else:
        leader = cluster.leader()
        mounts[leader is first].unlink()
        leader.kill()
        assert_waits_for(cluster, "is it mounted")
        leader.start()
    assert_goes_on(cluster)


def test_a_host_on_a_copy_of_another_hosts_directory_is_turned_away(cluster):
    cluster.coordinator()
    original = start_host(cluster)
    warm_up(cluster, [original])
    clone = start_host(cluster, dir=copy_of(original))
    assert clone.wait(30) == 1 and "is a copy of" in clone.output()
    assert not newest(cluster, [clone])
    assert_goes_on(cluster)


def test_a_run_on_a_copy_of_a_live_runs_directory_is_kept_out(cluster):
    first = start_alone(cluster, store=cluster.store())
    warm_up(cluster, [first])
    copy = copy_of(first)
    assert_goes_on(cluster)
    second = start_alone(cluster, dir=copy, store=cluster.store())
    wait_until(lambda: "another leader to stop" in cluster.command("status", "--dir", copy).stdout, "it to wait", 20)
    assert_goes_on(cluster, hosts=[first])
    assert not newest(cluster, [second])


def test_a_store_that_works_is_not_given_up_while_no_member_runs(cluster):
    cluster.coordinator(store=cluster.store())
    hosts = start_hosts(cluster, 2)
    advance(cluster, hosts, 20)
    kill(*hosts)
    cluster.wait_members(0)
    generation, new = cluster.status()["generation"], (cluster.dir / "new").as_uri()
    assert "The job has the store" in cluster.operate("store", new, "--accept-data-loss")
    assert cluster.status()["generation"] == generation + 1, "a loss was accepted on top of the change"
    shutil.rmtree(cluster.dir / "store")
    assert_resumes_from_the_store_alone(cluster, new)


def test_an_empty_ledger_does_not_let_a_job_move_into_another_jobs_store(cluster):
    theirs = store_of_another_job(cluster)
    held = files_in(theirs)
    coordinator = cluster.coordinator(**with_store(cluster))
    warm_up(cluster, start_hosts(cluster, 2))
    kill(coordinator)
    lose(coordinator)
    shutil.rmtree(cluster.dir / "store")
    coordinator.start()
    assert_waits_for(cluster, "is it mounted")

    refused = cluster.attempt("store", theirs.as_uri(), "--accept-data-loss", "--timeout", 20)
    assert refused.returncode == 1 and "another job" in refused.stderr
    assert files_in(theirs) == held
    cluster.operate("store", cluster.store(), "--accept-data-loss")
    assert_goes_on(cluster)


def test_nothing_is_deleted_from_another_jobs_store_that_is_mounted_in_the_place_of_ours(cluster):
    theirs = store_of_another_job(cluster)
    held = files_in(theirs)
    mount, next_mount = cluster.dir / "mount", cluster.dir / "next"
    cluster.store()
    mount.symlink_to(cluster.dir / "store")
    next_mount.symlink_to(theirs)
    coordinator = cluster.coordinator(store=mount.as_uri())
    warm_up(cluster, start_hosts(cluster, 2), 40)
    next_mount.rename(mount)
    wait_until(lambda: "in the place of our fence" in coordinator.output(), "the scrub to notice")
    # A deletion that the same round of the scrub began has ended by the time of the next term.
    wait_until(lambda: cluster.status()["term"] > 1, "another term")
    assert set(held) <= set(files_in(theirs))


def test_a_change_of_store_that_timed_out_leaves_the_scrub_running(cluster):
    new = cluster.s3()
    cluster.s3_server.kill()
    cluster.coordinator(store=cluster.store())
    warm_up(cluster, start_hosts(cluster, 2))
    refused = cluster.attempt("store", new, "--timeout", 3)
    assert refused.returncode == 1 and new in refused.stderr
    await_deletion_of_the_newest_record(cluster)


def test_an_object_that_cannot_be_deleted_leaves_the_scrub_running(cluster):
    coordinator = cluster.coordinator(store=cluster.store())
    hosts = start_hosts(cluster, 2)
    step = advance(cluster, hosts, 10)
    undeletable = next((cluster.dir / "store/data").glob(f"*-s{step}-*"))
    undeletable.unlink()
    undeletable.mkdir()
    release(cluster, hosts)
    wait_until(lambda: "can't be deleted" in coordinator.output(), "a warning", 30)
    await_deletion_of_the_newest_record(cluster)


def test_the_same_bucket_on_another_server_is_not_reported_as_a_move(cluster):
    store = cluster.s3()
    cluster.coordinator(store=store)
    warm_up(cluster, start_hosts(cluster, 1))
    refused = cluster.attempt("store", f"{store}?aws_endpoint=http://{cluster.free_address()}")
    assert refused.returncode == 1 and "nothing was moved" in refused.stderr


def test_a_store_that_was_renamed_is_adopted_by_the_command_that_status_names(cluster):
    coordinator = cluster.coordinator(store=cluster.store())
    hosts = start_hosts(cluster, 2)
    advance(cluster, hosts, 20)
    kill(coordinator, *hosts)
    renamed = (cluster.dir / "store").rename(cluster.dir / "renamed").as_uri()
    cluster.coordinator(store=renamed, dir=coordinator.dir)
    assert_waits_for(cluster, f"`instep store {renamed} --accept-data-loss`")
    cluster.operate("store", renamed, "--accept-data-loss")
    assert_goes_on(cluster, hosts=[start_host(cluster)])


def test_a_loss_accepted_on_one_hosts_directory_does_not_roll_the_live_job_back(cluster):
    cluster.coordinator()
    *others, dropped = start_hosts(cluster, 3)
    advance(cluster, [*others, dropped], 20)
    kill(dropped)
    release(cluster, others)
    assert_goes_on(cluster)
    assert cluster.command("recover", "--dir", dropped.dir, "--accept-data-loss").returncode == 0
    restart(dropped)
    assert_waits_for(cluster, "two histories")
    kill(dropped, *cluster.coordinators)
    cluster.coordinators[0].start()
    assert_goes_on(cluster)


def test_recover_keeps_the_fleets_history_when_an_experiment_on_a_copy_of_its_store_joins(cluster):
    cluster.coordinator(store=cluster.store())
    hosts = start_hosts(cluster, 2)
    forked = advance(cluster, hosts, 20)
    copy = copy_at_one_moment(cluster.dir / "store", cluster.dir / "copy")
    experiment = start_alone(cluster, args={"until": forked + 5}, store=copy.as_uri(), takeover_wait=1)
    cluster.finish(experiment)
    cluster.events("receipt")
    cluster.forget(lambda event: event.host == experiment.name)
    release(cluster, hosts)
    cluster.wait_status(lambda status: status["committed"] >= forked + 20, "the fleet to go its own way")
    stray = start_host(cluster, dir=experiment.dir)
    reason = assert_waits_for(cluster, "two histories")["waiting_for"]
    kill(stray)
    # The leader may have stepped down between committing a step and telling the hosts.
    reached = int(re.search(r"The first: .*? has step (\d+)", reason)[1])
    assert reached >= newest(cluster) > forked + 5
    assert f"goes on after step {reached}," in cluster.operate("recover", "--accept-data-loss")
    assert_goes_on(cluster)


def test_asking_what_would_be_lost_does_not_make_the_job_wait_for_more_hosts(cluster):
    cluster.coordinator()
    hosts = start_hosts(cluster, 2)
    advance(cluster, hosts, 20)
    kill(*hosts)
    start_host(cluster)
    cluster.wait_members(0)
    assert "Nothing has been changed" in cluster.operate("recover")
    restart(hosts[0])
    assert_goes_on(cluster)
