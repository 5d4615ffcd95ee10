//! A lender's books. Quay's state has all of them, so they outlast the lender's disk.

use std::collections::BTreeMap;

use books::{Due, Item, Line, Period, Statement, entries_on_quay, in_blocks, units};
use params::KeelHeight;
use quay_state::State;
use quay_state::bridge::{DepositStatus, Tallied};

use crate::Lender;

impl Lender {
    /// The books after Quay's block `height`. It visits every deposit.
    pub fn statement(&self, state: &State, height: quay_state::QuayHeight) -> Statement {
        let tally = |what| units(state.tally(self.account, what));
        let (mut waiting, tip) = (self.waiting(state), state.keelchain().tip);
        let missing = waiting.remove(&None).unwrap_or_default();
        let holdings = vec![
            Item::Balance.line(units(state.balance(&self.account))),
            Item::Lent.line(waiting.values().sum()),
        ];
        let income = vec![
            Item::Earned.line(tally(Tallied::Minted) - tally(Tallied::AdvancesRepaid)),
            Item::OfferFees.line(-tally(Tallied::OfferFees)),
            Item::RequestFees.line(-tally(Tallied::RequestFees)),
            Item::Missing.line(-missing),
            Item::WrittenOff.line(-tally(Tallied::WrittenOff)),
        ];
        let (capital, profit) = (Line::sum(&holdings), Line::sum(&income));
        let firsts = [Tallied::OfferFees, Tallied::Advanced].into_iter();
        let start =
            firsts.filter_map(|it| Some(state.tallies.get(&(self.account, it))?.since)).min();
        let period = |start: KeelHeight| {
            Period::new(format!("Since block {start}"), tip.height.since(start), profit, capital)
        };
        Statement {
            title: "Lender".to_owned(),
            standing: if self.position(state).is_sound() { "lending" } else { "not lending" }
                .into(),
            account: state.address_of(self.account).to_string(),
            block: tip.height.0,
            block_hash: tip.hash,
            quay_height: height.0,
            funding: vec![Item::MovedOnQuay.line(capital - profit)],
            unexplained: Vec::new(),
            turnover: vec![
                Item::Advanced.line(tally(Tallied::Advanced)),
                Item::Minted.line(tally(Tallied::Minted)),
            ],
            periods: Vec::from_iter(start.map(period)),
            due: waiting.into_iter().filter_map(|(at, paid)| Some(due(state, at?, paid))).collect(),
            exit: vec![
                "Nothing holds it. `ferryd lender send` takes coins out at any time, and mints \
                 arrive whether or not its node runs."
                    .to_owned(),
            ],
            entries: entries_on_quay(state, self.account),
            warnings: Vec::new(),
            notes: vec![
                "The books cover this account's whole history. A fee counts once its deposit is \
                 minted, and a deposit that a reorg took counts as lost until it is mined again."
                    .to_owned(),
            ],
            holdings,
            income,
        }
    }

    /// What it paid for the mints that are to come, by the block of the Sweep that brings each. One
    /// that is not mined yet is expected in the next block, and a deposit that a reorg took has none.
    fn waiting(&self, state: &State) -> BTreeMap<Option<KeelHeight>, i64> {
        let mut waiting = BTreeMap::new();
        let deposits = state.deposits.iter().filter(|it| it.1.status == DepositStatus::Waiting);
        for (outpoint, deposit) in deposits {
            if let Some(advance) = deposit.advance.filter(|it| it.lender == self.account) {
                let swept = state.spender(outpoint).map_or(state.tip() + 1u32, |it| it.height);
                *waiting.entry(deposit.mined.map(|_| swept)).or_default() += units(advance.paid);
            }
        }
        waiting
    }
}

fn due(state: &State, swept: KeelHeight, units: i64) -> Due {
    let buried = swept + (state.params().burial_blocks - 1);
    Due {
        what: format!("Advances swept in block {swept}"),
        units,
        block: Some(buried.0),
        when: format!("To the account {}, with their fees.", in_blocks(buried.since(state.tip()))),
    }
}
