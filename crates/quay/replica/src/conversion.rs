//! Converting the folder of a replica that the earlier release wrote.
//!
//! The old files are only ever copied and moved. The old log moves last, so a folder that still has
//! it in place is unconverted, and converting starts again from the beginning.

use std::{
    fs::{self, File},
    io::{self, ErrorKind, Write},
    ops::Bound::Unbounded,
    path::Path,
    sync::Arc,
};

use params::formats::REPLICA;
use quay_proof::{Certificate, SnapshotChunk};
use quay_state::{Genesis, Header, Outcome, QuayHeight, codec, version_1};
use redb::{StorageBackend, backends::FileBackend};
use store::{Store, Table};

use crate::{
    Applied, FINAL_STATE_FILE, FinalState, Head, SnapshotError, StoreError, checkpoints,
    log::{Log, Record},
    open::first_head,
};

/// Where the old files go, inside the replica's folder.
pub const OLD_FILES_FOLDER: &str = "before-upgrade";
const OLD_LOG: &str = "blocks.v1.redb";
const OLD_CHECKPOINT: &str = "checkpoint.v1.redb";
/// In the order that they are moved away.
const OLD_FILES: [&str; 4] = ["old-blocks.v1", "checkpoint-copy.v1.redb", OLD_CHECKPOINT, OLD_LOG];
/// The old log's blocks, and the old checkpoint's header and chunks.
const OLD_ROWS: Table = Table(1);
/// Holds copies of the old files, since opening a store may write to it, and the new log until it is whole.
const DRAFTS_FOLDER: &str = "converting";
const RECORDS_A_WRITE: usize = 1024;

