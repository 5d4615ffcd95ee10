//! Out of Quay: a quote, a request with a cap on its fee, and then a payout or the timeout path.

use std::fmt;

use bitcoin::{Amount, OutPoint, Script, ScriptBuf, Txid};
use keel_client::Spender;
use params::KeelHeight;
use quay_state::{
    AccountId, Request, Signer,
    bridge::{
        BatchId, BridgeAction, BridgeRefusal, CrossingId, Finished, ReclaimForm, Withdrawal,
        WithdrawalId, WithdrawalStatus,
    },
    keys,
};
use serde::Serialize;
use tx_graph::Payout;

use crate::{Bridge, Error, paying};

const QUOTE_ROUNDS: usize = 6;
/// More than a lane has unburied. It stops a Keelchain node that makes up an endless chain.
const BATONS_FOLLOWED_MAX: usize = 32;

/// How far a withdrawal has come.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize)]
#[serde(tag = "state", rename_all = "snake_case")]
#[allow(missing_docs, reason = "its `Display` describes each variant and its fields")]
pub enum WithdrawalProgress {
    Waiting { reclaim_height: KeelHeight },
    Sent { payout: Txid, fee_too_low: bool },
    Stalled,
    Reclaimable,
    Reclaiming { form: ReclaimForm },
    Mined { payout: Txid, depth: u32 },
    Paid { payout: Txid },
    Reclaimed,
    Ended,
}

impl fmt::Display for WithdrawalProgress {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Waiting { reclaim_height } => {
                write!(out, "waiting for an operator (else reclaimable at block {reclaim_height})")
            }
            Self::Sent { payout, fee_too_low: true } => {
                write!(out, "sent in {payout}, whose fee is under the going rate")
            }
            Self::Sent { payout, .. } => {
                write!(out, "sent in {payout}; waiting for a Keelchain block")
            }
            Self::Stalled => {
                write!(out, "not paid, and can't be reclaimed: a deep reorg has stopped the bridge")
            }
            Self::Reclaimable => {
                write!(out, "nobody paid it; get it back with `ferry wallet reclaim`")
            }
            Self::Reclaiming { form: ReclaimForm::OnQuay } => {
                write!(out, "on its way back to Quay")
            }
            Self::Reclaiming { form: ReclaimForm::FromVault } => {
                write!(out, "being paid out of the vault, unless an operator returns")
            }
            Self::Mined { payout, depth } => write!(out, "paid by {payout}, {depth} deep"),
            Self::Paid { payout } => write!(out, "paid by {payout}, for good"),
            Self::Reclaimed => write!(out, "back on Quay, with its fee"),
            Self::Ended => write!(out, "paid or reclaimed some time ago; no indexer says which"),
        }
    }
}

impl Bridge {
    /// What a withdrawal would cost now, on top of its amount and Quay's fee for any request.
    /// It fails if the lanes or operators' coins couldn't pay it in time.
    pub async fn quote(&self, script: &Script, amount: Amount) -> Result<Amount, Error> {
        let fee = self.quote_without_deadline(script, amount).await?;
        let (room, has_coins) =
            tokio::try_join!(self.room_for(script, amount), self.have_operators_coins_for(amount))?;
        room?;
        Ok(has_coins.then_some(fee).ok_or(BridgeRefusal::NoRoom)?)
    }

    /// Quay's answer to whether operators have the coins to pay a withdrawal in time.
    pub(crate) async fn have_operators_coins_for(&self, amount: Amount) -> Result<bool, Error> {
        let liquidity = self.quay.read(&keys::liquidity(&())).await?.value;
        Ok(liquidity.unwrap_or_default().covers(self.settings(), amount))
    }

    /// Quay's answer to whether the lanes could pay a withdrawal in time.
    pub(crate) async fn room_for(
        &self,
        script: &Script,
        amount: Amount,
    ) -> Result<Result<(), BridgeRefusal>, Error> {
        let backlog = self.row(&keys::backlog(&()), "backlog").await?;
        Ok(backlog.check_room(self.settings(), script, amount))
    }

    /// A withdrawal's fee, whether or not the lanes have room.
    pub async fn quote_without_deadline(
        &self,
        script: &Script,
        amount: Amount,
    ) -> Result<Amount, Error> {
        if self.has_deep_reorg().await? {
            return Err(BridgeRefusal::DeepReorg.into());
        }
        let traffic = self.row(&keys::traffic(&()), "traffic").await?;
        let fee =
            self.settings().quote(self.seen_by_quay().await?.fee_rate, traffic, script, amount)?;
        self.check_payee(script, self.settings().least_part(amount)).await?;
        Ok(fee)
    }

