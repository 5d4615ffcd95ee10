//! What an account can ask of Quay.

use bitcoin::Amount;
use serde::{Deserialize, Deserializer, Serialize};

use crate::{
    AccountId, Authorization, Candidacy, Digest, Expiry, KeySignature, LockId, LockTerms, Nonce,
    Payment, PaymentKey, Policy, RequestId, Secret, bridge::BridgeAction, codec,
};

/// The largest encoded request: an action of 256 KiB, and room for the fields around it.
pub const MAX_REQUEST_BYTES: usize = 257 * 1024;

/// The longest memo, in UTF-8.
pub const MAX_MEMO_BYTES: usize = 256;
/// A memo costs one more fee for this many bytes: about the size of a transfer with no memo, so
/// that a block costs as much to fill either way.
const BYTES_A_FEE: u64 = 128;
/// What a lock with no memo costs, in least fees.
pub(crate) const LOCK_FEES: u64 = 3;

/// The least fee for a transfer with `memo`, where one with none costs `fee`.
pub fn transfer_fee(fee: Amount, memo: &str) -> Amount {
    fee_with_bytes(fee, memo.len())
}

/// The least fee for making `payments` in one request. Each adds half a fee, which is burned, since it
/// can add an account for good.
pub fn payments_fee(fee: Amount, payments: &[Payment]) -> Amount {
    let memo_bytes = payments.iter().map(|payment| payment.memo.len()).sum();
    fee_with_bytes(fee, memo_bytes) + fee / 2 * payments.len() as u64
}

/// The least fee for a lock with `memo`. It pays for the lock's rows, and for its unlock or return.
pub fn lock_fee(fee: Amount, memo: &str) -> Amount {
    transfer_fee(fee, memo) + fee * (LOCK_FEES - 1)
}

/// The least fee for setting `policy`, with one signature.
pub fn policy_fee(fee: Amount, policy: &Policy) -> Amount {
    fee_with_bytes(fee, codec::encoded_bytes(policy))
}

/// What a paying request adds to its fee for having so many signatures: one fee for each but the first.
pub fn signatures_fee(fee: Amount, signatures: usize) -> Amount {
    fee * signatures.saturating_sub(1) as u64
}

fn fee_with_bytes(fee: Amount, bytes: usize) -> Amount {
    let extra = fee.to_sat().saturating_mul(bytes as u64).div_ceil(BYTES_A_FEE);
    Amount::from_sat(fee.to_sat().saturating_add(extra))
}

/// What a request does.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Action {
    /// Moves coins to another account, which need not exist yet.
    Transfer {
        /// The receiver.
        to: AccountId,
        /// What it receives. The fee comes on top.
        amount: Amount,
        /// What it is for, in at most [`MAX_MEMO_BYTES`]. Anyone can read it. The state doesn't keep it.
        /// If it is the code of an [`crate::Invoice`], the transfer pays that invoice or is refused.
        #[serde(default)]
        memo: String,
    },
    /// Anything to do with Keelchain.
    Bridge(BridgeAction),
    /// A sequencer, free: back this candidate for a seat, or nobody. The outcome's number is how
    /// many sequencers now do.
    Endorse(Option<Box<Candidacy>>),
    /// The account's owners: from now on only these keys act for it. Its id stays, and so do its
    /// deposit addresses.
    SetPolicy(Box<Policy>),
    /// A payment that is made at most once under its key. If it is refused, the key stays free.
    Keyed {
        /// One that the account has neither paid nor closed.
        key: PaymentKey,
        /// A transfer, a withdrawal, a `pay_many` or a lock.
        #[serde(deserialize_with = "unkeyed")]
        action: Box<Action>,
    },
    /// Makes sure that nothing is ever paid under a key.
    CloseKey {
        /// One that the account has neither paid nor closed.
        key: PaymentKey,
    },
    /// An invoice's payee: makes sure that it is never paid.
    CloseInvoice {
        /// The [`crate::Invoice`], as a payment's memo would have it.
        code: String,
    },
    /// Makes up to [`crate::MAX_PAYMENTS`] payments, all or none. Each is a [`crate::Leg`].
    PayMany {
        /// An account may be in more than one.
        payments: Vec<Payment>,
    },
    /// Holds coins for a payee until a secret is shown, or else returns them. The request's id names the lock.
    Lock(Box<LockTerms>),
    /// Anyone, free: pays a lock to its payee.
    Unlock {
        /// One that still holds its coins.
        lock: LockId,
        /// Anyone can read it from then on.
        secret: Secret,
    },
    /// A lock's payee: returns it to its payer now.
    Decline {
        /// One that still holds its coins.
        lock: LockId,
    },
}

