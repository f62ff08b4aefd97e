"""`instep.torch.AdamW` and its clip: every kernel has the bits of a model in NumPy, and of the others."""

import copy
import hashlib
import math
import os
import re
import subprocess
import sys
from fractions import Fraction
from unittest import mock

import ml_dtypes
import numpy as np
import pytest
import torch
from torch import nn

import instep.torch
from instep.torch import AdamW
from instep.torch._adamw import kernels
from instep.torch._adamw.norm import clip_exactly, norm_of, squares

NUMPY = {
    torch.float32: np.float32,
    torch.bfloat16: ml_dtypes.bfloat16,
    torch.float16: np.float16,
    torch.float64: np.float64,
}
SIZES = 1, 0, 255, 2048, 9001
OPTIONS = {
    "defaults": {},
    "all": {"lr": 0.3, "betas": (0.5, 0.9), "weight_decay": 0.2, "amsgrad": True, "maximize": True},
    "no eps": {"eps": 0, "weight_decay": 0},
}


def noise(size, seed, dtype=torch.float32, least=-46, most=20):
    """From zeros and subnormal numbers to those whose square overflows."""
    random = np.random.default_rng(seed)
    exponents = random.integers(int(least * 3.3), int(most * 3.3) + 1, size)
    return torch.from_numpy(np.ldexp(random.uniform(-2, 2, size), exponents)).to(dtype)


def bits(tensor):
    return bytes(tensor.detach().cpu().clone(memory_format=torch.contiguous_format).view(-1).view(torch.uint8).numpy())


def trained(dtype, options, sizes=SIZES, device="cpu"):
    """The bits of the weights and the moments after three steps."""
    weights = [nn.Parameter(noise(size, size, dtype, -3, 0).to(device)) for size in sizes]
    optimizer = AdamW(weights, **options)
    for step in range(3):
        for weight in weights:
            weight.grad = noise(len(weight), [step, len(weight)], dtype, most=[-20, 0, 20][step]).to(device)
        optimizer.step()
    return [[bits(it) for it in (weight, *list(optimizer.state[weight].values())[1:])] for weight in weights]


def modelled(dtype, size, lr=1e-3, betas=(0.9, 0.999), eps=1e-8, weight_decay=0.01, amsgrad=False, maximize=False):
    wide = np.float64 if dtype == torch.float64 else np.float32
    weight, (mean, square, most) = noise(size, size, dtype, -3, 0).double().numpy(), np.zeros((3, size))
    powers = [1.0, 1.0]
    for step in range(3):
        gradient = noise(size, [step, size], dtype, most=[-20, 0, 20][step]).double().numpy().astype(wide)
        weight, mean, square, most = (it.astype(wide) for it in (weight, mean, square, most))
        powers = [power * beta for power, beta in zip(powers, betas, strict=True)]
        mean = wide(betas[0]) * mean + wide(1 - betas[0]) * (-gradient if maximize else gradient)
        square = wide(betas[1]) * square + wide(1 - betas[1]) * (gradient * gradient)
        most = np.where(most > square, most, square) if amsgrad else square
        quotient = mean / (np.sqrt(most) * wide(1 / math.sqrt(1 - powers[1])) + wide(eps))
        weight = wide(1 - lr * weight_decay) * weight - wide(lr / (1 - powers[0])) * quotient
        weight, mean, square, most = (
            np.where(np.isnan(it), wide("nan"), it).astype(NUMPY[dtype]) for it in (weight, mean, square, most)
        )
    return [it.tobytes() for it in (weight, mean, square, most)[: 3 + amsgrad]]


def without_kernels():
    return mock.patch.object(kernels, "_kernels_for", return_value=None)


def check_step(dtype, options):
    with np.errstate(all="ignore"):
        assert trained(dtype, OPTIONS[options]) == [modelled(dtype, size, **OPTIONS[options]) for size in SIZES]


@pytest.mark.parametrize("options", OPTIONS)
@pytest.mark.parametrize("dtype", NUMPY)
def test_the_native_kernel_has_numpys_bits(dtype, options):
    check_step(dtype, options)


@pytest.mark.parametrize("options", OPTIONS)
@pytest.mark.parametrize("dtype", list(NUMPY)[:3])
def test_so_have_the_plain_operations(dtype, options):
    with without_kernels():
        check_step(dtype, options)


