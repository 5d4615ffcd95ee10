//! What operators fronted, claimed, were repaid and lost.

use std::collections::{BTreeMap, BTreeSet, HashMap, VecDeque};
use std::ops::RangeInclusive;

use bitcoin::{Amount, OutPoint, SignedAmount};
use tx_graph::{Claimant, OperatorId};

use super::take_connectors::{Claim, Fate, Taken, mined_claims};
use super::{Numbers, second_half, wait_blocks};
use crate::books::Books;
use crate::chain::Kind;
use crate::checks::{Closing, Vault};
use crate::units::signed;

impl Numbers {
    pub(super) fn add_claims(&mut self, books: &Books, vault: &Vault, closing: &Closing) {
        let chain = books.chain;
        let fronted = |heights: RangeInclusive<u32>| {
            let standings = heights.filter_map(|it| chain.at(it)).map(|it| vault.after(it));
            standings.map(|it| it.owed.values().copied().sum::<SignedAmount>())
        };
        let most = fronted(0..=chain.height()).max();
        self.set("coins_fronted_max", most.unwrap_or_default().to_btc());
        let (half, last) = second_half(books);
        let total: f64 = fronted(half + 1..=last).map(SignedAmount::to_btc).sum();
        self.set("coins_fronted_mean", total / f64::from((last - half).max(1)));
        self.set_count("lots_end", closing.lot_values.len());
        let held: u64 = closing.lot_values.values().map(|value| value.to_sat()).sum();
        let full = held.div_ceil(books.founding.settings.params.lot_max.to_sat());
        self.set_count("lots_end_if_full", full as usize);
        self.set("operator_credit_coins_end", closing.credit.to_btc());
        self.set("operator_stake_coins_max", most_in_stake_outputs(books).to_btc());

        let taken = self.add_takes(books, vault);
        let claims = mined_claims(books, vault, closing, &taken);
        self.add_take_connectors(books, &claims);
        self.leave_standing(books, closing, &claims);
        let is_honest = |id: &OperatorId| books.notes.faults.is_honest(*id);
        let slashed = books.slashings.iter().filter(|(id, _)| is_honest(id));
        let bonds = slashed.map(|(_, slashing)| signed(slashing.bond));
        let underpaid = closing.underpaid.iter().filter(|(id, _)| is_honest(id)).map(|it| *it.1);
        let killed = claims.iter().filter(|it| matches!(it.fate, Fate::Killed(_)));
        let stakes_lost = killed.filter(|it| is_honest(&it.operator)).map(|it| it.stake).sum();
        let loss = bonds.chain(underpaid).sum::<SignedAmount>() + signed(stakes_lost);
        self.set("honest_operator_loss_coins", loss.to_btc());
    }

    /// A Take or a Redeem repays its operator's oldest payouts first. Returns each lot's Take.
    fn add_takes(&mut self, books: &Books, vault: &Vault) -> HashMap<u64, Taken> {
        let mut unrepaid = HashMap::<OperatorId, VecDeque<(u32, Amount)>>::new();
        let (mut taken, mut waits, mut earned, mut stolen) = (HashMap::new(), Vec::new(), 0, 0);
        let (mut redeemed, mut claimed_coins, mut repaid_coins) = (0, 0.0, 0.0);
        for (height, index) in books.chain.mined() {
            match books.chain[index].kind {
                Kind::Payout(operator) => {
                    let paid = books.withdrawals.paid_by.get(&index);
                    let payout = paid.map(|(amount, fees)| (height, *amount + *fees));
                    unrepaid.entry(operator).or_default().extend(payout);
                }
                Kind::Take { operator, mut value, .. }
                | Kind::Redeem { operator, mut value, .. } => {
                    match books.chain[index].kind {
                        Kind::Take { lot, .. } => {
                            taken.insert(lot, Taken { operator, value, height, index });
                        }
                        _ => redeemed += 1,
                    }
                    if vault.thefts.contains(&index) {
                        stolen += 1;
                        continue;
                    }
                    earned += 1;
                    repaid_coins += value.to_btc();
                    if let Kind::Take { .. } = books.chain[index].kind {
                        claimed_coins += value.to_btc();
                    }
                    let payouts = unrepaid.entry(operator).or_default();
                    while let Some((paid, owed)) = payouts.pop_front() {
                        if owed > value {
                            payouts.push_front((paid, owed - value));
                            break;
                        }
                        value -= owed;
                        waits.push(wait_blocks(paid, Some(height)));
                    }
                }
                _ => {}
            }
        }
        self.set_count("claims_reimbursed", earned);
        self.set_count("lots_redeemed", redeemed);
        let share = if repaid_coins > 0.0 { claimed_coins / repaid_coins } else { 0.0 };
        self.set("claimed_coins_share", share);
        self.set("coins_reimbursed", repaid_coins);
        self.set_count("false_claims_reimbursed", stolen);
        self.set_waits("reimbursement_wait_blocks", waits, &[50, 99]);
        taken
    }

