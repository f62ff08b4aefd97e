//! A `[[fault]]` table, and which keys go with which fault.

use std::fmt;
use std::path::PathBuf;

use serde::{Deserialize, Serialize};

use crate::Fleet;

/// Defines an enum whose variants are written, read and shown as the given words.
macro_rules! words {
    ($(#[$doc:meta])* $name:ident { $($variant:ident = $word:literal),* $(,)? }) => {
        $(#[$doc])*
        #[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
        pub enum $name { $(#[serde(rename = $word)] $variant),* }

        impl fmt::Display for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                f.write_str(match self { $(Self::$variant => $word),* })
            }
        }
    };
}

words! {
    /// What a fault does.
    Do {
        Kill = "kill", Vanish = "vanish", PowerLoss = "power_loss", OldDisk = "old_disk", Pause = "pause",
        Stall = "stall", Slow = "slow", Cut = "cut", CutLink = "cut_link", DiskFull = "disk_full",
        Notice = "notice", Join = "join", Mismatch = "mismatch", Trace = "trace", Outage = "outage",
        Damage = "damage", Throttle = "throttle", CutControl = "cut_control",
    }
}

words! {
    /// What a fault hits.
    Target { Worker = "worker", Host = "host", Leader = "leader", Standby = "standby", All = "all", Store = "store" }
}

words! {
    /// The moment that a fault is held for.
    During { Any = "any", Round = "round", Commit = "commit", Snapshot = "snapshot", CatchUp = "catch_up" }
}

words! {
    /// The way in which a `mismatch` is wrong.
    How {
        Shape = "shape", Reshape = "reshape", Dtype = "dtype", Name = "name", Missing = "missing",
        Extra = "extra", Twice = "twice", WaitOrder = "wait_order",
    }
}

impl Do {
    pub fn targets(self) -> &'static [Target] {
        use Target::{All, Host, Leader, Standby, Store, Worker};
        match self {
            Self::Kill | Self::Vanish | Self::Pause => &[Worker, Host, Leader, Standby],
            Self::PowerLoss => &[Host, Leader, Standby, All],
            Self::OldDisk | Self::Cut => &[Host, Leader, Standby],
            Self::Stall | Self::Mismatch => &[Worker],
            Self::Slow | Self::Notice | Self::Join => &[Worker, Host],
            Self::CutLink | Self::DiskFull | Self::Trace | Self::Throttle | Self::CutControl => &[Host],
            Self::Outage | Self::Damage => &[Store],
        }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Fault {
    #[serde(rename = "do")]
    pub kind: Do,
    pub target: Target,
    pub at_s: Option<f64>,
    /// The least and the greatest gap. A file may give one number for both.
    #[serde(default, deserialize_with = "crate::parse::gap")]
    pub every_s: Option<[f64; 2]>,
    pub from_s: Option<f64>,
    pub until_s: Option<f64>,
    pub count: Option<u32>,
    pub share: Option<f64>,
    pub back_after_s: Option<f64>,
    #[serde(default)]
    pub same: bool,
    #[serde(default = "any")]
    pub during: During,
    pub age_s: Option<f64>,
    pub factor: Option<f64>,
    #[serde(default)]
    pub one_way: bool,
    pub how: Option<How>,
    /// After [`crate::Workload::load`], no longer relative to the workload file.
    pub file: Option<PathBuf>,
    pub speedup: Option<f64>,
}

fn any() -> During {
    During::Any
}

impl Fault {
    /// The first key that is wrong, and why.
    pub(crate) fn flaw(&self, fleet: &Fleet) -> Option<(&'static str, String)> {
        self.wrong_target(fleet)
            .or_else(|| self.misplaced_key())
            .or_else(|| self.wrong_timing().map(|(key, why)| (key, why.to_owned())))
            .or_else(|| self.out_of_range().map(|(key, why)| (key, why.to_owned())))
    }

    fn wrong_target(&self, fleet: &Fleet) -> Option<(&'static str, String)> {
        if !self.kind.targets().contains(&self.target) {
            let allowed: Vec<_> = self.kind.targets().iter().map(Target::to_string).collect();
            return Some(("target", format!("`{}` can hit {}, not {}", self.kind, allowed.join(", "), self.target)));
        }
        let why = match self.target {
            Target::Standby if fleet.coordinators < 2 => "there is no standby unless `fleet.coordinators` is 2 or more",
            Target::Store if !fleet.store => "there is no store unless `fleet.store` is true",
            _ => return None,
        };
        Some(("target", why.to_owned()))
    }

    fn misplaced_key(&self) -> Option<(&'static str, String)> {
        let takes_factor = if self.kind == Do::Throttle { Do::Throttle } else { Do::Slow };
        // The key, whether it is given, the fault that it belongs to, and whether that fault needs it.
        let keys = [
            ("age_s", self.age_s.is_some(), Do::OldDisk, true),
            ("factor", self.factor.is_some(), takes_factor, true),
            ("one_way", self.one_way, Do::Cut, false),
            ("how", self.how.is_some(), Do::Mismatch, true),
            ("file", self.file.is_some(), Do::Trace, true),
            ("speedup", self.speedup.is_some(), Do::Trace, false),
        ];
        keys.into_iter().find_map(|(key, given, owner, needed)| match (given, owner == self.kind) {
            (true, false) => Some((key, format!("`{}` doesn't take it; `{owner}` does", self.kind))),
            (false, true) if needed => Some((key, format!("`{owner}` needs it"))),
            _ => None,
        })
    }

    fn wrong_timing(&self) -> Option<(&'static str, &'static str)> {
        let trace = self.kind == Do::Trace;
        let (once, repeats) = (self.at_s.is_some(), self.every_s.is_some());
        let single = matches!(self.target, Target::Leader | Target::All) || self.kind == Do::Outage;
        first([
            (once && repeats, "every_s", "give `at_s` or `every_s`, not both"),
            (!once && !repeats && !trace, "at_s", "give `at_s` or `every_s`"),
            (trace && repeats, "every_s", "a trace is replayed once"),
            (once && self.from_s.is_some(), "from_s", "only a repeating fault takes it"),
            (once && !trace && self.until_s.is_some(), "until_s", "only a repeating fault takes it"),
            (self.count.is_some() && self.share.is_some(), "share", "give `count` or `share`, not both"),
            (single && self.count.is_some_and(|count| count > 1), "count", "there is only one such target"),
            (trace && self.share.is_some(), "share", "a trace says how many hosts there are"),
            (trace && self.count.is_some_and(|count| count > 1), "count", "a trace says how many hosts there are"),
            (trace && self.back_after_s.is_some(), "back_after_s", "a trace is not undone"),
            (self.kind == Do::Mismatch && self.back_after_s.is_some(), "back_after_s", "a mismatch lasts one step"),
            (self.kind == Do::Damage && self.back_after_s.is_some(), "back_after_s", "only the job can undo damage"),
            (self.kind == Do::Damage && self.same, "same", "objects come and go, so they are drawn anew each time"),
        ])
    }

    fn out_of_range(&self) -> Option<(&'static str, &'static str)> {
        const TIME: &str = "must be from 0 to 10,000,000 seconds";
        let no_time = |value: Option<f64>| value.is_some_and(|value| !(0.0..=1e7).contains(&value));
        let not_positive = |value: Option<f64>| value.is_some_and(|value| !(value > 0.0 && value.is_finite()));
        let no_gap = |[least, most]: [f64; 2]| !(0.0 <= least && least <= most && (0.001..=1e7).contains(&most));
        first([
            (no_time(self.at_s), "at_s", TIME),
            (no_time(self.from_s), "from_s", TIME),
            (no_time(self.until_s), "until_s", TIME),
            (no_time(self.back_after_s), "back_after_s", TIME),
            (no_time(self.age_s), "age_s", TIME),
            (self.every_s.is_some_and(no_gap), "every_s", "must be [least, most] seconds, with most above 0"),
            (self.until_s.is_some() && self.until_s < self.from_s, "until_s", "must not be before `from_s`"),
            (self.count.is_some_and(|count| !(1..=100_000).contains(&count)), "count", "must be from 1 to 100,000"),
            (not_positive(self.share) || self.share > Some(1.0), "share", "must be above 0, and at most 1"),
            (not_positive(self.factor), "factor", "must be above 0"),
            (self.kind == Do::Throttle && self.factor < Some(1.0), "factor", "must be at least 1"),
            (not_positive(self.speedup), "speedup", "must be above 0"),
        ])
    }
}

/// The key and the reason of the first rule that is broken.
pub(crate) fn first<const N: usize>(
    rules: [(bool, &'static str, &'static str); N],
) -> Option<(&'static str, &'static str)> {
    rules.into_iter().find(|(broken, ..)| *broken).map(|(_, key, why)| (key, why))
}
