//! The answers to `instep init`, `instep recover` and `instep store`.

use super::explain::{are_all_lost, holdup};
use super::view::{LeaderView, RoleView, View};
use crate::commit::store_name;
use crate::coordinator::durability::piece_map::{Counting, lacks_a_piece};
use crate::coordinator::durability::replication::lone_disk;
use crate::coordinator::durability::store::change::how_to_give_up;
use crate::coordinator::durability::store::verification::dry_run_that_reads;
use crate::coordinator::durability::{Protection, kept, refusal_to_leave_store, retention};
use crate::coordinator::shared::decisions::{Filling, describe_earlier_loss};
use crate::coordinator::shared::members;
use crate::coordinator::shared::store_health::Fault;
use crate::coordinator::{Context, Restart};
use crate::loss::Forecast;
use crate::message::{Answer, Decision, DecisionKind};
use crate::piece::Location;

const NEW_SNAPSHOT: &str = "running members, to save a snapshot in the new place";
const KEPT_STEPS: &str = "the hosts, to put the kept steps in the store";
const SECOND_COPY: &str = "a second copy of the snapshot, which is on only one disk. Keep the old store meanwhile";

/// A dry run binds the next command even if a running leader finds that nothing is lost, so the ledger is told first.
pub fn due_forecast(cx: &Context, leader: &LeaderView) -> Option<Forecast> {
    let dry_run = cx.decisions.current().filter(|it| it.is_dry_run)?;
    // A store that works is copied, and never given up.
    let is_safe = if dry_run.may_give_up_store() {
        let is_read = dry_run_that_reads(cx).is_none_or(|it| leader.durability.verification().is_read_for(cx, it));
        cx.own_store_trouble().is_none() && is_store_checked_for(cx, dry_run) && is_read && !is_beyond_repair(cx)
    } else {
        leader.has_all_it_needs(cx)
    };
    let damaged = if dry_run.may_give_up_store() { leader.durability.damaged_kept_steps(cx) } else { Vec::new() };
    // The record before a term's fence is blank.
    is_safe.then(|| Forecast { job: cx.job.commit.job, ..Forecast::of_kept_steps(&cx.committed, &damaged) })
}

/// The ledger has that forecast.
pub fn handle_forecast_recorded(cx: &mut Context, forecast: &Forecast) {
    if let Some(dry_run) = cx.decisions.current().filter(|it| it.is_dry_run) {
        let report = if !forecast.loss.kept_steps_at_risk.is_empty() {
            format!("The job's newest state can be reached where it is.{}", forecast.loss.describe_kept_steps())
        } else if dry_run.may_give_up_store() {
            let unread = match kept::older(&cx.committed).next().and(cx.committed.store.as_ref()) {
                Some(_) => " Its older kept steps are listed there, and the move reads them.",
                None => "",
            };
            format!("Nothing would be given up, since the job's data can be reached where it is.{unread}")
        } else {
            nothing_is_lost(cx)
        };
        cx.decisions.conclude(dry_run.id, Answer::Forecast(report, forecast.clone()));
    }
}

/// The operator may destroy the old place as soon as `instep store` returns.
///
/// The hosts of a job that has ended may say goodbye before the leader has looked, and their disks are the new place.
fn is_new_place_filled(cx: &Context) -> bool {
    let has_ended = cx.job.has_ended() || cx.job.is_over();
    let protection = if has_ended { Protection::for_agreed_steps(cx) } else { Protection::of(cx) };
    cx.job.commit.snapshot.is_none() || protection.allows_commit(cx)
}

/// The hosts of a job that has ended may save its state and exit between two of the command's questions.
pub fn watch_move(cx: &mut Context, leader: &LeaderView) {
    let is_watched = cx.decisions.filling() == Some(Filling::Awaited) && (cx.job.has_ended() || cx.job.is_over());
    if is_watched
        && is_new_place_filled(cx)
        && !leader.durability.awaits_kept_steps(cx)
        && leader.durability.damaged_kept_steps(cx).is_empty()
    {
        cx.decisions.handle_filled();
    }
}

