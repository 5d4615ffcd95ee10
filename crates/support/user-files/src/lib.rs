//! Paths as people type them, and text files as their editors save them.
//!
//! Every path from a command line, a variable or a configuration goes through [`locate`], and every
//! text file that a person may have saved goes through [`read_text`].

use std::io::{self, ErrorKind, Read};
use std::path::{Path, PathBuf};

/// What editors on Windows put at the start of a UTF-8 file.
pub const BYTE_ORDER_MARK: &str = "\u{feff}";

/// Where a typed `path` leads from `folder`. A leading `~` is the home folder, which a shell leaves
/// unexpanded in quotes, after `--option=`, and in a variable that a service manager sets.
///
/// Earlier releases made a folder named `~`. What exists there is still found, so that no node or
/// wallet loses its data.
pub fn locate(folder: &Path, path: &Path) -> PathBuf {
    let literal = folder.join(path);
    match (path.strip_prefix("~"), std::env::home_dir()) {
        (Ok(rest), Some(home)) if !literal.exists() => home.join(rest),
        _ => literal,
    }
}

/// As [`locate`], from the working folder.
pub fn typed_path(path: impl AsRef<Path>) -> PathBuf {
    locate(Path::new(""), path.as_ref())
}

/// A UTF-8 file's text, without its byte-order mark.
pub fn read_text(path: &Path) -> io::Result<String> {
    text_of(std::fs::File::open(path)?)
}

/// As [`read_text`], for a file that is already open.
pub fn text_of(file: impl Read) -> io::Result<String> {
    let mut text = io::read_to_string(file).map_err(|error| match error.kind() {
        ErrorKind::InvalidData => {
            io::Error::new(error.kind(), "it is not UTF-8 text; save it with that encoding")
        }
        _ => error,
    })?;
    text.drain(..text.len() - text.trim_start_matches(BYTE_ORDER_MARK).len());
    Ok(text)
}
