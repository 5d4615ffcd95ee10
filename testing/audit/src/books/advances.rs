//! Advances. The audit's books have no Sweep plans, so a proven outcome says whether an advance was
//! accepted. They then check that it could have been, and work out the amounts themselves.

use std::collections::BTreeMap;

use bitcoin::{Amount, OutPoint, Txid};
use quay_state::bridge::AdvanceOffer;
use quay_state::{AccountId, RequestId};

use super::{Books, Verdict, rows::Advance};
use crate::chain::BlockIndex;
use crate::chain::{Swept, TransactionIndex};
use crate::findings::{Promise, Violations};
use crate::units::signed;

impl Books<'_> {
    pub(super) fn enter_advances(
        &mut self,
        (id, lender): (RequestId, AccountId),
        offer: &AdvanceOffer,
        found: &mut Violations,
    ) -> Verdict {
        if self.notes.advances.get(&id) != Some(&true) {
            return Verdict::Refused;
        }
        for deposit in &offer.deposits {
            if let Err(what) = self.enter_advance((id, lender), offer, *deposit) {
                let text = format!("Quay block {} advances {deposit}, {what}", self.height);
                found.add(Promise::MintedOnce, text);
            }
        }
        Verdict::Transferred
    }

    fn enter_advance(
        &mut self,
        (id, lender): (RequestId, AccountId),
        offer: &AdvanceOffer,
        deposit: OutPoint,
    ) -> Result<(), &'static str> {
        let (terms, value) = self.chain.deposit(&deposit).ok_or("which is no deposit")?;
        let (block, confirmations) = self.confirmations(offer, deposit)?;
        if !terms.fast {
            return Err("whose owner never asked for that");
        } else if self.advances.contains_key(&deposit) || self.mints.contains_key(&deposit) {
            return Err("which was credited before");
        }
        let settings = &self.founding.settings;
        let blocks_saved = u32::from(settings.params.burial_blocks) + 1 - confirmations;
        let millionths = u128::from(settings.advance_millionths) * u128::from(blocks_saved);
        let fee = Amount::from_sat((u128::from(value.to_sat()) * millionths / 1_000_000) as u64);
        let minted = value.checked_sub(offer.sweep_fee_each).unwrap_or_default();
        let paid = minted.checked_sub(fee).ok_or("for less than nothing")?;

        let payer = self.accounts.index(lender);
        self.debit(id, payer, paid).then_some(()).ok_or("with coins that its lender lacks")?;
        self.accounts.credit(AccountId(terms.account), signed(paid));
        let (at, expected) = (self.height, (offer.sweep, minted));
        self.lenders.insert(lender);
        self.advances.insert(
            deposit,
            Advance { at, lender, paid, block, confirmations, expected, surplus: None },
        );
        let total = self.advanced.entry(block).or_default();
        *total += paid;
        (*total <= offer.limit).then_some(()).ok_or("past its lender's limit")
    }

    fn confirmations(
        &self,
        offer: &AdvanceOffer,
        deposit: OutPoint,
    ) -> Result<(BlockIndex, u32), &'static str> {
        let chain = self.chain;
        let tip = chain.block(&offer.tip).filter(|_| offer.tip == self.tip.hash);
        let tip = tip.ok_or("on a Keelchain block that its lender didn't name")?;
        let height = chain.find(&deposit.txid).and_then(|it| chain.height_under(tip, it));
        let block = height.and_then(|it| chain.ancestor(tip, it)).ok_or("which is not mined")?;
        let confirmations = chain[tip].height + 1 - chain[block].height;
        let sweep = chain.find(&offer.sweep).and_then(|it| chain.height_under(tip, it));
        let swept = sweep.map_or(0, |height| chain[tip].height + 1 - height);
        let params = &self.founding.settings.params;
        let is_recent = confirmations <= params.burial_blocks.into()
            || (swept > 0 && confirmations <= u32::from(params.refund_blocks) / 3);
        // Its fee and its limit go by the blocks that are left until its mint.
        is_recent.then_some((block, confirmations.min(swept + 1))).ok_or("which is too old")
    }

    /// Makes what comes back from an overdue Sweep's advanced deposits their lenders'. Its lots hold
    /// the deposits end to end, and an Unsweep has an output for each that its own lots hold enough of.
    pub(super) fn pass_on_advances(&mut self, sweep: TransactionIndex, deposits: &[Swept]) {
        let (chain, mut spans, mut kept) = (self.chain, BTreeMap::new(), 0);
        for (lot, value) in chain[sweep].overdue_lots() {
            if let Some((unsweep, _)) = chain.spend_of(&lot) {
                spans.entry(unsweep).or_insert(kept..kept).end += value.to_sat();
            }
            kept += value.to_sat();
        }
        let gross: u64 = deposits.iter().map(|it| it.value.to_sat()).sum();
        let fee_each = gross.saturating_sub(kept) / deposits.len().max(1) as u64;
        for (unsweep, span) in spans {
            let mut end = 0;
            let returned = deposits.iter().filter(|it| {
                let start = end;
                end += it.value.to_sat().saturating_sub(fee_each);
                end.min(span.end) >= start.max(span.start) + 2 * params::DUST_VALUE.to_sat()
            });
            for (vout, it) in (0..).zip(returned) {
                if let Some(&first) = self.advances.get(&it.deposit) {
                    let advance = Advance { at: self.height, paid: Amount::ZERO, ..first };
                    self.advances.insert(OutPoint::new(chain[unsweep].txid, vout), advance);
                }
            }
        }
    }

    /// Gives a lender its part of a mint, and returns the depositor's. The Sweep now shows whether
    /// the depositor was charged fairly.
    pub(super) fn repay_advance(
        &mut self,
        deposit: OutPoint,
        (sweep, minted): (Txid, Amount),
        found: &mut Violations,
    ) -> Amount {
        let Some(advance) = self.advances.get_mut(&deposit) else { return minted };
        let Advance { lender, expected, block, paid, .. } = *advance;
        // A limit caps what is at risk, and a block's later Sweeps may be advanced after this mint.
        let at_risk = self.advanced.entry(block).or_default();
        *at_risk = at_risk.checked_sub(paid).unwrap_or_default();
        let surplus = minted.checked_sub(expected.1).unwrap_or_default();
        advance.surplus = Some((self.height, surplus));
        if expected.0 == sweep && expected.1 != minted {
            let text = format!("the advance on {deposit} misstated its share of the Sweep's fee");
            found.add(Promise::MintedOnce, text);
        }
        self.accounts.credit(lender, signed(minted - surplus));
        surplus
    }
}
