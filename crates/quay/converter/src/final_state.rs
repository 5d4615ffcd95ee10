//! The last state of a Quay that has halted, as its sequencers certified it.
//!
//! It proves itself, so it may come from anyone. The next block's certificate vouches for the conversion.

use std::{io::ErrorKind, path::Path};

use quay_proof::{CertifiedHeader, Leaf, Succession};
use quay_state::{Entry, bridge::RULES_VERSION, codec};
use replica::Head;
use serde::{Deserialize, Serialize};

use crate::{
    Error,
    halt::Halt,
    old_trie,
    states::{self, Versions},
};

/// Its name in a replica's folder.
pub const FINAL_STATE_FILE: &str = "final-state";
/// Its file begins with this.
const MAGIC: &[u8] = b"ferrybridge final state 1\n";

/// A snapshot in the format of the release that made it. Nothing in it is checked until
/// [`FinalState::check`].
#[derive(Serialize, Deserialize)]
pub struct FinalState {
    /// Every handover from the genesis on.
    pub handovers: Vec<CertifiedHeader>,
    /// The last block.
    pub head: CertifiedHeader,
    /// The rows after that block.
    pub entries: Vec<Entry>,
}

impl FinalState {
    /// Reads `file`, if it exists.
    pub fn read(file: &Path) -> Result<Option<Self>, Error> {
        let unusable = |reason: String| Error::Unreadable { file: file.into(), reason };
        let bytes = match std::fs::read(file) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
            read => read.map_err(|error| unusable(error.to_string()))?,
        };
        let body = bytes.strip_prefix(MAGIC);
        let body = body.ok_or_else(|| unusable("`ferryd upgrade` didn't write it".into()))?;
        codec::decode(body).map(Some).map_err(|error| unusable(error.to_string()))
    }

    /// The contents of its file.
    pub fn to_file(&self) -> Vec<u8> {
        [MAGIC, &codec::encode(self)].concat()
    }

    /// The version of the rules that made it.
    pub fn rules(&self) -> u32 {
        Versions::of(self.rows()).made_by
    }

    /// Whether the vote halted Quay here, so that the release that made it can add no block.
    pub fn is_halted_by_vote(&self) -> bool {
        let Versions { made_by, next } = Versions::of(self.rows());
        next > made_by
    }

    fn rows(&self) -> impl Iterator<Item = (&[u8], &[u8])> + Clone {
        self.entries.iter().map(|entry| (&*entry.key, &*entry.value))
    }

    /// Checks it against its certificate. It adds its handovers to `succession`.
    pub fn check(&self, succession: &mut Succession) -> Result<(), Error> {
        self.handovers.iter().chain([&self.head]).try_for_each(|head| succession.learn(head))?;
        self.head.verify(succession)?;
        let path_of = if self.rules() < RULES_VERSION { old_trie::path_of } else { Leaf::path_of };
        let is_named = old_trie::root(self.rows(), path_of) == Some(self.head.header.state_root);
        is_named.then_some(()).ok_or(Error::WrongRoot)
    }

    /// Checks it, and gives the same head with today's rows.
    pub fn convert(&self, succession: &mut Succession) -> Result<Head, Error> {
        self.check(succession)?;
        let halt = Halt { height: self.head.header.height, time_ms: self.head.header.time_ms };
        let state = states::convert(self.rows().collect(), self.rules(), halt)?;
        Ok(Head::saved(self.head.clone(), state))
    }
}
