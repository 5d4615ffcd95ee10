//! The overview, as the OpenAPI document describes it. A fuzzer checks real answers against this.
#![allow(dead_code, reason = "these types are described and never made")]

use serde_json::Value;
use utoipa::ToSchema;

#[derive(ToSchema)]
pub(super) struct Overview {
    /// When the relay made it, in milliseconds of Unix time.
    time_ms: u64,
    /// Quay's `height` and `time_ms`, the `keelchain_height` that it has reached, whether it
    /// `has_deep_reorg`, and its `alarms`.
    #[schema(value_type = Object)]
    quay: Value,
    /// Keelchain's newest `blocks`, and its last `reorgs`.
    #[schema(value_type = Object)]
    keelchain: Value,
    /// Whether the relay's Keelchain node answered. If not, `vault` and `claims` are stale.
    sees_keelchain: bool,
    /// One sample for each Keelchain block since the relay started, up to a week's.
    vault: Vec<VaultSample>,
    /// Who made Quay's last blocks, oldest first.
    turns: Vec<Turn>,
    sequencers: Vec<SequencerHealth>,
    operators: Vec<OperatorHealth>,
    claims: Claims,
}

#[derive(ToSchema)]
struct VaultSample {
    height: u32,
    /// All coins on Quay: in accounts, escrow, bonds and operators' credit.
    minted: u64,
    /// What the vault holds in buried outputs, by Keelchain's own account.
    buried: u64,
}

#[derive(ToSchema)]
struct Turn {
    sequencer: u8,
    first_height: u64,
    blocks: u64,
}

#[derive(ToSchema)]
struct SequencerHealth {
    index: u8,
    #[schema(rename = "is_benched")]
    is_unavailable: bool,
}

#[derive(ToSchema)]
struct OperatorHealth {
    id: u16,
    /// The worst that is true of it, such as `active`, `benched`, `barred`, `suspected` or `ejected`.
    standing: String,
    bond: u64,
    /// What it has fronted and not yet been repaid.
    credit: u64,
}

#[derive(ToSchema)]
struct Claims {
    /// How many are open.
    open: usize,
    /// The open ones that are nearest to their Take, and then those that ended last.
    shown: Vec<Claim>,
}

#[derive(ToSchema)]
struct Claim {
    txid: String,
    lot: u64,
    value: u64,
    /// Null if Quay itself claims the lot, for users who weren't paid.
    operator: Option<u16>,
    /// Whether Quay has agreed that the claimant is owed the lot.
    is_approved: bool,
    /// The block that holds it.
    mined: u32,
    /// `unanswered`, `released`, `killed`, `taken`, or `lapsed` if its lot went another way.
    state: String,
    /// While it is unanswered: the block from which anyone can challenge it.
    challenge_height: Option<u32>,
    /// While it is open: the block from which it can take the lot.
    take_height: Option<u32>,
}
