"""JAX arrays as state and as gradients. JAX starts threads, so only the workers import it."""

import re

import pytest

import instep
from harness import log
from harness.cluster import ROOT, command_for
from through_faults import meet_faults, run_through_faults

FAULTS = 3, 6, 16


@pytest.fixture(autouse=True)
def on_the_cpu(cluster):
    """JAX would otherwise look for accelerators."""
    cluster.env["JAX_PLATFORMS"] = "cpu"


def train(kind):
    import jax
    import jax.numpy as jnp
    import optax

    from instep.jax import TreeState, result, submit

    params = {"w": jnp.zeros(3), "half": jnp.ones(3, jnp.bfloat16)}
    optimizer = optax.chain(optax.clip_by_global_norm(1.0), optax.adamw(0.05))
    tree = {"params": params, "moments": optimizer.init(params), "key": jax.random.key(1), "decay": jnp.full(3, 0.5)}

    @jax.jit
    @jax.grad
    def gradient(params, positions):
        x = jnp.sin(positions[:, None] * jnp.arange(1.0, 4))
        return jnp.mean((x @ params["w"] - x.sum(1)) ** 2)

    def optimize(tree, gradients):
        change, moments = optimizer.update(gradients, tree["moments"], tree["params"])
        params, (key, noise) = optax.apply_updates(tree["params"], change), jax.random.split(tree["key"])
        # Unless `decay` keeps its weak type, this makes a float32 of the bfloat16.
        params = {"w": params["w"] + jax.random.normal(noise, (3,)) / 100, "half": params["half"] * tree["decay"]}
        return tree | {"params": params, "moments": moments, "key": key}

    optimize = jax.jit(optimize, donate_argnums=0)
    state = TreeState(tree) if kind == "tree" else tree

    def current():
        return state.tree if kind == "tree" else state

    def apply(update):
        new = optimize(current(), result(update, like=params))
        setattr(state, "tree", new) if kind == "tree" else state.update(new)

    if kind == "plain":
        for number in range(20):
            state = optimize(state, gradient(state["params"], jnp.arange(6) + 6 * number))
    else:
        log("joining")
        with instep.join(state, apply, global_batch=6) as job:
            for step in job.steps(until=20):
                meet_faults(step.number, FAULTS, job.excuse)
                submit(step, gradient(current()["params"], jnp.array(step.samples)))
                step.advance()
    w, half = current()["params"]["w"], current()["params"]["half"]
    log("end", kind=kind, values=w.tolist() + half.tolist(), is_half=half.dtype == jnp.bfloat16)


@pytest.mark.timeout(900)
@pytest.mark.parametrize("kind", ["dict", "tree"])
def test_optax_through_faults_equals_a_plain_loop(cluster, kind):
    plain = cluster.spawn("plain", command_for(train, {"kind": "plain"}))
    run_through_faults(cluster, train, {"kind": kind}, FAULTS)
    assert plain.wait() == 0
    (wanted,), (first, second) = cluster.events("end", kind="plain"), cluster.events("end", kind=kind, is_half=True)
    assert first.values == second.values == pytest.approx(wanted.values, rel=1e-4)


def test_the_example_trains(cluster):
    host = cluster.host(ROOT / "examples/jax/train.py", workers=2)
    cluster.finish(host)
    first, second = re.findall(r"finished after step 100, with a loss of (\d+\.\d{6})", host.output())
    assert first == second and float(first) < 0.01
