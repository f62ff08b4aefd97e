"""Programs on `instep.data` that 0.3.0 begins, and that both it and this version go on with.

    CHECKOUT/.venv/bin/python tests/released_data.py FOLDER stopped|killed

This saves each job under FOLDER with that release, and notes the items with which the release goes on in a copy.
A program may differ under `is_upgraded`, and only as the changelog tells users to change theirs.
"""

import functools
import gc
import json
import shutil
import sys
from pathlib import Path

if __name__ == "__main__":
    # The release is driven by its own harness.
    sys.path.insert(0, str(Path(sys.prefix).parent / "tests"))

import torch
from torch.utils.data import DataLoader

import instep.torch
from harness import Cluster
from in_process import Killed, run_here
from instep.data import Shards, mix

FIRST, SAVED, LAST = 6, 14, 40
"""The release finishes at the first step, goes on to the second, and is then stopped or killed."""


def numbers(number, batch=4, **options):
    def read(shard, start):
        return range(100 * number + 7 * shard + start, 100 * number + 7 * shard + 7)

    return Shards([7] * (5 + number), read, global_batch=batch, micro_batch=2, window=3, **options)


class Run:
    def __init__(self, until, is_killed, is_upgraded):
        self.until, self.is_killed, self.is_upgraded = until, is_killed, is_upgraded
        self.batch = 4 if until == FIRST else 8
        """For the programs whose batch grows."""
        self.items = []

    def join(self, batch=4, local_steps=None, **options):
        self.model = torch.nn.Linear(1, 1)
        outer = local_steps and torch.optim.SGD(self.model.parameters())
        options |= {"global_batch": batch, "local_steps": local_steps, "outer_optimizer": outer}
        self.job = instep.torch.join(self.model, torch.optim.SGD(self.model.parameters()), **options)
        return self.job

    def train(self, step, items):
        self.model(torch.ones(1)).backward()
        step.commit()
        self.items += items
        if self.is_killed and step.number == self.until:
            raise Killed

    def by_index(self, item_at, until=LAST, states=()):
        for step in self.job.steps(min(until, self.until)):
            if states and self.is_upgraded:
                step.use(*states)
            self.train(step, list(map(item_at, step.samples)))

    def by_sampler(self, data, until=LAST, sampler=None, **options):
        sampler = sampler or data.sampler(self.job, **options)
        loader = DataLoader(data, batch_sampler=sampler, collate_fn=list)
        for step, items in sampler.steps(loader, min(until, self.until)):
            self.train(step, items)
        return sampler


def growing_batch(run):
    with run.join(run.batch):
        run.by_index(numbers(0, run.batch).__getitem__)


def sampler_with_a_growing_batch(run):
    with run.join(run.batch):
        run.by_sampler(numbers(0, run.batch))


def samplers_in_turns(run, **options):
    with run.join(**options):
        samplers = [run.by_sampler(numbers(turn % 2), end) for turn, end in enumerate([4, 10, 12, 20, 26, LAST])]
        run.items += [samplers[turn].index(position) for turn, position in [(0, 3), (1, 20), (2, 41), (3, 50)]]


def diloco(run):
    samplers_in_turns(run, local_steps=2)


def samplers_of_both_kinds(run):
    with run.join() as job:
        for turn, end in enumerate([4, 10, 18, 26, LAST]):
            if turn % 2:
                run.by_sampler(range(30), end, instep.torch.Sampler(job, 30))
            else:
                run.by_sampler(numbers(0), end)


def mixes_in_turns(run):
    """Each has one more turn after the upgrade. Later ones go on where those stop, and 0.3.0 skipped items there."""
    mixes = mix([numbers(0), numbers(1)]), mix([numbers(2), numbers(3)])
    with run.join():
        for turn, end in enumerate([4, 10, 18, LAST]):
            run.by_sampler(mixes[turn % 2], end)


def shuffled_from_outside(run):
    with run.join() as job:
        run.by_sampler(data := numbers(0), sampler=instep.torch.Sampler(job, len(data)))


def mixed(batch=4):
    return mix([numbers(it, batch) for it in range(3)], {0: [3, 1, 0], 30: [1, 0, 1], 100: [1, 2, 1]})


def mix_with_a_growing_batch(run):
    with run.join(run.batch):
        run.by_index(mixed(run.batch).__getitem__)


