"""`instep recover` says what would be lost, and gives it up only with `--accept-data-loss`, once."""

import json
import subprocess

import pytest

import instep
from chronicle import kill, restart
from harness import INSTEP, log, wait_until
from scenario import (
    advance,
    assert_goes_on,
    assert_waits_for,
    back_up,
    events_of,
    restore,
    start_alone,
    start_hosts,
    warm_up,
)

# A large state makes snapshots rare, so every step after the first snapshot is in the log alone.
RARE_SNAPSHOTS = {"ballast": 4 << 20}


def give_up_after(cluster, step: int) -> None:
    """Takes the later steps out of the record. Call it while no worker runs."""
    cluster.events("receipt")
    cluster.forget(lambda event: getattr(event, "step", 0) > step + (event.event == "offered"))


def lose_the_last_steps(cluster, hosts, disks) -> tuple[int, int]:
    """Kills the hosts and restores older disks. Returns the last step on those, and the last that was committed."""
    kept = advance(cluster, hosts, 10)
    back_up(*disks)
    committed = advance(cluster, hosts, 10)
    kill(*hosts)
    restore(*disks)
    return kept, committed


def test_a_healthy_job_has_nothing_to_give_up(cluster):
    cluster.coordinator()
    warm_up(cluster, start_hosts(cluster, 2))
    before = cluster.status()
    for flags in [], ["--accept-data-loss"]:
        assert "Nothing is lost" in cluster.operate("recover", *flags)
    assert_goes_on(cluster)
    assert all(cluster.status()[key] == before[key] for key in ("generation", "term", "members"))


def test_only_the_flag_gives_steps_up_and_only_those_that_were_named(cluster):
    cluster.coordinator()
    hosts = start_hosts(cluster, 2, args=RARE_SNAPSHOTS)
    for _ in range(2):
        # The second loss shows that the first decision is no standing order.
        kept, committed = lose_the_last_steps(cluster, hosts, [host.dir for host in hosts])
        restart(*hosts)
        generation = assert_waits_for(cluster, "run `instep recover`")["generation"]
        steps = f"after step {kept}. Committed steps {kept + 1} to {committed}"
        for _ in range(2):
            forecast = cluster.operate("recover")
            assert f"{steps} would be lost" in forecast and "Nothing has been changed" in forecast
        status = cluster.wait_status(lambda status: status["data_lost"], "the loss to be reported still")
        assert (status["generation"], status["committed"]) == (generation, committed)
        assert not events_of(cluster, "offered", hosts)

        give_up_after(cluster, kept)
        assert f"{steps} are given up" in cluster.operate("recover", "--accept-data-loss")
        assert_goes_on(cluster)
        assert min(offer.step for offer in events_of(cluster, "offered", hosts)) == kept + 1
        assert "Nothing is lost" in cluster.operate("recover", "--accept-data-loss")
        assert cluster.status()["generation"] == generation + 1


@pytest.mark.parametrize("machine", ["stopped", "running"])
def test_one_machine_is_recovered_by_its_directory(cluster, machine):
    host = start_alone(cluster, args=RARE_SNAPSHOTS)
    kept, committed = lose_the_last_steps(cluster, [host], [host.dir / "pieces"])
    if machine == "running":
        host.start()
        wait_until(lambda: "instep recover" in cluster.command("status", "--dir", host.dir).stdout, "the loss")

    def recover(*flags) -> str:
        result = cluster.command("recover", "--dir", host.dir, *flags)
        assert result.returncode == 0, result.stderr
        return result.stdout

    steps = f"Committed steps {kept + 1} to {committed}"
    assert f"{steps} would be lost" in recover()
    give_up_after(cluster, kept)
    assert f"{steps} are given up" in recover("--accept-data-loss")
    if machine == "stopped":
        assert f"goes on after step {kept}, the newest" in recover("--accept-data-loss")
        host.start()
    assert_goes_on(cluster)
    assert min(offer.step for offer in events_of(cluster, "offered", [host])) == kept + 1


