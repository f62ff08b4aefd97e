"""The PyTorch adapter's errors, its options, and the order of samples."""

import pytest
import torch
from torch.utils.data import DataLoader

import instep
import instep.torch
from harness import first_to, flagged, log, wait_until
from in_process import run_here
from instep.torch._program.modules import ModuleTree
from instep.torch._state.buffers import Buffers


def line():
    model = torch.nn.Linear(3, 1, bias=False)
    torch.nn.init.zeros_(model.weight)
    return model, torch.optim.SGD(model.parameters(), lr=1)


@pytest.mark.parametrize("then", ["continue", "commit"])
def test_an_aborted_step_leaves_nothing_behind(then):
    model, optimizer = line()
    model.register_buffer("passes", torch.zeros(()))
    refusals = []
    with instep.torch.join(model, optimizer, batch=1) as job:
        for step in job.steps(until=3):
            model(torch.ones(3)).backward()
            model.passes += 1
            if step.number == 2 and not refusals:
                step.abort()
                refusals.append(step.refusal)
                assert model.weight.grad is None and model.passes == 1
                if then == "continue":
                    continue
                model(torch.ones(3)).backward()
            assert (step.commit() is None) == (step.refusal is not None) and model.weight.grad is None
    assert [type(refusal) for refusal in refusals] == [instep.Refused]
    assert model.weight.tolist() == [[-3, -3, -3]] and model.passes == 3


def train_with_or_without_a_loss_tensor():
    model, optimizer = line()
    with instep.torch.join(model, optimizer, batch=1) as job:
        for step in job.steps(until=3):
            model(torch.ones(3)).backward()
            if step.number == 2 and first_to("be wrong"):
                step.submit("loss", 1.0)
                with pytest.raises(instep.MismatchError, match="loss"):
                    step.commit()
            elif not step.commit():
                log("refused", step=step.number, tensor=step.refusal.tensor)
    assert model.weight.tolist() == [[-3, -3, -3]]


def test_a_mismatch_is_raised_only_on_the_culprit(cluster):
    cluster.run(train_with_or_without_a_loss_tensor, hosts=1, workers=3, patience=60)
    assert [(event.step, event.tensor) for event in cluster.events("refused")] == [(2, "loss")] * 2


def test_what_on_apply_writes_to_a_buffer_is_kept():
    model, optimizer = line()
    model.register_buffer("steps", torch.zeros(()))
    with instep.torch.join(model, optimizer, batch=1, on_apply=lambda _: model.steps.add_(1)) as job:
        for step in job.steps(until=3):
            model(torch.ones(3)).backward()
            step.commit()
    assert model.steps == 3


def thaw_the_bias_in_step_two(until):
    model = torch.nn.Linear(3, 1)
    model.bias.requires_grad_(False)

    def on_apply(update):
        if update.step == 2:
            model.bias.requires_grad_(True)

    with instep.torch.join(model, torch.optim.SGD(model.parameters(), lr=1), batch=1, on_apply=on_apply) as job:
        for step in job.steps(until):
            before = model.bias.item()
            model(torch.ones(3)).backward()
            step.commit()
            log("bias", step=step.number, moved=model.bias.item() != before)


def test_what_on_apply_thawed_stays_so_for_a_worker_that_loads_a_later_snapshot(cluster):
    for until in 3, 5:
        run_here(cluster, thaw_the_bias_in_step_two, {"until": until})
    assert [(event.step, event.moved) for event in cluster.events("bias")] == [(step, step > 2) for step in range(1, 6)]


def train_until_told(fused=None):
    model = torch.nn.Linear(3, 1)
    try:
        with instep.torch.join(model, torch.optim.AdamW(model.parameters(), fused=fused), batch=1) as job:
            for step in job.steps():
                if flagged("done"):
                    break
                model(torch.ones(3)).backward()
                if step.commit() and step.number % 20 == 0:
                    log("trained")
    except instep.StateMismatch as error:
        log("turned away", message=str(error))


@pytest.mark.skipif(not torch.backends.cpu.get_cpu_capability().startswith("AVX"), reason="needs two sets of kernels")
def test_a_joiner_with_other_kernels_is_told_what_to_set_and_that_works(cluster):
    advised = {"ATEN_CPU_CAPABILITY": "avx2", "MKL_CBWR": "COMPATIBLE"}
    cluster.coordinator()
    cluster.host(train_until_told, env=advised)
    cluster.wait_events("trained")
    cluster.host(train_until_told, env={"ATEN_CPU_CAPABILITY": "default"})
    cluster.host(train_until_told, env=advised | {"MKL_ENABLE_INSTRUCTIONS": "AVX2"})
    (error,) = cluster.wait_events("turned away")
    cluster.wait_events("trained", count=2, host="host-2")
    cluster.flag("done")
    cluster.finish()
    assert error.host == "host-1"
    assert all(f"{name}={value}" in error.message for name, value in advised.items())


