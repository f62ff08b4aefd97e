//! A state whose arrays are cut among the processes of a group, read as if each process had all of it.
//!
//! Each cut array has room for all its bytes in memory that the processes share. That room is what a replica's view
//! shows, and only the bytes that must be read there are ever written to it. Every process must make the same calls.
//!
//! | a block of the state has | who hashes it |
//! | --- | --- |
//! | only one process's rows | that process, where they lie |
//! | rows and other bytes, or the rows of several | the owner of the first of those rows, once all have written theirs |
//! | no rows | every process, since each has a copy |
//!
//! In the second case, an accelerator sends only the sums of each whole KiB of its rows, which are a sixteenth as large.

use std::ops::Range;
use std::sync::atomic::{AtomicU64, Ordering};

use instep_hash::Xxh3;
use instep_hash::rounds::{self, ROUND_BYTES, Sums};
use instep_protocol::audit::BLOCK_BYTES;
use instep_protocol::saved::part_hash;
use instep_protocol::{decode, encode};

use crate::group::Group;
use crate::shm::Mapping;
use crate::{Error, UserError, parallel};

const ROUNDS: usize = BLOCK_BYTES as usize / ROUND_BYTES;
/// If more was fetched, the shared memory is given back before the state changes.
const MOST_KEPT_BYTES: u64 = 16 << 20;

/// The group, as one of its processes sees it.
pub trait Processes: Sync {
    fn process(&self) -> usize;
    /// Returns once all have called it, with their values in their order.
    fn exchange(&self, label: &str, mine: &[u8]) -> Result<Vec<Vec<u8>>, Error>;
    /// Writable memory that all of them map.
    fn mirror(&self) -> &Mapping;
}

impl Processes for Group {
    fn process(&self) -> usize {
        self.process()
    }

    fn exchange(&self, label: &str, mine: &[u8]) -> Result<Vec<Vec<u8>>, Error> {
        self.exchange(label, mine)
    }

    fn mirror(&self) -> &Mapping {
        self.mirror()
    }
}

/// What one process has of the state. `fetch` and `hash_in_place` are as in [`crate::Replica`].
pub trait OwnBytes {
    /// This process's rows of the array with this index.
    fn bytes(&self, array: usize) -> &[u8];
    fn fetch(&self, parts: &[&[u8]]) -> Result<(), UserError>;
    /// `blocks` has the number of each block that the parts make up.
    fn hash_in_place(&self, blocks: &[u64], parts: &[&[u8]]) -> Result<Option<u64>, UserError>;
    fn is_on_device(&self, part: &[u8]) -> bool;
    /// The [`Sums`] of each round of these parts, which are on a device. `blocks` has the number of each part's block.
    fn sums_of_rounds(&self, blocks: &[u64], parts: &[&[u8]]) -> Result<Vec<u8>, UserError>;
}

struct Cut {
    array: usize,
    /// In the shared memory.
    room: Range<u64>,
    /// Where this process's rows begin in the shared memory.
    own_start: u64,
}

pub struct Rows<'g> {
    group: &'g dyn Processes,
    cuts: Vec<Cut>,
    fetched_bytes: AtomicU64,
}

/// Some of this process's rows, and their place in the shared memory.
struct OwnPart<'a> {
    bytes: &'a [u8],
    place: u64,
}

impl<'a> OwnPart<'a> {
    fn range(&self) -> Range<u64> {
        self.place..self.place + self.bytes.len() as u64
    }

    /// Its bytes before, in and after its whole rounds, if it begins this far into a block. The block's last round is
    /// summed differently, and is not among those.
    fn cut_at_rounds(&self, offset: usize) -> [Self; 3] {
        let len = self.bytes.len();
        let start = (offset.next_multiple_of(ROUND_BYTES) - offset).min(len);
        let end = (((offset + len) / ROUND_BYTES).min(ROUNDS - 1) * ROUND_BYTES).saturating_sub(offset).max(start);
        [0..start, start..end, end..len].map(|it| Self { place: self.place + it.start as u64, bytes: &self.bytes[it] })
    }
}

