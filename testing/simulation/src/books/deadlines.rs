//! The promises that have a time in them. Each runs only while its assumptions hold, so the books
//! keep track of since when they have.

use std::collections::{BTreeMap, BTreeSet};

use bitcoin::{Amount, OutPoint};
use params::{KeelHeight, Params, scale};
use quay_state::{
    Action,
    bridge::{BridgeAction, LotId, LotStatus, Member, ReclaimForm, WithdrawalId},
};
use tx_graph::{Claimant, OperatorId};

use super::{
    accounts::Accounts,
    chain::{End, Move, Reading},
};
use crate::{
    Scenario, Seat, Violation,
    keel::BURIED_DEPTH,
    node::Node,
    roles::{Users, payee},
    stage::SimulationStage,
};

/// How long an operator may need to come back, find an Escape's claim and get its Veto mined.
const VETO_BLOCKS: u32 = 6;
/// A Void has as long as a Payout to be mined, and is then buried.
const VOID_BLOCKS: u32 = Params::PAYOUT_BLOCKS as u32 + BURIED_DEPTH;
/// By this depth Quay has stopped planning a deposit, and its last Sweep has had time to be mined.
const JAMMED_BLOCKS: u32 = 42;
/// A Refund has as long as a Payout to be mined.
const REFUND_BLOCKS: u32 = Params::PAYOUT_BLOCKS as u32;
/// An operator's lead time of 18 blocks, and time to have heard it.
const STAKE_OUTPUT_BLOCKS: u32 = 20;
/// Quay's branches and its Claim take a block each, once an honest sequencer has sent them.
const CLAIM_BLOCKS: u32 = 12;
/// They have fixed fees, which are promised to be enough up to this share of the normal rate.
const CLAIM_RATE_PERCENT: u64 = 3_000;

pub(super) struct Deadlines {
    /// The last block at which some honest operator had been live for [`VETO_BLOCKS`].
    guarded: KeelHeight,
    /// The last block before which no honest operator was both live and able to pay a batch.
    unserved: KeelHeight,
    /// Withdrawals whose users gave up on the operators, or on the 2 hours.
    abandoned: BTreeSet<usize>,
    /// When each user was first seen to want its coins back on Quay.
    reclaims: BTreeMap<WithdrawalId, KeelHeight>,
    /// Since when each of Quay's claims has been due and unmined, with fees that it can pay.
    escapes: BTreeMap<LotId, KeelHeight>,
    /// Deposits that waited in the mempool until too few of their addresses' sequencers were left.
    outlived_keys: BTreeSet<OutPoint>,
    /// Only a squeeze keeps a deposit waiting for so long.
    is_squeezed: bool,
    is_liquid: bool,
    has_true_deadlines: bool,
    uncounted_coin_max: Amount,
    /// Only these are sure to sit, and to be named in every lot's vetoes.
    stayers: BTreeSet<OperatorId>,
    /// When each other operator was first seen to sit.
    seated: BTreeMap<OperatorId, KeelHeight>,
}

impl Deadlines {
    pub(super) fn new(scenario: &Scenario) -> Self {
        let (guarded, abandoned, reclaims, outlived_keys) = Default::default();
        Self {
            guarded,
            unserved: KeelHeight::default(),
            abandoned,
            reclaims,
            escapes: BTreeMap::new(),
            outlived_keys,
            is_squeezed: scenario.is_squeezed(),
            is_liquid: scenario.is_liquid(),
            has_true_deadlines: scenario.has_true_deadlines(),
            uncounted_coin_max: scenario.uncounted_coin_max,
            stayers: scenario.stayers(),
            seated: BTreeMap::new(),
        }
    }

