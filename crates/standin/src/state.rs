//! The stand-in's model and optimizer: one pass that digests an update, stirs it into all of the state, and digests that.

use std::cell::{Cell, OnceCell};
use std::hash::{BuildHasher, RandomState};
use std::ops::Range;
use std::time::{Duration, Instant};

use instep_check::digest::{Digest, ROW_BYTES, Row, Rows, mix};
use instep_check::history::{Applied, Record, micros};
use instep_check::recipe::Model;
use instep_worker::{Array, Image, KeptArrays, Replica, Tensor, Update};
use instep_workload::{TensorSpec, Workload};
use memmap2::{Advice, MmapMut};
use multiversion::multiversion;
use rustc_hash::FxHashMap;

use crate::Failure;
use crate::pace::ApplyTime;
use crate::recorder::Recorder;
use crate::training::dtype;

/// The state is never in cache, and the processor doesn't read far enough ahead by itself. See journal/checker.md.
const PREFETCH_BYTES: usize = 4096;

pub struct State {
    /// How many updates were applied, and a hash of them in order.
    head: [[u8; 8]; 2],
    body: MmapMut,
    /// Of the body. It is known after an update, and worked out when needed after a restore.
    digest: OnceCell<u64>,
    /// The tensors in the order of the flat update, with their places in it.
    layout: Vec<(TensorSpec, Range<usize>)>,
    slots: FxHashMap<String, usize>,
    give_way: Duration,
    recorder: Recorder,
    time_in_apply: Cell<Option<ApplyTime>>,
}

impl State {
    pub fn new(workload: &Workload, model: &Model, recorder: Recorder) -> std::io::Result<Self> {
        let body = MmapMut::map_anon((workload.model.state_bytes() as usize).max(1).next_multiple_of(ROW_BYTES))?;
        // Only a hint, which saves most of the page faults where it is taken.
        body.advise(Advice::HugePage).ok();
        let specs = workload.model.specs();
        let layout: Vec<_> = model.layout().into_iter().map(|(tensor, place)| (specs[tensor].clone(), place)).collect();
        // Like a real model, each starts out different, so that a worker that didn't load the job's state stands out.
        let own = RandomState::new().hash_one(());
        Ok(Self {
            head: [0, own].map(u64::to_le_bytes),
            body,
            digest: OnceCell::new(),
            slots: layout.iter().enumerate().map(|(slot, (spec, _))| (spec.name.clone(), slot)).collect(),
            layout,
            give_way: crate::pace::give_way(workload, own),
            recorder,
            time_in_apply: Cell::default(),
        })
    }

    pub fn depth(&self) -> u64 {
        u64::from_le_bytes(self.head[0])
    }

    pub fn digest(&self) -> u64 {
        let body = *self.digest.get_or_init(|| Digest::of(&self.body));
        self.head.iter().fold(body, |hash, word| mix(hash ^ u64::from_le_bytes(*word)))
    }

    /// How long the last `apply` took, if it led to this state and has run since this was last asked.
    pub fn take_time_in_apply(&self) -> Option<ApplyTime> {
        self.time_in_apply.take()
    }

