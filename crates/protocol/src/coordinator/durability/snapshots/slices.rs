//! The slices of a snapshot that is being taken: which hosts hold each, and how far each is saved.
//!
//! The state moves on with every step, so only a host that copied a slice in time can ever save it. Each slice has
//! several such holders. Without a store they all write it to their disks. With a store one of them puts it there, and
//! the others keep it in memory, to take over if that one fails or is lost.

use std::collections::{BTreeMap, BTreeSet};

use smallvec::SmallVec;

use super::proof::Copied;
use crate::HostId;
use crate::local::SliceHashes;
use crate::message::Sink;
use crate::piece::Replicas;

/// A paced snapshot runs one put at first, and one more for every so many that have ended. So a loss costs a small part of its work.
const PUTS_TO_WIDEN: usize = 4;

/// How far one host has got with a slice.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Copy {
    Awaited,
    InMemory,
    /// It had the slice in an earlier try, which put that in the store. Its disk may still have it.
    Released,
    /// Reported only without a store.
    OnDisk,
    Failed,
}

/// How far a slice is on its way to the store, with the host that writes it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Put {
    Unassigned,
    Running(HostId),
    Written(HostId),
    /// The leader is looking for the object in its own store.
    Sought(HostId),
    Found(HostId),
}

#[derive(Clone, Debug)]
struct Slice {
    /// From the first holder that copied it.
    hashes: Option<SliceHashes>,
    holders: SmallVec<[(HostId, Copy); 3]>,
    /// `None` without a store.
    put: Option<Put>,
    /// The number of the object that its newest put writes. No object is written twice, since a put that was given up
    /// may still land, and its bytes may be wrong by then.
    object: u32,
}

impl Slice {
    fn copy_of(&self, host: HostId) -> Option<Copy> {
        self.holders.iter().find(|(holder, _)| *holder == host).map(|(_, copy)| *copy)
    }

    /// Returns whether the host's copy was in the state `from`.
    fn change_copy(&mut self, host: HostId, from: Copy, to: Copy) -> bool {
        let holder = self.holders.iter_mut().find(|holder| **holder == (host, from));
        holder.map(|(_, copy)| *copy = to).is_some()
    }

    fn is_found(&self) -> bool {
        matches!(self.put, Some(Put::Found(_)))
    }

    /// The host that has put it in the store.
    fn written_by(&self) -> Option<HostId> {
        match self.put? {
            Put::Written(writer) | Put::Sought(writer) | Put::Found(writer) => Some(writer),
            Put::Unassigned | Put::Running(_) => None,
        }
    }

    fn holders_with(&self, wanted: Copy) -> impl Iterator<Item = HostId> {
        self.holders.iter().filter(move |(_, copy)| *copy == wanted).map(|(host, _)| *host)
    }
}

/// Hosts that nothing more is expected from, for now.
pub type Lost = BTreeSet<HostId>;

#[derive(Clone, Debug)]
pub struct Slices {
    slices: Vec<Slice>,
    /// Slice `i` has the same holders as slice `i % parts`.
    parts: usize,
    sink: Sink,
    /// Two holders have copied different bytes for one slice.
    do_copies_differ: bool,
    /// How many puts of this try have succeeded.
    ended_puts: usize,
    /// See [`PUTS_TO_WIDEN`].
    is_paced: bool,
}

impl Slices {
    /// Slice `i` is held by the hosts of entry `i % placed.len()`. With a store, the first of them puts it.
    pub fn new(count: u32, placed: &[Replicas], sink: Sink) -> Self {
        let slice = |(object, hosts): (u32, &Replicas)| Slice {
            hashes: None,
            holders: hosts.iter().map(|host| (*host, Copy::Awaited)).collect(),
            put: hosts.first().filter(|_| sink == Sink::Store).map(|first| Put::Running(*first)),
            object,
        };
        Self {
            slices: (0..count).zip(placed.iter().cycle()).map(slice).collect(),
            parts: placed.len(),
            sink,
            do_copies_differ: false,
            ended_puts: 0,
            is_paced: false,
        }
    }

