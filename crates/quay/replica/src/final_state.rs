//! The last state that the earlier release reached, which this one starts from.
//!
//! It is kept as that release's sequencers certified it, and converted each time it is read. So it
//! proves itself, and may come from anyone. The next block's certificate vouches for the conversion.

use std::{io::ErrorKind, path::Path, sync::Arc};

use quay_proof::{CertifiedHeader, Succession};
use quay_state::{Digest, Entry, codec, earlier_rules};
use serde::{Deserialize, Serialize};

use crate::{Executed, Head, SnapshotError, StoreError, tree::TreeBuilder};

/// Its name in a replica's folder.
pub const FINAL_STATE_FILE: &str = "final-state";
/// Its file begins with this.
const MAGIC: &[u8] = b"ferrybridge final state 1\n";

/// A snapshot in the earlier release's format. Nothing in it is checked until [`FinalState::convert`].
#[derive(Serialize, Deserialize)]
pub struct FinalState {
    /// Every handover from the genesis on.
    pub handovers: Vec<CertifiedHeader>,
    /// The last block under the earlier rules.
    pub head: CertifiedHeader,
    /// The rows after that block.
    pub entries: Vec<Entry>,
}

impl FinalState {
    /// Reads `file`, if it exists.
    pub fn read(file: &Path) -> Result<Option<Self>, StoreError> {
        let unusable = |reason: String| StoreError::FinalState { file: file.into(), reason };
        let bytes = match std::fs::read(file) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
            read => read.map_err(|error| unusable(error.to_string()))?,
        };
        let body = bytes.strip_prefix(MAGIC);
        let body = body.ok_or_else(|| unusable("`ferryd upgrade` didn't write it".into()))?;
        codec::decode(body).map(Some).map_err(|error| unusable(error.to_string()))
    }

    /// The rules that its next block is under.
    pub fn next_rules(&self) -> u32 {
        earlier_rules::named_by(self.rows()).unwrap_or_default()
    }

    fn rows(&self) -> impl Iterator<Item = (&[u8], &[u8])> + Clone {
        self.entries.iter().map(|entry| (&*entry.key, &*entry.value))
    }

    /// The contents of its file.
    pub fn to_file(&self) -> Vec<u8> {
        [MAGIC, &codec::encode(self)].concat()
    }

    /// Checks it against its certificate. It adds its handovers to `succession`.
    pub fn check(&self, succession: &mut Succession) -> Result<(), SnapshotError> {
        let header = &self.head.header;
        self.handovers.iter().chain([&self.head]).try_for_each(|it| succession.learn(it))?;
        self.head.verify(succession)?;

        let mut tree = TreeBuilder::for_rows(self.entries.len());
        tree.add(self.rows());
        // A matching root then accounts for every byte, so no key came twice with a false value.
        let size_bytes: usize = self.rows().map(|(key, value)| key.len() + value.len()).sum();
        if (tree.root(), size_bytes as u64) != (header.state_root, header.state_bytes) {
            return Err(SnapshotError::WrongRoot);
        }
        Ok(())
    }

    /// Checks it, and gives the same head with today's rows.
    pub fn convert(&self, succession: &mut Succession) -> Result<Head, SnapshotError> {
        self.check(succession)?;
        let CertifiedHeader { header, certificate } = self.head.clone();
        let state = earlier_rules::state(self.rows(), header.time_ms)?;
        let executed = Executed::loaded(header, state, None).converted(true);
        Ok(Head { executed: Arc::new(executed), certificate: Some(certificate) })
    }
}

impl Head {
    /// The Merkle root of the state that it holds. After a conversion that is not its header's.
    pub fn own_root(&self) -> Digest {
        self.executed.tree().root()
    }
}
