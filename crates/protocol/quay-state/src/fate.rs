//! What the state proves of a request, before and after its expiry.

use crate::{Account, Blob, Expiry, Request, keys};

/// What one block's state proves of a request, without the block that may hold it.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Fate {
    /// A later block could still hold it.
    Open,
    /// No block holds it, and none ever will.
    NeverExecuted,
    /// It or another request with its nonce was accepted or refused. Only an outcome says which.
    NonceSpent,
    /// It has expired, and the state doesn't show whether it landed before that.
    Forgotten,
}

impl Request {
    /// The stored keys of the two rows that decide its fate.
    pub fn keys_of_fate(&self) -> Vec<Blob> {
        let (account, deleted) = (keys::accounts(&self.account), keys::deleted_accounts(&()));
        vec![account.bytes().clone(), deleted.bytes().clone()]
    }

    /// Its fate by the block dated `time_ms`, given [those rows](Self::keys_of_fate) after that block.
    pub fn fate(&self, time_ms: u64, account: Option<&Account>, deleted: Option<Expiry>) -> Fate {
        let known_from = account.map_or(deleted.unwrap_or_default(), |it| it.nonces.known_from());
        if account.is_some_and(|it| it.nonces.is_spent(self.nonce)) {
            Fate::NonceSpent
        } else if !self.expiry_s.has_passed(time_ms) {
            Fate::Open
        } else if self.is_free_to_strangers() || self.expiry_s < known_from {
            Fate::Forgotten
        } else {
            Fate::NeverExecuted
        }
    }
}
