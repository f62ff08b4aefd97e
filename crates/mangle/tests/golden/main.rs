//! Golden bytes of everything that is saved or sent. After a deliberate change, `make golden` brings them up to date.
//!
//! | file | what it has | how it changes |
//! | --- | --- | --- |
//! | `messages.txt` | the protocol's version, the layout of its types, and the bytes of each message | it is rewritten |
//! | `saved.txt` | the layout of the saved types | it is rewritten |
//! | `format-5.txt` | bytes with every field and variant that format 5 has ever had | lines are only added |
//! | `format-4.txt` | the same, as 759261fb encoded them | never |

mod sampler;

use std::collections::BTreeSet;
use std::fmt::Debug;
use std::path::{Path, PathBuf};

use instep_agent::{Purpose, ToPeer};
use instep_protocol::commit::CommitRecord;
use instep_protocol::format::{Format, Saved};
use instep_protocol::job_state::Item;
use instep_protocol::lineage::Ballot;
use instep_protocol::local::{Introduction, Span, ToAgent, ToWorker};
use instep_protocol::message::{Answer, Greeting, Identity, ToHost, ToLeader};
use instep_protocol::reserve::KeptReserve;
use instep_protocol::tensor::{DType, Op, Signature};
use instep_protocol::{Rank, encode};
use rmpv::Value;
use serde::Serialize;
use serde::de::DeserializeOwned;

use self::sampler::{Sample, samples};

/// The messages of this version of the protocol, and of earlier ones, can't change any more. Raise it with each release.
const RELEASED_PROTOCOL: u16 = 9;

fn path(name: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/golden").join(name)
}

fn read(name: &str) -> String {
    std::fs::read_to_string(path(name)).unwrap()
}

/// Fails unless the file has these lines. Under `make golden` it gets them.
fn expect(name: &str, lines: impl IntoIterator<Item = String>) {
    let (old, new) = (read(name), String::from_iter(lines.into_iter().map(|line| line + "\n")));
    if old == new {
        return;
    }
    let [old_lines, new_lines] = [&old, &new].map(|text| BTreeSet::from_iter(text.lines()));
    let changes = Vec::from_iter(old_lines.symmetric_difference(&new_lines).map(|line| format!("{line:.300}")));
    let is_updating = std::env::var_os("INSTEP_UPDATE_GOLDEN").is_some();
    assert!(is_updating, "{name} differs in {changes:#?}\nhint: if the change is meant, run `make golden`");
    std::fs::write(path(name), new).unwrap();
}

#[derive(Default)]
struct Messages {
    layout: BTreeSet<String>,
    bytes: BTreeSet<String>,
}

impl Messages {
    fn add<T: Serialize + DeserializeOwned>(&mut self) -> &mut Self {
        let mut kinds = BTreeSet::new();
        for Sample { value, layout } in samples::<T>() {
            let kind = layout.last().unwrap().split('(').next().unwrap();
            if kinds.insert(kind.to_owned()) {
                self.bytes.insert(format!("{kind} {}", hex::encode(encode(&value))));
            }
            self.layout.extend(layout.into_iter().filter(|line| !line.ends_with("()")));
        }
        self
    }
}

#[test]
fn messages_change_only_with_the_version_of_the_protocol() {
    let mut all = Messages::default();
    all.add::<Greeting>().add::<Identity>().add::<Answer>().add::<ToLeader>().add::<ToHost>();
    all.add::<Purpose>().add::<ToPeer>().add::<Introduction>().add::<ToAgent>().add::<ToWorker<Span>>();
    let version = format!("protocol {}", instep_net::VERSION);
    let lines = Vec::from_iter([version.clone()].into_iter().chain(all.layout).chain(all.bytes));
    let golden = read("messages.txt");
    let is_frozen = golden.lines().next() == Some(&version) && instep_net::VERSION <= RELEASED_PROTOCOL;
    assert!(
        !is_frozen || golden.lines().eq(&lines),
        "a released message has changed\nhint: raise VERSION in net/src/handshake.rs and worker/src/link.rs, and run `make golden`"
    );
    expect("messages.txt", lines);
}

/// The bytes of one type in a file of saved bytes.
fn saved_bytes(file: &str, name: &str) -> Vec<Vec<u8>> {
    let text = read(file);
    let found = Vec::from_iter(text.lines().filter_map(|line| line.strip_prefix(name)?.strip_prefix(' ')));
    found.into_iter().map(|bytes| hex::decode(bytes).unwrap()).collect()
}

