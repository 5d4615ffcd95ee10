//! A file for each transaction.
//!
//! Those that someone chooses are plain descriptions with a `draft` method. Those that follow from
//! a lot are reached through [`ClaimGraph`](crate::ClaimGraph) and [`EscapeGraph`](crate::EscapeGraph).

pub(crate) mod branch;
mod bump;
mod cash;
pub(crate) mod challenge;
pub(crate) mod claim;
mod claim_tag;
pub(crate) mod escape;
mod escape_payout;
mod merge;
mod payment;
mod payout;
mod prompt_take;
pub(crate) mod quay_claim;
mod quay_commitment;
mod redeem;
mod refund;
mod release;
mod stamp;
mod sweep;
pub(crate) mod take;
mod unsweep;
pub(crate) mod veto;
mod void;

pub use bump::Bump;
pub use cash::Cash;
pub use claim_tag::ClaimTag;
pub(crate) use claim_tag::{RELEASE_CONNECTOR_VOUT, TAKE_CONNECTOR_VOUT};
pub use escape_payout::EscapePayout;
pub use merge::Merge;
pub use payment::Payment;
pub use payout::Payout;
pub use prompt_take::PromptTake;
pub use quay_commitment::QuayCommitment;
pub use redeem::Redeem;
pub use refund::Refund;
pub use release::Release;
pub use sweep::{MigratedLots, Sweep, SweepPath, SweptDeposit};
pub use unsweep::Unsweep;
pub use void::Void;
