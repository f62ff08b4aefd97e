//! Whether a starting leader may go on, and from where. Each check either passes or says what the job waits for.
//!
//! | check | the leader waits while |
//! | --- | --- |
//! | which job | there is none, or the ledger, the store and the hosts don't point to one |
//! | which record | committed steps are on two histories |
//! | which store | the coordinator's store is not the job's, or has lost records that nobody else has |
//! | the last leader | it is on another ledger, and its records in the store are still moving |
//! | the quorum | there is no store, or it was rolled back, and too few witnesses have answered |
//! | agreed steps | hosts that may hold them have not had the time to answer |
//!
//! Only the last is decided by a timer, and it can cost only steps that were never committed.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use super::history::Fork;
use super::quorum::{self, Heard};
use super::{Recovery, Start, resume};
use crate::clock::ms;
use crate::commit::{CommitRecord, Quorums, RecordId, Witnesses, store_name};
use crate::coordinator::Context;
use crate::coordinator::durability::epoch_limit;
use crate::coordinator::store_scan::Listing;
use crate::lineage::Fence;
use crate::loss::Doubt;
use crate::membership::Crew;
use crate::message::{Answer, Decision, DecisionKind, Holdup, Inventory, Promise};
use crate::record::Record;
use crate::{AttemptId, Epoch, HostId, JobId, Step, Term};

/// How long a coordinator that has just started gives running hosts to connect. They redial several times a second.
const ARRIVAL: Duration = ms(700);
/// Hosts ping a starting leader twice a second, so one that was heard within this time is alive.
const ALIVE: Duration = ms(600);
/// A host that has been silent for this long is no longer described as being here.
const GONE: Duration = ms(3_000);
/// How long a connected host that is alive gets to answer.
const ANSWER: Duration = ms(250);
/// How long hosts get to answer before agreed steps that none of the others holds are given up.
const ANSWER_BEFORE_GIVING_UP: Duration = ms(1_000);
/// After an accepted loss or a damaged record, epoch numbers go on from the next multiple of this.
const EPOCHS_AFTER_LOSS: u64 = 1_000_000;
/// How long hosts may take to notice that a coordinator died without a word, and to dial the one that took its address.
pub const REDIAL: Duration = ms(3_500);
pub const IF_GONE: &str = "If they are gone for good, run `instep recover`";

pub enum Plan {
    Begin(Box<Start>),
    /// The job has left our store. The ledger is told, so that a coordinator with the right store can go on.
    Remember(Box<Record>),
}

pub fn wait<T>(reason: impl Into<String>) -> Result<T, Holdup> {
    Err(Holdup { reason: reason.into(), data_lost: false })
}

fn describe_store(store: Option<&str>) -> String {
    store.map_or("no store".into(), |name| format!("the store {name}"))
}