    /// `moves` are those of the blocks that aren't buried.
    pub(super) fn check(
        &mut self,
        stage: &SimulationStage,
        books: (&Accounts, &Reading),
        moves: &[Move],
    ) -> Result<(), Violation> {
        let (tip, keelchain) = (stage.keel.tip(), stage.keel.calm_since);
        let stays = |it| matches!(it, Member::Operator(id) if self.stayers.contains(&id));
        let operator = calm_since(stage, stays, 1).max(keelchain);
        let quorum = stage.quay.state().quorum();
        let quay = calm_since(stage, |it| matches!(it, Member::Sequencer(_)), quorum);
        moves
            .iter()
            .try_for_each(|it| self.check_take_connector(stage, *it, quay.max(keelchain)))?;
        if tip.since(operator) >= VETO_BLOCKS {
            self.guarded = tip;
        }
        self.check_reclaims(stage, books.0, quay)?;
        self.check_escapes(stage, quay)?;
        for id in stage.quay.state().sitting_operators().filter(|id| !self.stayers.contains(id)) {
            self.seated.entry(id).or_insert(tip);
        }
        if !self.has_true_deadlines
            && !stage.quay.state().sitting_operators().any(|id| self.can_pay(stage, id))
        {
            self.unserved = tip;
        }
        self.check_payouts(stage, books, self.unserved.max(quay))
    }

    /// Whether it is honest, has been live since the last block, and has a batch's worth. A founder
    /// that began with ample coins has no excuse for lacking that.
    fn can_pay(&self, stage: &SimulationStage, id: OperatorId) -> bool {
        let state = stage.quay.state();
        let wallet = state.latest_context().wallet(id);
        let coins = wallet.iter().flat_map(|it| stage.keel.chain().coins_of(it.script_pubkey()));
        // Where a lot can hang on a bump, an operator never fronts its fee reserve.
        let keeps_reserve = state.params().veto_is_on();
        let uncounted_max = if keeps_reserve { self.uncounted_coin_max } else { Amount::ZERO };
        let values = coins.map(|(_, it, _)| it.value).filter(|it| *it > uncounted_max);
        stage.is_honest(id)
            && stage.node(Member::Operator(id)).calm_since < stage.keel.tip()
            && (self.is_liquid && self.stayers.contains(&id)
                || values.sum::<Amount>() > state.settings().batch_max)
    }

    /// A deposit need not be minted, but one that is left to its Refund for no reason is a jam.
    pub(super) fn check_deposits(
        &mut self,
        stage: &SimulationStage,
        users: &Users,
    ) -> Result<(), Violation> {
        let (state, keel) = (stage.quay.state(), &stage.keel);
        let unmined = users.deposits.iter().filter(|it| keel.depth_of(it.coin.outpoint.txid) == 0);
        let outlived = unmined.filter(|it| self.is_squeezed && !state.can_seal(it.roster));
        self.outlived_keys.extend(outlived.map(|it| it.coin.outpoint));
        // With the veto on, a few cheats may freeze deposits: that is its price.
        let may_freeze = state.params().veto_is_on() && !stage.nodes.values().all(Node::is_honest);
        let quay = calm_since(stage, |it| matches!(it, Member::Sequencer(_)), state.quorum());
        let stays = |it| matches!(it, Member::Operator(id) if self.stayers.contains(&id));
        let calm = quay.max(calm_since(stage, stays, 1));
        let jammed = users.deposits.iter().find(|it| {
            let Some((_, mined)) = keel.chain().coin(&it.coin.outpoint) else { return false };
            let since = KeelHeight(mined.height - 1);
            keel.depth(mined) == JAMMED_BLOCKS
                && calm <= since
                && keel.counted_blocks(since, keel.tip()) == JAMMED_BLOCKS
                && !self.outlived_keys.contains(&it.coin.outpoint)
                && it.coin.value >= state.settings().deposit_min * 10
        });
        match jammed.filter(|_| !may_freeze) {
            Some(it) => Err(Violation::Deposit {
                deposit: it.coin.outpoint,
                reason: "was not swept, with nothing amiss",
            }),
            None => Ok(()),
        }
    }

