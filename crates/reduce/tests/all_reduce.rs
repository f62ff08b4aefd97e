//! Whole fleets against the reference: every type and operation, any number of hosts, any cut, any order of events.

mod common;

use std::sync::Arc;

use bytes::Bytes;
use common::reference::expected;
use common::{ATTEMPT, Event, Fleet, Job, signature};
use fastrand::Rng;
use instep_protocol::tensor::{DType, Op, Signature};
use instep_protocol::{AttemptId, Rank};
use instep_reduce::{Action, BadChunk, ChunkHead, ChunkKind, Exchange, Layout, SHARD_BYTES, Team, Tuning, sum_local};
use proptest::prelude::*;

fn every_kind(members: usize, longest: u64, rng: &mut Rng) -> Vec<Arc<Signature>> {
    let root = Rank(rng.u32(..members as u32));
    let ops = [Op::Mean, Op::SampleMean, Op::Sum, Op::Min, Op::Max, Op::Broadcast(root), Op::Gather];
    let mut kinds: Vec<_> = DType::ALL.iter().flat_map(|&dtype| ops.map(|op| (dtype, op))).collect();
    kinds.extend([(DType::Bf16, Op::RoundedMean), (DType::Bf16, Op::RoundedSampleMean)]);
    rng.shuffle(&mut kinds);
    // Some come twice running, which is summed as one run with padding inside it.
    let repeated = kinds.into_iter().flat_map(|kind| vec![kind; rng.usize(1..=2)]).collect::<Vec<_>>();
    repeated.into_iter().map(|(dtype, op)| signature(dtype, op, rng.u64(..=longest))).collect()
}

fn random_job(hosts: usize, most_workers: usize, longest: u64, rng: &mut Rng) -> Job {
    let workers: Vec<_> = (0..hosts).map(|_| rng.usize(1..=most_workers)).collect();
    Job::new(&workers, every_kind(workers.iter().sum(), longest, rng), rng)
}

fn randomly_cut<'a>(job: &'a Job, direct_up_to: usize, rng: &mut Rng) -> Fleet<'a> {
    let tuning = Tuning {
        direct_up_to,
        radix: job.radix,
        intake: rng.u64(..1000),
        links: rng.u64(1..8),
        window: rng.usize(1..10),
    };
    Fleet::new(job, tuning, 1 << rng.u32(..8), 16 << rng.u32(..10))
}

/// One worker a host, each with one f32 tensor.
fn plain_job(hosts: usize, elements: u64) -> Job {
    Job::new(&vec![1; hosts], vec![signature(DType::F32, Op::Mean, elements)], &mut Rng::with_seed(1))
}

/// Cuts a tensor of 64 KiB among up to four hosts, whatever the default is.
fn small_chunks() -> Tuning {
    Tuning { intake: 64 << 10, links: 1, ..Tuning::default() }
}

