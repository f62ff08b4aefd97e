"""Draws histories of a job's data, runs them, and counts the items that committed steps have really read.

Each run of a history changes the program in one way, which may be a mistake. A refusal must come before a wrong step,
and its hint is followed. The count shares no logic with the job's plan: it only cuts each set's items into passes.
"""

import collections
import copy
import gc
import random
import re

import instep
from harness import local_rank, log, wait_until
from in_process import Killed, run_here
from instep.data import Shards, mix

APART, SHARDS = 10**12, 4
"""The items of a set are numbers from its own multiple of the first."""
LATE_REFUSALS = "this worker's mix has other sets or weights before", "the job reads its data through a mix"


def make_set(described, batch):
    number, length = described["number"], described["length"]

    def read(shard, start):
        return range(APART * number + shard * length + start, APART * number + (shard + 1) * length)

    options = {"seed": described["seed"], "begins_at": described["begins_at"], "window": 3}
    return Shards([length] * SHARDS, read, global_batch=batch, micro_batch=2, **options)


def make_data(program):
    sets = [make_set(each, program["batch"]) for each in program["sets"]]
    weights = program["weights"]
    return mix(sets, dict(weights)) if weights else sets[0]


def worker(programs, until, start, is_killed=False):
    program = programs[local_rank() % len(programs)]
    _made = [make_data(each) for each in program["made"]]
    data, sampler = make_data(program), None
    options = {"global_batch": program["batch"], "micro_batch": 2, **start}
    if program["way"] == "index":
        job = instep.join({}, id, **options) if not program["is_torch"] else join_torch(options)
        steps = ((step, None) for step in job.steps(until))
    else:
        from torch.utils.data import DataLoader

        job = join_torch(options)
        sampler = data.sampler(job, **program["sampler"])
        loader = DataLoader(data, batch_sampler=sampler, collate_fn=list, num_workers=int(program["way"] == "loader"))
        steps = sampler.steps(loader, until)
    with job:
        for step, batch in steps:
            if program["states"]:
                step.use(data)
            items = (batch or []) if sampler else [data[position] for position in step.samples]
            if receipt := step.commit():
                skipped = [it for each in receipt.cursor.skipped for it in each if it < receipt.cursor.next]
                skipped = [it for it in skipped if it >= program["run_began"]]
                pairs = [*zip(step.samples, items, strict=True)]
                pairs += [(it, data[sampler.index(it) if sampler else it]) for it in skipped]
                log("items", step=step.number, end=receipt.cursor.next, pairs=pairs, is_stale="is_stale" in program)
                if is_killed and step.number == until:
                    raise Killed


def join_torch(options):
    import torch

    import instep.torch

    model = torch.nn.Linear(1, 1)
    return instep.torch.join(model, torch.optim.SGD(model.parameters()), **options)


