//! Hosts whose network is so slow that the job is quicker without them. See journal/thin-lines.md.
//!
//! In an all-reduce every host waits for every other, so the waits don't say whose fault they are. When they have become
//! costly, a *survey* asks hosts to time their own lines. A wide fleet is sampled: the hosts around those that have had their
//! results last, and others in turn. Neither needs a step to end, since none may while preemptions come faster than an
//! exchange: a step that is *overdue* is surveyed, and given up, at once. A host is removed if all of these hold:
//!
//! | condition | what it rules out |
//! | --- | --- |
//! | Its line needs an eighth or more of the all-reduce's time for a step's bytes | Something else is slow |
//! | An echo with itself is much quicker | Its processor is starved |
//! | The median line is [`RATIO`] times as quick | All lines are thin, or the tests are noisy |
//! | At most a quarter of the hosts are like it, and `--min-workers` can spare them | The job can't do without them |
//! | The others would get through more samples in a second | Its work is worth the wait |

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use super::failure_detector::{FailureDetector, whole};
use super::stragglers::{Habit, LEAST_LAG, lags};
use super::verdict::Verdict;
use crate::clock::ms;
use crate::coordinator::Context;
use crate::coordinator::shared::limits::GAIN;
use crate::grid::{Grid, Shape};
use crate::membership::{HostMembers, Membership, Proposal};
use crate::message::{LineRate, LineResult, LineTest, ToHost};
use crate::removal::RemovalCause;
use crate::trace::Trace;
use crate::{HostId, Time};

const RATIO: u64 = 8;
/// A test has the bytes of a step, within these bounds.
const TEST_BYTES: (u64, u64) = (256 << 10, 32 << 20);
/// A host that has not answered by then counts for nothing.
const LONGEST_SURVEY: Duration = ms(15_000);
/// A job may be bound by its network for good. So each survey that removes nobody doubles the pause before the next,
/// unless the all-reduce has come to take twice as long.
const PAUSE: (Duration, Duration) = (ms(10_000), ms(320_000));
/// A survey asks at most so many hosts. Each costs up to four handshakes, and a whole fleet's echoes would slow each other.
const SURVEYED: usize = 48;
/// Among them are the hosts around the last voter of each of so many steps.
const LAST_VOTERS: usize = 3;
/// A step is overdue once its attempts together have waited for this long, and for so many times the last all-reduce.
/// One loss late in an exchange costs about two and a half.
const OVERDUE: (Duration, u32) = (ms(5_000), 3);
/// `status` warns of a step that has lost so many exchanges.
const LOST_EXCHANGES: u32 = 3;

#[derive(Clone, Debug, Default)]
pub struct ThinLines {
    habit: Habit,
    /// For how long every member has waited for results in the open attempt.
    waited: Duration,
    last_tick: Time,
    step: StepCost,
    open: OpenStep,
    last_voters: VecDeque<HostId>,
    /// How many hosts have had their turn in a survey.
    turns: usize,
    survey: Option<Survey>,
    fruitless: Option<Fruitless>,
}

/// Of the last step.
#[derive(Clone, Copy, Debug, Default)]
struct StepCost {
    /// The time in which some member was at work, and that in which all waited.
    work: Duration,
    all_reduce: Duration,
    bytes: u64,
}

/// Over all the attempts of the step that is not yet agreed.
#[derive(Clone, Copy, Debug, Default)]
struct OpenStep {
    waited: Duration,
    /// The most that one attempt has taken. The whole step would take more.
    cost: StepCost,
    /// The attempts that were aborted while all waited for results, and when the first of them was.
    lost: Option<(u32, Time)>,
    surveys: usize,
    /// The next survey is due once the step has waited for this long.
    next_survey: Duration,
}

/// An attempt in which every member waits for results, and no link is known to have failed.
#[derive(Clone, Copy, Debug)]
pub struct Exchange {
    pub opened: Time,
    pub bytes: u64,
}

#[derive(Clone, Debug)]
struct Survey {
    began: Time,
    /// The step that has caused it, before any echo had slowed that.
    step: StepCost,
    asked: BTreeSet<HostId>,
    results: BTreeMap<HostId, LineResult>,
}

#[derive(Clone, Copy, Debug)]
struct Fruitless {
    ended: Time,
    pause: Duration,
    all_reduce: Duration,
}

impl StepCost {
    /// A host sends and receives a step's bytes about twice.
    fn rate_for(self, time: Duration) -> LineRate {
        LineRate((2.0 * self.bytes as f64 / time.as_secs_f64()) as u64)
    }

    fn time_at(self, rate: LineRate) -> Duration {
        Duration::from_secs(self.bytes.saturating_mul(2)).div_f64(rate.0.max(1) as f64)
    }

    fn test(self, enough: LineRate) -> LineTest {
        LineTest { bytes: self.bytes.clamp(TEST_BYTES.0, TEST_BYTES.1), enough }
    }

