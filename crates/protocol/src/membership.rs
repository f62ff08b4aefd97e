//! Who is in an epoch, and the proposals that make the next one.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::{Deref, Range};

use serde::{Deserialize, Serialize, Serializer};

use crate::cursor::Pace;
use crate::rollout::{Rollout, Version};
use crate::slots::Slots;
use crate::stops::StopCount;
use crate::{Epoch, HostId, Serial, WorkerId};

/// How to name and reach a host.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct HostInfo {
    pub id: HostId,
    /// `HOST:PORT`, for its peers.
    pub address: String,
    /// For people.
    pub name: String,
    /// Hosts of one zone sum among themselves first. Those that name none are a zone too.
    #[serde(default)]
    pub zone: String,
    /// How many cores it may use, or 0 if that is not known.
    #[serde(default)]
    pub cores: u16,
    #[serde(default)]
    pub version: Version,
}

impl HostInfo {
    /// Hosts that advertise the same machine fail together, so they make poor places for two copies.
    pub fn machine(&self) -> &str {
        self.address.rsplit_once(':').map_or(&self.address, |(machine, _)| machine)
    }

    pub fn is_loopback(&self) -> bool {
        self.address.parse::<std::net::SocketAddr>().is_ok_and(|address| address.ip().is_loopback())
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Member {
    pub serial: Serial,
    pub pid: u32,
    pub batch: u64,
    /// Its tensors are means or sums over samples, so it takes any share of a global batch, and adds up passes.
    #[serde(default)]
    pub additive: bool,
}

/// A host and its members, which have consecutive ranks.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct HostMembers {
    pub host: HostInfo,
    pub members: Vec<Member>,
}

impl HostMembers {
    pub fn workers(&self) -> impl Iterator<Item = WorkerId> + '_ {
        self.members.iter().map(|member| WorkerId { host: self.host.id, serial: member.serial })
    }
}

/// What an operator may set.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Limits {
    pub min_workers: u32,
    pub max_workers: u32,
}

impl Default for Limits {
    fn default() -> Self {
        Self { min_workers: 1, max_workers: u32::MAX }
    }
}

/// A change to one epoch. Once it is in the ledger it is the next epoch.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Proposal {
    pub changes: Epoch,
    pub leave: BTreeSet<WorkerId>,
    pub join: Vec<HostMembers>,
    /// Only earlier releases set it.
    #[serde(default)]
    pub begins_trial: bool,
    /// No version is [proved](crate::job_state::Standing) any more, so every worker votes.
    #[serde(default)]
    pub ends_standing: bool,
    /// Set by the first workers of an empty job.
    pub pace: Option<Pace>,
    pub limits: Option<Limits>,
    pub stop: bool,
    /// Set by a stop and by a resume.
    #[serde(default)]
    pub stops: Option<StopCount>,
    /// `None` if it stays as it was.
    #[serde(default)]
    pub rollout: Option<Rollout>,
    /// Workers that may never join again. Those of them that are members are in `leave` too.
    pub evict: BTreeSet<WorkerId>,
    pub reason: String,
    /// Why those in `leave` do. Only the leader that proposes counts them, so they are neither saved nor sent.
    #[serde(skip)]
    pub causes: BTreeMap<WorkerId, crate::removal::RemovalCause>,
}

impl Proposal {
    pub fn is_empty(&self) -> bool {
        let is_steered = self.limits.is_some() || self.stop || self.stops.is_some() || !self.evict.is_empty();
        self.leave.is_empty() && self.join.is_empty() && self.rollout.is_none() && !self.ends_standing && !is_steered
    }

    /// Adds to the reason, which stays short even when half the fleet goes.
    pub fn because(&mut self, reason: impl AsRef<str>) {
        const LONGEST: usize = 300;
        if self.reason.is_empty() {
            self.reason.push_str(reason.as_ref());
        } else if self.reason.len() < LONGEST {
            self.reason.extend(["; ", reason.as_ref()]);
        } else if !self.reason.ends_with("and more") {
            self.reason.push_str("; and more");
        }
    }
}

/// The members' hosts in rank order, of which none is empty. It is encoded as a plain list.
///
/// A leader looks hosts up and counts workers for every message, so neither may take a walk through the list.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Deserialize)]
#[serde(from = "Vec<HostMembers>")]
pub struct RankedHosts {
    list: Vec<HostMembers>,
    indices: BTreeMap<HostId, usize>,
    workers: usize,
}

