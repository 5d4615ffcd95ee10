//! Checks promises 1 and 4: the vault and the operators' earnings, on every branch of Keelchain.

use std::collections::{BTreeMap, HashSet};

use bitcoin::{Amount, SignedAmount};
use quay_state::QuayHeight;
use tx_graph::OperatorId;

use crate::books::Books;
use crate::chain::{BlockIndex, Kind, TransactionIndex};
use crate::findings::{Promise, Violations};
use crate::units::signed;

/// The sums after one Keelchain block, along its own branch.
#[derive(Debug, Clone, Default)]
pub struct VaultStanding {
    /// All that ever came into the vault.
    gained: SignedAmount,
    /// What left it without paying off as much of Quay's debt.
    lost: SignedAmount,
    /// Each operator's payouts and their fees, less its Takes, under the last of its keys.
    pub owed: BTreeMap<OperatorId, SignedAmount>,
    /// Each operator's own coins.
    pub wallets: BTreeMap<OperatorId, SignedAmount>,
}

pub struct Vault {
    standings: Vec<VaultStanding>,
    /// The Takes and Redeems that their operators had not earned.
    pub thefts: HashSet<TransactionIndex>,
}

impl Vault {
    pub fn check(books: &Books, found: &mut Violations) -> Self {
        let mut vault = Self { standings: Vec::new(), thefts: HashSet::new() };
        for block in &books.chain.blocks {
            let mut standing = block.parent.map(|it| vault.after(it).clone()).unwrap_or_default();
            for &index in &block.transactions {
                if let Some(text) = standing.enter(books, index)
                    && vault.thefts.insert(index)
                {
                    found.add(Promise::Earned, text);
                }
            }
            vault.standings.push(standing);
        }
        vault.check_every_moment(books, found);
        vault
    }

    pub fn after(&self, block: BlockIndex) -> &VaultStanding {
        &self.standings[block.0]
    }

    /// An earned Take or an escape payout lowers both sides of the promise alike, at the moment
    /// that it is mined. So all that Quay issued must be within all that was buried, less losses.
    fn check_every_moment(&self, books: &Books, found: &mut Violations) {
        let (chain, notes) = (books.chain, books.notes);
        let confirmations_ms = &notes.confirmations_ms()[..books.pages.len()];
        let later = chain.blocks.iter().map(|it| it.connected_ms);
        let later = later.filter(|at_ms| *at_ms >= confirmations_ms[0]);
        let mut moments: Vec<_> = confirmations_ms.iter().copied().chain(later).collect();
        moments.sort_unstable();

        let mut was_short = false;
        for at_ms in moments {
            let height = confirmations_ms.partition_point(|it| *it <= at_ms) - 1;
            let tip = chain.tip_at(at_ms);
            let deep = chain[tip].height.saturating_sub(books.founding.cover_blocks());
            let buried = chain.ancestor(tip, deep).map(|block| self.after(block).gained);
            let backing = buried.unwrap_or_default() - self.after(tip).lost;
            let shortfall = books.pages[height].issued - backing;
            if shortfall.is_positive() && !was_short {
                let (units, quay) = (shortfall.to_sat(), QuayHeight(height as u64));
                let text = format!(
                    "after Quay block {quay} and Keelchain block {}, Quay owes {units} units more \
                     than the buried vault holds",
                    chain[tip].height
                );
                found.add(Promise::Backed, text);
            }
            was_short = shortfall.is_positive();
        }
    }
}

impl VaultStanding {
    /// Says why, if the transaction takes from the vault what nobody was owed.
    fn enter(&mut self, books: &Books, index: TransactionIndex) -> Option<String> {
        let transaction = &books.chain[index];
        for (operator, change) in &transaction.wallet_changes {
            *self.wallets.entry(*operator).or_default() += *change;
        }
        let paid = books.withdrawals.paid_by.get(&index).copied();
        let (txid, taken) = (transaction.txid, -transaction.vault_change);
        let seat = |operator| books.rotated_to_at(operator, QuayHeight(u64::MAX));
        let (earned, why) = match transaction.kind {
            Kind::Payout(operator) => {
                let (amount, fees) = paid.unwrap_or_default();
                *self.owed.entry(seat(operator)).or_default() += signed(amount + fees);
                (Amount::ZERO, String::new())
            }
            ref kind @ (Kind::Take { operator, value, .. }
            | Kind::Redeem { operator, value, .. }) => {
                let owed = self.owed.entry(seat(operator)).or_default();
                let is_earned = *owed >= signed(value) && books.was_asked_for(kind);
                let deed = match kind {
                    Kind::Take { lot, .. } => format!("takes lot {lot}"),
                    _ => "redeems a lot".into(),
                };
                let why = format!(": operator {} {deed}, and is owed {owed}", operator.0);
                let earned = if is_earned { value } else { Amount::ZERO };
                *owed -= signed(earned);
                (earned, why)
            }
            Kind::EscapePayout => {
                // One that a reorg removed for good was never matched with its withdrawals.
                let outputs = transaction.outputs.iter();
                let asked = outputs.filter_map(|it| books.withdrawals.escrow_for(it));
                let is_orphan = paid.is_none() && books.chain.height_of(index).is_none();
                let asked = asked.filter(|_| is_orphan).sum();
                (paid.map_or(asked, |(amount, fees)| amount + fees), String::new())
            }
            _ => (Amount::ZERO, String::new()),
        };
        let lost = taken - signed(earned);
        if !lost.is_positive() {
            self.gained -= lost;
            return None;
        }
        self.lost += lost;
        Some(format!("{txid} takes {} units from the vault for no payout{why}", lost.to_sat()))
    }
}
