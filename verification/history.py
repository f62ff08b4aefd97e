"""The tree of steps that workers applied, and the checks of what they were told is saved.

With `advance`, a step may be applied and then given up, so the applied steps form a tree. The job's history is the
branch that ends in the newest epoch. Whatever anyone was told is saved must lie on that branch.
"""

from collections import defaultdict
from dataclasses import dataclass, field

from . import model

CLOCK_SLACK_S = 0.05  # times are rounded, and each folder of the record reads the clock for itself


@dataclass(eq=False)
class Outcome:
    """One result of one step, applied to one state."""

    step: int
    epoch: int
    roll: str
    onto: str
    applies: list = field(default_factory=list)
    parent: "Outcome | None" = None
    children: list = field(default_factory=list)
    saved: bool = False
    """Somebody was told that this step, or a later one on its branch, is saved."""
    began: float = 0
    """When the last of the tries in it began."""

    @property
    def first_applied(self) -> float:
        return min(event["at"] for event in self.applies)

    def ancestor(self, step: int) -> "Outcome | None":
        outcome = self
        while outcome and outcome.step > step:
            outcome = outcome.parent
        return outcome


class History:
    def __init__(self, events, expect):
        self.expect = expect
        self.outcomes, self.by_state = {}, {}
        self.reloads = []  # the first event of each worker that went back
        for event in events:
            if event["is"] == "apply":
                key = (event["step"], event["epoch"], event["roll"], event["onto"])
                outcome = self.outcomes.setdefault(key, Outcome(*key))
                outcome.applies.append(event)
                state = model.next_chain(event["onto"], event["step"], event["digest"])
                self.by_state.setdefault((event["step"], state), outcome)
        for outcome in self.outcomes.values():
            outcome.parent = self.by_state.get((outcome.step - 1, outcome.onto))
            if outcome.parent:
                outcome.parent.children.append(outcome)
            elif outcome.step > 1:
                expect(False, 2, f"a step was skipped, or applied to a state that no step gave: {outcome.applies[0]}")
        self.roots = [outcome for outcome in self.outcomes.values() if outcome.step == 1]
        self.branch = {}  # the job's history, by step
        outcome = max(self.outcomes.values(), key=lambda outcome: (outcome.epoch, outcome.step), default=None)
        while outcome:
            self.branch[outcome.step], outcome = outcome, outcome.parent

        advances = any(event.get("advances") for event in events if event["is"] == "join")
        workers = defaultdict(lambda: Worker(self))
        for event in events:
            # A job that only calls `commit` never applies anything that is not saved.
            if event["is"] == "apply" and (event.get("in_commit") or not advances):
                self.bind(self.outcome_of(event), event)
            if event["is"] == "export" or (event["is"] == "end" and event["outcome"] == "finished"):
                self.bind(self.by_state.get((event["step"], event["chain"])), event)
            if event["by"]:  # before `join` returns, a worker has no name yet
                workers[event["by"]].read(event)
        for worker in workers.values():
            worker.check_give_ups()
        steps = {(outcome.step, outcome.epoch) for outcome in self.outcomes.values()}
        expect(len(steps) == len(self.outcomes), 2, "a step was agreed more than once in one epoch")

    def outcome_of(self, apply) -> Outcome:
        return self.outcomes[apply["step"], apply["epoch"], apply["roll"], apply["onto"]]

    def bind(self, outcome: Outcome | None, event):
        """`event` says that `outcome` is saved, and so all before it."""
        if outcome and not outcome.saved:
            kept = self.branch.get(outcome.step) is outcome
            self.expect(kept, 2, f"step {outcome.step} was saved, and then given up or done more than once: {event}")
        while outcome and not outcome.saved:
            outcome.saved, outcome = True, outcome.parent

    def is_giving_up(self, at: float) -> bool:
        """Whether a step that is given up had been applied by then, and the one in its place had not."""
        for outcome in self.outcomes.values():
            kept = self.branch.get(outcome.step)
            if kept is not outcome and outcome.first_applied <= at and (not kept or at <= kept.first_applied):
                return True
        return False

    def check_status(self, event):
        """A step that `instep status` called committed can't have a contribution that was begun later."""
        if outcome := self.branch.get(event["committed"]):
            is_older = outcome.began <= event["at"] + CLOCK_SLACK_S
            self.expect(is_older, 2, f"status called a step committed that was done, or done again, later: {event}")


