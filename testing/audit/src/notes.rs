//! A first reading of the record, for all that must be known before either ledger is walked.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context as _, ensure};
use bitcoin::{Amount, OutPoint, ScriptBuf, Txid};
use quay_state::bridge::{
    BridgeAction, BridgeRefusal, Change, RosterChain, RosterVersion, Tallied, WithdrawalId,
    WithdrawalStatus,
};
use quay_state::{AccountId, Action, Block, Outcome, QuayHeight, Refusal, RequestId};
use rayon::prelude::*;
use tx_graph::{Context, DepositTerms, RosterId, output::DepositOutput};

use crate::faults::Faults;
use crate::founding::Founding;
use crate::overdue;
use crate::pauses::Pauses;
use crate::record::{self, Answer, Deposit, Entry, Start, Submission};
use crate::rows::Row;

pub struct Notes {
    pub start: Start,
    pub end_ms: u64,
    pub faults: Faults,
    pub pauses: Pauses,
    /// The sizes of the wall clock's steps, together.
    pub clock_stepped_ms: u64,
    pub deposits: Vec<Deposit>,
    /// The transactions that are overdue, if they are Sweeps of deposits.
    pub late_txids: HashSet<Txid>,
    /// When each deposit's first Refund was due.
    pub refunds_due_ms: HashMap<OutPoint, u64>,
    /// Every deposit address that a user paid or opened.
    pub addresses: HashMap<ScriptBuf, (RosterId, DepositTerms)>,
    /// The rosters, as far as they follow from the founders by their operators' signatures.
    pub roster_chain: RosterChain,
    /// The scripts of those that have any.
    pub contexts: BTreeMap<RosterId, Arc<Context>>,
    /// The last of those.
    pub latest: Arc<RosterVersion>,
    /// How Quay says that each withdrawal ended. It only tells twins apart and dates a return.
    pub endings: HashMap<WithdrawalId, WithdrawalStatus>,
    /// The most that Quay has said it repaid each operator for stake outputs. Snapshots are held to that.
    pub stakes_repaid: HashMap<AccountId, Amount>,
    /// The requests that clients saw refused in a block.
    pub refused: HashSet<RequestId>,
    /// For each withdrawal whose outcome a client saw, whether it was refused for want of room.
    pub had_no_room: HashMap<RequestId, bool>,
    /// Whether any was, in a block or at a door.
    pub ran_out_of_room: bool,
    /// Each block's reports of a stall.
    pub stalls: HashMap<QuayHeight, Vec<(AccountId, Option<params::KeelHeight>)>>,
    /// Each block's reports of operators' coins.
    pub floats: HashMap<QuayHeight, Vec<(AccountId, Amount)>>,
    /// The account and amount of each withdrawal whose row a client saw.
    pub withdrawers: BTreeMap<WithdrawalId, (AccountId, Amount)>,
    /// Whether each advance in a block was accepted.
    pub advances: HashMap<RequestId, bool>,
    /// Each list of unavailable members, with when it was confirmed and who sent it, in order.
    pub lists: Vec<(u64, AccountId, quay_state::bridge::SignerList)>,
    /// When each Keelchain block was mined, in order.
    pub mined_ms: Vec<u64>,
    /// Whether a client saw a fork. The record then follows one branch, and may end early.
    pub is_forked: bool,
    /// For each Quay height, the first moment at which any client knew it to be confirmed.
    confirmed_ms: Vec<u64>,
}

#[derive(Default)]
struct Draft {
    start: Option<Start>,
    end_ms: Option<u64>,
    faults: Vec<record::Fault>,
    absences_ms: Vec<(u64, u64)>,
    mined_ms: Vec<u64>,
    late_txids: HashSet<Txid>,
    clock_stepped_ms: u64,
    deposits: Vec<Deposit>,
    refunds_due_ms: HashMap<OutPoint, u64>,
    addresses: HashSet<(RosterId, DepositTerms)>,
    changes: BTreeMap<RosterId, Change>,
    endings: HashMap<WithdrawalId, WithdrawalStatus>,
    stakes_repaid: HashMap<AccountId, Amount>,
    refused: HashSet<RequestId>,
    had_no_room: HashMap<RequestId, bool>,
    ran_out_of_room: bool,
    stalls: HashMap<QuayHeight, Vec<(AccountId, Option<params::KeelHeight>)>>,
    floats: HashMap<QuayHeight, Vec<(AccountId, Amount)>>,
    withdrawers: BTreeMap<WithdrawalId, (AccountId, Amount)>,
    advances: HashMap<RequestId, bool>,
    advances_landed: Vec<RequestId>,
    lists: Vec<(u64, AccountId, quay_state::bridge::SignerList)>,
    is_forked: bool,
    blocks: usize,
    seen_ms: BTreeMap<QuayHeight, u64>,
}

