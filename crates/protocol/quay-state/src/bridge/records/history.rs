//! Moving finished crossings to the [`Archive`], so that the state doesn't grow with time.
//!
//! A crossing is appended when it ends, which takes a buried transaction, so no reorg undoes a leaf.
//! Its row stays for `finished_blocks` more, for wallets that are polling.

use bitcoin::OutPoint;
use params::KeelHeight;
use serde::{Deserialize, Serialize};

use crate::bridge::{
    Archive, CrossingId, Deposit, DepositStatus, FinishedCounts, FinishedPage, Record, Step, Task,
    Withdrawal, WithdrawalId,
};
use crate::budget::WRITE;
use crate::{AccountId, Blob, Entry, State, codec, keys};

/// Records are stored in pages of this many. A row for each would take five times the memory,
/// mostly in its leaf of the trie.
const RECORDS_A_PAGE: usize = 128;

/// A crossing's place among its account's crossings of the same kind. Lists start at the greatest.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Cursor {
    /// Deposits are ordered by the block that holds them. One that a reorg removed sorts above the
    /// rest, since it will be mined later than they were, if ever.
    Deposit(KeelHeight, OutPoint),
    /// By its number.
    Withdrawal(WithdrawalId),
}

/// A leaf of the archive, decoded.
#[derive(Debug, Clone, PartialEq, Eq)]
#[allow(missing_docs, reason = "each is a row with its key")]
pub enum Finished {
    Deposit(OutPoint, Deposit),
    Withdrawal(WithdrawalId, Withdrawal),
}

impl CrossingId {
    /// Its key, in the state and in the archive.
    pub fn key(&self) -> Blob {
        match self {
            Self::Deposit(outpoint) => keys::deposits(outpoint).bytes().clone(),
            Self::Withdrawal(id) => keys::withdrawals(id).bytes().clone(),
        }
    }
}

impl Cursor {
    /// At or above every withdrawal.
    pub const WITHDRAWALS: Self = Self::Withdrawal(WithdrawalId(u64::MAX));

    /// At or above every deposit.
    pub fn deposits() -> Self {
        let txid = bitcoin::hashes::Hash::from_byte_array([u8::MAX; 32]);
        Self::Deposit(KeelHeight(u32::MAX), OutPoint::new(txid, u32::MAX))
    }

    /// The cursor of this deposit.
    pub fn of_deposit(outpoint: OutPoint, deposit: &Deposit) -> Self {
        Self::Deposit(deposit.mined.unwrap_or(KeelHeight(u32::MAX)), outpoint)
    }

    /// The crossing at this place.
    pub fn id(self) -> CrossingId {
        match self {
            Self::Deposit(_, outpoint) => CrossingId::Deposit(outpoint),
            Self::Withdrawal(id) => CrossingId::Withdrawal(id),
        }
    }
}

impl FinishedCounts {
    /// The count of the list that `cursor` is in.
    pub fn of(&self, cursor: Cursor) -> u64 {
        match cursor {
            Cursor::Deposit(..) => self.deposits,
            Cursor::Withdrawal(_) => self.withdrawals,
        }
    }
}

impl Finished {
    /// Decodes a leaf.
    pub fn of(Entry { key, value }: &Entry) -> Option<Self> {
        let id = key.get(1..)?;
        let deposit = || Some(Self::Deposit(codec::decode(id).ok()?, codec::decode(value).ok()?));
        let withdrawal =
            || Some(Self::Withdrawal(codec::decode(id).ok()?, codec::decode(value).ok()?));
        deposit().or_else(withdrawal).filter(|it| it.cursor().id().key() == *key)
    }

    /// Its place in its account's list.
    pub fn cursor(&self) -> Cursor {
        match self {
            Self::Deposit(outpoint, row) => Cursor::of_deposit(*outpoint, row),
            Self::Withdrawal(id, _) => Cursor::Withdrawal(*id),
        }
    }

    /// Whose it is.
    pub fn account(&self) -> AccountId {
        match self {
            Self::Deposit(_, row) => row.account(),
            Self::Withdrawal(_, row) => row.account,
        }
    }
}

impl State {
    pub(crate) fn review_at(&mut self, height: KeelHeight, record: Record) {
        let last = self.history.range((height, 0)..=(height, u32::MAX)).next_back();
        let page = last.map_or(0, |((_, page), it)| page + u32::from(it.len() == RECORDS_A_PAGE));
        self.history.upsert((height, page), |records| records.push(record));
    }

    /// The archive's peaks.
    pub fn archive(&self) -> &Archive {
        const EMPTY: &Archive = &Archive { leaves: 0, peaks: Vec::new() };
        self.archive.get(&()).unwrap_or(EMPTY)
    }

