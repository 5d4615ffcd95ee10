//! The keys that act for an account, in place of the key that is its id.

use std::ops::Range;

use bitcoin::{Amount, ScriptBuf};
use serde::{Deserialize, Serialize};

use crate::{AccountId, Digest, MAX_OWNERS, Nonce, bridge::is_payable};

/// The longest allow-list.
pub const MAX_PAYEES: usize = 16;

const HOUR_MS: u64 = 3_600_000;
const DAY_HOURS: u64 = 24;

/// Who may sign for an account.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Policy {
    /// How many owners must sign a request. Together they can do anything.
    pub threshold: u8,
    /// Their ed25519 public keys.
    pub owners: Vec<AccountId>,
    /// A key that may pay alone, within limits.
    pub hot_key: Option<HotKey>,
}

/// A key that may transfer, pay many, lock, withdraw, cancel, reclaim and open ordinary deposit addresses.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct HotKey {
    /// Its ed25519 public key, which is no owner's.
    pub key: AccountId,
    /// The most that it takes from the account in any 24 hours, fees included.
    pub daily_limit: Amount,
    /// The only ones that it may pay. If there are none, it may pay anyone.
    #[serde(default)]
    pub payees: Vec<Payee>,
}

/// An entry of an allow-list.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Payee {
    /// The receiver of a transfer.
    Account(AccountId),
    /// Where a withdrawal is paid.
    Script(ScriptBuf),
}

/// Why an account can't have a policy. Each message completes "the request ...".
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[serde(rename_all = "snake_case")]
#[allow(missing_docs, reason = "each variant's message describes it")]
pub enum PolicyRefusal {
    #[error("needs a threshold from 1 to its number of owners")]
    Threshold,
    #[error("names over {MAX_OWNERS} owners, or over {MAX_PAYEES} payees")]
    TooLarge,
    #[error("names a key twice")]
    RepeatedKey,
    #[error("names a key for which anyone can sign")]
    WeakKey,
    #[error("allows a script that is not a standard address")]
    UnpayableScript,
    #[error("comes from an operator's or a sequencer's account, whose key changes with its seat")]
    Member,
    #[error(
        "names a key that the account has replaced: to bring that back, sign it anew with the first \
         unspent nonce from {}", from.0
    )]
    ReplacedKey { from: Nonce },
}

impl Policy {
    /// What holds for an account that has set no policy.
    pub fn of_one_key(key: AccountId) -> Self {
        Self { threshold: 1, owners: vec![key], hot_key: None }
    }

    /// The owners' keys, and then the hot key.
    pub fn keys(&self) -> impl Iterator<Item = AccountId> {
        self.owners.iter().copied().chain(self.hot_key.as_ref().map(|hot| hot.key))
    }

    /// Whether `key` is an owner's or the hot key.
    pub fn has_key(&self, key: AccountId) -> bool {
        self.keys().any(|it| it == key)
    }

    /// Whether `keys` are owners', in ascending order, and just as many as the threshold. Every node
    /// would have to check a spare signature.
    pub fn is_quorum(&self, mut keys: impl Iterator<Item = AccountId> + Clone) -> bool {
        keys.clone().count() == usize::from(self.threshold)
            && keys.clone().is_sorted_by(|earlier, later| earlier < later)
            && keys.all(|key| self.owners.contains(&key))
    }

    /// The nonces that show a request to have been signed under this policy. There are many, as an
    /// account may have one policy many times.
    pub fn nonces_to_replace(&self) -> Range<Nonce> {
        let digest = Digest::of("wallet/policy", self).0;
        let first = Nonce::for_owners(u64::from_le_bytes(std::array::from_fn(|it| digest[it])));
        first..Nonce(first.0 + (1 << 16))
    }

    /// Whether Quay would take it.
    pub fn check(&self) -> Result<(), PolicyRefusal> {
        let payees = self.hot_key.as_ref().map_or(&[][..], |hot| &hot.payees);
        if self.owners.len() > MAX_OWNERS || payees.len() > MAX_PAYEES {
            Err(PolicyRefusal::TooLarge)
        } else if !(1..=self.owners.len()).contains(&self.threshold.into()) {
            Err(PolicyRefusal::Threshold)
        } else if !itertools::Itertools::all_unique(&mut self.keys()) {
            Err(PolicyRefusal::RepeatedKey)
        } else if self.keys().any(AccountId::is_anyones) {
            Err(PolicyRefusal::WeakKey)
        } else if payees.iter().any(|it| matches!(it, Payee::Script(it) if !is_payable(it))) {
            Err(PolicyRefusal::UnpayableScript)
        } else {
            Ok(())
        }
    }
}

/// What a hot key has spent lately, by the hour of Unix time, oldest first.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct HotSpending(Vec<(u64, Amount)>);

impl HotSpending {
    /// What is left of `daily_limit` in a block dated `time_ms`. An hour counts until all of it is a
    /// day old, so the limit holds for any 24 hours.
    pub fn left_of(&self, daily_limit: Amount, time_ms: u64) -> Amount {
        let recent = self.0.iter().filter(|(hour, _)| is_recent(*hour, time_ms));
        daily_limit.checked_sub(recent.map(|(_, spent)| *spent).sum()).unwrap_or_default()
    }

    pub(crate) fn add(&mut self, amount: Amount, time_ms: u64) {
        self.0.retain(|(hour, _)| is_recent(*hour, time_ms));
        match self.0.last_mut() {
            Some((hour, spent)) if *hour == time_ms / HOUR_MS => *spent += amount,
            _ => self.0.push((time_ms / HOUR_MS, amount)),
        }
    }
}

fn is_recent(hour: u64, time_ms: u64) -> bool {
    hour >= (time_ms / HOUR_MS).saturating_sub(DAY_HOURS)
}
