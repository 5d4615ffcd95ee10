//! Where a file that the user named really is.

use std::path::{Path, PathBuf};

/// The file that a symbolic link names. Saving over the link would leave that file as it was.
pub(super) fn resolved(path: &Path) -> PathBuf {
    path.canonicalize().unwrap_or_else(|_| path.into())
}

pub(super) fn folder_of(path: &Path) -> &Path {
    path.parent().filter(|folder| !folder.as_os_str().is_empty()).unwrap_or(Path::new("."))
}