impl Notes {
    pub fn take(folder: &Path, founding: &Founding) -> anyhow::Result<Self> {
        let mut draft = Draft::default();
        record::entries(folder)?.try_for_each(|entry| draft.note(entry?))?;
        draft.finish(founding)
    }

    pub fn confirmed_ms(&self, height: QuayHeight) -> u64 {
        self.confirmed_ms.get(height.0 as usize).copied().unwrap_or(u64::MAX)
    }

    /// Ascending.
    pub fn confirmations_ms(&self) -> &[u64] {
        &self.confirmed_ms
    }
}

impl Draft {
    fn note(&mut self, entry: Entry) -> anyhow::Result<()> {
        match entry {
            Entry::Start(start) => self.start = Some(start),
            Entry::End { at_ms } => self.end_ms = Some(at_ms),
            Entry::Fault(fault) => self.faults.push(fault),
            Entry::Deposit(deposit) => {
                self.addresses.insert((deposit.roster, deposit.terms));
                self.deposits.push(deposit);
            }
            Entry::Refund { due_ms, deposit, .. } => {
                let first_ms = self.refunds_due_ms.entry(deposit).or_insert(due_ms);
                *first_ms = due_ms.min(*first_ms);
            }
            Entry::Submission(sent) => {
                self.note_room(&sent);
                if let Answer::Confirmed { outcome, proof, .. } = &sent.answer {
                    self.see(proof.height, sent.ended_ms);
                    self.refused.extend((!outcome.is_accepted()).then(|| sent.request.id()));
                }
            }
            Entry::Read(read) => {
                let Some((proof, values)) = read.answer else { return Ok(()) };
                ensure!(read.keys.len() == values.len(), "a read has the wrong number of values");
                self.see(proof.height, read.ended_ms);
                for (key, value) in read.keys.iter().zip(values) {
                    self.note_row(Row::decode(key, value.as_deref())?);
                }
            }
            Entry::QuayBlocks { at_ms, run } => {
                run.blocks.iter().for_each(|it| self.note_block(it, at_ms))
            }
            Entry::SnapshotChunk(chunk) => {
                for entry in chunk.entries {
                    self.note_row(Row::decode(&entry.key, Some(&entry.value))?);
                }
            }
            Entry::Finished(leaves) => {
                for leaf in leaves {
                    self.note_withdrawer(&Row::decode(&leaf.key, Some(&leaf.value))?);
                }
            }
            Entry::Outcome(id, outcome) => _ = self.advances.insert(id, outcome.is_accepted()),
            Entry::Fork(_) => self.is_forked = true,
            Entry::Absence { from_ms, until_ms } => self.absences_ms.push((from_ms, until_ms)),
            Entry::ClockStep { by_ms, .. } => self.clock_stepped_ms += by_ms.unsigned_abs(),
            Entry::KeelchainBlock(block) => {
                self.mined_ms.push(block.connected_ms);
                self.late_txids.extend(overdue::late_txids(&block)?);
            }
            Entry::Snapshot(_) => {}
        }
        Ok(())
    }

    fn note_block(&mut self, block: &Block, at_ms: u64) {
        self.blocks += 1;
        self.see(block.header.height, at_ms);
        for request in &block.body.requests {
            if let Action::Bridge(BridgeAction::ReportStall { reached }) = request.action {
                self.stalls
                    .entry(block.header.height)
                    .or_default()
                    .push((request.account, reached));
            }
            match request.action {
                Action::Bridge(BridgeAction::Advance(_)) => self.advances_landed.push(request.id()),
                Action::Bridge(BridgeAction::PublishList(ref list)) => {
                    self.lists.push((at_ms, request.account, (**list).clone()));
                }
                Action::Bridge(BridgeAction::ReportFloat(ref float)) => {
                    let reports = self.floats.entry(block.header.height).or_default();
                    reports.push((request.account, float.coins));
                }
                Action::Bridge(ref action) => {
                    self.addresses.extend(action.opening(request.account))
                }
                _ => {}
            }
        }
    }

