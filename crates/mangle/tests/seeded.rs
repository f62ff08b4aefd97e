//! Every target, on its specimens and on inputs drawn from fixed seeds. `MANGLE_TIMES=100` makes it that much longer.

use fastrand::Rng;
use instep_mangle::TARGETS;

fn draw(rng: &mut Rng, specimens: &[Vec<u8>]) -> Vec<u8> {
    let Some(mut input) = rng.choice(specimens).cloned() else {
        return (0..rng.usize(6..28)).map(|_| rng.u8(..)).collect();
    };
    for _ in 0..rng.usize(1..4) {
        let at = rng.usize(..=input.len());
        let end = input.len().min(at + rng.usize(..3));
        let byte = [rng.u8(..), rng.digit(10) as u8, 0xff][rng.usize(..3)];
        input.splice(at..end, vec![byte; [end - at, rng.usize(..12)][rng.usize(..2)]]);
    }
    input
}

fn withstands(name: &str, inputs: u64) {
    let target = TARGETS.iter().find(|target| target.name == name).unwrap();
    let specimens = (target.specimens)();
    specimens.iter().chain([&Vec::new()]).for_each(|input| (target.attack)(input));
    let times = std::env::var("MANGLE_TIMES").map_or(1, |times| times.parse().unwrap());
    let drawn = (0..inputs * times).map(|seed| draw(&mut Rng::with_seed(seed), &specimens));
    let fatal: Vec<_> = drawn.filter(|input| std::panic::catch_unwind(|| (target.attack)(input)).is_err()).collect();
    assert!(fatal.is_empty(), "{} inputs broke {name}, such as {:?}", fatal.len(), fatal[0]);
}

macro_rules! targets {
    ($($name:ident: $inputs:literal),*) => {
        $(#[test]
        fn $name() {
            withstands(&stringify!($name).replace('_', "-"), $inputs);
        })*

        #[test]
        fn none_is_left_out() {
            assert_eq!([$($inputs),*].len(), TARGETS.len());
        }
    };
}

targets!(
    handshake: 300, frames: 3000, chunks: 2000, messages: 20000, to_leader: 2000, to_host: 2000, socket: 2000,
    queue: 2000, saved: 2000, segment: 300, ledger: 100, image: 20000, workload: 2000, slots: 200,
    write_count: 20, stored_record: 300, object: 1000, names: 300, chunk_reference: 20000,
    format_4: 10000, format_5: 10000, delegated: 1000, links: 5000, state_tree: 20000
);