    /// Takes over what an `earlier` try at the same snapshot has put in the store. The leader looks for that again.
    pub fn resume(&mut self, earlier: &Self) {
        let count = self.count();
        for (slice, old) in self.slices.iter_mut().zip(&earlier.slices) {
            let Some(writer) = old.written_by() else {
                slice.object = old.object.saturating_add(count);
                continue;
            };
            let holders = old.holders_with(Copy::InMemory).chain(old.holders_with(Copy::Released));
            let holders = holders.map(|host| (host, Copy::Released)).collect();
            *slice = Slice { holders, put: Some(Put::Written(writer)), ..*old };
        }
    }

    pub fn is_any_written(&self) -> bool {
        self.slices.iter().any(|slice| slice.written_by().is_some())
    }

    /// Whether the try after this one is to be paced.
    pub fn calls_for_pacing(&self) -> bool {
        self.is_paced || !self.has_ended_a_put()
    }

    pub fn has_ended_a_put(&self) -> bool {
        self.ended_puts > 0
    }

    /// Leaves every put to [`Self::assign`], which orders few at once.
    pub fn pace(&mut self) {
        self.is_paced = true;
        for slice in self.slices.iter_mut().filter(|slice| matches!(slice.put, Some(Put::Running(_)))) {
            slice.put = Some(Put::Unassigned);
        }
    }

    pub fn count(&self) -> u32 {
        self.slices.len() as u32
    }

    /// The slices that a host has yet to copy.
    pub fn awaited_from(&self, host: HostId) -> Vec<u32> {
        let awaited = (0..).zip(&self.slices).filter(|(_, slice)| slice.copy_of(host) == Some(Copy::Awaited));
        awaited.map(|(index, _)| index).collect()
    }

    /// Whether a host has copied some slice, and has not reported it on its disk.
    pub fn are_in_memory_of(&self, host: HostId) -> bool {
        self.slices.iter().any(|slice| slice.copy_of(host) == Some(Copy::InMemory))
    }

    /// The objects that a host has been told to put, and has not answered for.
    pub fn puts_of(&self, host: HostId) -> Vec<u32> {
        self.slices.iter().filter(|slice| slice.put == Some(Put::Running(host))).map(|slice| slice.object).collect()
    }

    /// Returns whether that is news.
    pub fn handle_copied(&mut self, host: HostId, hashes: SliceHashes) -> bool {
        let Some(slice) = self.slices.get_mut(hashes.index as usize) else { return false };
        let is_news = slice.change_copy(host, Copy::Awaited, Copy::InMemory);
        self.do_copies_differ |= is_news && *slice.hashes.get_or_insert(hashes) != hashes;
        is_news
    }

    pub fn handle_not_copied(&mut self, host: HostId, index: u32) {
        if let Some(slice) = self.slices.get_mut(index as usize) {
            slice.change_copy(host, Copy::Awaited, Copy::Failed);
        }
    }

    /// A host has ended the write with this number. Returns whether that was awaited.
    pub fn handle_written(&mut self, host: HostId, number: u32, is_saved: bool) -> bool {
        let Some(slice) = self.of_object(number) else { return false };
        match slice.put {
            None => slice.change_copy(host, Copy::InMemory, if is_saved { Copy::OnDisk } else { Copy::Failed }),
            Some(Put::Running(writer)) if writer == host && slice.hashes.is_some() => {
                slice.put = Some(if is_saved { Put::Written(host) } else { Put::Unassigned });
                self.ended_puts += usize::from(is_saved);
                true
            }
            Some(_) => false,
        }
    }

    fn of_object(&mut self, object: u32) -> Option<&mut Slice> {
        let index = object.checked_rem(self.count())?;
        self.slices.get_mut(index as usize).filter(|slice| slice.object == object)
    }

