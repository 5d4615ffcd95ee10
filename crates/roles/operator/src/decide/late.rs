//! CPFP for the Challenges and Vetoes that are running late, nearest deadline first.
//! `journal/late-challenges.md` says how the rules were chosen.
//!
//! Each round sends every package again. So an eviction or a replacement cycle costs a round, and
//! whoever replaced the child has paid more than it offered.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
};

use bitcoin::{Amount, Transaction, Txid, hashes::Hash};
use params::{ANCHOR_VALUE, Bidding, DUST_VALUE, KeelHeight, Market, fee_at, scale};
use quay_state::bridge::BridgeAction;
use tx_graph::{Bump, ClaimTag, Claimant, Coin};
use watcher::OpenClaim;

use super::{
    Duty,
    briefing::Veto,
    extra::Extra,
    fees::{Wait, rate_of},
    funds::{COIN_VBYTES, fee_reserve_spend_max, is_float},
    turn::{DecisionTurn, Outcome, report},
};
use crate::Policy;

/// How many blocks a Challenge or a Veto may miss before it is late.
const GRACE_BLOCKS: u32 = 2;
/// The most Bumps at once while no lot is in danger. It leaves fee-reserve coins for this
/// operator's own Releases.
const CALM_BUMPS_MAX: usize = 4;
/// The most Bumps at once while a lot is in danger: half of the sends that an operator may have
/// under way.
const BUMPS_MAX: usize = 128;
/// Deadlines this close count as one, so that operators spread out over the claims.
const SAME_DEADLINE_BLOCKS: u32 = 4;
/// A going rate up to this percentage of a Challenge's or Veto's own rate counts as level with it.
const LEVEL_PERCENT: u64 = 101;
/// The size of a CPFP child before its funding: the anchor input and the change.
const CHILD_VBYTES: u64 = 95;
/// The most funding coins that fit in a v3 child.
const COINS_MAX: usize = 15;
/// The most coins that one request sets aside, which keeps it inside the size limit on a free
/// request.
const NOTED_MAX: usize = 64;

/// What an operator remembers of the claims whose Challenges or Vetoes are late.
#[derive(Debug, Default)]
pub(super) struct Late {
    /// By claim, how long each has been seen late. The count starts then, since one that nobody had
    /// sent needs no high bid.
    waits: BTreeMap<Txid, Wait>,
    /// By claim, the coins that fund the CPFP child. A higher child reuses them.
    funding: BTreeMap<Txid, Vec<Coin>>,
    /// Float that funds a signed child, until Quay has set it aside so that it funds no Payout. The
    /// child is sent without waiting for that, since Quay may be halted or captured.
    unnoted: Vec<Coin>,
    extra: Extra,
}

/// A Challenge or a Veto.
struct Kill<'a> {
    claim: Txid,
    transaction: &'a Transaction,
    fee: Amount,
    /// The first block that could have held it.
    due: KeelHeight,
    /// The first block that could hold the Take or the Escape.
    deadline: KeelHeight,
    /// The lot's value, if nothing else keeps it from the claimant.
    at_risk: Option<Amount>,
    /// Whether it vetoes an Escape. If so it is tracked in the mempool by the Escape connector,
    /// which nothing else can spend during the Escape's long timelock.
    is_of_an_escape: bool,
    /// Whether it vetoes a claim on a lot that this operator didn't sign. A captured Quay can make
    /// up any number of those.
    may_be_decoy: bool,
}

impl Late {
    /// The waits of the transactions that it is bumping.
    pub(super) fn waits(&self) -> impl Iterator<Item = Wait> {
        self.funding.keys().filter_map(|claim| self.waits.get(claim).copied())
    }

    /// Keeps its coins from all other work.
    pub(super) fn hold_coins(&self, turn: &mut DecisionTurn) {
        self.funding.values().chain([&self.unnoted]).for_each(|coins| turn.funds.take(coins));
    }

