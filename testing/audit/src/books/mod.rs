//! The audit's own books: Quay's certified requests, replayed by a model that knows only money.
//!
//! It has no Sweep plans, batches, lanes or reservations. A fact tells it *when* Quay acted on a
//! Keelchain transaction; *what* that was worth comes from the transaction itself.

mod accounts;
mod advances;
mod committee;
mod facts;
mod held_locks;
mod invoices;
mod lag;
mod locks;
mod policies;
mod requests;
mod room;
mod rows;
mod seats;
mod tariff;
mod withdrawals;

use std::collections::{BTreeMap, HashMap, HashSet};
use std::path::Path;

use accounts::Accounts;
pub use accounts::Holding;
use anyhow::{Context as _, ensure};
use bitcoin::{Amount, FeeRate, OutPoint, SignedAmount};
use quay_proof::{Run, Succession};
use quay_state::{AccountId, Block, Digest, QuayHeight, RequestId};
use rayon::prelude::*;
pub use rows::{Advance, Landed, Part, Seat, Verdict, Withdrawals};
use tx_graph::OperatorId;

use self::{committee::Committee, held_locks::Locks, lag::Lag, policies::Policies, tariff::Tariff};
use crate::chain::{BlockIndex, Chain, Kind, TransactionIndex};
use crate::findings::{Promise, Violations};
use crate::record::{self, Entry};
use crate::{founding::Founding, notes::Notes, units::signed};

/// Signatures are checked on all cores, this many runs at a time.
const RUNS_AT_ONCE: usize = 256;

/// The books after one Quay block.
#[derive(Debug, Clone, Copy)]
pub struct Page {
    pub digest: Digest,
    /// The opening balances and bonds, plus all mints, less the bonds and fees that were burned.
    pub issued: SignedAmount,
    /// What Takes and escape payouts have since paid of that.
    pub redeemed: SignedAmount,
    /// The vault, going by the transactions that Quay has acted on.
    pub vault: SignedAmount,
    /// The newest Keelchain height that Quay takes as buried.
    pub buried: u32,
    /// Whether the newest facts were partial, so that Quay may have yet to act on a buried spend.
    pub has_partial_facts: bool,
    /// The newest Keelchain block that Quay has seen.
    pub tip: bitcoin::BlockHash,
}

#[derive(Debug, Clone, Copy)]
pub struct Mint {
    pub at: QuayHeight,
    pub amount: Amount,
    pub sweep: TransactionIndex,
}

/// A bond that was forfeited.
#[derive(Debug, Clone, Copy)]
pub struct Slashing {
    pub lot: u64,
    pub bond: Amount,
}

/// What an account won or lost on Quay alone, under its name in an operator's or a lender's books.
#[derive(Debug, Clone, Copy)]
pub struct Gain {
    pub at: QuayHeight,
    pub account: AccountId,
    pub item: &'static str,
    pub amount: SignedAmount,
}

pub struct Books<'a> {
    pub founding: &'a Founding,
    pub notes: &'a Notes,
    pub chain: &'a Chain,
    /// By Quay height.
    pub pages: Vec<Page>,
    pub accounts: Accounts,
    pub mints: HashMap<OutPoint, Mint>,
    pub advances: HashMap<OutPoint, Advance>,
    pub withdrawals: Withdrawals,
    pub locks: Locks,
    pub seats: BTreeMap<OperatorId, Seat>,
    pub slashings: BTreeMap<OperatorId, Slashing>,
    pub gains: Vec<Gain>,
    /// The accounts that have advanced a deposit.
    lenders: HashSet<AccountId>,
    /// The operators and lenders that have paid for a request.
    bookkeepers: BTreeMap<accounts::AccountIndex, AccountId>,
    pub requests: HashMap<RequestId, Landed>,
    pub succession: Succession,
    /// The coins that each operator had last reported, before this block.
    floats: BTreeMap<OperatorId, Amount>,
    committee: Committee,
    policies: Policies,
    /// The most credit that an operator had at any time when it asked for a lot.
    credit_shown: HashMap<(OperatorId, u64), SignedAmount>,
    /// The same for its Redeems, by the first receipt that each named.
    credit_redeemed: HashMap<(OperatorId, OutPoint), SignedAmount>,
    /// The page being written, and its height.
    page: Page,
    height: QuayHeight,
    tip: quay_state::bridge::KeelBlockId,
    fee_reports: Vec<FeeRate>,
    tariff: Tariff,
    lag: Lag,
    reporters: HashMap<OperatorId, AccountId>,
    /// What was advanced on each Keelchain block's deposits.
    advanced: HashMap<BlockIndex, Amount>,
    /// The Quay block whose facts first gave each transaction as buried.
    settled: HashMap<TransactionIndex, QuayHeight>,
    nonces: HashSet<(accounts::AccountIndex, u64)>,
    used_keys: HashSet<(accounts::AccountIndex, quay_state::PaymentKey)>,
    /// The codes of the invoices that were paid or closed, in lower case.
    settled_invoices: HashSet<String>,
}