    fn note_room(&mut self, sent: &Submission) {
        use BridgeRefusal::{AmountOutOfRange, NoRoom};
        let Action::Bridge(BridgeAction::Withdraw { .. }) = sent.request.action.plain() else {
            return;
        };
        match &sent.answer {
            Answer::Confirmed { outcome, .. } => {
                // The most that one request may take is what the lanes could ever have room for.
                let had_no_room = matches!(
                    outcome,
                    Outcome::Refused(Refusal::Bridge(NoRoom | AmountOutOfRange { .. }))
                );
                self.had_no_room.insert(sent.request.id(), had_no_room);
                self.ran_out_of_room |= *outcome == Outcome::Refused(NoRoom.into());
            }
            Answer::Rejected(reason) => self.ran_out_of_room |= *reason == NoRoom.into(),
            Answer::Failed(_) => {}
        }
    }

    fn note_withdrawer(&mut self, row: &Row) {
        if let Row::Withdrawal(id, Some(row)) = row {
            self.withdrawers.insert(*id, (row.account, row.amount));
        }
    }

    fn note_row(&mut self, row: Row) {
        use WithdrawalStatus::{Paid, Reclaimed};
        self.note_withdrawer(&row);
        match row {
            Row::Roster(id, Some(roster_version)) => {
                self.changes.extend(roster_version.change().map(|it| (id, it.clone())))
            }
            Row::Withdrawal(id, Some(row)) if matches!(row.status, Paid(_) | Reclaimed(_)) => {
                self.endings.insert(id, row.status);
            }
            Row::Tally((account, Tallied::StakesRepaid), Some(tally)) => {
                let most = self.stakes_repaid.entry(account).or_default();
                *most = tally.amount.max(*most);
            }
            _ => {}
        }
    }

    fn see(&mut self, height: QuayHeight, at_ms: u64) {
        let first_ms = self.seen_ms.entry(height).or_insert(at_ms);
        *first_ms = at_ms.min(*first_ms);
    }

    fn finish(mut self, founding: &Founding) -> anyhow::Result<Notes> {
        if let Some(id) = self.advances_landed.iter().find(|it| !self.advances.contains_key(it)) {
            ensure!(self.is_forked, "the record lacks the outcome of advance {id}");
        }
        // A block is confirmed no later than any that descends from it.
        let mut confirmed_ms = vec![u64::MAX; self.blocks + 1];
        for (height, at_ms) in self.seen_ms.range(..=QuayHeight(self.blocks as u64)) {
            confirmed_ms[height.0 as usize] = *at_ms;
        }
        for height in (0..self.blocks).rev() {
            confirmed_ms[height] = confirmed_ms[height].min(confirmed_ms[height + 1]);
        }

        let (roster, params) = (founding.context.roster(), &founding.settings.params);
        let mut roster_chain =
            RosterChain::new(Arc::new(RosterVersion::new(roster.clone(), params.clone())));
        while let Some(change) = self.changes.remove(&roster_chain.next_id())
            && roster_chain.extend(change).is_ok()
        {}
        // A roster that lost too many operators has no scripts.
        let ids = (0..roster_chain.next_id().0).map(RosterId);
        let contexts: BTreeMap<_, _> = ids
            .filter_map(|id| Some((id, roster_chain.get(id)?.context().ok()?.clone())))
            .collect();
        let latest = contexts.keys().next_back().and_then(|id| roster_chain.get(*id)).cloned();
        let address = |(roster, terms): (RosterId, DepositTerms)| {
            Some((
                DepositOutput::new(contexts.get(&roster)?, &terms).script_pubkey().into(),
                (roster, terms),
            ))
        };
        let start = self.start.context("the record has no start")?;
        self.mined_ms.sort_unstable();
        // With the veto on a lot has no path for an Unsweep, so no Sweep has a deadline.
        let has_deadlines = params.veto_operators == 0;
        Ok(Notes {
            late_txids: if has_deadlines { self.late_txids } else { HashSet::new() },
            faults: Faults::new(self.faults, start.has_spare_nodes),
            pauses: Pauses::among(&self.absences_ms, &self.mined_ms, start.block_ms),
            clock_stepped_ms: self.clock_stepped_ms,
            start,
            end_ms: self.end_ms.context("the record has no end")?,
            deposits: self.deposits,
            refunds_due_ms: self.refunds_due_ms,
            addresses: self.addresses.into_par_iter().filter_map(address).collect(),
            latest: latest.context("the founders have no scripts")?,
            roster_chain,
            contexts,
            endings: self.endings,
            stakes_repaid: self.stakes_repaid,
            refused: self.refused,
            had_no_room: self.had_no_room,
            ran_out_of_room: self.ran_out_of_room,
            stalls: self.stalls,
            floats: self.floats,
            withdrawers: self.withdrawers,
            advances: self.advances,
            lists: self.lists,
            mined_ms: self.mined_ms,
            is_forked: self.is_forked,
            confirmed_ms,
        })
    }
}
