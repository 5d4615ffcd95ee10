//! Checking the audit's books against Keelchain, and everything that Quay certified against the
//! books.

mod answers;
mod archive;
mod deposits;
mod liveness;
mod rows;
mod snapshots;
mod stake_shares;
mod statements;
mod unsweeps;
mod vault;
mod withdrawals;

pub use answers::{Answers, Crossing};
pub use deposits::check_deposits;
pub use liveness::{check_liveness, stalls_ms};
pub use snapshots::Closing;
pub use statements::Statements;
pub use unsweeps::check_unsweeps;
pub use vault::Vault;
pub use withdrawals::{check_withdrawals, count_overtaken};
