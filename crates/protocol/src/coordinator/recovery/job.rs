//! Which job a starting leader has before it, and in which store. A job is created only when nothing suggests one.

use std::collections::BTreeSet;

use super::Recovery;
use super::agreed::ARRIVAL;
use super::plan::{Plan, wait};
use crate::commit::{CommitRecord, store_name};
use crate::coordinator::Context;
use crate::coordinator::durability::store::scan::Listing;
use crate::format::Format;
use crate::message::{Answer, Awaited, Decision, DecisionKind, Holdup};
use crate::transfer::STALL;
use crate::{Epoch, JobId};

const NO_STORE: &str = "the coordinator has no store, so the job would lose every step if its hosts' disks went together, \
    as they do when a spot pool is emptied\n\
    hint: start every coordinator with `--store s3://BUCKET/PREFIX` or `--store file://DIR`. If the disks outlive their \
    machines, run `instep init --no-store`, or set INSTEP_NO_STORE=1";

impl Recovery {
    /// A store that works is never given up, whatever an operator would accept. The leader moves the job out of it.
    pub(super) fn is_own_store_of_no_use(&self, cx: &Context) -> bool {
        let own_scan = self.scan.as_ref().filter(|scan| Some(&scan.url) == cx.config.store.as_ref());
        let is_empty = own_scan.and_then(|scan| scan.result()).is_some_and(|listing| listing.record.is_none());
        let is_lost = self.scan.as_ref().is_some_and(|scan| cx.store_calls.is_lost(cx.now, &scan.url));
        let refuses_fences = self.fence_failures.as_ref().is_some_and(|it| *it.end() >= *it.start() + STALL);
        let may_return =
            self.scan.as_ref().is_some_and(|scan| cx.store_calls.has_read_begun_to_fail(cx.now, &scan.url));
        let is_failing = is_lost || (refuses_fences && !may_return);
        // A store that the job is just moving to rightly has no record yet.
        if let Some(Decision { kind: DecisionKind::Store(url), .. }) = cx.decisions.current()
            && self.is_moving_to(cx, url.as_deref())
        {
            let listing = self.scan.as_ref().filter(|scan| Some(&scan.url) == url.as_ref()).and_then(|it| it.result());
            return is_failing || listing.is_some_and(|listing| !listing.is_prepared);
        }
        cx.config.store.is_none() || self.is_misconfigured || is_empty || is_failing
    }

    /// A coordinator judges only the store that it was started with, so it may not give up another, which may work.
    /// It can't ask that one, since commit records name a store without its options. `url` is the store to go on with.
    pub(super) fn check_store_was_judged(
        &self,
        cx: &mut Context,
        commit: &CommitRecord,
        url: Option<&str>,
        listing: Option<&Listing>,
    ) -> Result<(), Holdup> {
        let (ours, wanted) = (cx.config.store.as_deref().map(store_name), url.map(store_name));
        // The operator has moved the store by hand and started us with the copy, or names the job's store itself.
        let goes_on_with_its_data = has_newest_record(listing, commit) && (wanted == ours || wanted == commit.store);
        if commit.store.is_none() || commit.store == ours || goes_on_with_its_data || self.is_moving_to(cx, url) {
            return Ok(());
        }
        if let Some(id) = cx.decisions.current().map(|decision| decision.id) {
            let why = format!(
                "nothing has been given up, since that takes {}\nhint: do so even if the job's store is gone for good, and \
                 then run this command again",
                describe_wrong_store(cx, commit)
            );
            cx.decisions.conclude(id, Answer::Refused(why));
        }
        Err(self.holdup.clone())
    }

    /// What the job waits for, if our store fails and the newest record in sight names another.
    pub fn wrong_store_holdup(&self, cx: &Context) -> Option<String> {
        let newest = &self.sightings.of(cx.job.job.or(self.sightings.any_job())?).next()?.record;
        let ours = cx.config.store.as_deref().filter(|url| Some(store_name(url)) != newest.store)?;
        let delay = cx.store_calls.delay(cx.now, |url| url == ours)?;
        // Our store may have a later record, if the ledger is old. So the operator is told of its failure too.
        Some(format!("{}; meanwhile it tries {}", describe_wrong_store(cx, newest), delay.description))
    }

    /// Whether the store has shown its record of the job, and has refused only the fence.
    pub(super) fn is_own_store_readable(&self, cx: &Context) -> bool {
        let own_scan = self.scan.as_ref().filter(|scan| Some(&scan.url) == cx.config.store.as_ref());
        let has_record = own_scan.is_none_or(|scan| scan.result().is_none_or(|listing| listing.record.is_some()));
        self.fence_failures.is_some()
            && !self.is_misconfigured
            && has_record
            && cx.store_calls.do_only_writes_fail(cx.now)
    }

