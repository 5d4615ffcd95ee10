//! One line of the feed.

use indexer::history::Cause;
use quay_state::{LegRole, RequestId};
use serde::{Deserialize, Serialize};
use tx_graph::DepositTerms;
use utoipa::ToSchema;

/// One change of the balance. It is final, and is never removed. Only a credit's missing `reference`
/// and `invoice` can change, if those become known.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize, ToSchema)]
pub(crate) struct Entry {
    /// Its place in the feed. Numbers only rise, by uneven steps, and are below 2^53.
    pub number: u64,
    /// The block of Quay that made it.
    pub height: u64,
    /// That block's time, in milliseconds of Unix time.
    pub time_ms: u64,
    pub cause: Cause,
    /// What it added to the balance, fees included. A debit is negative.
    pub change: i64,
    /// The balance after it.
    pub balance: u64,
    /// The fees within a debit, or those that a deposit lost on its way in. A reclaim's is negative.
    pub fee: i64,
    /// The request's id, the deposit's outpoint, or the withdrawal's id.
    #[schema(required)]
    pub id: Option<String>,
    /// The request that made a transfer or a withdrawal.
    #[schema(value_type = Option<String>, required)]
    pub request: Option<RequestId>,
    /// What a transfer does, if Quay made it for a lock or for a request that pays many. Its fee is an
    /// entry of its own.
    #[schema(required)]
    pub leg: Option<Leg>,
    /// With `leg`: the lock's id, or the request that paid many.
    #[schema(value_type = Option<String>, required)]
    pub source: Option<RequestId>,
    /// The other account of a transfer, or the Keelchain address of a deposit or a withdrawal.
    #[schema(required)]
    pub address: Option<String>,
    /// A transfer's memo. Anyone can write any, so escape it before you show it.
    #[schema(required)]
    pub memo: Option<String>,
    /// Your reference for the customer whose address or invoice was paid, or for the payout.
    #[schema(required)]
    pub reference: Option<String>,
    /// The idempotency key of the payout that it belongs to.
    #[schema(required)]
    pub payout: Option<String>,
    /// The id of the invoice that it pays.
    #[schema(required)]
    pub invoice: Option<String>,
    /// Whether it has a proof of its own. A fee or an adjustment has none, and rests on the sum of all
    /// changes. An entry with none has no address, memo or reference.
    pub proven: bool,
    #[serde(skip)]
    pub origin: Option<Origin>,
}

/// `payment` is one among many. `lock` takes a lock's coins from its payer, `unlock` gives them to its
/// payee, and `return` gives them back.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Leg {
    Payment,
    Lock,
    Unlock,
    Return,
}

impl From<LegRole> for Leg {
    fn from(role: LegRole) -> Self {
        match role {
            LegRole::Payment(_) => Self::Payment,
            LegRole::Lock => Self::Lock,
            LegRole::Unlock => Self::Unlock,
            LegRole::Return => Self::Return,
        }
    }
}

/// What a deposit's proof shows of whose the deposit is, and of when it was made.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(crate) struct Origin {
    pub terms: DepositTerms,
    /// The Keelchain block that holds it. For an advance, which a reorg may follow, it is the newest
    /// block that Quay had seen.
    pub height: u32,
}

impl Entry {
    /// It without what only a proof would show, if it has none.
    pub fn without_hearsay(self) -> Self {
        if self.proven || self.cause == Cause::Fee {
            return self;
        }
        let (leg, source, address, memo, reference, payout) = <_>::default();
        Self { fee: 0, leg, source, address, memo, reference, payout, ..self }
    }

    /// What of it Quay and its indexers can confirm.
    pub fn public(&self) -> Self {
        Self {
            number: 0,
            reference: None,
            payout: None,
            invoice: None,
            origin: None,
            ..self.clone()
        }
    }
}
