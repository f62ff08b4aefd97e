use super::*;
use crate::coordinator::Page;
use crate::membership::{HostInfo, HostMembers, Proposal};
use crate::{Epoch, JobId};

fn released_job() -> JobState {
    JobState { job: Some(JobId(1)), ..JobState::default() }
}

fn commit() -> Body {
    Body::Commit(Box::new(CommitUpdate { epoch_limit: Epoch(300), ..CommitUpdate::default() }))
}

#[test]
fn an_entry_of_format_4_has_the_bytes_and_hashes_that_759261fb_gives_it() {
    let mut job = released_job();
    let entry = job.entry(commit());
    job.apply(&entry).unwrap();
    assert_eq!((job.head.hash, job.commit.id.hash), (7_059_459_695_714_720_808, 9_323_191_193_715_947_258));
    let bytes = [4, 0, 0, 0, 4, 0, 0, 0, 172, 2, 0, 0, 0, 0, 0];
    assert_eq!(Item::Entry(entry.clone()).to_saved(), bytes);
    assert_eq!(Item::from_saved(&bytes), Some(Item::Entry(entry)));
}

#[test]
fn each_case_gets_its_format() {
    let join = vec![HostMembers { host: HostInfo::default(), members: Vec::new() }];
    let agree = Body::Agree {
        step: Default::default(),
        proposal: None,
        listeners: Vec::new(),
        typical_ms: 0,
        costs: None,
        untested: Default::default(),
    };
    let newer = || Body::Commit(Box::new(CommitUpdate { hash: Some(7), ..CommitUpdate::default() }));
    let rows = [
        (JobState { format: Format::V5, ..released_job() }, Body::Finish, 5),
        (released_job(), Body::Propose(Proposal { join, ..Proposal::default() }), 5),
        (released_job(), agree, 5),
        (JobState::default(), commit(), 4),
        (JobState::default(), newer(), 5),
        (released_job(), Body::Propose(Proposal::default()), 4),
        (released_job(), newer(), 4),
    ];
    for (mut job, body, format) in rows {
        let entry = job.entry(body);
        job.apply(&entry).unwrap();
        let saved = [Item::Entry(entry.clone()), Item::Checkpoint(job.into())].map(|item| item.to_saved()[0]);
        assert_eq!(saved, [format; 2], "{entry:?}");
    }
}

#[test]
fn what_a_dry_run_writes_has_a_later_field_only_if_that_is_set() {
    let claim = |keeps_stop| Body::Term { leader: String::new(), nonce: 0, limits: Default::default(), keeps_stop };
    let forecast = crate::loss::Forecast { job: JobId(1), loss: Default::default() };
    let reserve = tagged::decode(&tagged::encode(&(crate::saved::Manifest::default(), [0u8; 0], false))).unwrap();
    let later = ["keeps_stop", "risks_kept_steps", "kept_steps_at_risk", "kept_of_other", "non_finite", "epoch_ends"];
    for (body, count) in
        [(claim(false), 0), (claim(true), 1), (Body::Forecast(forecast), 0), (Body::Reserve(reserve), 0)]
    {
        let item = Item::Entry(JobState { format: Format::V5, ..released_job() }.entry(body));
        let bytes = item.to_saved();
        let text = String::from_utf8_lossy(&tagged::decompress(&bytes[1..]).unwrap()).into_owned();
        assert_eq!(later.iter().filter(|name| text.contains(*name)).count(), count, "{item:?}");
        assert_eq!(Item::from_saved(&bytes), Some(item));
    }
}

/// What is left of journal/bugs/3601-dry-run-locks-the-last-release-out.md.
#[test]
#[should_panic(expected = "0.2.0 refuses this field")]
fn a_dry_run_that_finds_kept_steps_at_risk_writes_no_later_field() {
    let job = JobState { format: Format::V5, ..released_job() };
    let forecast = crate::loss::Forecast::of_kept_steps(&job.commit, &[Step(5)]);
    let bytes = Item::Entry(job.entry(Body::Forecast(forecast))).to_saved();
    let text = String::from_utf8_lossy(&tagged::decompress(&bytes[1..]).unwrap()).into_owned();
    assert!(!text.contains("kept_steps_at_risk"), "0.2.0 refuses this field");
}

#[test]
fn an_entry_that_lacks_a_later_field_keeps_its_id_and_its_mark() {
    #[derive(Serialize)]
    enum Earlier {
        Entry { parent: crate::AttemptId, body: Body, hash: u64 },
    }
    let earlier = Earlier::Entry { parent: Default::default(), body: Body::Finish, hash: 77 };
    let bytes = [vec![5], tagged::compress(&tagged::encode(&earlier))].concat();
    let page = Page::decode(0, [bytes.clone()], 0).unwrap();
    assert!(matches!(&page.items[..], [Item::Entry(entry)] if entry.id().hash == 77));
    assert_eq!(page.marks, [XxHash3_64::oneshot(&bytes)]);
    assert_ne!(page.marks, [page.items[0].mark()]);
}

#[test]
fn what_format_4_lacks_is_left_out_until_the_migration_and_the_chain_stays_whole() {
    let damaged = std::collections::BTreeSet::from([crate::piece::ObjectName::default()]);
    let update = CommitUpdate { damaged: Some(damaged.clone()), ..CommitUpdate::default() };
    let (mut leader, mut reader) = (released_job(), released_job());
    for body in [Body::Damaged(damaged.clone()), Body::Commit(update.into()), Body::Finish] {
        let entry = leader.entry(body);
        leader.apply(&entry).unwrap();
        let bytes = Item::Entry(entry).to_saved();
        assert_eq!(bytes[0], 4);
        let Some(Item::Entry(read)) = Item::from_saved(&bytes) else { panic!("it can't be read") };
        reader.apply(&read).unwrap();
    }
    assert_eq!((reader.head, reader.commit.id), (leader.head, leader.commit.id));
    assert!(leader.damaged == damaged && reader.damaged.is_empty());
    assert_eq!(Item::from_saved(&Item::Checkpoint(leader.into()).to_saved()), Some(Item::Checkpoint(reader.into())));
}
