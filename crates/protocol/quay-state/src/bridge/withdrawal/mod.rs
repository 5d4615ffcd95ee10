//! A withdrawal, from escrow to its payout or its timeout.
//!
//! A [`Withdrawal`] (`withdrawals`) is taken only if the lanes have room for it (`backlog`,
//! `traffic`, `load`) and operators have the coins (`floats`, `liquidity`, `wallets`), unless its
//! owner gives up the 2 hours. Those coins are then kept for it (`promised_coins`).
//! Its owner may reclaim it once it has timed out (`reclaims`), either on
//! Quay or out of the vault (`escapes`, `escape_fees`, `escape_joins`). Quotes tell its wait
//! (`forecast`).
//!
//! | from | when | to |
//! | --- | --- | --- |
//! | `Queued` | a batch is cut, or grows | `Batched` |
//! | `Batched` | the batch's payout is buried | `Paid` |
//! | `Batched` | its Void is buried, or it is reclaimed and no Payout of it can be mined | `Queued`, or where a reclaim asked |
//! | `Batched` | a split leaves it no lane | `Queued` |
//! | `Queued`, `Escaping` | it is reclaimed on Quay | `Reclaimed` |
//! | `Queued` | it is cancelled (`cancels`) | `Reclaimed` |
//! | `Queued` | it is reclaimed out of the vault | `Escaping` |
//! | `Escaping` | an escape batch is cut | `Batched` |
//! | `Escaping` | the Escape is vetoed, or no lot can escape | `Reclaimed` |
//!
//! ```text
//! Queued <------> Batched -------> Paid
//!   |  |           ^  |  |
//!   |  |           |  v  |
//!   |  +------> Escaping |
//!   |              |     |
//!   |              v     v
//!   +---------> Reclaimed
//! ```
//!
//! A [`Batch`] queues in a [`Lane`] (`lanes`, `new_lanes`, `splits`) and is assigned to an operator
//! (`turns`).
//! Quay may approve many rival [`Attempt`]s at it (`payouts`, `funding_locks`), and all spend the
//! lane's baton.
//!
//! ```text
//! cut --- an attempt is mined ---> mined --- it is buried ---> settled, by a payout or a Void
//!  ^                                 |
//!  +------- a reorg takes it --------+
//! ```
//!
//! A new batch may grow (`growth`), and a late one may be paid a part at a time (`partial`). An
//! escape batch goes round twice: first its announcement is buried, then its payout.
//!
//! # Invariants
//!
//! Checked by `invariants`:
//! - A withdrawal in escrow is in the queue, the batch or the escape queue that its status names, and
//!   the two queues hold no others.
//! - A batch earns exactly its withdrawals' escrow, and its lane lists it.
//! - Every baton that a lane has or may get is watched, and so is every escape output. One that a
//!   rogue seal took is excused: that has its own alarm.
//! - A growing batch is the last of its lane, and Quay has seen none of its attempts mined.
//! - An escape output pays one batch at most, and none while Quay waits for a Sweep of it.
//!
//! Kept by the transitions:
//! - A withdrawal is settled once on any branch of Keelchain, since the attempts that would settle
//!   it conflict.
//! - Once a batch has a payout, a withdrawal leaves it only by a buried spend of one of its
//!   lane's batons, which rules out all of its payouts. So none is both paid and reclaimed.

mod backlog;
mod cancels;
mod escape_fees;
mod escape_joins;
mod escapes;
mod floats;
mod forecast;
mod funding_locks;
mod growth;
mod invariants;
mod lanes;
mod liquidity;
mod load;
mod new_lanes;
mod partial;
mod payouts;
mod promised_coins;
mod reclaims;
mod rows;
mod splits;
mod traffic;
mod turns;
mod wallets;
mod withdrawals;

pub use backlog::{Backlog, LanePace};
pub use forecast::{Demand, FORECAST_BLOCKS_MAX, Forecast};
pub use liquidity::Liquidity;
pub use new_lanes::{BLOCK_BATCHES, LANES};
pub use payouts::FUNDING_COINS_MAX;
pub use rows::{
    Asked, Attempt, Batch, EscapeOutput, Float, FundingLock, Lane, MinedPart, Offer, Payer,
    PayerTurn, ReclaimForm, Withdrawal, WithdrawalStatus, Withdrawing,
};
pub(crate) use rows::{ESCAPE_LANE, GROWN_WITHDRAWALS_MAX};
pub(crate) use splits::SPLIT_COST;
pub use traffic::Traffic;
