//! Removing from a node's configuration the settings that only earlier releases read.

use std::{
    fs,
    io::{self, Write},
    os::unix::fs::{MetadataExt, fchown},
    path::Path,
};

use toml::{Table, Value};

/// The tables that held them, and their keys.
const SETTINGS: [(&str, &str); 3] =
    [("replica", "flush"), ("replica", "rules_max"), ("tuning", "rules_max")];

/// Removes those settings from the TOML `file`, and keeps every other line. Returns their names.
pub fn remove_old_settings(file: &Path) -> io::Result<Vec<String>> {
    // The caller reads the file next, and explains what is wrong with one that can't be read.
    let Ok(mut text) = fs::read_to_string(file) else { return Ok(Vec::new()) };
    let mut removed = Vec::new();
    for (table, key) in SETTINGS {
        if let Some(shorter) = without(&text, table, key) {
            text = shorter;
            removed.push(format!("{table}.{key}"));
        }
    }
    if !removed.is_empty() {
        replace(&file.canonicalize()?, &text).map_err(|error| {
            io::Error::other(format!("remove `{}` by hand: {error}", removed.join("` and `")))
        })?;
    }
    Ok(removed)
}

/// `text` without the one line whose removal takes away that setting and nothing else.
fn without(text: &str, table: &str, key: &str) -> Option<String> {
    let parsed = |text: &str| {
        let mut all = text.parse::<Table>().ok()?;
        all.entry(table).or_insert(Value::Table(Table::new()));
        Some(all)
    };
    let mut wanted = parsed(text)?;
    wanted.get_mut(table)?.as_table_mut()?.remove(key)?;
    let lines = Vec::from_iter(text.split_inclusive('\n'));
    let candidates = (0..lines.len()).filter(|at| lines[*at].contains(key));
    let mut shorter = candidates.map(|at| [&lines[..at], &lines[at + 1..]].concat().concat());
    shorter.find(|text| parsed(text).as_ref() == Some(&wanted))
}

/// The file may hold a password, so its owner and permissions stay.
fn replace(file: &Path, text: &str) -> io::Result<()> {
    let old = fs::metadata(file)?;
    let mut new = tempfile::NamedTempFile::new_in(file.parent().unwrap_or(file))?;
    fchown(&new, Some(old.uid()), Some(old.gid()))?;
    new.as_file().set_permissions(old.permissions())?;
    new.write_all(text.as_bytes())?;
    new.as_file().sync_all()?;
    Ok(new.persist(file).map(drop)?)
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::PermissionsExt;

    use super::*;

    #[test]
    fn only_the_old_settings_lines_go() {
        let folder = tempfile::tempdir().unwrap();
        let file = folder.path().join("node.toml");
        for (old, new) in [
            (
                "# flush\r\n[replica]\r\n flush='rarely' # why\r\nx = 1\r\n",
                "# flush\r\n[replica]\r\nx = 1\r\n",
            ),
            ("replica.flush = 'lazily'\n[log]\nflush = 1", "[log]\nflush = 1"),
            ("[tuning]\nrules_max = 2", "[tuning]\n"),
            ("replica = { flush = 'lazily', x = 1 }", "replica = { flush = 'lazily', x = 1 }"),
        ] {
            fs::write(&file, old).unwrap();
            fs::set_permissions(&file, fs::Permissions::from_mode(0o640)).unwrap();
            assert_eq!(remove_old_settings(&file).unwrap().is_empty(), old == new);
            assert_eq!(fs::read_to_string(&file).unwrap(), new);
            assert_eq!(fs::metadata(&file).unwrap().mode() & 0o777, 0o640);
        }
    }
}
