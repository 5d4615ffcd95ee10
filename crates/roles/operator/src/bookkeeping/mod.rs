//! An operator's books, worked out from the two ledgers when somebody asks for them.
//!
//! Keelchain has every transaction of its key, and each Payout states its own credit. Quay's state
//! has the rest. So nothing is stored, nothing is done between two statements, and a node with an
//! empty disk has the same books as ever. See `journal/books.md`.
//!
//! | module | does |
//! | --- | --- |
//! | `journal` | reads the key's transactions from Keelchain |
//! | `posting` | says what one transaction did to the books |
//! | `last_output` | tells a Payout's change from a withdrawal |
//! | `outlook` | says when each part of the capital comes back, and what holds up an exit |

mod journal;
mod last_output;
mod outlook;
mod posting;

use std::{cmp::Reverse, collections::BTreeMap};

use anyhow::Context;
use bitcoin::Amount;
use books::{DAY_BLOCKS, Entry, Item, Line, Period, Statement, entries_on_quay, units};
use journal::Journal;
use last_output::BatchSizes;
use outlook::Outlook;
pub(crate) use outlook::standing;
use params::KeelHeight;
use quay_state::State;
use quay_state::bridge::{Hold, Operator, Receipt, Tallied};
use tx_graph::{Coin, OperatorId};

use crate::Policy;

/// The gains and losses that show on Keelchain.
const INCOME: [Item; 7] = [
    Item::Earned,
    Item::PayoutFees,
    Item::ClaimFees,
    Item::WalletFees,
    Item::BumpFees,
    Item::Upkeep,
    Item::StakesLost,
];
const PERIODS: [(&str, u32); 2] = [("Last day", DAY_BLOCKS), ("Last 30 days", 30 * DAY_BLOCKS)];

/// Makes an operator's statements. It remembers the blocks that it has read, and reads only new ones.
pub struct Bookkeeper {
    id: OperatorId,
    policy: Policy,
    founded_at: KeelHeight,
    journal: Journal,
}

impl Bookkeeper {
    /// For operator `id` of a bridge that was founded at that Keelchain block.
    pub fn new(
        id: OperatorId,
        policy: Policy,
        founded_at: KeelHeight,
        keelchain: keel_client::Client,
    ) -> Self {
        Self { id, policy, founded_at, journal: Journal::new(keelchain, founded_at) }
    }

    /// The books at Keelchain's tip. `state` is Quay's after block `quay_height`, and must be recent.
    pub async fn statement(
        &mut self,
        state: &State,
        quay_height: quay_state::QuayHeight,
    ) -> anyhow::Result<Statement> {
        let me = state.operators.get(&self.id).context("Quay has no row for this operator")?;
        let tip = self.journal.catch_up(state, self.id).await?;
        let credited = state.tallies.get(&(me.account, Tallied::Credited));
        let tallied_from = credited.map_or(state.keelchain().buried.height + 1u32, |it| it.since);
        self.journal.read_last_outputs(&BatchSizes::new(state, tallied_from));
        let odd_credit = self.odd_credit(state, me, tallied_from);
        let unexplained = self.journal.total(Item::Unexplained) + odd_credit;
        let (holdings, income) = (self.holdings(state, me), self.income(state, me));
        let (capital, profit) = (Line::sum(&holdings), Line::sum(&income));
        let mut funding = self.lines(&[Item::PaidIn, Item::PaidOut]);
        // Every other change of its balance and bond is a transfer, a deposit or a withdrawal.
        funding.push(Item::MovedOnQuay.line(capital - profit - unexplained - Line::sum(&funding)));
        // Credit has no other way to go.
        let cashed = self.journal.total(Item::Owed) + odd_credit
            - self.credit_lost(state, me)
            - units(state.tally(me.account, Tallied::StakesCharged))
            - self.owed(state);
        let mut turnover = self.lines(&[Item::Fronted, Item::Repaid]);
        turnover.push(Item::Cashed.line(cashed));
        let entries = self.entries(state, me);
        let (id, policy, journal) = (self.id, &self.policy, &self.journal);
        let outlook = Outlook { id, me, policy, state, journal, tip: tip.height };
        Ok(Statement {
            title: format!("Operator {id}"),
            standing: standing(me),
            account: state.address_of(me.account).to_string(),
            block: tip.height,
            block_hash: tip.hash,
            quay_height: quay_height.0,
            due: outlook.due(self.owed(state)),
            exit: outlook.exit(),
            periods: self.periods(tip.height, &entries, (profit, capital)),
            unexplained: Vec::from_iter(
                (unexplained != 0).then(|| Item::Unexplained.line(unexplained)),
            ),
            turnover,
            entries,
            notes: self.notes(state),
            warnings: Vec::new(),
            holdings,
            income,
            funding,
        })
    }

    fn lines(&self, items: &[Item]) -> Vec<Line> {
        items.iter().map(|item| item.line(self.journal.total(*item))).collect()
    }

