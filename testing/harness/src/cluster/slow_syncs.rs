//! Slowing and stalling a node's syncs, through a library that is preloaded into its process.

#[path = "../../preload/sync_files.rs"]
mod sync_files;

use std::collections::BTreeSet;
use std::num::NonZeroU32;

use anyhow::ensure;
use sync_files::{FOLDER_VARIABLE, ORDERS_FILE, SLOWED, STALLED, TALLY_FILE};

use super::{Cluster, NodeId};

const LIBRARY: &[u8] = include_bytes!(concat!(env!("OUT_DIR"), "/libslow_syncs.so"));
const LIBRARY_FILE: &str = "libslow_syncs.so";
const PRELOAD_VARIABLE: &str = "LD_PRELOAD";

/// What a fault adds to the time that a node's disk takes.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct SlowSyncs {
    /// Added to every sync.
    pub delay_ms: u32,
    /// For how long a stall holds up all of the node's syncs.
    pub stall_ms: u32,
    /// How rarely a sync stalls.
    pub stall_one_in: NonZeroU32,
}

impl Cluster {
    /// From their next start, these nodes obey [`Cluster::slow_syncs`].
    pub fn preload_slow_syncs(&self, ids: &BTreeSet<NodeId>) -> anyhow::Result<()> {
        if ids.is_empty() {
            return Ok(());
        }
        let mut libraries = self.folder.join(LIBRARY_FILE).into_os_string();
        std::fs::write(&libraries, LIBRARY)?;
        libraries.push(":");
        libraries.push(std::env::var_os(PRELOAD_VARIABLE).unwrap_or_default());
        for &id in ids {
            self.member(id).lock().environment = vec![
                (PRELOAD_VARIABLE, libraries.clone()),
                (FOLDER_VARIABLE, self.folder_of(id).into()),
            ];
        }
        Ok(())
    }

    /// Fails unless each of these running nodes has loaded the library. The loader only warns of one
    /// that it can't load, and a fault that did nothing would be a false pass.
    pub fn check_slow_syncs_loaded(&self, ids: &BTreeSet<NodeId>) -> anyhow::Result<()> {
        ids.iter().try_for_each(|&id| {
            ensure!(
                self.member(id).lock().mapped_files().contains(LIBRARY_FILE),
                "can't slow the syncs of {id}: that needs a `ferry` that is not linked statically, \
                 and a folder that may hold programs and has no space or colon in its path"
            );
            Ok(())
        })
    }

    /// Replaces the faults on a node's syncs, now and after restarts. Their times add up, and
    /// `seed` fixes which syncs of each of the node's lives stall.
    pub fn slow_syncs(&self, id: NodeId, faults: &[SlowSyncs], seed: u64) -> anyhow::Result<()> {
        let order = |SlowSyncs { delay_ms, stall_ms, stall_one_in }: &SlowSyncs| {
            format!("{delay_ms} {stall_ms} {stall_one_in} {seed}\n")
        };
        let file = self.folder_of(id).join(ORDERS_FILE);
        let draft = file.with_extension("new");
        std::fs::write(&draft, String::from_iter(faults.iter().map(order)))?;
        Ok(std::fs::rename(draft, file)?)
    }

    /// How many syncs have been held up, and how many of those stalled.
    pub fn slowed_syncs(&self) -> (usize, usize) {
        let tally = |id| std::fs::read(self.folder_of(id).join(TALLY_FILE)).unwrap_or_default();
        let tallies = Vec::from_iter(self.nodes().into_iter().flat_map(tally));
        let count = |mark| tallies.iter().filter(|it| **it == mark).count();
        (count(SLOWED) + count(STALLED), count(STALLED))
    }
}
