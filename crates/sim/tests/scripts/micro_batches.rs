//! Under `micro_batch=`, every member's samples are whole micro-batches. The oracle checks that each is consumed once.

use instep_sim::script::{Script, Setup, secs};

fn has_whole_micro_batches(job: &Script) -> bool {
    let mut ranges = job.ledger().assignment.by_rank.iter().flat_map(|samples| samples.ranges());
    ranges.all(|range| range.start % 4 == 0 && range.end % 4 == 0)
}

#[test]
fn no_resize_or_restart_splits_a_micro_batch() {
    Setup { hosts: 4, store: true, micro_batches: Some((7, 4)), ..Setup::default() }.play(|job| {
        let faults: [fn(&mut Script); 4] =
            [|job| job.kill_host(1), |job| job.start_host(1), Script::black_out, Script::start_all];
        for fault in faults {
            fault(job);
            job.expect_throughout(secs(5), "micro-batches are whole", has_whole_micro_batches);
        }
        job.run_steps(3);
        assert_eq!(job.ledger().assignment.total(), 28);
    });
}