    /// Returns the written objects that the leader is to look for, unless it is still looking for the last ones.
    ///
    /// The last lookup is for every slice. A snapshot may take minutes, and the store may have lost its first slices since.
    pub fn seek(&mut self) -> Vec<u32> {
        if self.slices.iter().any(|slice| matches!(slice.put, Some(Put::Sought(_)))) {
            return Vec::new();
        }
        let is_written = |slice: &Slice| matches!(slice.put, Some(Put::Written(_)));
        let is_last =
            self.slices.iter().any(is_written) && self.slices.iter().all(|slice| is_written(slice) || slice.is_found());
        let mut objects = Vec::new();
        for slice in self.slices.iter_mut().filter(|slice| is_last || is_written(slice)) {
            if let Some(Put::Written(writer) | Put::Found(writer)) = slice.put {
                slice.put = Some(Put::Sought(writer));
                objects.push(slice.object);
            }
        }
        objects
    }

    /// The leader has looked for an object. Returns the host that said it had written it.
    pub fn handle_sought(&mut self, object: u32, is_found: bool) -> Option<HostId> {
        let slice = self.of_object(object)?;
        let Some(Put::Sought(writer)) = slice.put else { return None };
        slice.put = Some(if is_found { Put::Found(writer) } else { Put::Unassigned });
        Some(writer)
    }

    /// Whether half of the slices have reached the store.
    pub fn is_half_written(&self) -> bool {
        2 * self.slices.iter().filter_map(Slice::written_by).count() >= self.slices.len()
    }

    /// Takes back the first puts that are still running, where a holder that has ended all of its own `can_put`. Returns
    /// the hosts that are behind. A slice moves only once, so a snapshot ends even if its second writer is slow too.
    pub fn relieve_stragglers(&mut self, can_put: impl Fn(HostId) -> bool) -> BTreeSet<HostId> {
        let count = self.count();
        let first_writer = |slice: &Slice| match slice.put {
            Some(Put::Running(writer)) if slice.object < count => Some(writer),
            _ => None,
        };
        let behind: BTreeSet<HostId> = self.slices.iter().filter_map(first_writer).collect();
        for slice in self.slices.iter_mut().filter(|slice| first_writer(slice).is_some()) {
            if slice.holders_with(Copy::InMemory).any(|host| !behind.contains(&host) && can_put(host)) {
                slice.put = Some(Put::Unassigned);
            }
        }
        behind
    }

    /// Takes back the puts that will never end, and gives every slice without a writer to the least busy of its
    /// holders that `can_put`. Returns the new puts by host.
    pub fn assign(&mut self, lost: &Lost, can_put: impl Fn(HostId) -> bool) -> BTreeMap<HostId, Vec<u32>> {
        let mut load: BTreeMap<HostId, usize> = BTreeMap::new();
        for slice in &mut self.slices {
            let Some(Put::Running(writer)) = slice.put else { continue };
            if lost.contains(&writer) || slice.copy_of(writer) == Some(Copy::Failed) {
                slice.put = Some(Put::Unassigned);
            } else {
                *load.entry(writer).or_default() += 1;
            }
        }
        let count = self.count();
        let mut puts: BTreeMap<HostId, Vec<u32>> = BTreeMap::new();
        for slice in self.slices.iter_mut().filter(|slice| slice.put == Some(Put::Unassigned)) {
            if self.is_paced && load.values().sum::<usize>() > self.ended_puts / PUTS_TO_WIDEN {
                break;
            }
            let mut able = Vec::from_iter(slice.holders_with(Copy::InMemory));
            able.retain(|host| !lost.contains(host) && can_put(*host));
            // Among equals they take turns, in case one of them always fails.
            let turn = (slice.object / count + 1) as usize % able.len().max(1);
            able.rotate_left(turn);
            let writer = able.into_iter().min_by_key(|host| load.get(host).copied());
            let Some((writer, object)) = writer.zip(slice.object.checked_add(count)) else { continue };
            (slice.put, slice.object) = (Some(Put::Running(writer)), object);
            *load.entry(writer).or_default() += 1;
            puts.entry(writer).or_default().push(object);
        }
        puts
    }

