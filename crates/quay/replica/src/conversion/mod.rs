//! Converting the folder of a replica that an earlier release wrote, and reading a stopped one's state.
//!
//! The old files are moved aside, the log last, and the new ones then take their place. No replica
//! opens the folder meanwhile, and converting starts by undoing whatever an earlier try has done.

mod old_files;

use std::{
    fs::{self, File},
    io::{self, ErrorKind, Write},
    ops::Bound::Unbounded,
    path::Path,
    sync::Arc,
};

pub use old_files::Release;
use quay_proof::CertifiedHeader;
use quay_state::{Genesis, Network, QuayHeight, bridge::RULES_VERSION, earlier_rules::LAST_RULES};
use redb::{StorageBackend, backends::FileBackend};
use store::Store;

use crate::{
    FINAL_STATE_FILE, FinalState, Head, Options, Replica, SnapshotError, StoreError,
    log::Log,
    open::{DRAFTS_FOLDER, first_head},
    saved_state,
};

/// Where the old files go, inside the replica's folder.
pub const OLD_FILES_FOLDER: &str = "before-rules-4";
/// The release whose names today's files have.
const NEW: Release = Release::Rules3;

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
    #[error(
        "it holds no copy of Quay. If a service runs this node with another `data_dir`, \
         name that, as docs/operating/upgrading.md says"
    )]
    Empty,
    #[error(
        "it has the earlier release's files both in place and in `{OLD_FILES_FOLDER}`, as when a \
         backup is poured over it: restore that into an empty folder"
    )]
    Mixed,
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

/// The earlier release that `folder` must be converted from, if any. A running node's folder
/// can't be read, so that is an error unless its files' names tell.
pub fn written_by(folder: &Path) -> Result<Option<Release>, ConversionError> {
    let is_cut_short = folder.join(DRAFTS_FOLDER).exists();
    let aside = Release::named_in(&folder.join(OLD_FILES_FOLDER)).filter(|_| is_cut_short);
    let named = aside.or(Release::named_in(folder));
    if named.is_none() && !folder.join(NEW.checkpoint()).exists() {
        return Err(ConversionError::Empty);
    }
    let named = named.unwrap_or(NEW);
    Ok((is_cut_short || named != NEW || is_under_last_rules(folder)?).then_some(named))
}

/// The log says so, and so does the checkpoint if the log is lost. A replica that never saved a block
/// may be any release's, and converting it does no harm.
fn is_under_last_rules(folder: &Path) -> Result<bool, ConversionError> {
    let logged = peek(&folder.join(NEW.log()))?.and_then(|it| Log(Arc::new(it)).rules().ok());
    Ok(match logged {
        Some(rules @ LAST_RULES..) => rules == LAST_RULES,
        Some(_) => checkpointed(folder)?.is_none_or(|it| it.next_rules() == LAST_RULES),
        None => checkpointed(folder)?.is_some_and(|it| it.next_rules() == LAST_RULES),
    })
}

fn checkpointed(folder: &Path) -> Result<Option<FinalState>, ConversionError> {
    Ok(peek(&folder.join(NEW.checkpoint()))?.and_then(|it| saved_state::as_stored(&it).ok()?))
}

