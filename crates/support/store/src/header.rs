//! The one bit of a redb file that no checksum covers and that can undo a commit.
//!
//! The header has slots for two commits, and a bit that names the newer. After a commit in two phases
//! redb believes that bit. The offsets are from redb's `docs/design.md`, and a test holds them to it.

use std::fs::File;
use std::os::unix::fs::FileExt;

use redb::StorageBackend;

use crate::memory::Memory;

const FLAGS_AT: usize = 9;
const NEWER_SLOT_FLAG: u8 = 1;
const TWO_PHASE_FLAG: u8 = 4;
/// Where each slot has its commit's number.
const NUMBERS_AT: [usize; 2] = [168, 296];

/// If the header names the older commit, a copy of the file that names the newer. A crash between the
/// two phases leaves that too, and then either is right. Whether the copy is sound is for redb to say.
pub(crate) fn with_newer_commit(file: &File) -> Option<Memory> {
    let mut header = [0; 320];
    file.read_exact_at(&mut header, 0).ok()?;
    let flags = header[FLAGS_AT];
    let number = |flags: u8| {
        let at = NUMBERS_AT[usize::from(flags & NEWER_SLOT_FLAG)];
        header[at..].first_chunk().copied().map(u64::from_le_bytes)
    };
    let other = flags ^ NEWER_SLOT_FLAG;
    if flags & TWO_PHASE_FLAG == 0 || number(other) <= number(flags) {
        return None;
    }
    let (copy, _unread_shows_as_damage) = Memory::copy_of(file).ok()?;
    copy.write(FLAGS_AT as u64, &[other]).ok()?;
    Some(copy)
}
