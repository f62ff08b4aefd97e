"""A job never goes on, or finishes, with a state that is silently wrong."""

import numpy as np

import instep
from chronicle import check_so_far, kill
from harness import log
from scenario import advance, assert_goes_on, assert_says_why, start_alone, within

TORCH_STEPS = 20


def train_through_views(until):
    """The parameters are one flat buffer, which `apply` changes. The loop reads them through named views."""
    flat = np.zeros(4)
    state = {"bias": flat[:1], "weight": flat[1:], "params": flat}

    def apply(update):
        state["params"] -= 0.1 * update["g"]

    with instep.join(state, apply, batch=1) as job:
        for step in job.steps(until=until):
            step.submit("g", np.concatenate([state["bias"], state["weight"]]) - 1)
            step.commit()
    log("ended", step=job.applied, params=state["params"].tolist())


def test_views_of_one_buffer_still_share_it_after_a_resume(cluster):
    first = cluster.host(train_through_views, 2, {"until": 5})
    cluster.finish(first)
    cluster.finish(cluster.host(train_through_views, 2, {"until": 100}, dir=first.dir), timeout=60)
    results = [event.params for event in cluster.events("ended", step=100)]
    assert len(results) == 2 and np.allclose(results, 1 - 0.9**100)


def test_a_replay_with_another_learning_rate_is_noticed_in_a_mostly_frozen_state(cluster):
    # The state is so large that no snapshot follows the first, so every step must be replayed.
    args = {"ballast": 64 << 20, "compute_s": 0}
    right = start_alone(cluster, 2, args)
    advance(cluster, [right], 50)
    kill(right)

    wrong = start_alone(cluster, 2, args | {"rate": 2}, dir=right.dir)
    within(25, lambda: cluster.events("offered", host=wrong.name) or not wrong.running)
    if not cluster.events("offered", host=wrong.name):
        assert_says_why(cluster, wrong)
    kill(wrong)
    # Only a replay can show that it is wrong. What it must not do is begin a step from the result.
    cluster.events("applied")
    cluster.forget(lambda event: event.event == "applied" and event.host == wrong.name)
    assert not cluster.events("receipt", host=wrong.name), "a step was committed on top of a wrong state"
    check_so_far(cluster)
    right.start()
    assert_goes_on(cluster)


def train_with_two_optimizers(join_gets_both):
    """One optimizer has the matrix and another the bias. If `join` gets only the bias's, the loop steps the other."""
    import torch

    import instep.torch

    def build():
        torch.manual_seed(0)
        model = torch.nn.Linear(16, 4)
        return model, [torch.optim.SGD([model.weight], lr=0.05, momentum=0.9), torch.optim.AdamW([model.bias], lr=0.01)]

    def backward(model, seed):
        x = torch.randn(8, 16, generator=torch.Generator().manual_seed(seed))
        (model(x) - x[:, :4]).square().mean().backward()

    reference, optimizers = build()
    for number in range(1, TORCH_STEPS + 1):
        backward(reference, number)
        for optimizer in optimizers:
            optimizer.step()
            optimizer.zero_grad()

    model, optimizers = build()
    with instep.torch.join(
        model, optimizers if join_gets_both else optimizers[1], batch=8, shared_losses=join_gets_both
    ) as job:
        for step in job.steps(until=TORCH_STEPS):
            if join_gets_both:
                # The same on every worker, so that the average is the reference's gradient.
                backward(model, step.number)
            else:
                backward(model, step.samples[0])
                optimizers[0].step()
                optimizers[0].zero_grad()
            step.commit()
    pairs = zip(model.parameters(), reference.parameters(), strict=True)
    log("ended", distance=max((ours - theirs).abs().max().item() for ours, theirs in pairs))


def test_two_optimizers_given_to_join_train_as_in_plain_pytorch(cluster):
    cluster.finish(cluster.host(train_with_two_optimizers, 2, {"join_gets_both": True}, min_workers=2), timeout=120)
    distances = [event.distance for event in cluster.events("ended")]
    assert len(distances) == 2 and all(distance < 1e-4 for distance in distances)


def test_an_optimizer_that_is_stepped_in_the_loop_fails_the_run(cluster):
    host = cluster.host(train_with_two_optimizers, 2, {"join_gets_both": False}, min_workers=2)
    assert host.wait(120) != 0 and "UsageError" in host.output()
    assert not cluster.events("ended")
