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
//! | `outlook` | says when each part of the capital comes back, and what holds up an exit |

mod journal;
mod outlook;
mod posting;

use anyhow::Context;
use bitcoin::Amount;
use books::{DAY_BLOCKS, Entry, Item, Line, Period, Statement, units};
use journal::Journal;
use outlook::Outlook;
pub(crate) use outlook::standing;
use params::KeelHeight;
use posting::{INCOME, Posting};
use quay_state::State;
use quay_state::bridge::{Hold, Operator, Tallied};
use tx_graph::OperatorId;

use crate::Policy;

/// The books start two weeks before the founding, which is time enough to have funded a key for it.
const BEFORE_FOUNDING_BLOCKS: u32 = 14 * DAY_BLOCKS;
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
        let start = founded_at.0.saturating_sub(BEFORE_FOUNDING_BLOCKS);
        Self { id, policy, founded_at, journal: Journal::new(keelchain, start) }
    }

    /// The books at Keelchain's tip. `state` is Quay's after block `quay_height`, and must be recent.
    pub async fn statement(
        &mut self,
        state: &State,
        quay_height: quay_state::QuayHeight,
    ) -> anyhow::Result<Statement> {
        let me = state.operators.get(&self.id).context("Quay has no row for this operator")?;
        let tip = self.journal.catch_up(state, self.id).await?;
        let (holdings, income) = (self.holdings(state, me), self.income(state, me));
        let (capital, profit) = (Line::sum(&holdings), Line::sum(&income));
        let mut funding = self.lines(&[Item::PaidIn, Item::PaidOut]);
        funding.push(Item::MovedOnQuay.line(capital - profit - Line::sum(&funding)));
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
            periods: self.periods(tip.height, profit, capital),
            turnover: self.lines(&[Item::Fronted, Item::Repaid]),
            entries: journal.postings().iter().rev().map(|it| entry(it, journal)).collect(),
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
        lines.push(Item::Balance.line(units(state.balance(&me.account))));
        lines
    }

    /// Its credit on Quay, brought forward over the blocks that Quay doesn't take as buried yet.
    fn owed(&self, state: &State) -> i64 {
        let unburied = self.journal.after(state.keelchain().buried.height.0);
        units(state.owed_to(self.id))
            + unburied.map(|it| it.credit() - it.get(Item::Repaid)).sum::<i64>()
    }

    fn income(&self, state: &State, me: &Operator) -> Vec<Line> {
        let tally = |what| units(state.tally(me.account, what));
        let frozen = state.receipts_of(self.id).filter(|(_, it)| it.hold == Some(Hold::Frozen));
        let frozen: Amount = frozen.map(|(_, it)| it.credit).sum();
        let mut lines = self.lines(&INCOME);
        lines.insert(1, Item::Bounties.line(tally(Tallied::Bounties)));
        lines.push(Item::BondLost.line(-tally(Tallied::BondLost)));
        lines.push(Item::CreditLost.line(-tally(Tallied::CreditForfeited) - units(frozen)));
        lines
    }

    fn periods(&self, tip: u32, profit: i64, capital: i64) -> Vec<Period> {
        let funded = self.journal.postings().first().map_or(tip, |it| it.block);
        let start = funded.max(self.founded_at.0);
        let age = tip.saturating_sub(start);
        let recent =
            PERIODS.into_iter().filter(|(_, blocks)| *blocks < age).map(|(label, blocks)| {
                let profit = self.journal.after(tip - blocks).map(Posting::profit).sum();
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
        vec![
            start,
            format!("A reorg may still change what was mined after block {buried}."),
            "Bounties, a lost bond and lost credit have no date, so only the longest period counts \
             them. What the owner's own requests to Quay cost counts as taken out."
                .to_owned(),
        ]
    }
}

fn entry(posting: &Posting, journal: &Journal) -> Entry {
    Entry {
        block: posting.block,
        time_s: journal.time_s(posting),
        txid: posting.txid,
        what: posting.what.to_owned(),
        wallet_units: posting.get(Item::Wallet),
        profit_units: posting.profit(),
        changes: posting.changes.iter().copied().filter(|it| it.1 != 0).collect(),
    }
}