impl<'a> Books<'a> {
    pub fn open(
        founding: &'a Founding,
        balances: Vec<(AccountId, Amount)>,
        notes: &'a Notes,
        chain: &'a Chain,
    ) -> Self {
        let mut accounts = Accounts::new(balances);
        notes.stakes_repaid.keys().for_each(|account| _ = accounts.index(*account));
        let bonds = founding.operators.values().map(|operator| operator.bond).sum();
        let seats = founding.operators.iter();
        let seats =
            seats.map(|(id, it)| (*id, Seat::new(it.account, QuayHeight::GENESIS, it.bond)));
        let page = Page {
            digest: founding.network.genesis_block().digest(),
            issued: accounts.opening_total() + signed(bonds),
            redeemed: SignedAmount::ZERO,
            vault: signed(founding.lots.values().map(|lot| lot.value).sum()),
            buried: founding.keelchain.buried.height.0,
            has_partial_facts: false,
            tip: founding.keelchain.tip.hash,
        };
        Self {
            founding,
            notes,
            chain,
            pages: vec![page],
            accounts,
            mints: HashMap::new(),
            floats: BTreeMap::new(),
            advances: HashMap::new(),
            withdrawals: Withdrawals::default(),
            locks: Locks::default(),
            seats: seats.collect(),
            slashings: BTreeMap::new(),
            gains: Vec::new(),
            lenders: HashSet::new(),
            bookkeepers: BTreeMap::new(),
            requests: HashMap::new(),
            succession: Succession::new(founding.network.clone()),
            committee: Committee::new(&founding.network.sequencers),
            policies: Policies::default(),
            credit_shown: HashMap::new(),
            credit_redeemed: HashMap::new(),
            page,
            height: QuayHeight::GENESIS,
            tip: founding.keelchain.tip,
            fee_reports: founding.keelchain.fee_reports.clone(),
            tariff: Tariff::default(),
            lag: Lag::default(),
            reporters: HashMap::new(),
            advanced: HashMap::new(),
            settled: HashMap::new(),
            nonces: HashSet::new(),
            used_keys: HashSet::new(),
            settled_invoices: HashSet::new(),
        }
    }

    /// Enters all of Quay's blocks, and closes the books.
    pub fn replay(&mut self, folder: &Path, found: &mut Violations) -> anyhow::Result<()> {
        let mut runs = Vec::new();
        for entry in record::entries(folder)? {
            if let Entry::QuayBlocks { run, .. } = entry? {
                runs.push(run);
            }
            if runs.len() == RUNS_AT_ONCE {
                self.enter_runs(std::mem::take(&mut runs), found)?;
            }
        }
        self.enter_runs(runs, found)?;
        ensure!(self.pages.len() > 1, "the record has no Quay block");
        self.accounts.close();
        self.nonces = HashSet::new();
        self.note_unsettled_payouts(found);
        Ok(())
    }

    /// The books after a block.
    pub fn page(&self, height: QuayHeight) -> anyhow::Result<&Page> {
        let page = self.pages.get(height.0 as usize);
        page.with_context(|| format!("the record names Quay block {height}, but doesn't hold it"))
    }

    /// The most that repaid stakes can have added to an account's balance, through any key of its seat.
    pub fn stakes_repaid_to(&self, account: Option<accounts::AccountIndex>) -> SignedAmount {
        let repaid = &self.notes.stakes_repaid;
        let seat = self
            .seats
            .iter()
            .find(|(_, it)| account.is_some() && self.accounts.find(&it.account) == account);
        let Some((id, _)) = seat else { return SignedAmount::ZERO };
        let newest = |id: &OperatorId| self.rotated_to_at(*id, QuayHeight(u64::MAX));
        let keys = self.seats.iter().filter(|(other, _)| newest(other) == newest(id));
        signed(keys.filter_map(|(_, seat)| repaid.get(&seat.account)).copied().sum())
    }

