//! Drops the packets between nodes that are cut off from each other.
//!
//! Only the end that dialled a connection knows both parties: itself by its cgroup, and the other by the address that
//! it listens on. So that end drops both directions. Since every machine of a drill knows every cut, this works alike
//! on one machine and on many, with no tool installed and no change to any machine's network.

use std::collections::{BTreeMap, HashSet};
use std::fs::{self, File};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;
use std::sync::Arc;

use super::Janitor;
use super::bpf::{Direction, Filter, Path};
use crate::layout::Layout;
use crate::plan::{Node, Reach};

pub struct Firewall {
    layout: Arc<Layout>,
    /// Holds a cgroup for each node that runs here.
    folder: PathBuf,
    filter: Filter,
    cgroups: BTreeMap<Node, u64>,
    /// Of every node, here or elsewhere.
    reach: BTreeMap<Node, Reach>,
    /// The control machine last seen in charge.
    leader: Node,
    blocked: HashSet<Path>,
}

impl Firewall {
    pub fn new(layout: Arc<Layout>, janitor: &mut Janitor) -> io::Result<Self> {
        let folder = own_cgroup()?.join(format!("instep-drill-{}", std::process::id()));
        fs::create_dir_all(&folder)?;
        janitor.remove_later(&folder)?;
        let filter = Filter::attach(&File::open(&folder)?)?;
        let (cgroups, reach, blocked) = Default::default();
        Ok(Self { layout, folder, filter, cgroups, reach, leader: Node::Control(0), blocked })
    }

    pub fn add(&mut self, node: Node) -> io::Result<()> {
        self.reach.entry(node).or_insert(Reach::Everyone);
        if self.layout.is_here(node) {
            let cgroup = self.folder.join(node.to_string());
            fs::create_dir_all(&cgroup)?;
            self.cgroups.insert(node, fs::metadata(cgroup)?.ino());
        }
        Ok(())
    }

    /// A process that writes "0" to this file is from then on part of the node.
    pub fn entrance(&self, node: Node) -> io::Result<File> {
        File::options().write(true).open(self.folder.join(node.to_string()).join("cgroup.procs"))
    }

    pub fn set(&mut self, node: Node, reach: Reach) {
        self.reach.insert(node, reach);
    }

    /// Moves every `cut_control` to this leader.
    pub fn set_leader(&mut self, leader: Node) -> io::Result<()> {
        if std::mem::replace(&mut self.leader, leader) == leader { Ok(()) } else { self.enforce() }
    }

    pub fn heal(&mut self) -> io::Result<()> {
        self.reach.values_mut().for_each(|reach| *reach = Reach::Everyone);
        self.enforce()
    }

    /// Brings the kernel up to date with what was added and set.
    pub fn enforce(&mut self) -> io::Result<()> {
        let mut wanted = HashSet::new();
        let resolved = |reach| if reach == Reach::AllButLeader { Reach::AllBut(self.leader) } else { reach };
        let all = || self.reach.iter().map(|(&node, &reach)| (node, resolved(reach)));
        for one in all().filter(|&(_, reach)| reach != Reach::Everyone) {
            for (from, to) in
                all().flat_map(|other| [(one, other), (other, one)]).filter(|&(from, to)| is_lost(from, to))
            {
                for (dialler, listener, direction) in [(from.0, to.0, Direction::Out), (to.0, from.0, Direction::In)] {
                    let Some(&cgroup) = self.cgroups.get(&dialler) else { continue };
                    let addresses = self.layout.addresses(listener).into_iter();
                    wanted.extend(addresses.map(|remote| Path { cgroup, remote, direction }));
                }
            }
        }
        wanted.difference(&self.blocked).try_for_each(|path| self.filter.set(path, true))?;
        self.blocked.difference(&wanted).try_for_each(|path| self.filter.set(path, false))?;
        self.blocked = wanted;
        Ok(())
    }
}

fn is_lost((sender, sends): (Node, Reach), (receiver, hears): (Node, Reach)) -> bool {
    match (sends, hears) {
        (Reach::Island { .. }, _) => sends != hears,
        (_, Reach::Island { one_way, .. }) => !one_way,
        _ => sends == Reach::AllBut(receiver) || hears == Reach::AllBut(sender),
    }
}

