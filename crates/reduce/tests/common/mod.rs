//! A job with random inputs, and a fleet of exchanges that runs it with every event in a random order.

pub mod reference;

use std::sync::Arc;

use bytes::Bytes;
use fastrand::Rng;
use instep_protocol::grid::Grid;
use instep_protocol::tensor::{DType, Op, Signature};
use instep_protocol::{AttemptId, Rank};
use instep_reduce::{
    Action, ChunkHead, Contributor, Exchange, Layout, Task, Team, Totals, Tuning, borrow_local, find_non_finite,
    sum_local,
};

pub const ATTEMPT: AttemptId = AttemptId { index: 7, hash: 0xabc };

pub fn signature(dtype: DType, op: Op, elements: u64) -> Arc<Signature> {
    Arc::new(Signature { name: "t".into(), dtype, op, shape: [elements].into_iter().collect() })
}

pub struct Job {
    pub hosts: Vec<Vec<Contributor>>,
    pub tensors: Vec<Arc<Signature>>,
    /// By rank, then by tensor.
    pub inputs: Vec<Vec<Bytes>>,
    /// The step's samples, if the members have set weights of their own.
    pub samples: Option<u64>,
    /// Each zone's hosts, by slot.
    pub zones: Vec<Vec<usize>>,
    pub radix: usize,
}

impl Job {
    /// `workers` has the size of each host. The inputs are mostly numbers whose sum depends on its order.
    pub fn new(workers: &[usize], tensors: Vec<Arc<Signature>>, rng: &mut Rng) -> Self {
        let members: usize = workers.iter().sum();
        let heaviest = [0, 3, 3, u64::MAX / members as u64][rng.usize(..4)];
        let mut ranks = (0..).map(Rank);
        let mut member = |rank| Contributor { rank, weight: rng.u64(..=heaviest).into() };
        let hosts = workers.iter().map(|&count| ranks.by_ref().take(count).map(&mut member).collect()).collect();
        let mut input = |tensor: &Arc<Signature>| {
            let skew = rng.usize(..8);
            let mut bytes = vec![0; skew];
            for _ in 0..tensor.shape[0] {
                let mut bits = element(tensor.dtype, rng.usize(..members * 2) == 0, rng);
                if tensor.op == Op::Sum {
                    bits = term_of_a_sum_that_fits(tensor.dtype, bits, members);
                }
                bytes.extend_from_slice(&bits.to_le_bytes()[..tensor.dtype.size()]);
            }
            Bytes::from(bytes).slice(skew..)
        };
        let inputs = (0..members).map(|_| tensors.iter().map(&mut input).collect()).collect();
        Self {
            hosts,
            tensors,
            inputs,
            samples: None,
            zones: vec![(0..workers.len()).collect()],
            radix: Tuning::default().radix,
        }
    }

    pub fn team(&self, me: usize, tuning: Tuning) -> Team {
        let weights = self.hosts.iter().flatten().map(|member| member.weight.whole_part());
        let total_weight = self.samples.unwrap_or_else(|| weights.sum());
        let grid = Arc::new(Grid::new(self.zones.clone(), Tuning { radix: self.radix, ..tuning }.shape()));
        Team {
            grid,
            attempt: ATTEMPT,
            hosts: self.hosts.len(),
            me,
            members: self.inputs.len() as u64,
            total_weight,
            tuning,
        }
    }
}

fn element(dtype: DType, odd: bool, rng: &mut Rng) -> u64 {
    let value = match rng.usize(..8) {
        _ if !odd => (rng.f64() - 0.5) * f64::from(1 << rng.u32(..10)),
        0 => f64::INFINITY,
        1 => f64::NEG_INFINITY,
        2 => -0.0,
        3 => -f64::NAN,
        _ => return rng.u64(..),
    };
    match dtype {
        DType::F16 => half::f16::from_f64(value).to_bits().into(),
        DType::Bf16 => half::bf16::from_f64(value).to_bits().into(),
        DType::F32 => (value as f32).to_bits().into(),
        DType::F64 => value.to_bits(),
        DType::I32 | DType::I64 => rng.u64(..),
    }
}

/// An integer sum that doesn't fit has no result, which a test of its own covers.
fn term_of_a_sum_that_fits(dtype: DType, bits: u64, members: usize) -> u64 {
    match dtype {
        DType::I32 => (bits as i32 / members as i32) as u64,
        DType::I64 => (bits as i64 / members as i64) as u64,
        _ => bits,
    }
}

pub enum Event {
    Round,
    Local(u32, u32, Totals),
    Compute(Task),
    Chunk(usize, ChunkHead, Bytes),
}

pub struct Host {
    pub exchange: Exchange,
    /// Every round's result so far, end to end.
    pub result: Vec<u8>,
    /// The tensors whose sums it has found too large, by their index in the job.
    pub overflows: Vec<usize>,
    /// Its members whose parts it has found not to be finite.
    pub non_finite: Vec<Rank>,
    pub sent_messages: usize,
    pub sent_bytes: usize,
    /// Those of them that went to other zones.
    pub exported_bytes: usize,
    peers: Vec<usize>,
    rounds_heard: usize,
    unfinished: usize,
    finished: Vec<(u32, u32)>,
}