    /// Returns the digest of the update.
    fn absorb(&mut self, tensors: &[Tensor<'_>]) -> u64 {
        let mut pieces = vec![&[][..]; self.layout.len()];
        let mut strays = 0;
        for tensor in tensors {
            let expected = |slot: &&usize| {
                let (spec, place) = &self.layout[**slot];
                (dtype(spec.dtype), &spec.shape[..], place.len())
                    == (tensor.dtype, &tensor.shape[..], tensor.data.len())
            };
            match self.slots.get(tensor.name).filter(expected) {
                Some(&slot) if pieces[slot].is_empty() => pieces[slot] = tensor.data,
                _ => strays += 1,
            }
        }

        let depth = self.depth() + 1;
        let update_rows = self.layout.last().map_or(0, |(_, place)| place.end).div_ceil(ROW_BYTES);
        let body: &mut [Row] = self.body.as_chunks_mut().0;
        let (mut of_update, mut of_body, mut row, body_rows) = (Digest::default(), Digest::default(), 0, body.len());
        let mut rows = Rows::new(|update: &Row| {
            // The rows of state that depend on one row of the update lie together, so memory is read in one sweep.
            let share = &mut body[row * body_rows / update_rows..(row + 1) * body_rows / update_rows];
            of_update.add(update);
            stir(share, update, depth, &mut of_body);
            row += 1;
        });
        for ((_, place), piece) in self.layout.iter().zip(pieces) {
            rows.pad_to(place.start);
            rows.push(piece);
            rows.pad_to(place.end);
        }
        rows.finish();

        // A tensor that has no place must still show.
        let result = of_update.finish().wrapping_add(strays);
        self.head = [depth, mix(u64::from_le_bytes(self.head[1]) ^ result)].map(u64::to_le_bytes);
        self.digest = OnceCell::from(of_body.finish());
        result
    }
}

/// As a gradient moves the moments and they move the weights, each row takes in the one before. Adding and xoring take
/// turns, and don't commute, so every word depends on the order of the steps.
#[multiversion(targets("x86_64+avx2"))]
fn stir(rows: &mut [Row], update: &Row, depth: u64, digest: &mut Digest) {
    #[inline(always)]
    fn pass(row: &mut Row, source: &Row, columns: &mut [u64], combine: impl Fn(u64, u64) -> u64) {
        let lines = row.as_chunks_mut::<64>().0.iter_mut().zip(source.as_chunks::<64>().0);
        for ((line, source), columns) in lines.zip(columns.as_chunks_mut::<8>().0) {
            prefetch(line.as_ptr().wrapping_add(PREFETCH_BYTES));
            let word = |line: &[u8; 64], index: usize| u64::from_le_bytes(line.as_chunks().0[index]);
            let new: [u64; 8] = std::array::from_fn(|index| combine(word(line, index), word(source, index)));
            *columns = std::array::from_fn(|index| columns[index].wrapping_add(new[index]));
            line.copy_from_slice(new.map(u64::to_le_bytes).as_flattened());
        }
    }
    let mut source = update;
    for (turn, row) in (depth..).zip(rows) {
        if turn.is_multiple_of(2) {
            pass(row, source, digest.next_row(), u64::wrapping_add);
        } else {
            pass(row, source, digest.next_row(), |word, source| word ^ source);
        }
        source = row;
    }
}

#[inline(always)]
fn prefetch(_address: *const u8) {
    #[cfg(target_arch = "x86_64")]
    // SAFETY: every x86-64 has the instruction, and it never faults, whatever the address.
    unsafe {
        std::arch::x86_64::_mm_prefetch::<{ std::arch::x86_64::_MM_HINT_T1 }>(_address.cast());
    }
}

impl Replica for State {
    fn view(&self) -> Image<'_> {
        let array = |name, data| Array { name, dtype: "U64", shape: [<[u8]>::len(data) as u64 / 8][..].into(), data };
        Image {
            meta: "{}",
            sharing: "",
            arrays: vec![array("head", self.head.as_flattened()), array("body", &self.body)],
        }
    }

    fn keep_arrays(&self) -> Option<KeptArrays> {
        // They never move.
        Some(Box::new(()))
    }

    fn restore(&mut self, image: &Image<'_>) -> Result<(), Failure> {
        for (name, ours) in [("head", self.head.as_flattened_mut()), ("body", &mut self.body)] {
            let theirs = image.arrays.iter().find(|array| array.name == name && array.data.len() == ours.len());
            ours.copy_from_slice(theirs.ok_or_else(|| format!("the job's state has no `{name}` of our size"))?.data);
        }
        self.digest = OnceCell::new();
        self.time_in_apply.take();
        Ok(self.recorder.write(&Record::Restored { depth: self.depth() })?)
    }