    /// The largest withdrawal that `budget` covers with its fee, and that fee. The lanes may have
    /// no room for it.
    pub async fn quote_within(
        &self,
        script: &Script,
        budget: Amount,
    ) -> Result<(Amount, Amount), Error> {
        let traffic = self.row(&keys::traffic(&()), "traffic").await?;
        let fee_rate = self.seen_by_quay().await?.fee_rate;
        // The fee grows far more slowly than the amount, so each round comes closer.
        let (mut amount, mut best) = (budget, Amount::ZERO);
        for _ in 0..QUOTE_ROUNDS {
            let fee = self.settings().quote(fee_rate, traffic, script, amount)?;
            if amount + fee <= budget {
                best = best.max(amount);
            }
            amount = budget.checked_sub(fee).unwrap_or_default();
        }
        Ok((best, self.quote_without_deadline(script, best).await?))
    }

    /// The request for a withdrawal. Its outcome's number is the [`WithdrawalId`].
    pub fn withdrawal(
        &self,
        signer: &Signer,
        script: ScriptBuf,
        amount: Amount,
        fee_max: Amount,
    ) -> Request {
        signer.sign(
            self.quay.network().fee,
            BridgeAction::Withdraw { script, amount, fee_max }.into(),
        )
    }

    /// The request for a withdrawal that is outside the promise of a payout within 2 hours, for a
    /// user who was refused for want of room and chooses it.
    pub fn withdrawal_without_deadline(
        &self,
        signer: &Signer,
        script: ScriptBuf,
        amount: Amount,
        fee_max: Amount,
    ) -> Request {
        let action = BridgeAction::WithdrawWithoutDeadline { script, amount, fee_max };
        signer.sign(self.quay.network().fee, action.into())
    }

    /// The free request that takes the timeout path.
    pub fn reclaim(&self, signer: &Signer, withdrawal: WithdrawalId, form: ReclaimForm) -> Request {
        signer.sign(Amount::ZERO, BridgeAction::Reclaim { withdrawal, form }.into())
    }

    /// Gets back a withdrawal that is still queued, with its operator's fee. It is free.
    pub async fn cancel_withdrawal(
        &self,
        signer: &Signer,
        withdrawal: WithdrawalId,
    ) -> Result<(), Error> {
        let request = signer.sign(Amount::ZERO, BridgeAction::Cancel { withdrawal }.into());
        self.carry_out(request).await.map(drop)
    }

    /// The account's newest withdrawals in Quay's state, newest first. All that are open are there.
    pub async fn withdrawals_of(
        &self,
        account: &AccountId,
        most: usize,
    ) -> Result<Vec<(WithdrawalId, Withdrawal)>, Error> {
        let (mut found, newest) = (Vec::new(), keys::newest_withdrawals(account));
        let mut next = self.quay.read(&newest).await?.value;
        while let Some(id) = next.filter(|_| found.len() < most) {
            match self.quay.read(&keys::withdrawals(&id)).await?.value {
                Some(withdrawal) => {
                    next = withdrawal.earlier;
                    found.push((id, withdrawal));
                }
                // This withdrawal has left the state since the link to it was read. Read that link
                // again, since older ones may be open.
                None => match found.pop() {
                    Some((later, _)) => next = Some(later),
                    None => next = self.quay.read(&newest).await?.value,
                },
            }
        }
        Ok(found)
    }

    /// A confirmed withdrawal's row. There is none if it has ended and no indexer proves how.
    pub async fn read_withdrawal(&self, id: WithdrawalId) -> Result<Option<Withdrawal>, Error> {
        if let Some(row) = self.quay.read(&keys::withdrawals(&id)).await?.value {
            return Ok(Some(row));
        }
        Ok(match self.finished(CrossingId::Withdrawal(id)).await {
            Some(Finished::Withdrawal(_, row)) => Some(row),
            _ => None,
        })
    }

    /// How far a withdrawal has come. It goes by the batch, so it survives fee bumps and rivals.
    pub async fn withdrawal_progress(
        &self,
        id: WithdrawalId,
        withdrawal: &Withdrawal,
    ) -> Result<WithdrawalProgress, Error> {
        if let Some(payout) = self.mined_in_batch(id, withdrawal).await?
            && let Some(found) = self.keelchain.transaction(payout).await?
            && found.confirmations > 0
            && found.transaction.output.contains(&withdrawal.output())
        {
            return Ok(WithdrawalProgress::Mined { payout, depth: found.confirmations });
        }
        let progress = self.progress_on_quay(withdrawal).await?;
        if let WithdrawalProgress::Waiting { .. } = progress
            && let Some(payout) = self.sent_payout(id, withdrawal).await?
        {
            let fee_too_low = paying::is_stuck(&self.keelchain, payout).await?;
            return Ok(WithdrawalProgress::Sent { payout, fee_too_low });
        }
        // A batch's rows go as it is settled, which may have been since `withdrawal` was read.
        if let WithdrawalStatus::Batched(_) = withdrawal.status
            && let Some(now) = self.read_withdrawal(id).await?
            && now.status != withdrawal.status
        {
            return self.progress_on_quay(&now).await;
        }
        Ok(progress)
    }

