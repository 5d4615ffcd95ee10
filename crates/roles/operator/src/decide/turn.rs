//! What every part of an operator's deciding shares during one step.

use std::cell::OnceCell;

use bitcoin::{Amount, FeeRate, Transaction, Txid, absolute::LockTime};
use params::{DUST_VALUE, KeelHeight, Market, fee_at, scale};
use quay_state::bridge::{Approval, Batch, BridgeAction};
use tx_graph::{Bump, Coin, Context, Draft};

use super::{
    Duty, Keys, Mempool, Observation, Wallet,
    fees::believed,
    funds::{Funds, funding_of},
};
use crate::Policy;

/// The size of a CPFP child with one input and one output.
const CHILD_VBYTES: u64 = 111;
/// Fees that rise by 14% a block stay within this share of the rate that has lasted.
const RISE_PERCENT_MAX: u64 = 200;

/// A draft fails only on a value that is too small for its fee, or on a row that Quay shouldn't
/// hold. Either way the duty is skipped, and the others go on.
pub(super) type Outcome = Result<(), tx_graph::Error>;

/// A batch that lacks only coins.
pub(super) struct Unfunded<'a> {
    pub(super) batch: &'a Batch,
    /// The going rate, as far as its Payout would have paid it.
    pub(super) going: FeeRate,
}

pub(super) struct DecisionTurn<'a> {
    pub(super) keys: &'a Keys,
    pub(super) policy: &'a Policy,
    pub(super) observation: &'a Observation<'a>,
    pub(super) wallet: &'a Wallet,
    pub(super) mempool: &'a Mempool,
    /// The going rate has been this or more for some blocks.
    pub(super) lasting_rate: FeeRate,
    /// Whether a draw on the vault waits for a newer trusted state.
    pub(super) awaits_trust: bool,
    pub(super) funds: Funds<'a>,
    /// The amounts that [`super::triage`] keeps coins for, smallest first.
    pub(super) unoffered_in_time: OnceCell<Vec<Amount>>,
    /// Whether [`super::triage`] finds the wallet too small for all that waits.
    pub(super) are_coins_scarce: OnceCell<bool>,
    /// Whether [`super::offers`] finds that one split can use most of the wallet.
    pub(super) is_swamped: OnceCell<bool>,
    /// The batches that it would have offered for in this step, if it had found the coins.
    pub(super) unfunded: Vec<Unfunded<'a>>,
    pub(super) duties: Vec<Duty>,
    pub(super) unbuilt: Vec<(&'static str, String)>,
}

impl<'a> DecisionTurn<'a> {
    pub(super) fn new(
        keys: &'a Keys,
        policy: &'a Policy,
        observation: &'a Observation<'a>,
        (wallet, mempool): (&'a Wallet, &'a Mempool),
    ) -> Self {
        let funds = Funds::new(keys.id, observation, (wallet, mempool));
        let lasting_rate = FeeRate::ZERO;
        Self {
            keys,
            policy,
            observation,
            wallet,
            mempool,
            lasting_rate,
            awaits_trust: false,
            funds,
            unoffered_in_time: OnceCell::new(),
            are_coins_scarce: OnceCell::new(),
            is_swamped: OnceCell::new(),
            unfunded: Vec::new(),
            duties: Vec::new(),
            unbuilt: Vec::new(),
        }
    }

    /// Whether the trusted state approves this spend of the operator's receipts. The txid commits to
    /// the lot and to every output, so it doesn't matter which state the transaction was derived from.
    pub(super) fn may_draw(&mut self, txid: Txid) -> bool {
        let (trusted, key) = (self.observation.trusted, (self.keys.id, txid));
        let is_approved = trusted.is_some_and(|state| state.receipt_spends.contains(&key));
        self.awaits_trust |= !is_approved;
        is_approved
    }