    fn apply(&mut self, update: &Update<'_>) -> Result<(), Failure> {
        let start = Instant::now();
        if !update.replayed && !self.give_way.is_zero() {
            std::thread::sleep(self.give_way);
        }
        let result = self.absorb(&update.tensors);
        let (step, epoch, replayed) = (update.step.0, update.epoch.0, update.replayed);
        let (depth, state, took_us) = (self.depth(), self.digest(), micros(start.elapsed()));
        let applied = Applied { step, epoch, replayed, result, depth, state, took_us };
        self.recorder.write_at(start, &Record::Applied(applied))?;
        self.time_in_apply.set(Some(ApplyTime::since(start)));
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use instep_check::history::{Batch, Birth, Job, Writer};
    use instep_check::recipe;

    use super::*;
    use crate::gradient::Gradient;

    struct Bench {
        workload: Workload,
        model: Model,
        specs: Vec<TensorSpec>,
        gradient: Gradient,
    }

    impl Bench {
        fn new(overrides: &[&str]) -> Self {
            let overrides: Vec<_> = overrides.iter().map(|text| text.to_string()).collect();
            let workload = Workload::parse(include_str!("../../../workloads/calm.toml"), &overrides).unwrap();
            let model = Model::of(&workload);
            Self { specs: workload.model.specs(), gradient: Gradient::new(&model), workload, model }
        }

        fn state(&self) -> State {
            let job = Job {
                model: self.model.clone(),
                compute_us: 0,
                batch: Batch::PerWorker(1),
                finish: Default::default(),
            };
            let birth = Birth { label: String::new(), at_us: 0, job };
            let (writer, _) = Writer::create(&tempfile::tempdir().unwrap().path().join("history"), &birth).unwrap();
            State::new(&self.workload, &self.model, Recorder::new(writer)).unwrap()
        }

        /// Applies a lone worker's gradient.
        fn step(&mut self, state: &mut State, step: u64, gradient: u64) -> u64 {
            self.gradient.generate(gradient);
            let kept = self.specs.iter().enumerate().filter(|(tensor, _)| !self.model.skips(step, *tensor));
            let tensors = kept.map(|(tensor, spec)| Tensor {
                name: &spec.name,
                dtype: dtype(spec.dtype),
                shape: spec.shape[..].into(),
                data: self.gradient.bytes(tensor, spec.elements()),
            });
            state.absorb(&tensors.collect::<Vec<_>>())
        }
    }

    #[test]
    fn the_checker_predicts_what_is_digested_and_a_restore_gives_the_same_state() {
        for ratio in ["0", "0.4", "3", "2.7"] {
            let dtypes = "model.dtypes=['f16','f64','i32','bf16','f32','i64']";
            let mut bench = Bench::new(&[dtypes, "step.skip=0.2", &format!("model.state_ratio={ratio}")]);
            let (mut state, mut joiner) = (bench.state(), bench.state());
            assert_ne!(state.digest(), joiner.digest());
            assert_eq!(bench.step(&mut state, 1, 42), recipe::update_digest(&bench.model, 1, &recipe::sum([42]), 1));
            joiner.restore(&state.view()).unwrap();
            assert_eq!(state.digest(), joiner.digest(), "{ratio}");
        }
    }

    #[test]
    fn nearly_every_word_of_the_state_depends_on_the_order_of_steps() {
        let mut bench = Bench::new(&[]);
        let [one, two] = [[1, 2, 3], [1, 3, 2]].map(|gradients| {
            let mut state = bench.state();
            for (step, gradient) in (1..).zip(gradients) {
                bench.step(&mut state, step, gradient);
            }
            state
        });
        let same = one.body.chunks(8).zip(two.body.chunks(8)).filter(|(one, two)| one == two).count();
        assert!(one.body.len() >= 3 << 22 && same < one.body.len() / 8 / 10, "{same}");
    }
}