    /// Whether an operator asked Quay for a lot while its payouts were worth that much.
    pub fn is_backed(&self, operator: OperatorId, lot: u64, value: Amount) -> bool {
        self.credit_shown.get(&(operator, lot)).is_some_and(|credit| *credit >= signed(value))
            && self.slashings.get(&operator).is_none_or(|slashing| slashing.lot != lot)
    }

    /// Whether a Take or a Redeem follows such a request.
    pub fn was_asked_for(&self, kind: &Kind) -> bool {
        match *kind {
            Kind::Take { operator, lot, value } => self.is_backed(operator, lot, value),
            Kind::Redeem { operator, receipt, value } => {
                let shown = self.credit_redeemed.get(&(operator, receipt));
                shown.is_some_and(|credit| *credit >= signed(value))
            }
            _ => false,
        }
    }

    fn note_gain(&mut self, account: AccountId, item: &'static str, amount: SignedAmount) {
        self.gains.push(Gain { at: self.height, account, item, amount });
    }

    /// Notes a request's fee, if its account is an operator's or a lender's.
    fn note_request_fee(&mut self, account: AccountId, fee: SignedAmount) {
        if self.lenders.contains(&account) || self.seats.values().any(|it| it.account == account) {
            self.bookkeepers.insert(self.accounts.index(account), account);
            self.note_gain(account, "request_fees", -fee);
        }
    }

    fn enter_runs(&mut self, runs: Vec<Run>, found: &mut Violations) -> anyhow::Result<()> {
        for run in
            runs.iter().filter(|run| run.blocks.iter().any(|it| it.header.successor.is_some()))
        {
            let learnt = run.verify_links().and_then(|head| self.succession.learn(&head));
            learnt.context("the record has a handover that isn't certified")?;
        }
        let (network, succession) = (&self.founding.network, &self.succession);
        let verify = |run: &Run| {
            run.verify(succession).context("the record has a Quay block that isn't certified")?;
            let requests = run.blocks.iter().flat_map(|block| &block.body.requests);
            Ok(quay_state::all_signed(network.id, requests))
        };
        let signed: Vec<bool> = runs.par_iter().map(verify).collect::<anyhow::Result<_>>()?;
        for (run, is_signed) in runs.iter().zip(signed) {
            run.blocks.iter().try_for_each(|block| self.enter_block(block, found))?;
            if !is_signed {
                found.add(Promise::Final, format!("Quay block {} has a forgery", self.height));
            }
        }
        Ok(())
    }

    fn enter_block(&mut self, block: &Block, found: &mut Violations) -> anyhow::Result<()> {
        let (height, digest) = (block.header.height, block.digest());
        if let Some(page) = self.pages.get(height.0 as usize) {
            if page.digest != digest {
                found.add(Promise::Final, format!("two Quay blocks are certified at {height}"));
            }
            return Ok(());
        }
        ensure!(height == self.height.next(), "the record lacks Quay block {}", self.height.next());
        if block.header.parent != self.page.digest {
            found.add(Promise::Final, format!("Quay block {height} drops its confirmed parent"));
        }
        (self.height, self.page.digest) = (height, digest);
        let facts = block.body.facts.as_ref().map(|it| quay_state::codec::decode(it)).transpose();
        let facts = facts.with_context(|| format!("Quay block {height}'s facts"))?;
        self.enter_lag(block.header.time_ms, facts.as_ref());
        self.enter_floats();
        if let Some(facts) = &facts {
            self.enter_facts(facts, found);
        }
        let proposer = self.committee.key(block.header.proposer);
        let proposer = proposer.with_context(|| format!("Quay block {height} has no proposer"))?;
        self.policies.time_ms = block.header.time_ms;
        block.body.requests.iter().for_each(|it| self.enter_request(it, proposer, found));
        self.return_locks(block.header.proposer);
        if let Some(successor) = &block.header.successor
            && !self.committee.hand_over(successor)
        {
            let text = format!("Quay block {height} gives away a seat that no quorum asked for");
            found.add(Promise::Final, text);
        }
        self.accounts.end_block(height);
        self.pages.push(self.page);
        Ok(())
    }
}
