//! What the OpenAPI document says of types whose own crates know no OpenAPI. A fuzzer that reads
//! the document keeps the two in step.
#![allow(dead_code, reason = "these types are described and never made")]

pub(crate) use indexer::schema::{Account, Hex32, OutPointText};
use utoipa::openapi::{ArrayBuilder, OneOfBuilder, RefOr, Schema};
use utoipa::{PartialSchema, ToSchema};

/// 64 bytes, in hexadecimal.
#[derive(serde::Serialize, ToSchema)]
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
        /// up in total. Anyone can read it. If it is an invoice's code, the transfer pays that invoice
        /// or is refused.
        #[schema(required = false, example = "invoice 1042")]
        memo: String,
    },
    Bridge(BridgeAction),
    /// From now on only these keys act for the account. Each byte of the policy adds to the fee as
    /// a memo's does.
    SetPolicy(Policy),
    /// A payment that is made at most once under `key`. It costs the network's fee once more.
    Keyed {
        key: Hex32,
        action: Payment,
    },
    /// Makes sure that nothing is ever paid under `key`. It costs twice the network's fee.
    CloseKey {
        key: Hex32,
    },
    /// An invoice's payee makes sure that it is never paid. It costs as much as the payment would.
    CloseInvoice {
        code: String,
    },
    /// Makes from 1 to 1,000 payments, all or none. Each adds half of the network's fee, and its memo's
    /// bytes add as a transfer's do.
    PayMany {
        #[schema(inline)]
        payments: Vec<OnePayment>,
    },
    Lock(LockTerms),
    /// Free, and from any key: pays a lock to its payee. The lock's `hash` must be the SHA-256 of `secret`.
    Unlock {
        lock: Hex32,
        secret: Hex32,
    },
    /// A lock's payee returns it to its payer now.
    Decline {
        lock: Hex32,
    },
}

#[derive(serde::Serialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub(crate) struct OnePayment {
    #[schema(value_type = Hex32)]
    to: (),
    /// More than 0.
    amount: u64,
    #[schema(required = false)]
    memo: String,
}

/// Holds `amount` for `to` until a secret with this SHA-256 is shown, or else returns it. The request's id
/// names the lock. It costs as a transfer does, and the network's fee twice more.
#[derive(serde::Serialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub(crate) struct LockTerms {
    #[schema(value_type = Hex32)]
    to: (),
    amount: u64,
    #[schema(value_type = Hex32)]
    hash: (),
    #[schema(value_type = LockTimeout)]
    timeout: (),
    #[schema(required = false)]
    memo: String,
}

/// When a lock starts to return: in Unix time, or once Quay has seen this Keelchain block. Up to a year ahead.
#[derive(ToSchema)]
#[schema(rename_all = "snake_case")]
pub(crate) enum LockTimeout {
    TimeS(u32),
    KeelchainHeight(u32),
}

/// A transfer, a `pay_many`, a lock, or one of the two actions that withdraw.
#[derive(ToSchema)]
#[schema(as = KeyedPayment, rename_all = "snake_case")]
pub(crate) enum Payment {
    Transfer {
        to: Hex32,
        amount: u64,
        #[schema(required = false)]
        memo: String,
    },
    Bridge(BridgeAction),
    PayMany {
        #[schema(inline)]
        payments: Vec<OnePayment>,
    },
    Lock(LockTerms),
}

/// Written out, since the derive can't bound a variant's list.
pub(crate) struct Authorization;

impl PartialSchema for Authorization {
    fn schema() -> RefOr<Schema> {
        let list = ArrayBuilder::new()
            .items(KeySignature::schema())
            .max_items(Some(quay_state::MAX_OWNERS));
        let words = "One signature by the key that is the account's id. Or a list, with the hot \
                     key's, or those of just as many owners as the threshold, in ascending order of keys.";
        OneOfBuilder::new().item(Hex64::schema()).item(list).description(Some(words)).into()
    }
}

impl ToSchema for Authorization {
    fn schemas(named: &mut Vec<(String, RefOr<Schema>)>) {
        KeySignature::schemas(named);
    }
}

#[derive(serde::Serialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub(crate) struct KeySignature {
    #[schema(value_type = Hex32)]
    key: (),
    signature: Hex64,
}

/// Who may sign for an account.
#[derive(serde::Serialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub(crate) struct Policy {
    /// How many owners must sign a request.
    #[schema(maximum = 255)]
    threshold: u8,
    /// Their ed25519 public keys: at most 15.
    #[schema(value_type = Vec<Hex32>)]
    owners: (),
    hot_key: Option<HotKey>,
}

/// A key that may transfer, pay many, lock, withdraw, cancel and reclaim alone, with nonces below 3 * 2^51.
#[derive(serde::Serialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub(crate) struct HotKey {
    #[schema(value_type = Hex32)]
    key: (),
    /// The most that it takes from the account in any 24 hours, fees included.
    daily_limit: u64,
    /// The only ones that it may pay: at most 16. With none, it may pay anyone.
    #[schema(required = false, value_type = Vec<Payee>)]
    payees: (),
}

#[derive(ToSchema)]
#[schema(rename_all = "snake_case")]
pub(crate) enum Payee {
    Account(Hex32),
    Script(Hex),
}

#[derive(ToSchema)]
#[schema(rename_all = "snake_case")]
pub(crate) enum BridgeAction {
    /// Free: makes Quay look out for the signer's standard deposit address. `fast` must be false:
    /// `open_address_with` opens a fast address.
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
    /// Free: opens or renews a deposit address of another account's. Any key may sign this for its own
    /// account, which needs no coins.
    OpenAddressFor { account: Hex32, roster: u32, refund_key: Hex32 },
    /// Free: returns the amount and the fee of a withdrawal that is still queued.
    Cancel { withdrawal: u64 },
    /// Free: as `open_address_for`, for the address with any terms. `fast` lets lenders advance its
    /// deposits. `fee_cap_percent` is 1, 10 or 50, and 10 if left out.
    OpenAddressWith {
        account: Hex32,
        roster: u32,
        refund_key: Hex32,
        #[schema(required = false)]
        fast: bool,
        #[schema(required = false, value_type = FeeCapPercent)]
        fee_cap_percent: u8,
    },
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

/// The most of a deposit's value that its Sweep may cost it, in percent. It never costs over one coin.
pub(crate) struct FeeCapPercent;

impl utoipa::PartialSchema for FeeCapPercent {
    fn schema() -> utoipa::openapi::RefOr<utoipa::openapi::Schema> {
        let percents = tx_graph::FeeCap::ALL.map(tx_graph::FeeCap::percent);
        let integer =
            utoipa::openapi::ObjectBuilder::new().schema_type(utoipa::openapi::Type::Integer);
        integer.enum_values(Some(percents)).into()
    }
}

impl ToSchema for FeeCapPercent {}
