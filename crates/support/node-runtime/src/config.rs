//! A TOML file for each node, with overrides from the environment.

use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use figment::Figment;
use figment::error::{Actual, Kind};
use figment::providers::{Env, Serialized};
use serde::de::DeserializeOwned;

/// Why a configuration can't be used.
#[derive(Debug, thiserror::Error)]
#[error("can't use the configuration {}: {reason}", path.display())]
pub struct ConfigError {
    path: PathBuf,
    reason: String,
}

/// Reads the configuration of `role` from `path`.
///
/// A variable `FERRY_<ROLE>_<KEY>` overrides a key, and `__` steps into a table:
/// `FERRY_RELAY_LOG__LEVEL=debug`. Give `T` `#[serde(deny_unknown_fields)]`, so that a misspelt key
/// or variable is an error and not a silent default.
///
/// A file that holds a password is refused if every user of the machine can read it.
pub fn load<T: DeserializeOwned>(role: &str, path: &Path) -> Result<T, ConfigError> {
    let refuse = |reason: String| ConfigError { path: path.to_owned(), reason };
    let text = user_files::read_text(path).map_err(|error| refuse(error.to_string()))?;
    let table: toml::Table =
        toml::from_str(&text).map_err(|error| refuse(bad_syntax(&text, &error)))?;
    let prefix = format!("FERRY_{}_", role.to_uppercase());
    if let Some((key, _)) = table.iter().find(|(_, value)| has_password(value))
        && is_readable_by_all(path)
    {
        return Err(refuse(format!(
            "`{key}` holds a password, and every user of this machine can read the file. Run \
             `chmod o-r` on it, or move that setting to the variable {prefix}{}",
            key.to_uppercase()
        )));
    }
    Figment::from(Serialized::defaults(table))
        .merge(Env::prefixed(&prefix).split("__"))
        .extract()
        .map_err(|error| refuse(bad_value(error)))
}

/// Whether a value holds a URL with `user:password@`, or PostgreSQL's `password=`.
fn has_password(value: &toml::Value) -> bool {
    match value {
        toml::Value::String(text) => text.split("://").any(|part| {
            part.contains("password=")
                || part.rsplit_once('@').is_some_and(|(login, _)| login.contains(':'))
        }),
        toml::Value::Array(values) => values.iter().any(has_password),
        toml::Value::Table(table) => table.values().any(has_password),
        _ => false,
    }
}

/// Whether others may read the file, and may enter every folder above it.
fn is_readable_by_all(file: &Path) -> bool {
    let allows =
        |path: &Path, bit| path.metadata().is_ok_and(|of| of.permissions().mode() & bit != 0);
    let Ok(file) = file.canonicalize() else { return false };
    allows(&file, 0o004) && file.ancestors().skip(1).all(|folder| allows(folder, 0o001))
}

/// It doesn't quote the line, which may hold a password.
fn bad_syntax(text: &str, error: &toml::de::Error) -> String {
    let before = error.span().and_then(|span| text.get(..span.start)).unwrap_or_default();
    let column = before.chars().rev().take_while(|it| *it != '\n').count() + 1;
    format!("{} (at line {}, column {column})", error.message(), before.split('\n').count())
}

fn bad_value(mut error: figment::Error) -> String {
    if let Kind::InvalidType(found, _) | Kind::InvalidValue(found, _) = &mut error.kind
        && matches!(found, Actual::Str(text) if text.contains('@'))
    {
        *found = Actual::Other("a string".to_owned());
    }
    format!("{} (at `{}`)", error.kind, error.path.join("."))
}

/// Makes relative `paths` start from the folder of `config_file`, so that a node's folder can be
/// moved and the node started from anywhere. A leading `~` is the home folder.
pub fn resolve<'a>(config_file: &Path, paths: impl IntoIterator<Item = &'a mut PathBuf>) {
    let folder = config_file.parent().unwrap_or(Path::new(""));
    for path in paths {
        *path = user_files::locate(folder, path);
    }
}
