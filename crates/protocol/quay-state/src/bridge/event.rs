//! What the bridge did in a block.

use bitcoin::{Amount, OutPoint, ScriptBuf, Txid};
use serde::{Deserialize, Serialize};
use tx_graph::{OperatorId, RosterId};

use super::{BatchId, LotId, SweepPlanId, WithdrawalId};
use crate::AccountId;

/// Every change to what the vault owes is one of these.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
#[allow(missing_docs, reason = "each variant's comment describes its fields")]
pub enum BridgeEvent {
    /// A payment to one of the account's addresses is in a Keelchain block.
    DepositSeen { deposit: OutPoint, account: AccountId, value: Amount },
    /// A Sweep is to be signed.
    Planned { plan: SweepPlanId },
    /// The deposit's Sweep is buried, and `account` has the deposit less its share of the fee.
    /// That is its lender's account if it was advanced.
    Minted { deposit: OutPoint, account: AccountId, amount: Amount, sweep: Txid },
    /// The deposit's Refund is buried.
    Refunded { deposit: OutPoint, account: AccountId },
    /// `amount` and `fee` left the account for escrow.
    Escrowed {
        withdrawal: WithdrawalId,
        account: AccountId,
        script: ScriptBuf,
        amount: Amount,
        fee: Amount,
    },
    /// A batch is to be paid.
    Batched { batch: BatchId },
    /// The withdrawal's payout is buried, and its escrow is gone.
    Paid { withdrawal: WithdrawalId, account: AccountId, payout: Txid },
    /// The withdrawal's escrow is back in its account.
    Reclaimed { withdrawal: WithdrawalId, account: AccountId, amount: Amount },
    /// A batch's escrow became its operator's credit, less any `StakesRepaid` out of it.
    Credited { operator: OperatorId, receipt: OutPoint, amount: Amount },
    /// Credit became coins in the operator's account.
    CashedIn { operator: OperatorId, amount: Amount },
    /// The operator's Take is buried, and that much of its credit is gone.
    Taken { operator: OperatorId, lot: LotId, value: Amount },
    /// The operator lost its bond and its seat. `bounty` of the bond went to the reporter.
    Slashed { operator: OperatorId, bond: Amount, reporter: Option<AccountId>, bounty: Amount },
    /// Something happened that can't while the trust assumptions hold.
    Alarm(Alarm),
    /// The operator has a seat, and `bond` left its account.
    Joined { operator: OperatorId, account: AccountId, bond: Amount },
    /// This much left the operator's account for its bond.
    Bonded { operator: OperatorId, amount: Amount },
    /// The operator's seat, bond and balance went to `rotated_to`, which is paid its credit from
    /// now on.
    Rotated { operator: OperatorId, rotated_to: OperatorId, account: AccountId },
    /// The operator is gone, and has its bond back in its account.
    Retired { operator: OperatorId, bond: Amount },
    /// The lot's coins are in the new lots of a buried Sweep.
    Migrated { lot: LotId, value: Amount, sweep: Txid },
    /// The operator spent a receipt in a way that Quay never approved. Its credit is owed to nobody.
    Forfeited { operator: OperatorId, receipt: OutPoint, amount: Amount },
    /// `paid` went from `lender` to the deposit's account, and its mint will go to `lender`.
    Advanced { deposit: OutPoint, account: AccountId, lender: AccountId, paid: Amount },
    /// The deposit's Sweep cost `amount` less than its advance had deducted, so that much of the mint
    /// went on from `lender` to the deposit's account.
    FeeReturned { deposit: OutPoint, account: AccountId, lender: AccountId, amount: Amount },
    /// A spend of the deposit is buried that is neither its Refund nor a Sweep that Quay can mint for.
    DepositLost { deposit: OutPoint, account: AccountId, spend: Txid },
    /// This much of the fees of `payer`'s Payout went to `operator`'s account, for stake outputs that
    /// it fronted for Quay.
    StakesRepaid { payer: OperatorId, operator: OperatorId, amount: Amount },
}

/// Proof that a trust assumption failed. Quay keeps each for good.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[serde(rename_all = "snake_case")]
#[allow(missing_docs, reason = "each variant's message describes it and its fields")]
pub enum Alarm {
    #[error("lot {lot}, of {value}, was taken by {by} with no Release")]
    LotStolen { lot: LotId, value: Amount, by: Txid },
    #[error("{by} carries a seal that Quay never approved")]
    RogueSeal { by: Txid },
    #[error(
        "a deposit of {value} under roster {roster} was spent by {by}, which is neither its Refund \
         nor a Sweep that Quay can mint for"
    )]
    DepositLost { roster: RosterId, value: Amount, by: Txid },
}