def clipped(tensors):
    tensors = [each.clone() for each in tensors]
    return repr(clip_exactly(tensors, 1e-3)), list(map(bits, tensors))


def gradients_to_clip(dtype):
    for least, most in (-46, -40), (-46, 0), (-2, 1), (-46, 4 if dtype == torch.float16 else 36):
        yield [noise(size, size, dtype, least, most) for size in (*SIZES, 20_000)]
    for odd in math.inf, math.nan:
        yield [torch.tensor([1, odd, -2], dtype=dtype), torch.ones(9000, dtype=dtype)]


def run_in_tritons_interpreter():
    from instep.torch._adamw import triton_kernels

    for dtype in list(NUMPY)[:3]:
        expected = list(map(clipped, gradients_to_clip(dtype)))
        with mock.patch.object(kernels, "_kernels_for", return_value=triton_kernels):
            assert list(map(clipped, gradients_to_clip(dtype))) == expected
            for options in OPTIONS:
                check_step(dtype, options)


def in_a_new_process(function, **env):
    env = os.environ | env | {"PYTHONPATH": os.pathsep.join(sys.path)}
    program = f"import {function.__module__} as tests; tests.{function.__name__}()"
    result = subprocess.run([sys.executable, "-c", program], env=env, capture_output=True, text=True, check=False)
    assert result.returncode == 0, result.stderr[-3000:]


def test_so_have_tritons_kernels_in_its_interpreter():
    in_a_new_process(run_in_tritons_interpreter, TRITON_INTERPRET="1")


def load_a_triton_that_flushes():
    import triton.language as tl

    load = kernels._load_triton.__wrapped__
    assert load(torch.device("cpu")) is not None
    with (
        mock.patch.object(tl, "sqrt_rn", lambda square: tl.sqrt(tl.where(square < 2.0**-126, 0.0, square))),
        pytest.warns(UserWarning, match="round otherwise than the CPU's"),
    ):
        assert load(torch.device("cpu")) is None


def test_kernels_that_flush_subnormal_numbers_as_an_older_tritons_do_are_not_used():
    in_a_new_process(load_a_triton_that_flushes, TRITON_INTERPRET="1")


@pytest.mark.parametrize("name", ["_step", "_scale", "_add_squares"])
def test_the_code_for_a_gpu_has_only_exact_instructions_and_wide_loads(name, tmp_path, monkeypatch):
    monkeypatch.setenv("TRITON_CACHE_DIR", str(tmp_path))
    import triton
    from triton.backends.compiler import GPUTarget

    from instep.torch._adamw import triton_kernels

    kernel, types = getattr(triton_kernels, name), triton_kernels._TYPES.values()
    for kind in types:
        known = {"TYPE": kind, "GRADIENT": kind, "AMSGRAD": True, "BLOCK": 2048}
        known = {key: value for key, value in known.items() if key in kernel.arg_names}
        arguments = {"table": "*i64", "rows": "i32", "constants": "*fp32", "copies": "*i64"}
        source = triton.compiler.ASTSource(
            kernel, {it: arguments.get(it, "constexpr") for it in kernel.arg_names}, known
        )
        code = triton.compile(source, GPUTarget("cuda", 90, 32), triton_kernels._OPTIONS).asm["ptx"]
        arithmetic = set(re.findall(r"\b(?:add|sub|mul|mad|fma|div|sqrt|rcp|rsqrt)\.[\w.]*f(?:32|64)\b", code))
        assert arithmetic and all(re.fullmatch(r"(add|sub|mul|div|sqrt)\.rn\.f\d\d", it) for it in arithmetic), (
            arithmetic
        )
        assert ".ftz" not in code and "ld.global.v4" in code


@pytest.mark.parametrize("dtype", NUMPY)
def test_the_norm_is_the_true_one_and_the_plain_operations_clip_alike(dtype):
    for tensors in gradients_to_clip(dtype):
        with without_kernels():
            plain = clipped(tensors)
        assert clipped(tensors) == plain
        values = torch.cat(tensors).float()
        if values.isfinite().all():
            true = math.sqrt(sum(Fraction(it) ** 2 for it in values.tolist()))
            assert float(plain[0]) == pytest.approx(true, rel=1e-14, abs=0)
        else:
            assert plain[0] == repr(values.norm().item())