    /// Nothing stands in the way of a Refund that pays the going rate.
    pub(super) fn check_refunds(stage: &SimulationStage, users: &Users) -> Result<(), Violation> {
        let (state, keel) = (stage.quay.state(), &stage.keel);
        let overdue = users.deposits.iter().find(|it| {
            let Some((_, mined)) = keel.chain().coin(&it.coin.outpoint) else { return false };
            let due = KeelHeight(mined.height) + state.params().refund_blocks;
            keel.counted_blocks(due, keel.tip()) > REFUND_BLOCKS
                && it.coin.value >= state.settings().deposit_min * 10
        });
        let reason = "is not refunded, though its time is up";
        overdue.map_or(Ok(()), |it| Err(Violation::Deposit { deposit: it.coin.outpoint, reason }))
    }

    /// An honest operator with time to have bought stake outputs has a Claim on every new lot that
    /// it couldn't redeem.
    pub(super) fn check_stake_outputs(
        &self,
        stage: &SimulationStage,
        height: usize,
    ) -> Result<(), Violation> {
        let (parent, state) = (&stage.quay.log[height - 1].state, &stage.quay.log[height].state);
        let quay = calm_since(stage, |it| matches!(it, Member::Sequencer(_)), state.quorum());
        let is_due = |id: &OperatorId| {
            let calm = stage.node(Member::Operator(*id)).calm_since.max(quay);
            let is_long_ago = |at: &KeelHeight| state.tip().since(*at) >= STAKE_OUTPUT_BLOCKS;
            stage.is_honest(*id)
                && (self.stayers.contains(id) || self.seated.get(id).is_some_and(is_long_ago))
                && stage.keel.counted_blocks(calm, state.tip()) >= STAKE_OUTPUT_BLOCKS
        };
        let new = || state.lots.iter().rev().take_while(|(id, _)| !parent.lots.contains(id));
        let lacks = |id| {
            new().any(|(_, lot)| {
                !lot.stake_outputs.contains_key(&Claimant::Operator(id))
                    && !state.has_redeem_path(lot, id)
            })
        };
        match state.sitting_operators().filter(is_due).find(|id| lacks(*id)) {
            Some(operator) => Err(Violation::Wronged { operator, reason: "was left out of a lot" }),
            None => Ok(()),
        }
    }

    fn check_take_connector(
        &self,
        stage: &SimulationStage,
        it: Move,
        quay_calm: KeelHeight,
    ) -> Result<(), Violation> {
        let Move::TakeConnector { txid, tag, claimed, end } = it else { return Ok(()) };
        let depth = stage.keel.depth_of(txid);
        match (tag.claimant, end) {
            (Claimant::Quay, End::Taken) if depth == 1 && self.guarded >= claimed + VETO_BLOCKS => {
                Err(Violation::Unopposed(txid))
            }
            // Its lot has gone, so the stake was all that it could have.
            (_, End::Recovered) if !stage.quay.state().lots.contains(&LotId(tag.lot)) => Ok(()),
            // A slow operator may lose its stake, and so may one whose peers can't hear Quay.
            (Claimant::Operator(operator), End::Challenged | End::Vetoed | End::Recovered)
                if stage.is_honest(operator) =>
            {
                let own = stage.node(Member::Operator(operator)).calm_since;
                let all =
                    stage.nodes.values().map(|node| node.calm_since).fold(own, KeelHeight::max);
                let calm = quay_calm.max(if end == End::Vetoed { all } else { own });
                let reason = "lost a stake with nothing amiss";
                if calm < claimed { Err(Violation::Wronged { operator, reason }) } else { Ok(()) }
            }
            _ => Ok(()),
        }
    }