fn whole(job: &Job) -> Fleet<'_> {
    Fleet::new(job, Tuning::default(), job.tensors.len(), SHARD_BYTES)
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 64, failure_persistence: None, ..ProptestConfig::default() })]

    #[test]
    fn every_cut_and_order_gives_the_bits_of_the_reference(hosts in 1..14usize, direct_up_to in 0..14usize, seed: u64) {
        let rng = &mut Rng::with_seed(seed);
        let job = random_job(hosts, 10, 70, rng);
        let expected = expected(&job, direct_up_to);
        for _ in 0..3 {
            prop_assert!(randomly_cut(&job, direct_up_to, rng).run(rng) == expected);
        }
    }

    #[test]
    fn so_does_every_grid_with_any_slots_and_zones(hosts in 2..70usize, radix in 2..5usize, zones in 1..5usize, seed: u64) {
        let rng = &mut Rng::with_seed(seed);
        let mut job = Job { radix, zones: vec![Vec::new(); zones], ..random_job(hosts, 2, 12, rng) };
        // Each zone is about a third of the one before.
        (0..hosts).for_each(|host| job.zones[(1..zones).take_while(|_| rng.u8(..3) == 0).count()].push(host));
        job.zones.retain(|zone| !zone.is_empty());
        job.zones.iter_mut().for_each(|zone| rng.shuffle(zone));
        rng.shuffle(&mut job.zones);
        prop_assert!(randomly_cut(&job, 0, rng).run(rng) == expected(&job, 0));
    }

    #[test]
    fn weights_that_no_other_host_knows_give_the_bits_of_the_reference(hosts in 1..14usize, direct_up_to in 0..14usize, seed: u64) {
        let rng = &mut Rng::with_seed(seed);
        let workers: Vec<_> = (0..hosts).map(|_| rng.usize(1..4)).collect();
        let mut job = Job::new(&workers, DType::ALL.map(|dtype| signature(dtype, Op::SampleMean, 40)).into(), rng);
        job.samples = Some(rng.u64(1..100));
        for member in job.hosts.iter_mut().flatten() {
            member.weight = (rng.u64(..) >> rng.u32(20..64)).into();
        }
        // Every element is an ordinary number, since the scale of a partial does change the bits of a subnormal term.
        for input in job.inputs.iter_mut().flatten() {
            *input = (0..input.len()).map(|_| rng.u8(0x3c..0x44) | rng.u8(..) & 0x80).collect();
        }
        prop_assert!(randomly_cut(&job, direct_up_to, rng).run(rng) == expected(&job, direct_up_to));
    }

    #[test]
    fn one_element_that_is_not_finite_is_traced_to_its_member(hosts in 1..14usize, direct_up_to in 0..14usize, seed: u64) {
        let rng = &mut Rng::with_seed(seed);
        let dtype = [DType::F16, DType::Bf16, DType::F32, DType::F64][rng.usize(..4)];
        let op = [Op::Mean, Op::SampleMean, Op::Sum][rng.usize(..3)];
        let mut job = Job::new(&vec![2; hosts], vec![signature(dtype, op, 70); 2], rng);
        let mut bytes = vec![0x3c; 70 * dtype.size()];
        job.inputs.iter_mut().flatten().for_each(|input| *input = bytes.clone().into());
        bytes[rng.usize(..70) * dtype.size()..][..dtype.size()].fill(0xff);
        let culprit = job.hosts[rng.usize(..hosts)][rng.usize(..2)];
        job.inputs[culprit.rank.0 as usize][rng.usize(..2)] = bytes.into();
        let mut fleet = randomly_cut(&job, direct_up_to, rng);
        fleet.run(rng);
        let found = Vec::from_iter(fleet.hosts.iter().flat_map(|host| &host.non_finite).copied());
        let counts = op != Op::SampleMean || culprit.weight.whole_part() > 0;
        prop_assert_eq!(found, Vec::from_iter(counts.then_some(culprit.rank)));
    }

    #[test]
    fn bad_chunks_at_any_moment_are_refused_and_change_nothing(hosts in 2..12usize, direct_up_to in 0..12usize, seed: u64) {
        let rng = &mut Rng::with_seed(seed);
        let job = random_job(hosts, 1, 20, rng);
        let mut fleet = randomly_cut(&job, direct_up_to, rng);
        let mut delivered = Vec::new();
        while !fleet.events.is_empty() {
            let (me, event) = fleet.events.swap_remove(rng.usize(..fleet.events.len()));
            let Event::Chunk(from, head, payload) = &event else { fleet.handle(me, event); continue };
            let (from, head, payload) = (*from, *head, payload.clone());
            let exchange = &mut fleet.hosts[me].exchange;
            let stale = ChunkHead { attempt: AttemptId { hash: 1, ..ATTEMPT }, ..head };
            let junk = Bytes::from(vec![0x55; payload.len()]);
            prop_assert_eq!(exchange.handle_chunk(from, stale, junk.clone()), Err(BadChunk::OtherAttempt));
            prop_assert!(exchange.handle_chunk(me, head, junk.clone()).is_err());
            prop_assert!(exchange.handle_chunk(hosts, head, junk.clone()).is_err());
            let too_high = ChunkHead { level: 2, ..head };
            prop_assert!(exchange.handle_chunk(from, too_high, junk.clone()).is_err());
            fleet.handle(me, event);
            delivered.push((me, from, head, junk));
            let (me, from, head, junk) = delivered[rng.usize(..delivered.len())].clone();
            prop_assert_eq!(fleet.hosts[me].exchange.handle_chunk(from, head, junk), Err(BadChunk::Duplicate));
        }
        prop_assert!(fleet.run(rng) == expected(&job, direct_up_to));
    }
}

