//! Which lot to spend credit on. `journal/claim-policy.md` says how the rules were chosen.

use std::{cmp::Reverse, collections::BTreeMap};

use bitcoin::{Amount, FeeRate};
use params::fee_at;
use quay_state::{
    State,
    bridge::{Lot, LotId, MIGRATION_FEE_BLOCKS, Member, Receipt, ReceiptSpend, StuckLots},
};
use tx_graph::{Claimant, OperatorId};

use super::{StakeOutputStatus, turn::DecisionTurn};

/// About what a claim puts on Keelchain: its branches, Claim, Release and Take.
const CLAIM_VBYTES: u64 = 1_500;
/// A claim ties up all of its receipts until it is buried, so its lot should be worth at least the
/// credit divided by this.
const CREDIT_PER_LOT_MAX: u64 = 8;
/// While it saves up, it passes over lots of under the vault's mean lot divided by this.
const MEAN_PER_LOT_MAX: u64 = 8;
/// An operator needs repaying once its wallet is under this many times its credit.
const WALLET_PER_CREDIT_MIN: u64 = 8;
/// No merit then puts a lot before one that is over this many times as large.
const LOT_PER_PREFERRED_LOT_MAX: u64 = 4;
/// With few coins and nothing better to claim, an operator accepts a lot worth only this many times
/// its fees.
const LOT_PER_FEE_IN_NEED: u64 = 100;
/// Lots that fall short of the best one's value by at most one part in this many are as good as it.
const NEAR_ENOUGH: u64 = 16;
/// Stake outputs are grouped into runs of this many, and each operator prefers lots in its own
/// runs. A run shares its last two levels of Branches, which saves fees.
const RUN_STAKE_OUTPUTS: u32 = 16;
/// The most lots of each [`Merit`] that are tried, since each costs a few signature checks.
const LOTS_TRIED_MAX: usize = 32;

/// Why a lot is wanted, with the best reason first.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Merit {
    /// A stuck lot: it holds up an exiting operator or the next replacements of sequencers. A lot that
    /// was cut for this operator counts as one.
    StuckLot,
    /// A stuck lot that costs more credit than there is yet, so the credit is saved up for it.
    DearStuckLot,
    /// It is worth its fees and the credit that it ties up.
    Sound,
    /// Like `Sound`, but only an earlier key of this seat can claim it.
    Inherited,
    /// Like those, but it can only be redeemed. A claim is the normal way.
    Redeemable,
    /// It is worth its fees but not the credit that it ties up, though others like it add up to that.
    Middling,
    /// A small lot that is better than nothing to an operator that is short of coins, or a stuck
    /// lot that is worth little more than its fees.
    SmallCoin,
}

/// A lot, and the key of this operator's that can claim it.
#[derive(Clone, Copy)]
pub(super) struct Choice<'a> {
    pub(super) lot: &'a Lot,
    pub(super) claimant: OperatorId,
    /// How much of this key's credit it takes. That may be more than there is yet.
    pub(super) cost: Amount,
    /// Whether the key can't claim it, and must redeem it.
    pub(super) is_redeem: bool,
    pub(super) is_stuck_lot: bool,
    merit: Merit,
}

/// The least that a lot must hold to have each merit, if it can have it at all.
struct Bars {
    reach: Amount,
    fees: Amount,
    stuck_lot: Amount,
    sound: Amount,
    middling: Amount,
    small_coin: Option<Amount>,
    can_save: bool,
}

impl Bars {
    fn new(turn: &DecisionTurn, reach: Amount, fee_rate: FeeRate) -> Option<Self> {
        let (state, is_short) = (turn.observation.state, turn.is_short_of_coins());
        let (fees, lot_max) = (fee_at(fee_rate, CLAIM_VBYTES), state.params().lot_max);
        let worth_fees = fees.checked_mul(turn.policy.lot_per_fee)?.min(lot_max / 2);
        let worth_fees = worth_fees.max(least_while_saving(turn).unwrap_or_default());
        let in_need = least_in_need(fee_rate);
        let share = reach.min(lot_max) / CREDIT_PER_LOT_MAX;
        // Claims come one after another, so very small lots are worth one only while there are
        // users to pay.
        let small_coin = if state.batches.is_empty() { share.max(in_need) } else { in_need };
        let sound = if is_short { worth_fees } else { worth_fees.max(share) };
        Some(Self {
            reach,
            fees,
            stuck_lot: in_need,
            sound,
            middling: if has_middling(state, worth_fees, sound) { worth_fees } else { sound },
            small_coin: (is_short && reach >= worth_fees).then_some(small_coin),
            can_save: !is_short,
        })
    }

