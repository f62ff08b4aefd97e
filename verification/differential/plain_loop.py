"""Judges a PyTorch loop or DiLoCo. It checks which items the job has counted, and trains on those without instep."""

from types import SimpleNamespace

from harness import log

from .case import NEW_RATE, STEPS, Case
from .compare import differences
from .data import pass_of
from .recipe import Recipe
from .stages import first_position, sizes_of, stages_of

Events = list[SimpleNamespace]


def judge(case: Case, record: dict[str, Events], second_run_after: int | None) -> None:
    # A step that was given up comes again in a later epoch.
    applied = {it.step: it for it in sorted(record["applied"], key=lambda it: (it.step, it.host, it.epoch))}
    by_tag = {batch.tag: batch for batch in record["batch"]}
    counted = {step: [it for it in by_tag.values() if it.tag in dict(applied[step].tags).values()] for step in applied}
    found = differences("steps", list(applied), list(range(case.start_step + 1, case.start_step + STEPS + 1)))
    found += _check_items(case, counted, second_run_after if case["event"] == "new_sizes" else None)

    training = (_DiLoCo if case.front == "diloco" else _Plain)(case)
    losses, evaluations = {}, {}
    for step, batches in counted.items():
        losses[step] = training.take_step(step, batches)
        for stage in stages_of(case):
            evaluations[f"stage {stage.number} after step {step}"] = training.recipe.evaluate(stage.number)["error"]
        if case["event"] == "settings" and step == second_run_after:
            training.lower_the_rate(step)
    for worker in record["finished"]:
        found += differences("weights", worker.weights, training.recipe.weights())
    found += differences("logs/loss", {step: update.loss for step, update in applied.items()}, losses)
    logged = [{it.name: it.value} for it in record["number"]]
    found += differences("logs/evaluation", logged, [{it.name: evaluations.get(it.name)} for it in record["number"]])
    if case.has("evaluation") and not logged:
        found.append("logs: no evaluation has a result")
    log("verdict", differences=list(dict.fromkeys(found)))


def _check_items(case: Case, counted: dict[int, Events], new_sizes_after: int | None) -> list[str]:
    """Each position counts once, a step has its size, and a pass has each item once."""
    positions = sorted(position for batches in counted.values() for it in batches for position in it.positions)
    first = first_position(case)
    found = differences("items/positions", positions, list(range(first, first + len(positions))))
    if case["sizes"] != "batch":
        sizes = {step: sum(len(it.items) for it in batches) for step, batches in counted.items()}
        are_new = {step: new_sizes_after is not None and step > new_sizes_after for step in counted}
        expected = {step: sizes_of(case, are_new=it)["global_batch"] * case.local_steps for step, it in are_new.items()}
        found += differences("items/in step", sizes, expected)
    trained: dict[range, dict[int, int]] = {}
    for step, batches in counted.items():
        data = next(stage.items for stage in stages_of(case) if step <= stage.last_step)
        for batch in batches:
            trained.setdefault(data, {}).update(zip(batch.positions, batch.items, strict=True))
    for data, items in trained.items():
        found += differences("items/of other data", sorted(set(items.values()) - set(data)), [])
        # The job's first data is counted from position 0, and a later sampler begins a pass with its first step.
        # A mix always takes the job's own positions.
        origin = 0 if min(items) == first or case["data"] == "mix" else min(items)
        pass_at = pass_of(case, data)
        distinct = {(pass_at(position - origin), item) for position, item in items.items()}
        if repeats := len(items) - len(distinct):
            found.append(f"items: {repeats} of {data} come again within a pass")
    return found


def _as_started(case: Case) -> Recipe:
    recipe = Recipe(case)
    if case.has("start"):
        recipe.load_checkpoint()
    return recipe


class _Plain:
    """One process that takes all of a step's items as one batch."""

    def __init__(self, case: Case) -> None:
        self.case, self.recipe = case, _as_started(case)

    def take_step(self, step: int, batches: Events) -> float:
        self.recipe.begin_step(step)
        loss = self.recipe.loss([item for batch in batches for item in batch.items])
        loss.backward()
        self.recipe.optimize()
        self.recipe.schedule()
        self.recipe.after_step(step)
        return float(loss.item())

    def lower_the_rate(self, step: int) -> None:
        """The new program's schedule is run forward, and it gets the old one's weights, moments and counts."""
        old, new = self.recipe, Recipe(self.case, NEW_RATE)
        for _ in range(new.loaded_steps + step - self.case.start_step):
            new.schedule()
        new.after_step(step)
        new.model.load_state_dict(old.model.state_dict())
        new.average = old.average
        for own, theirs in zip(new.parameters, old.parameters, strict=True):
            own.requires_grad_(theirs.requires_grad)
        for optimizer, earlier in zip(new.optimizers, old.optimizers, strict=True):
            optimizer.load_state_dict(optimizer.state_dict() | {"state": earlier.state_dict()["state"]})
            if hasattr(earlier, "count"):
                optimizer.count = earlier.count
        self.recipe = new


class _DiLoCo(_Plain):
    """Each process has its own inner optimizer. The outer one gets the mean of their movements, by weight."""

    def __init__(self, case: Case) -> None:
        super().__init__(case)
        self._outer = self.recipe.outer_optimizer()
        self._workers: dict[int, Recipe] = {}
        self._scheduled: dict[int, int] = {}
        self._has_new_rate = False

    def take_step(self, step: int, batches: Events) -> float:
        recipe, weight, loss = self.recipe, sum(batch.weight for batch in batches), 0.0
        for pid in dict.fromkeys(batch.pid for batch in batches):
            own, taken = self._worker(pid), [batch for batch in batches if batch.pid == pid and batch.weight]
            own.model.load_state_dict(recipe.model.state_dict())
            for parameter, jobs in zip(own.parameters, recipe.parameters, strict=True):
                parameter.requires_grad_(jobs.requires_grad)
            loss += sum(self._take_local_step(own, batch) * batch.weight / weight for batch in taken)
            share = sum(batch.weight for batch in taken) / weight
            for moved, jobs in zip(own.parameters, recipe.parameters, strict=True):
                if jobs.requires_grad or self.case["freezing"] == "in_step":
                    jobs.grad = share * (jobs - moved).detach() + (0 if jobs.grad is None else jobs.grad)
        self._outer.step()
        self._outer.zero_grad()
        recipe.after_step(step)
        return loss

    def _worker(self, pid: int) -> Recipe:
        if pid not in self._workers:
            self._workers[pid] = Recipe(self.case, NEW_RATE) if self._has_new_rate else _as_started(self.case)
            self._scheduled[pid] = self.case.start_step * self.case.local_steps + 1
        return self._workers[pid]

    def _take_local_step(self, own: Recipe, batch: SimpleNamespace) -> float:
        for _ in range(self._scheduled[batch.pid], batch.number):
            own.schedule()
        self._scheduled[batch.pid] = batch.number
        own.begin_step(batch.number)
        loss = own.loss(batch.items)
        loss.backward()
        own.optimize()
        return float(loss.item())

    def lower_the_rate(self, step: int) -> None:
        self._has_new_rate = True
        self._outer.param_groups[0]["lr"] *= NEW_RATE
