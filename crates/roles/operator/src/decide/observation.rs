//! What an operator decides from, and what it decides.

use std::collections::BTreeMap;

use bitcoin::{Amount, FeeRate, OutPoint, Transaction, Txid};
use params::KeelHeight;
use quay_state::{
    State,
    bridge::{
        Approval, Batch, BridgeAction, KeelBlockId, Lot, LotStatus, Reservation, UnsweepId, View,
    },
};
use signing::Keypair;
use tx_graph::{Claimant, Draft, OperatorId};
use watcher::OpenClaim;

/// Who an operator is.
#[derive(Debug, Clone, Copy)]
pub struct Keys {
    /// Its seat.
    pub id: OperatorId,
    /// Its Keelchain key.
    pub keypair: Keypair,
    /// The shared key, where one operator is enough to veto.
    pub veto: Option<Keypair>,
}

impl Keys {
    pub(super) fn claimant(&self) -> Claimant {
        Claimant::Operator(self.id)
    }
}

/// Both ledgers at one moment.
#[derive(Clone, Copy)]
pub struct Observation<'a> {
    /// Quay's newest confirmed state.
    pub state: &'a State,
    /// The newest state whose facts the view has borne out; see [`crate::FactChecker`].
    pub checked: &'a State,
    /// The state on which it may draw on the vault, if it has one; see [`crate::Trust`]. This may be a
    /// few blocks older than `state`, or much older if nothing has approved a draw since.
    pub trusted: Option<&'a State>,
    /// The operator's own view of Keelchain.
    pub view: &'a View,
    /// Its watcher's unanswered claims, oldest first.
    pub open_claims: &'a [OpenClaim],
    /// The operator's requests that `state` may not show yet. A refused one should stay here for a
    /// moment, or it may be made again at once.
    pub pending: &'a [BridgeAction],
    /// The transactions that it has lately got a seal for, and so could send.
    pub sealed: &'a [Txid],
    /// Whether `state` has caught up with Quay since the operator started.
    pub is_caught_up: bool,
    /// Whether Quay has certified an invalid block, a fork or false facts.
    pub is_betrayed: bool,
    /// Any clock that doesn't run backwards.
    pub now_ms: u64,
}

impl Observation<'_> {
    /// The height of the view's newest block.
    pub fn tip(&self) -> KeelHeight {
        self.view.tip().map(|tip| tip.height).unwrap_or_default()
    }

    /// That height, or Quay's if the operator's own node lags. A withdrawal's 2 hours go by this.
    pub(super) fn newest_tip(&self) -> KeelHeight {
        self.tip().max(self.state.tip())
    }

    /// Whether the view is within ordinary lag of Quay's picture of Keelchain. An older one would
    /// show too many coins that are already spent.
    pub(super) fn is_current(&self) -> bool {
        self.is_near() && !self.lags_far()
    }

    /// A node may be a block behind at every moment, so no duty waits for it to be level.
    pub(super) fn lags_far(&self) -> bool {
        self.state.tip().since(self.tip()) > node_runtime::KEELCHAIN_LAG_BLOCKS_MAX
    }

    /// Whether the view is new enough to pay by. On a slow link it is always a little behind Quay,
    /// which a Payout can bear: its coins are looked up afresh, and the baton decides the race.
    pub(super) fn is_near(&self) -> bool {
        self.is_caught_up && self.view.check(self.state).is_ok()
    }

    /// Whether Quay will take an offer by `operator` for `batch`. A block in the view ends the
    /// assigned operator's head start, and reaches Quay no later than a request that is made now.
    pub(super) fn may_pay(&self, operator: OperatorId, batch: &Batch) -> bool {
        let assigned = batch.assigned.filter(|_| self.tip() <= batch.made);
        self.state.may_pay(operator, &Batch { assigned, ..batch.clone() }).is_ok()
    }

    pub(super) fn moment(&self) -> Done {
        Done::at(self.view, self.checked, self.now_ms)
    }
}

