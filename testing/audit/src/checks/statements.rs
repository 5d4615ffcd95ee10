//! Checks operators' and lenders' statements of their own books against the record.
//!
//! The audit works its side out differently. It takes what a Payout fronted and earned from the
//! withdrawals that users asked for, and each miner's fee from all of the transaction's inputs.

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::path::Path;

use anyhow::Context as _;
use bitcoin::{Amount, BlockHash, OutPoint, SignedAmount, consensus, transaction::Version};
use params::DUST_VALUE;
use quay_state::{AccountAddress, AccountId, QuayHeight};
use serde::Deserialize;
use tx_graph::{Claimant, OperatorId, RosterAnnouncement};

use crate::books::Books;
use crate::chain::{Kind, Output, Role, ScriptIndex, TransactionIndex};
use crate::findings::TEXTS_MAX;
use crate::record::{self, Entry, STATEMENTS_FILE};
use crate::units::signed;

/// Amounts by the name of their line. One that is absent is zero.
type Figures = BTreeMap<String, i64>;

const WORTH_ON_QUAY: (&str, [&str; 3]) = ("owed + balance + bond", ["owed", "balance", "bond"]);

#[derive(Deserialize)]
struct Statement {
    title: String,
    account: String,
    block: u32,
    block_hash: BlockHash,
    quay_height: u64,
    holdings: Vec<Line>,
    income: Vec<Line>,
    funding: Vec<Line>,
    turnover: Vec<Line>,
}

#[derive(Deserialize)]
struct Line {
    item: String,
    units: i64,
}

/// What came of checking the statements.
#[derive(Default)]
pub struct Statements {
    /// How many were compared. One that was made on a branch that Keelchain lost is not.
    pub checked: usize,
    /// The accounts with such a statement from after the drain.
    pub closed: BTreeSet<AccountId>,
    /// How many differed, and the first few differences.
    pub wrong: (usize, Vec<String>),
}

impl Statements {
    pub fn check(folder: &Path, books: &Books) -> anyhow::Result<Self> {
        let (mut result, file) = (Self::default(), folder.join(STATEMENTS_FILE));
        if !file.exists() {
            return Ok(result);
        }
        let flows = Flows::read(folder, books)?;
        for line in std::fs::read_to_string(file)?.lines() {
            let (asked_ms, statement): (u64, Statement) =
                serde_json::from_str(line).context("a statement is malformed")?;
            let block = books.chain.block(&statement.block_hash);
            if block.is_none() || block != books.chain.at(statement.block) {
                continue;
            }
            let account = statement.account.parse::<AccountAddress>()?;
            let account = account.on(&books.founding.network)?;
            let differences = flows.compare(&statement, account)?;
            result.checked += 1;
            result.closed.extend((asked_ms >= books.notes.end_ms).then_some(account));
            result.wrong.0 += usize::from(!differences.is_empty());
            result.wrong.1.extend(differences);
            result.wrong.1.truncate(TEXTS_MAX);
        }
        Ok(result)
    }
}

/// What each transaction of the final chain did to each operator.
struct Flows<'a> {
    books: &'a Books<'a>,
    stake_outputs: BTreeMap<ScriptIndex, OperatorId>,
    /// Quay's stake outputs, and the announcement script that roster announcements pay.
    commons: HashSet<ScriptIndex>,
    flows: BTreeMap<OperatorId, Vec<(u32, &'static str, SignedAmount)>>,
    /// The deposits that operators paid to their own accounts.
    migration_fees: BTreeMap<OutPoint, OperatorId>,
}

