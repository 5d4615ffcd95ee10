//! A deposit as callers see it, from the mempool until the feed has it.

use bitcoin::{OutPoint, Txid};
use serde::{Deserialize, Serialize};
use strum::{Display, EnumIter};
use utoipa::ToSchema;

/// A payment on Keelchain to a customer's or an invoice's address. Nothing here is final: credit a
/// customer only from the feed.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize, ToSchema)]
pub(crate) struct Deposit {
    /// Its outpoint, which is also the `id` of its entry in the feed.
    #[schema(value_type = String)]
    pub id: OutPoint,
    pub address: String,
    /// What was paid.
    pub value: u64,
    /// Your reference for its customer.
    #[schema(required)]
    pub reference: Option<String>,
    /// The id of the invoice that it pays.
    #[schema(required)]
    pub invoice: Option<String>,
    pub state: DepositState,
    /// Its confirmations on Keelchain, until it has ended. It is 0 in the mempool.
    #[schema(required)]
    pub depth: Option<u32>,
    /// What it will add to the balance at today's fees, while it is on its way there.
    #[schema(required)]
    pub expected_credit: Option<u64>,
    /// Whether it is still on its way after 12 blocks.
    pub overdue: bool,
    /// The Keelchain block from which it can be refunded, unless it is swept by then.
    #[schema(required)]
    pub refund_height: Option<u32>,
    /// The Refund that spends it, or that the service will send.
    #[schema(value_type = Option<String>, required)]
    pub refund_txid: Option<Txid>,
}

/// `seen` is in the mempool, `confirming` is mined, and `held` waits for fees to fall below its
/// address's cap. `credited` is in the feed. `dropped` was replaced or undone by a reorg, and may come
/// back. `too_small` and `too_large` will not be minted, and become `refundable` at their timeout, as
/// does any that nobody sweeps. `lost` was spent by neither its Sweep nor its Refund.
#[derive(
    Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, ToSchema, Display, EnumIter,
)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub(crate) enum DepositState {
    Seen,
    Confirming,
    Held,
    Credited,
    Dropped,
    TooSmall,
    TooLarge,
    Refundable,
    Refunding,
    Refunded,
    Lost,
}

impl DepositState {
    /// Whether the deposit is expected to be credited.
    pub fn is_on_its_way(self) -> bool {
        matches!(self, Self::Seen | Self::Confirming | Self::Held)
    }

    /// Whether the service has stopped following the deposit.
    pub fn has_ended(self) -> bool {
        matches!(self, Self::Credited | Self::Dropped | Self::Refunded | Self::Lost)
    }
}