impl Recovery {
    pub(super) fn plan(&mut self, cx: &mut Context) -> Result<Plan, Holdup> {
        let decision = cx.decisions.current().cloned();
        if self.is_own_store_of_no_use(cx) {
            cx.decisions.allow_giving_up_store();
        }
        (self.is_misconfigured, self.lacks_access) = (false, false);
        // An operator who gives the job's store up names the one to go on with.
        let (store, abandons_store) = match &decision {
            Some(Decision { kind: DecisionKind::Store(url), .. }) if cx.decisions.gives_up_store() => {
                (url.clone(), true)
            }
            Some(Decision { kind: DecisionKind::Store(url), .. }) if self.is_moving_to(cx, url.as_deref()) => {
                (url.clone(), false)
            }
            _ => (cx.config.store.clone(), false),
        };
        let listing = self.list_store(cx, store.as_deref(), abandons_store)?;
        let Some(job) = self.find_job(cx, listing.as_ref())? else { return self.create(cx, decision, listing) };
        if let Some(Decision { kind: DecisionKind::Init, id, .. }) = decision.as_ref().filter(|it| it.id != job.0) {
            cx.decisions.conclude(*id, Answer::Refused(format!("there is a job already, {job}")));
        }
        let recovering = decision.filter(|it| it.kind == DecisionKind::Recover || abandons_store);

        // What an earlier command found is out of date.
        self.search.take_if(|search| recovering.as_ref().is_none_or(|decision| decision.id != search.decision));

        let mut overruled = Vec::new();
        let mut overrule = |doubt: Doubt, check: Result<(), Holdup>| match check {
            Err(holdup) if recovering.is_some() => {
                overruled.push((doubt, holdup.reason));
                Ok(())
            }
            check => check,
        };
        let ledger = cx.record.job.map(|_| cx.record.commit.id);
        let commit = match self.sightings.choose(job, ledger) {
            None => return wait("a host, to send its commit record"),
            Some(Ok(chosen)) => chosen.record.clone(),
            Some(Err(fork)) => {
                overrule(Doubt::TwoHistories, wait(describe_fork(&fork)))?;
                fork.0.record
            }
        };
        if !abandons_store && let Err(holdup) = self.check_store(cx, &commit, store.as_deref(), listing.as_ref()) {
            if commit.is_closing && (cx.record.job.is_none() || cx.record.commit.id < commit.id) {
                let known = resume::newest_state([&cx.record].into_iter(), &commit).cloned();
                // The leader that goes on will ask who holds the agreed steps.
                let steps = known.iter().flat_map(|known| resume::savable_steps(known, &commit, |_| true)).collect();
                return Ok(Plan::Remember(Box::new(resume::resume(&cx.record, known.as_ref(), commit, steps))));
            }
            return Err(holdup);
        }
        if cx.record.job == Some(job) || listing.as_ref().is_some_and(|listing| listing.record.is_some()) {
            cx.turn_away_strangers(job, |host| self.answers.get(&host).and_then(|answer| answer.job));
        }
        if let Some(listing) = &listing {
            self.check_last_leader(cx, &commit, listing)?;
            if !self.is_damaged_record_unreported(cx, &commit, listing) {
                overrule(Doubt::DamagedRecord, check_newest_readable(&commit, listing))?;
            }
        }
        self.outbid(cx, job)?;
        let is_stored = listing.as_ref().is_some_and(|listing| !is_rolled_back(&commit, listing));
        if commit.quorums.is_provisional() && !is_stored && cx.record.commit.id != commit.id {
            overrule(
                Doubt::AbsentHosts,
                wait(format!(
                    "hosts that have taken part in the job: those that are here saw only its start. {IF_GONE}"
                )),
            )?;
        }
        // A record that our ledger lacks shows that another leader has come since, which may still be committing steps.
        self.is_trusted &= cx.record.commit.id == commit.id;
        // A new store has no record yet, but no host knows more than the leader that has just closed the old one.
        let has_just_closed = self.is_trusted && commit.is_closing;
        if commit.quorums.is_provisional() && !is_stored && !has_just_closed {
            overrule(Doubt::AbsentHosts, self.check_holders_answered(cx, job))?;
        }
        // `instep recover` must report the hosts that it gives up, also those that a trusted leader would not wait for.
        let is_trusted = self.is_trusted && (recovering.is_none() || abandons_store);
        if !is_stored && !is_trusted {
            let quorum = self.check_quorum(cx, &commit);
            // What shows that the ledger is behind may be known to this process alone.
            self.lacks_access = quorum.is_err() && cx.record.commit.id == commit.id;
            overrule(Doubt::AbsentHosts, quorum)?;
        }
        self.check_hosts_had_time(cx, &commit)?;

        let Some(decision) = recovering else {
            let start = self.start(cx, self.sightings.with_newest_snapshot(&commit), store, listing.as_ref(), false);
            return Ok(Plan::Begin(Box::new(start)));
        };
        self.check_all_have_promised(cx, job)?;
        let accepted = self.accept(cx, &decision, &commit, store.as_deref(), &overruled)?;
        if accepted.record.state() < commit.state() {
            self.states.clear();
        }
        let is_new_generation = abandons_store || accepted.is_new_generation;
        let mut start = self.start(cx, accepted.record, store, listing.as_ref(), is_new_generation);
        start.state.forecast = accepted.forecast;
        start.outcome = Some((decision.id, accepted.report));
        Ok(Plan::Begin(Box::new(start)))
    }

