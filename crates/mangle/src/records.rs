//! What is read back of commit records and their data: a disk's slots, a store's files, and etcd's chunk references.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::{Arc, LazyLock};

use bytes::Bytes;
use instep_protocol::commit::CommitRecord;
use instep_protocol::coordinator::{StoreAnswer, StoreRequest};
use instep_protocol::lineage::Ballot;
use instep_protocol::piece::{Location, ObjectName, PIECE_HEADER_BYTES, PieceKey, PieceKind};
use instep_protocol::{Step, Term, decode, encode};
use instep_storage::{ChunkReference, Disk, Error, Store};
use tempfile::TempDir;
use twox_hash::XxHash3_64;

use crate::block_on;
use crate::edit::Edit;
use crate::job::commit_records;

const PAGE: usize = 4096;
/// An envelope starts with five words: magic, the checksum of all that follows it, version, number, the body's length.
const ENVELOPE: usize = 40;

/// Applies edits to the envelope at the start of `bytes`. A forgery then gets the right checksum.
fn damage_envelope(bytes: &mut [u8], edits: impl Iterator<Item = Edit>, forge: bool) {
    let body_len = |bytes: &[u8]| u64::from_le_bytes(bytes.as_chunks().0[4]);
    let mut envelope = bytes[..ENVELOPE + body_len(bytes) as usize].to_vec();
    edits.for_each(|edit| edit.apply(&mut envelope));
    bytes.iter_mut().zip(envelope).for_each(|(byte, new)| *byte = new);
    if forge && let Some(checked) = bytes.get(16..ENVELOPE.saturating_add(body_len(bytes) as usize)) {
        let checksum = XxHash3_64::oneshot(checked);
        bytes[8..16].copy_from_slice(&checksum.to_le_bytes());
    }
}

fn ballot(term: u64) -> Ballot {
    Ballot { term: Term(term), nonce: 77 * term }
}

/// Damaged slots give a record and a promise that were saved, or none, and take the next. Forged ones may give anything,
/// but a write that succeeds must still be the one that is read back.
pub fn slots(input: &[u8]) {
    const NAMES: [&str; 4] = ["record-0", "record-1", "promise-0", "promise-1"];
    static SOUND: LazyLock<[Vec<u8>; 4]> = LazyLock::new(|| {
        let dir = tempfile::tempdir().expect("a folder");
        let disk = Disk::open(dir.path()).expect("a disk");
        for (record, term) in commit_records().iter().zip(1..) {
            disk.save_record(record).and_then(|()| disk.save_promise(ballot(term))).expect("room");
        }
        NAMES.map(|name| fs::read(dir.path().join(name)).expect("a slot")[..2 * PAGE].to_vec())
    });
    let (forge, edits) = input.split_first().map_or((false, input), |(first, rest)| (first % 2 == 1, rest));
    let mut files = SOUND.clone();
    for (copy, index) in files.iter_mut().flat_map(|file| file.chunks_mut(PAGE)).zip(0..) {
        // Half of the edits are for every copy, since the others would stand in for a single damaged one.
        let is_aimed = |edit: &Edit| edit.whom % 16 == index || edit.whom % 16 >= 8;
        damage_envelope(copy, Edit::all(edits).filter(is_aimed), forge);
    }
    let dir = tempfile::tempdir().expect("a folder");
    NAMES.iter().zip(files).for_each(|(name, bytes)| fs::write(dir.path().join(name), bytes).expect("room"));

    let disk = match Disk::open(dir.path()) {
        Err(Error::Version(_)) if forge => return,
        disk => disk.expect("damage is no error"),
    };
    let (saved, last) = (commit_records(), commit_records().len() as u64);
    assert!(!input.is_empty() || (disk.record().as_ref(), disk.promise()) == (saved.last(), Some(ballot(last))));
    assert!(forge || disk.record().is_none_or(|record| saved[saved.len() - 2..].contains(&record)));
    assert!(forge || disk.promise().is_none_or(|promise| [ballot(last - 1), ballot(last)].contains(&promise)));
    let is_saved = disk.save_record(&saved[0]).and_then(|()| disk.save_promise(ballot(99))).is_ok();
    assert!(forge || is_saved);
    if is_saved {
        let disk = Disk::open_read_only(dir.path()).expect("our own slots");
        assert_eq!((disk.record().as_ref(), disk.promise()), (saved.first(), Some(ballot(99))));
    }
}

/// Edits that seldom come by chance: every copy has the highest write count, or the one below.
pub fn forged_slots() -> Vec<Vec<u8>> {
    let set_byte = |at, value| [8, 0, at, 0, 2, value];
    let count = |lowest| (24..32).flat_map(move |at| set_byte(at, if at == 24 { lowest } else { 0xff }));
    [0xff, 0xfe].map(|lowest| [1].into_iter().chain(count(lowest)).collect()).into()
}

/// An empty store in a folder of its own.
struct Scratch {
    dir: TempDir,
    store: Store,
}

impl Scratch {
    fn new() -> Self {
        let dir = tempfile::tempdir().expect("a folder");
        ["records", "data"].iter().for_each(|name| fs::create_dir(dir.path().join(name)).expect("a folder"));
        let store = Store::open(&format!("file://{}", dir.path().display())).expect("a URL");
        Self { dir, store }
    }

    fn answer(&self, request: StoreRequest) -> StoreAnswer {
        block_on(self.store.answer(request))
    }

    /// The only file in a folder, by its path from the store's root.
    fn only_file(&self, folder: &str) -> (PathBuf, Vec<u8>) {
        let file = fs::read_dir(self.dir.path().join(folder)).expect("a folder").flatten().next().expect("a file");
        (Path::new(folder).join(file.file_name()), fs::read(file.path()).expect("a file"))
    }

