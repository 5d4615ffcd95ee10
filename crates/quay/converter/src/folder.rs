//! Converting a replica's folder.
//!
//! The new files are made in a fresh folder of drafts, from a final state. They are then moved in, and
//! only after that are the old ones set aside. Each release refuses a folder that holds another's
//! files, so no node starts on half a conversion, and the next run finishes one that was cut short.

use std::{
    fs::{self, File},
    io::{self, ErrorKind, Write},
    path::Path,
};

use params::formats::REPLICA;
use quay_proof::{Committees, Succession};
use quay_state::{Genesis, QuayHeight};
use replica::{Head, stopped};

use crate::{Error, FINAL_STATE_FILE, FinalState, OldFormat, old_files::OldFolder, rules_4_blocks};

/// Where the old files go, inside the replica's folder.
pub const OLD_FILES_FOLDER: &str = "before-rules-5";
const DRAFTS_FOLDER: &str = "converting";

/// What a replica's folder holds.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Folder {
    /// No replica's files.
    Missing,
    /// This release's files, with no block or state in them.
    Blank,
    /// An earlier release's files.
    Old(OldFormat),
    /// This release's files.
    Current,
}

impl Folder {
    /// Looks at `folder`, and first finishes a conversion that was cut short while it moved files.
    /// It fails if this release's node is running there.
    pub fn of(folder: &Path) -> Result<Self, Error> {
        let [log, checkpoint, copy, _] = stopped::files(REPLICA.version);
        let drafts = folder.join(DRAFTS_FOLDER);
        if drafts.join(FINAL_STATE_FILE).exists() && !drafts.join(&checkpoint).exists() {
            install(folder)?;
        }
        let has_new_files = [log, checkpoint, copy].iter().any(|name| folder.join(name).exists());
        let is_current = has_new_files && !stopped::is_blank(folder)?;
        Ok(match OldFormat::found_in(folder) {
            Some(_) if is_current => return Err(Error::Mixed),
            Some(format) => Self::Old(format),
            None if is_current => Self::Current,
            None if has_new_files => Self::Blank,
            None => Self::Missing,
        })
    }

    /// Whether `folder` has an earlier release's files. This reads only their names.
    pub fn is_old(folder: &Path) -> bool {
        OldFormat::found_in(folder).is_some()
    }
}

/// What a conversion made.
pub struct Converted {
    /// Where the replica now starts.
    pub head: Head,
    /// The newest block that the old replica held. It missed any above that.
    pub held: QuayHeight,
}

/// The state after the last block of the stopped replica in `folder`. An earlier release's blocks
/// can't be executed, so its folder has one only if the vote halted it.
pub fn last_state(folder: &Path, genesis: &Genesis) -> Result<Option<FinalState>, Error> {
    if let Folder::Old(format) = Folder::of(folder)? {
        let _locks = stopped::lock(folder, format as u32)?;
        let saved = OldFolder::new(format, folder, &std::env::temp_dir())?.saved_state()?;
        return Ok(saved.filter(FinalState::is_halted_by_vote));
    }
    let (head, succession) = stopped::head(folder, genesis)?;
    let Some(certified) = head.certified().filter(|_| head.is_provable()) else {
        return FinalState::read(&folder.join(FINAL_STATE_FILE));
    };
    let (handovers, entries) = (succession.since(0).to_vec(), head.state().entries().collect());
    Ok(Some(FinalState { handovers, head: certified, entries }))
}

/// Has the replica in `folder` start from `last`, with what its old log held of the blocks up to that.
/// The folder may be empty.
pub fn convert(folder: &Path, genesis: &Genesis, last: &FinalState) -> Result<Converted, Error> {
    let format = match Folder::of(folder)? {
        Folder::Current => return Err(Error::Current),
        Folder::Old(format) => Some(format),
        Folder::Missing | Folder::Blank => None,
    };
    let _locks = format.map(|format| stopped::lock(folder, format as u32)).transpose()?;
    let drafts = folder.join(DRAFTS_FOLDER);
    remove(&drafts)?;
    fs::create_dir_all(&drafts)?;
    let old = format.map(|format| OldFolder::new(format, folder, &drafts)).transpose()?;
    let drafted = write_fresh(&drafts, genesis, last, old);
    let converted =
        drafted.or_else(|error| remove(&drafts).map_err(Error::from).and(Err(error)))?;
    stopped::files(REPLICA.version).iter().try_for_each(|blank| remove(&folder.join(blank)))?;
    install(folder)?;
    Ok(converted)
}