/// The variants of [`Action`] up to its last payment, since the binary encoding numbers them. None
/// reads another action, so no input can nest keys until the stack overflows.
#[derive(Deserialize)]
#[serde(remote = "Action", rename_all = "snake_case")]
enum Unkeyed {
    Transfer {
        to: AccountId,
        amount: Amount,
        #[serde(default)]
        memo: String,
    },
    Bridge(BridgeAction),
    Endorse(#[serde(deserialize_with = "no_payment")] Option<Box<Candidacy>>),
    SetPolicy(#[serde(deserialize_with = "no_payment")] Box<Policy>),
    Keyed {
        key: PaymentKey,
        #[serde(deserialize_with = "no_payment")]
        action: Box<Action>,
    },
    CloseKey {
        #[serde(deserialize_with = "no_payment")]
        key: PaymentKey,
    },
    CloseInvoice {
        #[serde(deserialize_with = "no_payment")]
        code: String,
    },
    PayMany {
        payments: Vec<Payment>,
    },
    Lock(Box<LockTerms>),
}

fn no_payment<'de, D: Deserializer<'de>, T>(_: D) -> Result<T, D::Error> {
    Err(serde::de::Error::custom("only a payment can have a key"))
}

fn unkeyed<'de, D: Deserializer<'de>>(from: D) -> Result<Box<Action>, D::Error> {
    Unkeyed::deserialize(from).map(Box::new)
}

impl Action {
    /// A transfer with no memo.
    pub fn transfer(to: AccountId, amount: Amount) -> Self {
        Self::Transfer { to, amount, memo: String::new() }
    }

    /// Whether any key may send it with no fee.
    pub(crate) fn is_open_to_strangers(&self) -> bool {
        match self {
            Self::Bridge(action) => action.is_open_to_strangers(),
            _ => matches!(self, Self::Unlock { .. }),
        }
    }
}

impl From<BridgeAction> for Action {
    fn from(action: BridgeAction) -> Self {
        Self::Bridge(action)
    }
}

/// An action, signed by the account that pays for it.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Request {
    /// The account that acts.
    pub account: AccountId,
    /// Any nonce that the account hasn't spent. Consecutive ones keep the account small.
    pub nonce: Nonce,
    /// From when no block may hold it. A request that was saved without one has expired.
    #[serde(default)]
    pub expiry_s: Expiry,
    /// Paid whether the action is accepted or refused. Some is burned, and the proposer gets the rest.
    pub fee: Amount,
    /// What to do.
    pub action: Action,
    /// Over the network's id and the request's.
    pub signature: Authorization,
}

impl Request {
    /// The request's name. It leaves the signature out, so having checked one request with this id
    /// says nothing about another's signature.
    pub fn id(&self) -> RequestId {
        let Self { account, nonce, expiry_s, fee, action, signature: _ } = self;
        RequestId(Digest::of("quay/request/2", &(account, nonce, expiry_s, fee, action)).0)
    }

    /// Its signatures, each with the key that is said to have made it.
    pub fn signatures(&self) -> impl Iterator<Item = KeySignature> + Clone {
        self.signature.of(self.account)
    }

    /// Whether it is a free request that anyone may send. That spends no nonce, so it neither
    /// changes nor creates its sender's account.
    pub(crate) fn is_free_to_strangers(&self) -> bool {
        self.fee == Amount::ZERO && self.action.is_open_to_strangers()
    }

    /// The space that the request takes in a block.
    pub fn size_bytes(&self) -> usize {
        codec::encoded_bytes(self)
    }
}