    /// A store that works is never given up, whatever an operator would accept. The leader moves the job out of it.
    fn is_own_store_of_no_use(&self, cx: &Context) -> bool {
        let own_scan = self.scan.as_ref().filter(|scan| Some(&scan.url) == cx.config.store.as_ref());
        let is_empty = own_scan.and_then(|scan| scan.result()).is_some_and(|listing| listing.record.is_none());
        let is_failing = self.has_fence_failed || cx.store_calls.trouble(cx.now).is_some();
        // A store that the job is just moving to rightly has no record yet.
        if let Some(Decision { kind: DecisionKind::Store(url), .. }) = cx.decisions.current()
            && self.is_moving_to(cx, url.as_deref())
        {
            let listing = self.scan.as_ref().filter(|scan| Some(&scan.url) == url.as_ref()).and_then(|it| it.result());
            return is_failing || listing.is_some_and(|listing| !listing.is_prepared);
        }
        cx.config.store.is_none() || self.is_misconfigured || is_empty || is_failing
    }

    /// Whether the newest record closes a move to this store. Any coordinator may then finish the operator's command.
    pub(super) fn is_moving_to(&self, cx: &Context, url: Option<&str>) -> bool {
        let Some(job) = cx.record.job else { return false };
        let Some(newest) = self.sightings.of(job).next() else { return false };
        // Another leader may have committed further steps, and the job then goes on from those, where they are.
        let choice = self.sightings.choose(job, Some(cx.record.commit.id));
        let is_overtaken = matches!(choice, Some(Ok(chosen)) if chosen.record.store != newest.record.store);
        newest.record.is_closing && newest.record.store == url.map(store_name) && !is_overtaken
    }

    /// The listing of the store, if there is one.
    fn list_store(&mut self, cx: &mut Context, url: Option<&str>, prepare: bool) -> Result<Option<Listing>, Holdup> {
        let Some(url) = url else { return Ok(None) };
        if self.scan.as_ref().is_none_or(|scan| scan.url != url) || (prepare && !self.is_prepared) {
            self.is_prepared = prepare;
            self.scan_again(cx, url, prepare);
        }
        if let Some(why) = self.scan.as_ref().and_then(|scan| scan.why_unsuitable()).map(String::from) {
            if let Some(id) = cx.decisions.current().map(|decision| decision.id) {
                cx.decisions.conclude(id, Answer::Refused(why.clone()));
                (self.scan, self.is_prepared) = (None, false);
            }
            return wait(format!("a store that can be used: {why}"));
        }
        let Some(listing) = self.scan.as_ref().and_then(|scan| scan.result()).cloned() else {
            return wait(format!("the store {}, to say what it holds", store_name(url)));
        };
        if let Some(record) = &listing.record {
            // It counts even if the command is refused, since the job's hosts may only be late.
            self.sightings.add_stored(record);
            let is_held = cx.fleet.iter().any(|peer| peer.hello.job == Some(record.job))
                || self.answers.values().any(|answer| answer.job == Some(record.job));
            let is_ours = cx.record.job.map_or(is_held, |job| job == record.job);
            if let Some(id) =
                cx.decisions.current().map(|it| it.id).filter(|_| cx.decisions.gives_up_store() && !is_ours)
            {
                let why = format!("the store {} holds another job than the ledger and the hosts", store_name(url));
                cx.decisions.conclude(id, Answer::Refused(why));
                return Err(self.holdup.clone());
            }
        }
        Ok(Some(listing))
    }

    /// The ledger's job, or else the store's, or else the hosts'. `None` if nobody has one.
    fn find_job(&mut self, cx: &Context, listing: Option<&Listing>) -> Result<Option<JobId>, Holdup> {
        let stored = listing.and_then(|listing| listing.record.as_ref()).map(|record| record.job);
        if let Some((ours, theirs)) = cx.record.job.zip(stored).filter(|(ours, theirs)| ours != theirs) {
            self.is_misconfigured = true;
            return wait(format!(
                "the right store or ledger: the ledger has job {ours}, and the store has job {theirs}. Start the \
                 coordinator with that job's --store, or with an empty ledger to go on with this store's"
            ));
        }
        if let Some(job) = cx.record.job.or(stored) {
            return Ok(Some(job));
        }
        if !cx.config.embedded && cx.now < ARRIVAL || self.is_any_answer_due(cx) {
            return wait("the hosts, to say whether they hold a job");
        }
        let mut jobs: BTreeSet<JobId> =
            self.answers.values().filter_map(|it| it.job).chain(self.remembered_job).collect();
        jobs.extend(cx.fleet.iter().filter_map(|peer| peer.hello.job));
        // A host that has left still shows that there is a job, but stopping it must settle which one it is.
        if jobs.is_empty() {
            jobs.extend(self.sightings.any_job());
        }
        if jobs.len() <= 1 {
            return Ok(jobs.first().copied());
        }
        let holder = |job: &JobId| {
            let answered = self.answers.iter().find(|(_, answer)| answer.job == Some(*job)).map(|(host, _)| *host);
            let host =
                answered.or(cx.fleet.iter().find(|peer| peer.hello.job == Some(*job)).map(|peer| peer.info().id));
            format!("job {job} on {}", host.map_or("a host that has left".into(), |host| cx.fleet.name(host)))
        };
        let jobs: Vec<String> = jobs.iter().take(4).map(holder).collect();
        wait(format!("the hosts of one job: the ledger is empty, and there are {}. Stop the others", jobs.join(", ")))
    }

