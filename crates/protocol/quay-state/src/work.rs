//! The budget of work: what Quay takes on in a second while it is offered more than it can carry.
//!
//! Each kind of work has a price, which is the CPU time that it costs all nodes together, and a
//! [`Share`]. Sequencers raise the budget for as long as requests are confirmed in time, so what one
//! kind leaves unused goes to the others, by their weights (weighted max-min fairness). Only the
//! ratios of the prices matter. See `journal/one-budget.md`.

use std::time::Duration;

use crate::bridge::{BridgeAction, SweepPlan, WithdrawalId};
use crate::{Action, LockId, Request, SequencerIndex, State, WorkBudget};

const TRANSFER_US: u64 = 800;
/// The row that a payment's key or an invoice adds.
const ROW_US: u64 = TRANSFER_US / 2;
/// Each payment of a request that pays many.
const PAYMENT_US: u64 = TRANSFER_US / 5;
/// With its rows, and its unlock, which is charged to no share.
const LOCK_US: u64 = 3 * TRANSFER_US;
const ADDRESS_US: u64 = 2_000;
/// With its part of a Payout, and of the claim that repays that.
const WITHDRAWAL_US: u64 = 3_000;
/// Each of a request's signatures but the first. Checking one is most of a transfer's price.
const SIGNATURE_US: u64 = 600;
const ADVANCE_US: u64 = 300;
/// Any other request costs this, and a microsecond for each byte.
const DUTY_US: u64 = 1_000;
/// A deposit, apart from its signature.
const DEPOSIT_US: u64 = 2_500;
/// One signer's part in one signature.
const SIGNING_US: u64 = 110;
/// One signer's part in a lot's graph, for each operator that could claim the lot.
const CLAIMANT_US: u64 = 500;
/// Sweep plans may run this far ahead of their share, since deposits come a block at a time.
const PLANNED_AHEAD_MS: u64 = 1_000;

/// A part of the [`WorkBudget`] that no other kind of work can take.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Share {
    /// Signing Sweep plans.
    Deposits,
    /// Opening deposit addresses. That is free, so a flood of them must not use up `Deposits`.
    Addresses,
    /// Withdrawals and advances.
    Withdrawals,
    /// Payments inside Quay.
    Transfers,
    /// Members' duties, reclaims and reports of false claims.
    Duties,
    /// Requests that a silent node may hold. Their senders have no verdict until they land or expire.
    Repeats,
    /// Changes of policy and closings of keys and invoices, which stop payments and so must not wait behind them.
    Keys,
}

impl Share {
    /// Every share, in the order of their discriminants.
    pub const ALL: [Self; 7] = {
        use Share::*;
        [Deposits, Addresses, Withdrawals, Transfers, Duties, Repeats, Keys]
    };

    /// Deposits and withdrawals are weighted as at the peak, and transfers give way to both.
    fn weight(self) -> u64 {
        match self {
            Self::Deposits => 22,
            Self::Addresses => 6,
            Self::Withdrawals => 16,
            Self::Transfers => 1,
            Self::Duties => 4,
            Self::Repeats => 14,
            Self::Keys => 1,
        }
    }
}

/// A request that someone's coins wait for. Each kind has room of its own at every node, so that no
/// flood of another kind sheds it.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Urgent {
    /// A reclaim, a cancel or an unlock.
    Reclaim(Reclaimed),
    /// A report of a false claim. While there is one, anyone can make any number for nothing.
    Report,
}

/// What holds the coins that an [`Urgent::Reclaim`] takes out. A fee was paid to make it.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
#[allow(missing_docs, reason = "each is as its name says")]
pub enum Reclaimed {
    Withdrawal(WithdrawalId),
    Lock(LockId),
}

impl Urgent {
    /// So many reclaims of one withdrawal or lock may wait at a node. They are free, so its owner could
    /// otherwise fill their room.
    pub const COPIES_MAX: usize = 2;

    /// Which `request` is, if either.
    pub fn of(request: &Request) -> Option<Self> {
        use BridgeAction::{Cancel, Reclaim, ReportClaim};
        match request.action {
            Action::Bridge(Reclaim { withdrawal, .. } | Cancel { withdrawal }) => {
                Some(Self::Reclaim(Reclaimed::Withdrawal(withdrawal)))
            }
            Action::Unlock { lock, .. } => Some(Self::Reclaim(Reclaimed::Lock(lock))),
            Action::Bridge(ReportClaim { .. }) => Some(Self::Report),
            _ => None,
        }
    }
}

