//! Reading the folder of a replica that isn't running, with no change to its files.

use std::{
    fs::{self, File},
    io::{self, ErrorKind},
    ops::Bound::Unbounded,
    path::Path,
    sync::Arc,
};

use params::formats::REPLICA;
use quay_proof::{CertifiedHeader, Succession};
use quay_state::{Genesis, Network};
use redb::{StorageBackend, backends::FileBackend};
use store::Store;

use crate::{Head, Options, Replica, StoreError, log::Log, saved_state};

/// The names of the log, the checkpoint, the checkpoint's copy and the folder of old blocks, in this
/// version of a replica's format.
pub fn files(version: u32) -> [String; 4] {
    let [log, checkpoint, copy] =
        ["blocks", "checkpoint", "checkpoint-copy"].map(|name| format!("{name}.v{version}.redb"));
    [log, checkpoint, copy, format!("old-blocks.v{version}")]
}

/// Keeps a node from opening its files, until it is dropped.
pub struct Lock {
    _files: Vec<FileBackend>,
}

/// Takes the locks that a running node holds on its files of format `version`. It reads nothing.
pub fn lock(folder: &Path, version: u32) -> Result<Lock, StoreError> {
    let mut locked = Vec::new();
    for name in &files(version)[..2] {
        let file = match File::options().read(true).write(true).open(folder.join(name)) {
            Err(error) if error.kind() == ErrorKind::NotFound => continue,
            opened => FileBackend::new(opened?),
        };
        if !file.try_lock_range(Unbounded, Unbounded).map_err(io::Error::other)? {
            return Err(StoreError::Running);
        }
        locked.push(file);
    }
    Ok(Lock { _files: locked })
}

/// Copies in memory of the log and the checkpoint, unless they are missing or damaged.
fn peek(folder: &Path) -> Result<(Option<Log>, Option<Store>), StoreError> {
    drop(lock(folder, REPLICA.version)?);
    let [log, checkpoint, ..] = files(REPLICA.version);
    let copy_of = |name| Store::copy_of(&folder.join(name)).ok();
    Ok((copy_of(log).map(|store| Log(Arc::new(store))), copy_of(checkpoint)))
}

/// Whether the replica has saved no block or state. A file that is damaged may hold some.
pub fn is_blank(folder: &Path) -> Result<bool, StoreError> {
    drop(lock(folder, REPLICA.version)?);
    let [log, checkpoints @ .., _] = files(REPLICA.version).map(|name| folder.join(name));
    let has_no_block = |store| Log(Arc::new(store)).is_empty();
    let has_no_state = |store| matches!(saved_state::head(&store), Ok(None));
    Ok((!log.exists() || Store::copy_of(&log).is_ok_and(has_no_block))
        && checkpoints
            .iter()
            .all(|file| !file.exists() || Store::copy_of(file).is_ok_and(has_no_state)))
}

/// Whether the replica holds a certificate that `network`'s sequencers didn't sign.
pub fn is_of_another_network(folder: &Path, network: &Network) -> Result<bool, StoreError> {
    let ((log, checkpoint), mut handovers, mut head) = (peek(folder)?, Vec::new(), None);
    if let Some(log) = log {
        handovers = log.handovers()?;
        log.scan(|record| {
            let header = record.header().clone();
            head = record
                .certificate
                .map(|certificate| CertifiedHeader { header, certificate })
                .or(head.take());
            Ok(())
        })?;
    }
    if let (None, Some(checkpoint)) = (&head, checkpoint) {
        (handovers, head) = (saved_state::handovers(&checkpoint)?, saved_state::head(&checkpoint)?);
    }
    let first = handovers.first().or(head.as_ref());
    Ok(first.is_some_and(|head| head.certificate.epoch == 0 && head.verify(network).is_err()))
}

/// The state after the replica's last block, and the handovers that it knows.
pub fn head(folder: &Path, genesis: &Genesis) -> Result<(Head, Arc<Succession>), StoreError> {
    let log =
        peek(folder)?.0.ok_or_else(|| StoreError::damaged("its log of blocks can't be read"))?;
    // A replica mends its files as it opens, at the price of blocks that may be the last copies.
    let scratch = tempfile::tempdir()?;
    for name in files(REPLICA.version).iter().filter(|name| folder.join(name).is_file()) {
        fs::copy(folder.join(name), scratch.path().join(name))?;
    }
    let replica = Replica::open_with_copy(scratch.path(), genesis, Options::default())?;
    log.scan_from(replica.head().height().next(), |_| {
        Err(StoreError::damaged("it has blocks that no sound checkpoint leads to"))
    })?;
    if replica.is_light() {
        return Err(StoreError::Light);
    }
    Ok((replica.head(), replica.succession()))
}