class Worker:
    """Checks what one worker was told, in its own order."""

    def __init__(self, history: History):
        self.history, self.expect = history, history.expect
        self.state: Outcome | None = None
        self.applied = self.committed = self.last_receipt = 0
        self.is_learner = True
        self.own = {}  # (step, epoch) -> each outcome that it took part in and applied
        self.unconfirmed = []  # those of them that have no receipt yet
        self.since_flush, self.since_aside = [], []
        # What is saved is known only once every worker has been read: (outcomes, event) each.
        self.left_behind, self.passed_over = [], []

    def read(self, event):
        if handler := getattr(self, f"on_{event['is']}", None):
            handler(event)

    def go_to(self, step: int, event):
        if step <= self.applied:
            self.history.reloads.append(event)
            # docs/api.md lets a learner start over when steps are given up, whether or not it has applied them.
            if not (self.is_learner and self.history.is_giving_up(event["at"])):
                self.left_behind.append(([self.state], event))

    def on_apply(self, event):
        self.go_to(event["step"], event)
        self.state, self.applied = self.history.outcome_of(event), event["step"]
        self.since_flush.append(self.state)
        if not event["replayed"]:
            self.own[event["step"], event["epoch"]] = self.state
            self.unconfirmed.append(self.state)
            self.since_aside.append(self.state)

    def on_try(self, event):
        self.go_to(event["step"], event)
        self.is_learner = False
        self.state, self.applied = self.history.by_state.get((event["step"] - 1, event["chain"])), event["step"] - 1
        if "committed" in event:
            self.expect(event["committed"] < event["step"], 2, f"offered a step that it knows is saved: {event}")
            self.read_committed(event)

    def read_committed(self, event):
        least, self.committed = max(self.committed, self.last_receipt), event["committed"]
        self.expect(self.committed >= least, 2, f"job.committed went back, or is behind a receipt: {event}")
        if self.state:
            self.history.bind(self.state.ancestor(self.committed), event)

    def on_receipt(self, event):
        self.expect(event["step"] > self.last_receipt, 2, f"a receipt came twice, or out of order: {event}")
        self.last_receipt = event["step"]
        outcome = self.own.get((event["step"], event["epoch"]))
        if self.expect(outcome, 2, f"a receipt for a step that it has not applied: {event}"):
            self.history.bind(outcome, event)
            self.passed_over.append(([other for other in self.unconfirmed if other.step < outcome.step], event))
            self.unconfirmed = [other for other in self.unconfirmed if other.step > outcome.step]

    def on_flush(self, event):
        if event["saved"]:
            for outcome in [*self.since_aside, self.state]:
                self.history.bind(outcome, event)
            self.expect(event["committed"] >= self.applied, 2, f"job.committed is behind after a flush: {event}")
            self.read_committed(event)
        else:
            self.left_behind.append((self.since_flush, event))
        self.on_aside(event)
        self.since_flush = [self.state] if self.state else []

    def on_aside(self, event):
        self.passed_over.append((self.unconfirmed, event))
        self.unconfirmed, self.since_aside = [], []

    def on_end(self, event):
        """The end of a loop flushes, as `aside` does."""
        if event["outcome"] == "finished":
            self.on_aside(event)

    def check_give_ups(self):
        for outcomes, event in self.left_behind:
            is_given_up = any(outcome and not outcome.saved for outcome in outcomes)
            self.expect(is_given_up, 2, f"it went back, or `flush` failed, though all it applied is saved: {event}")
        for outcomes, event in self.passed_over:
            missing = [outcome.step for outcome in outcomes if outcome.saved]
            self.expect(not missing, 2, f"it got no receipt for the saved steps {missing} before {event}")
