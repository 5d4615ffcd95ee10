//! Idempotency keys that Quay itself remembers. See `journal/payment-keys.md`.
//!
//! A key's row is written once, by the payment that is accepted under it or by the request that
//! closes it, and is kept for good. No request with that key is admitted afterwards. So a payer may
//! sign a payment any number of times, from any number of machines, and one proof says what came of it.

use bitcoin::Amount;

use crate::{
    AccountId, Action, Digest, Key, KeyUse, Payment, PaymentKey, PaymentTerms, QuayHeight,
    Rejection, Request, State, keys,
};

/// What a key adds to a request's fee, where the least is `fee`. Its row is about a transfer's size.
pub fn key_fee(fee: Amount) -> Amount {
    fee
}

impl PaymentKey {
    /// The key that `account` calls `name`.
    pub fn named(account: AccountId, name: &str) -> Self {
        Self(Digest::of("quay/payment-key", &(account, Self::canonical(name))).0)
    }

    /// A name in its one spelling. A spreadsheet saves 00101 as 101, so those are one key.
    pub fn canonical(name: &str) -> &str {
        let is_number = name.bytes().all(|it| it.is_ascii_digit());
        match name.trim_start_matches('0') {
            "" if !name.is_empty() => "0",
            digits if is_number => digits,
            _ => name,
        }
    }

    /// Its row, for a provable read.
    pub fn row(self, account: AccountId) -> Key<KeyUse> {
        keys::payment_keys(&self.row_id(account))
    }

    /// A digest in the shape of an account's id, so that the rows can be in an [`crate::AccountTable`],
    /// which is made for millions of them.
    fn row_id(self, account: AccountId) -> AccountId {
        AccountId(Digest::of("quay/payment-key/row", &(account, self)).0)
    }
}

impl Action {
    /// This payment, to be made at most once under `key`.
    pub fn under(self, key: PaymentKey) -> Self {
        Self::Keyed { key, action: Box::new(self) }
    }

    /// The action without its key, if it has one. Match on this to find transfers and withdrawals.
    pub fn plain(&self) -> &Self {
        if let Self::Keyed { action, .. } = self { action } else { self }
    }

    /// The key that it pays or closes.
    pub fn key(&self) -> Option<PaymentKey> {
        match self {
            Self::Keyed { key, .. } | Self::CloseKey { key } => Some(*key),
            _ => None,
        }
    }

    /// What it pays, if it is a transfer, a withdrawal, a `pay_many` or a lock.
    pub fn terms(&self) -> Option<PaymentTerms> {
        let (payee, amount) = match self.plain() {
            Self::Transfer { to, amount, memo } => {
                (Digest::of("quay/payee/account", &(to, memo)), *amount)
            }
            Self::PayMany { payments } => {
                (Digest::of("quay/payee/many", payments), Payment::total(payments))
            }
            Self::Lock(terms) => {
                (Digest::of("quay/payee/lock", &(terms.to, terms.hash, &terms.memo)), terms.amount)
            }
            Self::Bridge(action) => {
                let asked = action.withdrawing()?;
                (Digest::of("quay/payee/script", asked.script.as_bytes()), asked.amount)
            }
            _ => return None,
        };
        Some(PaymentTerms { payee, amount })
    }
}

impl State {
    /// What the request's key adds to its fee, or why it may not have that key.
    pub(crate) fn fee_of_key(&self, request: &Request) -> Result<Amount, Rejection> {
        let Some(key) = request.action.key() else { return Ok(Amount::ZERO) };
        if matches!(request.action, Action::Keyed { .. }) && request.action.terms().is_none() {
            return Err(Rejection::NotAPayment);
        }
        match self.payment_keys.contains(&key.row_id(request.account)) {
            true => Err(Rejection::KeyUsed),
            false => Ok(key_fee(self.rules().fee)),
        }
    }

    /// Writes the row of an accepted request's key, if it has one.
    pub(crate) fn use_key(&mut self, request: &Request, height: QuayHeight, number: Option<u64>) {
        let Some(key) = request.action.key() else { return };
        let paid =
            |terms| KeyUse::Paid { terms, request: request.id(), height, withdrawal: number };
        let row = request.action.terms().map_or(KeyUse::Closed, paid);
        self.payment_keys.insert(key.row_id(request.account), row);
    }

    /// Takes over the keys of a bridge that this one replaces. Withdrawals are numbered anew here.
    /// Only the first of a fork's `sides` keeps its transfers, but each may have paid withdrawals.
    pub(crate) fn inherit_payment_keys(&mut self, sides: &[Self]) {
        for (side, earlier) in sides.iter().enumerate() {
            for (id, row) in earlier.payment_keys.iter() {
                if matches!(row, KeyUse::Paid { withdrawal: Some(_), .. }) {
                    self.payment_keys.insert(*id, KeyUse::Inherited);
                } else if side == 0 {
                    self.payment_keys.insert(*id, *row);
                }
            }
        }
    }
}
