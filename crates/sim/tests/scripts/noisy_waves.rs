//! A wide fleet on noisy machines loses many hosts at once, among them delegates.

use std::time::Duration;

use fastrand::Rng;
use instep_protocol::delegation::Grouping;
use instep_protocol::local::Finish;
use instep_sim::script::{Ongoing, Script, Setup, ms};

const HOSTS: usize = 224;
const LOST: usize = 67;

/// Machines that stand still now and then. One host in eight does so often, and for up to `longest` ms.
struct Noise {
    rng: Rng,
    longest: u64,
    /// For each host and then the leader, its pause and when that ends.
    pauses: Vec<Option<(Ongoing, Duration)>>,
}

impl Noise {
    fn run_for_ten_ms(&mut self, job: &mut Script) {
        for (machine, pause) in self.pauses.iter_mut().enumerate() {
            if let Some((fault, _)) = pause.take_if(|(_, end)| *end <= job.now()) {
                job.end(fault);
            }
            let (odds, longest) = match machine {
                HOSTS => (4, 60),
                host if host % 8 == 3 => (60, self.longest),
                _ => (200, self.longest / 4),
            };
            if pause.is_none() && (machine == HOSTS || job.is_running(machine)) && self.rng.u32(..odds) == 0 {
                let fault = if machine == HOSTS { job.pause_coordinator(0) } else { job.pause_host(machine) };
                *pause = Some((fault, job.now() + ms(self.rng.u64(..longest))));
            }
        }
        job.run_for(ms(10));
    }
}

/// All of the lost hosts must be removed within `limit`, and no other host.
fn lose_a_wave(delegates: usize, longest: u64, seed: u64, limit: Duration) {
    let fleet = Setup { hosts: HOSTS, store: true, finish: Finish::Advance, compute: ms(300), ..Setup::default() };
    Setup { grouping: Grouping::default(), steady: true, fixed_pace: true, timings: 1, ..fleet }.play(|job| {
        job.run_until("all have delegates", |job| (0..HOSTS).rev().all(|host| job.delegate_of(host).is_some()));
        job.run_steps(3);
        let mut noise = Noise { rng: Rng::with_seed(seed), longest, pauses: vec![None; HOSTS + 1] };
        (0..200).for_each(|_| noise.run_for_ten_ms(job));
        let mut hosts = Vec::from_iter(0..HOSTS);
        noise.rng.shuffle(&mut hosts);
        let (heads, rest): (Vec<usize>, Vec<usize>) = hosts.iter().partition(|it| job.delegate_of(**it) == Some(**it));
        let lost = Vec::from_iter(heads.into_iter().take(delegates).chain(rest).take(LOST));
        for host in &lost {
            noise.pauses[*host].take().into_iter().for_each(|(fault, _)| job.end(fault));
            job.power_off_host(*host);
        }
        let (began, disks) = (job.now(), Vec::from_iter(lost.iter().map(|host| job.disk_id(*host))));
        let left =
            |job: &Script| job.ledger().membership.hosts.iter().filter(|it| disks.contains(&it.host.id.disk)).count();
        let mut removed = None;
        while removed.is_none_or(|at| job.now() < at + ms(1_500)) {
            noise.run_for_ten_ms(job);
            removed = removed.or((left(job) == 0).then(|| job.now()));
            assert_eq!(job.ledger().membership.len() - left(job), HOSTS - LOST, "a healthy host is removed");
            assert!(removed.is_some() || job.now() <= began + limit, "the lost hosts are still waited for");
        }
    });
}

#[test]
fn a_wave_that_takes_delegates_too_is_removed_within_a_second_and_a_half() {
    lose_a_wave(3, 300, 3, ms(1_500));
}

#[test]
fn on_machines_that_stand_still_for_longer_it_takes_two_seconds_at_most() {
    lose_a_wave(2, 400, 1, ms(2_000));
}
