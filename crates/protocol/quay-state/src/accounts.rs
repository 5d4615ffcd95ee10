//! An account's row.

use bitcoin::Amount;
use serde::{Deserialize, Serialize};

use crate::{AccountId, Nonces, State};

/// What Quay knows of one account.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Account {
    /// Coins that the account can spend.
    pub balance: Amount,
    /// Nonces that it can no longer use.
    pub nonces: Nonces,
}

impl State {
    /// Changes an account, creating it if need be. A new one may be a deleted one come back, so it
    /// claims to know only of requests that expire after all that deleted accounts executed.
    pub(crate) fn change_account(&mut self, id: AccountId, change: impl FnOnce(&mut Account)) {
        if let Some(&known_from) = self.deleted_accounts.get(&())
            && !self.accounts.contains(&id)
        {
            let nonces = Nonces::none_from(known_from);
            self.accounts.insert(id, Account { balance: Amount::ZERO, nonces });
        }
        self.accounts.upsert(id, change);
    }
}