    pub(super) fn context(&self) -> &'a Context {
        self.observation.state.latest_context()
    }

    pub(super) fn is_short_of_coins(&self) -> bool {
        self.wallet.balance() < self.observation.state.settings().batch_max * 2
    }

    pub(super) fn going_rate(&self) -> FeeRate {
        self.mempool.fee_rate
    }

    /// The tip and the mempool that a transaction sent now meets.
    pub(super) fn offering(&self) -> (KeelHeight, &'a Mempool) {
        (self.observation.tip(), self.mempool)
    }

    /// The going rate for what could wait out a spike, and has waited this long.
    pub(super) fn patient_rate(&self, waited_blocks: u32) -> FeeRate {
        believed(self.market(), waited_blocks)
    }

    /// The going rate for a transaction with no deadline. It pays a spike only once the spike has
    /// lasted, however long the transaction has waited.
    pub(super) fn leisurely_rate(&self) -> FeeRate {
        self.patient_rate(0).max(self.lasting_rate)
    }

    /// The going rate, if it is near enough to the rate that has lasted to be no spike. Fees that
    /// keep rising are always ahead of [`Self::leisurely_rate`].
    pub(super) fn rising_rate(&self) -> Option<FeeRate> {
        Some(self.going_rate()).filter(|it| *it <= scale(self.lasting_rate, RISE_PERCENT_MAX))
    }

    /// The prices for what has a deadline, and so can't wait out a spike.
    pub(super) fn market(&self) -> Market {
        let normal = self.observation.state.params().normal_fee_rate;
        Market { normal, floor: self.mempool.floor, going: self.going_rate() }
    }

    pub(super) fn is_pending(&self, is_it: impl Fn(&BridgeAction) -> bool) -> bool {
        self.observation.pending.iter().any(is_it)
    }

    pub(super) fn request(&mut self, action: BridgeAction) {
        self.funds.take(funding_of(&action));
        self.duties.push(Duty::Request(action));
    }

    pub(super) fn sign(&self, draft: Draft) -> Result<Transaction, tx_graph::Error> {
        draft.sign(&self.keys.keypair)?.finish()
    }

    pub(super) fn send(&mut self, draft: Draft) -> Outcome {
        self.duties.push(Duty::Send(vec![self.sign(draft)?]));
        Ok(())
    }

    pub(super) fn send_sealed(
        &mut self,
        approval: Approval,
        draft: Draft,
        claim: Option<Transaction>,
    ) -> Outcome {
        let draft = Box::new(draft.sign(&self.keys.keypair)?);
        self.duties.push(Duty::SendSealed { approval, draft, claim });
        Ok(())
    }

    /// A CPFP child that spends `parent`'s last output, which must be change. It needs no approval
    /// from Quay.
    pub(super) fn child_of(&self, parent: &Draft, rate: FeeRate) -> Result<Draft, tx_graph::Error> {
        let (wallet, body) = (self.context().wallet(self.keys.id)?, parent.unsigned());
        let last = body.output.last().filter(|it| it.script_pubkey == *wallet.script_pubkey());
        let change = last.and_then(|_| parent.coin(body.output.len() as u32 - 1));
        let change = change.ok_or(tx_graph::Error::Empty("change output"))?;
        let both = fee_at(rate, parent.vbytes() + CHILD_VBYTES);
        let fee = both.checked_sub(parent.fee()).unwrap_or_default();
        let rest = change.value.checked_sub(fee).unwrap_or_default().max(DUST_VALUE);
        let (inputs, outputs) = (vec![wallet.spend(change)], vec![wallet.holding(rest)]);
        Draft::new(body.version, LockTime::ZERO, inputs, outputs)
    }

    /// Sends `parent`, which pays `fee`, with a child that brings the two up to `fee_rate`.
    pub(super) fn send_bumped(
        &mut self,
        (parent, parent_fee): (&Transaction, Amount),
        fee_reserve: Coin,
        fee_rate: FeeRate,
    ) -> Outcome {
        let bump = Bump { parent, parent_fee, funding: vec![fee_reserve], fee_rate };
        let child = self.sign(bump.draft(self.context().wallet(self.keys.id)?)?)?;
        self.duties.push(Duty::SendPackage(Box::new([parent.clone(), child])));
        Ok(())
    }
}

/// Records a duty that had to be skipped.
pub(super) fn report(duty: &'static str, outcome: Outcome, turn: &mut DecisionTurn) {
    if let Err(error) = outcome {
        tracing::warn!(duty, %error, "can't build a transaction");
        turn.unbuilt.push((duty, error.to_string()));
    }
}