    fn merit(&self, value: Amount, cost: Amount, kind: Kind) -> Option<Merit> {
        let is_stuck_lot = kind.is_stuck_lot && value >= self.stuck_lot;
        if cost > self.reach {
            (is_stuck_lot && self.can_save).then_some(Merit::DearStuckLot)
        } else if is_stuck_lot {
            Some(Merit::StuckLot)
        } else if value >= self.sound && kind.is_redeem {
            Some(Merit::Redeemable)
        } else if value >= self.sound {
            Some(if kind.is_own { Merit::Sound } else { Merit::Inherited })
        } else if value >= self.middling {
            Some(Merit::Middling)
        } else {
            let tidies_up = kind.is_stuck_lot && value >= self.fees;
            let is_needed = kind.is_own && self.small_coin.is_some_and(|least| value >= least);
            (tidies_up || is_needed).then_some(Merit::SmallCoin)
        }
    }
}

/// The smallest lot to claim, if the operator can afford to save up for a larger one.
///
/// On a quiet bridge each block brings a little credit and one small lot. Claims of those would take
/// as much block space as the Payouts do, and gathering them takes a twentieth of that. Credit that
/// fits no lot for a day is cashed or has one cut, as always. See `journal/saving-up.md`.
fn least_while_saving(turn: &DecisionTurn) -> Option<Amount> {
    let state = turn.observation.state;
    (state.traffic().is_trickle() && !needs_repaying(turn)).then_some(())?;
    state.vault().value().checked_div(state.lots.len() as u64 * MEAN_PER_LOT_MAX)
}

/// The smallest lot that is worth a claim to an operator with nothing better.
pub(super) fn least_in_need(fee_rate: FeeRate) -> Amount {
    fee_at(fee_rate, CLAIM_VBYTES).checked_mul(LOT_PER_FEE_IN_NEED).unwrap_or(Amount::MAX)
}

/// Whether the lots that are worth from `least` to `sound` add up to `sound`.
fn has_middling(state: &State, least: Amount, sound: Amount) -> bool {
    let mut total = Amount::ZERO;
    state.vault().free_worth(least..=sound).any(|(_, lot)| {
        total += lot.output.value;
        total >= sound
    })
}

#[derive(Clone, Copy)]
struct Kind {
    is_stuck_lot: bool,
    is_own: bool,
    is_redeem: bool,
}

