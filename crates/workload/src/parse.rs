//! Reading a workload file. Whatever is wrong with it, the error names the key.

use std::path::{Path, PathBuf};

use serde::{Deserialize, Deserializer};
use toml::{Table, Value};

use crate::Workload;
use crate::fault::first;

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("can't read {path}: {source}")]
    Read { path: PathBuf, source: std::io::Error },
    #[error("{0}")]
    Syntax(#[from] toml::de::Error),
    #[error("`{key}`: {why}")]
    Key { key: String, why: String },
}

fn wrong(key: impl ToString, why: impl ToString) -> Error {
    Error::Key { key: key.to_string(), why: why.to_string() }
}

impl Workload {
    pub fn load(path: &Path) -> Result<Self, Error> {
        Self::load_with(path, &[])
    }

    /// Each override is `key=value`, such as `fleet.hosts=64` or `fault.0.count=2`.
    pub fn load_with(path: &Path, overrides: &[String]) -> Result<Self, Error> {
        let text = std::fs::read_to_string(path).map_err(|source| Error::Read { path: path.to_owned(), source })?;
        let mut workload = Self::parse(&text, overrides)?;
        let folder = path.parent().unwrap_or(Path::new(""));
        for file in workload.faults.iter_mut().filter_map(|fault| fault.file.as_mut()) {
            *file = folder.join(&file);
        }
        Ok(workload)
    }

    pub fn parse(text: &str, overrides: &[String]) -> Result<Self, Error> {
        let mut root = Value::Table(text.parse::<Table>()?);
        for assignment in overrides {
            assign(&mut root, assignment)?;
        }
        let workload: Self = serde_path_to_error::deserialize(root).map_err(|error| {
            let path = error.path().to_string();
            wrong(if path == "." { "top level" } else { &path }, error.inner().message())
        })?;
        workload.validate()?;
        Ok(workload)
    }

    /// The workload as a file that parses to the same.
    pub fn to_toml(&self) -> Result<String, Error> {
        toml::to_string(self).map_err(|error| wrong("top level", error))
    }