    fn holdings(&self, state: &State, me: &Operator) -> Vec<Line> {
        let mut lines =
            self.lines(&[Item::Wallet, Item::Staked, Item::StakeOutputs, Item::Receipts]);
        lines.insert(1, Item::Owed.line(self.owed(state)));
        lines.push(Item::Bond.line(units(me.bond)));
        lines.push(Item::Balance.line(units(state.operator_account(self.id).balance)));
        lines
    }

    /// Its credit on Quay, brought forward over the blocks that Quay doesn't take as buried yet.
    fn owed(&self, state: &State) -> i64 {
        let unburied = self.journal.after(state.keelchain().buried.height.0);
        units(state.owed_to(self.id)) + unburied.map(|it| it.get(Item::Owed)).sum::<i64>()
    }

    /// What Quay has credited it, less what its buried Payouts state. They differ if Quay never
    /// approved one, or if a deep reorg has moved one.
    fn odd_credit(&self, state: &State, me: &Operator, tallied_from: KeelHeight) -> i64 {
        let tallied = self.journal.after(tallied_from.0.saturating_sub(1));
        let buried = tallied.take_while(|it| it.block <= state.keelchain().buried.height.0);
        units(state.tally(me.account, Tallied::Credited))
            - buried.map(|it| it.credit()).sum::<i64>()
    }

    fn frozen<'a>(&self, state: &'a State) -> impl Iterator<Item = (Coin, &'a Receipt)> + use<'a> {
        state.receipts_of(self.id).filter(|(_, it)| it.hold == Some(Hold::Frozen))
    }

    fn credit_lost(&self, state: &State, me: &Operator) -> i64 {
        let frozen: Amount = self.frozen(state).map(|(_, it)| it.credit).sum();
        units(state.tally(me.account, Tallied::CreditForfeited)) + units(frozen)
    }

    /// Both ledgers' entries, newest first.
    fn entries(&self, state: &State, me: &Operator) -> Vec<Entry> {
        let frozen = self.frozen(state).map(|(coin, it)| (coin.outpoint.txid, units(it.credit)));
        let (frozen, mut entries) =
            (BTreeMap::from_iter(frozen), entries_on_quay(state, me.account));
        entries.extend(self.journal.postings().iter().rev().map(|it| {
            let lost = frozen.get(&it.txid).map_or(0, |credit| -credit);
            let parts =
                it.changes.iter().copied().chain([(Item::Owed, lost), (Item::CreditLost, lost)]);
            Entry::new((it.block, self.journal.time_s(it)), Some(it.txid), it.what, parts)
        }));
        entries.sort_by_key(|it| Reverse(it.block));
        entries
    }

    fn income(&self, state: &State, me: &Operator) -> Vec<Line> {
        let tally = |what| units(state.tally(me.account, what));
        let mut lines = self.lines(&INCOME);
        lines.insert(1, Item::Bounties.line(tally(Tallied::Bounties)));
        lines.push(
            Item::StakeShares.line(tally(Tallied::StakesRepaid) - tally(Tallied::StakesCharged)),
        );
        lines.push(Item::BondLost.line(-tally(Tallied::BondLost)));
        lines.push(Item::CreditLost.line(-self.credit_lost(state, me)));
        lines.push(Item::RequestFees.line(-tally(Tallied::RequestFees)));
        lines
    }

    fn has_paid_on_earlier_bridge(&self) -> bool {
        self.journal.postings().iter().any(|it| it.block <= self.founded_at.0 && it.credit() > 0)
    }

    fn periods(&self, tip: u32, entries: &[Entry], (profit, capital): (i64, i64)) -> Vec<Period> {
        let funded = self.journal.postings().first().map_or(tip, |it| it.block);
        let start =
            if self.has_paid_on_earlier_bridge() { funded } else { funded.max(self.founded_at.0) };
        let age = tip.saturating_sub(start);
        let recent =
            PERIODS.into_iter().filter(|(_, blocks)| *blocks < age).map(|(label, blocks)| {
                let recent = entries.iter().take_while(|it| it.block > tip - blocks);
                let profit = recent.map(|it| it.profit_units).sum();
                Period::new(label.to_owned(), blocks, profit, capital)
            });
        recent.chain([Period::new(format!("Since block {start}"), age, profit, capital)]).collect()
    }

    fn notes(&self, state: &State) -> Vec<String> {
        let start = match self.journal.start() {
            0 => "The books cover this key's whole history.".to_owned(),
            start => format!(
                "The books start after Keelchain block {start}, two weeks before the founding. \
                 Coins that this key had by then count only from when they are spent."
            ),
        };
        let buried = state.keelchain().buried.height;
        let mut notes =
            vec![start, format!("A reorg may still change what was mined after block {buried}.")];
        let (due, later) = state.owed_for_stakes(self.id);
        if due + later > Amount::ZERO {
            notes.push(format!(
                "Of its upkeep, {} is being repaid out of withdrawals' fees, and {} more will be once \
                 Quay has a use for those stake outputs.",
                params::coins(due),
                params::coins(later)
            ));
        }
        if self.has_paid_on_earlier_bridge() {
            notes.push(
                "This key served an earlier bridge. A bond or a bounty that it lost or won there \
                 counts as moved on Quay."
                    .to_owned(),
            );
        }
        notes
    }
}
