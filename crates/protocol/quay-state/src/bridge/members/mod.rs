//! Operators and sequencers (`member`): who holds a seat, and who is asked to sign.
//!
//! An [`Operator`] joins, rotates its key or leaves by a [`SeatAction`] (`requests`, `membership`,
//! `turnover`). One that is exiting keeps its bond until nothing depends on it (`exits`).
//!
//! ```text
//! enough consents ---> seated --- leaves, or rotates ---> exiting --- no exit blockers ---> gone
//!                         |                                  |
//!                         +---- a false claim is buried -----+---> ejected
//! ```
//!
//! Each change of keys is a [`Change`], which makes the next roster version (`roster_version`,
//! `rosters`, `roster_chain`). The sequencers' FROST key is one too (`seal_keys`), and so are the
//! shared keys of addresses' key path (`deposit_keys`, `dealings`, `shared_secrets`).
//!
//! Each sequencer publishes a list of the members that it finds unavailable, and new plans leave those
//! out (`availability`). A seat that has been away for weeks can lose its say in admissions (`retirement`).
//!
//! Members also agree on when new rules start (`upgrades`).
//!
//! # Invariants
//!
//! No check of the state covers these. The transitions keep them:
//! - A roster version never changes, and follows from the last by one change that anyone can replay.
//! - An operator's id names one key for good, and a key is seated once at most.
//! - A key is seated or leaves only by operators' signatures. Only an ejection, and the sequencers'
//!   own keys, rest on Quay's word.
//! - A bond is lost only for a buried false claim. Being listed costs no coins.

mod availability;
mod dealings;
mod deposit_keys;
mod exits;
mod member;
mod membership;
mod requests;
mod retirement;
mod roster_chain;
mod roster_version;
mod rosters;
mod rows;
mod seal_keys;
mod seal_repairs;
mod shared_secrets;
mod turnover;
mod upgrades;

pub use dealings::{Dealing, DealtKey, DepositKeyAction};
pub use exits::ExitBlockers;
pub use requests::{Newcomer, SeatAction};
pub use roster_chain::RosterChain;
pub use roster_version::{Admission, Change, Retirement, RosterVersion, Statement};
pub use rows::{
    Member, Nominee, Operator, OperatorStatus, PublishedList, RULES_VERSION, Schedule, SignerList,
    Signers, Suspicion, UnknownRules, Upgrades,
};
pub use shared_secrets::FoundersKeys;