    fn with_file(path: &Path, bytes: &[u8]) -> Self {
        let scratch = Self::new();
        fs::write(scratch.dir.path().join(path), bytes).expect("room for a file");
        scratch
    }
}

fn newest_record() -> Arc<CommitRecord> {
    commit_records().last().expect("the job has records").clone()
}

static RECORD_FILE: LazyLock<(PathBuf, Vec<u8>)> = LazyLock::new(|| {
    let (scratch, record) = (Scratch::new(), newest_record());
    assert_eq!(scratch.answer(StoreRequest::CreateRecord { sequence: record.id.sequence, record }), StoreAnswer::Done);
    scratch.only_file("records")
});

/// A damaged record in a store is called damaged, and still fills its number. Every piece of a forged one can be located.
pub fn stored_record(input: &[u8]) {
    let (forge, edits) = input.split_first().map_or((false, input), |(first, rest)| (first % 2 == 1, rest));
    let ((path, sound), record) = (&*RECORD_FILE, newest_record());
    let mut bytes = sound.clone();
    damage_envelope(&mut bytes, Edit::all(edits), forge);
    let (scratch, sequence) = (Scratch::with_file(path, &bytes), record.id.sequence);
    match scratch.answer(StoreRequest::GetRecord(sequence)) {
        StoreAnswer::Record(found) => {
            assert!(forge || found == record);
            found.needed().for_each(drop);
            found.position();
        }
        answer => assert!(bytes != *sound && (forge || answer == StoreAnswer::Damaged), "{answer:?}"),
    }
    let expected = if bytes == *sound { StoreAnswer::Done } else { StoreAnswer::Taken };
    assert_eq!(scratch.answer(StoreRequest::CreateRecord { sequence, record }), expected);
}

const PIECES: u32 = 5;

fn body(index: u32) -> Bytes {
    vec![index as u8 + 1; 61 * index as usize].into()
}

fn location(index: u32) -> Location {
    Location {
        key: PieceKey { step: Step(3), kind: PieceKind::Shard, origin: 7, index },
        len: body(index).len() as u64,
        hash: None,
        replicas: Default::default(),
        object: ObjectName { owner: newest_record().owner(), step: Step(3), id: 9, index: 1 },
        offset: (0..index).map(|before| PIECE_HEADER_BYTES + body(before).len() as u64).sum(),
    }
}

static OBJECT_FILE: LazyLock<(PathBuf, Vec<u8>)> = LazyLock::new(|| {
    let (scratch, pieces) = (Scratch::new(), (0..PIECES).map(|index| (location(index).key, body(index))).collect());
    block_on(scratch.store.put(location(0).object, pieces)).expect("room");
    scratch.only_file("data")
});

/// The scrub finds exactly those pieces of a damaged object that a reader can get, and they have the right bytes. A
/// wrong location gives no wrong bytes either.
pub fn object(input: &[u8]) {
    let mut bytes = OBJECT_FILE.1.clone();
    let mut range = encode(&(location(2).offset, location(2).len));
    Edit::all(input).for_each(|edit| edit.apply(if edit.whom % 4 == 0 { &mut range } else { &mut bytes }));
    let scratch = Scratch::with_file(&OBJECT_FILE.0, &bytes);
    let read = |location: &Location| {
        let found = block_on(scratch.store.get(location)).ok().flatten();
        found.inspect(|found| assert_eq!(*found, body(location.key.index))).is_some()
    };
    let readable = (0..PIECES).map(location).filter(read).map(|location| location.key).collect::<Vec<_>>();
    assert!(readable.len() == PIECES as usize || !input.is_empty());
    assert_eq!(scratch.answer(StoreRequest::ReadObject(location(0).object)), StoreAnswer::Pieces(readable));
    if let Ok((offset, len)) = decode(&range) {
        read(&Location { offset, len, ..location(2) });
    }
}

/// A file with any name is listed only if deleting what is listed deletes that very file.
pub fn names(input: &[u8]) {
    let (scratch, name) = (Scratch::new(), String::from_utf8_lossy(input).replace('/', "-"));
    let paths = ["records", "data"].map(|folder| scratch.dir.path().join(folder).join(&name));
    if paths.iter().any(|path| fs::write(path, b"").is_err()) {
        return;
    }
    let listings = (scratch.answer(StoreRequest::ListRecords), scratch.answer(StoreRequest::ListObjects));
    let (StoreAnswer::Records(records), StoreAnswer::Objects(objects)) = listings else { panic!("{listings:?}") };
    let objects = Vec::from_iter(objects.into_keys());
    let is_listed = [!records.is_empty(), !objects.is_empty()];
    assert!(is_listed.contains(&true) || !sound_names().iter().any(|sound| sound == input));
    assert_eq!(scratch.answer(StoreRequest::Delete { records, objects }), StoreAnswer::Done);
    assert_eq!(paths.map(|path| !path.exists()), is_listed);
}

pub fn sound_names() -> Vec<Vec<u8>> {
    let name = |path: &Path| path.file_name().expect("a file").as_encoded_bytes().to_vec();
    vec![name(&RECORD_FILE.0), name(&OBJECT_FILE.0)]
}

/// A ledger entry is never taken for a reference to chunks, and a reference reads back the same.
pub fn chunk_reference(input: &[u8]) {
    let (decoded, made) = (ChunkReference::decode(input), ChunkReference::to(input));
    assert!(decoded.is_none() || made.is_some(), "this entry would go in its slot as it is");
    for reference in decoded.into_iter().chain(made) {
        assert_eq!(ChunkReference::decode(&reference.encode()), Some(reference));
    }
}

pub fn chunk_references() -> Vec<Vec<u8>> {
    vec![ChunkReference::to(&vec![1; 3 << 20]).expect("a large entry").encode()]
}