    /// Whether the newest record closes a move to this store. Any coordinator may then finish the operator's command.
    pub(super) fn is_moving_to(&self, cx: &Context, url: Option<&str>) -> bool {
        let Some(job) = cx.job.job else { return false };
        let Some(newest) = self.sightings.of(job).next() else { return false };
        // Another leader may have committed further steps, and the job then goes on from those, where they are.
        let choice = self.sightings.choose(job, Some(cx.job.commit.id));
        let is_overtaken = matches!(choice, Some(Ok(chosen)) if chosen.record.store != newest.record.store);
        newest.record.is_closing && newest.record.store == url.map(store_name) && !is_overtaken
    }

    /// The listing of the store, if there is one.
    pub(super) fn list_store(
        &mut self,
        cx: &mut Context,
        url: Option<&str>,
        prepare: bool,
    ) -> Result<Option<Listing>, Holdup> {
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
            return wait(Awaited::Store, format!("a store that can be used: {why}"));
        }
        let Some(listing) = self.scan.as_ref().and_then(|scan| scan.result()).cloned() else {
            return wait(Awaited::Answers, format!("the store {}, to say what it holds", store_name(url)));
        };
        if let Some(record) = &listing.record {
            // It counts even if the command is refused, since the job's hosts may only be late.
            self.sightings.add_stored(record);
            listing.previous.iter().for_each(|previous| self.sightings.add_stored(previous));
            let is_held = cx.fleet.iter().any(|peer| peer.hello.job == Some(record.job))
                || self.answers.values().any(|answer| answer.job == Some(record.job));
            let is_ours = cx.job.job.map_or(is_held, |job| job == record.job);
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
    pub(super) fn find_job(&mut self, cx: &Context, listing: Option<&Listing>) -> Result<Option<JobId>, Holdup> {
        let stored = listing.and_then(|listing| listing.record.as_ref()).map(|record| record.job);
        if let Some((ours, theirs)) = cx.job.job.zip(stored).filter(|(ours, theirs)| ours != theirs) {
            self.is_misconfigured = true;
            return wait(
                Awaited::MatchingStore,
                format!(
                    "the right store or ledger: the ledger has job {ours}, and the store has job {theirs}. Start the \
                 coordinator with that job's --store, or with an empty ledger to go on with this store's"
                ),
            );
        }
        if let Some(job) = cx.job.job.or(stored) {
            return Ok(Some(job));
        }
        if !cx.config.embedded && cx.now < ARRIVAL || self.is_any_answer_due(cx) {
            return wait(Awaited::Answers, "the hosts, to say whether they hold a job");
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
        wait(
            Awaited::OneJob,
            format!("the hosts of one job: the ledger is empty, and there are {}. Stop the others", jobs.join(", ")),
        )
    }

    /// Creates the job if that was asked for, and nothing suggests that there has been one.
    pub(super) fn create(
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
                return wait(Awaited::Operator, why);
            }
            (None, Some(why)) => {
                return wait(
                    Awaited::AnyRecord,
                    format!(
                        "a host that has the job's commit record: {why}. If there is none, the job is lost. To begin \
                     again, run `instep init` with empty directories and an empty store"
                    ),
                );
            }
            (Some(Decision { id, if_missing: true, .. }), None) if cx.config.store.is_none() => {
                let why = "--if-missing needs a coordinator with a --store. Without one, a job whose ledger is lost and \
                           whose hosts are away looks like no job\nhint: run `instep init` once, without that flag";
                cx.decisions.conclude(id, Answer::Refused(why.into()));
                return Err(self.holdup.clone());
            }
            (Some(Decision { kind: DecisionKind::Init, id, allows_no_store: false, .. }), None)
                if cx.config.store.is_none() && cx.config.listens_beyond_loopback =>
            {
                cx.decisions.conclude(id, Answer::Refused(NO_STORE.into()));
                return Err(self.holdup.clone());
            }
            (Some(Decision { kind: DecisionKind::Init, id, .. }), None) => JobId(id),
            (Some(Decision { id, .. }), None) => {
                cx.decisions.conclude(id, Answer::Refused("the ledger, the store and the hosts hold no job".into()));
                return Err(self.holdup.clone());
            }
            (None, None) if cx.config.embedded && !self.answers.is_empty() => JobId(self.ballot.nonce),
            (None, None) if cx.config.embedded => return wait(Awaited::Answers, "this machine's host"),
            (None, None) => {
                return wait(
                    Awaited::Job,
                    "a job: the ledger, the store and the connected hosts hold none. If there is one, start its hosts \
                     or give its --store. To create a new one, run `instep init`",
                );
            }
        };
        let store = cx.config.store.clone();
        let listing = self.list_store(cx, store.as_deref(), true)?;
        if listing.as_ref().is_some_and(|listing| listing.highest.is_some()) {
            return wait(Awaited::Answers, "the store, which has been given a job meanwhile");
        }
        // Without a store, the scan may be of one that an earlier command has named.
        if listing.is_some() {
            self.check_store_has_no_data(cx)?;
        }
        self.outbid(cx, job)?;
        let commit = CommitRecord { job, format: Format::NEWEST, epoch_limit: Epoch(1), ..CommitRecord::default() };
        Ok(Plan::Begin(Box::new(self.start(cx, commit, store, None, true))))
    }

