//! What the OpenAPI document says of types whose own crates know no OpenAPI. A fuzzer that reads
//! the document keeps the two in step.
#![allow(dead_code, reason = "these types are described and never made")]

pub(crate) use indexer::schema::{Account, Hex32, OutPointText};
use utoipa::ToSchema;

/// 64 bytes, in hexadecimal.
#[derive(ToSchema)]
#[schema(pattern = "^[0-9a-fA-F]{128}$")]
pub(crate) struct Hex64(String);

/// Bytes, in hexadecimal.
#[derive(ToSchema)]
#[schema(pattern = "^([0-9a-fA-F]{2})*$")]
pub(crate) struct Hex(String);

/// What a user can ask for. Operators and sequencers have more, for their duties.
#[derive(ToSchema)]
#[schema(rename_all = "snake_case")]
pub(crate) enum Action {
    /// Pays another account.
    Transfer {
        to: Hex32,
        amount: u64,
        /// What it is for, in at most 256 bytes of UTF-8. Each adds 1/128 of the network's fee, rounded
        /// up in total. Anyone can read it.
        #[schema(required = false, example = "invoice 1042")]
        memo: String,
    },
    Bridge(BridgeAction),
}

#[derive(ToSchema)]
#[schema(rename_all = "snake_case")]
pub(crate) enum BridgeAction {
    /// Free: makes Quay look out for the signer's deposit address. `fast` lets lenders advance its
    /// deposits. Changing that costs the usual fee, unless an account that has never paid one turns it on.
    OpenAddress {
        roster: u32,
        refund_key: Hex32,
        #[schema(required = false)]
        fast: bool,
    },
    /// Pays `amount` to `script` on Keelchain, for at most `fee_max` on top.
    Withdraw { script: Hex, amount: u64, fee_max: u64 },
    /// The same, for a user who was refused for want of room and chooses to go without the promise of
    /// a payout within 2 hours. It waits behind all that have that promise, and can be reclaimed as they can.
    WithdrawWithoutDeadline { script: Hex, amount: u64, fee_max: u64 },
    /// Free: takes the timeout path.
    Reclaim { withdrawal: u64, form: ReclaimForm },
}

/// Back in the account, or paid on Keelchain out of the vault.
#[derive(ToSchema)]
#[schema(rename_all = "snake_case")]
pub(crate) enum ReclaimForm {
    OnQuay,
    FromVault,
}

/// What came of a request. Either way its fee is paid and its nonce spent.
#[derive(ToSchema)]
#[schema(rename_all = "snake_case")]
pub(crate) enum Outcome {
    /// It took effect. For a withdrawal, `number` is the id of its first part.
    Accepted { number: Option<u64> },
    /// It changed nothing, for this reason.
    Refused(serde_json::Value),
}