/// For each struct in the value, a copy of the value in which that struct has one more field.
fn with_unknown_field(value: &Value) -> Vec<Value> {
    let mut copies = Vec::new();
    match value {
        Value::Array(items) => {
            for (index, item) in items.iter().enumerate() {
                for changed in with_unknown_field(item) {
                    let mut items = items.clone();
                    items[index] = changed;
                    copies.push(Value::Array(items));
                }
            }
        }
        Value::Map(fields) => {
            copies.push(Value::Map([&fields[..], &[("UNKNOWN".into(), Value::Nil)]].concat()));
            for (index, (_, field)) in fields.iter().enumerate() {
                for changed in with_unknown_field(field) {
                    let mut fields = fields.clone();
                    fields[index].1 = changed;
                    copies.push(Value::Map(fields));
                }
            }
        }
        _ => {}
    }
    copies
}

struct SavedTypes {
    layout: BTreeSet<String>,
    /// The lines of layout that `bytes` has a sample of.
    covered: BTreeSet<String>,
    bytes: Vec<String>,
}

impl SavedTypes {
    fn add<T: Saved + PartialEq + Debug>(&mut self, name: &str) -> &mut Self {
        for bytes in saved_bytes("format-5.txt", name) {
            assert!(
                Format::V5.decode::<T>(&bytes).is_some(),
                "a saved {name} can no longer be read\nhint: protocol/src/format/mod.rs says how a saved type may change"
            );
        }
        for Sample { value, layout } in samples::<T>() {
            let (format, bytes) = Format::V5.encode(&value);
            for newer in with_unknown_field(&rmp_serde::from_slice(&rmp_serde::to_vec_named(&value).unwrap()).unwrap())
            {
                let bytes = lz4_flex::block::compress_prepend_size(&rmp_serde::to_vec(&newer).unwrap());
                assert!(format.decode::<T>(&bytes).is_none(), "a type lacks `#[serde(deny_unknown_fields)]`: {newer}");
            }
            assert_eq!(format.decode(&bytes), Some(value));
            if layout.iter().any(|line| !self.covered.contains(line)) {
                self.bytes.push(format!("{name} {}", hex::encode(bytes)));
            }
            self.covered.extend(layout.clone());
            self.layout.extend(layout);
        }
        self
    }
}

#[test]
fn all_that_format_5_has_ever_held_can_be_read() {
    let lines = |name| Vec::from_iter(read(name).lines().map(String::from));
    let covered = BTreeSet::from_iter(lines("saved.txt"));
    let mut all = SavedTypes { layout: BTreeSet::new(), covered, bytes: lines("format-5.txt") };
    all.add::<Item>("Item")
        .add::<CommitRecord>("CommitRecord")
        .add::<Ballot>("Ballot")
        .add::<KeptReserve>("KeptReserve");
    expect("saved.txt", all.layout);
    expect("format-5.txt", all.bytes);
}

#[test]
fn all_of_format_4_is_read_and_written_as_it_was_released() {
    fn check<T: Saved>(name: &str) {
        let released = saved_bytes("format-4.txt", name);
        assert!(!released.is_empty());
        for bytes in released {
            let value: T = Format::V4.decode(&bytes).unwrap_or_else(|| panic!("a released {name} can't be read"));
            assert_eq!(Format::V4.encode(&value), (Format::V4, bytes));
        }
    }
    check::<Item>("Item");
    check::<CommitRecord>("CommitRecord");
    check::<Ballot>("Ballot");
    check::<KeptReserve>("KeptReserve");
}

/// Signatures lie in the log in the positional encoding, whatever the format. Their enums may only get variants at the end.
#[test]
fn the_signatures_in_a_log_keep_their_bytes() {
    let signature = Signature { name: "w", dtype: DType::F32, op: Op::Broadcast(Rank(7)), shape: [3, 300][..].into() };
    assert_eq!(encode(&signature), [1, b'w', 2, 5, 7, 2, 3, 172, 2]);
    assert_eq!(encode(&[DType::F16, DType::Bf16, DType::F32, DType::F64, DType::I32, DType::I64]), [0, 1, 2, 3, 4, 5]);
    assert_eq!(encode(&[Op::Mean, Op::SampleMean, Op::Sum, Op::Min, Op::Max, Op::Gather]), [0, 1, 2, 3, 4, 6]);
}