#[test]
fn every_fleet_from_1_to_200_hosts_agrees_with_the_reference() {
    for hosts in 1..=200 {
        let rng = &mut Rng::with_seed(hosts as u64);
        let job = random_job(hosts, 2, 12, rng);
        let tuning = Tuning { intake: 16, window: 2, ..Tuning::default() };
        assert!(Fleet::new(&job, tuning, 50, 1024).run(rng) == expected(&job, tuning.direct_up_to), "{hosts} hosts");
    }
}

#[test]
fn tensors_of_several_blocks_agree_with_the_reference() {
    let rng = &mut Rng::with_seed(1);
    let job = Job::new(&[5, 1], every_kind(6, 20_000, rng), rng);
    assert!(whole(&job).run(rng) == expected(&job, 2));
}

#[test]
fn zeros_keep_their_signs_and_halves_are_rounded_once() {
    let f16 = |value: f32| Bytes::copy_from_slice(&half::f16::from_f32(value).to_le_bytes());
    for (op, inputs, result) in [
        (Op::Sum, [-0.0, -0.0, -0.0], -0.0),
        (Op::Min, [0.0, -0.0, 0.0], -0.0),
        (Op::Max, [-0.0, 0.0, -0.0], 0.0),
        (Op::Sum, [2048.0, 1.0, 1.0], 2050.0),
        (Op::Mean, [65504.0, 65504.0, 65504.0], 65504.0),
    ] {
        let rng = &mut Rng::with_seed(1);
        let mut job = Job::new(&[2, 1], vec![signature(DType::F16, op, 1)], rng);
        job.inputs = inputs.iter().map(|&input| vec![f16(input)]).collect();
        assert_eq!(whole(&job).run(rng)[..2], f16(result), "{op} of {inputs:?}");
    }
}

/// Each member's one tensor has these bytes, and each member has `weight` samples.
fn job_of(hosts: &[usize], dtype: DType, op: Op, weight: u64, element: impl Fn(usize) -> Vec<u8>) -> Job {
    let mut job = Job::new(hosts, vec![signature(dtype, op, 1)], &mut Rng::with_seed(1));
    job.hosts.iter_mut().flatten().for_each(|member| member.weight = weight.into());
    job.inputs = (0..job.inputs.len()).map(|rank| vec![element(rank).into()]).collect();
    job
}

#[test]
fn a_mean_of_the_most_extreme_floats_is_finite_and_close() {
    let rng = &mut Rng::with_seed(1);
    for hosts in [&[1][..], &[2], &[1, 1, 1], &[5, 3], &[8; 64], &[7; 73]] {
        for (op, weight) in [1, 3, 8, 1000, (1 << 24) - 1, (1 << 25) - 1, (1 << 40) - 1]
            .map(|weight| (Op::SampleMean, weight))
            .into_iter()
            .chain([(Op::Mean, 1)])
        {
            let mut mean = |dtype, bytes: &[u8]| whole(&job_of(hosts, dtype, op, weight, |_| bytes.to_vec())).run(rng);
            for value in [f32::MIN, f32::MAX, f32::MIN_POSITIVE] {
                let found = f32::from_le_bytes(*mean(DType::F32, &value.to_le_bytes()).first_chunk().unwrap());
                assert!((found / value - 1.0).abs() < 1e-4, "{found} for {value}: {op}, {weight}, {hosts:?}");
            }
            let found = f64::from_le_bytes(*mean(DType::F64, &f64::MIN.to_le_bytes()).first_chunk().unwrap());
            assert!((found / f64::MIN - 1.0).abs() < 1e-14, "{found}: {op}, {weight}, {hosts:?}");
            let least = half::bf16::MIN.to_le_bytes();
            assert_eq!(mean(DType::Bf16, &least)[..2], least, "{op}, {weight}, {hosts:?}");
        }
    }
}

#[test]
fn a_rounded_mean_of_the_most_extreme_floats_is_finite_and_close() {
    let rng = &mut Rng::with_seed(1);
    for hosts in [&[1][..], &[2], &[1, 1, 1], &[5, 3], &[3; 5], &[8; 64], &[7; 73]] {
        for weight in (1..40).chain([1000, (1 << 25) - 1]) {
            for value in [half::bf16::MIN, half::bf16::MAX] {
                let job = job_of(hosts, DType::Bf16, Op::RoundedSampleMean, weight, |_| value.to_le_bytes().into());
                let found = half::bf16::from_le_bytes(*whole(&job).run(rng).first_chunk().unwrap());
                assert!((found.to_f64() / value.to_f64() - 1.0).abs() < 0.01, "{found}: {weight}, {hosts:?}");
            }
        }
    }
}

