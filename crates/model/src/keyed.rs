//! What makes millions of states affordable: parts are shared and hashed once, and machines are run once an input.

use std::fmt::{self, Debug, Write};
use std::hash::{DefaultHasher, Hash, Hasher};
use std::ops::Deref;
use std::sync::{Arc, RwLock};

use rustc_hash::FxHashMap;

fn fingerprint(value: &impl Hash) -> u64 {
    let mut hasher = DefaultHasher::new();
    value.hash(&mut hasher);
    hasher.finish()
}

/// A shared value that is hashed and compared by its fingerprint.
#[derive(Clone, Debug)]
pub struct Keyed<T> {
    value: Arc<T>,
    key: u64,
}

impl<T: Clone + Hash> Keyed<T> {
    pub fn new(value: T) -> Self {
        Self { key: fingerprint(&value), value: Arc::new(value) }
    }

    pub fn edit<R>(&mut self, change: impl FnOnce(&mut T) -> R) -> R {
        let outcome = change(Arc::make_mut(&mut self.value));
        self.key = fingerprint(&self.value);
        outcome
    }
}

/// Structs that only record timings for an operator. Keeping them would tell apart states that behave alike.
///
/// A leader derives the typical step from three `StepTimes` or more, and no search agrees a step after that many.
const TIMINGS: [&str; 2] = ["Trace", "StepTimes"];

/// Hashes `Debug` output, without the [`TIMINGS`].
#[derive(Default)]
struct Text {
    hasher: DefaultHasher,
    /// Inside a struct that is left out, how many braces are open.
    skipping: Option<usize>,
}

impl Write for Text {
    fn write_str(&mut self, text: &str) -> fmt::Result {
        match self.skipping {
            Some(open) => {
                let open = open + text.matches('{').count() - text.matches('}').count();
                self.skipping = Some(open).filter(|open| *open > 0);
            }
            None if TIMINGS.contains(&text) => self.skipping = Some(0),
            None => self.hasher.write(text.as_bytes()),
        }
        Ok(())
    }
}

impl<T: Debug> Keyed<T> {
    /// For a machine, which can't be hashed. Its derived `Debug` shows every field, also those added later.
    pub fn by_debug(value: T) -> Self {
        let mut text = Text::default();
        write!(text, "{value:?}").expect("hashing can't fail");
        Self { key: text.hasher.finish(), value: Arc::new(value) }
    }
}

impl<T: Clone + Default + Hash> Default for Keyed<T> {
    fn default() -> Self {
        Self::new(T::default())
    }
}

impl<T> Deref for Keyed<T> {
    type Target = T;

    fn deref(&self) -> &T {
        &self.value
    }
}

impl<T> Hash for Keyed<T> {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        self.key.hash(hasher);
    }
}

impl<T> PartialEq for Keyed<T> {
    fn eq(&self, other: &Self) -> bool {
        self.key == other.key
    }
}

/// A deterministic machine.
pub trait Machine: Clone + Debug {
    type Input: Hash;
    type Output;

    fn handle(&mut self, input: Self::Input) -> Vec<Self::Output>;
}

type Transition<M> = (Keyed<M>, Arc<[<M as Machine>::Output]>);

/// The transitions seen so far. A machine has far fewer states than the cluster, so nearly all are seen again.
pub struct Memo<M: Machine>(RwLock<FxHashMap<(u64, u64), Transition<M>>>);

impl<M: Machine> Memo<M> {
    pub fn new() -> Self {
        Self(RwLock::default())
    }

    pub fn feed(&self, machine: &mut Keyed<M>, input: M::Input) -> Arc<[M::Output]> {
        let key = (machine.key, fingerprint(&input));
        let known = self.0.read().expect("no holder panics").get(&key).cloned();
        let (next, outputs) = known.unwrap_or_else(|| {
            let mut next = M::clone(machine);
            let outputs = next.handle(input).into();
            let transition = (Keyed::by_debug(next), outputs);
            self.0.write().expect("no holder panics").insert(key, transition.clone());
            transition
        });
        *machine = next;
        outputs
    }
}
