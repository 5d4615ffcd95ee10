//! Keeping what a failure leaves behind, when its own folder is about to be deleted.

use std::path::{Path, PathBuf};
use std::{fs, io};

use super::disk;
use super::member::{DATA_FOLDER, OLD_DATA_FOLDER};

/// Names the folder that gets a copy of each failure's record and logs.
const KEEP_VARIABLE: &str = "FERRY_KEEP";

/// Copies `folder` to a new one under [`KEEP_VARIABLE`], if that is set. The nodes' disks are left
/// out, since they can take gigabytes.
pub(crate) fn keep(folder: &Path) {
    let Some(kept) = std::env::var_os(KEEP_VARIABLE) else { return };
    let test = std::env::var("NEXTEST_TEST_NAME").unwrap_or_else(|_| "run".into());
    let prefix = test.replace("::", "-") + "-";
    let copy = || -> io::Result<PathBuf> {
        fs::create_dir_all(&kept)?;
        let to = tempfile::TempDir::with_prefix_in(prefix, &kept)?.keep();
        disk::copy_without(folder, &to, &[DATA_FOLDER, OLD_DATA_FOLDER]).map(|()| to)
    };
    match copy() {
        Ok(to) => eprintln!("the record and logs are kept in {}", to.display()),
        Err(error) => eprintln!("can't keep {}: {error}", folder.display()),
    }
}
