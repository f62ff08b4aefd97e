"""JAX and optax on instep: `instep run --workers 4 --dir job -- python train.py`."""

import jax
import jax.numpy as jnp
import optax

import instep
import instep.jax

inputs = jax.random.normal(jax.random.key(0), (1000, 8))
params = {"w": jnp.zeros(8), "b": jnp.zeros(())}
optimizer = optax.chain(optax.clip_by_global_norm(1.0), optax.adamw(optax.cosine_decay_schedule(0.1, 100)))
state = {"params": params, "optimizer": optimizer.init(params)}


def loss(params, x):
    return jnp.mean((x @ params["w"] + params["b"] - x.sum(1)) ** 2)


gradient = jax.jit(jax.grad(loss))


@jax.jit
def optimize(state, gradients):
    change, moments = optimizer.update(gradients, state["optimizer"], state["params"])
    return {"params": optax.apply_updates(state["params"], change), "optimizer": moments}


def apply(update):
    state.update(optimize(state, instep.jax.result(update, like=state["params"])))


with instep.join(state, apply, batch=16) as job:
    for step in job.steps(until=100):
        instep.jax.submit(step, gradient(state["params"], inputs[jnp.array(step.samples) % len(inputs)]))
        step.advance()

print(f"{job.outcome} after step {job.applied}, with a loss of {loss(state['params'], inputs):.6f}")
