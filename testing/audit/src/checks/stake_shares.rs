//! What operators' fees have repaid to those that fronted Quay's stake outputs.
//!
//! When that falls due is up to Quay, so its tallies are taken as stated, within these bounds: they
//! add up to nothing, nobody is repaid more than it paid, and nobody gives over half of its fees.

use std::collections::{BTreeMap, HashSet};

use bitcoin::{Amount, SignedAmount};
use quay_state::{QuayHeight, bridge::Tallied};
use tx_graph::{Claimant, OperatorId};

use crate::books::Books;
use crate::chain::Kind;
use crate::units::signed;

/// One snapshot's tallies, by the newest key of each seat.
#[derive(Default)]
pub struct StakeShares {
    charged: BTreeMap<OperatorId, Amount>,
    repaid: BTreeMap<OperatorId, Amount>,
}

impl StakeShares {
    pub fn add(&mut self, seat: OperatorId, what: Tallied, amount: Amount) {
        match what {
            Tallied::StakesCharged => *self.charged.entry(seat).or_default() += amount,
            Tallied::StakesRepaid => *self.repaid.entry(seat).or_default() += amount,
            _ => {}
        }
    }

    /// What a seat has gained by them.
    pub fn gain_of(&self, seat: OperatorId) -> SignedAmount {
        let of = |all: &BTreeMap<_, Amount>| signed(all.get(&seat).copied().unwrap_or_default());
        of(&self.repaid) - of(&self.charged)
    }

    /// Each bound that they break.
    pub fn faults(&self, books: &Books, at: QuayHeight) -> Vec<String> {
        if self.charged.is_empty() && self.repaid.is_empty() {
            return Vec::new();
        }
        let contexts = books.notes.contexts.values();
        let scripts = contexts.flat_map(|context| context.stake_script(Claimant::Quay));
        let scripts: HashSet<_> = scripts.filter_map(|script| books.chain.script(script)).collect();
        let (mut fronted, mut fees) = (BTreeMap::new(), BTreeMap::new());
        for (_, index) in books.chain.mined() {
            let transaction = &books.chain[index];
            let roots = transaction.outputs.iter().filter(|it| scripts.contains(&it.script));
            let paid: Amount = roots.map(|root| root.value).sum();
            for (id, _) in transaction.wallet_changes.iter().filter(|it| it.1.is_negative()) {
                *fronted.entry(books.rotated_to_at(*id, at)).or_insert(Amount::ZERO) += paid;
            }
            if let (Kind::Payout(id), Some((_, earned))) =
                (&transaction.kind, books.withdrawals.paid_by.get(&index))
            {
                *fees.entry(books.rotated_to_at(*id, at)).or_insert(Amount::ZERO) += *earned / 2;
            }
        }
        let over = |all: &BTreeMap<OperatorId, Amount>, most: &BTreeMap<_, Amount>, what: &str| {
            let over = all.iter().filter(|(id, amount)| most.get(*id).is_none_or(|it| it < amount));
            Vec::from_iter(over.map(|(id, _)| format!("operator {id} {what}")))
        };
        let mut faults =
            over(&self.repaid, &fronted, "was repaid for stakes that it never fronted");
        faults.extend(over(&self.charged, &fees, "gave over half of its fees for stakes"));
        let [charged, repaid] =
            [&self.charged, &self.repaid].map(|all| all.values().copied().sum::<Amount>().to_sat());
        if charged != repaid {
            faults.push(format!("stakes took {charged} units of fees, and repaid {repaid}"));
        }
        faults
    }
}