impl WorkBudget {
    /// The least budget. It carries 60 deposits and 120 withdrawals a second, which is more than
    /// ten-minute Keelchain blocks can hold.
    pub const MIN: Self = Self(1_500);

    /// The work that `share` gets in `time`.
    pub fn allowance_us(self, share: Share, time: Duration) -> u64 {
        let weights: u64 = Share::ALL.map(Share::weight).iter().sum();
        u64::from(self.0) * time.as_millis() as u64 * share.weight() / weights
    }
}

impl Request {
    /// The share that it is charged to, and its price.
    pub fn work_us(&self) -> (Share, u64) {
        let (share, action_us) = match self.action.plain() {
            Action::Transfer { .. } | Action::Decline { .. } => (Share::Transfers, TRANSFER_US),
            Action::PayMany { payments } => {
                let invoices = payments.iter().filter(|it| crate::Invoice::is_meant_by(&it.memo));
                let rows_us = ROW_US * invoices.count() as u64;
                (Share::Transfers, TRANSFER_US + PAYMENT_US * payments.len() as u64 + rows_us)
            }
            Action::Lock(_) => (Share::Transfers, LOCK_US),
            Action::CloseKey { .. } | Action::CloseInvoice { .. } => (Share::Keys, TRANSFER_US),
            Action::SetPolicy(_) => (Share::Keys, DUTY_US + self.size_bytes() as u64),
            Action::Bridge(action) if action.is_opening() => (Share::Addresses, ADDRESS_US),
            Action::Bridge(
                BridgeAction::Withdraw { .. } | BridgeAction::WithdrawWithoutDeadline { .. },
            ) => (Share::Withdrawals, WITHDRAWAL_US),
            Action::Bridge(BridgeAction::Advance(offer)) => {
                (Share::Withdrawals, DUTY_US + ADVANCE_US * offer.deposits.len() as u64)
            }
            _ => (Share::Duties, DUTY_US + self.size_bytes() as u64),
        };
        let rows = u64::from(self.action.key().is_some())
            + u64::from(self.action.invoice_code().is_some());
        (share, action_us + ROW_US * rows + SIGNATURE_US * self.signatures().skip(1).count() as u64)
    }
}

impl SweepPlan {
    fn work_us(&self) -> u64 {
        let signers = self.sweepers().count() as u64;
        let (mut shares, mut other_inputs) = (0, self.inputs() as u64);
        for signing in &self.key_signings {
            // Each sequencer signs with two pair keys.
            shares += u64::from(signing.inputs) * (2 * signing.sequencers.len() as u64 + 1);
            other_inputs = other_inputs.saturating_sub(signing.inputs.into());
        }
        DEPOSIT_US * self.inputs() as u64
            + SIGNING_US * (shares + signers * other_inputs)
            + CLAIMANT_US * signers * signers * self.lots.len() as u64
    }
}

impl State {
    /// The median of the sequencers' budgets, which cheats can't move past an honest one's. There is
    /// none while Quay keeps up.
    pub fn work_budget(&self) -> Option<WorkBudget> {
        let mut budgets = Vec::from_iter(self.work_budgets.iter().map(|(_, budget)| *budget));
        budgets.sort_unstable();
        budgets.get(self.rules().sequencers.len().saturating_sub(1) / 2).copied()
    }

    pub(crate) fn report_work_budget(&mut self, by: SequencerIndex, budget: Option<WorkBudget>) {
        match budget {
            Some(budget) => self.work_budgets.insert(by, budget.max(WorkBudget::MIN)),
            None => self.work_budgets.remove(&by),
        };
    }

    /// Whether the deposits' share has covered the open Sweep plans by `now_ms`, so that another may
    /// be ordered. It is a leaky bucket, worked out from the plans' own dates.
    pub(crate) fn has_work_for_a_plan(&self, now_ms: u64) -> bool {
        let Some(budget) = self.work_budget() else { return true };
        let us_a_ms = budget.allowance_us(Share::Deposits, Duration::from_millis(1)).max(1);
        let plans = self.open_plans.iter().filter_map(|(id, _)| self.plans.get(id));
        let covered_ms = plans.filter(|plan| plan.migration.is_none()).fold(0, |from_ms, plan| {
            plan.ordered_ms.max(from_ms).saturating_add(plan.work_us() / us_a_ms)
        });
        covered_ms <= now_ms.saturating_add(PLANNED_AHEAD_MS)
    }
}
