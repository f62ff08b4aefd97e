//! The time that bare TCP takes to move the bytes of one all-reduce, with no summing, negotiating or saving.
//!
//!     rustc -O benchmarks/floor.rs && ./floor INDEX HOST,HOST,... GROUP KIB...
//!
//! Run it on every machine. Hosts exchange in groups of GROUP, and then across groups; a GROUP of all hosts is the
//! direct exchange. It prints the least, median and greatest of 15 times for each size, in milliseconds.

use std::collections::BTreeMap;
use std::io::{Read, Result, Write};
use std::net::{TcpListener, TcpStream};
use std::time::{Duration, Instant};

const PORT: u16 = 1900;

/// Every host of the circle sends `bytes` to every other. They must fit in the sockets' buffers.
fn swap(links: &BTreeMap<usize, TcpStream>, circle: &[usize], bytes: usize) -> Result<()> {
    let mut buffer = vec![1; bytes.max(1)];
    circle.iter().try_for_each(|peer| (&links[peer]).write_all(&buffer))?;
    circle.iter().try_for_each(|peer| (&links[peer]).read_exact(&mut buffer))
}

fn main() -> Result<()> {
    let args: Vec<String> = std::env::args().collect();
    let number = |text: &String| text.parse::<usize>().expect("a number");
    let (me, hosts, group) = (number(&args[1]), args[2].split(',').collect::<Vec<_>>(), number(&args[3]));
    assert!(hosts.len() % group == 0, "GROUP must divide the number of hosts");
    let within: Vec<usize> = (1..group).map(|nth| me / group * group + (me + nth) % group).collect();
    let across: Vec<usize> = (1..hosts.len() / group).map(|nth| (me + nth * group) % hosts.len()).collect();

    let (listener, mut links) = (TcpListener::bind(("0.0.0.0", PORT))?, BTreeMap::new());
    for &peer in within.iter().chain(&across).filter(|peer| **peer < me) {
        let connect = |_| {
            TcpStream::connect((hosts[peer], PORT)).map_err(|_| std::thread::sleep(Duration::from_millis(100))).ok()
        };
        let mut link = (0..600).find_map(connect).expect("a peer that comes up within a minute");
        link.write_all(&me.to_le_bytes())?;
        links.insert(peer, link);
    }
    while links.len() < within.len() + across.len() {
        let (mut link, mut peer) = (listener.accept()?.0, [0; 8]);
        link.read_exact(&mut peer)?;
        links.insert(usize::from_le_bytes(peer), link);
    }
    links.values().try_for_each(|link| link.set_nodelay(true))?;

    for kib in args[4..].iter().map(number) {
        let (column, part) = ((kib << 10) / group, (kib << 10) / hosts.len());
        let mut times = Vec::new();
        for _ in 0..15 {
            std::thread::sleep(Duration::from_millis(100));
            [&within, &across].into_iter().try_for_each(|circle| swap(&links, circle, 1))?;
            let start = Instant::now();
            for (circle, bytes) in [(&within, column), (&across, part), (&across, part), (&within, column)] {
                swap(&links, circle, bytes)?;
            }
            times.push(start.elapsed().as_millis());
        }
        times.sort_unstable();
        println!("{kib} KiB: {} / {} / {}", times[0], times[7], times[14]);
    }
    Ok(())
}