    /// Creates the job if that was asked for, and nothing suggests that there has been one.
    fn create(
        &mut self,
        cx: &mut Context,
        decision: Option<Decision>,
        listing: Option<Listing>,
    ) -> Result<Plan, Holdup> {
        let unknown = cx.fleet.iter().find(|peer| peer.hello.has_unknown_data || peer.hello.job.is_some());
        let remains = match unknown {
            Some(peer) => Some(format!("host {} holds data", peer.info().name)),
            None => listing.as_ref().and_then(|listing| listing.highest).map(|_| "the store holds records".into()),
        };
        let remains = remains.map(|what| format!("{what} of a job, and no commit record of it can be read"));
        let job = match (decision, remains) {
            (Some(Decision { id, .. }), Some(why)) => {
                cx.decisions.conclude(id, Answer::Refused(why.clone()));
                return wait(why);
            }
            (None, Some(why)) => {
                return wait(format!(
                    "a host that has the job's commit record: {why}. If there is none, the job is lost. To begin \
                     again, run `instep init` with empty directories and an empty store"
                ));
            }
            (Some(Decision { kind: DecisionKind::Init, id, .. }), None) => JobId(id),
            (Some(Decision { id, .. }), None) => {
                cx.decisions.conclude(id, Answer::Refused("the ledger, the store and the hosts hold no job".into()));
                return Err(self.holdup.clone());
            }
            (None, None) if cx.config.embedded && !self.answers.is_empty() => JobId(self.ballot.nonce),
            (None, None) if cx.config.embedded => return wait("this machine's host"),
            (None, None) => {
                return wait(
                    "a job: the ledger, the store and the connected hosts hold none. If there is one, start its hosts \
                     or give its --store. To create a new one, run `instep init`",
                );
            }
        };
        let store = cx.config.store.clone();
        let listing = self.list_store(cx, store.as_deref(), true)?;
        if listing.as_ref().is_some_and(|listing| listing.highest.is_some()) {
            return wait("the store, which has been given a job meanwhile");
        }
        self.outbid(cx, job)?;
        let commit = CommitRecord { job, epoch_limit: Epoch(1), ..CommitRecord::default() };
        Ok(Plan::Begin(Box::new(self.start(cx, commit, store, None, true))))
    }

    /// A coordinator goes on only with the job's own store.
    fn check_store(
        &mut self,
        cx: &Context,
        commit: &CommitRecord,
        url: Option<&str>,
        listing: Option<&Listing>,
    ) -> Result<(), Holdup> {
        let ours = url.map(store_name);
        let stored = listing.and_then(|listing| listing.record.as_ref());
        // A store that was mounted or copied elsewhere may be adopted, if nobody else knows it by its old name.
        let is_known_elsewhere = cx.record.job.is_some() || self.answers.values().any(|it| it.job == Some(commit.job));
        let is_adopted =
            stored.is_some_and(|stored| !stored.is_closing && stored.id == commit.id) && !is_known_elsewhere;
        if ours != commit.store && !is_adopted {
            self.is_misconfigured = true;
            let flag = commit.store.as_ref().map_or("without --store".into(), |name| format!("with --store {name}"));
            let has_moved = stored.is_some_and(|stored| !stored.is_closing && stored.id >= commit.id);
            let if_moved = ours.as_ref().filter(|_| has_moved).map(|name| {
                format!(". If all of it has been moved here, run `instep store {name} --accept-data-loss`")
            });
            return wait(format!(
                "a coordinator with the job's store: the job has {}, and this coordinator was started with {}. Start it \
                 {flag}; `instep store` then changes the store{}",
                describe_store(commit.store.as_deref()),
                describe_store(ours.as_deref()),
                if_moved.unwrap_or_default(),
            ));
        }
        match (listing, ours) {
            (Some(Listing { highest: None, is_prepared, .. }), Some(name)) if !(commit.is_closing && *is_prepared) => {
                self.lacks_access = true;
                wait(format!(
                    "the store {name}, which holds no record of this job: is it mounted? If its contents are lost, run \
                 `instep store {name} --accept-data-loss`"
                ))
            }
            _ => Ok(()),
        }
    }

