//! A disk that has lost its commit record: it counts as away, and the signs of later steps on it are not forgotten.

use instep_protocol::Step;
use instep_sim::script::{Awaited, LedgerBackup, Script, Setup, secs};

/// Host 0 begins the job alone, and hands it over to host 1, which commits ten more steps. After a blackout host 0 is
/// restored to before that, and host 1 has lost its commit record. Returns the ledger that goes with host 0's disk.
fn lose_the_record_of_later_steps(job: &mut Script) -> LedgerBackup {
    job.run_steps(3);
    job.black_out();
    let (ledger, disk) = (job.back_up_ledger(), job.back_up_disk(0));
    job.start_coordinator(0);
    (0..2).for_each(|host| job.start_host(host));
    job.run_until_members(2);
    job.run_steps(10);
    job.black_out();
    job.restore_disk(0, &disk);
    job.damage_disk(1, |disk| (disk.record, disk.promised) = (None, None));
    ledger
}

fn expect_wait(job: &mut Script) {
    job.run_until_it_awaits(Awaited::LaterRecord);
    job.expect_throughout(secs(10), "the leader waits", |job| job.status().recovering);
}

#[test]
fn later_pieces_are_remembered_when_their_host_and_the_leader_have_gone() {
    for is_ledger_lost in [false, true] {
        Setup { hosts: 1, late_hosts: 1, ..Setup::default() }.play(|job| {
            let ledger = lose_the_record_of_later_steps(job);
            job.restore_ledger(if is_ledger_lost { LedgerBackup::EMPTY } else { ledger });
            job.start_coordinator(0);
            job.start_host(1);
            job.run_for(secs(5));
            job.kill_host(1);
            job.start_host(0);
            expect_wait(job);

            job.black_out();
            job.start_coordinator(0);
            job.start_host(0);
            expect_wait(job);
            job.settle_with_operator();
        });
    }
}

#[test]
fn witnesses_that_have_lost_their_records_count_as_away_although_nothing_shows_later_steps() {
    Setup::default().play(|job| {
        job.run_steps(3);
        job.kill_host(2);
        let (ledger, agreed) = (job.back_up_ledger(), job.ledger().agreed);
        job.run_steps(5);
        job.black_out();
        for host in 0..2 {
            job.damage_disk(host, |disk| {
                (disk.record, disk.promised) = (None, None);
                disk.pieces.retain(|key, _| key.step <= Step(agreed.0 + 1));
            });
        }
        job.restore_ledger(ledger);
        job.start_all();
        job.run_until_waiting_for("has lost its commit record");
        job.expect_throughout(secs(10), "the leader waits", |job| job.status().recovering);
        job.settle_with_operator();
    });
}