@pytest.mark.parametrize("seed", range(20))
def test_no_order_and_no_cut_changes_the_norm(seed):
    random = np.random.default_rng(seed)
    least = int(random.integers(-46, 20))
    values = noise(30_000, seed, least=least, most=least + int(random.integers(1, 17))).sort().values
    shuffled = values[random.permutation(len(values))]
    for order in values, shuffled:
        shards = order.tensor_split(sorted(random.integers(0, len(values), 9).tolist()))
        assert norm_of(sum(squares([shard]) for shard in shards)) == norm_of(squares([values]))


def test_a_million_small_elements_count_beside_a_large_one():
    values = torch.full((1 << 20,), 2.0**-20)
    assert norm_of(squares([values, torch.ones(1)])) == math.sqrt(1 + 2.0**-20)
    assert norm_of(squares([])) == norm_of(squares([torch.zeros(5)])) == 0


def test_neither_threads_nor_a_processor_that_flushes_subnormal_numbers_change_a_bit():
    weight, gradient = noise(1 << 20, 0), noise(1 << 20, 1, most=-15)

    def run():
        parameter = nn.Parameter(weight.clone())
        parameter.grad, optimizer = gradient.clone(), AdamW([parameter], eps=0)
        norm = clip_exactly([parameter.grad], 1e-16)
        optimizer.step()
        return norm, bits(parameter)

    threads, expected = torch.get_num_threads(), run()
    try:
        torch.set_num_threads(3)
        torch.set_flush_denormal(True)
        assert run() == expected
        assert torch.tensor(1e-30) * 1e-10 == 0
    finally:
        torch.set_flush_denormal(False)
        torch.set_num_threads(threads)


def test_the_bits_are_the_same_on_every_machine_and_in_every_version():
    """Saved logs depend on them."""
    found = [trained(dtype, options) for dtype in (torch.float32, torch.float64) for options in OPTIONS.values()]
    found += map(clipped, gradients_to_clip(torch.float32))
    assert hashlib.sha256(repr(found).encode()).hexdigest()[:16] == "271f9d6868decbc4"


def small_model():
    torch.manual_seed(0)
    model = nn.Sequential(nn.Conv2d(3, 4, 2), nn.Flatten(), nn.Linear(16, 1), nn.PReLU())
    model[3].weight = nn.Parameter(torch.tensor(0.2))
    return model


def take_steps(model, optimizer, numbers, scheduler=None):
    for number in numbers:
        model(torch.randn(5, 3, 3, 3, generator=torch.Generator().manual_seed(number))).square().mean().backward()
        if number % 3 == 0:
            model[2].bias.grad = None
        optimizer.step()
        optimizer.zero_grad()
        if scheduler:
            scheduler.step()


def groups(model):
    return [
        {"params": model[0].parameters(), "lr": torch.tensor(0.02), "fused": True},
        {"params": model[1:].parameters()},
    ]


@pytest.mark.parametrize("options", [{}, {"amsgrad": True, "maximize": True, "weight_decay": 0.5}])
def test_it_trains_like_the_stock_one_with_groups_a_scheduler_and_unused_parameters(options):
    models = small_model().to(memory_format=torch.channels_last), small_model()
    for model, kind in zip(models, (AdamW, torch.optim.AdamW), strict=True):
        optimizer = kind(groups(model), **options)
        take_steps(model, optimizer, range(20), torch.optim.lr_scheduler.OneCycleLR(optimizer, 0.02, total_steps=30))
    torch.testing.assert_close(*(dict(model.state_dict()) for model in models))


@pytest.mark.parametrize("fused", [None, True])
def test_it_exchanges_its_state_with_the_stock_one(fused):
    model, stock = small_model(), small_model()
    take_steps(stock, torch.optim.AdamW(stock.parameters(), 0.02), range(12))
    state = None
    for start, kind in (0, torch.optim.AdamW), (4, AdamW), (8, torch.optim.AdamW):
        optimizer = kind(model.parameters(), 1 if state else 0.02, fused=fused)
        if state:
            optimizer.load_state_dict(state)
        take_steps(model, optimizer, range(start, start + 4))
        state = copy.deepcopy(optimizer).state_dict()
    torch.testing.assert_close(model.state_dict(), stock.state_dict())