    /// A leader that our ledger knows is deposed already. Any other may be alive, and a stray run must not end its job.
    fn check_last_leader(&self, cx: &Context, commit: &CommitRecord, listing: &Listing) -> Result<(), Holdup> {
        // Records that can't be read may have a live leader too, and the newest that is known is the best guess at it.
        let stored = listing.record.as_deref().or(listing.highest.map(|_| commit));
        let Some(stored) = stored.filter(|stored| stored.id.generation >= commit.id.generation) else {
            return Ok(());
        };
        let nonce = stored.ballot().nonce;
        let fenced = cx.record.commit.lineage.fences().map(|fence| fence.ballot.nonce);
        let is_known = cx.record.claims.iter().copied().chain(fenced).any(|known| known == nonce);
        // A leader puts no further record until its ledger has the last. So ours is a copy if it lacks more than one.
        let is_fence = stored.id.sequence == stored.lineage.current().sequence;
        let is_in_step = is_fence || stored.id.sequence <= cx.record.commit.id.sequence.saturating_add(1);
        let is_deposed = (is_known && is_in_step) || cx.last_fence == Some(nonce);
        if is_deposed || listing.unchanged_for >= cx.config.takeover_wait {
            return Ok(());
        }
        wait(format!(
            "another leader to stop: the store is in use by a run with another ledger (at step {}). This one takes \
             over once the store has stood still for {:.0?}",
            stored.step, cx.config.takeover_wait
        ))
    }

    /// Our term must be above every one that anybody has heard of.
    fn outbid(&mut self, cx: &mut Context, job: JobId) -> Result<(), Holdup> {
        let rivals = self.answers.values().filter(|it| it.promised != self.ballot && it.job.is_none_or(|it| it == job));
        let fenced = self.sightings.of(job).map(|sighting| sighting.record.id.term);
        let highest = rivals.map(|answer| answer.promised.term).chain(fenced).max().unwrap_or(Term(0));
        if highest < self.ballot.term {
            return Ok(());
        }
        self.raise_term(cx, highest);
        wait("the hosts, to answer a new term")
    }

    fn promises(&self, job: JobId) -> impl Iterator<Item = (HostId, &Inventory)> {
        let ours = move |answer: &Inventory| self.is_promised(answer) && answer.job.is_none_or(|it| it == job);
        self.answers.iter().filter(move |(_, answer)| ours(answer)).map(|(host, answer)| (*host, answer))
    }

    fn check_quorum(&self, cx: &Context, commit: &CommitRecord) -> Result<(), Holdup> {
        let is_ledger_newest = cx.record.commit.id == commit.id
            && self.states.keys().all(|attempt| attempt.index <= cx.record.attempt.index);
        let uninterrupted = self.promises(commit.job).filter(|(_, answer)| answer.has_followed);
        let synced = self.promises(commit.job).filter(|(_, answer)| answer.promise == Promise::Synced);
        let heard = Heard {
            is_ledger_behind: !is_ledger_newest,
            synced: synced.map(|(host, _)| host.disk).collect(),
            promised: self.promises(commit.job).map(|(host, _)| host.disk).collect(),
            uninterrupted: uninterrupted.map(|(host, _)| host.disk).collect(),
        };
        for set in commit.quorums.sets() {
            let needed = quorum::shortfall(set, cx.config.copies, &heard);
            if needed == 0 {
                continue;
            }
            // A member that died without closing its link stays in the fleet, and so does its answer.
            let is_alive = |host: HostId| cx.fleet.get(host).is_some_and(|peer| cx.since(peer.heard) < GONE);
            let present =
                self.promises(commit.job).filter(|(host, _)| set.contains(&host.disk) && is_alive(*host)).count();
            if present > 0 && set.is_disjoint(&heard.synced) {
                return wait("a disk that works: none of the last hosts that are here can write");
            }
            let why = if commit.store.is_some() { "the store lacks the newest commit record, and " } else { "" };
            let reason = format!(
                "{needed} more of the last {} hosts, with their disks: {why}they may have steps after {}. {IF_GONE}",
                set.len(),
                commit.step,
            );
            let are_all_lost = present == 0 && !self.answers.is_empty() && commit.snapshot.is_some();
            return Err(Holdup { reason, data_lost: are_all_lost });
        }
        Ok(())
    }