struct Block<'a> {
    number: u64,
    parts: Vec<&'a [u8]>,
}

impl<'g> Rows<'g> {
    pub fn new(group: &'g dyn Processes) -> Self {
        Self { group, cuts: Vec::new(), fetched_bytes: AtomicU64::new(0) }
    }

    /// Forgets the arrays, which are to be added anew.
    pub fn clear(&mut self) {
        self.cuts.clear();
    }

    /// Adds a cut array. Arrays are added in the order of their indices, and the processes' rows must tile each.
    pub fn add(&mut self, array: usize, whole_bytes: u64, own_start: u64) -> Result<(), Error> {
        let start = self.end();
        if self.group.mirror().get(0, 2 * (start + whole_bytes)).is_none() {
            return Err(Error::System("the state is larger than the memory that a group's processes can share".into()));
        }
        self.cuts.push(Cut { array, room: start..start + whole_bytes, own_start: start + own_start });
        Ok(())
    }

    fn end(&self) -> u64 {
        self.cuts.last().map_or(0, |cut| cut.room.end)
    }

    /// Where the sums of the round at this place lie, after all arrays.
    fn place_of_sums(&self, place: u64) -> u64 {
        self.end() + place / ROUND_BYTES as u64 * size_of::<Sums>() as u64
    }