    /// The holders of a slice that can't be saved any more, if there is one.
    pub fn beyond_saving(&self, lost: &Lost) -> Option<Replicas> {
        let is_usable =
            |host: HostId, slice: &Slice| slice.copy_of(host) != Some(Copy::Failed) && !lost.contains(&host);
        let has_hope = |index: usize, host: HostId| match self.slices[index].put {
            None => self.part(index).all(|slice| is_usable(host, slice)),
            Some(Put::Unassigned | Put::Running(_)) => is_usable(host, &self.slices[index]),
            Some(Put::Written(_) | Put::Sought(_) | Put::Found(_)) => true,
        };
        let holders = |index: usize| self.slices[index].holders.iter().map(|(host, _)| *host);
        let examined = if self.sink == Sink::Disk { self.parts } else { self.slices.len() };
        let index = (0..examined).find(|&index| !holders(index).any(|host| has_hope(index, host)))?;
        Some(holders(index).collect())
    }

    /// The slices that have the same holders as slice `first`.
    fn part(&self, first: usize) -> impl Iterator<Item = &Slice> {
        self.slices.iter().skip(first).step_by(self.parts)
    }

    /// Whether a host or the store is at work on a slice. Such work always ends with an answer.
    pub fn is_writing(&self, lost: &Lost) -> bool {
        self.slices.iter().any(|slice| match slice.put {
            None => slice.holders_with(Copy::InMemory).any(|host| !lost.contains(&host)),
            Some(Put::Running(writer)) => slice.copy_of(writer) == Some(Copy::InMemory) && !lost.contains(&writer),
            Some(Put::Written(_) | Put::Sought(_)) => true,
            Some(Put::Unassigned | Put::Found(_)) => false,
        })
    }

    /// The hosts whose workers have yet to copy something.
    pub fn awaited(&self) -> impl Iterator<Item = HostId> {
        self.slices.iter().flat_map(|slice| slice.holders_with(Copy::Awaited))
    }

    pub fn copied(&self) -> Copied {
        let sum = self.slices.iter().try_fold(0, |sum: u64, slice| Some(sum.wrapping_add(slice.hashes?.blocks)));
        if self.do_copies_differ { Copied::Differently } else { sum.map_or(Copied::Partly, Copied::Wholly) }
    }

    /// One host for each disk that may have a slice of this part. Each try had other holders, so none need have all of it.
    fn holders_of_all_tries(&self, first: usize) -> Replicas {
        let holders =
            self.part(first).flat_map(|it| it.holders_with(Copy::Released).chain(it.holders_with(Copy::InMemory)));
        BTreeMap::from_iter(holders.map(|host| (host.disk, host))).into_values().collect()
    }

    /// Where the slices are, once every one is saved.
    pub fn saved(&self, lost: &Lost) -> Option<Saved> {
        // With a store, the disks are a cache that may or may not have a slice.
        let kept = if self.sink == Sink::Disk { Copy::OnDisk } else { Copy::InMemory };
        let keepers = |first: usize| -> Replicas {
            if self.part(first).any(|slice| slice.holders_with(Copy::Released).next().is_some()) {
                return self.holders_of_all_tries(first);
            }
            let holders = self.slices[first].holders_with(kept);
            holders.filter(|host| self.part(first).all(|slice| slice.copy_of(*host) == Some(kept))).collect()
        };
        let is_saved = match self.sink {
            Sink::Disk => (0..self.parts).all(|part| keepers(part).iter().any(|host| !lost.contains(host))),
            Sink::Store => self.slices.iter().all(Slice::is_found),
        };
        if !is_saved {
            return None;
        }
        let objects = (0..).zip(&self.slices).map(|(index, slice)| (index, slice.object));
        Some(Saved {
            checksums: self.slices.iter().map(|slice| Some(slice.hashes?.checksum)).collect::<Option<_>>()?,
            replicas: (0..self.parts).map(keepers).collect(),
            rewritten: objects.filter(|(index, object)| index != object).collect(),
        })
    }
}

/// The fields of a manifest that say where its slices are.
pub struct Saved {
    pub checksums: Vec<u64>,
    pub replicas: Vec<Replicas>,
    pub rewritten: BTreeMap<u32, u32>,
}
