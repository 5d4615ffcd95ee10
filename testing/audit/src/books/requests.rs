//! Booking the requests that move money, or that say how later ones will.

use bitcoin::{Amount, FeeRate, Script, SignedAmount, TxOut};
use quay_state::bridge::BridgeAction;
use quay_state::{AccountId, Action, Request, RequestId};

use super::{
    Books,
    accounts::AccountIndex,
    rows::{Landed, Verdict},
};
use crate::findings::{Promise, Violations};
use crate::units::signed;

const PARTS_MAX: u64 = 4_096;
/// A sequencer's report of the going fee rate is capped at this many times the normal one.
const FEE_TIMES_MAX: u64 = 1_000;

impl Books<'_> {
    pub(super) fn enter_request(
        &mut self,
        request: &Request,
        proposer: AccountId,
        found: &mut Violations,
    ) {
        let (id, at) = (request.id(), self.height);
        let payer = self.accounts.index(request.account);
        if !self.may_have(payer, signed(request.fee)) {
            let text = format!("request {id} in Quay block {at} pays a fee that it doesn't have");
            return found.add(Promise::Backed, text);
        }
        if !self.policies.authorize(request) || !self.policies.cover(request, request.fee) {
            let text = format!("request {id} in Quay block {at} is against its account's policy");
            found.add(Promise::Final, text);
        }
        if request.fee > Amount::ZERO {
            self.policies.spend(request, request.fee);
            self.accounts.change(payer).balance -= signed(request.fee);
            let rows = match request.action.plain() {
                Action::PayMany { payments } => 1 + payments.len() as u64,
                Action::Lock(_) => 3,
                _ => 1,
            };
            let burned = signed(request.fee.min(self.founding.network.fee / 2 * rows));
            self.accounts.credit(proposer, signed(request.fee) - burned);
            self.page.issued -= burned;
            if !matches!(request.action, Action::Bridge(BridgeAction::Advance(_))) {
                self.note_request_fee(request.account, signed(request.fee));
            }
        }
        let verdict = match self.breaks_an_invoice(request) {
            true => Verdict::Refused,
            false => self.enter_action((id, request), payer, found),
        };
        if verdict != Verdict::Refused {
            self.settle_invoices(request);
        }
        let is_free_unlock =
            request.fee == Amount::ZERO && matches!(request.action, Action::Unlock { .. });
        if verdict != Verdict::Unjudged
            && !is_free_unlock
            && !self.nonces.insert((payer, request.nonce.0))
        {
            let text = format!("request {id} in Quay block {at} uses a nonce a second time");
            found.add(Promise::Final, text);
        }
        if let Some(key) = request.action.key() {
            if self.used_keys.contains(&(payer, key)) {
                let text = format!("request {id} in Quay block {at} uses a key a second time");
                found.add(Promise::Final, text);
            }
            self.used_keys.extend((verdict != Verdict::Refused).then_some((payer, key)));
        }
        self.requests.entry(id).or_insert(Landed { at, verdict });
    }

    fn enter_action(
        &mut self,
        (id, request): (RequestId, &Request),
        payer: AccountIndex,
        found: &mut Violations,
    ) -> Verdict {
        match request.action.plain() {
            Action::Keyed { .. } | Action::CloseKey { .. } | Action::CloseInvoice { .. } => {
                Verdict::Unjudged
            }
            Action::Transfer { to, amount, .. } if self.pay((id, request), payer, *amount) => {
                self.accounts.credit(*to, signed(*amount));
                Verdict::Transferred
            }
            Action::Transfer { .. } => Verdict::Refused,
            Action::PayMany { payments } => {
                let total =
                    payments.iter().try_fold(Amount::ZERO, |sum, it| sum.checked_add(it.amount));
                if !total.is_some_and(|total| self.pay((id, request), payer, total)) {
                    return Verdict::Refused;
                }
                payments.iter().for_each(|it| self.accounts.credit(it.to, signed(it.amount)));
                Verdict::Transferred
            }
            Action::Lock(terms)
                if self.may_lock(terms) && self.pay((id, request), payer, terms.amount) =>
            {
                self.enter_lock(id, request.account, terms)
            }
            Action::Lock(_) => Verdict::Refused,
            Action::Unlock { lock, secret } => self.enter_unlock(*lock, secret, found),
            Action::Decline { lock } => self.enter_decline(*lock, request.account),
            Action::Bridge(
                action @ (BridgeAction::Withdraw { script, amount, fee_max }
                | BridgeAction::WithdrawWithoutDeadline { script, amount, fee_max }),
            ) => {
                let has_deadline = matches!(action, BridgeAction::Withdraw { .. });
                let parts = self.price(script, *amount);
                let fee = parts.iter().map(|(_, fee)| *fee).sum();
                if !parts.is_empty()
                    && (!has_deadline || !self.had_no_room((id, request.account), &parts, found))
                    && fee <= *fee_max
                    && self.pay((id, request), payer, *amount + fee)
                {
                    self.tariff.so_far += if has_deadline { parts.len() as u64 } else { 0 };
                    self.escrow(payer, script, &parts, has_deadline)
                } else {
                    Verdict::Refused
                }
            }
            Action::Bridge(BridgeAction::Advance(offer)) => {
                self.note_gain(request.account, "offer_fees", -signed(request.fee));
                self.enter_advances((id, request.account), offer, found)
            }
            Action::Bridge(BridgeAction::Seat(action)) => {
                self.enter_seat_action((id, request.account), action);
                Verdict::Unjudged
            }
            Action::Bridge(action) => {
                self.note_action(request.account, payer, action);
                Verdict::Unjudged
            }
            Action::Endorse(candidacy) => {
                self.committee.endorse(request.account, candidacy.as_deref());
                Verdict::Unjudged
            }
            Action::SetPolicy(policy) => {
                self.policies.set(request.account, policy);
                Verdict::Unjudged
            }
        }
    }

    /// A debit that counts towards a hot key's limit.
    fn pay(
        &mut self,
        (id, request): (RequestId, &Request),
        payer: AccountIndex,
        amount: Amount,
    ) -> bool {
        let kept = self.policies.kept_from(request, self.founding.network.fee);
        let needed = amount.checked_add(kept).unwrap_or(amount);
        let is_paid = self.policies.cover(request, amount) && self.debit(id, payer, needed);
        if is_paid {
            self.accounts.change(payer).balance += signed(kept);
            self.policies.spend(request, amount);
        }
        is_paid
    }

    /// Whether an account has `amount`, if Quay has paid out all that is up to it.
    fn may_have(&self, account: AccountIndex, amount: SignedAmount) -> bool {
        let holding = self.accounts.now(account);
        let lacking = amount - (holding.balance + holding.due);
        !lacking.is_positive() || lacking <= self.stakes_repaid_to(Some(account))
    }

    /// Where it depends on whether Quay has paid out what is due, the certified outcome decides.
    pub(super) fn debit(
        &mut self,
        request: RequestId,
        payer: AccountIndex,
        amount: Amount,
    ) -> bool {
        let (holding, amount) = (self.accounts.now(payer), signed(amount));
        let is_covered = amount <= holding.balance
            || (self.may_have(payer, amount) && !self.notes.refused.contains(&request));
        if is_covered {
            self.accounts.change(payer).balance -= amount;
        }
        is_covered
    }

    /// The amount and fee of each part of a withdrawal; no parts, if it must be refused.
    fn price(&self, script: &Script, amount: Amount) -> Vec<(Amount, Amount)> {
        let settings = &self.founding.settings;
        let kinds = [
            Script::is_p2tr,
            Script::is_p2wsh,
            Script::is_p2wpkh,
            Script::is_p2sh,
            Script::is_p2pkh,
        ];
        let count = amount.to_sat().div_ceil(settings.batch_max.to_sat());
        if !kinds.iter().any(|is| is(script))
            || amount < settings.withdrawal_min
            || count > PARTS_MAX
        {
            return Vec::new();
        }
        let mut rates = self.fee_reports.clone();
        let median = rates.len() / 2;
        let rate = *rates.select_nth_unstable(median).1;
        let vbytes = TxOut { value: amount, script_pubkey: script.into() }.size() as u64;
        let for_bytes = self.tariff.fee(rate, vbytes, self.operators_lanes());
        let mut left = amount;
        let part = |parts_left| {
            let part = Amount::from_sat(left.to_sat().div_ceil(parts_left));
            left -= part;
            (part, for_bytes + part * u64::from(settings.fee_millionths) / 1_000_000)
        };
        (1..=count).rev().map(part).collect()
    }

    fn note_action(&mut self, from: AccountId, index: AccountIndex, action: &BridgeAction) {
        let founding = self.founding;
        match *action {
            BridgeAction::Reclaim { withdrawal, .. } => self.ask_back(index, withdrawal),
            BridgeAction::Cancel { withdrawal } => self.cancel(index, withdrawal),
            BridgeAction::ReportClaim { operator } => _ = self.reporters.insert(operator, from),
            BridgeAction::Release { lot, .. } => {
                if let Some(operator) = self.seat_of(from)
                    && let Some(creditor) = self.creditor(operator)
                {
                    let shown = self.credit_shown.entry((operator, lot.0));
                    let shown = shown.or_insert(SignedAmount::ZERO);
                    *shown = self.accounts.now(creditor).due.max(*shown);
                }
            }
            BridgeAction::Redeem { ref redeem, .. } => {
                if let Some((operator, receipt)) = self.seat_of(from).zip(redeem.receipts.first())
                    && let Some(creditor) = self.creditor(operator)
                {
                    let shown = self.credit_redeemed.entry((operator, receipt.outpoint));
                    let shown = shown.or_insert(SignedAmount::ZERO);
                    *shown = self.accounts.now(creditor).due.max(*shown);
                }
            }
            BridgeAction::ReportFeeRate(rate) => {
                let normal = founding.settings.params.normal_fee_rate;
                let most = normal.checked_mul(FEE_TIMES_MAX).unwrap_or(FeeRate::MAX);
                let seat = self.committee.seat(from);
                if let Some(report) = seat.and_then(|seat| self.fee_reports.get_mut(seat)) {
                    *report = rate.min(most).max(FeeRate::BROADCAST_MIN);
                }
            }
            _ => {}
        }
    }
}
