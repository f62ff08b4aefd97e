//! The step and the samples that `status` calls committed belong together.

use std::collections::BTreeMap;

use instep_protocol::local::Finish;
use instep_protocol::message::DecisionKind;
use instep_sim::script::{Setup, ms, secs};

#[test]
fn status_gives_one_number_of_samples_for_each_committed_step() {
    let setup = Setup { coordinators: 2, finish: Finish::Advance, state_bytes: 64, ..Setup::default() };
    Setup { disk_delay: ms(150), cold: true, ..setup }.play(|job| {
        job.start_all();
        job.begin_decision(DecisionKind::Init, false);
        let mut samples = BTreeMap::from([(0, 0)]);
        job.expect_throughout(secs(20), "the samples are those of the committed step", |job| {
            let mut statuses = (0..2).filter_map(|coordinator| job.status_of(coordinator));
            statuses.all(|status| *samples.entry(status.committed.0).or_insert(status.samples) == status.samples)
        });
        assert!(job.snapshot() > Some(0));
    });
}
