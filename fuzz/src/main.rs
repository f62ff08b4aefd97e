//! The target of `crates/mangle` that `TARGET` names. One program for all, since each would take long to link.
#![no_main]

use std::sync::LazyLock;

use instep_mangle::{TARGETS, Target};

static CHOSEN: LazyLock<&Target> = LazyLock::new(|| {
    let name = std::env::var("TARGET").unwrap_or_default();
    let names: Vec<_> = TARGETS.iter().map(|target| target.name).collect();
    TARGETS.iter().find(|target| target.name == name).unwrap_or_else(|| panic!("set TARGET to one of {names:?}"))
});

fn start() {
    // libFuzzer's hook aborts on every panic, even on those of the ledger's database, which are caught and handled.
    drop(std::panic::take_hook());
    let Ok(corpus) = std::env::var("CORPUS") else { return };
    for (number, specimen) in (CHOSEN.specimens)().iter().enumerate() {
        std::fs::write(format!("{corpus}/specimen-{number}"), specimen).expect("a folder for the corpus");
    }
}

libfuzzer_sys::fuzz_target!(init: start(), |input: &[u8]| (CHOSEN.attack)(input));