/// Why a folder was left as it was.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "each variant's message describes it and its fields")]
pub enum ConversionError {
    #[error("its node is running: stop it, and run this again")]
    Running,
    #[error(
        "it holds block {held}, which is above the final state's {last}: \
         halt Quay, and take the final state from a node that has every block"
    )]
    Ahead { held: QuayHeight, last: QuayHeight },
    #[error("the final state doesn't follow from the blocks that this node holds")]
    Unrelated,
    #[error("it holds blocks under the new rules, so there is no going back")]
    GoneOn,
    #[error("it holds no files of the earlier release")]
    NoOldFiles,
    #[error("the final state is false: {0}")]
    False(#[from] SnapshotError),
    #[error(transparent)]
    Store(#[from] StoreError),
    #[error(transparent)]
    Io(#[from] io::Error),
}

/// What a conversion made.
pub struct Converted {
    /// Where the replica now starts.
    pub head: Head,
    /// The newest block that the old replica held. It missed any above that.
    pub held: QuayHeight,
}

/// Whether `folder` holds a replica that this release can't open until it is converted.
pub fn is_unconverted(folder: &Path) -> bool {
    OLD_FILES.iter().any(|name| folder.join(name).exists())
}

/// Whether this release has converted `folder`, or has run in it.
pub fn has_new_files(folder: &Path) -> bool {
    folder.join(new_name("blocks")).exists()
}

/// Has the replica in `folder` start from `last`, with what its log held of the blocks up to that.
pub fn convert(
    folder: &Path,
    genesis: &Genesis,
    last: &FinalState,
) -> Result<Converted, ConversionError> {
    undo(folder)?;
    let _locks = [lock(&folder.join(OLD_LOG))?, lock(&folder.join(OLD_CHECKPOINT))?];
    let drafts = folder.join(DRAFTS_FOLDER);
    fs::create_dir(&drafts)?;
    let drafted = draft(folder, &drafts, genesis, last);
    let converted = drafted.or_else(|error| remove(&drafts).map_err(Into::into).and(Err(error)))?;

    move_all(&drafts, folder, [FINAL_STATE_FILE, &new_name("blocks")])?;
    remove(&drafts)?;
    fs::create_dir_all(folder.join(OLD_FILES_FOLDER))?;
    move_all(folder, &folder.join(OLD_FILES_FOLDER), OLD_FILES)?;
    Ok(converted)
}

/// Gives `folder` back to the earlier release, unless its replica has taken a block since it was converted.
pub fn undo(folder: &Path) -> Result<(), ConversionError> {
    let [log, checkpoint] = ["blocks", "checkpoint"].map(|it| folder.join(new_name(it)));
    drop(lock(&log)?);
    let open = |file: &Path| file.exists().then(|| Store::open(file)).transpose();
    let mut has_gone_on = false;
    if let Some(store) = open(&checkpoint).map_err(StoreError::from)? {
        has_gone_on |= checkpoints::whole_header(&store)?.is_some();
    }
    if let Some(store) = open(&log).map_err(StoreError::from)? {
        Log(Arc::new(store)).scan(|record| {
            has_gone_on |= !record.is_carried;
            Ok(())
        })?;
    }
    if has_gone_on {
        return Err(ConversionError::GoneOn);
    }
    move_all(&folder.join(OLD_FILES_FOLDER), folder, OLD_FILES.into_iter().rev())?;
    if log.exists() && !is_unconverted(folder) {
        return Err(ConversionError::NoOldFiles);
    }
    let others = [new_name("checkpoint-copy"), FINAL_STATE_FILE.into(), DRAFTS_FOLDER.into()];
    let others = others.map(|name| folder.join(name));
    Ok([log, checkpoint].iter().chain(&others).try_for_each(|it| remove(it))?)
}

/// Writes the new files in `drafts`.
fn draft(
    folder: &Path,
    drafts: &Path,
    genesis: &Genesis,
    last: &FinalState,
) -> Result<Converted, ConversionError> {
    let open_copy = |name| -> Result<Store, ConversionError> {
        if folder.join(name).exists() {
            fs::copy(folder.join(name), drafts.join(name))?;
        }
        Ok(Store::open(&drafts.join(name)).map_err(StoreError::from)?)
    };
    let (old_log, saved) =
        (Log(Arc::new(open_copy(OLD_LOG)?)), saved_state(&open_copy(OLD_CHECKPOINT)?)?);
    let mut succession = old_log.succession(genesis.network())?;
    let own = match &saved {
        Some(saved) => saved.convert(&mut succession)?,
        None => first_head(None, genesis, &mut succession)?,
    };
    let log = Store::open(&drafts.join(new_name("blocks"))).map_err(StoreError::from)?;
    let log = Log(Arc::new(log));
    let head = last.convert(&mut succession)?;
    let logged = carry_blocks(&old_log.0, &log)?.filter(|it| it.height > own.height());
    let held = logged.unwrap_or_else(|| own.header().clone());

    let handed_over = succession.since(0).last().map(|it| it.header.height);
    if let Some(held) = handed_over.max(Some(held.height)).filter(|it| *it > head.height()) {
        return Err(ConversionError::Ahead { held, last: head.height() });
    }
    if held.height == head.height() && held != *head.header()
        || !head.state().could_descend_from(own.state())
    {
        return Err(ConversionError::Unrelated);
    }
    log.write_handovers(succession.since(0))?;
    log.0.check_saved().map_err(StoreError::from)?;
    let mut file = File::create(drafts.join(FINAL_STATE_FILE))?;
    file.write_all(&last.to_file())?;
    file.sync_all()?;
    Ok(Converted { head, held: held.height })
}

/// Copies the old log's blocks, so that their outcomes can still be proven and an operator can
/// check their facts. Returns the newest one's header.
fn carry_blocks(old: &Store, log: &Log) -> Result<Option<Header>, StoreError> {
    let (mut records, mut newest) = (Vec::<Record>::new(), None::<Header>);
    for row in old.rows(OLD_ROWS, &[]) {
        let (_, row) = row?;
        let ((certificate, outcomes), block) =
            codec::decode_prefix::<(Option<Certificate>, Vec<Outcome>)>(&row)?;
        let (block, ids) = version_1::block(block)?;
        // Damage may have left a hole, and a log has none.
        let follows = newest.as_ref().is_none_or(|it| it.digest() == block.header.parent);
        if !follows || records.len() == RECORDS_A_WRITE {
            let oldest = if follows { QuayHeight::GENESIS } else { block.header.height };
            log.write(&std::mem::take(&mut records), oldest)?;
        }
        newest = Some(block.header.clone());
        let applied = Arc::new(Applied::from_log(block, Some(ids), outcomes));
        records.push(Record { applied, certificate, is_carried: true });
    }
    log.write(&records, QuayHeight::GENESIS)?;
    Ok(newest)
}

/// What the old checkpoint holds, unless damage has taken any of it.
fn saved_state(old: &Store) -> Result<Option<FinalState>, StoreError> {
    let parts = old.rows(OLD_ROWS, &[]).collect::<Result<Vec<_>, _>>()?;
    let (handovers, is_whole) = (checkpoints::handovers(old)?, old.is_whole()?);
    let Some(((_, head), chunks)) = parts.split_first().filter(|_| is_whole) else {
        return Ok(None);
    };
    let mut saved = FinalState { handovers, head: codec::decode(head)?, entries: Vec::new() };
    for (_, chunk) in chunks {
        saved.entries.extend(codec::decode::<SnapshotChunk>(chunk)?.entries);
    }
    Ok(Some(saved))
}

fn new_name(stem: &str) -> String {
    format!("{stem}.v{}.redb", REPLICA.version)
}

/// Takes the lock that a running node holds on the store `file`, if that exists. It reads nothing.
fn lock(file: &Path) -> Result<Option<FileBackend>, ConversionError> {
    let file = match File::options().read(true).write(true).open(file) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
        opened => FileBackend::new(opened?),
    };
    let is_free = file.try_lock_range(Unbounded, Unbounded).map_err(io::Error::other)?;
    if is_free { Ok(Some(file)) } else { Err(ConversionError::Running) }
}

/// Moves those of `names` that exist. Each move is on the disk before the next.
fn move_all<'a>(
    from: &Path,
    to: &Path,
    names: impl IntoIterator<Item = &'a str>,
) -> io::Result<()> {
    for name in names.into_iter().filter(|name| from.join(name).exists()) {
        fs::rename(from.join(name), to.join(name))?;
        [to, from].iter().try_for_each(|folder| File::open(folder)?.sync_all())?;
    }
    Ok(())
}

fn remove(path: &Path) -> io::Result<()> {
    match if path.is_dir() { fs::remove_dir_all(path) } else { fs::remove_file(path) } {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
        removed => removed,
    }
}
