//! What the books say at one moment. Every amount is in units, and a cost is negative.

use std::collections::BTreeMap;

use bitcoin::{Amount, BlockHash, Txid};
use serde::{Deserialize, Serialize};

/// A day of ten-minute blocks.
pub const DAY_BLOCKS: u32 = 144;
const LATEST_ENTRIES: usize = 20;
const YEAR_BLOCKS: u32 = 365 * DAY_BLOCKS;

/// The books of one key, after one block of each ledger.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Statement {
    /// Whose they are, such as "Operator 3".
    pub title: String,
    /// Such as "sitting".
    pub standing: String,
    /// Its account on Quay, as a wallet takes it.
    pub account: String,
    /// The Keelchain block that they are made up to.
    pub block: u32,
    /// That block's hash.
    pub block_hash: BlockHash,
    /// The Quay block that they are made up to.
    pub quay_height: u64,
    /// Where its capital is. The sum is all that it has.
    pub holdings: Vec<Line>,
    /// What it has earned and paid. The sum is its profit.
    pub income: Vec<Line>,
    /// What its owner has put in and taken out.
    pub funding: Vec<Line>,
    /// What it has gained or lost that the ledgers don't explain, if anything. With the profit and
    /// the funding, this adds up to the capital.
    #[serde(default)]
    pub unexplained: Vec<Line>,
    /// What it has paid for others, and has had back.
    pub turnover: Vec<Line>,
    /// The return on capital, over the shortest period first.
    pub periods: Vec<Period>,
    /// Each part of the capital that can't be spent now.
    pub due: Vec<Due>,
    /// What stands between it and having all of its coins.
    pub exit: Vec<String>,
    /// Its transactions, newest first. Only an export has more than the latest.
    pub entries: Vec<Entry>,
    /// Where the books start, and what they leave out.
    pub notes: Vec<String>,
    /// What is wrong with the node, for which the figures may be old.
    #[serde(default)]
    pub warnings: Vec<String>,
}

/// One figure.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Line {
    /// Its name for programs.
    pub item: Item,
    /// Its name for people.
    pub label: String,
    /// The amount.
    pub units: i64,
}

/// Declares [`Item`] from lines of the form `Variant = "label",`.
macro_rules! items {
    ($($name:ident = $label:literal,)*) => {
        /// What a figure counts.
        #[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
        #[serde(rename_all = "snake_case")]
        pub enum Item {
            $(#[doc = $label] $name,)*
        }

        impl Item {
            /// Its line in a statement.
            pub fn line(self, units: i64) -> Line {
                let label = match self { $(Self::$name => $label,)* };
                Line { item: self, label: label.to_owned(), units }
            }
        }
    };
}

items! {
    Wallet = "In the wallet",
    Owed = "Fronted and not yet repaid",
    Staked = "Staked on open claims",
    StakeOutputs = "Set aside for future stakes",
    Receipts = "Dust in receipts",
    Bond = "Bond",
    Balance = "In the account on Quay",
    Lent = "Advanced and not yet minted",

    Earned = "Fees earned",
    Bounties = "Bounties for reporting false claims",
    PayoutFees = "Miners' fees for Payouts",
    ClaimFees = "Miners' fees for claims",
    WalletFees = "Miners' fees for the wallet's own payments",
    BumpFees = "Bumping Challenges and Vetoes",
    Upkeep = "The bridge's upkeep",
    StakeShares = "Escapes' stakes: repaid by others, less repaid to them",
    StakesLost = "Stakes lost",
    BondLost = "Bond lost",
    CreditLost = "Credit forfeited or frozen",
    OfferFees = "Quay's fees for offers",
    RequestFees = "Fees for its owner's requests to Quay",
    Missing = "Advances on deposits that a reorg took",
    WrittenOff = "Advances written off",

    PaidIn = "Paid in on Keelchain",
    PaidOut = "Taken out on Keelchain",
    MovedOnQuay = "Paid in on Quay, less taken out",

    Unexplained = "Neither ledger says what this was",

    Fronted = "Paid to users",
    Repaid = "Repaid out of the vault",
    Cashed = "Repaid on Quay, or passed to another key",
    Advanced = "Advanced to depositors",
    Minted = "Minted for those advances",
}

impl Item {
    /// Whether it counts towards the profit.
    pub fn is_income(self) -> bool {
        (Self::Earned..=Self::WrittenOff).contains(&self)
    }
}

/// The profit of some recent blocks.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Period {
    /// Such as "Last day".
    pub label: String,
    /// How long it is.
    pub blocks: u32,
    /// What it earned, less what it paid.
    pub profit_units: i64,
    /// A year of such periods, as a share of today's capital, if there is any.
    pub yearly_percent: Option<f64>,
}

