//! One payout's row, and each step that it can take. No I/O.

use std::ops::Range;

use bitcoin::Amount;
use quay_state::{
    Expiry, KeyUse, Nonce, Outcome, PaymentTerms, Refusal, Rejection, RequestId,
    bridge::BridgeRefusal,
};
use serde::{Deserialize, Serialize};

use super::{
    order::Order,
    payout::{Payout, PayoutState},
};

/// The nonces of version 1 of the database, whose requests had no key.
pub(super) const UNKEYED_NONCES: Range<u64> = Nonce::UNKEYED_PAYOUTS;

/// How a payout was asked for. The service carries out a call's by itself. A file's row is sent only
/// by a run of a file that has it, so no restored database pays one that its payer has given up.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Origin {
    Api,
    File,
}

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub(super) struct Record {
    pub payout: Payout,
    pub origin: Origin,
    pub nonce: Nonce,
    /// The request that may be on its way.
    pub attempt: Option<Attempt>,
    /// Whether its key is to be closed unpaid: it was cancelled, or Quay won't take it.
    #[serde(alias = "is_cancelled")]
    pub is_given_up: bool,
    /// Whether Quay has its key as used for something else.
    #[serde(default)]
    pub is_taken: bool,
}

/// With the order and the nonce, these make a request. Processes that share a database send the same
/// one, which keeps gaps out of the account's nonces.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(super) struct Attempt {
    pub expiry_s: Expiry,
    pub fee_max: Amount,
    /// Whether nodes last rejected it for a reason that only the payer can mend.
    pub fails_at_expiry: bool,
    /// Whether it closes the key, and pays nothing.
    #[serde(default)]
    pub closes: bool,
}

/// What was learnt of a request.
#[derive(Debug, Clone)]
pub(super) enum News {
    Landed { outcome: Outcome, height: u64, parts: u64 },
    Rejected(Rejection),
    NeverExecuted,
    Undetermined,
}

impl Record {
    pub fn new(key: String, order: Order, origin: Origin, nonce: Nonce, now_ms: u64) -> Self {
        let payout = Payout {
            key,
            order,
            state: PayoutState::Pending,
            reason: None,
            created_ms: now_ms,
            request: None,
            height: None,
            parts: Vec::new(),
            overdue: false,
            reclaims: false,
            secret: None,
        };
        Self { payout, origin, nonce, attempt: None, is_given_up: false, is_taken: false }
    }

    /// Whether a request with no key may have paid it, which only its nonce would show.
    pub fn is_unkeyed(&self) -> bool {
        UNKEYED_NONCES.contains(&self.nonce.0)
    }

    /// Whether a sender may pay it, unless Quay has its key.
    pub fn is_owed(&self) -> bool {
        self.payout.state == PayoutState::Pending && !self.is_given_up
    }

    /// Whether `order` begins afresh under this one's key.
    pub fn gives_way_to(&self, order: &Order, origin: Origin) -> bool {
        match self.payout.state {
            PayoutState::Stopped => origin == Origin::File || self.is_repeated_by(order, origin),
            _ => self.is_taken && !self.is_repeated_by(order, origin),
        }
    }

    /// Whether `order` asks for this payout again. A file's caps follow the quote, so they don't count.
    pub fn is_repeated_by(&self, order: &Order, origin: Origin) -> bool {
        let own = &self.payout.order;
        (&own.to, own.amount, &own.memo) == (&order.to, order.amount, &order.memo)
            && (own.lock, &own.shares) == (order.lock, &order.shares)
            && (origin == Origin::File
                || (&own.reference, own.no_deadline) == (&order.reference, order.no_deadline))
            && ([origin, self.origin].contains(&Origin::File) || own.fee_max == order.fee_max)
    }

    /// Makes it the payout of a call that has repeated it.
    pub fn adopt(&mut self, fee_max: Option<u64>) {
        (self.origin, self.payout.order.fee_max) = (Origin::Api, fee_max);
    }

    /// Whether it has no request on its way that does what is wanted.
    pub fn needs_a_request(&self) -> bool {
        self.payout.state == PayoutState::Pending
            && !self.is_unkeyed()
            && self.attempt.is_none_or(|it| it.closes != self.is_given_up)
    }

    /// Takes up a request, unless another process was quicker.
    pub fn begin(&mut self, nonce: Nonce, attempt: Attempt, id: RequestId) {
        if self.needs_a_request() && (self.nonce, self.is_given_up) == (nonce, attempt.closes) {
            (self.attempt, self.payout.request) = (Some(attempt), Some(id));
        }
    }