    /// Whether the store's one record after `commit` can't have been reported. Receipts wait for the ledger and are given
    /// by hosts, and neither the ledger nor most of the hosts, which never stopped, have heard of it.
    fn is_damaged_record_unreported(&self, cx: &Context, commit: &CommitRecord, listing: &Listing) -> bool {
        let uninterrupted = self.promises(commit.job).filter(|(_, answer)| answer.has_followed);
        cx.record.commit.id == commit.id
            && listing.highest == commit.id.sequence.checked_add(1)
            && quorum::is_majority(&commit.quorums.witnesses, &uninterrupted.map(|(host, _)| host.disk).collect())
            && !self.is_any_answer_due(cx)
    }

    /// A record from before the first witnesses has no quorum. But a connected host that holds the job may know more.
    fn check_holders_answered(&self, cx: &Context, job: JobId) -> Result<(), Holdup> {
        let mut holders = cx.fleet.iter().filter(|peer| peer.hello.job == Some(job));
        match holders.find(|peer| !self.answers.contains_key(&peer.info().id)) {
            Some(peer) => wait(format!("host {}, to say which steps it holds. {IF_GONE}", peer.info().name)),
            None => Ok(()),
        }
    }

    /// An operator gives up only what is away. A host that is here and has not promised may be committing steps.
    fn check_all_have_promised(&self, cx: &Context, job: JobId) -> Result<(), Holdup> {
        let is_alive = |host: HostId| cx.fleet.get(host).is_some_and(|peer| cx.since(peer.heard) < ALIVE);
        let mut ours = self.answers.iter().filter(|(host, answer)| answer.job == Some(job) && is_alive(**host));
        match ours.find(|(_, answer)| !self.is_promised(answer)) {
            Some((host, answer)) if answer.promised != self.ballot => {
                wait(format!("another leader to stop: {} follows one on another ledger", cx.fleet.name(*host)))
            }
            Some((host, _)) => wait(format!("the disk of {}, to take its promise", cx.fleet.name(*host))),
            None => Ok(()),
        }
    }

    /// Whether a host that is alive has been asked only a moment ago, and has yet to answer.
    fn is_any_answer_due(&self, cx: &Context) -> bool {
        let has_answered = |host| self.answers.get(&host).is_some_and(|answer| answer.asked == self.ballot);
        let mut alive = cx.fleet.iter().filter(|peer| cx.since(peer.heard) < ALIVE);
        cx.since(self.asked) < ANSWER && alive.any(|peer| !has_answered(peer.info().id))
    }

    fn known_state<'a>(&'a self, cx: &'a Context, commit: &CommitRecord) -> Option<&'a Record> {
        // The ledger's comes last, and so wins a tie.
        resume::newest_state(self.states.values().chain([&cx.record]), commit)
    }

    fn holders(&self, attempt: AttemptId) -> Vec<HostId> {
        self.answers.iter().filter(|(_, answer)| answer.held.contains(&attempt)).map(|(host, _)| *host).collect()
    }