impl RankedHosts {
    pub fn index_of(&self, host: HostId) -> Option<usize> {
        self.indices.get(&host).copied()
    }
}

impl From<Vec<HostMembers>> for RankedHosts {
    fn from(list: Vec<HostMembers>) -> Self {
        let indices = list.iter().enumerate().map(|(index, it)| (it.host.id, index)).collect();
        let workers = list.iter().map(|it| it.members.len()).sum();
        Self { list, indices, workers }
    }
}

impl FromIterator<HostMembers> for RankedHosts {
    fn from_iter<I: IntoIterator<Item = HostMembers>>(hosts: I) -> Self {
        Vec::from_iter(hosts).into()
    }
}

impl Deref for RankedHosts {
    type Target = [HostMembers];

    fn deref(&self) -> &[HostMembers] {
        &self.list
    }
}

impl<'a> IntoIterator for &'a RankedHosts {
    type Item = &'a HostMembers;
    type IntoIter = std::slice::Iter<'a, HostMembers>;

    fn into_iter(self) -> Self::IntoIter {
        self.list.iter()
    }
}

impl Serialize for RankedHosts {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self.list.serialize(serializer)
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Membership {
    pub epoch: Epoch,
    pub hosts: RankedHosts,
    #[serde(default)]
    pub slots: Slots,
}

impl Membership {
    pub fn len(&self) -> usize {
        self.hosts.workers
    }

    pub fn is_empty(&self) -> bool {
        self.hosts.is_empty()
    }

    /// In rank order.
    pub fn workers(&self) -> impl Iterator<Item = WorkerId> + '_ {
        self.hosts.iter().flat_map(HostMembers::workers)
    }

    /// In rank order.
    pub fn members(&self) -> impl Iterator<Item = &Member> {
        self.hosts.iter().flat_map(|crew| &crew.members)
    }

    /// Whether there are members, and all are additive.
    pub fn is_additive(&self) -> bool {
        !self.is_empty() && self.members().all(|member| member.additive)
    }

    /// Each crew with its ranks.
    pub fn ranked(&self) -> impl Iterator<Item = (&HostMembers, Range<usize>)> {
        self.hosts.iter().scan(0, |next, crew| {
            let first = std::mem::replace(next, *next + crew.members.len());
            Some((crew, first..*next))
        })
    }

    pub fn host(&self, host: HostId) -> Option<&HostMembers> {
        self.hosts.index_of(host).map(|index| &self.hosts[index])
    }

    pub fn contains(&self, worker: WorkerId) -> bool {
        self.host(worker.host).is_some_and(|crew| crew.workers().any(|member| member == worker))
    }

    /// As in `host-2, pid 4411`.
    pub fn whereabouts(&self, worker: WorkerId) -> String {
        let found = self.host(worker.host).and_then(|crew| {
            let member = crew.members.iter().find(|member| member.serial == worker.serial)?;
            Some(format!("{}, pid {}", crew.host.name, member.pid))
        });
        found.unwrap_or_else(|| worker.to_string())
    }

    /// The next epoch.
    #[must_use]
    pub fn changed_by(&self, proposal: &Proposal) -> Self {
        let mut crews = self.hosts.to_vec();
        for joining in &proposal.join {
            match crews.iter_mut().find(|crew| crew.host.id == joining.host.id) {
                Some(crew) => crew.members.extend(&joining.members),
                None => crews.push(joining.clone()),
            }
        }
        for HostMembers { host, members } in &mut crews {
            members.retain(|member| !proposal.leave.contains(&WorkerId { host: host.id, serial: member.serial }));
            members.sort_by_key(|member| member.serial);
            members.dedup_by_key(|member| member.serial);
        }
        crews.retain(|crew| !crew.members.is_empty());
        // A few hosts are summed in rank order. Ordering hosts by size first gives two runs of the same fleet the same
        // brackets around the same ranks, and so the same bits, whichever host came up first.
        crews.sort_by(|a, b| a.order().cmp(&b.order()));
        let hosts = RankedHosts::from(crews);
        Self { epoch: self.epoch.next(), slots: self.slots.carried_over(&self.hosts, &hosts), hosts }
    }
}

impl HostMembers {
    fn order(&self) -> (Reverse<usize>, &str, HostId) {
        (Reverse(self.members.len()), &self.host.name, self.host.id)
    }
}