/// Ours go below it, so that whatever limits or stops the drill also reaches its children.
fn own_cgroup() -> io::Result<PathBuf> {
    let (mounts, groups) = (fs::read_to_string("/proc/self/mounts")?, fs::read_to_string("/proc/self/cgroup")?);
    let mount =
        mounts.lines().find(|line| line.split(' ').nth(2) == Some("cgroup2")).and_then(|line| line.split(' ').nth(1));
    let group = groups.lines().find_map(|line| line.strip_prefix("0::/"));
    let found = mount.zip(group).map(|(mount, group)| PathBuf::from(mount).join(group));
    found.ok_or_else(|| io::Error::other("cgroup v2 is not mounted"))
}

#[cfg(test)]
mod tests {
    use std::io::{Read, Write};
    use std::net::TcpListener;
    use std::process::Command;
    use std::time::Duration;

    use super::super::process::{Group, Part};
    use super::*;
    use crate::plan::Turn;

    const HOSTS: [Node; 3] =
        [Node::Host { seat: 0, serial: 0 }, Node::Host { seat: 1, serial: 1 }, Node::Host { seat: 2, serial: 2 }];

    fn island(nth: u32, one_way: bool) -> Reach {
        Reach::Island { cut: Turn { rule: 0, nth }, one_way }
    }

    #[test]
    fn targets_reach_each_other_and_no_one_else() {
        let lost = |sends, hears| is_lost((HOSTS[0], sends), (HOSTS[1], hears));
        assert!(!lost(island(0, false), island(0, false)));
        assert!(lost(island(0, false), island(1, false)) && lost(island(0, true), island(1, true)));
        assert!(lost(island(0, true), Reach::Everyone) && !lost(Reach::Everyone, island(0, true)));
        assert!(lost(Reach::Everyone, island(0, false)));
        assert!(
            lost(Reach::AllBut(HOSTS[1]), Reach::AllBut(HOSTS[0])) && !lost(Reach::AllBut(HOSTS[2]), Reach::Everyone)
        );
    }

    #[test]
    fn a_cut_stops_real_packets_until_it_is_healed() {
        if !rustix::process::geteuid().is_root() || own_cgroup().is_err() {
            return eprintln!("skipped: it needs root and cgroup v2");
        }
        let folder = tempfile::tempdir().unwrap();
        let layout = Arc::new(Layout::on_one_machine(folder.path(), None).unwrap());
        let mut janitor = Janitor::hire([(); 2].map(|()| tempfile::tempfile().unwrap())).unwrap();
        let mut firewall = Firewall::new(layout.clone(), &mut janitor).unwrap();
        HOSTS.into_iter().try_for_each(|host| firewall.add(host)).unwrap();

        // The first host dials the second, and echoes.
        let address = layout.address(HOSTS[1]);
        let listener = TcpListener::bind(address).unwrap();
        let mut echo = Command::new("bash");
        echo.arg("-c").arg(format!("exec cat <>/dev/tcp/{}/{} >&0", address.ip(), address.port()));
        let (mut group, entrance) = (Group::default(), firewall.entrance(HOSTS[0]).unwrap());
        group.spawn(Part::Agent, String::new(), echo, tempfile::tempfile().unwrap(), Some(&entrance)).unwrap();
        let mut stream = listener.accept().unwrap().0;

        let cuts = [(0, island(0, false), true), (1, island(0, true), true), (0, island(0, true), true)];
        let links =
            [(0, Reach::AllBut(HOSTS[1]), true), (0, Reach::AllBut(HOSTS[2]), false), (2, island(0, false), false)];
        let leader = [(0, Reach::AllButLeader, true), (2, Reach::AllButLeader, false)];
        firewall.set_leader(HOSTS[1]).unwrap();
        for (host, reach, blocks) in cuts.into_iter().chain(links).chain(leader) {
            firewall.set(HOSTS[host], reach);
            firewall.enforce().unwrap();
            stream.write_all(b"?").unwrap();
            stream.set_read_timeout(Some(Duration::from_millis(if blocks { 150 } else { 10_000 }))).unwrap();
            assert_eq!(stream.read(&mut [0]).is_err(), blocks, "{reach:?} on host {host}");
            firewall.heal().unwrap();
            if blocks {
                stream.set_read_timeout(Some(Duration::from_secs(10))).unwrap();
                stream.read_exact(&mut [0]).unwrap();
            }
        }
    }
}
