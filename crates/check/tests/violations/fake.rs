//! A runtime that does nothing but write histories: right ones, unless a test bends them.

use std::collections::BTreeMap;
use std::ops::Range;

use instep_check::digest::mix;
use instep_check::history::{self, Applied, Batch, Birth, History, Job, Offer, Ranges, Receipt, Record};
use instep_check::recipe::{self, Model, Term};
use instep_check::{Circumstances, Promise, Verdict};
use instep_workload::{Element, Finish};

pub const BATCH: u64 = 8;
const EVERY_TYPE: [Element; 6] = [Element::F32, Element::Bf16, Element::I32, Element::F64, Element::F16, Element::I64];

#[derive(Clone)]
pub struct Fake {
    pub job: Job,
    pub histories: Vec<History>,
    pub circumstances: Circumstances,
    pub now_us: u64,
    /// Indices of histories, in rank order.
    pub members: Vec<usize>,
    pub epoch: u64,
    /// The last that was agreed.
    pub step: u64,
    pub state: u64,
    pub next: u64,
    pub owed: Ranges,
    /// Each member's open offer.
    pub offers: Vec<Offer>,
    /// Of steps that are agreed, each with the history that it is for.
    pub receipts_due: Vec<(usize, Receipt)>,
    rosters: BTreeMap<u64, Vec<String>>,
}

impl Fake {
    /// A job of this many workers, after two steps.
    pub fn new(workers: usize) -> Self {
        Self::of(workers, &EVERY_TYPE)
    }

    /// The same with a global batch, whose workers submit sums. It has taken no step.
    pub fn additive(workers: usize) -> Self {
        let mut fake = Self::without_workers(&EVERY_TYPE);
        (fake.job.model.is_additive, fake.job.batch) = (true, Batch::Global(BATCH * workers as u64));
        fake.join(workers);
        fake
    }

    /// The same, but its workers end their steps with `advance`.
    pub fn advancing(workers: usize) -> Self {
        let mut fake = Self::new(workers);
        fake.job.finish = Finish::Advance;
        fake.histories.iter_mut().for_each(|history| history.birth.job.finish = Finish::Advance);
        fake
    }

    pub fn of(workers: usize, dtypes: &[Element]) -> Self {
        let mut fake = Self::without_workers(dtypes);
        fake.join(workers).steps(2);
        fake
    }

    fn without_workers(dtypes: &[Element]) -> Self {
        let tensors = dtypes.iter().copied().cycle().zip([3001, 1, 77, 2048, 5, 900, 13]).collect();
        let model = Model { tensors, seed: 1, skip: 0, is_additive: false };
        let job = Job { model, compute_us: 300_000, batch: Batch::PerWorker(BATCH), finish: Finish::Commit };
        let (histories, circumstances, members, owed, offers, receipts_due, rosters) = Default::default();
        Self {
            job,
            histories,
            circumstances,
            now_us: 1,
            members,
            epoch: 0,
            step: 0,
            state: 7,
            next: 0,
            owed,
            offers,
            receipts_due,
            rosters,
        }
    }

    pub fn write(&mut self, history: usize, record: Record) {
        self.now_us += 1;
        self.histories[history].records.push((self.now_us, record));
    }

    pub fn join(&mut self, count: usize) -> &mut Self {
        for index in (self.histories.len()..).take(count) {
            let birth = Birth { label: format!("w{index}"), at_us: self.now_us, job: self.job.clone() };
            self.histories.push(History { birth, records: Vec::new() });
            self.write(index, Record::Joined { worker: format!("id{index}") });
            self.circumstances.faults.insert(format!("w{index}"), Default::default());
            self.members.push(index);
        }
        self.epoch += 1;
        self
    }

    /// Kills a member, with its host. Its samples are owed, and the others' gradients are carried.
    pub fn kill(&mut self, rank: usize) -> &mut Self {
        let member = self.members.remove(rank);
        self.circumstances.stopped.insert(format!("w{member}"));
        self.circumstances.faults.entry(format!("w{member}")).or_default().of_host.push(self.now_us..u64::MAX);
        self.receipts_due.retain(|(history, _)| *history != member);
        if !self.offers.is_empty() {
            self.owed.extend(self.offers.remove(rank).samples);
        }
        self.epoch += 1;
        self
    }

    pub fn offer(&mut self) -> &mut Self {
        self.offers.clear();
        for member in self.members.clone() {
            let samples = vec![if self.owed.is_empty() { self.fresh() } else { self.owed.remove(0) }];
            let gradient = recipe::gradient(&format!("id{member}"), &samples, self.state);
            self.offers.push(Offer {
                step: self.step + 1,
                depth: self.step,
                state: self.state,
                gradient,
                samples,
                kept: Vec::new(),
            });
        }
        self.offer_again()
    }