    /// Bumps the late Challenges and Vetoes. This comes before all other spending, since the vault
    /// matters more than a Payout.
    pub(super) fn run<'a>(&mut self, turn: &mut DecisionTurn<'a>, vetoes: &'a [Veto]) {
        let (tip, late) = (turn.observation.tip(), late_kills(turn, vetoes));
        let wait = |kill: &Kill| {
            let mut wait = self.waits.get(&kill.claim).copied().unwrap_or(Wait::since(tip));
            if kill.is_of_an_escape {
                wait.note(tip, turn.mempool, ClaimTag::take_connector_of(kill.claim));
            }
            (kill.claim, wait)
        };
        self.waits = late.iter().map(wait).collect();
        let earlier = std::mem::take(&mut self.funding);
        self.extra.settle(turn.observation);
        for kill in &late {
            let bidding = kill.bidding(turn, &self.extra, self.waits[&kill.claim].blocks(tip));
            let is_pressing = kill.at_risk.is_some() && bidding.is_pressing();
            if self.funding.len() >= if is_pressing { BUMPS_MAX } else { CALM_BUMPS_MAX } {
                continue;
            }
            let held = earlier.get(&kill.claim).map_or(&[][..], Vec::as_slice);
            let is_allowed = |coin: &Coin| is_pressing || !is_float(turn.context().params(), coin);
            let coins = turn.funds.for_fees(held).filter(is_allowed).collect();
            if let Some((funding, fee)) = fund(bidding, kill.market(turn, &bidding), coins, held) {
                report("bump", self.send(turn, kill, funding, fee), turn);
            }
        }
        self.have_float_noted(turn);
    }

    fn send(
        &mut self,
        turn: &mut DecisionTurn,
        kill: &Kill,
        funding: Vec<Coin>,
        fee: Amount,
    ) -> Outcome {
        turn.funds.take(&funding);
        self.funding.insert(kill.claim, funding.clone());
        let parent = kill.transaction;
        // The child pays `fee` whatever the parent does: a bribe may have cancelled the stake.
        let fee_rate = rate_of(fee, parent.vsize() as u64 + child_vbytes(funding.len()));
        let bump = Bump { parent, parent_fee: Amount::ZERO, funding, fee_rate };
        let child = turn.sign(bump.draft(turn.context().wallet(turn.keys.id)?)?)?;
        let package = [parent.clone(), child];
        if fee > kill.share(turn) {
            self.extra.offer(kill.claim, &package, fee - kill.share(turn));
        }
        turn.duties.push(Duty::SendPackage(Box::new(package)));
        Ok(())
    }

    fn have_float_noted(&mut self, turn: &mut DecisionTurn) {
        let signed = self.funding.values().flatten();
        let new = signed.filter(|coin| is_float(turn.context().params(), coin));
        self.unnoted.extend(Vec::from_iter(new.filter(|coin| !self.unnoted.contains(coin))));
        self.unnoted.retain(|coin| turn.wallet.has(&[*coin]) && !turn.funds.is_aside(coin));
        let outpoints = Vec::from_iter(self.unnoted.iter().take(NOTED_MAX).map(|it| it.outpoint));
        if !outpoints.is_empty() && !turn.is_pending(|it| matches!(it, BridgeAction::SetAside(_))) {
            turn.request(BridgeAction::SetAside(outpoints));
        }
    }
}

impl Kill<'_> {
    /// The fee that this may cost without drawing on the `Extra` budget: a percentage of the lot at
    /// risk, and no less than half a fee-reserve coin.
    fn share(&self, turn: &DecisionTurn) -> Amount {
        let share = self.at_risk.unwrap_or_default() / 100 * turn.policy.bump_max_percent.into();
        share.max(fee_reserve_spend_max(turn.context().params()))
    }

    /// The fee rates to bid against. In a flood of false claims, the going rate is set by other
    /// Challenges like this one, and overtaking them gains little. So for the first third of its
    /// window it takes a rate level with its own as normal.
    fn market(&self, turn: &DecisionTurn, bidding: &Bidding) -> Market {
        let (market, own) = (turn.market(), rate_of(self.fee, bidding.vbytes));
        let is_early = bidding.left_blocks > self.deadline.since(self.due) * 2 / 3;
        let is_level = market.going <= scale(own, LEVEL_PERCENT);
        if is_early && is_level { Market { going: market.normal, ..market } } else { market }
    }

    /// Its bid, with a child that has no coin yet.
    fn bidding(&self, turn: &DecisionTurn, extra: &Extra, waited_blocks: u32) -> Bidding {
        let (Policy { bump_max, bump_extra_max, .. }, share) = (turn.policy, self.share(turn));
        let raised = (share + extra.left_for(self.claim, *bump_extra_max)).min(*bump_max);
        Bidding {
            vbytes: self.transaction.vsize() as u64,
            paid: self.fee,
            ceiling: self.at_risk.map_or(share, |_| share.max(raised)),
            waited_blocks,
            left_blocks: self.deadline.since(turn.observation.tip() + 1u32),
        }
    }
}

