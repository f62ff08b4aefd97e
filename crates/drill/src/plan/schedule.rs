//! When each of a workload's faults falls due, if nothing holds it.

use std::collections::VecDeque;

use instep_workload::{Do, Fault, Workload};

use super::Turn;
use super::random::Random;

/// More than any run can apply: a bound on the memory that a mistyped `every_s` can take.
const MOST_TURNS: usize = 1_000_000;

#[derive(Clone, Debug, PartialEq)]
pub struct Due {
    pub at: f64,
    pub turn: Turn,
    /// For a trace: how many hosts arrive (or, below zero, vanish).
    pub change: Option<i64>,
}

pub struct Schedule {
    /// For each fault of the workload, in order of time.
    pub turns: Vec<VecDeque<Due>>,
    /// `fleet.hosts`, unless a trace says how large the fleet is at second 0.
    pub starting_hosts: u32,
}

impl Schedule {
    pub fn of(workload: &Workload) -> Result<Self, String> {
        let mut schedule = Self { turns: Vec::new(), starting_hosts: workload.fleet.hosts };
        for (rule, fault) in workload.faults.iter().enumerate() {
            let times: Vec<(f64, Option<i64>)> = if fault.kind == Do::Trace {
                schedule.replay(fault, workload.fleet.hosts).map_err(|why| format!("`fault[{rule}].file`: {why}"))?
            } else {
                times(workload, rule).take(MOST_TURNS + 1).map(|at| (at, None)).collect()
            };
            if times.len() > MOST_TURNS {
                return Err(format!("`fault[{rule}].every_s`: it would strike more than {MOST_TURNS} times"));
            }
            let in_time = |at: f64| at < workload.duration_s && fault.until_s.is_none_or(|until| at <= until);
            let numbered = times.into_iter().filter(|&(at, _)| in_time(at)).zip(0..);
            schedule
                .turns
                .push(numbered.map(|((at, change), nth)| Due { at, turn: Turn { rule, nth }, change }).collect());
        }
        Ok(schedule)
    }

    fn replay(&mut self, fault: &Fault, peak: u32) -> Result<Vec<(f64, Option<i64>)>, String> {
        let path = fault.file.clone().unwrap_or_default();
        let text = std::fs::read_to_string(&path).map_err(|error| format!("can't read {}: {error}", path.display()))?;
        let begin = fault.at_s.or(fault.from_s).unwrap_or(0.0);
        let mut changes = Vec::new();
        for (at, hosts) in scale(&text, peak)?.into_iter().map(|(at, hosts)| (at / fault.speedup.unwrap_or(1.0), hosts))
        {
            let before = i64::from(self.starting_hosts) + changes.iter().filter_map(|(_, change)| *change).sum::<i64>();
            if begin + at == 0.0 && changes.is_empty() && hosts > 0 {
                self.starting_hosts = hosts;
            } else if i64::from(hosts) != before {
                changes.push((begin + at, Some(i64::from(hosts) - before)));
            }
        }
        Ok(changes)
    }
}

/// Stand-ins and the score take the starting share of a global batch from this.
pub fn note_starting_hosts(workload: &mut Workload) -> Result<(), String> {
    let hosts = Schedule::of(workload)?.starting_hosts;
    workload.fleet.starting_hosts = (hosts != workload.fleet.hosts).then_some(hosts);
    Ok(())
}

/// A repeating fault first strikes one gap after `from_s`.
fn times(workload: &Workload, rule: usize) -> impl Iterator<Item = f64> {
    let fault = &workload.faults[rule];
    let mut random = Random::new(workload.seed, [rule as u64, u64::MAX]);
    let mut after = move |at: f64| fault.every_s.map(|[least, most]| at + random.between(least, most));
    let first = fault.at_s.or_else(|| after(fault.from_s.unwrap_or(0.0)));
    std::iter::successors(first, move |&at| after(at)).take_while(|&at| at < workload.duration_s)
}

/// The rows of a `seconds,hosts` file, scaled so that the largest fleet is `peak`.
pub fn scale(csv: &str, peak: u32) -> Result<Vec<(f64, u32)>, String> {
    let mut rows: Vec<(f64, f64)> = Vec::new();
    for (index, line) in csv.lines().enumerate().filter(|(_, line)| !line.trim().is_empty()) {
        let numbers: Result<Vec<f64>, _> = line.split(',').map(|field| field.trim().parse()).collect();
        let latest = rows.last().map_or(0.0, |row| row.0);
        match numbers.as_deref() {
            Ok(&[at, hosts]) if at >= latest && (0.0..1e9).contains(&hosts) => rows.push((at, hosts)),
            Err(_) if index == 0 => {}
            _ => return Err(format!("line {} is not `seconds,hosts` in order of time", index + 1)),
        }
    }
    let largest = rows.iter().map(|row| row.1).fold(0.0, f64::max);
    if largest == 0.0 {
        return Err("it has no row with a host in it".to_owned());
    }
    Ok(rows.into_iter().map(|(at, hosts)| (at, (hosts * f64::from(peak) / largest).round() as u32)).collect())
}
