//! Advances: a lender buys a deposit's mint before it is due.
//!
//! The depositor is paid at once out of the lender's own coins, and the mint goes to the lender.
//! Nothing is minted early. If the deposit is double-spent or refunded, the lender is never paid,
//! and nobody else is affected.

use std::collections::{BTreeMap, BTreeSet};

use bitcoin::{Amount, OutPoint, Txid};
use params::KeelHeight;
use tx_graph::SweptDeposit;

use crate::bridge::{
    Advance, AdvanceOffer, BridgeEvent, BridgeRefusal, Deposit, DepositStatus, Row, Settings, Step,
    SweepPlan, Tallied,
};
use crate::payment_counts::Counted;
use crate::{AccountId, Refusal, State};

/// The most deposits in one request.
pub const ADVANCES_MAX: usize = 128;
/// A swept deposit is advanced only in the first of this many parts of its timeout. The rest are
/// for mining another Sweep, if a reorg takes this one.
const TIMEOUT_PARTS: u16 = 3;

/// The terms on which a deposit can be advanced now.
#[derive(Debug, Clone, Copy)]
pub struct AdvanceQuote<'a> {
    /// The block that holds it.
    pub mined: KeelHeight,
    /// The plan whose Sweep is mined, or else its newest.
    pub plan: &'a SweepPlan,
    /// What its depositor would get.
    pub paid: Amount,
    /// What its lender would earn.
    pub fee: Amount,
}

impl AdvanceOffer {
    /// The least that its request pays, where Quay's usual fee is `fee`. Each deposit takes room and
    /// budget in a block, even if the offer is refused, so each costs a fee.
    pub fn request_fee(&self, fee: Amount) -> Amount {
        fee.checked_mul(self.deposits.len().max(1) as u64).unwrap_or(Amount::MAX)
    }
}

impl Settings {
    /// A lender's fee for a deposit of `value` that has so many confirmations. Unaided, a deposit
    /// is minted one block after it is buried, because its Sweep follows it.
    pub fn advance_fee(&self, value: Amount, confirmations: u32) -> Amount {
        let blocks_saved = (u32::from(self.params.burial_blocks) + 1).saturating_sub(confirmations);
        let millionths = u128::from(self.advance_millionths) * u128::from(blocks_saved);
        let fee = u128::from(value.to_sat()) * millionths.min(1_000_000) / 1_000_000;
        Amount::from_sat(fee as u64)
    }
}

impl State {
    /// What advancing a deposit would pay, or why it can't be advanced.
    ///
    /// The plan's graphs must be stored, which shows that the Sweep can be signed long before a
    /// Refund could race it. The address must need every present member: an older one may be under
    /// keys that all belong to cheats by now, who could spend the deposit another way.
    pub fn advance_quote(&self, outpoint: &OutPoint) -> Result<AdvanceQuote<'_>, BridgeRefusal> {
        let deposit = self.deposits.get(outpoint).filter(|it| it.status == DepositStatus::Waiting);
        let deposit = deposit.ok_or(BridgeRefusal::Unknown)?;
        if deposit.advance.is_some() {
            return Err(BridgeRefusal::AlreadyDone);
        }
        let quote = || {
            let mined = deposit.mined.filter(|_| deposit.fast)?;
            self.is_far_from_refund(outpoint, mined).then_some(())?;
            self.needs_every_member(deposit.roster, self.roster_id()).then_some(())?;
            (!self.may_be_unswept(*outpoint, deposit)).then_some(())?;
            let plan = self.likeliest_plan(outpoint, deposit).filter(|it| self.is_stored(it))?;
            let fee = self
                .settings()
                .advance_fee(deposit.value, self.confirmations_towards_mint(outpoint, mined));
            let paid = deposit.value.checked_sub(plan.fee_each)?.checked_sub(fee)?;
            (paid > Amount::ZERO).then_some(AdvanceQuote { mined, plan, paid, fee })
        };
        quote().ok_or(BridgeRefusal::NotAdvanceable)
    }

    /// Whether a deposit in the block `mined` is too new for its Refund to race its Sweep. One that
    /// had to queue for its Sweep may be older, once that is mined.
    pub fn is_far_from_refund(&self, deposit: &OutPoint, mined: KeelHeight) -> bool {
        let (params, confirmations) = (self.params(), mined.depth_at(self.keelchain_height()));
        confirmations <= params.burial_blocks.into()
            || (confirmations <= (params.refund_blocks / TIMEOUT_PARTS).into()
                && self.spender(deposit).is_some())
    }

    /// A deposit's confirmations, less the blocks by which its Sweep is late.
    fn confirmations_towards_mint(&self, deposit: &OutPoint, mined: KeelHeight) -> u32 {
        let swept = self.spender(deposit).map_or(0, |by| by.height.depth_at(self.tip()));
        mined.depth_at(self.tip()).min(swept + 1)
    }

    /// What all lenders have advanced on the deposits in one block, and still wait for.
    pub fn advanced_on(&self, block: KeelHeight) -> Amount {
        self.advanced.get(&block).copied().unwrap_or_default()
    }

    fn likeliest_plan(&self, outpoint: &OutPoint, deposit: &Deposit) -> Option<&SweepPlan> {
        let spender = self.spender(outpoint);
        let mut plans = deposit.plans.iter().rev().filter_map(|id| self.plans.get(id));
        plans.find(|plan| spender.is_none_or(|by| by.txid == plan.txid)).map(AsRef::as_ref)
    }

    /// What each of an offer's deposits is paid, and its lender's fee.
    fn price_advances(&self, offer: &AdvanceOffer) -> Result<Vec<(Amount, Amount)>, BridgeRefusal> {
        self.check_no_deep_reorg()?;
        if offer.deposits.len() > ADVANCES_MAX {
            return Err(BridgeRefusal::TooMany);
        } else if self.has_rogue_seal() {
            return Err(BridgeRefusal::RogueSeal);
        } else if offer.tip != self.keelchain().tip.hash || self.has_partial_facts() {
            return Err(BridgeRefusal::Outdated);
        }
        let (mut named, mut totals) = (BTreeSet::new(), BTreeMap::new());
        let price = |outpoint| {
            let AdvanceQuote { mined, plan, paid, fee } = self.advance_quote(outpoint)?;
            let total = totals.entry(mined).or_insert_with(|| self.advanced_on(mined));
            *total = total.checked_add(paid).unwrap_or(Amount::MAX);
            if !named.insert(outpoint) {
                Err(BridgeRefusal::AlreadyDone)
            } else if (plan.txid, plan.fee_each) != (offer.sweep, offer.sweep_fee_each) {
                Err(BridgeRefusal::Outdated)
            } else if *total > offer.limit.min(Amount::MAX_MONEY) {
                Err(BridgeRefusal::OverLimit)
            } else {
                Ok((paid, fee))
            }
        };
        offer.deposits.iter().map(price).collect()
    }

    /// Keeps a record of an advance that will never be repaid, since the deposit's row is forgotten.
    pub(super) fn write_off_advance(&mut self, outpoint: &OutPoint) {
        if let Some(Advance { lender, at, paid }) =
            self.deposits.get(outpoint).and_then(|it| it.advance)
        {
            self.lender_losses.upsert(lender, |latest| *latest = at.max(*latest));
            self.add_to_tally(lender, Tallied::WrittenOff, paid);
        }
    }

    /// Changes a deposit's row, or removes it, and keeps the table `advanced` in step.
    pub(crate) fn change_deposit<T>(
        &mut self,
        outpoint: OutPoint,
        change: impl FnOnce(&mut Self) -> T,
    ) -> T {
        let at_risk = |state: &Self| state.deposits.get(&outpoint).and_then(Deposit::at_risk);
        let before = at_risk(self);
        let result = change(self);
        if let Some((block, paid)) = before {
            match self.less(Row::Deposit(outpoint), self.advanced_on(block), paid) {
                Amount::ZERO => self.advanced.remove(&block),
                left => self.advanced.insert(block, left),
            };
        }
        if let Some((block, paid)) = at_risk(self) {
            let total = self.advanced_on(block).checked_add(paid).unwrap_or(Amount::MAX);
            self.advanced.insert(block, total);
        }
        result
    }
}