/// The answer to an `instep store` that has been carried out. It is no success while a kept step is not in the new place.
fn answer_to_move(cx: &Context, leader: &LeaderView, decision: &Decision, report: &str) -> Answer {
    let damaged = leader.durability.damaged_kept_steps(cx);
    let steps = Vec::from_iter(damaged.iter().map(ToString::to_string)).join(", ");
    let (why, remedy) = if leader.durability.does_store_drop_kept_slices() {
        ("the store confirms its puts and doesn't keep them whole", "mend the store")
    } else {
        ("no running host has all of it", "start the stopped hosts that may have it")
    };
    if steps.is_empty() {
        Answer::Done(report.into())
    } else if let Some(how) = how_to_give_up(cx, decision.accept_data_loss, None, &damaged) {
        Answer::Incomplete(format!(
            "the kept step {steps} was left behind, since {why}. Keep the hosts' disks and any old store\n{report}\n\
             hint: {remedy}, and run this command again. If it is gone for good, {how}"
        ))
    } else {
        Answer::Done(format!("{report}\nwarning: the kept step {steps} was left behind, since {why}"))
    }
}

/// The answer to an `instep store` that needs a new snapshot, if none can be committed before an operator has acted.
fn answer_to_stuck_move(cx: &Context, leader: &LeaderView, has_moved: bool) -> Option<Answer> {
    let reason = leader.result_hashes.wait_for_operator(cx)?.reason;
    let wait = format!("the job waits for {reason}\nhint: end that wait, and run this command again");
    Some(match has_moved {
        true => Answer::Incomplete(format!(
            "the new place lacks the job's state. Keep the hosts' disks and any old store, since {wait}"
        )),
        false => Answer::Refused(format!("nothing was moved, since {wait}")),
    })
}

/// Whether the job has left its store for a single disk, and has no running member that would make a second copy later.
///
/// That happens if the first host to return saves the last snapshot by itself.
fn stays_on_one_disk(cx: &Context) -> bool {
    let is_running = members::has_state(cx) && members::has_member_in_a_loop(cx);
    let wants_two = cx.committed.store.is_none() && cx.config.copies >= 2 && !cx.config.embedded;
    wants_two && !is_running && cx.committed.snapshot.is_some() && !lone_disk::has_two_copies(&cx.committed)
}

/// The store may have been lost just before the command was given, so an earlier listing shows nothing.
fn is_store_checked_for(cx: &Context, decision: &Decision) -> bool {
    cx.job.commit.store.is_none() || cx.store_health.last_listing().is_some_and(|it| it.decision == Some(decision.id))
}

/// Whether the store, or else the disks that are here, lack what the committed steps need, and no member can save it anew.
fn is_beyond_repair(cx: &Context) -> bool {
    let lacks_data =
        if cx.job.commit.store.is_some() { cx.store_health.has_faults() } else { lacks_a_piece(cx, Counting::Heard) };
    lacks_data && !members::has_state(cx)
}

/// Whether the job has left a store, and has lost its hosts before the new place had its state. That place has no step to give
/// up, and the old store may have everything.
fn has_move_failed(cx: &Context, leader: &LeaderView) -> bool {
    let commit = &cx.job.commit;
    let is_unfilled = || match commit.store {
        Some(_) => {
            let is_lost = |piece: Location| cx.store_health.fault_of(piece.object) == Some(Fault::Lost);
            let has_own_steps = commit.log.iter().any(|segment| segment.owner.generation == commit.id.generation);
            !has_own_steps && commit.snapshot.iter().flat_map(|snapshot| snapshot.locations()).any(is_lost)
        }
        None => leader.failed_downloads.shows_loss(cx) || are_all_lost(cx, leader),
    };
    commit.may_old_store_have_state() && is_beyond_repair(cx) && is_unfilled()
}

fn options_of(url: &str) -> Option<&str> {
    url.split_once('?').map(|(_, options)| options)
}

fn nothing_is_lost(cx: &Context) -> String {
    let (step, deleted) = (cx.committed.step, retention::describe_accepted_loss(cx));
    format!("Nothing is lost: the job is at step {step}, and its members have the state.{deleted}")
}

fn report_of_whole_job(cx: &Context, decision: &Decision) -> String {
    let Some(earlier) = describe_earlier_loss(decision, &cx.job.commit) else { return nothing_is_lost(cx) };
    let (step, deleted) = (cx.committed.step, retention::describe_accepted_loss(cx));
    format!("The job is at step {step}, and its members have the state.{deleted}{earlier}")
}