    /// A slower line would explain the all-reduce's time. Partials may be twice as wide, and a small round has few owners.
    fn suspect_rate(self) -> LineRate {
        self.rate_for(self.all_reduce / 8)
    }
}

impl ThinLines {
    pub fn next_attempt(&mut self, now: Time, is_new_step: bool) {
        if is_new_step {
            self.open = OpenStep::default();
        } else if self.waited >= LEAST_LAG {
            self.open.lost.get_or_insert((0, now)).0 += 1;
        }
        (self.waited, self.last_tick) = (Duration::ZERO, now);
    }

    /// Members may wait for a result in the middle of a step, so the time after the last submission is not enough.
    pub fn handle_tick(&mut self, cx: &mut Context, exchange: Option<Exchange>) {
        let elapsed = cx.since(std::mem::replace(&mut self.last_tick, cx.now));
        let Some(Exchange { opened, bytes }) = exchange else { return };
        self.waited += elapsed;
        self.open.waited += elapsed;
        let cost = &mut self.open.cost;
        // An attempt that carries the gradients of the one before does no work.
        cost.work = cost.work.max(self.step.work).max(cx.since(opened).saturating_sub(self.waited));
        (cost.all_reduce, cost.bytes) = (cost.all_reduce.max(self.waited), cost.bytes.max(bytes));
        if self.is_overdue() && self.open.waited >= self.open.next_survey && self.survey.is_none() {
            self.begin_survey(cx, self.open.cost);
            // The pause doubles once every host has had its turn.
            let turns = self.open.surveys * SURVEYED / cx.job.membership.hosts.len().max(SURVEYED);
            self.open.next_survey = self.open.waited + (self.overdue_after() * (1 << turns.min(6))).min(PAUSE.1);
            self.open.surveys += 1;
        }
    }

    fn overdue_after(&self) -> Duration {
        OVERDUE.0.max(self.step.all_reduce * OVERDUE.1)
    }

    fn is_overdue(&self) -> bool {
        let StepCost { work, all_reduce, bytes } = self.open.cost;
        self.open.waited >= self.overdue_after() && lags(work + all_reduce, work) && bytes > 0
    }

    /// For `status`, if exchanges are aborted faster than they end.
    pub fn warning(&self, cx: &Context) -> Option<String> {
        let (lost, first) = self.open.lost.filter(|(lost, _)| *lost >= LOST_EXCHANGES && self.is_overdue())?;
        Some(format!(
            "step {} has lost {lost} exchanges, one in about {:.0} s, and an exchange of its {} MB needs over {:.0} s. It ends \
             only in a longer gap between two losses, so the job needs quicker lines, fewer bytes or steadier machines",
            cx.job.agreed.next(),
            (cx.since(first) / lost).max(self.open.cost.all_reduce).as_secs_f64(),
            self.open.cost.bytes.div_ceil(1_000_000),
            self.open.cost.all_reduce.as_secs_f64(),
        ))
    }

    /// A step with so many bytes of results has been agreed.
    pub fn handle_step(&mut self, cx: &mut Context, trace: &Trace, bytes: u64) {
        let Some(&(last_voter, voted)) = trace.voted.last() else { return };
        let all_reduce = self.waited;
        let work = voted.saturating_sub(trace.opened + all_reduce);
        self.step = StepCost { work, all_reduce, bytes };
        if !lags(work + all_reduce, work) {
            (self.habit, self.survey) = Default::default();
            return;
        }
        self.habit = self.habit.with(all_reduce);
        self.last_voters.push_front(last_voter);
        self.last_voters.truncate(LAST_VOTERS);
        let is_due = self.fruitless.is_none_or(|it| cx.since(it.ended) >= it.pause || all_reduce >= 2 * it.all_reduce);
        if self.habit.is_costly() && self.survey.is_none() && is_due {
            self.begin_survey(cx, self.step);
        }
    }

    fn begin_survey(&mut self, cx: &mut Context, step: StepCost) {
        let hosts = &cx.job.membership.hosts;
        // Hosts that share a machine have no lines of their own.
        if hosts.len() >= 4 && !hosts.iter().all(|it| it.host.is_loopback()) {
            let asked = self.sample(&cx.job.membership);
            let enough = LineRate(step.suspect_rate().0.saturating_mul(RATIO));
            asked.iter().for_each(|host| cx.send(*host, ToHost::TestLine(step.test(enough))));
            self.survey = Some(Survey { began: cx.now, step, asked, results: BTreeMap::new() });
        }
    }

    /// A host with a thin line is the last to have its results, or the last to pass them on to its first circle.
    fn sample(&mut self, membership: &Membership) -> BTreeSet<HostId> {
        let (hosts, grid) = (&membership.hosts, Grid::of(membership, Shape::default()));
        let mut sample = BTreeSet::new();
        for voter in self.last_voters.iter().filter_map(|host| hosts.index_of(*host)) {
            sample.extend(grid.circles(voter, 0).into_iter().take(1).flat_map(|circle| circle.hosts));
        }
        while sample.len() < SURVEYED.min(hosts.len()) {
            sample.insert(self.turns % hosts.len());
            self.turns += 1;
        }
        sample.into_iter().map(|index| hosts[index].host.id).collect()
    }

