//! Copying the [hash archive](crate::hash_archive) between hosts, by way of the leader's memory.
//!
//! A host reports the digests of its pages when it is welcomed. The leader sends each page that differs from its own, and
//! the host answers with the hashes that the page lacked. Those are then due to all other hosts. So a new leader gets the
//! archive from the first host that has it, and a new host gets it from the leader.

use std::collections::BTreeMap;

use crate::HostId;
use crate::commit::ResultHash;
use crate::coordinator::Context;
use crate::hash_archive::{Digests, HashArchive, PageId, page_of};
use crate::message::ToHost;

#[derive(Clone, Debug, Default)]
pub struct ArchiveCopies {
    archive: HashArchive,
    /// For each host, the pages that may differ from ours, each with the host's digest if it has reported one.
    due: BTreeMap<HostId, BTreeMap<PageId, Option<u64>>>,
}

impl ArchiveCopies {
    pub fn handle_digests(&mut self, host: HostId, digests: Digests) {
        let ours = self.archive.digests().into_keys().map(|page| (page, None));
        let theirs = digests.into_iter().map(|(page, digest)| (page, Some(digest)));
        let pages = self.due.entry(host).or_default();
        pages.extend(ours);
        pages.extend(theirs);
    }

    /// A host has hashes that one of our pages lacked.
    pub fn handle_hashes(&mut self, sender: HostId, hashes: Vec<ResultHash>) {
        let mut changed = Vec::from_iter(self.archive.add(hashes).iter().map(|it| page_of(it.attempt)));
        changed.dedup();
        for (_, pages) in self.due.iter_mut().filter(|(host, _)| **host != sender) {
            for page in &changed {
                pages.entry(*page).or_default();
            }
        }
    }

    /// Sends one page at most, so that copying takes a small and fixed part of the leader's time and of its links.
    pub fn advance(&mut self, cx: &mut Context) {
        self.archive.add_from(&cx.job, &cx.committed);
        self.due.retain(|host, _| cx.fleet.get(*host).is_some());
        for (host, pages) in &mut self.due {
            while !pages.is_empty()
                && cx.fleet.is_heard(cx.now, *host)
                && let Some((page, digest)) = pages.pop_last()
            {
                if digest != self.archive.digest(page) {
                    return cx.send(*host, ToHost::ArchivePage(page, self.archive.page(page)));
                }
            }
        }
    }
}
