//! The earlier versions of a replica's files, told by their names.

use std::path::Path;

use replica::stopped;

/// An earlier version of a replica's files.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum OldFormat {
    /// Release 0.1.0's.
    Version1 = 1,
    /// That of 0.2.0 and 0.3.0.
    Version2 = 2,
}

impl OldFormat {
    /// The newest format that has a file in `folder`.
    pub(crate) fn found_in(folder: &Path) -> Option<Self> {
        let has_files = |old: &Self| old.files().iter().any(|name| folder.join(name).exists());
        [Self::Version2, Self::Version1].into_iter().find(has_files)
    }

    /// The names of the log, the checkpoint, the checkpoint's copy and the folder of old blocks.
    pub(crate) fn files(self) -> [String; 4] {
        stopped::files(self as u32)
    }
}
