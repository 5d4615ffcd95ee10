//! What the books keep of each request, seat, advance and withdrawal.

use std::collections::{BTreeSet, HashMap};

use bitcoin::{Amount, Txid};
use quay_state::{AccountId, QuayHeight, bridge::WithdrawalId};
use tx_graph::OperatorId;

use super::accounts::AccountIndex;
use crate::chain::{BlockIndex, Output, ScriptIndex, TransactionIndex};

#[derive(Debug, Clone, Copy)]
pub struct Advance {
    pub at: QuayHeight,
    pub lender: AccountId,
    pub paid: Amount,
    /// The block that held the deposit then, and how deep that was.
    pub block: BlockIndex,
    pub confirmations: u32,
    /// The Sweep that it was priced by, and what that would mint.
    pub(super) expected: (Txid, Amount),
    /// When it was minted, and how much more than expected. That much is the depositor's too.
    pub(super) surplus: Option<(QuayHeight, Amount)>,
}

impl Advance {
    /// All that the depositor had had from the lender after the block at `height`.
    pub fn paid_by(&self, height: QuayHeight) -> Amount {
        let surplus = self.surplus.filter(|(at, _)| *at <= height);
        self.paid + surplus.map_or(Amount::ZERO, |(_, amount)| amount)
    }
}

/// A request in a block.
#[derive(Debug, Clone, Copy)]
pub struct Landed {
    pub at: QuayHeight,
    pub verdict: Verdict,
}

/// What the books made of a request.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Verdict {
    Transferred,
    Escrowed {
        first: WithdrawalId,
        parts: u32,
    },
    Refused,
    /// The books have no opinion of its outcome. It may be in several blocks.
    Unjudged,
}

/// One operator id.
#[derive(Debug, Clone)]
pub struct Seat {
    pub account: AccountId,
    /// When it gave up its seat, and to whom if it rotated.
    pub left: Option<(QuayHeight, Option<OperatorId>)>,
    /// Its bond from each height on. The first is the height at which it was seated.
    pub(super) bonds: Vec<(QuayHeight, Amount)>,
}

impl Seat {
    pub(super) fn new(account: AccountId, at: QuayHeight, bond: Amount) -> Self {
        Self { account, left: None, bonds: vec![(at, bond)] }
    }

    pub fn seated(&self) -> QuayHeight {
        self.bonds[0].0
    }

    /// An exiting operator's bond is no longer counted here, but as due to its account.
    pub fn bond_at(&self, at: QuayHeight) -> Amount {
        let is_exiting_operator = matches!(self.left, Some((left, None)) if left <= at);
        let bond = self.bonds.iter().rfind(|(from, _)| *from <= at && !is_exiting_operator);
        bond.map_or(Amount::ZERO, |(_, bond)| *bond)
    }

    pub(super) fn bond(&self) -> Amount {
        self.bonds[self.bonds.len() - 1].1
    }
}

/// A withdrawal, or one part of a large one.
#[derive(Debug, Clone, Copy)]
pub struct Part {
    pub account: AccountIndex,
    /// Nothing, if no payout ever paid this script.
    pub script: Option<ScriptIndex>,
    pub amount: Amount,
    pub fee: Amount,
    /// False only if its owner signed the kind of request that gives up the two hours.
    pub has_deadline: bool,
    pub escrowed_at: QuayHeight,
    /// When its owner took the timeout path.
    pub asked_back_at: Option<QuayHeight>,
    /// The transaction that pays it.
    pub payout: Option<TransactionIndex>,
    /// When Quay acted on that.
    pub settled_at: Option<QuayHeight>,
}

#[derive(Default)]
pub struct Withdrawals {
    /// By number.
    pub parts: Vec<Part>,
    /// What each payout gave users, and the fees that they paid for it.
    pub paid_by: HashMap<TransactionIndex, (Amount, Amount)>,
    /// How many parts Quay has yet to settle, and what they ask for.
    pub unsettled: (u64, Amount),
    pub(super) open: BTreeSet<(ScriptIndex, Amount, WithdrawalId)>,
    /// The last withdrawal to have ended, of those that ask for each output.
    pub(super) ended: HashMap<(ScriptIndex, Amount), WithdrawalId>,
    /// By the Keelchain height at which Quay says that it gave them back.
    pub(super) returning: BTreeSet<(u32, WithdrawalId)>,
}

impl Withdrawals {
    pub fn get(&self, id: WithdrawalId) -> Option<&Part> {
        self.parts.get(id.0 as usize)
    }

    /// The largest escrow of the withdrawals that are known to have asked for this output.
    pub fn escrow_for(&self, output: &Output) -> Option<Amount> {
        let ended = self.ended.get(&(output.script, output.value)).copied();
        let parts = self.open_for(output).chain(ended).filter_map(|id| self.get(id));
        parts.map(|part| part.amount + part.fee).max()
    }

    pub(super) fn open_for(&self, output: &Output) -> impl Iterator<Item = WithdrawalId> {
        let key = |number| (output.script, output.value, WithdrawalId(number));
        self.open.range(key(0)..=key(u64::MAX)).map(|(.., id)| *id)
    }

    pub(super) fn end(&mut self, id: WithdrawalId) -> &mut Part {
        let part = &mut self.parts[id.0 as usize];
        if part.payout.is_none() {
            let (count, amount) = self.unsettled;
            self.unsettled =
                (count.saturating_sub(1), amount.checked_sub(part.amount).unwrap_or_default());
        }
        if let Some(script) = part.script {
            self.open.remove(&(script, part.amount, id));
            self.ended.insert((script, part.amount), id);
        }
        part
    }
}