    pub fn handle_tested(&mut self, host: HostId, result: LineResult) {
        self.survey.iter_mut().for_each(|survey| _ = survey.results.insert(host, result));
    }

    /// The hosts without which an overdue step is to begin again.
    pub fn remove_thin(&mut self, cx: &mut Context, detector: &mut FailureDetector) -> Option<Proposal> {
        let mut proposal = Proposal { changes: cx.job.epoch(), ..Proposal::default() };
        if self.is_overdue() {
            self.add_thin(cx, detector, &mut proposal);
        }
        (!proposal.is_empty()).then_some(proposal)
    }

    /// Adds the hosts that are to leave, if a survey has ended.
    pub fn add_thin(&mut self, cx: &mut Context, detector: &mut FailureDetector, proposal: &mut Proposal) {
        let membership = cx.job.membership.clone();
        let is_complete = |survey: &Survey| {
            survey.asked.iter().all(|host| survey.results.contains_key(host) || membership.host(*host).is_none())
        };
        let Some(Survey { results, step, .. }) =
            self.survey.take_if(|survey| is_complete(survey) || cx.since(survey.began) >= LONGEST_SURVEY)
        else {
            return;
        };
        let newest = if self.is_overdue() { self.open.cost } else { self.step };
        let step = std::cmp::min_by_key(step, newest, |step| step.all_reduce);
        let pause = self.fruitless.map_or(PAUSE.0, |last| 2 * last.pause).min(PAUSE.1);
        self.fruitless = Some(Fruitless { ended: cx.now, pause, all_reduce: step.all_reduce });
        self.habit = Habit::default();

        let mut tested: Vec<(LineRate, &HostMembers)> =
            membership.hosts.iter().filter_map(|it| Some((results.get(&it.host.id)?.rate, it))).collect();
        tested.sort_by_key(|(rate, _)| *rate);
        let Some(&(median, _)) = tested.get(tested.len() / 2) else { return };
        let limit = step.suspect_rate().min(LineRate(median.0 / RATIO));
        let thin =
            Vec::from_iter(tested.iter().filter(|(rate, it)| *rate <= limit && !results[&it.host.id].is_cpu_bound));
        let Some((thinnest, first)) = thin.first() else { return };
        let name = match thin.len() {
            1 => first.host.name.clone(),
            count => format!("{} and {} more", first.host.name, count - 1),
        };
        let finding = format!("the network of {name} carries only {thinnest}, and most hosts' {median}");

        let leaving: usize = thin.iter().map(|(_, it)| it.members.len()).sum();
        let staying = membership.len().saturating_sub(proposal.leave.len() + leaving);
        let quick_step = step.work + step.time_at(median);
        let unasked = membership.hosts.len().saturating_sub(SURVEYED);
        // The slowest lines of a wide fleet lie close together, and the next would set the pace.
        let next_rate = tested.iter().map(|(rate, _)| *rate).find(|rate| *rate > limit && unasked > 0);
        // Under a global batch the rest get more work, and otherwise the step gets fewer samples.
        let longest_work = |without: &[&(LineRate, &HostMembers)]| {
            let is_gone = |it: &crate::WorkerId| {
                proposal.leave.contains(it) || without.iter().any(|(_, members)| members.host.id == it.host)
            };
            let costs = membership.workers().zip(cx.job.costs_by_rank()).filter(|(worker, _)| !is_gone(worker));
            cx.job.pace.longest_work(&Vec::from_iter(costs.map(|(_, cost)| cost)))
        };
        let (work, samples) = match longest_work(&thin).zip(longest_work(&[])) {
            Some((after, before)) => (step.work.mul_f64(after / before.max(1.0)), staying + leaving),
            None => (step.work, staying),
        };
        let (without, share) =
            (work + step.time_at(next_rate.unwrap_or(median)), samples as f64 / (staying + leaving) as f64);
        let verdict = Verdict::of_cost(RemovalCause::ThinLine, step.work + step.all_reduce, without, share);
        let can_spare = thin.len() <= (tested.len() + unasked) / 4 && staying >= cx.job.min_members();
        let Some(verdict) = verdict.filter(|_| can_spare && cx.config.patience.is_none()) else {
            return cx.note(format!("warning: steps wait for the network, since {finding}"));
        };
        self.fruitless = None;
        let workers = thin.iter().flat_map(|(_, members)| members.workers());
        verdict.carry_out(proposal, workers, format_args!("{finding}, so a step went on"));
        let test = step.test(LineRate(median.0 / 2).min(step.rate_for(quick_step.mul_f64(GAIN - 1.0))));
        for (rate, members) in thin {
            cx.send(members.host.id, ToHost::LineTooThin(*rate, test));
            // An idle line may pass a short test on credit that a step soon uses up.
            detector.keep_out(cx.now, whole(members.host.id));
        }
    }
}