/// Whether the stopped replica in `folder` holds a certificate that `network`'s sequencers didn't sign.
pub fn is_of_another_network(folder: &Path, network: &Network) -> Result<bool, ConversionError> {
    let (mut handovers, mut head) = (Vec::new(), None);
    if let Some(log) = peek(&folder.join(NEW.log()))?.map(|it| Log(Arc::new(it))) {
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
    if head.is_none()
        && let Some(saved) = checkpointed(folder)?
    {
        (handovers, head) = (saved.handovers, Some(saved.head));
    }
    let first = handovers.first().or(head.as_ref());
    Ok(first.is_some_and(|it| it.certificate.epoch == 0 && it.verify(network).is_err()))
}

/// The state after the last block of the stopped replica in `folder`. An earlier release's blocks
/// can't be executed, so its folder has one only if the vote halted it.
pub fn last_state(folder: &Path, genesis: &Genesis) -> Result<Option<FinalState>, ConversionError> {
    if written_by(folder)?.is_some() {
        undo(folder)?;
        return Ok(checkpointed(folder)?.filter(|it| it.next_rules() == RULES_VERSION));
    }
    // A replica mends its files as it opens, at the price of blocks that may be the last copies.
    let scratch = tempfile::tempdir()?;
    for name in NEW.files().iter().filter(|name| folder.join(name).is_file()) {
        fs::copy(folder.join(name), scratch.path().join(name))?;
    }
    let replica = Replica::open_with_copy(scratch.path(), genesis, Options::default())?;
    let (head, handovers) = (replica.head(), replica.succession().since(0).to_vec());
    let log = peek(&folder.join(NEW.log()))?
        .ok_or_else(|| StoreError::damaged("its log of blocks can't be read"))?;
    Log(Arc::new(log)).scan_from(head.height().next(), |_| {
        Err(StoreError::damaged("it has blocks that no sound checkpoint leads to"))
    })?;
    let Some(certified) = head.certified().filter(|_| head.is_provable()) else {
        return Ok(FinalState::read(&folder.join(FINAL_STATE_FILE))?);
    };
    Ok(Some(FinalState { handovers, head: certified, entries: head.state().entries().collect() }))
}

/// Has the replica in `folder` start from `last`, with what its log held of the blocks up to that.
pub fn convert(
    folder: &Path,
    genesis: &Genesis,
    last: &FinalState,
) -> Result<Converted, ConversionError> {
    undo(folder)?;
    let old = written_by(folder)?.ok_or(ConversionError::NoOldFiles)?;
    let _locks = [lock(&folder.join(old.log()))?, lock(&folder.join(old.checkpoint()))?];
    let drafts = begin(folder)?;
    let drafted = draft(old, folder, genesis, last);
    let converted = drafted.or_else(|error| remove(&drafts).map_err(Into::into).and(Err(error)))?;

    fs::create_dir_all(folder.join(OLD_FILES_FOLDER))?;
    move_all(folder, &folder.join(OLD_FILES_FOLDER), old.files().iter().rev().copied())?;
    move_all(&drafts, folder, [FINAL_STATE_FILE, NEW.log()])?;
    remove(&drafts)?;
    Ok(converted)
}

/// Gives `folder` back to the earlier release, unless its replica has taken a block since it was converted.
pub fn undo(folder: &Path) -> Result<(), ConversionError> {
    let aside = folder.join(OLD_FILES_FOLDER);
    if let Some(old) = Release::named_in(&aside) {
        if folder.join(DRAFTS_FOLDER).exists() {
            // Only the earlier release can have run here since, on files that it began afresh.
            drop(lock(&folder.join(NEW.log()))?);
        } else if is_under_last_rules(folder)? {
            return Err(ConversionError::Mixed);
        } else if has_gone_on(folder)? {
            return Err(ConversionError::GoneOn);
        }
        drop(lock(&aside.join(old.log()))?);
        begin(folder)?;
        NEW.files().iter().try_for_each(|name| remove(&folder.join(name)))?;
        move_all(&aside, folder, [old.log()])?;
    }
    let old = written_by(folder)?.ok_or(ConversionError::NoOldFiles)?;
    drop(lock(&folder.join(old.log()))?);
    move_all(&aside, folder, old.files().iter().copied())?;
    Ok(remove(&folder.join(DRAFTS_FOLDER))?)
}

fn has_gone_on(folder: &Path) -> Result<bool, ConversionError> {
    let mut has_gone_on = false;
    if let Some(store) = open(&folder.join(NEW.checkpoint()))? {
        has_gone_on |= saved_state::whole_header(&store)?.is_some();
    }
    if let Some(store) = open(&folder.join(NEW.log()))? {
        Log(store).scan(|record| {
            has_gone_on |= !record.is_carried;
            Ok(())
        })?;
    }
    Ok(has_gone_on)
}

/// Makes the folder for drafts, which keeps replicas out until it is removed.
fn begin(folder: &Path) -> io::Result<std::path::PathBuf> {
    let drafts = folder.join(DRAFTS_FOLDER);
    fs::create_dir_all(&drafts)?;
    File::open(folder)?.sync_all()?;
    Ok(drafts)
}

/// Writes the new files among the drafts. It reads copies of the old ones, since opening a store may write to it.
fn draft(
    old: Release,
    folder: &Path,
    genesis: &Genesis,
    last: &FinalState,
) -> Result<Converted, ConversionError> {
    let drafts = folder.join(DRAFTS_FOLDER);
    let open_copy = |name| -> Result<Store, ConversionError> {
        let (file, copy) = (folder.join(name), drafts.join(format!("old-{name}")));
        // The old log's place tells how far a conversion has come, so there must be one.
        File::options().append(true).create(true).open(&file)?;
        fs::copy(file, &copy)?;
        Ok(Store::open(&copy).map_err(StoreError::from)?)
    };
    let old_log = Log(Arc::new(open_copy(old.log())?));
    let mut succession = old_log.succession(genesis.network())?;
    let own = match old.saved_state(&open_copy(old.checkpoint())?)? {
        Some(saved) => saved.convert(&mut succession)?,
        None => first_head(Some(folder), genesis, &mut succession)?,
    };
    let log = Log(Arc::new(Store::open(&drafts.join(NEW.log())).map_err(StoreError::from)?));
    let head = last.convert(&mut succession)?;
    let logged = old.carry_blocks(&old_log.0, &log)?.filter(|it| it.height > own.height());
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
    log.write_rules(RULES_VERSION)?;
    log.0.check_saved().map_err(StoreError::from)?;
    let mut file = File::create(drafts.join(FINAL_STATE_FILE))?;
    file.write_all(&last.to_file())?;
    file.sync_all()?;
    Ok(Converted { head, held: held.height })
}

/// A copy of the store `file`, unless that is missing or damaged.
fn peek(file: &Path) -> Result<Option<Store>, ConversionError> {
    drop(lock(file)?);
    Ok(Store::copy_of(file).ok())
}

/// The store `file`, if that exists.
fn open(file: &Path) -> Result<Option<Arc<Store>>, ConversionError> {
    let exists = lock(file)?.is_some();
    Ok(exists.then(|| Store::open(file).map(Arc::new)).transpose().map_err(StoreError::from)?)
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