def train_with_another_makers_root(fused):
    torch.Tensor.sqrt = lambda it: torch.nextafter(torch.sqrt(it), it + 1)
    train_until_told(fused)


def test_a_joiner_with_another_square_root_is_told_to_use_a_fused_optimizer(cluster):
    cluster.coordinator()
    cluster.host(train_until_told)
    cluster.wait_events("trained")
    cluster.host(train_with_another_makers_root, args={"fused": None})
    assert "fused=True" in cluster.wait_events("turned away")[0].message


def test_with_a_fused_optimizer_it_trains_with_the_others(cluster):
    cluster.coordinator(patience=60)
    cluster.host(train_until_told, args={"fused": True})
    cluster.wait_events("trained")
    cluster.host(train_with_another_makers_root, args={"fused": True})
    cluster.wait_events("trained", count=2, host="host-1")
    cluster.flag("done")
    cluster.finish()
    assert not cluster.events("turned away")


@pytest.mark.parametrize("leftover", ["optimizer", "scheduler"])
@pytest.mark.filterwarnings("ignore:Detected call of `lr_scheduler.step")
def test_a_step_call_left_in_the_loop_is_an_error(leftover):
    model, optimizer = line()
    scheduler = torch.optim.lr_scheduler.ExponentialLR(optimizer, 0.5)
    with (
        pytest.raises(instep.UsageError, match="changed outside commit"),
        instep.torch.join(model, optimizer, scheduler=scheduler, batch=1) as job,
    ):
        for step in job.steps(until=1):
            model(torch.ones(3)).backward()
            {"optimizer": optimizer, "scheduler": scheduler}[leftover].step()
            step.commit()


@pytest.mark.parametrize(("overlap", "refusals"), [(True, [3]), (False, [])])
def test_a_gradient_edited_after_backward_counts_as_edited(overlap, refusals):
    model, optimizer = line()
    refused = []
    with instep.torch.join(model, optimizer, batch=1, overlap=overlap, local_edits=True) as job:
        for step in job.steps(until=5):
            model(torch.ones(3)).backward()
            if step.number >= 3:
                model.weight.grad.mul_(10)
            if not step.commit():
                refused.append(step.number)
    assert refused == refusals
    assert model.weight.tolist() == [[-32, -32, -32]]


def train_with_an_average(until):
    model, optimizer = line()
    average = torch.optim.swa_utils.AveragedModel(model)
    with instep.torch.join(
        model, optimizer, batch=1, extra_state={"average": average}, on_apply=lambda _: average.update_parameters(model)
    ) as job:
        for step in job.steps(until=until):
            model(torch.ones(3)).backward()
            step.commit()
    log("average", weight=average.module.weight.tolist())


def test_extra_state_is_saved_with_the_model(cluster):
    for until in (2, 5):
        run_here(cluster, train_with_an_average, {"until": until})
    assert [event.weight for event in cluster.events("average")] == [[[-1.5] * 3], [[-3] * 3]]


def test_a_forward_pass_leaves_alone_the_state_that_the_runtime_reads_in_the_background():
    model = torch.nn.BatchNorm1d(3)
    state = Buffers(ModuleTree(model)).model_state()
    model(torch.ones(2, 3))
    assert model.running_mean.all() and not state["running_mean"].any()


def test_parameters_outside_the_model_are_an_error():
    with pytest.raises(instep.UsageError, match="ModuleDict"):
        instep.torch.join(line()[0], line()[1], batch=1)


class Watched:
    """A data set that shows, across processes, which items have been read."""

    def __init__(self):
        self.read = torch.zeros(100, dtype=torch.bool).share_memory_()

    def __getitem__(self, index):
        self.read[index] = True
        return index


def test_the_loader_runs_ahead_of_the_job_and_ends_with_the_samples():
    data, batches = Watched(), []
    with instep.torch.join(*line(), batch=4, samples=14) as job:
        sampler = instep.torch.Sampler(job, 100, shuffle=False)
        loader = DataLoader(data, batch_sampler=sampler, num_workers=1, prefetch_factor=2)
        for step, batch in sampler.steps(loader):
            wait_until(lambda: data.read[:12].all(), "two more steps' items to be read")
            batches.append(batch.tolist())
            assert step.commit()
    assert batches == [[0, 1, 2, 3], [4, 5, 6, 7], [8, 9, 10, 11], [12, 13]]


@pytest.mark.parametrize("size", [1, 2, 255, 256, 257, 1000])
def test_each_pass_takes_every_item_once(size):
    shuffle = instep.torch.Shuffle(size, seed=1)
    for lap in range(2):
        assert sorted(shuffle(lap * size + offset) for offset in range(size)) == list(range(size))


def test_the_order_depends_on_the_pass_and_the_seed():
    orders = [
        tuple(instep.torch.Shuffle(100, seed)(lap * 100 + offset) for offset in range(100))
        for seed, lap in [(0, 0), (0, 1), (1, 0)]
    ]
    assert len({*orders, tuple(range(100))}) == 4
