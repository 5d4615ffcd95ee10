//! Escrow, and which withdrawal each output of a payout pays.

use bitcoin::{Amount, Script};
use quay_state::bridge::{WithdrawalId, WithdrawalStatus};

use super::{Books, Verdict, accounts::AccountIndex, rows::Part};
use crate::chain::{Kind, Role, TransactionIndex};
use crate::findings::{Promise, Violations};
use crate::units::signed;

impl Books<'_> {
    pub(super) fn escrow(
        &mut self,
        account: AccountIndex,
        script: &Script,
        parts: &[(Amount, Amount)],
        has_deadline: bool,
    ) -> Verdict {
        let (script, all) = (self.chain.script(script), &mut self.withdrawals);
        let first = WithdrawalId(all.parts.len() as u64);
        for (id, &(amount, fee)) in (first.0..).map(WithdrawalId).zip(parts) {
            all.open.extend(script.map(|script| (script, amount, id)));
            all.unsettled = (all.unsettled.0 + 1, all.unsettled.1 + amount);
            all.parts.push(Part {
                account,
                script,
                amount,
                fee,
                has_deadline,
                escrowed_at: self.height,
                asked_back_at: None,
                payout: None,
                settled_at: None,
            });
        }
        Verdict::Escrowed { first, parts: parts.len() as u32 }
    }

    /// Marks an unpaid withdrawal of `by`'s as asked back, and returns it, the first time.
    fn mark_asked_back(&mut self, by: AccountIndex, id: WithdrawalId) -> Option<Part> {
        let part = self.withdrawals.parts.get_mut(id.0 as usize);
        let is_new = |it: &&mut Part| it.asked_back_at.is_none() && it.payout.is_none();
        let part = part.filter(|part| part.account == by).filter(is_new)?;
        part.asked_back_at = Some(self.height);
        Some(*part)
    }

    /// The escrow returns at once, so any later payout of it is a second one.
    pub(super) fn cancel(&mut self, by: AccountIndex, id: WithdrawalId) {
        let Some(part) = self.mark_asked_back(by, id) else { return };
        self.withdrawals.end(id);
        self.accounts.change(by).balance += signed(part.amount + part.fee);
        self.tariff.so_far = self.tariff.so_far.saturating_sub(part.has_deadline.into());
    }

    pub(super) fn ask_back(&mut self, by: AccountIndex, id: WithdrawalId) {
        let Some(part) = self.mark_asked_back(by, id) else { return };
        self.accounts.change(by).due += signed(part.amount + part.fee);
        if let Some(WithdrawalStatus::Reclaimed(height)) = self.notes.endings.get(&id) {
            self.withdrawals.returning.insert((height.0, id));
        }
    }

    /// Quay dates a return by Keelchain's height, so it is certain once that height has passed.
    pub(super) fn return_reclaimed(&mut self) {
        while let Some(&(height, id)) = self.withdrawals.returning.first()
            && height < self.tip.height.0
        {
            self.withdrawals.returning.pop_first();
            let part = *self.withdrawals.end(id);
            if part.payout.is_none() {
                let holding = self.accounts.change(part.account);
                holding.due -= signed(part.amount + part.fee);
                holding.balance += signed(part.amount + part.fee);
            }
        }
    }

    /// Escrow becomes the operator's credit. Out of the escape output all of it leaves the vault.
    pub(super) fn settle_payout(&mut self, payout: TransactionIndex, found: &mut Violations) {
        let operator = match self.chain[payout].kind {
            Kind::Payout(id) => self.creditor(id),
            _ => None,
        };
        if self.chain[payout].stated_credit == Some(Amount::ZERO) {
            let batons = self.chain[payout].outputs.iter().filter(|it| it.role == Role::Baton);
            self.tariff.added_lanes += batons.skip(1).count() as u64;
        }
        for id in self.match_outputs(payout, found) {
            let part = &mut self.withdrawals.parts[id.0 as usize];
            part.settled_at = Some(self.height);
            let (amount, fee) = (signed(part.amount), signed(part.fee));
            if part.asked_back_at.is_some() {
                self.accounts.change(part.account).due -= amount + fee;
            }
            if let Some(&account) = self.bookkeepers.get(&part.account) {
                self.note_gain(account, "request_fees", -fee);
            }
            if let Kind::Payout(_) = self.chain[payout].kind {
                self.tariff.unpaid_blocks = 0;
            }
            if let Some(operator) = operator {
                self.accounts.change(operator).due += amount + fee;
            } else {
                self.page.redeemed += amount + fee;
            }
        }
    }

    /// A user is paid once its payout is mined, whether or not Quay has heard.
    pub(super) fn note_unsettled_payouts(&mut self, found: &mut Violations) {
        let chain = self.chain;
        for (_, index) in chain.mined() {
            let is_payout = matches!(chain[index].kind, Kind::Payout(_) | Kind::EscapePayout);
            if is_payout && !self.settled.contains_key(&index) {
                self.match_outputs(index, found);
            }
        }
    }

    /// Each output pays one open withdrawal with its script and amount. Among twins it is the one
    /// that Quay names, or else the oldest that Quay has no other story for.
    fn match_outputs(
        &mut self,
        payout: TransactionIndex,
        found: &mut Violations,
    ) -> Vec<WithdrawalId> {
        let (transaction, all) = (&self.chain[payout], &mut self.withdrawals);
        let rank = |id: &WithdrawalId| match self.notes.endings.get(id) {
            Some(WithdrawalStatus::Paid(by)) if by.txid == transaction.txid => 0,
            None => 1,
            Some(_) => 2,
        };
        let mut paid = Vec::new();
        for output in &transaction.outputs {
            let id = all.open_for(output).min_by_key(rank);
            if let Some(id) = id {
                let part = all.end(id);
                part.payout = Some(payout);
                let (amount, fee) = (part.amount, part.fee);
                let total = all.paid_by.entry(payout).or_default();
                *total = (total.0 + amount, total.1 + fee);
                paid.push(id);
            } else if let Some(id) = all.ended.get(&(output.script, output.value))
                && matches!(output.role, Role::Other | Role::Deposit)
            {
                let txid = transaction.txid;
                let text =
                    format!("{txid} pays withdrawal {id}, which was paid or reclaimed before");
                found.add(Promise::Paid, text);
            }
        }
        paid
    }
}