    /// Asks for its key to be closed. A request that is on its way may be quicker.
    pub fn cancel(&mut self) {
        if matches!(
            self.payout.state,
            PayoutState::Pending | PayoutState::Stopped | PayoutState::Held
        ) {
            (self.payout.state, self.origin) = (PayoutState::Pending, Origin::Api);
            (self.is_given_up, self.payout.reason) = (true, Some("it was cancelled".into()));
        }
    }

    /// Nothing carries a file's row out by itself, so such a row stops instead.
    fn can_be_held(&self) -> bool {
        self.origin == Origin::Api && !self.is_given_up
    }

    /// Lets the sender try a held payout again.
    pub fn release(&mut self) {
        if self.payout.state == PayoutState::Held {
            (self.payout.state, self.payout.reason) = (PayoutState::Pending, None);
        }
    }

    /// A row's id names an invoice, which is still owed, so its key is left free.
    fn give_up(&mut self) {
        match self.origin {
            Origin::File if !self.is_given_up => self.payout.state = PayoutState::Stopped,
            _ => self.is_given_up = true,
        }
    }

    /// Takes in the proven row of its key. Its order has `own` terms, and makes so many `parts`.
    pub fn learn(&mut self, row: KeyUse, own: Option<PaymentTerms>, parts: u64) {
        use PayoutState::*;
        // A closed key says nothing of a request that had none.
        if !matches!(self.payout.state, Pending | Stopped | Held)
            || self.is_unkeyed() && row == KeyUse::Closed
        {
            return;
        }
        let payout = &mut self.payout;
        match row {
            KeyUse::Paid { terms, request, height, withdrawal } if Some(terms) == own => {
                payout.request = Some(request);
                payout.accept(height.0, withdrawal, parts);
            }
            KeyUse::Closed => {
                payout.state = Failed;
                if !self.is_given_up {
                    payout.reason = Some("its key was closed unpaid".into());
                }
            }
            KeyUse::Paid { .. } => {
                (payout.state, payout.request, self.is_taken) = (Unknown, None, true);
                payout.reason = Some("Quay has paid another order under its key".into());
            }
            KeyUse::Inherited => {
                payout.state = Unknown;
                payout.reason = Some("the bridge that this one replaces accepted its key".into());
            }
        }
    }

    /// Lets the row of its key settle a payout that version 1 called failed, which closed no key. Call
    /// [`Self::learn`] next.
    pub fn reopen_unkeyed_failure(&mut self, new_nonce: impl FnOnce() -> Nonce) {
        if self.payout.state == PayoutState::Failed && self.is_unkeyed() {
            (self.payout.state, self.is_given_up) = (PayoutState::Pending, true);
            (self.attempt, self.nonce) = (None, new_nonce());
        }
    }

    /// Takes in news of the request `id`, unless the payout has moved on from that.
    pub fn hear(&mut self, id: Option<RequestId>, news: News, new_nonce: impl FnOnce() -> Nonce) {
        use PayoutState::*;
        let is_open = matches!(
            (self.payout.state, &news),
            (Pending, _) | (Unknown | Held, News::Landed { .. })
        );
        if !is_open || self.payout.request != id || self.attempt.is_none() && !self.is_unkeyed() {
            return;
        }
        match news {
            News::Landed { outcome: Outcome::Accepted { number }, height, parts } => {
                match self.attempt.is_some_and(|it| it.closes) {
                    true => (self.payout.state, self.payout.height) = (Failed, Some(height)),
                    false => self.payout.accept(height, number, parts),
                }
            }
            News::Landed { outcome: Outcome::Refused(why), .. } => {
                self.explain(format!("the request {why}"));
                (self.attempt, self.nonce) = (None, new_nonce());
                if lacks_funds(&why) && self.can_be_held() {
                    self.payout.state = Held;
                } else if !passes_by_itself(&why, &self.payout.order) {
                    self.give_up();
                }
            }
            News::Rejected(why) => {
                let is_held = is_for_lack_of_funds(&why) && self.can_be_held();
                if let Some(attempt) = &mut self.attempt {
                    attempt.fails_at_expiry = !is_held && needs_the_payer(&why, &self.payout.order);
                }
                if is_held {
                    self.payout.state = Held;
                }
                self.explain(why.to_string());
            }
            News::NeverExecuted => {
                if self.attempt.take().is_some_and(|it| it.fails_at_expiry) {
                    self.give_up();
                }
                if self.is_unkeyed() {
                    self.nonce = new_nonce();
                }
            }
            News::Undetermined if self.is_unkeyed() => {
                self.payout.state = Unknown;
                self.payout.reason = Some("it may have landed, and no node has its outcome".into());
            }
            News::Undetermined => (self.attempt, self.nonce) = (None, new_nonce()),
        }
    }