impl Period {
    /// Works out the return.
    pub fn new(label: String, blocks: u32, profit_units: i64, capital_units: i64) -> Self {
        let years = f64::from(blocks) / f64::from(YEAR_BLOCKS);
        let percent = 100.0 * profit_units as f64 / capital_units as f64 / years;
        let yearly_percent = (blocks > 0 && capital_units > 0).then_some(percent);
        Self { label, blocks, profit_units, yearly_percent }
    }
}

/// A part of the capital, and when it comes back.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Due {
    /// Which part.
    pub what: String,
    /// How much.
    pub units: i64,
    /// The Keelchain block at which it is expected, if that can be told.
    pub block: Option<u32>,
    /// The same in words, with what it depends on.
    pub when: String,
}

/// A Keelchain transaction, or a change on Quay.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entry {
    /// Where it is mined, or the newest Keelchain block that Quay had seen.
    pub block: u32,
    /// The time in that block's header, or else Quay's, in seconds of Unix time.
    pub time_s: u32,
    /// Its id, if it is on Keelchain.
    pub txid: Option<Txid>,
    /// Such as "Payout".
    pub what: String,
    /// What it added to the wallet.
    pub wallet_units: i64,
    /// What it added to the profit.
    pub profit_units: i64,
    /// What it added to each item.
    pub changes: BTreeMap<Item, i64>,
}

impl Entry {
    /// Adds up `parts` by item.
    pub fn new(
        (block, time_s): (u32, u32),
        txid: Option<Txid>,
        what: &str,
        parts: impl IntoIterator<Item = (Item, i64)>,
    ) -> Self {
        let mut changes = BTreeMap::<Item, i64>::new();
        parts.into_iter().for_each(|(item, units)| *changes.entry(item).or_default() += units);
        changes.retain(|_, units| *units != 0);
        let wallet_units = changes.get(&Item::Wallet).copied().unwrap_or(0);
        let profit_units = changes.iter().filter(|it| it.0.is_income()).map(|it| it.1).sum();
        Self { block, time_s, txid, what: what.to_owned(), wallet_units, profit_units, changes }
    }

    /// The day of its block in UTC, such as 2027-01-31.
    pub fn date(&self) -> String {
        let since_1970 = time::Duration::seconds(self.time_s.into());
        (time::OffsetDateTime::UNIX_EPOCH + since_1970).date().to_string()
    }
}

impl Statement {
    /// The same with only the latest of its entries.
    pub fn abridged(mut self) -> Self {
        self.entries.truncate(LATEST_ENTRIES);
        self
    }

    pub(crate) fn lines(&self) -> impl Iterator<Item = &Line> {
        [&self.holdings, &self.income, &self.funding, &self.unexplained, &self.turnover]
            .into_iter()
            .flatten()
    }

    /// All that it has.
    pub fn capital(&self) -> i64 {
        Line::sum(&self.holdings)
    }

    /// What it has earned, less what it has paid and lost.
    pub fn profit(&self) -> i64 {
        Line::sum(&self.income)
    }

    /// One figure, which is zero if the statement has no such line.
    pub fn get(&self, item: Item) -> i64 {
        self.lines().find(|line| line.item == item).map_or(0, |line| line.units)
    }
}

impl Line {
    /// What they add up to.
    pub fn sum(lines: &[Self]) -> i64 {
        lines.iter().map(|line| line.units).sum()
    }
}

/// An amount as the books count it.
pub fn units(amount: Amount) -> i64 {
    amount.min(Amount::MAX_MONEY).to_sat().cast_signed()
}