impl<'a> Flows<'a> {
    fn read(folder: &Path, books: &'a Books<'a>) -> anyhow::Result<Self> {
        let (chain, latest) = (books.chain, books.notes.latest.context()?);
        let stake_output = |id| chain.script(latest.stake_script(Claimant::Operator(id)).ok()?);
        let stake_outputs =
            books.seats.keys().filter_map(|id| Some((stake_output(*id)?, *id))).collect();
        let announcement_script = RosterAnnouncement::announcement_script(&books.founding.context);
        let quays = books.notes.contexts.values().flat_map(|it| it.stake_script(Claimant::Quay));
        let commons =
            quays.chain([&*announcement_script]).filter_map(|it| chain.script(it)).collect();
        let mut flows = Self {
            books,
            stake_outputs,
            commons,
            flows: BTreeMap::new(),
            migration_fees: BTreeMap::new(),
        };
        for entry in record::entries(folder)? {
            let Entry::KeelchainBlock(entry) = entry? else { continue };
            let block: bitcoin::Block = consensus::deserialize(&entry.block)?;
            for transaction in block.txdata.iter().filter(|_| entry.disconnected_ms.is_none()) {
                let Some(index) = chain.find(&transaction.compute_txid()) else { continue };
                let inputs = transaction.input.iter().map(|it| it.previous_output);
                let inputs = inputs.filter_map(|it| Some((it, chain.output(&it)?)));
                flows.enter(entry.height, (index, transaction.version), &Vec::from_iter(inputs));
            }
        }
        Ok(flows)
    }

    fn owner(&self, (at, output): &(OutPoint, Output)) -> Option<(OperatorId, &'static str)> {
        let chain = self.books.chain;
        match output.role {
            Role::Wallet(id) => Some((id, "wallet")),
            Role::Receipt(id) => Some((id, "receipts")),
            Role::TakeConnector => match chain[chain.find(&at.txid)?].kind {
                Kind::Claim(tag) if let Claimant::Operator(id) = tag.claimant => {
                    Some((id, "staked"))
                }
                _ => None,
            },
            _ => Some((*self.stake_outputs.get(&output.script)?, "stake_outputs")),
        }
    }

    fn enter(
        &mut self,
        height: u32,
        (index, version): (TransactionIndex, Version),
        inputs: &[(OutPoint, Output)],
    ) {
        let transaction = &self.books.chain[index];
        let outpoints = (0..).map(|vout| OutPoint::new(transaction.txid, vout));
        let outputs = Vec::from_iter(outpoints.zip(transaction.outputs.iter().copied()));
        let spent = inputs.iter().map(|it| (it, -signed(it.1.value)));
        let moves = spent.chain(outputs.iter().map(|it| (it, signed(it.1.value))));
        let mut changes = BTreeMap::<_, Vec<_>>::new();
        for (output, change) in moves {
            self.owner(output)
                .inspect(|(id, it)| changes.entry(*id).or_default().push((*it, change)));
        }
        for (id, mut changes) in changes {
            let net = changes.iter().map(|it| it.1).sum();
            let refunded = sum(inputs, |it| self.migration_fees.get(&it.0) == Some(&id));
            if matches!(transaction.kind, Kind::Take { operator, .. } if operator == id)
                || inputs.iter().any(|it| self.owner(it).is_some_and(|it| it.0 == id))
            {
                changes.extend(self.explain((id, net), (index, version), inputs, &outputs));
                changes.push(("upkeep", refunded));
                for (at, _) in &outputs {
                    if self.is_own_deposit(id, at) && !matches!(transaction.kind, Kind::Payout(_)) {
                        self.migration_fees.insert(*at, id);
                    }
                }
            } else {
                changes.push((if refunded.is_positive() { "upkeep" } else { "paid_in" }, net));
            }
            let flows = changes.into_iter().map(|(item, change)| (height, item, change));
            self.flows.entry(id).or_default().extend(flows);
        }
    }

    fn is_own_deposit(&self, id: OperatorId, at: &OutPoint) -> bool {
        let payee = self.books.chain.deposit(at).map(|(terms, _)| AccountId(terms.account));
        payee == Some(self.books.seats[&id].account)
    }