/// The lot that most deserves this key's credit at `fee_rate`. One transaction can spend `reach`.
pub(super) fn choose<'a>(
    turn: &DecisionTurn<'a>,
    reach: Amount,
    fee_rate: FeeRate,
) -> Option<Choice<'a>> {
    let (state, me) = (turn.observation.state, turn.keys.id);
    let (bars, keys) = (Bars::new(turn, reach, fee_rate)?, claimants(turn));
    let stuck_lots = StuckLots::new(state);
    let judge = |lot: &'a Lot| {
        let is_stuck_lot = stuck_lots.includes(lot) || state.cut_for(lot) == Some(me);
        let terms = |&(claimant, held): &(OperatorId, Amount), is_redeem| {
            let cost = lot.output.value.checked_sub(held).filter(|it| *it > Amount::ZERO)?;
            let kind = Kind { is_stuck_lot, is_own: claimant == me, is_redeem };
            Some((claimant, cost, bars.merit(lot.output.value, cost, kind)?))
        };
        // Filter by value first: that is much quicker than reading a lot's stake outputs.
        keys.iter().find_map(|key| terms(key, false))?;
        let key = keys.iter().find(|it| state.is_open_to(lot, it.0))?;
        let is_redeem = !state.may_claim(lot, key.0);
        let (claimant, cost, merit) = terms(key, is_redeem)?;
        let is_contested = (!is_redeem && may_be_migrated_away(state, lot))
            || (!is_stuck_lot && may_be_redeemed_away(state, lot));
        (!is_contested).then_some(Choice { lot, claimant, cost, is_redeem, merit, is_stuck_lot })
    };
    let least = bars.small_coin.map_or(bars.middling, |it| it.min(bars.middling));
    let (vault, most) = (state.vault(), reach + keys.iter().map(|(_, held)| *held).max()?);
    let cut = state.cuts.get(&me).into_iter().flat_map(|it| vault.free_worth(it.value..=it.value));
    let wanted = stuck_lots.free_in(&vault).chain(cut);
    let lots = BTreeMap::from_iter(vault.free_worth(least..=most).chain(wanted));
    let mut choices: Vec<_> = lots.into_values().filter_map(|lot| judge(lot)).collect();
    let mut best = first_takeable(turn, &mut choices)?;
    while needs_repaying(turn)
        && let Some(larger) = first_much_larger(turn, &choices, best, reach)
    {
        best = larger;
    }
    // While saving up for a large stuck lot, claim smaller stuck lots: they must be claimed too,
    // and crowd out no other claim. Take one at a time, so that the credit comes together again
    // between them.
    if best.merit == Merit::DearStuckLot && state.receipts_of(me).all(|(_, it)| it.is_free()) {
        choices.retain(|it| it.is_stuck_lot && it.cost <= reach);
        return first_takeable(turn, &mut choices).or(Some(best));
    }
    Some(best)
}

pub(super) fn needs_repaying(turn: &DecisionTurn) -> bool {
    let receipts = turn.observation.state.receipts_of(turn.keys.id);
    let credit: Amount = receipts.map(|(_, it)| it.credit).sum();
    turn.is_short_of_coins() || turn.wallet.balance() / WALLET_PER_CREDIT_MIN < credit
}

/// The best of the lots that `reach` pays for, and that dwarf `chosen`. A claim ties up its receipts
/// for as long whatever its lot, and anyone can keep making small lots that are stuck.
fn first_much_larger<'a>(
    turn: &DecisionTurn,
    choices: &[Choice<'a>],
    chosen: Choice,
    reach: Amount,
) -> Option<Choice<'a>> {
    let is_larger = |it: &&Choice| {
        it.cost <= reach
            && it.lot.output.value / LOT_PER_PREFERRED_LOT_MAX > chosen.lot.output.value
    };
    first_takeable(turn, &mut Vec::from_iter(choices.iter().filter(is_larger).copied()))
}

fn first_takeable<'a>(turn: &DecisionTurn, choices: &mut [Choice<'a>]) -> Option<Choice<'a>> {
    choices.sort_by_key(|it| it.merit);
    choices.chunk_by_mut(|one, other| one.merit == other.merit).find_map(|equals| {
        rank(turn, equals);
        equals.iter().take(LOTS_TRIED_MAX).find(|it| can_take(turn, it).unwrap_or(false)).copied()
    })
}

/// The keys that this operator can claim with: its own, then the seat's earlier keys, each with the
/// credit that it holds or is being sent. Counting that credit means that an earlier key whose node
/// has stopped is sent no more once it could pay for any lot.
fn claimants(turn: &DecisionTurn) -> Vec<(OperatorId, Amount)> {
    let (state, me) = (turn.observation.state, turn.keys.id);
    let is_backed = |id: &OperatorId| {
        turn.policy.retired_keys.contains(id) && !state.is_unavailable(Member::Operator(*id))
    };
    let is_sent = |receipt: &Receipt, id| {
        let mut spends = receipt.spends.iter().map(|it| state.receipt_spends.get(&(me, *it)));
        spends.any(|it| matches!(it, Some(ReceiptSpend::Merge { merge, .. }) if merge.to == id))
    };
    let held_by = |id| {
        let free = state.receipts_of(id).filter(|(_, it)| it.is_free());
        let sent = state.receipts_of(me).filter(|(_, it)| is_sent(it, id));
        (id, free.chain(sent).map(|(_, it)| it.credit).sum())
    };
    let earlier = state.earlier_keys(me).filter(is_backed).map(held_by);
    std::iter::once((me, Amount::ZERO)).chain(earlier).collect()
}