    /// The bytes that the view shows for an array, if it is cut.
    pub fn room(&self, array: usize) -> Option<&'g [u8]> {
        let Cut { room, .. } = &self.cuts[self.cuts.binary_search_by_key(&array, |cut| cut.array).ok()?];
        self.group.mirror().get(room.start, room.end - room.start)
    }

    /// Where a part of the view lies in the shared memory, unless it is of no cut array.
    fn place_of(&self, part: &[u8]) -> Option<u64> {
        let place = part.as_ptr().addr().checked_sub(self.group.mirror().base().addr().get())? as u64;
        (place < self.end()).then_some(place)
    }

    fn own_part<'a>(&self, own: &'a impl OwnBytes, part: &[u8]) -> Option<OwnPart<'a>> {
        let place = self.place_of(part)?;
        let cut = &self.cuts[self.cuts.partition_point(|cut| cut.room.end <= place)];
        let rows = own.bytes(cut.array);
        let start = place.max(cut.own_start);
        let end = (place + part.len() as u64).min(cut.own_start + rows.len() as u64);
        let bytes = (start < end).then(|| &rows[(start - cut.own_start) as usize..(end - cut.own_start) as usize])?;
        Some(OwnPart { bytes, place: start })
    }

    /// What this process has of these parts of the view, each with its offset in them, counted end to end. Bytes of which
    /// each has a copy are the first one's.
    pub fn own_parts<'a>(&self, own: &'a impl OwnBytes, parts: &[&'a [u8]]) -> Vec<(u64, &'a [u8])> {
        let own = |(offset, part): (usize, &'a [u8])| match self.place_of(part) {
            Some(place) => self.own_part(own, part).map(|rows| (offset as u64 + rows.place - place, rows.bytes)),
            None => (self.group.process() == 0).then_some((offset as u64, part)),
        };
        with_offsets(parts).filter_map(own).collect()
    }

    /// Makes these parts of the view readable in every process.
    pub fn fetch(&self, own: &impl OwnBytes, parts: &[&[u8]]) -> Result<(), UserError> {
        let (cut, copies): (Vec<&[u8]>, Vec<&[u8]>) = parts.iter().partition(|part| self.place_of(part).is_some());
        self.fetched_bytes.fetch_add(cut.iter().map(|part| part.len() as u64).sum(), Ordering::Relaxed);
        if cut.is_empty() {
            return own.fetch(&copies);
        }
        self.share(own, Vec::from_iter(cut.iter().filter_map(|part| self.own_part(own, part))), &copies)?;
        self.group.exchange("reading the state", &[])?;
        Ok(())
    }

    /// Writes rows to the shared memory. It also fetches `copies`.
    fn share(&self, own: &impl OwnBytes, rows: Vec<OwnPart<'_>>, copies: &[&[u8]]) -> Result<(), UserError> {
        own.fetch(&Vec::from_iter(rows.iter().map(|part| part.bytes).chain(copies.iter().copied())))?;
        let bytes = rows.iter().map(|part| part.bytes.len()).sum();
        let write = |OwnPart { bytes, place }: OwnPart<'_>| {
            // SAFETY: only this process writes these bytes. If they have been read since the state last changed, they
            // get the values that they have.
            unsafe { self.group.mirror().get_mut(place, bytes.len() as u64) }.copy_from_slice(bytes);
        };
        parallel::combine(bytes, rows.into_iter(), write, |(), ()| ());
        Ok(())
    }

    /// Writes the sums of whole rounds to the shared memory, and waits until the others have written all that they share.
    /// Returns the places of which any process has given the sums, in order.
    fn share_sums(&self, own: &impl OwnBytes, rounds: &[(u64, OwnPart<'_>)]) -> Result<Vec<Range<u64>>, UserError> {
        let (blocks, parts): (Vec<_>, Vec<_>) = rounds.iter().map(|(block, part)| (*block, part.bytes)).unzip();
        let all_sums = if rounds.is_empty() { Vec::new() } else { own.sums_of_rounds(&blocks, &parts)? };
        let mut rest = &all_sums[..];
        for (_, part) in rounds {
            let len = part.bytes.len() / ROUND_BYTES * size_of::<Sums>();
            let sums = rest.split_off(..len).ok_or("the device has given too few sums")?;
            // SAFETY: only this process has these rounds, and the others read their sums only after the exchange.
            unsafe { self.group.mirror().get_mut(self.place_of_sums(part.place), len as u64) }.copy_from_slice(sums);
        }
        let places = Vec::from_iter(rounds.iter().map(|(_, part)| part.range()));
        let mut summed: Vec<Range<u64>> = Vec::new();
        for theirs in self.group.exchange("sharing the state's blocks", &encode(&places))? {
            summed.extend(decode::<Vec<Range<u64>>>(&theirs)?);
        }
        summed.sort_unstable_by_key(|places| places.start);
        Ok(summed)
    }

    /// Hashes a block whose bytes have been shared, except at the places that are `summed`.
    fn hash_shared(&self, block: &Block<'_>, summed: &[Range<u64>]) -> u64 {
        if summed.is_empty() {
            return hash_parts(block.number, &block.parts);
        }
        let secret = rounds::secret(block.number);
        let sums = |(number, round): (usize, Vec<&[u8]>)| -> Sums {
            let is_summed = |place: &u64| {
                summed.get(summed.partition_point(|it| it.end <= *place)).is_some_and(|it| it.contains(place))
            };
            let shared = self.place_of(round[0]).filter(is_summed).and_then(|place| {
                self.group.mirror().get(self.place_of_sums(place), size_of::<Sums>() as u64)?.first_chunk().copied()
            });
            shared.unwrap_or_else(|| rounds::sums_of(&round.concat().as_chunks().0[0], &secret, number + 1 == ROUNDS))
        };
        let sums = Vec::from_iter(regroup(&block.parts, ROUND_BYTES).into_iter().enumerate().map(sums));
        rounds::hash_of_sums(&sums, &secret)
    }

    /// The sum of the hashes of whole blocks, from number `first` on. A process gets another sum than the first one if
    /// any of the bytes differ of which each has a copy.
    pub fn hash(&self, own: &impl OwnBytes, first: u64, parts: &[&[u8]]) -> Result<u64, UserError> {
        let (mut owned, mut mixed, mut copied) = (Vec::new(), Vec::new(), Vec::new());
        let (mut rows_to_share, mut rounds_to_sum, mut copies_beside_rows) = (Vec::new(), Vec::new(), Vec::new());
        for (number, parts) in (first..).zip(regroup(parts, BLOCK_BYTES as usize)) {
            let block = Block { number, parts };
            let Some(first_place) = block.parts.iter().find_map(|part| self.place_of(part)) else {
                copied.push(block);
                continue;
            };
            let rows = Vec::from_iter(block.parts.iter().filter_map(|part| self.own_part(own, part)));
            if rows.iter().map(|part| part.bytes.len() as u64).sum::<u64>() == BLOCK_BYTES {
                owned.push(Block { number: block.number, parts: rows.iter().map(|part| part.bytes).collect() });
                continue;
            }
            copies_beside_rows.extend(block.parts.iter().filter(|part| self.place_of(part).is_none()));
            for (offset, part) in with_offsets(&block.parts) {
                let Some((rows, place)) = self.own_part(own, part).zip(self.place_of(part)) else { continue };
                let [before, rounds, after] = rows.cut_at_rounds(offset + (rows.place - place) as usize);
                if rounds.bytes.is_empty() || !own.is_on_device(rounds.bytes) {
                    rows_to_share.push(rows);
                } else {
                    rows_to_share.extend([before, after].into_iter().filter(|edge| !edge.bytes.is_empty()));
                    rounds_to_sum.push((number, rounds));
                }
            }
            if rows.first().is_some_and(|part| part.place == first_place) {
                mixed.push(block);
            }
        }
        let (of_owned, of_copied) = (hash_own(own, &owned)?, hash_own(own, &copied)?);
        self.share(own, rows_to_share, &copies_beside_rows)?;
        let summed = self.share_sums(own, &rounds_to_sum)?;
        let of_mixed = sum_of_hashes(&mixed, |block| self.hash_shared(block, &summed));
        let (share, check) = (of_owned.wrapping_add(of_mixed), hash_parts(0, &copies_beside_rows));
        let all = self.group.exchange("hashing the state", &[share.to_le_bytes(), check.to_le_bytes()].concat())?;
        let word = |bytes: &[u8], index: usize| u64::from_le_bytes(bytes.as_chunks().0[index]);
        let of_rows = all.iter().map(|theirs| word(theirs, 0)).fold(0, u64::wrapping_add);
        Ok(of_rows.wrapping_add(of_copied).wrapping_add(check.wrapping_sub(word(&all[0], 1))))
    }

    /// Called when nothing reads the view any more.
    pub fn release(&mut self) -> Result<(), Error> {
        if std::mem::take(self.fetched_bytes.get_mut()) > MOST_KEPT_BYTES {
            self.group.exchange("having read the state", &[])?;
            if self.group.process() == 0 {
                self.group.mirror().discard(0, self.place_of_sums(self.end()).next_multiple_of(4096));
            }
            self.group.exchange("freeing the state's copy", &[])?;
        }
        self.clear();
        Ok(())
    }
}

/// Cuts parts into groups of `len` bytes each.
fn regroup<'a>(parts: &[&'a [u8]], len: usize) -> Vec<Vec<&'a [u8]>> {
    let (mut groups, mut room) = (Vec::<Vec<_>>::new(), 0);
    for mut part in parts.iter().copied() {
        while !part.is_empty() {
            if room == 0 {
                groups.push(Vec::new());
                room = len;
            }
            let (inside, rest) = part.split_at(room.min(part.len()));
            let last = groups.len() - 1;
            groups[last].push(inside);
            (part, room) = (rest, room - inside.len());
        }
    }
    groups
}