    /// One that is given up keeps the reason for that.
    fn explain(&mut self, reason: String) {
        if !self.is_given_up {
            self.payout.reason = Some(reason);
        }
    }
}

fn lacks_funds(why: &Refusal) -> bool {
    matches!(why, Refusal::Overdraft { .. } | Refusal::OverLimit { .. })
}

fn is_for_lack_of_funds(why: &Rejection) -> bool {
    match why {
        Rejection::WouldBeRefused(why) => lacks_funds(why),
        _ => matches!(why, Rejection::FeeUnpayable { .. } | Rejection::OverLimit { .. }),
    }
}

fn passes_by_itself(why: &Refusal, order: &Order) -> bool {
    match why {
        Refusal::Bridge(BridgeRefusal::NoRoom | BridgeRefusal::DeepReorg) => true,
        Refusal::Bridge(BridgeRefusal::FeeOverCap { .. }) => order.fee_max.is_none(),
        _ => false,
    }
}

fn needs_the_payer(why: &Rejection, order: &Order) -> bool {
    match why {
        Rejection::WouldBeRefused(why) => !passes_by_itself(why, order),
        Rejection::Overloaded { .. } | Rejection::TooManyNonceRuns | Rejection::KeyUsed => false,
        _ => true,
    }
}

#[cfg(test)]
mod tests {
    use quay_state::{Digest, QuayHeight};

    use super::{PayoutState::*, *};

    const FIRST: RequestId = RequestId([1; 32]);
    const SECOND: RequestId = RequestId([2; 32]);
    const ATTEMPT: Attempt = Attempt {
        expiry_s: Expiry(9),
        fee_max: Amount::ZERO,
        fails_at_expiry: false,
        closes: false,
    };
    const CLOSING: Attempt = Attempt { closes: true, ..ATTEMPT };
    const OVERDRAFT: Refusal =
        Refusal::Overdraft { balance: Amount::ZERO, amount: Amount::ONE_SAT };
    const EXPIRED: Refusal = Refusal::Invoice(quay_state::InvoiceRefusal::Expired);
    const TERMS: PaymentTerms = PaymentTerms { payee: Digest([3; 32]), amount: Amount::ONE_SAT };
    const PAID: KeyUse =
        KeyUse::Paid { terms: TERMS, request: SECOND, height: QuayHeight(4), withdrawal: None };

    fn after(news: impl IntoIterator<Item = News>) -> Record {
        let mut record = Record::new("k".into(), Order::default(), Origin::Api, Nonce(1), 0);
        record.begin(Nonce(1), ATTEMPT, FIRST);
        news.into_iter().for_each(|news| record.hear(Some(FIRST), news, || Nonce(2)));
        record
    }

    fn landed(outcome: Outcome) -> News {
        News::Landed { outcome, height: 5, parts: 2 }
    }

    #[test]
    fn a_payout_fails_only_once_its_key_is_closed() {
        let rejected = || News::Rejected(Rejection::WouldBeRefused(EXPIRED));
        let accepted = || landed(Outcome::Accepted { number: None });
        assert!(!after([rejected()]).is_given_up);
        assert_eq!(after([rejected(), accepted()]).payout.state, Paid);
        let mut cancelled = after([]);
        cancelled.cancel();
        let refused = after([landed(Outcome::Refused(EXPIRED))]);
        for mut record in [after([rejected(), News::NeverExecuted]), refused, cancelled] {
            record.begin(record.nonce, ATTEMPT, SECOND);
            assert_eq!((record.payout.state, record.payout.request), (Pending, Some(FIRST)));
            record.begin(record.nonce, CLOSING, SECOND);
            let mut overtaken = record.clone();
            overtaken.learn(PAID, Some(TERMS), 1);
            record.hear(Some(SECOND), accepted(), || Nonce(3));
            assert_eq!((record.payout.state, overtaken.payout.state), (Failed, Paid));
        }
    }

