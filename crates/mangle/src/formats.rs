//! The decoders of both formats, past the checksums and the compression that would stop most damage before them.

use std::fmt::Debug;

use instep_protocol::commit::CommitRecord;
use instep_protocol::format::{Format, Saved};
use instep_protocol::job_state::Item;
use instep_protocol::lineage::Ballot;
use instep_protocol::reserve::KeptReserve;
use lz4_flex::block::{compress_prepend_size, decompress_size_prepended};

/// Any bytes, as each saved type. What decodes must be saved and read back as the same, in its own format and the newest.
fn decode_as_each(format: Format, bytes: &[u8]) {
    fn check<T: Saved + PartialEq + Debug>(format: Format, bytes: &[u8]) {
        let Some(value) = format.decode::<T>(bytes) else { return };
        for format in [format, Format::NEWEST] {
            assert_eq!(format.decode::<T>(&format.encode(&value).1).as_ref(), Some(&value));
        }
    }
    for check in [check::<Item>, check::<CommitRecord>, check::<Ballot>, check::<KeptReserve>] {
        check(format, bytes);
    }
    if let Some(item) = Item::from_saved(&[&[format as u8], bytes].concat()) {
        assert!(Item::from_saved(&item.to_saved()).is_some());
    }
}

pub fn format_4(input: &[u8]) {
    decode_as_each(Format::V4, input);
}

/// The input is taken both as it is saved and as it is before compression.
pub fn format_5(input: &[u8]) {
    decode_as_each(Format::V5, input);
    decode_as_each(Format::V5, &compress_prepend_size(input));
}

/// The golden bytes have every field and variant.
fn golden(file: &str) -> Vec<Vec<u8>> {
    file.lines().map(|line| hex::decode(line.rsplit(' ').next().expect("a line")).expect("hex")).collect()
}

pub fn sound_format_4() -> Vec<Vec<u8>> {
    golden(include_str!("../tests/golden/format-4.txt"))
}

pub fn sound_format_5() -> Vec<Vec<u8>> {
    let saved = golden(include_str!("../tests/golden/format-5.txt")).into_iter();
    saved.flat_map(|bytes| [decompress_size_prepended(&bytes).expect("a sound block"), bytes]).collect()
}
