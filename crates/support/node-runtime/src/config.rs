//! A TOML file for each node, with overrides from the environment.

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
pub fn load<T: DeserializeOwned>(role: &str, path: &Path) -> Result<T, ConfigError> {
    let refuse = |reason: String| ConfigError { path: path.to_owned(), reason };
    let text = std::fs::read_to_string(path).map_err(|error| refuse(error.to_string()))?;
    let table: toml::Table =
        toml::from_str(&text).map_err(|error| refuse(bad_syntax(&text, &error)))?;
    let prefix = format!("FERRY_{}_", role.to_uppercase());
    Figment::from(Serialized::defaults(table))
        .merge(Env::prefixed(&prefix).split("__"))
        .extract()
        .map_err(|error| refuse(bad_value(error)))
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
/// moved and the node started from anywhere.
pub fn resolve<'a>(config_file: &Path, paths: impl IntoIterator<Item = &'a mut PathBuf>) {
    let folder = config_file.parent().unwrap_or(Path::new(""));
    for path in paths {
        *path = folder.join(&path);
    }
}