/// Each part, after how many bytes come before it.
fn with_offsets<'a>(parts: &[&'a [u8]]) -> impl Iterator<Item = (usize, &'a [u8])> {
    parts.iter().scan(0, |end, part| Some((std::mem::replace(end, *end + part.len()), *part)))
}

/// For blocks whose bytes are all this process's, and may be on its accelerator.
fn hash_own(own: &impl OwnBytes, blocks: &[Block<'_>]) -> Result<u64, UserError> {
    let numbers = Vec::from_iter(blocks.iter().map(|block| block.number));
    let parts = Vec::from_iter(blocks.iter().flat_map(|block| block.parts.iter().copied()));
    if let Some(hash) = own.hash_in_place(&numbers, &parts)? {
        return Ok(hash);
    }
    own.fetch(&parts)?;
    Ok(sum_of_hashes(blocks, |block| hash_parts(block.number, &block.parts)))
}

fn sum_of_hashes(blocks: &[Block<'_>], hash: impl Fn(&Block<'_>) -> u64 + Sync) -> u64 {
    parallel::combine(blocks.len() * BLOCK_BYTES as usize, blocks.iter(), hash, u64::wrapping_add)
}

fn hash_parts(seed: u64, parts: &[&[u8]]) -> u64 {
    if let [only] = parts {
        return part_hash(seed, only);
    }
    let mut hasher = Xxh3::new(seed);
    parts.iter().for_each(|part| hasher.write(part));
    hasher.finish()
}

#[cfg(test)]
mod tests {
    use std::sync::{Barrier, Mutex};

    use super::*;
    use crate::image::Flat;
    use crate::{Array, Image};

    /// The rows and the bytes in a row of each array, and whether it is cut.
    const ARRAYS: [(usize, usize, bool); 7] = [
        (700, 2000, true),
        (1, 4, false),
        (2, 12, true),
        (0, 8, true),
        (600, 1000, false),
        (5, 300_000, true),
        (9, 1001, true),
    ];

    struct Shared {
        mirror: Mapping,
        values: Mutex<Vec<Vec<u8>>>,
        barrier: Barrier,
    }

    struct Process<'a> {
        number: usize,
        shared: &'a Shared,
        arrays: Vec<&'a [u8]>,
    }

    impl Processes for Process<'_> {
        fn process(&self) -> usize {
            self.number
        }

        fn exchange(&self, _: &str, mine: &[u8]) -> Result<Vec<Vec<u8>>, Error> {
            self.shared.values.lock().unwrap()[self.number] = mine.to_vec();
            self.shared.barrier.wait();
            let all = self.shared.values.lock().unwrap().clone();
            self.shared.barrier.wait();
            Ok(all)
        }

        fn mirror(&self) -> &Mapping {
            &self.shared.mirror
        }
    }

    impl OwnBytes for Process<'_> {
        fn bytes(&self, array: usize) -> &[u8] {
            self.arrays[array]
        }

        fn fetch(&self, _: &[&[u8]]) -> Result<(), UserError> {
            Ok(())
        }

        fn hash_in_place(&self, _: &[u64], _: &[&[u8]]) -> Result<Option<u64>, UserError> {
            Ok(None)
        }

        /// So a block has both kinds of rows.
        fn is_on_device(&self, _: &[u8]) -> bool {
            self.number % 3 != 2
        }

        fn sums_of_rounds(&self, blocks: &[u64], parts: &[&[u8]]) -> Result<Vec<u8>, UserError> {
            let mut sums = Vec::new();
            for (block, part) in blocks.iter().zip(parts) {
                let secret = rounds::secret(*block);
                sums.extend(part.as_chunks().0.iter().flat_map(|round| rounds::sums_of(round, &secret, false)));
            }
            Ok(sums)
        }
    }

    fn whole_arrays() -> Vec<Vec<u8>> {
        let array = |(index, (rows, row, _))| Vec::from_iter((0..rows * row).map(|at| (at % 251 + index) as u8));
        ARRAYS.into_iter().enumerate().map(array).collect()
    }

    fn flat<'a>(arrays: impl Iterator<Item = &'a [u8]>) -> Flat<'a> {
        let array = |data: &'a [u8]| Array { name: "", dtype: "U8", shape: [data.len() as u64][..].into(), data };
        Flat::of(&Image { meta: "{}", sharing: "", arrays: arrays.map(array).collect() })
    }

    /// Runs `read` in each process, of which the first has the first of `states`, and so on.
    fn in_each<T: Send>(states: &[&[Vec<u8>]], read: impl Fn(&Rows, &Process, &Flat) -> T + Sync) -> Vec<T> {
        let count = states.len();
        let (mirror, values) = (Mapping::create("test", 1 << 30).unwrap(), Mutex::new(vec![Vec::new(); count]));
        let shared = Shared { mirror, values, barrier: Barrier::new(count) };
        let run = |number: usize| {
            let own = |(rows, row, is_cut): (usize, usize, bool)| {
                let edge = |process: usize| (process * rows.div_ceil(count)).min(rows) * row;
                if is_cut { edge(number)..edge(number + 1) } else { 0..rows * row }
            };
            let arrays = states[number].iter().zip(ARRAYS).map(|(array, form)| &array[own(form)]).collect();
            let process = Process { number, shared: &shared, arrays };
            let mut rows = Rows::new(&process);
            for (index, form) in ARRAYS.into_iter().enumerate().filter(|(_, form)| form.2) {
                rows.add(index, (form.0 * form.1) as u64, own(form).start as u64).unwrap();
            }
            read(&rows, &process, &flat((0..ARRAYS.len()).map(|at| rows.room(at).unwrap_or(process.arrays[at]))))
        };
        std::thread::scope(|scope| {
            let threads = Vec::from_iter((0..count).map(|number| scope.spawn(move || run(number))));
            threads.into_iter().map(|thread| thread.join().unwrap()).collect()
        })
    }

    fn hashes(states: &[&[Vec<u8>]], blocks: Range<u64>) -> Vec<u64> {
        let bytes = blocks.start * BLOCK_BYTES..blocks.end * BLOCK_BYTES;
        in_each(states, |rows, process, flat| rows.hash(process, blocks.start, &flat.parts(bytes.clone())).unwrap())
    }

    #[test]
    fn any_number_of_processes_get_the_hashes_and_the_bytes_of_the_whole_state() {
        let arrays = whole_arrays();
        let whole = flat(arrays.iter().map(Vec::as_slice));
        let end = whole.bytes / BLOCK_BYTES;
        for count in [1, 2, 3, 4, 8] {
            let states = vec![&arrays[..]; count];
            for blocks in [0..end, 0..1, 3..9, 6..7, 4..4] {
                assert_eq!(hashes(&states, blocks.clone()), vec![whole.hash_blocks(blocks); count]);
            }
            for range in [0..whole.bytes, 1_399_000..1_402_000, 3_000_000..whole.bytes] {
                let read = in_each(&states, |rows, process, flat| {
                    rows.fetch(process, &flat.parts(range.clone())).unwrap();
                    flat.parts(range.clone()).concat()
                });
                assert!(read == vec![whole.parts(range.clone()).concat(); count]);
                let own = in_each(&states, |rows, process, flat| {
                    let parts = rows.own_parts(process, &flat.parts(range.clone()));
                    Vec::from_iter(parts.into_iter().map(|(offset, part)| (offset, part.to_vec())))
                });
                let (mut own, mut joined) = (own.concat(), Vec::new());
                own.sort();
                for (offset, part) in own {
                    assert_eq!(offset, joined.len() as u64);
                    joined.extend(part);
                }
                assert!(joined == read[0]);
            }
        }
    }

    #[test]
    fn a_process_whose_copy_of_an_array_differs_gets_another_hash() {
        let arrays = whole_arrays();
        let end = flat(arrays.iter().map(Vec::as_slice)).bytes / BLOCK_BYTES;
        // Beside rows, at the start of a large array, and in a block that has no rows.
        for (array, byte) in [(1, 0), (4, 0), (4, 300_000)] {
            let mut drifted = arrays.clone();
            drifted[array][byte] ^= 1;
            let hashes = hashes(&[&arrays, &drifted, &arrays], 0..end);
            assert!(hashes[0] != hashes[1] && hashes[0] == hashes[2]);
        }
    }
}
