"""Runs a recipe while one worker dies in mid-step and two join, and redoes each step in plain PyTorch."""

import ctypes
import os
import signal
import time
from dataclasses import dataclass
from pathlib import Path
from types import SimpleNamespace

import torch
from torch.utils.data import DataLoader

import instep
import instep.torch
from harness import Cluster, await_flag, first_to, flagged, host_name, log
from torch_recipes import CLIP, ITEMS, RECIPES, Program, Recipe

TIED, HASTY, VICTIM, JOINER, LATECOMER = (f"host-{index}" for index in range(5))
SEED = 5


def gradients_in_shared_memory():
    """How many the agent can see in the queue of this worker's arena. crates/worker/src/shm.rs has its layout."""
    mapping = next(line for line in Path("/proc/self/maps").read_text().splitlines() if "instep-arena" in line)
    arena = int(mapping.partition("-")[0], 16)
    return ctypes.string_at(arena + 4096, ctypes.c_uint64.from_address(arena + 8).value).count(b"torch/grad/")


def train(name: str) -> None:
    recipe, me = RECIPES[name], host_name()
    torch.manual_seed(sum(me.encode()))
    program = Program(recipe)
    if me in (JOINER, LATECOMER):
        torch.set_num_threads(3)
        await_flag("dead" if me == JOINER else "snapshot")
    job = instep.torch.join(
        program.model,
        program.optimizer,
        scheduler=program.scheduler,
        scaler=program.scaler,
        clip_grad_norm=CLIP,
        batch=recipe.batch,
        global_batch=recipe.global_batch,
        wire_dtype=recipe.wire_dtype,
        on_apply=lambda update: log(
            "apply",
            step=update.step,
            replayed=update.replayed,
            wire=update["torch/grad/embed.weight"].dtype.name,
            threads=torch.get_num_threads(),
        ),
    )
    sampler = instep.torch.Sampler(job, ITEMS, seed=SEED)
    loader = DataLoader(range(ITEMS), batch_sampler=sampler, num_workers=recipe.loader_workers)
    in_company = with_all = 0
    with job:
        for step, items in sampler.steps(loader):
            torch.save(program.state_dict(), Path(os.environ["HARNESS_DIR"]) / f"state-{step.number - 1}-{me}.pt")
            if flagged("done"):
                break
            time.sleep(0.02)
            surprise = me == HASTY and in_company >= 4 and items is not None and first_to("surprise")
            if items is not None:
                program.backward(step.number, items, pieces=2 if surprise else 1)
            early = gradients_in_shared_memory()
            if me == TIED:
                first_to(f"tied-{step.number}-{len(step.membership.members)}")
            if surprise:
                # A member that begins the step only after the abort sees no refusal.
                await_flag(f"tied-{step.number}-3")
            if me == VICTIM and in_company >= 10:
                await_flag(f"tied-{step.number}-3")
                log("dying", step=step.number)
                first_to("dead")
                os.kill(os.getpid(), signal.SIGKILL)
            receipt = step.commit()
            clean = all(parameter.grad is None for parameter in program.model.parameters())
            if receipt is None:
                log("refused", step=step.number, clean=clean, surprise=surprise)
                continue
            log(
                "receipt",
                step=receipt.step,
                members=len(receipt.members),
                samples=receipt.samples,
                items=[] if items is None else items.tolist(),
                cursor=[receipt.cursor.next, [position for owed in receipt.cursor.owed for position in owed]],
                skipped=job.skipped,
                grad_norm=job.grad_norm,
                early=early,
            )
            in_company += len(receipt.members) == 3
            if me == JOINER and in_company >= 16:
                log("settled")
            if me == LATECOMER and len(receipt.members) == 4 and (with_all := with_all + 1) >= 8:
                first_to("done")


@dataclass
class Run:
    recipe: Recipe
    cluster: Cluster

    def steps(self) -> range:
        """Those whose state was saved both before and after."""
        return range(1, max(int(file.name.split("-")[1]) for file in self.cluster.dir.glob("state-*.pt")) + 1)

    def receipts(self, step: int) -> list[SimpleNamespace]:
        receipts = self.cluster.events("receipt", step=step)
        assert len(receipts) == receipts[0].members
        return receipts

    def states(self, step: int) -> list[dict]:
        return [torch.load(file) for file in self.cluster.dir.glob(f"state-{step}-*.pt")]

    def state(self, step: int) -> dict:
        return self.states(step)[0]

    def redone(self, step: int) -> dict:
        """The state after a step, according to one process that starts from the job's state before it."""
        program, before = Program(self.recipe), self.state(step - 1)
        for name, part in program.parts().items():
            part.load_state_dict(before[name])
        model, shares = program.model, [receipt.items for receipt in self.receipts(step) if receipt.items]
        buffers = {name: buffer.clone() for name, buffer in model.named_buffers()}
        sums: dict[torch.Tensor, torch.Tensor] = {}
        statistics = (model.norm.running_mean, model.norm.running_var) if buffers else ()
        for items in shares:
            program.backward(step, torch.tensor(items))
            found = {p: p.grad.to(self.recipe.wire_dtype or p.dtype) for p in model.parameters() if p.grad is not None}
            for key, value in (found | {buffer: buffer for buffer in statistics}).items():
                sums[key] = sums.get(key, 0) + value.double() * len(items)
            model.zero_grad()
            model.load_state_dict(buffers, strict=False)
        # Divided once: a mean of bfloat16s often lies just between two, and inexact thirds would tip it either way.
        means = {key: total / sum(map(len, shares)) for key, total in sums.items()}
        for parameter in model.parameters():
            if parameter in means:
                parameter.grad = torch.empty_like(parameter).copy_(means[parameter])
        program.scaler.unscale_(program.optimizer)
        if torch.nn.utils.clip_grad_norm_(model.parameters(), CLIP).isfinite():
            program.scaler.step(program.optimizer)
            for buffer in statistics:
                buffer.copy_(means[buffer])
            if buffers:
                model.norm.num_batches_tracked += max((len(items) + 1) // 2 for items in shares)
        program.scaler.update()
        program.scheduler.step()
        return program.state_dict()


def churn(name: str, directory: Path) -> Run:
    with Cluster(directory) as cluster:
        cluster.coordinator()
        hosts = [cluster.host(train, args={"name": name}) for _ in range(5)]
        try:
            cluster.wait_events("settled", timeout=120)
            # The joiner may have replayed everything. The latecomer must load moments and a schedule under way.
            cluster.wait_status(lambda status: status["snapshot"], "a snapshot after the first", timeout=120)
            cluster.flag("snapshot")
            cluster.finish(*[host for host in hosts if host.name != VICTIM], timeout=120)
        except AssertionError:
            print(*[f"--- {title}\n{text}" for title, text in cluster.logs()], sep="\n")
            raise
    return Run(RECIPES[name], cluster)


def leaves(tree, path: str = "") -> dict:
    if not isinstance(tree, dict):
        return {path: tree}
    return {name: leaf for key, value in tree.items() for name, leaf in leaves(value, f"{path}/{key}").items()}
