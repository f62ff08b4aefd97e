//! What is read from a disk: segments, the embedded ledger, a snapshot's image, and workloads.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::LazyLock;

use instep_protocol::piece::{PieceKey, PieceKind};
use instep_protocol::{Step, encode};
use instep_storage::{Appended, Disk, Ledger};
use instep_worker::{Image, Outline};
use instep_workload::Workload;

use crate::block_on;
use crate::edit::Edit;

const PAGE: usize = 4096;

/// A file's name and its sound contents.
struct Specimen(PathBuf, Vec<u8>);

impl Specimen {
    /// The largest file that `make` leaves in a folder, of those that are not blank.
    fn of(make: impl FnOnce(&Path)) -> Self {
        let dir = tempfile::tempdir().expect("a folder");
        make(dir.path());
        let files = fs::read_dir(dir.path()).expect("a folder").flatten();
        let files = files.map(|file| Self(file.file_name().into(), fs::read(file.path()).expect("a file")));
        files.filter(|file| file.1.iter().any(|byte| *byte != 0)).max_by_key(|file| file.1.len()).expect("a file")
    }

    /// A folder with a copy that is damaged where it isn't blank, and may be cut short.
    fn damaged(&self, input: &[u8]) -> tempfile::TempDir {
        let mut bytes = self.1.clone();
        let mut used: Vec<_> = bytes.chunks_mut(PAGE).filter(|page| **page != [0; PAGE]).collect();
        let pages = used.len();
        for edit in Edit::all(input) {
            let mut page = used[edit.whom % pages].to_vec();
            edit.apply(&mut page);
            used[edit.whom % pages].iter_mut().zip(page).for_each(|(byte, new)| *byte = new);
        }
        if let (_, &[low, high, 0..32]) = input.as_chunks::<6>() {
            bytes.truncate(usize::from(u16::from_le_bytes([low, high])));
        }
        let dir = tempfile::tempdir().expect("a folder");
        fs::write(dir.path().join(&self.0), bytes).expect("room for a file");
        dir
    }
}

fn body(number: u64) -> Vec<u8> {
    vec![number as u8 + 1; 97 * number as usize]
}

/// A damaged segment may lack pieces, but has no other pieces, and no other bytes in them.
pub fn segment(input: &[u8]) {
    fn key(step: u64) -> PieceKey {
        let kind = [PieceKind::Shard, PieceKind::Probe][step as usize % 2];
        PieceKey { step: Step(step), kind, origin: 7, index: 0 }
    }
    static SOUND: LazyLock<Specimen> = LazyLock::new(|| {
        Specimen::of(|dir| {
            let disk = Disk::open(dir).expect("a disk");
            for step in [0, 2, 4, 6] {
                disk.write(&[(key(step), &body(step)), (key(step + 1), &body(step + 1))]).expect("room for a piece");
            }
        })
    });
    let dir = SOUND.damaged(input);
    let disk = Disk::open_read_only(dir.path()).expect("damage is no error");
    assert!(disk.keys().len() == 8 || !input.is_empty());
    for found in disk.keys() {
        assert_eq!(found, key(found.step.0 % 8));
        assert_eq!(disk.read(found).expect("it was verified").as_deref(), Some(&body(found.step.0)[..]));
    }
    assert_eq!(disk.verify().sound, disk.keys());
}

/// A damaged ledger opens, as it was at some time or empty, and takes new entries.
pub fn ledger(input: &[u8]) {
    static SOUND: LazyLock<Specimen> = LazyLock::new(|| {
        Specimen::of(|dir| {
            let ledger = Ledger::embedded(dir).expect("a ledger");
            (0..12).for_each(|at| assert_eq!(block_on(ledger.append(at, &body(at))).expect("room"), Appended::Yes));
        })
    });
    let dir = SOUND.damaged(input);
    let ledger = Ledger::embedded(dir.path()).expect("damage is no error");
    let page = block_on(ledger.read(0)).expect("what opens can be read");
    assert!(page.end() == 12 || !input.is_empty());
    assert_eq!(page.entries, Vec::from_iter((0..page.end()).map(body)));
    assert_eq!(block_on(ledger.append(page.end(), b"next")).expect("room"), Appended::Yes);
}

pub fn image(input: &[u8]) {
    let arrays = Image::parse(input).unwrap_or_default().arrays;
    assert!(arrays.iter().map(|array| array.data.len()).sum::<usize>() <= input.len());
    // An export has only the start of a state, which may be of any size.
    let outlined = Outline::parse(input, u64::MAX).map(|outline| outline.arrays).unwrap_or_default();
    assert!(outlined.iter().flat_map(|array| [array.range.start, array.range.end]).is_sorted());
}

/// Each weight that an export finds in a Python state's tree is another of its arrays.
pub fn state_tree(input: &[u8]) {
    let tree = String::from_utf8_lossy(input);
    crate::weights::has_torch_tensors(&tree);
    for module in [None, Some("."), Some("b")] {
        crate::weights::left_out(&tree, module);
        let weights = crate::weights::find(&tree, module).unwrap_or_default();
        assert!(weights.is_sorted_by(|one, next| one.1 < next.1));
    }
}

pub fn state_trees() -> Vec<Vec<u8>> {
    let tree = r#"{"dict":[["more",{"tuple":[T,{"list":[T,3]}]}],["model",{"dict":[["_orig_mod.a",T],["b._extra_state",[T]],["c",T]]}]]}"#;
    let tree = tree.replace('T', r#"{"array":"torch"}"#);
    assert!(crate::weights::find(&tree, None).is_ok_and(|weights| weights.len() == 2), "the format has changed");
    vec![tree.into_bytes()]
}

pub fn images() -> Vec<Vec<u8>> {
    let header = encode(&("{}", "", vec![("weight", "F32", vec![2u64, 3], 24u64), ("count", "U8", vec![], 1)]));
    let image = [&(header.len() as u64).to_le_bytes()[..], &header, &[1; 64]].concat();
    assert!(Image::parse(&image).is_some_and(|image| image.arrays.len() == 2), "the format has changed");
    vec![image]
}

/// A file, and after each NUL an override. What is accepted can be written, and reads back the same.
pub fn workload(input: &[u8]) {
    let text = String::from_utf8_lossy(input);
    let mut parts = text.split('\0');
    let file = parts.next().unwrap_or_default();
    match Workload::parse(file, &Vec::from_iter(parts.map(str::to_owned))) {
        Ok(workload) => {
            let written = workload.to_toml().expect("what was read can be written");
            assert_eq!(Workload::parse(&written, &[]).expect("our own file"), workload);
            if workload.model.tensors < 1000 {
                assert!(workload.model.specs().iter().all(|spec| spec.bytes() > 0));
            }
        }
        Err(error) => assert!(!error.to_string().is_empty()),
    }
}

pub fn workloads() -> Vec<Vec<u8>> {
    let files = [include_str!("../../../workloads/demo.toml"), include_str!("../../../workloads/soak.toml")];
    files.iter().flat_map(|file| [file.to_string(), format!("{file}\0fault.0.count=2")]).map(Vec::from).collect()
}
