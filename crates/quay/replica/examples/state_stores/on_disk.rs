//! NOMT: rows and trie on disk, with its default caches and an overlay for each unconfirmed block.

use std::{collections::VecDeque, path::Path};

use anyhow::{Context, Result, anyhow};
use nomt::{KeyReadWrite, Nomt, Options, Overlay, Session, SessionParams};
use quay_proof::{Hasher, Leaf, Proof};
use quay_state::{AccountId, Digest, codec, keys};

use crate::{Proven, Rows, Store, UNCONFIRMED_BLOCKS};

pub struct OnDisk {
    /// Newest first.
    overlays: VecDeque<Overlay>,
    nomt: Nomt<Hasher>,
}

impl OnDisk {
    fn begin(&self) -> Result<Session<Hasher>> {
        let above = SessionParams::default().overlay(&self.overlays);
        Ok(self.nomt.begin_session(above.map_err(|error| anyhow!("{error:?}"))?))
    }
}

fn path_of(id: &AccountId) -> [u8; 32] {
    Leaf::path_of(keys::accounts(id).bytes()).0
}

impl Store for OnDisk {
    fn open(folder: &Path, state: impl Iterator<Item = Rows>) -> Result<Self> {
        let mut options = Options::new();
        options.path(folder.join("nomt"));
        options.io_workers(1);
        options.hashtable_buckets(500_000);
        options.preallocate_ht(false);
        let store = Self { nomt: Nomt::open(options)?, overlays: VecDeque::new() };
        if store.nomt.is_empty() {
            let mut rows = Vec::from_iter(state.flatten().map(|(id, row)| (path_of(&id), row)));
            rows.sort_unstable_by_key(|(path, _)| Digest(*path));
            for rows in rows.chunks(200_000) {
                let write = |row| KeyReadWrite::Write(Some(codec::encode(row)));
                let writes = rows.iter().map(|(path, row)| (*path, write(row)));
                store.begin()?.finish(writes.collect())?.commit(&store.nomt)?;
            }
        }
        Ok(store)
    }

    fn execute(&mut self, writes: &Rows) -> Result<Digest> {
        let (session, mut changes) = (self.begin()?, Vec::new());
        for (id, account) in writes {
            let (path, new) = (path_of(id), Some(codec::encode(account)));
            changes.push((path, KeyReadWrite::ReadThenWrite(session.read(path)?, new)));
        }
        changes.sort_unstable_by_key(|(path, _)| Digest(*path));
        let finished = session.finish(changes)?;
        let root = Digest(finished.root().into_inner());
        self.overlays.push_front(finished.into_overlay());
        if self.overlays.len() > UNCONFIRMED_BLOCKS {
            self.overlays.pop_back().context("there are several")?.commit(&self.nomt)?;
        }
        Ok(root)
    }

    fn prove(&self, accounts: &[AccountId]) -> Result<(Digest, Vec<Proven>)> {
        let session = self.nomt.begin_session(SessionParams::default());
        let proofs = accounts.iter().map(path_of).map(|path| {
            let siblings = session.prove(path)?.siblings.into_iter().map(Digest).collect();
            Ok((session.read(path)?.unwrap_or_default(), Proof { siblings, other: None }))
        });
        Ok((Digest(self.nomt.root().into_inner()), proofs.collect::<Result<_>>()?))
    }
}