/// What becomes of a decision, each time that the operator's command sends it.
pub enum Outcome {
    Answer(Answer),
    /// It is under way, and [`awaited`] says what it waits for, or else this.
    Pending(&'static str),
    /// The same, but only recovery can carry it out, so the leader must step down first.
    NeedsRecovery(&'static str),
}

pub fn handle_decision(cx: &mut Context, view: &View, decision: &Decision) -> Outcome {
    if let Some(answer) = cx.decisions.conclusion(decision.id) {
        // Recovery concludes a change of the store with its fence, when the new place may have nothing else yet.
        let is_moved = matches!((&decision.kind, answer), (DecisionKind::Store(_), Answer::Done(_)));
        return Outcome::Answer(match &view.role {
            _ if cx.decisions.filling() == Some(Filling::Seen) => answer.clone(),
            RoleView::Standby if is_moved => Answer::NotLeader(view.leader_address(cx)),
            RoleView::Recovering(_) if is_moved => Answer::Waiting("the leader".into()),
            RoleView::Leading(leader) if is_moved && !is_new_place_filled(cx) => {
                answer_to_stuck_move(cx, leader, true).unwrap_or(Answer::Waiting(NEW_SNAPSHOT.into()))
            }
            RoleView::Leading(leader) if is_moved && leader.durability.awaits_kept_steps(cx) => {
                Answer::Waiting(KEPT_STEPS.into())
            }
            RoleView::Leading(leader) if is_moved && let Answer::Done(report) = answer => {
                answer_to_move(cx, leader, decision, report)
            }
            _ => answer.clone(),
        });
    }
    let leader = match &view.role {
        RoleView::Standby => return Outcome::Answer(Answer::NotLeader(view.leader_address(cx))),
        RoleView::Recovering(_) => None,
        RoleView::Leading(leader) => Some(leader),
    };
    if cx.decisions.current().is_some_and(|other| other.id != decision.id) {
        return Outcome::Answer(Answer::Waiting("another operator's command, which is under way".into()));
    }
    if leader.is_some_and(|it| it.has_all_it_needs(cx))
        && decision.kind == DecisionKind::Recover
        && decision.accept_data_loss
    {
        retention::handle_loss_accepted(cx);
    }
    let committed = leader.map(|_| &cx.committed).filter(|committed| committed.id == cx.job.commit.id);
    let is_changing = leader.is_some_and(|leader| leader.durability.is_changing_store());
    let is_whole = leader.is_some_and(|leader| leader.has_all_it_needs(cx));
    let is_store_failing = cx.own_store_trouble().is_some();
    let is_store_lost = cx.config.store.as_ref().is_some_and(|url| cx.store_calls.is_lost(cx.now, url));
    let mut awaited = if dry_run_that_reads(cx).is_some() { "a read of the job's data" } else { "the leader" };
    let is_ours = |url: &str| Some(store_name(url)) == cx.job.commit.store;
    // The options may name the server, so a URL that lacks them is another place too.
    let our_options = cx.config.store.as_deref().and_then(options_of);
    let has_move_failed = leader.is_some_and(|leader| has_move_failed(cx, leader));
    let may_leave_store = cx.job.commit.store.is_some() && !leader.is_some_and(|it| it.durability.is_closing_store());
    let answer = match (&decision.kind, cx.job.job, committed) {
        (DecisionKind::Store(None), ..) if may_leave_store && let Some(why) = refusal_to_leave_store(cx) => {
            Some(Answer::Refused(why))
        }
        (DecisionKind::Store(_), ..) if has_move_failed && decision.may_give_up_store() => None,
        (DecisionKind::Store(_), _, Some(_)) if decision.is_dry_run && !is_store_failing && is_beyond_repair(cx) => {
            let what = match cx.job.commit.store {
                Some(_) => {
                    "the job's store has lost data that the committed steps need. It still answers, so this command would \
                     not give it up"
                }
                None => "the hosts that are here lack data that the committed steps need",
            };
            Some(Answer::Refused(format!("{what}\nhint: `instep recover` prints what would be lost")))
        }
        _ if decision.is_dry_run => None,
        (DecisionKind::Init, Some(job), _) if job.0 != decision.id => Some(decision.answer_for_existing(job)),
        (DecisionKind::Init, Some(job), Some(_)) => Some(Answer::Done(format!("created job {job}"))),
        (DecisionKind::Store(Some(url)), _, Some(_))
            if is_ours(url) && options_of(url) != our_options && !is_store_failing =>
        {
            Some(Answer::Refused(
                "this URL differs from the job's only in its options, so nothing was moved. If it is another \
                     server, use another bucket or prefix there. If not, restart the coordinators with it"
                    .into(),
            ))
        }
        (DecisionKind::Store(url), _, Some(committed)) if url.as_deref().map(store_name) == committed.store => {
            let flag = match &committed.store {
                Some(name) if our_options.is_some() => format!("with --store {name} and its options"),
                Some(name) => format!("with --store {name}"),
                None => "without --store".into(),
            };
            let store = committed.store.as_ref().map_or("no store".into(), |it| format!("the store {it}"));
            let done = format!("The job has {store}. From now on, start every coordinator {flag}, standbys too.");
            let done = done + &describe_earlier_loss(decision, committed).unwrap_or_default();
            let is_checked = is_store_checked_for(cx, decision);
            awaited = if is_checked { NEW_SNAPSHOT } else { "a listing of the store" };
            let lacks_a_copy = is_new_place_filled(cx) && stays_on_one_disk(cx);
            let lacks_kept = is_new_place_filled(cx) && leader.is_some_and(|it| it.durability.awaits_kept_steps(cx));
            if lacks_a_copy {
                awaited = SECOND_COPY;
            } else if lacks_kept {
                awaited = KEPT_STEPS;
            }
            let stuck = leader.filter(|_| !is_new_place_filled(cx) && !is_store_failing);
            (is_new_place_filled(cx) && !lacks_a_copy && !lacks_kept && is_checked && !is_changing && !is_store_failing)
                .then_some(Answer::Done(done))
                .or_else(|| answer_to_stuck_move(cx, stuck?, true))
        }
        (DecisionKind::Store(_), _, Some(_)) if !is_store_failing => {
            leader.filter(|it| !it.durability.is_closing_store()).and_then(|it| answer_to_stuck_move(cx, it, false))
        }
        (DecisionKind::Recover, ..) if is_whole => Some(Answer::Done(report_of_whole_job(cx, decision))),
        _ => None,
    };
    // The report of a decision that recovery has carried out is better than any of those.
    let is_carried_out = leader.is_some_and(|leader| leader.durability.concludes(decision.id));
    if let Some(answer) = answer.filter(|_| !is_carried_out) {
        cx.decisions.conclude(decision.id, answer);
        return handle_decision(cx, view, decision);
    }
    cx.decisions.handle_repeated(cx.now, decision.clone());
    if let Some(announced) = cx.decisions.take_announcement(decision.id) {
        return Outcome::Answer(announced);
    }
    if leader.is_some() && decision.kind == DecisionKind::Recover && !is_carried_out && !is_whole {
        // After a mere question the job must need no more hosts than before it.
        let why = "an operator has asked what can be recovered".into();
        cx.restart = Some(Restart { why, is_trusted: !decision.accept_data_loss });
    } else if leader.is_some() && decision.may_give_up_store() && (is_store_lost || has_move_failed) && !is_carried_out
    {
        // Only recovery can go on without a closing record, in another place or in the same one.
        cx.decisions.allow_giving_up_store(cx.store_health.is_sound() && cx.store_calls.do_only_writes_fail(cx.now));
        return Outcome::NeedsRecovery(awaited);
    }
    Outcome::Pending(awaited)
}

/// The answer to a decision that is under way. `otherwise` is said if nothing holds the job up.
pub fn awaited(cx: &Context, view: &View, decision: &Decision, otherwise: &str) -> Answer {
    let reason = holdup(cx, view).map(|holdup| holdup.reason).or_else(|| cx.store_calls.trouble(cx.now));
    let reason = reason.or_else(|| match &view.role {
        RoleView::Leading(leader) => leader.durability.describe_store_change(cx),
        _ => None,
    });
    let has_wrong_store =
        matches!(&view.role, RoleView::Recovering(recovery) if recovery.wrong_store_holdup(cx).is_some());
    match cx.own_store_trouble().filter(|_| !has_wrong_store) {
        // This operator has asked to leave the store, and is told what that takes.
        Some(trouble) if matches!(decision.kind, DecisionKind::Store(_)) && !decision.may_give_up_store() => {
            Answer::Waiting(format!("{trouble}. {}", crate::coordinator::shared::moving::IF_STORE_IS_GONE))
        }
        _ => Answer::Waiting(reason.unwrap_or_else(|| otherwise.into())),
    }
}
