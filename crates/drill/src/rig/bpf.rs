//! The kernel's half of the firewall: a set of blocked paths, and a program that drops the packets on them.
//!
//! It is attached to a cgroup, so it sees the sockets of the drill's own processes and no others, and it is detached
//! when the drill's descriptors close, however the drill ends.

use std::fs::File;
use std::io;
use std::net::SocketAddrV4;
use std::os::fd::{AsRawFd, FromRawFd, OwnedFd};

// From linux/bpf.h.
const MAP_CREATE: u32 = 0;
const MAP_UPDATE_ELEM: u32 = 2;
const MAP_DELETE_ELEM: u32 = 3;
const PROG_LOAD: u32 = 5;
const LINK_CREATE: u32 = 28;
const MAP_TYPE_HASH: u32 = 1;
const F_NO_PREALLOC: u32 = 1;
const PROG_TYPE_CGROUP_SKB: u32 = 8;
const FUNC_MAP_LOOKUP_ELEM: i32 = 1;
const FUNC_SKB_CGROUP_ID: i32 = 79;
const SKB_REMOTE_IP4: i16 = 92;
const SKB_REMOTE_PORT: i16 = 132;

/// Enough for half of a thousand machines to be cut off from the other half.
const MOST_PATHS: u32 = 1 << 20;

/// The values are the kernel's attach types.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Direction {
    In = 0,
    Out = 1,
}

/// The packets in one direction on the connections that the processes of a cgroup have dialled to an address.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Path {
    pub cgroup: u64,
    pub remote: SocketAddrV4,
    pub direction: Direction,
}

impl Path {
    /// As the program builds it. The kernel gives a port in the upper half of a word, which leaves room for the rest.
    fn key(&self) -> [u32; 4] {
        let [low, high] = halves(self.cgroup);
        let port = u32::from(self.remote.port()).to_be();
        [low, high, self.remote.ip().to_bits().to_be(), port | self.direction as u32]
    }
}

pub struct Filter {
    blocked: OwnedFd,
    _links: [OwnedFd; 2],
}

impl Filter {
    /// Filters every socket that is made in `cgroup` or below it.
    pub fn attach(cgroup: &File) -> io::Result<Self> {
        let blocked = create(MAP_CREATE, &[MAP_TYPE_HASH, 16, 1, MOST_PATHS, F_NO_PREALLOC])?;
        let link = |direction: Direction| {
            let code = program(&blocked, direction);
            let ([code_low, code_high], [licence_low, licence_high]) = (address(code.as_ptr()), address(c"".as_ptr()));
            let load = [PROG_TYPE_CGROUP_SKB, code.len() as u32, code_low, code_high, licence_low, licence_high];
            let program = create(PROG_LOAD, &load)?;
            create(LINK_CREATE, &[program.as_raw_fd() as u32, cgroup.as_raw_fd() as u32, direction as u32])
        };
        Ok(Self { _links: [link(Direction::In)?, link(Direction::Out)?], blocked })
    }

    pub fn set(&self, path: &Path, blocked: bool) -> io::Result<()> {
        let (key, value) = (path.key(), [1u8]);
        let ([key_low, key_high], [value_low, value_high]) = (address(key.as_ptr()), address(value.as_ptr()));
        let words = [self.blocked.as_raw_fd() as u32, 0, key_low, key_high, value_low, value_high];
        if blocked { bpf(MAP_UPDATE_ELEM, &words) } else { bpf(MAP_DELETE_ELEM, &words[..4]) }.map(drop)
    }
}

#[repr(C)]
struct Instruction {
    opcode: u8,
    registers: u8,
    offset: i16,
    value: i32,
}

/// Builds a packet's [`Path::key`] on the stack, and passes the packet unless that is in `blocked`.
fn program(blocked: &OwnedFd, direction: Direction) -> Vec<Instruction> {
    let op = |opcode, to: u8, from: u8, offset, value| Instruction { opcode, registers: from << 4 | to, offset, value };
    vec![
        op(0x61, 2, 1, SKB_REMOTE_IP4, 0),       // r2 = packet.remote_ip4
        op(0x63, 10, 2, -8, 0),                  // key[2] = r2
        op(0x61, 2, 1, SKB_REMOTE_PORT, 0),      // r2 = packet.remote_port
        op(0x47, 2, 0, 0, direction as i32),     // r2 |= direction
        op(0x63, 10, 2, -4, 0),                  // key[3] = r2
        op(0x85, 0, 0, 0, FUNC_SKB_CGROUP_ID),   // r0 = the cgroup of the packet's socket
        op(0x7b, 10, 0, -16, 0),                 // key[0..2] = r0
        op(0x18, 1, 1, 0, blocked.as_raw_fd()),  // r1 = blocked
        op(0x00, 0, 0, 0, 0),                    // (that instruction takes two places)
        op(0xbf, 2, 10, 0, 0),                   // r2 = the stack
        op(0x07, 2, 0, 0, -16),                  // r2 = &key
        op(0x85, 0, 0, 0, FUNC_MAP_LOOKUP_ELEM), // r0 = blocked[key], or 0
        op(0x15, 0, 0, 2, 0),                    // if r0 == 0, skip two
        op(0xb7, 0, 0, 0, 0),                    // r0 = drop
        op(0x95, 0, 0, 0, 0),                    // return
        op(0xb7, 0, 0, 0, 1),                    // r0 = pass
        op(0x95, 0, 0, 0, 0),                    // return
    ]
}

fn halves(value: u64) -> [u32; 2] {
    [value as u32, (value >> 32) as u32]
}

fn address<T>(pointer: *const T) -> [u32; 2] {
    halves(pointer.expose_provenance() as u64)
}

/// `words` is the start of a `union bpf_attr` on a little-endian machine; the kernel takes the rest to be zero.
fn bpf(command: u32, words: &[u32]) -> io::Result<i32> {
    // SAFETY: for the commands above the kernel only reads, and it checks every address that it is given.
    match unsafe { libc::syscall(libc::SYS_bpf, command, words.as_ptr(), size_of_val(words)) } {
        -1 => Err(io::Error::last_os_error()),
        result => Ok(result as i32),
    }
}

fn create(command: u32, words: &[u32]) -> io::Result<OwnedFd> {
    // SAFETY: these commands return a new descriptor, which nothing else owns.
    bpf(command, words).map(|descriptor| unsafe { OwnedFd::from_raw_fd(descriptor) })
}
