//! Every Keelchain output and transaction of the bridge, derived from small descriptions. No I/O.
//!
//! ```text
//!  deposit ──Sweep──▶ lot ──────────────────────────────────────────┬─Take──▶ operator
//!     │                                                             │ after take_blocks,
//!   Refund                                                          │ with the seal
//!                                                                   │
//!  stake output ──Claim──┬──▶ Take connector ───────────┬───────────┘
//!                        │                              ├─Challenge──▶ miners' fee,
//!                        └──▶ Release connector ──┬─────┘              after release_blocks
//!                                                 ├─Release──▶ change receipt
//!  baton ──Payout──┬─▶ receipt ───────────────────┘
//!                  ├─▶ users
//!                  └─▶ next baton
//! ```
//!
//! An operator that can make no Claim on a lot spends it together with its receipts, in a [`Redeem`].
//! A Sweep that is mined a week late is undone by an [`Unsweep`].
//!
//! Build a [`Context`] once for each [`Roster`]. Every transaction is then a [`Draft`], which knows
//! its id, size and fee, what each key and the seal must sign, and where their signatures go.
//! [`LotGraph`] gathers the drafts that a lot's [`Covenant`] signs ahead.
//!
//! # What a signer must check
//!
//! The crate builds transactions, and leaves these checks to its callers:
//!
//! - Derive every message yourself, and sign a Sweep only when you hold every lot's graph,
//!   verified.
//! - `planned_at` must be a block of your own chain, at most
//!   `take_blocks - release_blocks - burial_blocks` old, since a Claim may have been maturing since
//!   then.
//! - `Covenant::new` accepts any keys, so judge whether they are enough.
//! - `attach` and `attach_seal` don't verify, so check a peer's signatures first.

mod bridge_script;
mod claim_graph;
mod condition;
mod context;
mod covenant;
mod deposit_keys;
mod draft;
mod error;
mod escape_graph;
mod fee;
mod ids;
mod input;
mod leaf;
mod lot;
mod lot_graph;
pub mod output;
pub mod parsed_keys;
mod roster;
mod roster_announcement;
mod seal;
mod stake_tree;
mod taproot;
mod terms;
mod transaction;

pub use bridge_script::BridgeScript;
pub use claim_graph::{ClaimGraph, ClaimSignatures};
pub use condition::Condition;
pub use context::Context;
pub use covenant::Covenant;
pub use deposit_keys::{DepositKeys, SeatGroups};
pub use draft::Draft;
pub use error::Error;
pub use escape_graph::{EscapeGraph, EscapeSignatures};
pub use ids::{OperatorId, RosterId};
pub use input::{Coin, Input};
pub use leaf::Leaf;
pub use lot::Lot;
pub use lot_graph::{GraphSignatures, LotGraph, LotPlan};
pub use output::{EscapeKind, EscapeScript};
pub use roster::{Claimant, Roster};
pub use roster_announcement::RosterAnnouncement;
pub use seal::{InputSeal, Seal, SealShare, Sealer};
pub use stake_tree::StakeTree;
pub use taproot::{Taproot, commitment};
pub use terms::{DepositTerms, FeeCap, UnknownFeeCap};
pub use transaction::{
    Bump, Cash, ClaimTag, EscapePayout, Merge, MigratedLots, Payment, Payout, PromptTake,
    QuayCommitment, Redeem, Refund, Release, Sweep, SweepPath, SweptDeposit, Unsweep, Void,
};