pub struct Fleet<'a> {
    job: &'a Job,
    window: usize,
    /// Each round's first tensor, and its layout.
    rounds: Vec<(usize, Arc<Layout>)>,
    pub hosts: Vec<Host>,
    /// What has yet to happen, and on which host.
    pub events: Vec<(usize, Event)>,
}

impl<'a> Fleet<'a> {
    pub fn new(job: &'a Job, tuning: Tuning, tensors_a_round: usize, shard_bytes: u64) -> Self {
        let layout = |tensors: &[_]| Arc::new(Layout::with_shard_bytes(tensors.to_vec(), shard_bytes));
        let rounds: Vec<_> =
            (0..).step_by(tensors_a_round).zip(job.tensors.chunks(tensors_a_round).map(layout)).collect();
        let host = |me| {
            let exchange = Exchange::new(job.team(me, tuning));
            let (peers, result, finished) = (exchange.peers(), Vec::new(), Vec::new());
            Host {
                exchange,
                result,
                overflows: Vec::new(),
                non_finite: Vec::new(),
                sent_messages: 0,
                sent_bytes: 0,
                exported_bytes: 0,
                peers,
                rounds_heard: 0,
                unfinished: 0,
                finished,
            }
        };
        let events = (0..job.hosts.len()).flat_map(|me| rounds.iter().map(move |_| (me, Event::Round))).collect();
        Self { job, window: tuning.window, hosts: (0..job.hosts.len()).map(host).collect(), rounds, events }
    }

    /// Runs to the end, and gives the result that every host must have.
    pub fn run(&mut self, rng: &mut Rng) -> Vec<u8> {
        while !self.events.is_empty() {
            let (me, event) = self.events.swap_remove(rng.usize(..self.events.len()));
            self.handle(me, event);
        }
        let shards =
            (0..).zip(&self.rounds).flat_map(|(round, (_, layout))| (0..layout.shards()).map(move |n| (round, n)));
        let shards: Vec<_> = shards.collect();
        for host in &self.hosts {
            assert_eq!(host.finished, shards);
            assert!(host.exchange.awaited().is_empty());
        }
        assert!(self.hosts.iter().all(|host| host.result == self.hosts[0].result));
        self.hosts[0].result.clone()
    }

    pub fn handle(&mut self, me: usize, event: Event) {
        let host = &mut self.hosts[me];
        match event {
            Event::Round => {
                host.exchange.handle_round(host.rounds_heard as u32, self.rounds[host.rounds_heard].1.clone());
                host.rounds_heard += 1;
            }
            Event::Local(round, shard, totals) => {
                let ((first, layout), members) = (&self.rounds[round as usize], &self.job.hosts[me]);
                let source =
                    |who: usize, tensor: usize| &self.job.inputs[members[who].rank.0 as usize][first + tensor][..];
                let lend = |tensor: usize| self.job.inputs[members[0].rank.0 as usize][first + tensor].clone();
                let borrowed = borrow_local(layout, layout.shard(shard), members, lend);
                let summed = || sum_local(layout, layout.shard(shard), members, totals, source);
                host.exchange.handle_local(round, shard, borrowed.unwrap_or_else(summed));
            }
            Event::Compute(task) => host.exchange.handle_done(task.run()),
            Event::Chunk(from, head, payload) => host.exchange.handle_chunk(from, head, payload).unwrap(),
        }
        while let Some(action) = self.hosts[me].exchange.poll() {
            self.act(me, action);
        }
    }

    fn act(&mut self, me: usize, action: Action) {
        let host = &mut self.hosts[me];
        match action {
            Action::SumLocal { round, shard, range, totals } => {
                host.unfinished += 1;
                assert!(host.unfinished <= self.window);
                assert_eq!(range, self.rounds[round as usize].1.shard(shard));
                self.events.push((me, Event::Local(round, shard, totals)));
            }
            Action::Compute(task) => self.events.push((me, Event::Compute(task))),
            Action::Send { to, head, payload } => {
                assert!(to.iter().all(|to| host.peers.contains(to)));
                host.sent_messages += to.len();
                host.sent_bytes += to.len() * payload.len();
                let zone = self.job.zones.iter().find(|zone| zone.contains(&me)).unwrap();
                host.exported_bytes += to.iter().filter(|to| !zone.contains(to)).count() * payload.len();
                let skewed = Bytes::from([&[0], &payload[..]].concat()).slice(1..);
                self.events.extend(to.into_iter().map(|to| (to, Event::Chunk(me, head, skewed.clone()))));
            }
            Action::Overflow { round, tensor } => host.overflows.push(self.rounds[round as usize].0 + tensor),
            Action::Finished { round, shard, parts, has_non_finite } => {
                if has_non_finite {
                    let ((first, layout), members) = (&self.rounds[round as usize], &self.job.hosts[me]);
                    let source =
                        |who: usize, tensor: usize| &self.job.inputs[members[who].rank.0 as usize][first + tensor][..];
                    let found = find_non_finite(layout, layout.shard(shard), members, source);
                    host.non_finite.extend(found.iter().map(|part| members[part.member].rank));
                }
                host.unfinished -= usize::from(!parts.is_empty());
                host.finished.push((round, shard));
                host.result.extend(parts.concat());
            }
        }
    }
}
