"""Bugs in who leaves a job, and in how a worker says that it has left."""

from .edits import Bug, Edit

SIMULATOR = ("simulator",)

LEAVING = [
    Bug(
        "neighbours-evicted",
        [
            Edit(
                "protocol/src/coordinator/membership/admission.rs",
                "ToHost::Evict(vec![worker.serial])",
                "ToHost::Evict(vec![worker.serial, worker.serial + 1])",
            )
        ],
        caught_by=SIMULATOR,
    ),
    Bug(
        "preempted-reports-the-end",
        [Edit("protocol/src/local.rs", "Self::Preempted => Rest::Left", "Self::Preempted => Rest::Ended")],
        caught_by=SIMULATOR,
    ),
    Bug(
        "own-hosts-turned-away",
        [
            Edit(
                "protocol/src/coordinator/recovery/plan.rs",
                "self.answers.get(&host).and_then(|answer| answer.job));",
                "self.answers.get(&host).and_then(|answer| answer.job));\n"
                "if cx.job.job.is_none() { cx.turn_away_strangers(Default::default(), |_| None); }",
            )
        ],
        caught_by=SIMULATOR,
    ),
]