/// An operator's claims whose lots were spent another way, whose Claims are mined, and that only a
/// Release can keep from a Challenge. Their receipts and fee coins must be left to it.
pub(super) fn exposed_stakes<'a>(
    observation: &Observation<'a>,
    me: OperatorId,
) -> impl Iterator<Item = (&'a Lot, &'a Reservation)> + use<'a> {
    let Observation { state, view, .. } = *observation;
    state.stakes_of(me).filter_map(move |(_, lot)| {
        let LotStatus::Reserved(held) = &lot.status else { return None };
        let stake_output = state.stake_output_outpoint(lot, Claimant::Operator(me)).ok()?;
        let is_exposed = view.spender(&stake_output)?.txid == held.take_connector.txid
            && view.spender(&held.release_connector).is_none()
            && view.spender(&held.take_connector).is_none();
        is_exposed.then_some((lot, held))
    })
}

/// Whether `state` has seen `view`'s branch up to `height`. Whatever Quay approved for a
/// transaction that is mined there, it approved earlier, so `state` knows of that too.
///
/// Nobody checks Quay's tip, so a captured Quay could name a false one for ever. Its buried block
/// must be true, or no operator acts on its state.
pub(super) fn has_seen(view: &View, state: &State, height: KeelHeight) -> bool {
    let seen = [state.keelchain().tip, state.keelchain().buried];
    seen.into_iter().any(|block| height <= block.height && view.holds(block))
}

/// Work that follows blocks is also done this often, in case a call failed.
pub(super) const REPEAT_MS: u64 = 2_000;

/// The tips of Keelchain, in the view and on Quay, at which some work was last done, and the time.
#[derive(Debug, Clone, Copy, Default)]
pub(super) struct Done {
    tips: Option<(Option<KeelBlockId>, KeelBlockId)>,
    pub(super) at_ms: u64,
}

impl Done {
    pub(super) fn at(view: &View, checked: &State, at_ms: u64) -> Self {
        Self { tips: Some((view.tip(), checked.keelchain().tip)), at_ms }
    }

    pub(super) fn is_stale(self, now: Self, repeat_ms: u64) -> bool {
        self.tips != now.tips || now.at_ms >= self.at_ms + repeat_ms
    }
}

/// Keelchain's answers to [`crate::Operator::questions`].
#[derive(Debug, Clone)]
pub struct Mempool {
    /// The going fee rate.
    pub fee_rate: FeeRate,
    /// The least rate that gets in.
    pub floor: FeeRate,
    /// What spends each output that was asked about.
    pub spendings: BTreeMap<OutPoint, Spending>,
}

/// What spends an output.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Spending {
    /// Nothing.
    Unspent,
    /// A transaction in the mempool.
    Waiting(Rival),
    /// A transaction in a block, which the view may not have yet.
    Mined,
}

/// A transaction in the mempool, as someone who might replace it sees it.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Rival {
    /// Its id.
    pub txid: Txid,
    /// Its size with its ancestors.
    pub vbytes: u64,
    /// What miners get for those, side payments included.
    pub fee: Amount,
    /// Its size with its descendants.
    pub family_vbytes: u64,
    /// Its fee with its descendants: what a replacement must pay for.
    pub family_fee: Amount,
}

/// Something to do now. One that fails or is lost comes up again.
#[derive(Debug, Clone)]
pub enum Duty {
    /// Sign this and have Quay confirm it. List it in [`Observation::pending`] until then.
    Request(BridgeAction),
    /// Send these to Keelchain, one after another.
    Send(Vec<Transaction>),
    /// Send a parent and the child that pays for it, as a package.
    SendPackage(Box<[Transaction; 2]>),
    /// Gather the seal for this approval, attach it and send the transaction.
    SendSealed {
        /// What Quay approved.
        approval: Approval,
        /// Its transaction, which lacks only the seal.
        draft: Box<Draft>,
        /// The Claim to send with a Release. It must not be sent if there is no seal.
        claim: Option<Transaction>,
    },
    /// Gather the seal for an Unsweep, and have Quay store the signatures.
    StoreUnsweep {
        /// Which one.
        unsweep: UnsweepId,
        /// This operator.
        operator: OperatorId,
        /// The Unsweep, which lacks only the seal.
        draft: Box<Draft>,
    },
}