class History:
    def __init__(self, cluster, seed):
        self.cluster, self.draw, self.story = cluster, random.Random(seed), []
        draw = self.draw
        self.folder, self.step, self.sets, self.items = "job", 0, [], {}
        self.end = draw.choice([0, 0, 2 * draw.randrange(500), 2 * draw.randrange(5 * 10**11)])
        self.start = {"start_step": 3, "start_cursor": self.end} if self.end else {}
        self.step = 3 if self.end else 0
        self.expected = {}
        """For each position, the set that the accepted program has for it."""
        self.counts = {}
        """How many items each set had given before the job began."""
        is_torch = draw.random() < 0.75
        self.program = {"sets": [self.new_set()], "weights": None, "batch": 6, "is_torch": is_torch, "made": []}
        self.program |= {"way": self.way(is_torch), "sampler": {}, "states": False}
        if draw.random() < 0.3:
            self.program |= {"sets": [*self.program["sets"], self.new_set()], "weights": [(0, [2, 1])]}

    def way(self, is_torch):
        return self.draw.choice(["index", "sampler", "sampler", "loader"]) if is_torch else "index"

    def new_set(self):
        length = self.draw.choice([3, 5, 7, 10, 25 * 10**9])
        # Sets with equal lengths and seeds would look alike.
        self.sets.append({"number": len(self.sets), "length": length, "seed": len(self.sets), "begins_at": None})
        return self.sets[-1]

    def as_a_mix(self, program):
        """With the stages that the job has reached."""
        weights = [each for each in program["weights"] or [(0, [1])] if each[0] < max(self.end, 1)]
        return copy.deepcopy(program) | {"weights": weights, "sampler": {}}

    def with_weights(self, position):
        program = self.as_a_mix(self.program)
        known = [each["number"] for each in program["sets"]]
        waiting = [each for each in self.sets if each["number"] not in known and each["number"] in self.counts]
        if self.draw.random() < 0.7:
            program["sets"].append(self.draw.choice(waiting) if waiting else self.new_set())
            program["weights"] = [(start, [*each, 0]) for start, each in program["weights"]]
        weights = [self.draw.choice([0, 1, 3]) for _ in program["sets"][1:]] + [2]
        program["weights"] = [*(each for each in program["weights"] if each[0] < position), (position, weights)]
        return program

    def alone(self, described, **more):
        return self.program | {"sets": [described], "weights": None, "sampler": {}, "made": []} | more

    def run_all(self, runs):
        first = self.end
        self.go(self.program, may_be_refused=bool(self.end))
        is_new = self.program["sampler"].get("begins_at") == "next" and not self.program["weights"]
        data = make_data(self.program)
        for position in range(first + 50, first - 1, -1) if not is_new else ():
            index, own = data.source(position) if self.program["weights"] else (0, position)
            self.counts[self.program["sets"][index]["number"]] = own
        for _ in range(runs):
            move = self.draw.choice([name for name in dir(self) if name.startswith("move_")])
            self.story.append(move)
            self.counts = {item // APART: 0 for item in self.items.values()} | self.counts
            getattr(self, move)()
            self.check()

    def move_batch(self):
        self.go(self.program | {"batch": self.draw.choice([2, 4, 6, 10])})

    def move_way(self):
        self.go(self.program | {"way": self.way(self.program["is_torch"])}, may_be_refused=True)

    def move_weights(self):
        self.go(self.with_weights(self.end + self.draw.randrange(20)))

    def move_past_weights(self):
        program = self.with_weights(max(1, self.end - self.draw.randrange(1, 5)))
        self.go(program, must_be_refused=True)

    def move_other_shards(self):
        program = copy.deepcopy(self.program)
        last = self.expected[max(self.expected)]
        next(each for each in program["sets"] if each["number"] == last)["seed"] += 1000
        self.go(program | {"made": [], "sampler": {}}, must_be_refused=True, follows_hint=False)

    def move_other_data(self):
        self.go(self.alone(self.new_set()), must_be_refused=True)

    def move_next_phase(self):
        """The program makes the job's data, and goes on to a set that is new or has waited."""
        present = [each["number"] for each in self.program["sets"]]
        waiting = [each for each in self.sets if each["number"] not in present and each["number"] in self.counts]
        described = self.draw.choice([*waiting, self.new_set()])
        self.go(self.alone(described, made=[self.program | {"made": []}]), may_be_refused=True)

    def move_second_mix(self):
        sets = [self.new_set(), self.draw.choice([each for each in self.sets[:-1] if each["number"] in self.counts])]
        program = self.alone(None, made=[self.program | {"made": []}]) | {"sets": sets, "weights": [(0, [1, 2])]}
        self.go(program, may_be_refused=True)

    def move_drop_the_mix(self):
        if len(self.as_a_mix(self.program)["weights"]) > 1:
            self.go(self.alone(self.program["sets"][0]), must_be_refused=True)

    def move_fork(self):
        if self.draw.random() < 0.5:
            self.program = self.with_weights(self.end + self.draw.randrange(12))
        # It ends with a snapshot, which a fork needs.
        self.go(self.program, steps=1, may_be_killed=False)
        first = self.end + 2 * self.draw.randrange(3)
        flags = "--skip-samples", f"{first}:{first + 2 * self.draw.randrange(1, 8)}", "--step", self.step
        old, self.folder = self.folder, f"fork {len(self.story)}"
        result = self.cluster.command(
            "fork", "--from", self.cluster.dir / old, *flags, "--dir", self.cluster.dir / self.folder
        )
        assert result.returncode == 0, result.stderr
        self.go(self.program, steps=5)

    def move_stale_member(self):
        """One or two of three have the program from before the new weights."""
        stale = self.as_a_mix(self.program) if self.program["weights"] else self.program
        new = self.with_weights(position := self.end + self.draw.randrange(3 * stale["batch"]))
        stale = stale | {"is_stale": True}
        programs = [each | {"run_began": self.end} for each in (stale, new, self.draw.choice([stale, new]))]
        self.draw.shuffle(programs)
        args = {"programs": programs, "until": self.step + 5, "start": self.start}
        options = {"dir": self.cluster.dir / self.folder, "min_workers": 3, "patience": 600, "restarts": 0}
        host = self.cluster.host(worker, 3, args, **options)
        wait_until(lambda: "StateMismatch" in host.output() or not host.running, "a refusal", 120)
        # In a smaller step, a stale member may have no samples. It is then refused once it has some, if ever.
        may_idle = stale["batch"] < 6
        texts = ["this worker lacks them", *(LATE_REFUSALS if may_idle else ())]
        assert any(text in host.output() for text in texts) or (may_idle and host.wait() == 0), self.story
        wait_until(lambda: sum(it.step > self.step for it in self.cluster.events("items")) % 3 == 0, "all notes")
        host.kill()
        notes = [it for it in self.cluster.events("items") if it.step > self.step and it.is_stale]
        assert all(at < position for it in notes for at, _ in it.pairs), f"a stale member has stayed: {self.story}"
        self.note(new)
        assert self.end <= position or may_idle, self.story
        self.go(new)

    def go(
        self, program, *, may_be_refused=False, must_be_refused=False, follows_hint=True, steps=0, may_be_killed=True
    ):
        until = self.step + (steps or self.draw.randrange(2, 9))
        for attempt in range(4):
            self.story.append(program)
            args = {"programs": [program | {"run_began": self.end}], "until": until, "start": self.start}
            args["is_killed"] = may_be_killed and self.draw.random() < 0.3
            # The data sets of an earlier run would count as made.
            gc.collect()
            instep._sampling.board._entries.clear()
            try:
                run_here(self.cluster, worker, args, folder=self.folder)
            except (instep.StateMismatch, instep.UsageError) as error:
                hint, step = str(error), self.step
                self.note(program)
                assert (may_be_refused or must_be_refused) and self.step == step, (hint, self.story)
                program = self.following(hint, program) if follows_hint else self.program
            else:
                assert attempt or not must_be_refused, f"a mistake was accepted: {self.story}"
                self.note(program)
                self.program = program
                assert self.step == until, self.story
                return
        raise AssertionError(f"the hints lead nowhere: {self.story}")

    def following(self, hint, program):
        self.story.append(hint)
        if found := re.search(r"pass begins_at=(\d+) to the new data set", hint):
            program["sets"][0]["begins_at"] = int(found[1])
            return program
        if found := re.search(r"new weights under position (\d+) or later", hint):
            return self.with_weights(int(found[1]))
        if found := re.search(r"a weight of 0 from position (\d+) on", hint):
            mixed = self.as_a_mix(self.program)
            return mixed | {"weights": [*mixed["weights"], (int(found[1]), [1] + [0] * (len(mixed["sets"]) - 1))]}
        if "give every sampler begins_at=" in hint:
            is_first = not self.items and self.draw.random() < 0.5
            return program | {"sampler": {"begins_at": 0 if is_first else "next"}}
        if "or as mix([data])" in hint:
            return program | {"weights": [(0, [1])], "states": True, "sampler": {}}
        assert "call step.use(data) before" in hint, self.story
        return program | {"states": True}

    def note(self, program):
        """Takes the steps that have been committed since the last call."""
        events = [each for each in self.cluster.events("items") if each.step > self.step]
        data = make_data(program) if program["weights"] else None
        for event in events:
            self.step, self.end = max(self.step, event.step), max(self.end, event.end)
            for position, item in event.pairs:
                assert self.items.setdefault(position, item) == item, self.story
                self.expected[position] = program["sets"][data.source(position)[0] if data else 0]["number"]

    def check(self):
        assert {at: item // APART for at, item in self.items.items()} == self.expected, self.story
        by_set = collections.defaultdict(list)
        for _, item in sorted(self.items.items()):
            by_set[item // APART].append(item)
        for number, items in by_set.items():
            size, first = SHARDS * self.sets[number]["length"], self.counts.get(number, 0)
            passes = [((first + count) // size, item) for count, item in enumerate(items)]
            assert len(set(passes)) == len(passes), f"a pass of set {number} repeats items: {self.story}"