#[test]
fn rounded_partials_take_half_the_bytes() {
    let [wide, rounded] = [Op::Mean, Op::RoundedMean].map(|op| {
        let rng = &mut Rng::with_seed(1);
        let job = Job::new(&[2; 4], vec![signature(DType::Bf16, op, 1 << 15)], rng);
        let mut fleet = Fleet::new(&job, small_chunks(), 1, SHARD_BYTES);
        fleet.run(rng);
        fleet.hosts[0].sent_bytes
    });
    // Three quarters of the partial and of the result go out.
    assert_eq!([wide, rounded], [3 * (48 << 10), 2 * (48 << 10)]);
}

/// Ranges in which every tensor is a mean are merged in one pass, whichever of the hosts have one worker.
#[test]
fn lone_members_among_others_give_the_bits_of_the_reference() {
    for seed in 0..100 {
        let rng = &mut Rng::with_seed(seed);
        let workers = Vec::from_iter((0..rng.usize(1..14)).map(|_| [1, 1, 1, 2][rng.usize(..4)]));
        let means = DType::ALL.iter().flat_map(|&dtype| [Op::Mean, Op::SampleMean].map(|op| signature(dtype, op, 37)));
        let (job, direct_up_to) = (Job::new(&workers, means.collect(), rng), rng.usize(..14));
        assert!(randomly_cut(&job, direct_up_to, rng).run(rng) == expected(&job, direct_up_to), "seed {seed}");
    }
}

#[test]
fn a_float_sum_that_fits_is_exact_even_if_a_part_of_it_does_not_and_keeps_its_small_terms() {
    let rng = &mut Rng::with_seed(1);
    let of_f32 = |value: f32| u64::from(value.to_bits());
    // The greatest power of two, the sign and infinity.
    let formats = [
        (DType::Bf16, 0x7f00, 1 << 15, 0x7f80),
        (DType::F32, of_f32(2f32.powi(127)), 1 << 31, of_f32(f32::INFINITY)),
        (DType::F64, 2f64.powi(1023).to_bits(), 1 << 63, f64::INFINITY.to_bits()),
    ];
    for (dtype, large, sign, infinity) in formats {
        for (hosts, direct_up_to) in [(&[3][..], 9), (&[2, 1], 9), (&[1; 9], 9), (&[1; 9], 0), (&[3; 9], 0)] {
            let members: usize = hosts.iter().sum();
            let bytes = |elements: [u64; 4]| {
                let all = elements.iter().cycle().take(400);
                Vec::from_iter(all.flat_map(|bits| bits.to_le_bytes().into_iter().take(dtype.size())))
            };
            // Terms that cancel but for one, the least subnormal, a sum that doesn't fit, and one with an infinite term.
            let input = |rank: usize| {
                let cancels = if 2 * rank < members { large } else { large | sign };
                vec![bytes([cancels, 1, large, if rank + 1 == members { infinity | sign } else { large }]).into()]
            };
            let mut job = Job::new(hosts, vec![signature(dtype, Op::Sum, 400)], rng);
            job.inputs = (0..members).map(input).collect();
            let right = bytes([large, members as u64, infinity, infinity | sign]);
            assert!(expected(&job, direct_up_to) == right, "{dtype:?}, {hosts:?}");
            for _ in 0..20 {
                assert!(randomly_cut(&job, direct_up_to, rng).run(rng) == right, "{dtype:?}, {hosts:?}");
            }
        }
    }
}

#[test]
fn sums_of_huge_and_tiny_floats_give_the_bits_of_the_reference_however_they_are_cut() {
    for seed in 0..40 {
        let rng = &mut Rng::with_seed(seed);
        let (hosts, direct_up_to) = (vec![rng.usize(1..4); rng.usize(1..12)], rng.usize(..12));
        let mut job = Job::new(&hosts, vec![signature(DType::F32, Op::Sum, 100); 3], rng);
        for input in job.inputs.iter_mut().flatten() {
            let mut term = |_| (rng.f32() * 2.0 - 1.0) * [f32::MAX, f32::MAX / 4.0, 1e-38][rng.usize(..3)];
            *input = (0..100).flat_map(|index| term(index).to_le_bytes()).collect();
        }
        assert!(randomly_cut(&job, direct_up_to, rng).run(rng) == expected(&job, direct_up_to), "seed {seed}");
    }
}

