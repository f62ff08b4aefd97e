//! One target for each place where bytes come from outside. A target takes any input, and panics if instep does, or
//! if it believes what it shouldn't. `fuzz/` runs them under libFuzzer, and `tests/` for a moment with fixed seeds.
#![forbid(unsafe_code)]

mod edit;
mod files;
mod formats;
mod job;
mod records;
#[path = "../../cli/src/export/weights.rs"]
mod weights;
mod wire;

use self::job::Channel;

pub struct Target {
    pub name: &'static str,
    pub attack: fn(&[u8]),
    /// Sound inputs to start from. There are none if the input is a list of edits to something sound.
    pub specimens: fn() -> Vec<Vec<u8>>,
}

pub const TARGETS: &[Target] = &[
    Target { name: "handshake", attack: wire::handshake, specimens: wire::greetings },
    Target { name: "frames", attack: wire::frames, specimens: wire::streams },
    Target { name: "chunks", attack: wire::chunks, specimens: Vec::new },
    Target { name: "messages", attack: wire::messages, specimens: wire::sound_messages },
    Target { name: "to-leader", attack: |input| job::attack(Channel::ToLeader, input), specimens: Vec::new },
    Target { name: "to-host", attack: |input| job::attack(Channel::ToHost, input), specimens: Vec::new },
    Target { name: "socket", attack: |input| job::attack(Channel::Socket, input), specimens: Vec::new },
    Target { name: "queue", attack: |input| job::attack(Channel::Queue, input), specimens: Vec::new },
    Target { name: "saved", attack: |input| job::attack(Channel::Saved, input), specimens: Vec::new },
    Target { name: "delegated", attack: job::attack_delegated, specimens: Vec::new },
    Target { name: "links", attack: wire::links, specimens: wire::link_messages },
    Target { name: "format-4", attack: formats::format_4, specimens: formats::sound_format_4 },
    Target { name: "format-5", attack: formats::format_5, specimens: formats::sound_format_5 },
    Target { name: "segment", attack: files::segment, specimens: Vec::new },
    Target { name: "ledger", attack: files::ledger, specimens: Vec::new },
    Target { name: "slots", attack: records::slots, specimens: Vec::new },
    Target { name: "write-count", attack: records::slots, specimens: records::forged_slots },
    Target { name: "stored-record", attack: records::stored_record, specimens: Vec::new },
    Target { name: "object", attack: records::object, specimens: Vec::new },
    Target { name: "names", attack: records::names, specimens: records::sound_names },
    Target { name: "chunk-reference", attack: records::chunk_reference, specimens: records::chunk_references },
    Target { name: "image", attack: files::image, specimens: files::images },
    Target { name: "state-tree", attack: files::state_tree, specimens: files::state_trees },
    Target { name: "workload", attack: files::workload, specimens: files::workloads },
];

fn block_on<T>(work: impl Future<Output = T>) -> T {
    thread_local! {
        static RUNTIME: tokio::runtime::Runtime =
            tokio::runtime::Builder::new_current_thread().enable_all().build().expect("a runtime");
    }
    RUNTIME.with(|runtime| runtime.block_on(work))
}