/// Orders lots of equal merit: the largest first, and among those about as large, the ones
/// that other operators won't pick.
fn rank(turn: &DecisionTurn, equals: &mut [Choice]) {
    let best = equals.iter().map(|it| it.lot.output.value).max();
    let (best, operators) =
        (best.unwrap_or_default(), turn.observation.state.operators.len() as u32);
    equals.sort_by_cached_key(|it| {
        let value = it.lot.output.value;
        let class = if (best - best / NEAR_ENOUGH..=best).contains(&value) { best } else { value };
        let stake_output = it.lot.stake_outputs.get(&Claimant::Operator(it.claimant)).copied();
        // A Redeem needs no Branches, so each lot is a run of its own.
        let run = stake_output.map_or(it.lot.output.number as u32 % operators, |stake_output| {
            stake_output.index / RUN_STAKE_OUTPUTS
        });
        let distance = (run + operators - u32::from(turn.keys.id.0) % operators) % operators;
        (
            Reverse(class),
            distance,
            stake_output.map(|stake_output| (stake_output.tree, stake_output.index)),
        )
    });
}

/// Whether a migration of this lot that a cheat withheld could still be mined. That would leave a
/// Claim's stake in its Take connector for a day. Sweeping the migration fee ends the risk, so the
/// lot is passed over for as long as that should take. Cheats can make it take longer, but would
/// have the lot in another migration by then.
fn may_be_migrated_away(state: &State, lot: &Lot) -> bool {
    let plans = lot.migrations.iter().filter_map(|id| state.plans.get(id));
    let migration_fees = plans.flat_map(|plan| &plan.sweep.deposits);
    let mut mined = migration_fees
        .filter_map(|migration_fee| state.deposits.get(&migration_fee.coin.outpoint)?.mined);
    mined.any(|mined| state.tip() < mined + MIGRATION_FEE_BLOCKS + state.params().burial_blocks)
}

/// Whether Quay has approved a Redeem of this lot, which could be mined at any time. Receipts worth
/// the lot are bound to that, so the other lots cover everyone else's credit. A stuck lot is not
/// passed over for this but redeemed, or a cheat could keep it in the vault for good.
fn may_be_redeemed_away(state: &State, lot: &Lot) -> bool {
    state.redeems_of(LotId(lot.output.number)).next().is_some()
}

/// Whether a claim on the lot could succeed: its graph's signatures are valid, and the lot and the
/// stake output are unspent. The signatures need checking because an operator that was left out
/// never saw them. The stake output is checked only for this key, since the wallet knows no
/// other's. A Redeem needs only the lot.
fn can_take(
    turn: &DecisionTurn,
    &Choice { lot, claimant, is_redeem, .. }: &Choice,
) -> Result<bool, tx_graph::Error> {
    let (state, id) = (turn.observation.state, LotId(lot.output.number));
    let is_unspent = turn.observation.view.spender(&lot.output.outpoint).is_none();
    if is_redeem {
        return Ok(is_unspent && state.redeems_of(id).all(|it| it.0 != claimant));
    }
    let stake_output = state.stake_output_of(lot, Claimant::Operator(claimant))?;
    let is_gone = claimant == turn.keys.id
        && matches!(
            turn.wallet.stake_output_status(turn.context(), stake_output)?,
            StakeOutputStatus::Gone
        );
    let signatures = state.graphs.get(&id).and_then(|it| it.claims.get(&claimant));
    state.claim_graph(lot, claimant)?.verify(signatures.ok_or(tx_graph::Error::OtherGraph)?)?;
    Ok(!is_gone && is_unspent)
}