#[test]
fn an_integer_sum_that_fits_is_exact_even_if_a_part_of_it_does_not() {
    let rng = &mut Rng::with_seed(1);
    let terms = [i64::MIN, i64::MIN, i64::MAX, 1];
    let job = job_of(&[2, 1, 1], DType::I64, Op::Sum, 1, |rank| terms[rank].to_le_bytes().into());
    assert_eq!(whole(&job).run(rng)[..8], i64::MIN.to_le_bytes());
    let terms = [i32::MAX, i32::MAX, i32::MIN, 1];
    let job = job_of(&[2, 1, 1], DType::I32, Op::Sum, 1, |rank| terms[rank].to_le_bytes().into());
    assert_eq!(whole(&job).run(rng)[..4], i32::MAX.to_le_bytes());
}

#[test]
fn an_integer_sum_that_does_not_fit_is_reported_and_finishes_on_no_host() {
    for seed in 0..60 {
        let rng = &mut Rng::with_seed(seed);
        let (dtype, hosts) = ([DType::I32, DType::I64][rng.usize(..2)], vec![2; rng.usize(1..12)]);
        let mut job = Job::new(&hosts, vec![signature(dtype, Op::Sum, 50); 3], rng);
        let (tensor, at, sign) = (rng.usize(..3), rng.usize(..50) * dtype.size(), [0x7f, 0x80][rng.usize(..2)]);
        for inputs in &mut job.inputs {
            let mut bytes = inputs[tensor].to_vec();
            bytes[at + dtype.size() - 1] = sign;
            inputs[tensor] = bytes.into();
        }
        let mut fleet = randomly_cut(&job, rng.usize(..12), rng);
        while !fleet.events.is_empty() {
            let (me, event) = fleet.events.swap_remove(rng.usize(..fleet.events.len()));
            fleet.handle(me, event);
        }
        assert_eq!(Vec::from_iter(fleet.hosts.iter().flat_map(|host| host.overflows.clone())), [tensor]);
        let before = tensor * job.tensors[0].padded_bytes() as usize + at;
        assert!(fleet.hosts.iter().all(|host| host.result.len() <= before), "seed {seed}");
    }
}

#[test]
fn a_round_of_empty_tensors_finishes_with_no_messages() {
    let job = plain_job(3, 0);
    let mut fleet = whole(&job);
    assert!(fleet.run(&mut Rng::with_seed(1)).is_empty());
    assert!(fleet.hosts.iter().all(|host| host.sent_messages == 0));
}

#[test]
fn no_host_sends_much_more_than_twice_the_shard_or_talks_to_everyone() {
    for (hosts, most_peers) in [(32, 31), (61, 15), (200, 16), (1_000, 19)] {
        let job = plain_job(hosts, 1 << 14);
        let mut fleet = Fleet::new(&job, Tuning { intake: 256, ..Tuning::default() }, 1, SHARD_BYTES);
        fleet.run(&mut Rng::with_seed(1));
        for host in &fleet.hosts {
            assert!(host.sent_bytes <= (1 << 16) * 22 / 10, "{} bytes among {hosts}", host.sent_bytes);
            assert!(host.exchange.peers().len() <= most_peers && host.sent_messages <= 2 * most_peers);
        }
    }
}

#[test]
fn at_most_twice_the_gradients_leave_a_zone_and_a_small_zone_overloads_no_host() {
    let fleets: [(&[usize], usize); 5] =
        [(&[10, 11, 11], 25), (&[333, 334, 333], 25), (&[200, 40], 25), (&[100, 7, 30], 30), (&[100, 1, 50, 2, 3], 30)];
    for (sizes, most_tenths) in fleets {
        let (mut job, mut hosts) = (plain_job(sizes.iter().sum(), 36 * 2_160), 0..);
        job.zones = sizes.iter().map(|size| hosts.by_ref().take(*size).collect()).collect();
        let bytes = job.tensors[0].bytes() as usize;
        let shards = if sizes[1] < 10 { 36 } else { 1 };
        let mut fleet = Fleet::new(&job, Tuning { intake: 256, ..Tuning::default() }, 1, bytes as u64 / shards);
        fleet.run(&mut Rng::with_seed(1));
        for zone in &job.zones {
            let exported: usize = zone.iter().map(|host| fleet.hosts[*host].exported_bytes).sum();
            assert!((bytes..=2 * bytes).contains(&exported), "{exported} of {bytes} bytes leave a zone of {sizes:?}");
        }
        let most = fleet.hosts.iter().map(|host| host.sent_bytes).max().unwrap();
        assert!(most <= bytes * most_tenths / 10, "a host of {sizes:?} sends {most} for {bytes} bytes");
    }
}