    /// Where the coins went in a transaction of operator `id`'s, whose outputs gained `net` by it.
    fn explain(
        &self,
        (id, net): (OperatorId, SignedAmount),
        (index, version): (TransactionIndex, Version),
        inputs: &[(OutPoint, Output)],
        outputs: &[(OutPoint, Output)],
    ) -> Vec<(&'static str, SignedAmount)> {
        let (books, kind) = (self.books, &self.books.chain[index].kind);
        let is_own = |it: &_| self.owner(it).is_some_and(|it| it.0 == id);
        let spends = |what| inputs.iter().any(|it| self.owner(it) == Some((id, what)));
        let is_upkeep = |(at, output): &(OutPoint, Output)| {
            self.commons.contains(&output.script) || self.is_own_deposit(id, at)
        };
        // Batons, Release connectors and anchors belong to nobody, so what goes into them is spent
        // as a fee is. A Payout tells the batons' part from the miner's.
        let is_fitting = |it: &(OutPoint, Output)| {
            matches!(it.1.role, Role::Baton | Role::Fitting)
                && self.owner(it).is_none()
                && !is_upkeep(it)
        };
        let cost = sum(outputs, |it| !is_fitting(it)) - sum(inputs, |it| !is_fitting(it));
        if matches!(kind, Kind::Payout(by) if *by == id) {
            let (paid, fees) = books.withdrawals.paid_by.get(&index).copied().unwrap_or_default();
            let (paid, fees) = (signed(paid), signed(fees));
            let to_itself = net + paid - cost;
            let miners = sum(outputs, |_| true) - sum(inputs, |_| true);
            return vec![
                ("fronted", paid),
                ("earned", fees),
                ("payout_fees", miners),
                ("upkeep", cost - miners),
                ("paid_in", to_itself),
            ];
        }
        let upkeep = sum(outputs, is_upkeep);
        let sent = sum(outputs, |it| !is_own(it) && !is_fitting(it)) - upkeep;
        let repaid = match kind {
            Kind::Take { value, .. } | Kind::Redeem { value, .. } => *value,
            _ => Amount::ZERO,
        };
        // A Branch's anchor is dust that pays its operator's wallet, and a Release's child is v3.
        let is_child = matches!(outputs, [change] if is_own(change))
            && (version == Version(3) || inputs[0].1.value == DUST_VALUE);
        let fee = match () {
            () if spends("staked") && sum(outputs, |it| !is_fitting(it)).to_sat() == 0 => {
                "stakes_lost"
            }
            () if repaid > Amount::ZERO => "claim_fees",
            () if spends("staked") || spends("receipts") || spends("stake_outputs") => "claim_fees",
            () if inputs.iter().all(is_own) && is_child => "claim_fees",
            () if inputs.iter().all(is_own) => "wallet_fees",
            () => "bump_fees",
        };
        vec![(fee, cost), ("upkeep", -upkeep), ("paid_out", -sent), ("repaid", signed(repaid))]
    }

    /// Each figure that differs.
    fn compare(&self, statement: &Statement, account: AccountId) -> anyhow::Result<Vec<String>> {
        let Statement { title, block, holdings, income, funding, turnover, .. } = statement;
        let lines = [holdings, income, funding, turnover].into_iter().flatten();
        let mut said: Figures = lines.map(|line| (line.item.clone(), line.units)).collect();
        let total = |lines: &[Line]| lines.iter().map(|line| line.units).sum::<i64>();
        // What the owner moved on Quay is whatever the other figures leave over.
        said.remove("moved_on_quay");
        said.insert(
            "capital unaccounted for".into(),
            total(holdings) - total(income) - total(funding),
        );
        let at = QuayHeight(statement.quay_height);
        let buried = self.books.page(at)?.buried;
        let mut found = match self.books.seats.iter().find(|(_, seat)| seat.account == account) {
            Some((id, _)) => self.of_operator(*id, (buried, *block, at), &mut said),
            None => self.of_lender(account, at, &mut said),
        };
        let gains = self.books.gains.iter().filter(|it| it.account == account && it.at <= at);
        gains.for_each(|gain| add(&mut found, gain.item, gain.amount));
        let differ = |item: &String| {
            let [said, found] = [&said, &found].map(|it| it.get(item).copied().unwrap_or(0));
            (said != found).then(|| {
                format!("{title} shows {said} units as `{item}` at block {block}, and the record {found}")
            })
        };
        Ok(BTreeSet::from_iter(said.keys().chain(found.keys()))
            .into_iter()
            .filter_map(differ)
            .collect())
    }

