//! The file through which a drill tells one stand-in to stall, slow down or be wrong.
//!
//! It is eight bytes, so that reading it at every waking costs one system call:
//! `stalled: u8, how: u8, mismatches: u16, factor: f32`, little-endian. All zeros is "no orders".

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;

use instep_workload::How;

/// The order of this list is the file's encoding, which the Python stand-in also reads.
const WAYS: [How; 8] =
    [How::Shape, How::Reshape, How::Dtype, How::Name, How::Missing, How::Extra, How::Twice, How::WaitOrder];

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Orders {
    pub stalled: bool,
    /// Compute takes this many times as long.
    pub factor: f64,
    /// How many mismatches were ever ordered. The stand-in owes one whenever this has changed.
    pub mismatches: u16,
    /// The way in which the newest is wrong.
    pub how: How,
}

/// Either end of the file. Whichever end comes first creates it, so a drill need only open it to give an order.
pub struct Control(File);

impl Control {
    pub fn open(path: &Path) -> io::Result<Self> {
        File::options().read(true).write(true).create(true).truncate(false).open(path).map(Self)
    }

    pub fn stall(&self, stalled: bool) -> io::Result<()> {
        self.0.write_all_at(&[u8::from(stalled)], 0)
    }

    /// A factor of 1 is normal speed.
    pub fn slow(&self, factor: f64) -> io::Result<()> {
        self.0.write_all_at(&(factor as f32).to_le_bytes(), 4)
    }

    /// Makes the stand-in wrong for one step. The others need no order, not even for `wait_order`.
    pub fn mismatch(&self, how: How) -> io::Result<()> {
        let [low, high] = self.read()?.mismatches.wrapping_add(1).to_le_bytes();
        let way = WAYS.iter().position(|&way| way == how).unwrap_or(0);
        self.0.write_all_at(&[way as u8, low, high], 1)
    }

    pub fn read(&self) -> io::Result<Orders> {
        let mut bytes = [0; 8];
        self.0.read_at(&mut bytes, 0)?;
        let [stalled, way, low, high, factor @ ..] = bytes;
        let factor = f64::from(f32::from_le_bytes(factor));
        Ok(Orders {
            stalled: stalled != 0,
            factor: if factor.is_normal() && factor > 0.0 { factor } else { 1.0 },
            mismatches: u16::from_le_bytes([low, high]),
            how: WAYS[usize::from(way) % WAYS.len()],
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn orders_leave_each_other_alone() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("control");
        let (worker, drill) = (Control::open(&path).unwrap(), Control::open(&path).unwrap());
        assert_eq!(worker.read().unwrap(), Orders { stalled: false, factor: 1.0, mismatches: 0, how: How::Shape });
        drill.mismatch(How::Name).unwrap();
        drill.slow(2.5).unwrap();
        drill.stall(true).unwrap();
        drill.mismatch(How::WaitOrder).unwrap();
        assert_eq!(worker.read().unwrap(), Orders { stalled: true, factor: 2.5, mismatches: 2, how: How::WaitOrder });
    }
}
