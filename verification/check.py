"""Checks a record against the five promises: `python -m verification.check FOLDER`.

It trains the model again by itself, from what the workers say they sent, and compares every result, state and cursor
that any worker was given with its own.
"""

import copy
import gc
import json
import sys
from collections import Counter, defaultdict
from dataclasses import dataclass, field
from pathlib import Path

import numpy as np

from . import model, record
from .history import History, Outcome
from .worker import ATTEMPT_BITS


@dataclass
class Verdict:
    violations: list[tuple[int, str]] = field(default_factory=list)
    """(promise, what happened). Promise 0 is a worker that failed with an error."""
    counts: Counter = field(default_factory=Counter)
    reloads: list[dict] = field(default_factory=list)
    """The first event of each worker that went back to an earlier step."""


class Checker:
    def __init__(self, events, notes):
        self.notes, self.verdict = notes, Verdict()
        self.tries = {}  # (worker, step, attempt) -> its "try" event, with what followed under each event's kind
        self.tries_of = defaultdict(list)  # by step
        self.epochs = {}  # epoch -> the note that lists its members
        self.slot_of, self.statuses = {}, []
        self.copies = defaultdict(list)  # by step: each export, and the state of each worker that finished
        # Both are those of the branch that is being trained.
        self.state, self.used = None, bytearray()  # a 1 for each sample that was summed
        self.sort(events)
        self.history = History(events, self.expect)

    def expect(self, holds, promise, what):
        if not holds:
            self.verdict.violations.append((promise, what))
        return holds

    def sort(self, events):
        """Files each event under its try."""
        current, applied, names = {}, {}, set()
        losses = [event["at"] for event in events if event["is"] == "ledger lost"]
        for event in events:
            kind, worker = event["is"], event["by"]
            self.verdict.counts[kind] += 1
            if kind == "join":
                self.shape, self.slots = (event["tensors"], event["bytes"]), event["slots"]
                self.slot_of[worker] = event["slot"]
                self.expect(event["name"] not in names, 1, f"two processes were called {event['name']}")
                names.add(event["name"])
            elif kind == "error":
                is_allowed = is_forgotten_verdict(event, current.get(worker), losses)
                self.expect(is_allowed, 0, f"worker {worker} failed: {event['error']}")
            elif kind == "status":
                self.statuses.append(event)
            elif kind == "export":
                self.copies[event["step"]].append(event)
            elif kind == "end":
                if event["outcome"] == "finished":
                    self.expect(event["step"] == event["until"], 2, f"finished, but not at its loop's end: {event}")
                    self.copies[event["step"]].append(event)
            elif kind == "try":
                current[worker] = self.tries[worker, event["step"], event["attempt"]] = event
                self.tries_of[event["step"]].append(event)
            elif kind == "apply":
                if not event["replayed"]:
                    sent = applied[worker, event["step"], event["epoch"]] = current[worker]
                    own = worker << ATTEMPT_BITS | sent["attempt"]
                    is_own = sent["step"] == event["step"] and own in self.notes[event["roll"]]
                    self.expect(is_own, 1, f"it applied a result without its own try: {event}")
            elif kind == "receipt":
                applied.get((worker, event["step"], event["epoch"]), current[worker])[kind] = event
            elif kind not in ("flush", "aside", "ledger lost", "hang"):
                if kind == "membership":
                    tied = current[worker].get(kind, event)["epoch"]
                    self.expect(tied == event["epoch"], 5, f"a try tied to epoch {tied} was shown another: {event}")
                current[worker][kind] = event
            if "members" in event:
                first = self.epochs.setdefault(event["epoch"], event["members"])
                self.expect(first == event["members"], 5, f"epoch {event['epoch']} has two lists of members")
                self.expect(self.notes[event["members"]][event["rank"]] == worker, 5, f"another's rank: {event}")

    def run(self) -> Verdict:
        history, counts = self.history, self.verdict.counts
        self.train()
        for step, events in self.copies.items():
            # Nothing was applied to the first state of a job that has no steps, so that state is unknown.
            is_checked = not events or not (step or history.roots)
            self.expect(is_checked, 2, f"an export or a finished worker has a state that no step gave: {events[:1]}")
        for sent in self.tries.values():
            if sent["step"] > 1:
                is_known = (sent["step"] - 1, sent["chain"]) in history.by_state
            else:
                is_known = not history.roots or any(root.onto == sent["chain"] for root in history.roots)
            self.expect(is_known, 3, f"offered a step with a state that no step gave: {sent}")
        for event in self.statuses:
            history.check_status(event)
        for step, tries in self.tries_of.items():
            self.early_results(step, tries)
            self.mismatches(step, tries)
        counts.update(steps=len(history.branch), epochs=len(self.epochs), reloads=len(history.reloads))
        counts["applied and given up"] = len(history.outcomes) - len(history.branch)
        self.verdict.reloads = history.reloads
        return self.verdict

    def train(self):
        """Trains every branch, since a step that is later given up must be exact too."""
        pending = [(root, model.new_state(root.onto, self.shape[1]), bytearray()) for root in self.history.roots]
        for _, self.state, _ in pending:
            self.offers(1)
            self.saved_copies(None)
        while pending:
            outcome, self.state, self.used = pending.pop()
            if not self.agreed(outcome):
                continue  # nothing after it can be worked out
            self.offers(outcome.step + 1)
            self.saved_copies(outcome)
            for index, child in enumerate(outcome.children):
                self.expect(child.epoch >= outcome.epoch, 5, f"the epoch went back at step {child.step}")
                start = (self.state, self.used)
                pending.append((child, *(copy.deepcopy(start) if index else start)))

    def contributors(self, step, epoch, roll, early=False):
        """The tries that a result's roll call names, if they are one from each member of the epoch."""
        entries = [divmod(entry, 1 << ATTEMPT_BITS) for entry in self.notes[roll]]
        tries = [self.tries.get((worker, step, attempt)) for worker, attempt in entries]
        if not self.expect(tries and all(tries), 1, f"step {step}: a result has something that nobody sent"):
            return None
        if epoch in self.epochs:
            same = sorted(sent["by"] for sent in tries) == sorted(self.notes[self.epochs[epoch]])
            self.expect(same, 1, f"step {step}: a result is not that of the members of epoch {epoch}")
        for sent in tries:
            if epoch is not None and "membership" in sent:
                tied = sent["membership"]["epoch"]
                # The roll call is sent before any tie. So a try may be summed untied in an attempt that is then
                # voided, be carried, and tie itself to the later epoch. It can't have seen that sum itself.
                tied_later = early and tied > epoch and sent.get("result", {}).get("roll") != roll
                right = tied == epoch or tied_later
                self.expect(right, 5, f"step {step}: a try tied to epoch {tied} was summed in {epoch}")
        return tries

    def agreed(self, outcome: Outcome) -> bool:
        step, applies = outcome.step, outcome.applies
        if not (tries := self.contributors(step, outcome.epoch, outcome.roll)):
            return False
        outcome.began = max(sent["at"] for sent in tries)
        for sent in tries:
            self.expect(sent["chain"] == outcome.onto, 3, f"summed, though computed on another state: {sent}")
            self.expect("mistake" not in sent and "mismatch" not in sent, 4, f"summed despite a mistake: {sent}")
            self.expect(not (outcome.saved and "refused" in sent), 2, f"refused, yet committed: {sent}")
            if "result" in sent:
                self.expect(sent["result"]["roll"] == outcome.roll, 5, f"saw another attempt's result: {sent}")

        lanes = lanes_of(tries)
        weights = np.array([sum(end - start for start, end in sent["samples"]) for sent in tries])
        results = {"roll call": self.roll_call(tries, lanes)}
        for group in model.groups(step, *self.shape):
            results |= group.result(lanes, weights)
        digest = model.apply(self.state, step, results)
        wrong = [event for event in applies if event["digest"] != digest]
        self.expect(not wrong, 1, f"step {step}: {len(wrong)} of {len(applies)} got a wrong result: {wrong[:1]}")
        self.receipts(outcome, tries)
        self.verdict.counts["replayed"] += sum(event["replayed"] for event in applies)
        return not wrong

    def roll_call(self, tries, lanes):
        result = np.concatenate([lanes.sum(0), np.zeros(self.slots, np.int64)])
        for sent in tries:
            result[model.LANES + self.slot_of[sent["by"]]] += sent["by"] << ATTEMPT_BITS | sent["attempt"]
        return result

    def offers(self, step):
        """Whoever is offered a step on this state must have it in every byte."""
        whole = None
        for sent in self.tries_of.get(step, []):
            if sent["chain"] == self.state["chain"] and sent["whole"] is not None:
                whole = whole or model.whole_digest(self.state)
                self.expect(sent["whole"] == whole, 3, f"offered step {step} with a wrong state: {sent}")
                self.verdict.counts["whole states"] += 1

    def saved_copies(self, outcome: Outcome | None):
        """Checks each export of this state, and each worker that finished with it. `None` is the first state."""
        waiting = self.copies.get(outcome.step if outcome else 0, [])
        for event in [event for event in waiting if event["chain"] == self.state["chain"]]:
            waiting.remove(event)
            self.expect(event["whole"] == model.whole_digest(self.state), 2, f"a wrong state was handed out: {event}")
            if event["is"] == "export":
                self.expect(self.is_cursor(*event["cursor"]), 2, f"an export has a wrong cursor: {event}")
            self.verdict.counts["exported states" if event["is"] == "export" else "finished states"] += 1

    def is_cursor(self, fresh: int, owed: str) -> bool:
        """Whether this cursor names exactly the samples that were summed."""
        claimed, ends = bytearray(b"\1") * fresh, self.notes[owed]
        for start, end in zip(ends[::2], ends[1::2], strict=True):
            claimed[start:end] = bytes(end - start)
        return claimed.rstrip(b"\0") == self.used.rstrip(b"\0")

    def receipts(self, outcome: Outcome, tries):
        step = outcome.step
        for start, end in (run for sent in tries for run in sent["samples"]):
            self.used.extend(bytes(max(0, end - len(self.used))))
            self.expect(not any(self.used[start:end]), 2, f"step {step}: samples {start}..{end} were used before")
            self.used[start:end] = b"\1" * (end - start)
        summed, cursors = {id(sent) for sent in tries}, set()
        for sent in self.tries_of[step]:
            if (receipt := sent.get("receipt")) and receipt["epoch"] == outcome.epoch:
                self.expect(id(sent) in summed, 1, f"a receipt for a try that wasn't summed: {sent}")
                self.expect(receipt["samples"] == sent["samples"], 2, f"a receipt for other samples: {sent}")
                cursors.add(tuple(receipt["cursor"]))
        for cursor in cursors:
            self.expect(self.is_cursor(*cursor), 2, f"step {step}: the cursor is wrong")
        # Somebody else was offered this step and is not in it, so these were sent before a resize.
        if {sent["by"] for sent in self.tries_of[step]} - {sent["by"] for sent in tries}:
            self.verdict.counts["carried"] += sum(sent["attempt"] == 0 for sent in tries)

    def early_results(self, step, tries):
        """What `wait` handed out counts, even if the step was then refused."""
        seen = {
            (sent.get("membership", {}).get("epoch"), sent["result"]["roll"], sent["result"]["probe"])
            for sent in tries
            if "result" in sent
        }
        for epoch, roll, probe in seen:
            if summed := self.contributors(step, epoch, roll, early=True):
                right = model.draw(self.roll_call(summed, lanes_of(summed)).tobytes())
                self.expect(probe == right, 1, f"step {step}: `wait` gave a wrong result")
        for sent in tries:
            if "result" in sent:
                own = sent["by"] << ATTEMPT_BITS | sent["attempt"]
                self.expect(own in self.notes[sent["result"]["roll"]], 1, f"a result without its own part: {sent}")
                self.verdict.counts["results of refused tries"] += "refused" in sent

    def mismatches(self, step, tries):
        mistakes = [sent for sent in tries if "mistake" in sent]
        causes = [
            (step, seen["epoch"], [seen["rank"]], sent["mistake"]["tensor"], sent["mistake"]["kind"])
            for sent in mistakes
            if (seen := sent.get("membership"))
        ]
        for sent in tries:
            if error := sent.get("mismatch"):
                told = tuple(error[key] for key in ("step", "epoch", "ranks", "tensor", "kind"))
                self.expect(told in causes, 4, f"the error {told} is about none of the mistakes {causes}")
                # A mistake is made only in a worker's first try at a step, so no error is the third in a row.
                named = any(cause["by"] == sent["by"] and is_in(cause, error["epoch"]) for cause in mistakes)
                self.expect(error["raised"] == named, 4, f"only the culprit must raise its error: {sent}")
        # These are only counted: where a fault voided the attempt first, a refusal is a right answer too.
        for seen in (sent["membership"] for sent in mistakes if "mismatch" in sent):
            told = {sent["by"] for sent in tries if sent.get("mismatch", {}).get("epoch") == seen["epoch"]}
            self.verdict.counts["mistakes named"] += 1
            self.verdict.counts["mistakes named to all"] += told == set(self.notes[seen["members"]])


def is_forgotten_verdict(error, sent, losses) -> bool:
    """The one error that docs/api.md allows here: the ledger was lost while this worker's last try had no verdict."""
    if not sent or not error["error"].startswith("Unreachable"):
        return False
    is_unknown = f"the verdict on step {sent['step']} is unknown" in error["error"]
    return is_unknown and any(sent["at"] <= at <= error["at"] for at in losses)


def is_in(sent, epoch):
    return sent.get("membership", {}).get("epoch") == epoch


def lanes_of(tries):
    rows = [model.lanes_of(sent["by"], sent["step"], sent["attempt"], sent["samples"], sent["chain"]) for sent in tries]
    return np.array(rows, np.int64)


def check(events, notes) -> Verdict:
    return Checker(events, notes).run()


if __name__ == "__main__":
    gc.disable()  # millions of events and no cycles
    verdict = check(*record.read(Path(sys.argv[1])))
    for promise, what in verdict.violations[:20]:
        print(f"promise {promise}: {what}")
    print(json.dumps({"violations": len(verdict.violations), **verdict.counts}))
    sys.exit(bool(verdict.violations) or not verdict.counts["steps"])
