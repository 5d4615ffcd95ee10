//! What operators fronted, claimed, were repaid and lost.

use std::collections::{BTreeSet, HashMap, VecDeque};
use std::ops::RangeInclusive;

use bitcoin::{Amount, OutPoint, SignedAmount};
use graph::{ClaimTag, Claimant, OperatorId};
use ledger::bridge::LotId;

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
        self.set("operator_credit_coins_end", closing.credit.to_btc());

        let taken = self.add_takes(books, vault);
        let stakes_lost = self.add_gates(books, closing, &taken);
        let is_honest = |id: &OperatorId| books.notes.faults.is_honest(*id);
        let slashed = books.slashings.iter().filter(|(id, _)| is_honest(id));
        let bonds = slashed.map(|(_, slashing)| signed(slashing.bond));
        let underpaid = closing.underpaid.iter().filter(|(id, _)| is_honest(id)).map(|it| *it.1);
        let loss = bonds.chain(underpaid).sum::<SignedAmount>() + signed(stakes_lost);
        self.set("honest_operator_loss_coins", loss.to_btc());
    }

    /// A Take repays its operator's oldest payouts first. Returns the value of each lot taken.
    fn add_takes(&mut self, books: &Books, vault: &Vault) -> HashMap<u64, Amount> {
        let mut unrepaid = HashMap::<OperatorId, VecDeque<(u32, Amount)>>::new();
        let (mut taken, mut waits, mut earned, mut stolen) = (HashMap::new(), Vec::new(), 0, 0);
        for (height, index) in books.chain.mined() {
            match books.chain[index].kind {
                Kind::Payout(operator) => {
                    let paid = books.withdrawals.paid_by.get(&index);
                    let payout = paid.map(|(amount, fees)| (height, *amount + *fees));
                    unrepaid.entry(operator).or_default().extend(payout);
                }
                Kind::Take { operator, lot, mut value } => {
                    taken.insert(lot, value);
                    if vault.thefts.contains(&index) {
                        stolen += 1;
                        continue;
                    }
                    earned += 1;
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
        self.set_count("false_claims_reimbursed", stolen);
        self.set_waits("reimbursement_wait_blocks", waits, &[50, 99]);
        taken
    }

    /// Follows each Claim's gate. Returns the stakes that honest operators lost.
    fn add_gates(
        &mut self,
        books: &Books,
        closing: &Closing,
        taken: &HashMap<u64, Amount>,
    ) -> Amount {
        let (chain, notes) = (books.chain, books.notes);
        let take_blocks = i64::from(books.founding.settings.params.take_blocks);
        let (mut false_claims, mut slacks, mut stakes_lost) = (0, Vec::new(), Amount::ZERO);
        let mut early = 0;
        let mut open: BTreeSet<_> = closing.promised.iter().copied().collect();
        for (height, index) in chain.mined() {
            let claim = &chain[index];
            let Kind::Claim(ClaimTag { lot, claimant: Claimant::Operator(operator) }) = claim.kind
            else {
                continue;
            };
            let value = lot_value(books, closing, taken, lot);
            let is_false = !books.is_backed(operator, lot, value.unwrap_or(Amount::ONE_SAT));
            false_claims += usize::from(is_false);
            match chain.spend_of(&OutPoint::new(claim.txid, 0)) {
                // A claim on a lot that another has taken can do nothing more.
                None if taken.contains_key(&lot) => {}
                None if is_false => {
                    let id = operator.0;
                    self.leave_unfinished(format!(
                        "operator {id}'s false claim on lot {lot} stands"
                    ));
                }
                None => _ = open.insert((operator, lot)),
                Some((spender, spent)) => {
                    open.remove(&(operator, lot));
                    let is_take = matches!(chain[spender].kind, Kind::Take { .. });
                    early += usize::from(is_take && i64::from(spent - height) < take_blocks);
                    // A Challenge or a Veto burns the stake; any other spend is the operator's own.
                    let kept: Amount = chain[spender].outputs.iter().map(|it| it.value).sum();
                    if kept <= params::ANCHOR_VALUE {
                        slacks.push(i64::from(height) + take_blocks - 1 - i64::from(spent));
                        if notes.faults.is_honest(operator) {
                            stakes_lost += claim.outputs[0].value;
                        }
                    }
                }
            }
        }
        self.leave_untaken(books, open);
        self.set_count("claims_reimbursed_early", early);
        self.set_count("false_claims_mined", false_claims);
        self.set("challenge_slack_blocks_min", slacks.into_iter().min().unwrap_or_default() as f64);
        stakes_lost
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

/// From whichever knows of the lot: a Take, the last snapshot or the genesis.
fn lot_value(
    books: &Books,
    closing: &Closing,
    taken: &HashMap<u64, Amount>,
    lot: u64,
) -> Option<Amount> {
    let founding_value = books.founding.lots.get(&LotId(lot)).map(|it| it.value);
    taken.get(&lot).or(closing.lot_values.get(&lot)).copied().or(founding_value)
}
