//! Bringing the votes of release 0.1.0, which had a file for each view, into today's log.
//! Only `ferryd upgrade` calls this.

use std::{io, path::Path};

use bytes::Bytes;
use commonware_runtime::{Blob, Metrics, ReadOptions, Storage};
use commonware_storage::journal::Error;

use super::{VoteLog, names_in};
use crate::{rejoin::Memory, stores::Stores};

/// Copies those votes, in the stopped engine's `folder`. It can be repeated, and leaves the old files
/// as they are. It starts a runtime, so call it outside any other.
pub fn copy_earlier_votes(folder: &Path, prefix: &str, sequencers: usize) -> io::Result<()> {
    let stem = format!("{prefix}-votes-");
    for entry in std::fs::read_dir(folder).into_iter().flatten() {
        let name = entry?.file_name();
        let Some(name) = name.to_str() else { continue };
        if let Some(Ok(epoch)) = name.strip_prefix(&stem).map(str::parse) {
            let stores = Stores::new(prefix, sequencers);
            crate::tcp::run(folder, async |disk| copy(disk, &stores, epoch, name).await)
                .map_err(io::Error::other)?;
        }
    }
    Ok(())
}

pub(super) async fn copy<E: Storage + Metrics>(
    disk: E,
    stores: &Stores,
    epoch: u64,
    partition: &str,
) -> Result<(), Error> {
    let log =
        VoteLog::open(disk.child("log"), stores, epoch, Default::default(), Memory::new(true));
    let log = log.await?;
    let mut log = log.0.lock().await;
    for name in names_in(&disk, partition).await? {
        let (file, size_bytes) = disk.open(partition, &name).await?;
        let bytes = file.read_at(0, size_bytes as usize, ReadOptions::default()).await?;
        *log.change(&Bytes::from(name)) = bytes.coalesce().as_ref().to_vec();
        log.save().await?;
    }
    Ok(())
}
