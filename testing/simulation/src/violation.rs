//! Every way in which a run can fail.

use bitcoin::{Amount, OutPoint, Txid};
use params::KeelHeight;
use quay_state::{
    AccountId,
    bridge::{Defect, LotId, Member, WithdrawalId},
};
use tx_graph::OperatorId;

/// A broken promise. Withdrawals that have no id here are numbered as in the scenario.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each variant's message describes it and its fields")]
pub enum Violation {
    #[error("promise 1: Quay owes {owed}, but the buried vault holds {vault}")]
    Insolvent { owed: Amount, vault: Amount },
    #[error("promise 1: account {account} holds {held}, but should hold {due}")]
    WrongBalance { account: AccountId, held: Amount, due: Amount },
    #[error("promise 1: lock {lock} {reason}")]
    Lock { lock: quay_state::LockId, reason: &'static str },
    #[error("promise 2: deposit {deposit} {reason}")]
    Deposit { deposit: OutPoint, reason: &'static str },
    #[error("promise 3: withdrawal {withdrawal} is for {asked}, but got {got}")]
    PaidTwice { withdrawal: usize, asked: Amount, got: Amount },
    #[error("promise 3: withdrawal {withdrawal} {reason}")]
    Withdrawal { withdrawal: WithdrawalId, reason: &'static str },
    #[error(
        "promise 3: withdrawal {withdrawal} could be paid from block {since}, and wasn't in 12"
    )]
    Late { withdrawal: usize, since: KeelHeight },
    #[error("promise 4: operator {operator} earned {earned}, but was repaid {got}")]
    Overpaid { operator: OperatorId, earned: Amount, got: Amount },
    #[error(
        "promise 4: lot {0} is in the vault without one valid graph that an honest member signed"
    )]
    Unguarded(OutPoint),
    #[error("Escape {0} took a lot while an honest operator was live")]
    Unopposed(Txid),
    #[error("promise 3: Quay could claim lot {lot} from block {since}, and its Claim isn't mined")]
    Unclaimed { lot: LotId, since: KeelHeight },
    #[error("promise 3: lot {0} is closed to every honest operator of its roster")]
    Closed(LotId),
    #[error("promise 3: lot {0} has no Escape")]
    NoEscape(LotId),
    #[error("honest operator {operator} {reason}")]
    Wronged { operator: OperatorId, reason: &'static str },
    #[error("the books are wrong: {0}")]
    Books(String),
    #[error("{0} used a nonce twice")]
    NonceReused(Member),
    #[error("an alarm was raised inside the trust assumptions: {0}")]
    FalseAlarm(String),
    #[error("an invariant is broken: {0}")]
    Invariant(#[from] Defect),
    #[error("long after the last fault, {0}")]
    Unfinished(String),
    #[error("a panic: {0}")]
    Panic(String),
}