def sampler_of_a_mix(run):
    with run.join():
        run.by_sampler(mixed())


def set_and_then_a_mix(run):
    with run.join():
        if run.until == FIRST:
            run.by_sampler(numbers(0))
        else:
            run.by_sampler(mix([numbers(0), numbers(1)], {0: [1, 0], 70: [1, 1]}), begins_at=4 * FIRST)


def begins_at(run):
    with run.join():
        run.by_index((numbers(0) if run.until == FIRST else numbers(1, begins_at=4 * FIRST)).__getitem__)


def begins_at_later(run):
    old, new = numbers(0), numbers(1, begins_at=70)
    with run.join():
        run.by_index(lambda position: (old if position < 70 else new)[position])


def sampler_with_begins_at(run):
    with run.join():
        run.by_sampler(numbers(0) if run.until == FIRST else numbers(1, begins_at=4 * FIRST))


def from_a_checkpoint(run):
    with run.join(start_step=2, start_cursor=1000):
        run.by_sampler(numbers(0), begins_at=900, missed=13)


def subtracts_an_offset(run):
    first, second = numbers(0), numbers(1)
    with run.join():
        run.by_index(first.__getitem__, 10)
        run.by_index(lambda position: second[position - 40])


def interleaves(run):
    sets = [numbers(it) for it in range(3)]
    with run.join():
        run.by_index(lambda position: sets[position % 3][position // 3], states=sets)


def set_for_each_epoch(run):
    made = functools.cache(lambda epoch: numbers(0, seed=epoch))
    with run.join():
        states = list(map(made, range(5))) if run.is_upgraded else ()
        run.by_index(lambda position: made(position // 35)[position], states=states)


def held_out_mix(run):
    data, held_out = numbers(0), mix([numbers(1), numbers(2)])
    with run.join():
        run.by_index(lambda position: data[position] + 0 * held_out[0], states=[data])


def cut_epochs_of_a_mix(run):
    import lightning

    from instep.lightning import InstepStrategy

    class Model(lightning.LightningModule):
        def __init__(self):
            super().__init__()
            self.layer = torch.nn.Linear(1, 1)

        def training_step(self, batch, _):
            run.items += batch.tolist()
            return self.layer(torch.ones(1)).sum()

        def on_train_batch_end(self, *_):
            if self.global_step == run.until < LAST:
                self.trainer.strategy.job.flush()
                raise Killed

        def configure_optimizers(self):
            return torch.optim.SGD(self.parameters())

    quiet = dict.fromkeys(["logger", "enable_checkpointing", "enable_progress_bar", "enable_model_summary"], False)
    trainer = lightning.Trainer(strategy=InstepStrategy(), max_steps=LAST, limit_train_batches=5, **quiet)
    trainer.fit(Model(), DataLoader(mixed(), batch_size=4))


PROGRAMS = [
    growing_batch,
    sampler_with_a_growing_batch,
    samplers_in_turns,
    diloco,
    samplers_of_both_kinds,
    mixes_in_turns,
    shuffled_from_outside,
    mix_with_a_growing_batch,
    sampler_of_a_mix,
    set_and_then_a_mix,
    begins_at,
    begins_at_later,
    sampler_with_begins_at,
    from_a_checkpoint,
    subtracts_an_offset,
    interleaves,
    set_for_each_epoch,
    held_out_mix,
    cut_epochs_of_a_mix,
]


def items_of(cluster, program, folder, until, *, is_killed=False, is_upgraded=False):
    # The data sets of an earlier program would count as made.
    gc.collect()
    instep._sampling.board._entries.clear()
    run = Run(until, is_killed, is_upgraded)
    run_here(cluster, lambda: program(run), folder=folder)
    return run.items


def main(folder, ending):
    with Cluster(Path(folder)) as cluster:
        for program in PROGRAMS:
            name = program.__name__
            before = items_of(cluster, program, name, FIRST)
            before += items_of(cluster, program, name, SAVED, is_killed=ending == "killed")
            shutil.copytree(cluster.dir / name, cluster.dir / f"copy of {name}")
            items = {"before": before, "after": items_of(cluster, program, f"copy of {name}", LAST)}
            (cluster.dir / f"{name}.json").write_text(json.dumps(items))


if __name__ == "__main__":
    main(*sys.argv[1:])
