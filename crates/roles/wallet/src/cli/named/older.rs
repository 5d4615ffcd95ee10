//! The database beside a wallet's file that has the records of its older `--id`s.

use std::{
    collections::BTreeMap,
    fs::{self, File, Permissions},
    os::unix::fs::PermissionsExt,
    path::{Path, PathBuf},
};

use anyhow::{Context, ensure};
use bitcoin::hashes::{Hash, sha256};
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;
use store::{Store, Table};

use crate::cli::paths::{folder_of, resolved};

const RECORDS: Table = Table(1);
/// Its one row has [`Older::additions`].
const ADDITIONS: Table = Table(2);

/// Each by its id's hash. They stay as text until they are asked for, so a damaged one is kept.
pub(super) type Records = BTreeMap<sha256::Hash, Box<RawValue>>;

/// What the wallet's file says of the database. One that is missing, older or damaged is refused,
/// since an id that it lacked would be paid again.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Older {
    /// The hash of all that was added, which names the database. So a copy from any other history,
    /// such as one that went on from a restored backup, is not found.
    name: sha256::Hash,
    /// A short form of that hash, which the database holds too, so that renaming one fools nobody.
    /// It is 0 only before the first addition.
    additions: u64,
}

impl Older {
    pub(super) fn get(self, wallet: &Path, id: sha256::Hash) -> anyhow::Result<Option<Vec<u8>>> {
        Ok(self.open(wallet)?.get(RECORDS, id.as_ref())?)
    }

    /// Syncs a new database that has `records` and those of `earlier`, which it leaves as it is.
    pub(super) fn after(
        earlier: Option<Self>,
        wallet: &Path,
        records: &Records,
    ) -> anyhow::Result<Self> {
        let name = sha256::Hash::hash(&serde_json::to_vec(&(earlier, records))?);
        let draft = Self { name, additions: earlier.map_or(0, |it| it.additions) };
        // Many tools that rewrite JSON round a number of over 53 bits.
        let additions = (u64::from_be_bytes(std::array::from_fn(|at| name[at])) >> 16).max(1);
        let path = draft.path(wallet);
        let _may_be_left_by_an_interrupted_command = fs::remove_file(&path);
        if let Some(earlier) = earlier {
            let copied = fs::copy(earlier.path(wallet), &path);
            copied.with_context(|| format!("can't write {}", path.display()))?;
        }
        let store = draft.open(wallet)?;
        store.check_saved()?;
        fs::set_permissions(&path, Permissions::from_mode(0o600))?;
        store.write(|batch| {
            for (id, text) in records {
                batch.insert(RECORDS, id.as_ref(), text.get().as_bytes())?;
            }
            batch.insert(ADDITIONS, &[], &additions.to_be_bytes())
        })?;
        store.check_saved()?;
        File::open(folder_of(&path))?.sync_all()?;
        Ok(Self { name, additions })
    }

    fn open(self, wallet: &Path) -> anyhow::Result<Store> {
        let path = self.path(wallet);
        let open = || {
            ensure!(self.additions == 0 || path.exists(), "it is missing");
            let store = Store::open(&path)?.irreplaceable();
            ensure!(store.is_whole()?, "it is damaged");
            let row = store.get(ADDITIONS, &[])?.and_then(|it| it.try_into().ok());
            let additions = row.map_or(0, u64::from_be_bytes);
            ensure!(additions == self.additions, "it goes with another copy of the wallet's file");
            Ok(store)
        };
        open().with_context(|| {
            format!(
                "can't tell whether that --id was used without {}; put that very file back, or \
                 `restore` the wallet to another file, in which no --id counts as used",
                path.display()
            )
        })
    }

    pub(super) fn path(self, wallet: &Path) -> PathBuf {
        resolved(wallet).with_file_name(format!("ids-{:.16}.redb", self.name.to_string()))
    }
}