/// Fills the folder `fresh` with a replica that starts from `last`. The final state's file comes last,
/// and so shows that the rest is whole.
fn write_fresh(
    fresh: &Path,
    genesis: &Genesis,
    last: &FinalState,
    old: Option<OldFolder>,
) -> Result<Converted, Error> {
    let mut succession = Succession::new(genesis.network());
    let (handovers, blocks) = old.as_ref().map(OldFolder::log).transpose()?.unwrap_or_default();
    handovers.iter().try_for_each(|handover| succession.learn(handover))?;
    let saved = old.as_ref().map(OldFolder::saved_state).transpose()?.flatten();
    let own = match saved {
        Some(saved) => saved.convert(&mut succession)?,
        None => Head::of_genesis(genesis, succession.network())?,
    };
    let head = last.convert(&mut succession)?;

    let logged = blocks.last().map(|block| &block.header);
    let held = logged.filter(|header| header.height > own.height()).unwrap_or(own.header());
    let handed_over = succession.since(0).last().map(|handover| handover.header.height);
    let newest = handed_over.unwrap_or_default().max(held.height);
    if newest > head.height() {
        return Err(Error::Ahead { held: newest, last: head.height() });
    }
    if held.height == head.height() && held != head.header()
        || !head.state().could_descend_from(own.state())
    {
        return Err(Error::Unrelated);
    }
    let held = held.height;
    if let Some(old) = old.filter(|_| last.rules() == 4 && logged == Some(head.header())) {
        old.move_log_to(&fresh.join(rules_4_blocks::FILE))?;
        rules_4_blocks::keep(&fresh.join(rules_4_blocks::FILE), last)?;
    }
    replica::write_folder(fresh, &head, &succession, blocks)?;

    let mut file = tempfile::Builder::new().permissions(readable()).tempfile_in(fresh)?;
    file.write_all(&last.to_file())?;
    file.as_file().sync_all()?;
    file.persist(fresh.join(FINAL_STATE_FILE)).map_err(io::Error::from)?;
    File::open(fresh)?.sync_all()?;
    Ok(Converted { head, held })
}

fn readable() -> fs::Permissions {
    std::os::unix::fs::PermissionsExt::from_mode(0o644)
}

/// Moves the finished drafts into `folder`, and any old files aside. Every step can be repeated.
fn install(folder: &Path) -> io::Result<()> {
    let (drafts, aside) = (folder.join(DRAFTS_FOLDER), folder.join(OLD_FILES_FOLDER));
    let [log, checkpoint, ..] = stopped::files(REPLICA.version);
    // In a folder with no old files, a node can start from the checkpoint alone, and begin a log.
    move_all(&drafts, folder, [checkpoint, log].iter().filter(|name| !folder.join(name).exists()))?;
    for format in [OldFormat::Version1, OldFormat::Version2] {
        move_all(folder, &aside, format.files())?;
    }
    move_all(folder, &aside, [FINAL_STATE_FILE])?;
    move_all(&drafts, folder, [rules_4_blocks::FILE, FINAL_STATE_FILE])?;
    remove(&drafts)
}

/// Moves those of `names` that exist. Each move is on the disk before the next.
fn move_all(from: &Path, to: &Path, names: impl IntoIterator<Item: AsRef<Path>>) -> io::Result<()> {
    for name in names.into_iter().filter(|name| from.join(name).exists()) {
        fs::create_dir_all(to)?;
        remove(&to.join(&name))?;
        fs::rename(from.join(&name), to.join(&name))?;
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