/// The late Challenges and Vetoes, one for each claim, those that can't be decoys first, then the
/// most urgent, and then the largest lots. A claim's Veto is preferred to its Challenge, which a
/// sealed Release could still replace.
fn late_kills<'a>(turn: &DecisionTurn<'a>, vetoes: &'a [Veto]) -> Vec<Kill<'a>> {
    let vetoes = vetoes.iter().map(|it| Kill {
        claim: it.claim.txid,
        transaction: &it.transaction,
        fee: it.fee,
        due: it.claim.height + 1u32,
        deadline: it.claim.height + it.window_blocks,
        at_risk: Some(it.lot_value),
        is_of_an_escape: it.claimant == Claimant::Quay,
        may_be_decoy: !it.has_signed_lot,
    });
    let challenges = turn.observation.open_claims.iter().filter_map(|claim| challenge(turn, claim));
    let (mut claims, me) = (BTreeSet::new(), turn.keys.id.0);
    let mut late = Vec::from_iter(vetoes.chain(challenges).filter(|kill| {
        kill.due.depth_at(turn.observation.tip()) >= GRACE_BLOCKS
            && turn.observation.view.spender(&ClaimTag::take_connector_of(kill.claim)).is_none()
            && claims.insert(kill.claim)
    }));
    late.sort_by_key(|kill| {
        let own_order = kill.claim.as_byte_array()[usize::from(me) % 32].wrapping_add(me as u8);
        let deadline = kill.deadline.0 / SAME_DEADLINE_BLOCKS;
        (
            kill.at_risk.is_none(),
            kill.may_be_decoy,
            deadline,
            Reverse((kill.at_risk, kill.fee)),
            own_order,
        )
    });
    late
}

/// The Challenge of another operator's open claim. The lot is not at risk: credit pays for a claim
/// that Quay approved, and no other Take gets the seal.
fn challenge<'a>(turn: &DecisionTurn, claim: &'a OpenClaim) -> Option<Kill<'a>> {
    let (state, checked) = (turn.observation.state, turn.observation.checked);
    let params = state.params();
    let lot = checked.lots.get(&claim.lot).or_else(|| state.lots.get(&claim.lot))?;
    let (tree, _) = state.stake_output_of(lot, Claimant::Operator(claim.operator)).ok()?;
    Some(Kill {
        claim: claim.txid,
        transaction: claim.challenge.as_deref().filter(|_| claim.operator != turn.keys.id)?,
        fee: tree.stake_size - ANCHOR_VALUE,
        due: claim.mined + params.release_blocks,
        deadline: claim.mined + params.take_blocks,
        at_risk: None,
        is_of_an_escape: false,
        may_be_decoy: false,
    })
}

/// A child's coins and its fee: the `held` coin or else the smallest, if one is enough; otherwise
/// the fewest that are, or as much as a child can hold.
fn fund(
    parent: Bidding,
    market: Market,
    mut coins: Vec<Coin>,
    held: &[Coin],
) -> Option<(Vec<Coin>, Amount)> {
    let with = |count| Bidding { vbytes: parent.vbytes + child_vbytes(count), ..parent };
    let spare = |coins: &[Coin]| {
        let total: Amount = coins.iter().map(|coin| coin.value).sum();
        total.checked_sub(DUST_VALUE * 2).unwrap_or_default()
    };
    let fee = with(1).fee(market)?;
    let enough = coins.iter().filter(|coin| spare(&[**coin]) >= fee);
    if let Some(coin) = enough.min_by_key(|coin| (!held.contains(coin), coin.value)) {
        return Some((vec![*coin], fee));
    }
    coins.retain(|coin| coin.value > fee_at(market.going.max(market.floor), 2 * COIN_VBYTES));
    coins.sort_by_key(|coin| Reverse(coin.value));
    let is_enough = |count: &usize| with(*count).fee(market) <= Some(spare(&coins[..*count]));
    let most = coins.len().min(COINS_MAX);
    coins.truncate((2..most).find(is_enough).unwrap_or(most));
    let bidding = with(coins.len());
    let fee = bidding.fee(market)?.min(spare(&coins));
    let gets_in = bidding.paid + fee >= fee_at(market.floor, bidding.vbytes);
    (gets_in && !coins.is_empty()).then_some((coins, fee))
}

fn child_vbytes(coins: usize) -> u64 {
    CHILD_VBYTES + COIN_VBYTES * coins as u64
}