def test_a_dry_run_on_a_directory_leaves_a_resize_alone(cluster):
    host = start_alone(cluster, args=RARE_SNAPSHOTS, max_workers=3)
    assert_goes_on(cluster)
    assert cluster.command("resize", "--dir", host.dir, "--max-workers", 2).returncode == 0
    kill(host)
    assert cluster.command("recover", "--dir", host.dir).returncode == 0
    host.start()
    assert_goes_on(cluster)
    assert json.loads(cluster.command("status", "--dir", host.dir, "--json").stdout)["max_workers"] == 2


def test_a_dry_run_binds_the_command_although_the_ledger_is_lost(cluster):
    store = cluster.dir / "store"
    host = start_alone(cluster, args=RARE_SNAPSHOTS, store=store.as_uri())
    advance(cluster, [host], 10)
    kill(host)

    def recover(directory, *flags):
        return cluster.command("recover", "--dir", directory, "--store", store.as_uri(), *flags)

    assert "the newest that is known to be committed" in recover(host.dir).stdout
    for path in store.rglob("*"):
        if path.is_file() and "records" not in path.parts:
            path.unlink()
    refused = recover(cluster.dir / "another", "--accept-data-loss")
    assert refused.returncode == 1 and "more would be lost" in refused.stderr


def test_a_dry_run_that_the_operators_disk_has_no_room_for_does_not_block_the_command(cluster):
    cluster.coordinator()
    hosts = start_hosts(cluster, 1, args=RARE_SNAPSHOTS)
    kept, _ = lose_the_last_steps(cluster, hosts, [hosts[0].dir])
    restart(*hosts)
    assert_waits_for(cluster, "run `instep recover`")
    without_room = ["sh", "-c", 'trap "" XFSZ; ulimit -f 0; exec "$@"', "sh"]
    dry_run = [INSTEP, "recover", "--join", cluster.addresses(), *cluster.connection_flags]
    result = subprocess.run([*without_room, *dry_run], env=cluster.env, capture_output=True, text=True, timeout=60)
    assert "only the ledger will remember" in result.stderr
    give_up_after(cluster, kept)
    assert "are given up" in cluster.operate("recover", "--accept-data-loss")


def test_a_directory_without_a_job_is_refused_and_given_none(cluster):
    refused = cluster.command("recover", "--accept-data-loss", "--dir", cluster.dir / "typo")
    assert refused.returncode == 1 and "no job" in refused.stderr
    assert not (cluster.dir / "typo").exists()


def count_unless_the_update_is_bad(bad_step):
    state = {"count": 0}

    def apply(update):
        assert update["good"]
        state["count"] += 1

    with instep.join(state, apply, batch=1) as job:
        for step in job.steps(until=8):
            step.submit("good", int(step.number != bad_step))
            step.commit()
    log("counted", count=state["count"])


def test_a_step_on_which_apply_always_raises_is_not_offered_to_a_worker_without_restarts(cluster):
    cluster.coordinator(store=cluster.store())
    for _ in range(3):
        assert cluster.host(count_unless_the_update_is_bad, args={"bad_step": 5}, restarts=0).wait() == 1
    assert "Committed steps 5 to 5 would be lost" in cluster.operate("recover")


def test_failed_replays_are_counted_across_the_runs_of_a_job_on_one_machine(cluster):
    job = cluster.dir / "job"
    # The first run computes the step, and each later one replays it.
    for is_offered in (False, False, True):
        assert cluster.host(count_unless_the_update_is_bad, args={"bad_step": 5}, dir=job, restarts=0).wait() == 1
        assert ("Committed steps 5 to 5 would be lost" in cluster.command("recover", "--dir", job).stdout) == is_offered


def test_a_logged_step_on_which_apply_always_raises_can_be_given_up(cluster):
    cluster.coordinator(store=cluster.store())
    assert cluster.host(count_unless_the_update_is_bad, args={"bad_step": 5}, restarts=2).wait() == 1
    assert "Committed steps 5 to 5 would be lost" in cluster.operate("recover")
    cluster.operate("recover", "--accept-data-loss")
    cluster.finish(cluster.host(count_unless_the_update_is_bad, args={"bad_step": None}))
    assert [event.count for event in cluster.events("counted")] == [8]
