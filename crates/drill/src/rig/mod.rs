//! The real thing: processes, disks and packets. It carries out the plan's orders, and decides nothing.
//!
//! Each node has a thread of its own that takes its orders one at a time. So a slow order (a remount, starting sixteen
//! workers) delays later orders for that node, as it must, and no other fault.

mod bpf;
mod commands;
mod copy;
mod disk;
mod etcd;
mod firewall;
mod janitor;
mod machine;
mod process;
mod silence;
mod throttle;
mod volume;

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, AtomicUsize, Ordering};
use std::sync::mpsc::{self, Sender};
use std::thread::JoinHandle;
use std::time::Instant;

use instep_workload::{Do, Target, Workload};

pub use commands::Commands;
use firewall::Firewall;
pub use janitor::Janitor;
use machine::{Machine, Message};

use crate::layout::Layout;
use crate::plan::{Node, Order};
use crate::recorder::Recorder;

/// What the nodes' threads have in common.
struct Shared {
    layout: Arc<Layout>,
    commands: Commands,
    recorder: Recorder,
    graveyard: silence::Graveyard,
    /// The control machine last seen in charge.
    leader: AtomicU32,
    /// Decides which process of a group is hit next.
    hits_on_workers: AtomicUsize,
    needs: Needs,
}

/// The privileged means that a workload's faults call for. Other workloads don't pay for them.
#[derive(Clone, Copy, Debug, Default)]
pub struct Needs {
    host_volumes: bool,
    control_volumes: bool,
    firewall: bool,
    volume_bytes: u64,
}

impl Needs {
    pub fn of(workload: &Workload, has_program: bool) -> Self {
        let on_disk = |targets: &[Target]| {
            let mut faults = workload.faults.iter();
            faults.any(|fault| matches!(fault.kind, Do::PowerLoss | Do::DiskFull) && targets.contains(&fault.target))
        };
        Self {
            host_volumes: on_disk(&[Target::Host, Target::All]),
            control_volumes: on_disk(&[Target::Leader, Target::Standby, Target::All]),
            firewall: workload.faults.iter().any(|fault| matches!(fault.kind, Do::Cut | Do::CutLink | Do::CutControl)),
            // Sparse, so only a bound: room for several snapshots and the log between them.
            volume_bytes: (if has_program { 128 << 30 } else { 8 << 30 })
                + 8 * workload.model.state_bytes()
                + 64 * workload.model.bytes,
        }
    }

    /// Makes sure that disks can be mounted, if any must be. Threads started earlier won't see the mounts.
    pub fn prepare_disks(self, layout: &Layout) -> Result<(), String> {
        if !(self.host_volumes || self.control_volumes) {
            return Ok(());
        }
        volume::prepare(&layout.data).map_err(|error| {
            format!(
                "`power_loss` and `disk_full` need a filesystem of its own for each machine, and none can be made: {error}\n\
                 hint: they need root, loop devices and mkfs.ext4"
            )
        })
    }
}

pub struct Rig {
    shared: Arc<Shared>,
    firewall: Option<Firewall>,
    machines: BTreeMap<Node, (Sender<Message>, JoinHandle<()>)>,
}

impl Rig {
    pub fn new(
        layout: Arc<Layout>,
        commands: Commands,
        needs: Needs,
        recorder: Recorder,
        janitor: &mut Janitor,
    ) -> Result<Self, String> {
        let firewall = needs.firewall.then(|| Firewall::new(layout.clone(), janitor)).transpose().map_err(|error| {
            format!(
                "`cut`, `cut_link` and `cut_control` need a packet filter, and none can be installed: {error}\n\
                 hint: they need root, cgroup v2 and Linux 5.8 or later"
            )
        })?;
        process::claim_resources();
        let (graveyard, leader, hits_on_workers) = Default::default();
        let shared = Arc::new(Shared { layout, commands, recorder, graveyard, leader, hits_on_workers, needs });
        Ok(Self { shared, firewall, machines: BTreeMap::new() })
    }

    /// A rig with nothing on it, for the job that resumes from the store after this one's is destroyed.
    pub fn successor(&self, layout: Arc<Layout>) -> Self {
        let Shared { commands, recorder, .. } = &*self.shared;
        let (graveyard, leader, hits_on_workers, needs) = Default::default();
        let shared = Shared {
            layout,
            commands: commands.for_resume(),
            recorder: recorder.clone(),
            graveyard,
            leader,
            hits_on_workers,
            needs,
        };
        Self { shared: Arc::new(shared), firewall: None, machines: BTreeMap::new() }
    }

    pub fn set_leader(&mut self, control: u32) -> io::Result<()> {
        self.shared.leader.store(control, Ordering::Relaxed);
        self.firewall.as_mut().map_or(Ok(()), |firewall| firewall.set_leader(Node::Control(control)))
    }

    /// Hands out the orders that are this machine's to carry out. It doesn't wait for them.
    pub fn carry_out(&mut self, orders: Vec<(Node, Order)>) -> io::Result<()> {
        if let Some(firewall) = &mut self.firewall {
            for (node, order) in &orders {
                match order {
                    Order::Boot { .. } => firewall.add(*node)?,
                    Order::Reach(reach) => firewall.set(*node, *reach),
                    _ => {}
                }
            }
            firewall.enforce()?;
        }
        for (node, order) in orders {
            if matches!(order, Order::Boot { .. })
                && self.shared.layout.is_here(node)
                && !self.machines.contains_key(&node)
            {
                self.add(node)?;
            }
            // A node that is gone for good has no thread left, and nothing that an order could act on.
            if let Some((mailbox, _)) = self.machines.get(&node) {
                mailbox.send(Message::Order(order)).ok();
            }
        }
        Ok(())
    }

    fn add(&mut self, node: Node) -> io::Result<()> {
        let cgroup = self.firewall.as_ref().map(|firewall| firewall.entrance(node)).transpose()?;
        let (mailbox, messages) = mpsc::channel();
        let machine = Machine::new(node, self.shared.clone(), cgroup, mailbox.clone());
        let thread = std::thread::Builder::new().name(node.to_string()).stack_size(256 << 10);
        self.machines.insert(node, (mailbox, thread.spawn(move || machine.run(&messages))?));
        Ok(())
    }

    /// Lifts every fault that leaves a worker alive, and lets workers end their histories until `deadline`.
    pub fn dismiss_hosts(&mut self, deadline: Instant) -> io::Result<()> {
        if let Some(firewall) = &mut self.firewall {
            firewall.heal()?;
        }
        for (node, (mailbox, _)) in &self.machines {
            let message = if matches!(node, Node::Host { .. }) { Message::Finish(deadline) } else { Message::Wake };
            mailbox.send(message).ok();
        }
        Ok(())
    }

    pub fn hosts_are_gone(&self) -> bool {
        self.machines.iter().all(|(node, (_, thread))| matches!(node, Node::Control(_)) || thread.is_finished())
    }

    /// Kills these nodes' processes all at once, with no warning, and waits until they are dead.
    pub fn destroy(&mut self, is_wanted: impl Fn(Node) -> bool) {
        let doomed: Vec<_> = self.machines.extract_if(.., |node, _| is_wanted(*node)).map(|(_, it)| it).collect();
        for (mailbox, _) in &doomed {
            mailbox.send(Message::Finish(Instant::now())).ok();
        }
        for (_, thread) in doomed {
            thread.join().ok();
        }
    }
}

impl Drop for Rig {
    fn drop(&mut self) {
        self.destroy(|_| true);
    }
}