    /// Steps that are agreed and not committed live in the hosts' memory. Going on without them would be safe, but
    /// would make the workers that have applied them reload.
    pub(super) fn check_hosts_had_time(&self, cx: &Context, commit: &CommitRecord) -> Result<(), Holdup> {
        let known = self.known_state(cx, commit);
        let is_back = |disk| self.answers.keys().any(|host| host.disk == disk);
        let crews = known.map_or(&[][..], |known| &known.membership.crews);
        let are_all_back = !crews.is_empty() && crews.iter().all(|crew| is_back(crew.host.id.disk));
        let is_early = if cx.config.embedded { self.answers.is_empty() } else { cx.now < ARRIVAL && !are_all_back };
        if is_early || self.is_any_answer_due(cx) {
            return wait("the hosts, to say what they hold");
        }
        // Hosts that are no longer members, or not yet, may hold steps too.
        let are_all_back = are_all_back && commit.quorums.witnesses.iter().all(|disk| is_back(*disk));
        let is_held = |attempt| !self.holders(attempt).is_empty();
        let unheld = known.filter(|known| {
            let kept = resume::savable_steps(known, commit, is_held).len() as u64;
            commit.step.0 + kept < known.agreed.0 && !self.is_trusted && !are_all_back
        });
        let may_be_redialling = !cx.config.embedded && cx.now < REDIAL && !are_all_back;
        if may_be_redialling && self.may_miss_agreed_steps(known, commit) {
            return wait("the last members' hosts, to say which steps they hold");
        }
        let is_patient = self.answers.is_empty() || cx.since(self.asked) < ANSWER_BEFORE_GIVING_UP || may_be_redialling;
        match unheld.filter(|_| is_patient) {
            Some(known) => wait(format!("a host, since step {} is agreed and may yet be saved", known.agreed)),
            None => Ok(()),
        }
    }

    /// Whether workers may have applied steps that the ledger has lost, and that no host has told of yet.
    ///
    /// | the newest known state | yes, if the last known step was advanced and |
    /// | --- | --- |
    /// | is of a finished job | never |
    /// | has members | none of their hosts, which vote on every step, has answered |
    /// | has none, or is older than `commit` | one of the witnesses has not answered |
    fn may_miss_agreed_steps(&self, known: Option<&Record>, commit: &CommitRecord) -> bool {
        let last = known.map_or(commit.logged(commit.step), |known| known.step(known.agreed));
        let is_unheard = match known {
            Some(Record { finished: true, .. }) => false,
            Some(Record { membership, .. }) if !membership.is_empty() => {
                membership.crews.iter().all(|crew| !self.answers.contains_key(&crew.host.id))
            }
            _ => commit.quorums.witnesses.iter().any(|disk| self.answers.keys().all(|host| host.disk != *disk)),
        };
        is_unheard && last.is_none_or(|step| step.finishes.advance)
    }

    /// Whether the host's history is that of `commit` up to `step`.
    pub(super) fn is_on_history(
        &self,
        cx: &Context,
        answer: &Inventory,
        commit: &CommitRecord,
        step: Option<Step>,
    ) -> bool {
        // A host doesn't send a record that the ledger has, or has gone beyond in the same term.
        let sent = self.sightings.of(commit.job).find(|sighting| Some(sighting.record.id) == answer.newest);
        let theirs = sent.map_or(&cx.record.commit, |sighting| &sighting.record);
        answer.job == Some(commit.job) && commit.lineage.shared_with(&theirs.lineage).includes(step)
    }