    /// The mined transaction that Quay says may pay a withdrawal: the partial Payout that names it,
    /// or else the one that ends its batch.
    async fn mined_in_batch(
        &self,
        id: WithdrawalId,
        withdrawal: &Withdrawal,
    ) -> Result<Option<Txid>, Error> {
        let WithdrawalStatus::Batched(batch) = withdrawal.status else { return Ok(None) };
        let last = self.quay.read(&keys::batches(&batch)).await?.value.and_then(|it| it.mined);
        let parts = self.quay.read(&keys::mined_parts(&batch)).await?.value.unwrap_or_default();
        let own = parts.iter().find(|part| part.withdrawals.contains(&id));
        Ok(own.map(|part| part.by).or(last).map(|by| by.txid))
    }

    /// As [`Bridge::withdrawal_progress`], but by Quay alone if Keelchain is down. A payout is then
    /// not seen until it is buried.
    pub(crate) async fn progress_as_far_as_known(
        &self,
        id: WithdrawalId,
        withdrawal: &Withdrawal,
    ) -> Result<WithdrawalProgress, Error> {
        match self.withdrawal_progress(id, withdrawal).await {
            Err(Error::Keelchain(_)) => self.progress_on_quay(withdrawal).await,
            progress => progress,
        }
    }

    async fn progress_on_quay(&self, withdrawal: &Withdrawal) -> Result<WithdrawalProgress, Error> {
        let reclaim_height = withdrawal.requested + self.settings().params.reclaim_blocks;
        Ok(match (&withdrawal.status, withdrawal.reclaim) {
            (WithdrawalStatus::Paid(by), _) => WithdrawalProgress::Paid { payout: by.txid },
            (WithdrawalStatus::Reclaimed(_), _) => WithdrawalProgress::Reclaimed,
            _ if self.has_deep_reorg().await? => WithdrawalProgress::Stalled,
            (_, Some(form)) => WithdrawalProgress::Reclaiming { form },
            _ if self.seen_by_quay().await?.tip.height >= reclaim_height => {
                WithdrawalProgress::Reclaimable
            }
            _ => WithdrawalProgress::Waiting { reclaim_height },
        })
    }

    /// A transaction that Quay approved and that pays the withdrawal. It follows the lane's batons, so
    /// it also finds one that has left the mempool for a block that Quay has yet to hear of.
    async fn sent_payout(
        &self,
        id: WithdrawalId,
        withdrawal: &Withdrawal,
    ) -> Result<Option<Txid>, Error> {
        let WithdrawalStatus::Batched(batch) = withdrawal.status else { return Ok(None) };
        let Some(mut baton) = self.baton_before(batch).await? else { return Ok(None) };
        for _ in 0..BATONS_FOLLOWED_MAX {
            let Some(Spender { txid, .. }) = self.keelchain.spenders(&[baton]).await?[0] else {
                break;
            };
            let (attempt, rest) =
                (keys::attempts(&(batch, txid)), keys::remainders(&(batch, txid)));
            let (attempt, rest) =
                tokio::try_join!(self.quay.read(&attempt), self.quay.read(&rest))?;
            if attempt.value.is_some()
                && rest.value.is_none_or(|rest| !rest.withdrawals.contains(&id))
                && let Some(found) = self.keelchain.transaction(txid).await?
                && found.transaction.output.contains(&withdrawal.output())
            {
                return Ok(Some(txid));
            }
            baton = OutPoint::new(txid, Payout::BATON_VOUT);
        }
        Ok(None)
    }

    /// A baton that the batch's payouts spend, or descend from.
    async fn baton_before(&self, id: BatchId) -> Result<Option<OutPoint>, Error> {
        let Some(batch) = self.quay.read(&keys::batches(&id)).await?.value else { return Ok(None) };
        let lane = self.row(&keys::lanes(&batch.lane), "lane").await?;
        let mined = match lane.batches.iter().take_while(|earlier| **earlier != id).last() {
            Some(earlier) => self.quay.read(&keys::batches(earlier)).await?.value,
            None => None,
        };
        let made = mined.and_then(|earlier| earlier.mined);
        Ok(Some(made.map_or(lane.baton.outpoint, |by| OutPoint::new(by.txid, Payout::BATON_VOUT))))
    }
}
