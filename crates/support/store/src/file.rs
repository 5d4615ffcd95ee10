//! A store's file, which is only ever replaced whole.

use std::fs::File;
use std::io::{self, ErrorKind};
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use redb::StorageBackend;

use crate::Fault;
use crate::memory::Memory;

/// The file, if there is one. On a disk that has turned read-only it can still be copied.
pub(crate) fn open(path: &Path) -> io::Result<Option<File>> {
    match File::options().read(true).write(true).open(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        Err(error) if error.kind() == ErrorKind::ReadOnlyFilesystem => File::open(path).map(Some),
        opened => opened.map(Some),
    }
}

/// Writes to a file that was deleted or moved away succeed, but no restart would find them.
pub(crate) fn check_is_at(path: &Path, file: &File) -> io::Result<()> {
    let is_same = std::fs::metadata(path)?.ino() == file.metadata()?.ino();
    is_same.then_some(()).ok_or_else(|| io::Error::other("another file has taken its place"))
}

/// Whether a person must mend this, as with a wrong path, or a second process on one folder.
pub(crate) fn is_misuse(fault: &Fault) -> bool {
    use ErrorKind::{NotADirectory, NotFound, PermissionDenied};
    match fault {
        Fault::Io(error) => matches!(error.kind(), NotADirectory | NotFound | PermissionDenied),
        other => matches!(other, Fault::DatabaseAlreadyOpen),
    }
}

/// A copy of the file that lacks only what is lost for good: what can't be read twice, though the file's
/// first chunk can, and the disk takes a write in between. Any other failure may pass, so it is an error.
pub(crate) fn copy_patiently(path: &Path, file: &File) -> Result<Memory, Fault> {
    let (bytes, unread) = Memory::copy_of(file)?;
    if unread.is_empty() {
        return Ok(bytes);
    }
    let draft = path.with_extension("new");
    let written = std::fs::write(&draft, [1]).and_then(|()| File::open(&draft)?.sync_all());
    let _may_not_exist = std::fs::remove_file(&draft);
    let (bytes, unread_again) = Memory::copy_of(file)?;
    if unread_again.is_empty() || written.is_ok() && unread_again == unread && unread[0] > 0 {
        return Ok(bytes);
    }
    Err(io::Error::other("the disk fails to read it, so it is left as it is").into())
}

/// Makes `bytes` the file at `path`, whole or not at all. A damaged one is kept beside it.
pub(crate) fn replace(path: &Path, bytes: &Memory, is_damaged: bool) -> Result<File, Fault> {
    let folder = path.parent().filter(|it| !it.as_os_str().is_empty()).unwrap_or(Path::new("."));
    std::fs::create_dir_all(folder)?;
    // Finding that out by writing would fill the disk for its other users, at every attempt.
    let disk = rustix::fs::statvfs(folder).map_err(io::Error::from)?;
    if disk.f_bavail.saturating_mul(disk.f_frsize) < bytes.len()? {
        let reason =
            format!("the disk is full, and this needs {} MiB", bytes.len()?.div_ceil(1 << 20));
        return Err(io::Error::new(ErrorKind::StorageFull, reason).into());
    }
    let draft = path.with_extension("new");
    let file = File::options().read(true).write(true).create(true).truncate(true).open(&draft)?;
    bytes.copy_to(&file).inspect_err(|_| _ = std::fs::remove_file(&draft))?;
    if is_damaged {
        // A link, so that no crash leaves the name with no file, which would read as a new store.
        let aside = path.with_extension("damaged");
        let _only_evidence = (std::fs::remove_file(&aside), std::fs::hard_link(path, &aside));
    }
    std::fs::rename(draft, path)?;
    File::open(folder)?.sync_all()?;
    Ok(file)
}