    /// A store that has lost a job's records may still have its snapshot and log, and that job's ledger and hosts may only be
    /// elsewhere. So `instep init` is refused, and a run on one machine waits.
    fn check_store_has_no_data(&mut self, cx: &mut Context) -> Result<(), Holdup> {
        let Some(object) = self.scan.as_ref().and_then(|scan| scan.leftover()) else { return Ok(()) };
        let why = format!(
            "the store holds data of job {} up to step {}, and no commit record of it. To go on with that job, start it \
             with its ledger or its hosts. To begin again, run `instep init` or `instep run` with an empty store",
            object.owner.job, object.step
        );
        if let Some(id) = cx.decisions.current().map(|decision| decision.id) {
            cx.decisions.conclude(id, Answer::Refused(why.clone()));
            // The store may be emptied before the next command, and only preparing it again shows that.
            self.is_prepared = false;
        }
        wait(Awaited::Operator, format!("an operator: {why}"))
    }

    /// Whether `commit` has only the initial state of an earlier run on one machine, which failed before its first step.
    /// The user may have mended the program since, so this run's state takes its place.
    ///
    /// A fleet's initial state is kept, since its first worker may have been the only one with the pretrained weights.
    /// `is_stored` says that the store has the record. Without that, the ledger and the host's disk must both have it.
    pub(super) fn is_failed_first_try(&self, cx: &Context, commit: &CommitRecord, is_stored: bool) -> bool {
        // Only a run on one machine names the job after its own claim.
        let was_created_alone = commit.lineage.fences().any(|fence| fence.ballot.nonce == commit.job.0);
        let is_new_run =
            cx.config.embedded && !self.answers.is_empty() && self.answers.values().all(|it| !it.has_followed);
        let is_on_disk = cx.job.job == Some(commit.job) && self.answers.values().all(|it| it.job == Some(commit.job));
        let has_no_step = commit.state() == Some(commit.began_at)
            && self.sightings.of(commit.job).all(|sighting| sighting.record.step == sighting.record.began_at);
        let has_result = cx.job.finished || commit.result_hash.is_some();
        was_created_alone && is_new_run && (is_stored || is_on_disk) && has_no_step && !has_result
    }

    /// A coordinator goes on only with the job's own store.
    pub(super) fn check_store(
        &mut self,
        cx: &Context,
        commit: &CommitRecord,
        url: Option<&str>,
        listing: Option<&Listing>,
    ) -> Result<(), Holdup> {
        let ours = url.map(store_name);
        let stored = listing.and_then(|listing| listing.record.as_ref());
        // A store that was mounted or copied elsewhere may be adopted, if nobody else knows it by its old name.
        let is_known_elsewhere = cx.job.job.is_some() || self.answers.values().any(|it| it.job == Some(commit.job));
        let is_adopted =
            stored.is_some_and(|stored| !stored.is_closing && stored.id == commit.id) && !is_known_elsewhere;
        if ours != commit.store && !is_adopted {
            self.is_misconfigured = true;
            let if_moved = ours.as_ref().filter(|_| has_newest_record(listing, commit)).map(|name| {
                format!(". If all of it has been moved here, run `instep store {name} --accept-data-loss`")
            });
            return wait(
                Awaited::StoreFlag,
                format!(
                    "{}; `instep store` then changes the store{}",
                    describe_wrong_store(cx, commit),
                    if_moved.unwrap_or_default(),
                ),
            );
        }
        match (listing, ours) {
            (Some(Listing { highest: None, is_prepared, .. }), Some(name)) if !(commit.is_closing && *is_prepared) => {
                self.lacks_access = true;
                wait(
                    Awaited::StoreContents,
                    format!(
                        "the store {name}, which holds no record of this job: is it mounted? If its contents are lost, run \
                 `instep store {name} --accept-data-loss`"
                    ),
                )
            }
            _ => Ok(()),
        }
    }
}

/// Whether the listed store has `commit` or a later record, and the job has not left it.
fn has_newest_record(listing: Option<&Listing>, commit: &CommitRecord) -> bool {
    let stored = listing.and_then(|listing| listing.record.as_ref());
    stored.is_some_and(|stored| !stored.is_closing && stored.id >= commit.id)
}

fn describe_wrong_store(cx: &Context, commit: &CommitRecord) -> String {
    let flag = commit.store.as_ref().map_or("without --store".into(), |name| format!("with --store {name}"));
    format!(
        "a coordinator with the job's store: the job has {}, and this coordinator was started with {}. Start it {flag}",
        describe_store(commit.store.as_deref()),
        describe_store(cx.config.store.as_deref().map(store_name).as_deref()),
    )
}

fn describe_store(store: Option<&str>) -> String {
    store.map_or("no store".into(), |name| format!("the store {name}"))
}