    #[test]
    fn a_payout_that_lacks_funds_is_held_with_its_key_left_open() {
        let over_limit = News::Rejected(Rejection::OverLimit { left: Amount::ZERO });
        let rejected = News::Rejected(Rejection::WouldBeRefused(OVERDRAFT));
        for news in [over_limit, rejected, landed(Outcome::Refused(OVERDRAFT))] {
            let held = after([news]);
            assert_eq!((held.payout.state, held.needs_a_request()), (Held, false));
            let (mut released, mut approved, mut cancelled) = (held.clone(), held.clone(), held);
            released.release();
            released.hear(Some(FIRST), News::NeverExecuted, || Nonce(3));
            assert!(released.is_owed() && released.needs_a_request());
            approved.learn(PAID, Some(TERMS), 1);
            assert_eq!(approved.payout.state, Paid);
            cancelled.cancel();
            assert!(cancelled.is_given_up && cancelled.needs_a_request());
        }
    }

    #[test]
    fn a_withdrawal_waits_out_a_deep_reorg() {
        let why = Refusal::from(BridgeRefusal::DeepReorg);
        let rejected = News::Rejected(Rejection::WouldBeRefused(why));
        assert!(!after([rejected, News::NeverExecuted]).is_given_up);
    }

    #[test]
    fn the_row_of_its_key_settles_a_payout() {
        let other = PaymentTerms { amount: Amount::ONE_BTC, ..TERMS };
        for (row, own, state) in [
            (PAID, TERMS, Paid),
            (PAID, other, Unknown),
            (KeyUse::Closed, TERMS, Failed),
            (KeyUse::Inherited, TERMS, Unknown),
        ] {
            let mut record = after([]);
            record.learn(row, Some(own), 1);
            assert_eq!((record.payout.state, record.needs_a_request()), (state, false));
        }
    }

    #[test]
    fn a_row_that_quay_refuses_is_not_called_failed() {
        let mut record = Record { origin: Origin::File, ..after([]) };
        record.payout.order.fee_max = Some(7);
        record.hear(Some(FIRST), landed(Outcome::Refused(OVERDRAFT)), || Nonce(2));
        assert_eq!(record.payout.state, Stopped);
        assert!(record.gives_way_to(&Order::default(), Origin::Api));
        record.learn(KeyUse::Closed, None, 1);
        assert!(!record.gives_way_to(&Order::default(), Origin::File));
    }

    #[test]
    fn a_request_with_no_key_is_followed_only_once_it_is_proven_to_have_paid_nothing() {
        let no_room = landed(Outcome::Refused(BridgeRefusal::NoRoom.into()));
        for (news, is_sent) in [
            (vec![], false),
            (vec![News::Undetermined, News::NeverExecuted], false),
            (vec![News::NeverExecuted], true),
            (vec![no_room], true),
        ] {
            for attempt in [None, Some(ATTEMPT)] {
                let mut record =
                    Record { nonce: Nonce(UNKEYED_NONCES.start), attempt, ..after([]) };
                record.learn(KeyUse::Closed, None, 1);
                news.iter().for_each(|it| record.hear(Some(FIRST), it.clone(), || Nonce(2)));
                assert_eq!(record.needs_a_request(), is_sent, "{news:?}");
            }
        }
    }

    #[test]
    fn a_slower_process_cannot_end_a_newer_request() {
        let mut record = after([News::NeverExecuted]);
        record.begin(Nonce(1), ATTEMPT, SECOND);
        let before = record.clone();
        record.hear(Some(FIRST), News::NeverExecuted, || Nonce(2));
        assert_eq!(record, before);
    }

    #[test]
    fn a_payout_is_paid_only_once_each_of_its_parts_is() {
        use bitcoin::{Txid, hashes::Hash};
        use params::KeelHeight;
        use quay_state::bridge::{Withdrawal, WithdrawalStatus};
        let row = |status| Withdrawal {
            account: quay_state::AccountId([0; 32]),
            script: <_>::default(),
            amount: Amount::ZERO,
            fee: Amount::ZERO,
            requested: KeelHeight(0),
            parts_after: 0,
            earlier: None,
            later: None,
            reclaim: None,
            status,
        };
        let by = quay_state::bridge::Mined { txid: Txid::all_zeros(), height: KeelHeight(1) };
        let (paid, back) = (WithdrawalStatus::Paid(by), WithdrawalStatus::Reclaimed(KeelHeight(1)));
        for (first, second, state) in [
            (paid, WithdrawalStatus::Queued, Accepted),
            (paid, paid, Paid),
            (paid, back, PartlyReturned),
            (back, back, Returned),
        ] {
            let mut payout = after([landed(Outcome::Accepted { number: Some(7) })]).payout;
            payout.see(7, &row(first));
            payout.see(8, &row(second));
            assert_eq!(payout.state, state);
        }
    }
}
