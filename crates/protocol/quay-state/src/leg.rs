//! Transfers that Quay makes on a request's behalf. See `journal/conditional-payments.md`.
//!
//! Each has the id that an unsigned request for it would have, and an outcome of its own under that
//! id. So whatever lists, counts or proves transfers does the same for these, with no code of its own.

use bitcoin::Amount;
use serde::{Deserialize, Serialize};

use crate::{AccountId, Action, Expiry, Nonce, PaymentKey, Request, RequestId, Signature};

/// One payment of a `pay_many`, or a lock's coins going in or coming out.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Leg {
    /// The request that paid many, or that made the lock.
    pub source: RequestId,
    /// Which of that request's legs it is.
    pub role: LegRole,
    /// The sender.
    pub from: AccountId,
    /// The receiver.
    pub to: AccountId,
    /// What the receiver gets, which is more than nothing.
    pub amount: Amount,
    /// As a transfer's.
    pub memo: String,
}

/// What a [`Leg`] does. A request has at most one with each.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum LegRole {
    /// The payment with this place in its request, from 0.
    Payment(u16),
    /// From a lock's payer to [`AccountId::LOCKS`].
    Lock,
    /// From there to its payee.
    Unlock,
    /// From there back to its payer.
    Return,
}

impl LegRole {
    /// The expiry and the nonce that stand for it. No block is dated before such an expiry, so no
    /// signed request that lands has a leg's id.
    fn slot(self) -> (Expiry, Nonce) {
        match self {
            Self::Payment(place) => (Expiry(1), Nonce(place.into())),
            Self::Lock => (Expiry(2), Nonce(0)),
            Self::Unlock => (Expiry(2), Nonce(1)),
            Self::Return => (Expiry(2), Nonce(2)),
        }
    }

    /// What the history calls it.
    pub fn name(self) -> &'static str {
        match self {
            Self::Payment(_) => "payment",
            Self::Lock => "lock",
            Self::Unlock => "unlock",
            Self::Return => "return",
        }
    }

    /// The role of the transfer with this expiry and nonce, if it is a leg. Its key is then its source.
    pub fn of(expiry_s: Expiry, nonce: Nonce) -> Option<Self> {
        let roles = [Self::Payment(nonce.0 as u16), Self::Lock, Self::Unlock, Self::Return];
        roles.into_iter().find(|role| role.slot() == (expiry_s, nonce))
    }
}

impl Leg {
    /// The unsigned request whose id it has.
    pub fn as_request(&self) -> Request {
        let (expiry_s, nonce) = self.role.slot();
        let transfer =
            Action::Transfer { to: self.to, amount: self.amount, memo: self.memo.clone() };
        Request {
            account: self.from,
            nonce,
            expiry_s,
            fee: Amount::ZERO,
            action: transfer.under(PaymentKey(self.source.0)),
            signature: Signature([0; 64]).into(),
        }
    }

    /// The name of its outcome.
    pub fn id(&self) -> RequestId {
        self.as_request().id()
    }
}