/// No exact sum can do with less. See journal/grid.md.
#[test]
fn for_each_element_one_partial_and_one_result_cross_for_every_zone_but_one() {
    let kinds =
        [(DType::F32, Op::Mean, 4), (DType::Bf16, Op::Mean, 4), (DType::I32, Op::Sum, 8), (DType::I64, Op::Mean, 16)];
    for ((dtype, op, partial_bytes), zones) in kinds.into_iter().flat_map(|kind| [2, 3, 4].map(|zones| (kind, zones))) {
        let elements = 7 * 12 * 64;
        let mut job = Job::new(&vec![2; 7 * zones], vec![signature(dtype, op, elements)], &mut Rng::with_seed(1));
        let bytes = job.tensors[0].bytes();
        job.inputs.iter_mut().flatten().for_each(|input| *input = vec![1; bytes as usize].into());
        job.zones = (0..zones).map(|zone| (7 * zone..7 * zone + 7).collect()).collect();
        let mut fleet = Fleet::new(&job, Tuning { intake: 256, ..Tuning::default() }, 1, bytes);
        fleet.run(&mut Rng::with_seed(1));
        let exported: usize = fleet.hosts.iter().map(|host| host.exported_bytes).sum();
        assert_eq!(
            exported,
            (zones - 1) * elements as usize * (partial_bytes + dtype.size()),
            "{dtype:?} in {zones} zones"
        );
    }
}

#[test]
fn small_shards_have_one_owner_each_and_hosts_take_turns() {
    let job = plain_job(8, 8 * 4);
    let mut fleet = Fleet::new(&job, Tuning::default(), 1, 16);
    fleet.run(&mut Rng::with_seed(1));
    assert!(fleet.hosts.iter().all(|host| host.sent_messages == 7 + 7));
}

#[test]
fn a_silent_host_is_awaited_by_all_and_nothing_finishes() {
    let job = plain_job(4, 1 << 14);
    let mut fleet = Fleet::new(&job, small_chunks(), job.tensors.len(), SHARD_BYTES);
    while let Some((me, event)) = fleet.events.pop() {
        if me != 2 {
            fleet.handle(me, event);
        }
    }
    assert!(fleet.hosts.iter().all(|host| host.result.is_empty()));
    assert_eq!(fleet.hosts[0].exchange.awaited(), [1, 2, 3]);
    assert!(fleet.hosts[2].exchange.awaited().is_empty());
}

#[test]
fn a_chunk_of_the_wrong_length_is_refused_even_if_it_came_before_its_round() {
    let job = plain_job(2, 1 << 14);
    let mut exchange = Exchange::new(job.team(0, small_chunks()));
    let head = ChunkHead {
        attempt: ATTEMPT,
        round: 0,
        shard: 0,
        level: 0,
        kind: ChunkKind::Partial,
        summary: Default::default(),
    };
    let (short, wrong) = (Bytes::from_static(b"abc"), BadChunk::WrongLength { expected: 1 << 15, got: 3 });
    exchange.handle_chunk(1, head, short.clone()).unwrap();
    exchange.handle_round(0, Arc::new(Layout::new(job.tensors.clone())));
    assert_eq!(exchange.poll_refused(), Some((1, wrong)));
    assert_eq!(exchange.awaited(), [1]);
    assert_eq!(exchange.handle_chunk(1, head, short.clone()), Err(wrong));
    assert_eq!(exchange.handle_chunk(1, ChunkHead { shard: 1, ..head }, short.clone()), Err(BadChunk::NoSuchShard));
    let flood = (1..100).map(|round| exchange.handle_chunk(1, ChunkHead { round, ..head }, short.clone()));
    // For each of the two hosts, a window of the next round and one of a round that was withdrawn.
    assert_eq!(flood.filter(Result::is_ok).count(), 2 * 2 * small_chunks().window);
}