    /// The audit doesn't know when Quay pays credit as a balance, so it compares their sum.
    fn of_operator(
        &self,
        id: OperatorId,
        (buried, block, at): (u32, u32, QuayHeight),
        said: &mut Figures,
    ) -> Figures {
        let (books, mut found) = (self.books, Figures::new());
        let holding = books.accounts.at(&books.seats[&id].account, at);
        let mut worth = holding.balance + holding.due + signed(books.seats[&id].bond_at(at));
        for &(height, item, change) in self.flows.get(&id).into_iter().flatten() {
            match item {
                _ if height > block => continue,
                "fronted" | "earned" if height > buried => worth += change,
                "repaid" if height > buried => worth -= change,
                _ => {}
            }
            add(&mut found, item, change);
        }
        let fees = self.migration_fees.iter().filter(|(_, payer)| **payer == id);
        for mint in fees.filter_map(|(fee, _)| books.mints.get(fee)).filter(|it| it.at <= at) {
            add(&mut found, "upkeep", signed(mint.amount));
        }
        // The sum below leaves out how much credit was cashed.
        said.remove("cashed");
        let said_worth =
            take_sum(said, &WORTH_ON_QUAY.1) - take_sum(said, &["credit_lost", "stake_shares"]);
        // Nor does it know which of a seat's keys has the credit.
        let has_rotated = |other: &OperatorId| *other != books.rotated_to_at(*other, at);
        if !books
            .seats
            .keys()
            .any(|it| has_rotated(it) && [*it, books.rotated_to_at(*it, at)].contains(&id))
        {
            said.insert(WORTH_ON_QUAY.0.into(), said_worth);
            add(&mut found, WORTH_ON_QUAY.0, worth);
        }
        found
    }

    /// An advance that isn't repaid is lost only once its deposit is off the final chain for good.
    fn of_lender(&self, account: AccountId, at: QuayHeight, said: &mut Figures) -> Figures {
        let (books, mut found) = (self.books, Figures::new());
        add(&mut found, "balance", books.accounts.at(&account, at).balance);
        let own = books.advances.iter().filter(|(_, it)| it.lender == account && it.at <= at);
        let tip = books.pages[at.0 as usize].tip;
        for (deposit, advance) in own {
            let paid = signed(advance.paid_by(at));
            add(&mut found, "advanced", paid);
            let mined = books.chain.find(&deposit.txid).zip(books.chain.block(&tip));
            let is_mined =
                mined.is_some_and(|(it, tip)| books.chain.height_under(tip, it).is_some());
            let is_refunded = books.chain.spend_of(deposit).is_some_and(|(by, height)| {
                matches!(books.chain[by].kind, Kind::Refund)
                    && height <= books.pages[at.0 as usize].buried
            });
            match books.mints.get(deposit).filter(|mint| mint.at <= at) {
                Some(mint) => {
                    add(&mut found, "minted", signed(mint.amount));
                    add(&mut found, "earned", signed(mint.amount) - paid);
                }
                None if is_mined && !is_refunded => add(&mut found, "lent", paid),
                None => add(&mut found, "missing + written_off", -paid),
            }
        }
        let lost = take_sum(said, &["missing", "written_off"]);
        said.insert("missing + written_off".into(), lost);
        found
    }
}

fn sum(
    outputs: &[(OutPoint, Output)],
    counts: impl Fn(&(OutPoint, Output)) -> bool,
) -> SignedAmount {
    outputs.iter().filter(|it| counts(it)).map(|it| signed(it.1.value)).sum()
}

fn add(figures: &mut Figures, item: &str, amount: SignedAmount) {
    *figures.entry(item.to_owned()).or_default() += amount.to_sat();
}

fn take_sum(figures: &mut Figures, items: &[&str]) -> i64 {
    items.iter().filter_map(|item| figures.remove(*item)).sum()
}
