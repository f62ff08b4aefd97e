//! The hashes that members take of a step's result: what they prove, and what follows when they differ.

use instep_protocol::local::Finish;
use instep_sim::script::{Hold, Request, Script, Setup, ms, secs};

/// Members that go on before their steps are committed, with a state that is too large to hash at no cost.
fn advancing(hosts: usize) -> Setup {
    Setup { hosts, store: true, finish: Finish::Advance, state_bytes: 64 << 20, steady: true, ..Setup::default() }
}

/// Returns while the members are computing a step. Neither that nor any later one is saved until the hold is released.
fn hold_the_log(job: &mut Script) -> Hold {
    job.run_steps(5);
    let agreed = job.ledger().agreed;
    job.run_until("a step has begun", |job| job.ledger().agreed > agreed);
    job.run_for(ms(20));
    job.hold(|request| matches!(request, Request::Put { .. }))
}

/// From now on no step is committed until there is a new snapshot.
fn lose_the_snapshot(job: &mut Script) {
    let object = job.ledger().commit.needed().next().expect("there is a snapshot").object;
    job.damage_store(|store| drop(store.objects.remove(&object)));
    job.run_until("the loss is found", |job| job.has_logged("a new snapshot will replace them"));
}

#[test]
fn a_state_that_is_borrowed_at_a_break_is_not_saved_although_commits_wait_for_a_snapshot() {
    for hosts in [1, 6] {
        advancing(hosts).play(|job| {
            let puts = hold_the_log(job);
            (0..hosts).for_each(|host| job.make_leave_with_borrowed_state(host, 0));
            job.run_for(ms(200));
            lose_the_snapshot(job);
            job.release(puts);
            job.run_for(secs(5));
            assert!(job.has_logged("gave up the snapshot"));
        });
    }
}