    fn check_reclaims(
        &mut self,
        stage: &SimulationStage,
        accounts: &Accounts,
        calm: KeelHeight,
    ) -> Result<(), Violation> {
        let (tip, state) = (stage.keel.tip(), stage.quay.state());
        let parts = accounts.withdrawals.values().flat_map(|asked| &asked.parts);
        for (&withdrawal, _) in parts.filter(|(_, part)| part.end.is_none()) {
            if state
                .withdrawals
                .get(&withdrawal)
                .is_some_and(|it| it.reclaim == Some(ReclaimForm::OnQuay))
                && stage
                    .keel
                    .counted_blocks(calm.max(*self.reclaims.entry(withdrawal).or_insert(tip)), tip)
                    > VOID_BLOCKS
            {
                return Err(Violation::Withdrawal {
                    withdrawal,
                    reason: "is still not given back",
                });
            }
        }
        Ok(())
    }

    /// The way out of the vault opens in time, though nobody has coins to bump it.
    fn check_escapes(
        &mut self,
        stage: &SimulationStage,
        calm: KeelHeight,
    ) -> Result<(), Violation> {
        let (keel, state) = (&stage.keel, stage.quay.state());
        let is_affordable =
            keel.fee_rate(1) <= scale(state.params().normal_fee_rate, CLAIM_RATE_PERCENT);
        let due = state.lots.iter().filter(|(_, lot)| {
            matches!(lot.status, LotStatus::Escaping { take_connector, .. } if keel.depth_of(take_connector.txid) == 0)
                && is_affordable
        });
        let since = |lot| self.escapes.get(&lot).map_or(keel.tip(), |since| calm.max(*since));
        self.escapes = due.map(|(&lot, _)| (lot, since(lot))).collect();
        match self
            .escapes
            .iter()
            .find(|(_, since)| keel.counted_blocks(**since, keel.tip()) > CLAIM_BLOCKS)
        {
            Some((&lot, &since)) => Err(Violation::Unclaimed { lot, since }),
            None => Ok(()),
        }
    }

    fn check_payouts(
        &mut self,
        stage: &SimulationStage,
        (accounts, chain): (&Accounts, &Reading),
        calm: KeelHeight,
    ) -> Result<(), Violation> {
        let (tip, state) = (stage.keel.tip(), stage.quay.state());
        for (&withdrawal, asked) in &accounts.withdrawals {
            let rows = asked.parts.keys().filter_map(|id| state.withdrawals.get(id));
            if rows.into_iter().any(|row| row.reclaim.is_some())
                || (asked.parts.keys().any(|id| state.without_deadline.contains(id))
                    && chose_no_deadline(stage, withdrawal))
            {
                self.abandoned.insert(withdrawal);
            }
            let unpaid = asked.amount().checked_sub(chain.paid(withdrawal) + asked.reclaimed());
            let since = asked.at.max(calm);
            if unpaid > Some(Amount::ZERO)
                && !self.abandoned.contains(&withdrawal)
                && stage.keel.counted_blocks(since, tip) >= Params::PAYOUT_BLOCKS.into()
            {
                return Err(Violation::Late { withdrawal, since });
            }
        }
        Ok(())
    }
}

/// The block since which `count` honest members of one kind have had no trouble.
pub(super) fn calm_since(
    stage: &SimulationStage,
    is_kind: impl Fn(Member) -> bool,
    count: usize,
) -> KeelHeight {
    let is_counted = |(seat, node): &(&Seat, &Node)| {
        node.is_honest() && matches!(seat, Seat::Member(member) if is_kind(*member))
    };
    let mut all: Vec<_> =
        stage.nodes.iter().filter(is_counted).map(|(_, it)| it.calm_since).collect();
    all.sort_unstable();
    all.get(count - 1).copied().unwrap_or(stage.keel.tip())
}

/// Whether its user sent the request that gives up the 2 hours. Quay's rows alone excuse nothing.
fn chose_no_deadline(stage: &SimulationStage, withdrawal: usize) -> bool {
    let mut requests = stage.quay.log.iter().rev().flat_map(|block| &block.requests);
    requests.any(|(request, _)| {
        matches!(&request.action,
            Action::Bridge(BridgeAction::WithdrawWithoutDeadline { script, .. })
                if *script == payee(withdrawal))
    })
}