    /// The archive's leaves from number `first` on, unless one's row has left the state.
    pub fn finished_since(&self, first: u64) -> Option<Vec<Entry>> {
        if first >= self.archive().leaves {
            return Some(Vec::new());
        }
        let (&start, _) = self.finished.range(..=first).next_back()?;
        let crossings = self.finished.range(start..).flat_map(|(_, page)| &page.crossings);
        crossings.skip((first - start) as usize).map(|id| self.leaf_of(*id)).collect()
    }

    /// A crossing's leaf in the archive. A withdrawal's leaf omits its `earlier` and `later` links,
    /// which change as its neighbours leave the state.
    fn leaf_of(&self, id: CrossingId) -> Option<Entry> {
        let value = match id {
            CrossingId::Deposit(outpoint) => codec::encode(self.deposits.get(&outpoint)?),
            CrossingId::Withdrawal(id) => {
                let row = self.withdrawals.get(&id)?.clone();
                codec::encode(&Withdrawal { earlier: None, later: None, ..row })
            }
        };
        Some(Entry { key: id.key(), value: value.into() })
    }
}

impl Step<'_> {
    /// Appends a crossing whose row is final. The row is kept for `finished_blocks` from
    /// Keelchain's real height: counted from Quay's tip, that could pass in a moment while Quay
    /// catches up.
    pub(crate) fn add_to_archive(&mut self, id: CrossingId) {
        let (index, leaf) = (self.archive().leaves, self.leaf_of(id));
        if leaf.and_then(|leaf| self.archive.upsert((), |it| it.push(&leaf))).is_none() {
            return;
        }
        self.count_finished(id);
        let until = self.keelchain_height() + self.settings().finished_blocks;
        let has_room = |it: &FinishedPage| it.until == until && it.crossings.len() < RECORDS_A_PAGE;
        let last = self.finished.iter().next_back().filter(|(_, page)| has_room(page));
        match last.map(|(first, _)| *first) {
            Some(first) => _ = self.finished.update(&first, |page| page.crossings.push(id)),
            None => _ = self.finished.insert(index, FinishedPage { until, crossings: vec![id] }),
        }
    }

    fn count_finished(&mut self, id: CrossingId) -> Option<()> {
        let (account, deposits, withdrawals) = match id {
            CrossingId::Deposit(outpoint) => (self.deposits.get(&outpoint)?.account(), 1, 0),
            CrossingId::Withdrawal(id) => (self.withdrawals.get(&id)?.account, 0, 1),
        };
        self.finished_counts.upsert(account, |it| {
            it.deposits = it.deposits.saturating_add(deposits);
            it.withdrawals = it.withdrawals.saturating_add(withdrawals);
        });
        Some(())
    }

    pub(crate) fn forget_history(&mut self) {
        self.walk(Task::ForgetFinished, |it| &it.finished, Self::forget_finished);
        self.walk(Task::ForgetHistory, |it| &it.history, Self::forget_page);
    }

    fn forget_finished(&mut self, first: u64) -> Option<usize> {
        // A refounding needs the last crossings of each side of a fork, however late its members act.
        (self.finished.get(&first)?.until <= self.tip() && !self.has_rogue_seal()).then_some(())?;
        let crossings = self.finished.remove(&first)?.crossings;
        for id in &crossings {
            match *id {
                CrossingId::Deposit(outpoint) => drop(self.deposits.remove(&outpoint)),
                CrossingId::Withdrawal(id) => self.forget_withdrawal(id),
            }
        }
        Some(2 * WRITE * crossings.len())
    }

    fn forget_page(&mut self, page @ (due, _): (KeelHeight, u32)) -> Option<usize> {
        (due <= self.tip()).then_some(())?;
        let records = self.history.remove(&page)?;
        for record in &records {
            match *record {
                Record::Stake(operator, take_connector) => {
                    self.forget_stake(operator, take_connector)
                }
                Record::Claim(lot, operator) => self.lapse_claim(lot, operator),
                Record::Unfinished(outpoint) => self.forget_if_abandoned(outpoint),
            }
        }
        Some(2 * WRITE * records.len())
    }

    fn forget_if_abandoned(&mut self, outpoint: OutPoint) {
        let deposit = self.deposits.get(&outpoint).filter(|it| it.status == DepositStatus::Waiting);
        let Some(deposit) = deposit else { return };
        // A reorg may have moved it to a later block, and its timeout with it.
        let due = deposit.mined.map(|mined| mined + self.settings().history_blocks);
        if let Some(due) = due.filter(|due| *due > self.tip()) {
            self.review_at(due, Record::Unfinished(outpoint));
        } else if self.spender(&outpoint).is_some() {
            // Its Refund ends it once that is buried, unless a reorg takes the Refund away.
            let due = self.tip() + self.params().burial_blocks;
            self.review_at(due, Record::Unfinished(outpoint));
        } else if deposit.plans.is_empty()
            && deposit.advance.is_none()
            && self.overdue_plans_of(outpoint).next().is_none()
        {
            // An advanced deposit stays, since its mint is the lender's however late it comes.
            self.deposits.remove(&outpoint);
            self.watches.remove(&outpoint);
        }
    }
}