    fn add_take_connectors(&mut self, books: &Books, claims: &[Claim]) {
        let take_blocks = books.founding.settings.params.take_blocks.into();
        let is_early =
            |it: &&Claim| matches!(it.fate, Fate::Taken(at) if at - it.mined < take_blocks);
        self.set_count("claims_reimbursed_early", claims.iter().filter(is_early).count());
        self.set_count("false_claims_mined", claims.iter().filter(|it| it.is_false).count());
        self.set_count("false_claims_matured", claims.iter().filter(|it| it.has_matured).count());
        let slacks =
            claims.iter().filter_map(|it| it.slack_blocks(take_blocks, books.chain.height()));
        self.set("challenge_slack_blocks_min", slacks.min().unwrap_or_default() as f64);
    }

    /// No false claim may stand at the end, and no honest one or promise of a lot may be left open.
    fn leave_standing(&mut self, books: &Books, closing: &Closing, claims: &[Claim]) {
        let mut open: BTreeSet<_> = closing.promised.iter().copied().collect();
        for &Claim { operator, lot, is_false, fate, .. } in claims {
            match fate {
                Fate::Overtaken => {}
                Fate::Standing if is_false => {
                    let id = operator.0;
                    self.leave_unfinished(format!(
                        "operator {id}'s false claim on lot {lot} stands"
                    ));
                }
                Fate::Standing => _ = open.insert((operator, lot)),
                Fate::Taken(_) | Fate::Killed(_) | Fate::Dropped => {
                    _ = open.remove(&(operator, lot))
                }
            }
        }
        self.leave_untaken(books, open);
    }

    /// An honest operator that is up must have taken the lots that it claimed or was promised.
    fn leave_untaken(&mut self, books: &Books, open: BTreeSet<(OperatorId, u64)>) {
        let notes = books.notes;
        let is_live = |id| {
            notes.faults.is_honest(id) && notes.faults.is_sound(id, notes.end_ms..=notes.end_ms)
        };
        for (operator, lot) in open.into_iter().filter(|(operator, _)| is_live(*operator)) {
            self.leave_unfinished(format!("operator {} has not taken lot {lot}", operator.0));
        }
    }
}

/// The most that any operator's stake trees held after any block.
fn most_in_stake_outputs(books: &Books) -> SignedAmount {
    let (chain, Ok(context)) = (books.chain, books.notes.latest.context()) else {
        return SignedAmount::ZERO;
    };
    let script =
        |id: &OperatorId| chain.script(context.stake_script(Claimant::Operator(*id)).ok()?);
    let scripts = books.seats.keys().filter_map(script);
    let mut changes =
        BTreeMap::from_iter(scripts.map(|it| (it, BTreeMap::<u32, SignedAmount>::new())));
    for (height, index) in chain.mined() {
        for (vout, output) in (0..).zip(&chain[index].outputs) {
            let Some(changes) = changes.get_mut(&output.script) else { continue };
            *changes.entry(height).or_default() += signed(output.value);
            if let Some((_, spent)) = chain.spend_of(&OutPoint::new(chain[index].txid, vout)) {
                *changes.entry(spent).or_default() -= signed(output.value);
            }
        }
    }
    let held = changes.values().flat_map(|changes| {
        changes.values().scan(SignedAmount::ZERO, |held, change| {
            *held += *change;
            Some(*held)
        })
    });
    held.max().unwrap_or_default()
}
