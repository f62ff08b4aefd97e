//! `instep recover`: what it finds, what it gives up, and that it ends.

use instep_protocol::message::{Answer, DecisionKind};
use instep_protocol::record::Item;
use instep_sim::script::{Request, Script, Setup, ms};

/// Runs the command, and returns what it prints: its report, or why it has failed.
fn recover(job: &mut Script, accept_data_loss: bool) -> Result<String, String> {
    match job.decide(DecisionKind::Recover, accept_data_loss) {
        Answer::Done(report) => Ok(report),
        Answer::Refused(why) => Err(why),
        other => panic!("a command can't end with {other:?}"),
    }
}

#[test]
fn a_command_that_arrives_as_a_term_begins_is_answered() {
    Setup { store: true, ..Setup::default() }.play(|job| {
        job.black_out();
        job.start_coordinator(0);
        let checkpoint = job.intercept("the checkpoint", |request| {
            matches!(request, Request::Append { item: Item::Checkpoint(_), .. })
        });
        job.begin_decision(DecisionKind::Recover, false);
        job.run_for(ms(300));
        job.release(checkpoint);
        assert!(matches!(job.await_decision(), Answer::Done(_)));
        assert!(recover(job, false).is_ok());
        job.settle();
    });
}