impl Step<'_> {
    pub(crate) fn advance(
        &mut self,
        lender: AccountId,
        offer: &AdvanceOffer,
    ) -> Result<(), Refusal> {
        let prices = self.price_advances(offer)?;
        let total = prices.iter().map(|(paid, _)| *paid).sum();
        let payments = prices.iter().filter(|(paid, _)| *paid > Amount::ZERO).count();
        self.debit_as(Counted::Crossings(payments as u32), lender, total)?;
        self.add_to_tally(lender, Tallied::Advanced, total);
        let at = self.tip();
        for (&deposit, (paid, fee)) in offer.deposits.iter().zip(prices) {
            self.note_fast_wait(&deposit);
            let account = self.change_deposit(deposit, |state| {
                state.deposits.update(&deposit, |row| {
                    row.advance = Some(Advance { lender, paid, at });
                    row.account()
                })
            });
            let account = account.expect("it has just been priced");
            self.advance_fees.insert(deposit, fee);
            self.credit_as(Counted::Crossings(1), account, paid);
            self.emit(BridgeEvent::Advanced { deposit, account, lender, paid });
        }
        Ok(())
    }

    /// Mints `amount` for a swept deposit: to its lender if it was advanced, and otherwise to its
    /// depositor.
    pub(super) fn mint(&mut self, swept: &SweptDeposit, amount: Amount, sweep: Txid) {
        let (deposit, owner) = (swept.coin.outpoint, AccountId(swept.terms.account));
        self.note_fast_wait(&deposit);
        let advance = self.deposits.get(&deposit).and_then(|row| row.advance);
        let returned = advance.map_or(Amount::ZERO, |it| self.settle_advance(deposit, it, amount));
        let account = advance.map_or(owner, |it| it.lender);
        self.end_deposit(deposit, DepositStatus::Minted { amount, sweep, at: self.tip() });
        self.credit_as(Counted::Crossings(1), account, amount - returned);
        self.emit(BridgeEvent::Minted { deposit, account, amount, sweep });
        if returned > Amount::ZERO {
            self.credit(owner, returned);
            let (lender, account, amount) = (account, owner, returned);
            self.emit(BridgeEvent::FeeReturned { deposit, account, lender, amount });
        }
    }

    /// Returns the part of a mint that is over its advance and the lender's fee. An advance deducts
    /// the fee of one Sweep, and a cheaper one may be buried in its place. That part is the depositor's.
    fn settle_advance(&mut self, deposit: OutPoint, advance: Advance, minted: Amount) -> Amount {
        let Advance { lender, paid, .. } = advance;
        let due = self.advance_fees.get(&deposit).map(|fee| paid + *fee);
        let returned = due.and_then(|due| minted.checked_sub(due)).unwrap_or_default();
        if returned > Amount::ZERO {
            self.add_to_tally(lender, Tallied::Advanced, returned);
        }
        self.add_to_tally(lender, Tallied::AdvancesRepaid, paid + returned);
        self.add_to_tally(lender, Tallied::Minted, minted);
        returned
    }
}