#[test]
fn a_task_of_a_void_attempt_does_not_finish_the_next_one() {
    let job = plain_job(1, 4);
    let layout = Arc::new(Layout::new(job.tensors.clone()));
    let computing = |attempt| {
        let mut exchange = Exchange::new(Team { attempt, ..job.team(0, Tuning::default()) });
        exchange.handle_round(0, layout.clone());
        let Some(Action::SumLocal { range, totals, .. }) = exchange.poll() else {
            panic!("it starts with a local sum")
        };
        exchange.handle_local(0, 0, sum_local(&layout, range, &job.hosts[0], totals, |_, _| &job.inputs[0][0]));
        let Some(Action::Compute(task)) = exchange.poll() else { panic!("one host has only to finish") };
        (exchange, task)
    };
    let ((_, stale), (mut exchange, task)) = (computing(AttemptId::default()), computing(ATTEMPT));
    exchange.handle_done(stale.run());
    assert!(exchange.poll().is_none());
    exchange.handle_done(std::thread::spawn(|| task.run()).join().unwrap());
    assert!(matches!(exchange.poll(), Some(Action::Finished { .. })));
}

#[test]
fn what_a_dead_link_holds_back_is_named_and_a_third_host_can_carry_it() {
    for (hosts, seed) in [3, 7, 32, 61].into_iter().zip(0..) {
        let (job, rng) = (plain_job(hosts, 1 << 14), &mut Rng::with_seed(seed));
        let mut fleet = Fleet::new(&job, Tuning { intake: 256, window: 2, ..Tuning::default() }, 1, 1 << 14);
        let to = rng.usize(..hosts);
        let from = rng.choice(fleet.hosts[to].exchange.peers()).unwrap();
        let (mut held, mut carried) = (Vec::new(), 0);
        while fleet.hosts.iter().any(|host| host.result.len() < 1 << 16) {
            if fleet.events.is_empty() {
                let missing = fleet.hosts[to].exchange.missing().remove(&from).unwrap();
                let (head, payload) = held.remove(held.iter().position(|(head, _)| missing.contains(head)).unwrap());
                let via = fleet.hosts[to].exchange.relay_host(from, carried).unwrap();
                assert!([from, to].iter().all(|end| fleet.hosts[via].exchange.peers().contains(end)));
                fleet.handle(to, Event::Chunk(from, head, payload));
                carried += 1;
                continue;
            }
            match fleet.events.swap_remove(rng.usize(..fleet.events.len())) {
                (me, Event::Chunk(sender, head, payload)) if (sender, me) == (from, to) => held.push((head, payload)),
                (me, event) => fleet.handle(me, event),
            }
        }
        assert!(carried > 0 && fleet.run(rng) == expected(&job, Tuning::default().direct_up_to), "{hosts} hosts");
    }
}

#[test]
fn a_host_of_one_worker_sends_narrow_partials_and_the_bits_are_those_of_the_reference() {
    for dtype in [DType::F16, DType::Bf16, DType::I32, DType::I64] {
        for op in [Op::Sum, Op::Mean] {
            let rng = &mut Rng::with_seed(1);
            let job = Job::new(&[1, 2, 1, 1], vec![signature(dtype, op, (64 << 10) / dtype.size() as u64)], rng);
            let mut fleet = Fleet::new(&job, small_chunks(), 1, SHARD_BYTES);
            assert!(fleet.run(rng) == expected(&job, Tuning::default().direct_up_to));
            // Three quarters go out as partials, and one quarter three times as a result.
            assert_eq!(fleet.hosts[0].sent_bytes, 96 << 10);
            assert!(fleet.hosts[1].sent_bytes >= 144 << 10);
        }
    }
}

#[test]
fn rounds_of_unequal_sizes_give_every_host_as_many_parts() {
    let tensors = [3, 2, 1, 4, 3, 2, 1].map(|parts| signature(DType::F32, Op::Mean, parts * (2 << 10)));
    let job = Job::new(&[1; 8], tensors.into(), &mut Rng::with_seed(1));
    let mut fleet = Fleet::new(&job, small_chunks(), 1, SHARD_BYTES);
    fleet.run(&mut Rng::with_seed(1));
    assert_eq!(Vec::from_iter(fleet.hosts.iter().map(|host| host.sent_messages)), [14 + 2 * 7; 8]);
}