def test_no_layout_in_memory_changes_a_bit():
    whole, gradient = noise(24, 0, least=-2, most=0).view(4, 6), noise(24, 1, least=-2, most=0).view(4, 6)
    layouts = [torch.clone, lambda it: it.t().contiguous().t(), lambda it: it.repeat_interleave(2, 1)[:, ::2]]
    results = set()
    for of_weight, of_gradient in ((first, second) for first in layouts for second in layouts):
        weight = nn.Parameter(of_weight(whole))
        weight.grad, optimizer = of_gradient(gradient), AdamW([weight])
        for _ in range(2):
            clip_exactly([weight.grad], 0.1)
            optimizer.step()
        results.add(bits(weight))
    assert len(results) == 1 and bits(whole) not in results


def test_parameters_that_share_memory_are_stepped_in_turn():
    def run(together):
        memory = torch.ones(1 << 20)
        weights = [nn.Parameter(memory), nn.Parameter(memory[5:])]
        for weight in weights:
            weight.grad = torch.ones_like(weight)
        AdamW(weights if together else [{"params": [it]} for it in weights], weight_decay=0.5).step()
        return bits(memory)

    assert run(together=True) == run(together=False)


@pytest.mark.skipif(not hasattr(torch.Tensor, "grad_dtype"), reason="grad_dtype came with PyTorch 2.10")
def test_a_bfloat16_parameter_may_have_a_float32_gradient():
    def run():
        weight = nn.Parameter(noise(999, 0, torch.bfloat16, -2, 0))
        weight.grad_dtype = torch.float32
        weight.grad, optimizer = noise(999, 1, least=-2, most=0), AdamW([weight], 0.1)
        optimizer.step()
        assert torch.equal(optimizer.state[weight]["exp_avg"], (weight.grad * (1 - 0.9)).bfloat16())
        return bits(weight)

    with without_kernels():
        plain = run()
    assert run() == plain


def test_autograd_sees_that_a_step_has_changed_the_weights():
    weight = nn.Parameter(torch.ones(3))
    weight.grad, loss = torch.ones(3), weight.square().sum()
    AdamW([weight]).step()
    with pytest.raises(RuntimeError, match="modified by an inplace operation"):
        loss.backward()


@pytest.mark.parametrize("spoil", ["shape", "type", "sparse", "complex"])
def test_what_the_kernel_cannot_take_is_refused_before_any_change(spoil):
    first, weight = (
        nn.Parameter(torch.ones(3)),
        nn.Parameter(torch.ones(3, dtype=torch.cfloat if spoil == "complex" else None)),
    )
    optimizer = AdamW([first, weight])
    first.grad, weight.grad = (
        torch.ones(3),
        torch.ones_like(weight).to_sparse() if spoil == "sparse" else torch.ones_like(weight),
    )
    if spoil in ("shape", "type"):
        moment = torch.zeros(2) if spoil == "shape" else torch.zeros(3, dtype=torch.bfloat16)
        optimizer.state[weight] = {"step": torch.zeros(()), "exp_avg": moment, "exp_avg_sq": moment.clone()}
    with pytest.raises(instep.UsageError):
        optimizer.step()
    assert first.tolist() == [1, 1, 1] and optimizer.state[first]["step"] == 0


def test_it_is_not_differentiable():
    with pytest.raises(instep.UsageError, match="not differentiable"):
        AdamW(small_model().parameters(), differentiable=True)


def step_a_shard(rank, file):
    from torch.distributed.tensor import Shard, distribute_tensor

    torch.distributed.init_process_group("gloo", f"file://{file}", rank=rank, world_size=2)
    mesh = torch.distributed.init_device_mesh("cpu", (2,))
    for rows in 1, 5:
        whole, gradient = (noise(rows * 7, seed, least=-2, most=0).view(rows, 7) for seed in (0, 1))
        weights = [nn.Parameter(distribute_tensor(whole.clone(), mesh, [Shard(0)])), nn.Parameter(whole)]
        weights[0].grad, weights[1].grad = distribute_tensor(gradient, mesh, [Shard(0)]), gradient
        optimizer = AdamW(weights)
        optimizer.step(), optimizer.step()
        assert bits(weights[0].full_tensor()) == bits(weights[1])
    torch.distributed.destroy_process_group()


def test_the_shards_of_a_dtensor_get_the_bits_of_the_whole(tmp_path, monkeypatch):
    monkeypatch.setenv("GLOO_SOCKET_IFNAME", "lo")
    torch.multiprocessing.spawn(step_a_shard, (tmp_path / "meeting",), nprocs=2)