    fn validate(&self) -> Result<(), Error> {
        let Self { fleet, model, step, .. } = self;
        let sizes = &fleet.workers_per_host;
        let odd_host = sizes.is_empty() || sizes.iter().any(|size| !(1..=4096).contains(size));
        let groups = &fleet.processes_per_worker;
        let odd_group = groups.iter().any(|size| !(1..=64).contains(size));
        let is_uneven = |batch: u64| !odd_group && groups.iter().any(|size| !batch.is_multiple_of((*size).into()));
        let uneven_batch = matches!(step.batch(), crate::Batch::PerWorker(batch) if is_uneven(batch));
        let two_batches = step.samples_per_worker.is_some() && step.global_batch.is_some();
        let is_bandwidth = |rates: [f64; 2]| rates == [0.0; 2] || rates.iter().all(|rate| (1e-3..=1e9).contains(rate));
        let is_delay =
            |[median, p99]: [f64; 2]| p99 == 0.0 && median == 0.0 || 0.0 < median && median <= p99 && p99 <= 1e6;
        let flaw = first([
            (i64::try_from(self.seed).is_err(), "seed", "must be below 2^63"),
            (!(self.duration_s > 0.0 && self.duration_s <= 1e7), "duration_s", "must be above 0, at most 10,000,000"),
            (!(1..=16_000).contains(&fleet.hosts), "fleet.hosts", "must be from 1 to 16,000"),
            (!(1..=fleet.hosts).contains(&fleet.hosts_at_start()), "fleet.starting_hosts", "must be from 1 to `hosts`"),
            (odd_host, "fleet.workers_per_host", "must be from 1 to 4,096, or a list of such numbers"),
            (odd_group, "fleet.processes_per_worker", "must be from 1 to 64, or a list of such numbers"),
            (uneven_batch, "fleet.processes_per_worker", "must divide `step.samples_per_worker`"),
            (
                fleet.slowdowns.iter().any(|factor| !(0.01..=100.0).contains(factor)),
                "fleet.slowdowns",
                "each must be from 0.01 to 100",
            ),
            (
                !fleet.drift.is_none_or(|[by, period_s]| (0.0..=0.9).contains(&by) && period_s >= 1.0),
                "fleet.drift",
                "must be [a part from 0 to 0.9, a period of at least 1 s]",
            ),
            (!(1..=15).contains(&fleet.coordinators), "fleet.coordinators", "must be from 1 to 15"),
            (fleet.store_ms.is_some() && !fleet.store, "fleet.store_ms", "it needs `fleet.store` to be true"),
            (!fleet.store_ms.is_none_or(is_delay), "fleet.store_ms", "must be [median, 99th percentile], or [0, 0]"),
            (fleet.save_every_s.is_some() && !fleet.store, "fleet.save_every_s", "it needs `fleet.store` to be true"),
            (
                !fleet.save_every_s.is_none_or(|it| it > 0.0 && it <= 1e6),
                "fleet.save_every_s",
                "it must be above 0, and at most 1000000",
            ),
            (fleet.store_mb_s.is_some() && !fleet.store, "fleet.store_mb_s", "it needs `fleet.store` to be true"),
            (
                !fleet.store_mb_s.is_none_or(is_bandwidth),
                "fleet.store_mb_s",
                "must be [one connection, all connections], each at least 0.001, or [0, 0]",
            ),
            (!(1..=1_000_000).contains(&model.tensors), "model.tensors", "must be from 1 to 1,000,000"),
            (!(1..=1 << 44).contains(&model.bytes), "model.bytes", "must be from 1 to 2^44"),
            (model.dtypes.is_empty(), "model.dtypes", "must not be empty"),
            (!(0.0..=1e6).contains(&model.state_ratio), "model.state_ratio", "must be from 0 to 1,000,000"),
            (!(0.0..=1e9).contains(&step.compute_ms), "step.compute_ms", "must be from 0 to 1,000,000,000"),
            (!(0.0..=1.0).contains(&step.jitter), "step.jitter", "must be from 0 to 1"),
            (!(0.0..=1.0).contains(&step.skip), "step.skip", "must be from 0 to 1"),
            (two_batches, "step.global_batch", "give `samples_per_worker` or `global_batch`, not both"),
            (step.samples_per_worker == Some(0), "step.samples_per_worker", "must be at least 1"),
            (step.global_batch == Some(0), "step.global_batch", "must be at least 1"),
        ]);
        if let Some((key, why)) = flaw {
            return Err(wrong(key, why));
        }
        for (index, fault) in self.faults.iter().enumerate() {
            if let Some((key, why)) = fault.flaw(fleet) {
                return Err(wrong(format!("fault[{index}].{key}"), why));
            }
        }
        for (index, wait) in self.waits.iter().enumerate() {
            let times = [("at_s", wait.at_s), ("within_s", wait.within_s)];
            if let Some((key, _)) = times.iter().find(|(_, seconds)| !(0.0..=1e7).contains(seconds)) {
                return Err(wrong(format!("wait[{index}].{key}"), "must be from 0 to 10,000,000"));
            }
        }
        Ok(())
    }
}

fn assign(root: &mut Value, assignment: &str) -> Result<(), Error> {
    let (key, text) = assignment.split_once('=').ok_or_else(|| wrong(assignment, "an override is KEY=VALUE"))?;
    let mut place = root;
    for part in key.trim().split('.') {
        let inner = match place {
            Value::Table(table) => Some(table.entry(part).or_insert_with(|| Value::Table(Table::new()))),
            Value::Array(items) => part.parse().ok().and_then(|index: usize| items.get_mut(index)),
            _ => None,
        };
        place = inner.ok_or_else(|| wrong(key, "there is no such key"))?;
    }
    // A shell eats quotes, so what isn't a TOML value is taken as a string.
    *place = text.trim().parse().unwrap_or_else(|_| Value::String(text.trim().to_owned()));
    Ok(())
}

#[derive(Deserialize)]
#[serde(untagged, expecting = "expected a number in range, or a list of them")]
enum OneOrMany<T> {
    One(T),
    Many(Vec<T>),
}

pub(crate) fn one_or_many<'de, D: Deserializer<'de>>(from: D) -> Result<Vec<u32>, D::Error> {
    Ok(match OneOrMany::deserialize(from)? {
        OneOrMany::One(one) => vec![one],
        OneOrMany::Many(many) => many,
    })
}

pub(crate) fn gap<'de, D: Deserializer<'de>>(from: D) -> Result<Option<[f64; 2]>, D::Error> {
    match Option::deserialize(from)? {
        None => Ok(None),
        Some(OneOrMany::One(gap)) => Ok(Some([gap, gap])),
        Some(OneOrMany::Many(gaps)) => {
            gaps.try_into().map(Some).map_err(|_| serde::de::Error::custom("expected [least, most]"))
        }
    }
}
