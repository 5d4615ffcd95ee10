//! The bridge's part of Quay's state. All of it is replicated, so a new leader needs nothing from
//! the last.
//!
//! Keelchain reaches it only as [`Facts`] in a block. A buried transaction moves money and is never
//! undone. One with fewer confirmations is a hint: it starts work early, and costs only time if a
//! reorg removes it.
//!
//! Each folder is one life cycle. Its `mod.rs` has the state chart and the invariants, its `rows.rs`
//! the types that the tables hold, and its other files the transitions, as methods of the state.
//!
//! | folder | follows |
//! | --- | --- |
//! | `chain` | a Keelchain output that Quay watches, until its spend is buried |
//! | `deposit` | a deposit, from its address to its mint |
//! | `withdrawal` | a withdrawal, from escrow to its payout or its timeout |
//! | `repayment` | an operator's credit, and the lot that repays it |
//! | `stakes` | the stake outputs that Claims spend |
//! | `members` | operators and sequencers: joining, availability and leaving |
//! | `migration` | the coins that must move when keys change |
//! | `commitment` | a Keelchain transaction that names a Quay block, so that its loss would show |
//! | `attestation` | an operator's word that it has checked a Quay block |
//! | `records` | a finished crossing, and the figures that only readers use |
//!
//! | file | holds |
//! | --- | --- |
//! | `action`, `step` | what can be asked, and the order in which a block works. Start here |
//! | `refusal`, `event` | why a request is turned down, and what a block did |
//! | `task`, `agenda`, `costs` | the work that nobody asked for, and how much of it one block does |
//! | `approvals` | the only transactions that a sequencer may seal |
//! | `invariants`, `defect` | solvency, the one check that runs all the others, and what it reports |
//! | `founding`, `settings`, `descent` | the first state, and what a snapshot may not change |
//! | `destinations` | the payees at which coins are known to be lost |
//! | `numbers` | serial numbers |

mod action;
mod agenda;
mod approvals;
mod attestation;
mod chain;
mod commitment;
mod costs;
mod defect;
mod deposit;
mod descent;
mod destinations;
mod event;
mod founding;
mod invariants;
mod members;
mod migration;
mod numbers;
mod records;
mod refusal;
mod repayment;
mod settings;
mod stakes;
mod step;
mod task;
mod withdrawal;

pub use action::BridgeAction;
pub use approvals::Approval;
pub use attestation::*;
pub use chain::*;
pub use commitment::*;
pub use defect::{Defect, Row};
pub use deposit::*;
pub use destinations::Destination;
pub use event::{Alarm, BridgeEvent};
pub use founding::Founding;
pub use members::*;
pub use migration::*;
pub use numbers::{BatchId, Counters, LaneId, LotId, SweepPlanId, TreeId, WithdrawalId};
pub use records::*;
pub use refusal::BridgeRefusal;
pub use repayment::*;
pub use settings::{Settings, is_payable};
pub use stakes::*;
pub(crate) use step::Step;
pub use task::Task;
pub use withdrawal::*;