    /// Makes the fence, and the state that goes with it.
    fn start(
        &self,
        cx: &Context,
        mut commit: CommitRecord,
        store: Option<String>,
        listing: Option<&Listing>,
        is_new_generation: bool,
    ) -> Start {
        // A state that is ahead of a record which an operator has cut short doesn't continue it.
        let is_cut =
            self.sightings.of(commit.job).any(|it| it.record.id == commit.id && it.record.state() > commit.state());
        let known = self.known_state(cx, &commit).filter(|_| !is_cut);
        let is_held = |attempt| !self.holders(attempt).is_empty();
        // A store that is given up takes the snapshot along. No step may be committed until the new one has another.
        let keeps_store = !is_new_generation
            || (commit.store == store.as_deref().map(store_name) && listing.is_none_or(|it| it.highest.is_some()));
        let continued = known.filter(|_| keeps_store);
        let steps = continued.map(|known| resume::savable_steps(known, &commit, is_held)).unwrap_or_default();
        let holders = steps.iter().map(|step| self.holders(step.attempt)).collect();

        let seen = || self.sightings.of(commit.job).map(|sighting| &*sighting.record).chain([&commit]);
        let next_epoch = seen().map(|record| record.epoch_limit).max().unwrap_or_default();
        // What an operator gives up may include records that reserved further epochs. So may a damaged record, which
        // need not be the one that others have under its number.
        let is_newest_damaged = listing.is_some_and(Listing::is_newest_damaged);
        let next_epoch = match is_newest_damaged || (is_new_generation && commit.id != RecordId::default()) {
            true => Epoch((next_epoch.0 / EPOCHS_AFTER_LOSS).saturating_add(1).saturating_mul(EPOCHS_AFTER_LOSS)),
            false => next_epoch,
        };
        let generation = seen().map(|record| record.id.generation).max().unwrap_or_default();
        let generation = if is_new_generation { generation.next() } else { generation };
        let listed = listing.and_then(|listing| listing.highest);
        let sequence = seen().map(|record| record.id.sequence).chain(listed).max().unwrap_or(0).saturating_add(1);
        let kept = steps.last().map(|last| last.step).or(commit.state());

        let present: Witnesses = self.answers.keys().map(|host| host.disk).collect();
        let remaining: Witnesses =
            commit.quorums.sets().flatten().copied().filter(|disk| present.contains(disk)).collect();
        commit.quorums = match &store {
            _ if is_new_generation && commit.id != RecordId::default() => Quorums::after([], present),
            Some(_) if commit.is_closing || commit.announces_store() => commit.quorums.clone(),
            Some(_) => Quorums::after([], commit.quorums.witnesses.clone()),
            None if remaining.is_empty() => commit.quorums.clone(),
            None => Quorums::after(commit.quorums.all(), remaining),
        };
        if store.is_some() {
            commit.confirmed = commit.state();
        }
        if is_new_generation {
            commit.last_loss = generation;
        }
        commit.store = store.as_deref().map(store_name);
        commit.epoch_limit = epoch_limit(next_epoch);
        let fence = commit.fenced(generation, Fence { ballot: self.ballot, sequence, kept });

        let mut state = resume::resume(&cx.record, known, Arc::new(fence), steps);
        // Members whose hosts have been on a history that is given up no longer have the state.
        let has_strayed = |crew: &Crew| {
            self.answers
                .get(&crew.host.id)
                .is_some_and(|answer| !self.is_on_history(cx, answer, &commit, commit.state()))
        };
        let crews = &state.membership.crews;
        if crews.iter().all(|crew| cx.fleet.get(crew.host.id).is_none())
            || (is_new_generation && crews.iter().any(has_strayed))
        {
            resume::disband(&mut state);
        }
        // Giving steps up removes the members too, and must not undo an operator's stop.
        let is_same_run = |known: &Record| {
            self.is_trusted || known.membership.crews.iter().any(|crew| cx.fleet.get(crew.host.id).is_some())
        };
        state.stopped |= known.is_some_and(|known| known.stopped && is_same_run(known));
        // Attempts are ordered by their indices, so each term has a range of its own.
        state.head = AttemptId { index: self.ballot.term.0 << 32, hash: self.ballot.nonce ^ self.ballot.term.0 };
        (state.term, state.next_epoch, state.recovering) = (self.ballot.term, next_epoch, false);
        state.open(None, None);
        Start { state, store, adopted: commit.id.sequence, holders, outcome: None }
    }
}

/// Whether the store lacks a record that a witness has. One that is only damaged still fills its number.
fn is_rolled_back(commit: &CommitRecord, listing: &Listing) -> bool {
    let stored = listing.record.as_ref().map(|record| record.id);
    let is_damaged = listing.highest == Some(commit.id.sequence) && stored.map(|id| id.sequence) < listing.highest;
    stored != Some(commit.id) && !is_damaged
}

fn check_newest_readable(commit: &CommitRecord, listing: &Listing) -> Result<(), Holdup> {
    let readable = listing.record.as_ref().map(|record| record.id.sequence);
    match listing.highest.filter(|highest| Some(*highest) > readable && *highest > commit.id.sequence) {
        None => Ok(()),
        Some(highest) => Err(Holdup {
            reason: format!(
                "a host or a ledger that has commit record {highest}: it is damaged in the store, and may have steps \
                 after {}. {IF_GONE}",
                commit.step
            ),
            data_lost: true,
        }),
    }
}

fn describe_fork(Fork(first, second): &Fork) -> String {
    format!(
        "an operator: the job has two histories, and both have committed steps. The first: {first}. The second: {second}. \
         `instep recover` keeps the first. To keep the second, stop the first's hosts, and start a coordinator with an \
         empty ledger and only the second's hosts or store"
    )
}