    pub fn offer_again(&mut self) -> &mut Self {
        for (member, offer) in self.members.clone().into_iter().zip(self.offers.clone()) {
            self.write(member, Record::Offer(offer));
        }
        self
    }

    fn fresh(&mut self) -> Range<u64> {
        self.next += BATCH;
        self.next - BATCH..self.next
    }

    pub fn roster(&self) -> Vec<String> {
        self.members.iter().map(|member| format!("id{member}")).collect()
    }

    pub fn gradients(&self) -> Vec<u64> {
        self.offers.iter().map(|offer| offer.gradient).collect()
    }

    pub fn commit(&mut self) -> &mut Self {
        self.commit_sum_of(self.gradients())
    }

    pub fn commit_sum_of(&mut self, gradients: Vec<impl Into<Term>>) -> &mut Self {
        self.agree_on_sum_of(gradients).deliver_receipts()
    }

    /// Every member applies the step, and none has its receipt yet.
    pub fn agree(&mut self) -> &mut Self {
        self.agree_on_sum_of(self.gradients())
    }

    pub fn agree_on_sum_of(&mut self, gradients: Vec<impl Into<Term>>) -> &mut Self {
        (self.step, self.now_us) = (self.step + 1, self.now_us + 300_000);
        let (step, epoch, members) = (self.step, self.epoch, self.roster());
        let result = recipe::update_digest(&self.job.model, step, &recipe::sum(gradients), members.len());
        let (state, roster) = (mix(self.state ^ result), history::roster_hash(&members));
        self.members.clone().into_iter().for_each(|member| self.write(member, Record::Submitted));
        for (rank, (member, offer)) in (0..).zip(self.members.clone().into_iter().zip(std::mem::take(&mut self.offers)))
        {
            let applied = Applied { step, epoch, replayed: false, result, depth: step, state, took_us: 0 };
            self.write(member, Record::Applied(applied));
            let (samples, next, owed) = ([offer.kept, offer.samples].concat(), self.next, self.owed.clone());
            self.receipts_due.push((member, Receipt { step, epoch, rank, roster, samples, next, owed }));
        }
        self.rosters.insert(epoch, members);
        self.state = state;
        self
    }

    pub fn deliver_receipts(&mut self) -> &mut Self {
        for (member, receipt) in std::mem::take(&mut self.receipts_due) {
            let members = &self.rosters[&receipt.epoch];
            if history::keeps_roster(receipt.rank, members.len()) {
                self.write(member, Record::Roster { epoch: receipt.epoch, members: members.clone() });
            }
            self.write(member, Record::Receipt(receipt));
        }
        self
    }

    /// Starts an epoch at the step where `earlier` stood. Nobody has reloaded yet.
    pub fn give_up_steps_since(&mut self, earlier: &Self) -> &mut Self {
        (self.step, self.state, self.next, self.owed) =
            (earlier.step, earlier.state, earlier.next, earlier.owed.clone());
        self.offers.clear();
        self.epoch += 1;
        self
    }

    pub fn reload(&mut self, history: usize) -> &mut Self {
        self.write(history, Record::Restored { depth: self.step });
        self.receipts_due.retain(|(member, _)| *member != history);
        self
    }

    pub fn steps(&mut self, count: usize) -> &mut Self {
        (0..count).fold(self, |fake, _| fake.offer().commit())
    }

    /// The newest record of this history for which `change` returns something.
    pub fn bend<T>(&mut self, history: usize, change: impl FnMut(&mut Record) -> Option<T>) -> &mut Self {
        self.histories[history].records.iter_mut().rev().map(|(_, record)| record).find_map(change).unwrap();
        self
    }

    pub fn end(&mut self) -> &mut Self {
        self.circumstances.ended_us = Some(self.now_us);
        self.members.clone().into_iter().for_each(|member| self.write(member, Record::Ended { error: None }));
        self
    }

    pub fn verdict(&self) -> Verdict {
        instep_check::check(&self.histories, &self.circumstances)
    }

    #[track_caller]
    pub fn passes(&self) -> Verdict {
        let verdict = self.verdict();
        assert_eq!(verdict.violations, []);
        verdict
    }

    #[track_caller]
    pub fn breaks(&self, promise: Promise, words: &str) {
        let violations = self.verdict().violations;
        assert!(violations.iter().any(|it| it.promise == promise && it.message.contains(words)), "{violations:#?}");
    }
}
