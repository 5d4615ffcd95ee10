//! One payout's row, and each step that it can take. No I/O.

use bitcoin::{Amount, Txid};
use quay_state::{
    Expiry, Nonce, Outcome, Refusal, Rejection, RequestId,
    bridge::{BridgeRefusal, Withdrawal, WithdrawalStatus},
};
use serde::{Deserialize, Serialize};
use strum::Display;
use utoipa::ToSchema;

use super::order::Order;

/// A payment, and how far it has come.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize, ToSchema)]
pub(crate) struct Payout {
    /// Its idempotency key, as it was first given.
    pub key: String,
    pub order: Order,
    pub state: PayoutState,
    /// Why it waits or has failed, for people.
    #[schema(required)]
    pub reason: Option<String>,
    /// When it was first asked for, in milliseconds of Unix time.
    pub created_ms: u64,
    /// The id of its latest request to Quay.
    #[schema(value_type = Option<String>, required)]
    pub request: Option<RequestId>,
    /// The block of Quay that holds that request.
    #[schema(required)]
    pub height: Option<u64>,
    /// Its withdrawals. A large one is paid in several parts, and a transfer has none.
    pub parts: Vec<Part>,
}

/// `pending` is not yet in a block of Quay. `accepted` is a withdrawal that waits for Keelchain.
/// `paid`, `failed` (proven never to be paid), `returned` (reclaimed or cancelled) and
/// `partly_returned` are final. `unknown` may have been paid, and is never sent again.
#[derive(
    Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema, Display,
)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub(crate) enum PayoutState {
    Pending,
    Accepted,
    Paid,
    Failed,
    Returned,
    PartlyReturned,
    Unknown,
}

/// One withdrawal.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize, ToSchema)]
pub(crate) struct Part {
    /// Its id on Quay.
    pub withdrawal: u64,
    /// `accepted`, `paid` or `returned`.
    pub state: PayoutState,
    /// The buried transaction that paid it.
    #[schema(value_type = Option<String>, required)]
    pub txid: Option<Txid>,
}

/// How a payout was asked for.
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
    /// Whether its caller has asked that it be sent no more.
    pub is_cancelled: bool,
}

/// With the order and the nonce, these make a request. A request's id leaves out its signature, so
/// none is stored, and a new key can sign the very same request.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(super) struct Attempt {
    pub expiry_s: Expiry,
    pub fee_max: Amount,
    /// Whether nodes last rejected it for a reason that only the payer can mend.
    pub fails_at_expiry: bool,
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
        };
        Self { payout, origin, nonce, attempt: None, is_cancelled: false }
    }

    /// Whether a file's row may take this one's key. A row's id names an invoice, which is still owed
    /// after a failure. An API's caller may have acted on `failed`, so that stands for good.
    pub fn gives_way_to(&self, origin: Origin) -> bool {
        (self.origin, origin, self.payout.state)
            == (Origin::File, Origin::File, PayoutState::Failed)
    }

    /// Whether `order` asks for this payout again. A file's caps follow the quote, so they don't count.
    pub fn is_repeated_by(&self, order: &Order, origin: Origin) -> bool {
        let own = &self.payout.order;
        match origin {
            Origin::Api => own == order,
            Origin::File => {
                (&own.to, own.amount, &own.memo) == (&order.to, order.amount, &order.memo)
            }
        }
    }

    /// Its nonce, if it has failed without spending that.
    pub fn unused_nonce(&self) -> Option<Nonce> {
        let Payout { state, height, .. } = self.payout;
        (state == PayoutState::Failed && height.is_none()).then_some(self.nonce)
    }

    /// Adopts a request, unless another process was quicker.
    pub fn begin(&mut self, nonce: Nonce, attempt: Attempt, id: RequestId) {
        if self.payout.state == PayoutState::Pending
            && self.attempt.is_none()
            && self.nonce == nonce
        {
            (self.attempt, self.payout.request) = (Some(attempt), Some(id));
        }
    }

    /// Stops a pending payout. A request that is on its way can still land until it expires.
    pub fn cancel(&mut self) {
        if self.payout.state == PayoutState::Pending {
            (self.is_cancelled, self.payout.reason) = (true, Some("it was cancelled".into()));
            if self.attempt.is_none() {
                self.payout.state = PayoutState::Failed;
            }
        }
    }

    /// Takes in news of the request `id`, unless the payout has moved on from that.
    pub fn hear(&mut self, id: RequestId, news: News, new_nonce: impl FnOnce() -> Nonce) {
        use PayoutState::*;
        let payout = &mut self.payout;
        let is_open =
            matches!((payout.state, &news), (Pending, _) | (Unknown, News::Landed { .. }));
        let Some(attempt) = self.attempt.as_mut().filter(|_| is_open && payout.request == Some(id))
        else {
            return;
        };
        match news {
            News::Landed { outcome: Outcome::Accepted { number }, height, parts } => {
                let ids = number.into_iter().flat_map(|first| first..first + parts);
                let part = |withdrawal| Part { withdrawal, state: Accepted, txid: None };
                payout.parts = ids.map(part).collect();
                payout.state = if number.is_some() { Accepted } else { Paid };
                (payout.height, payout.reason) = (Some(height), None);
            }
            News::Landed { outcome: Outcome::Refused(why), height, .. } => {
                payout.reason = Some(format!("the request {why}"));
                if passes_by_itself(&why, &payout.order) {
                    (payout.state, self.attempt, self.nonce) = (Pending, None, new_nonce());
                } else {
                    (payout.state, payout.height) = (Failed, Some(height));
                }
            }
            News::Rejected(why) => {
                attempt.fails_at_expiry = needs_the_payer(&why, &payout.order);
                payout.reason = Some(why.to_string());
            }
            News::NeverExecuted if attempt.fails_at_expiry => payout.state = Failed,
            News::NeverExecuted => self.attempt = None,
            News::Undetermined => {
                payout.state = Unknown;
                payout.reason = Some("it may have landed, and no node has its outcome".into());
            }
        }
        if self.is_cancelled {
            self.cancel();
        }
    }
}

impl Payout {
    /// Takes in the proven row of one of its withdrawals.
    pub(super) fn see(&mut self, withdrawal: u64, row: &Withdrawal) {
        use PayoutState::*;
        let Some(part) = self.parts.iter_mut().find(|it| it.withdrawal == withdrawal) else {
            return;
        };
        match row.status {
            WithdrawalStatus::Paid(by) => (part.state, part.txid) = (Paid, Some(by.txid)),
            WithdrawalStatus::Reclaimed(_) => part.state = Returned,
            _ => {}
        }
        let has = |state| self.parts.iter().any(|part| part.state == state);
        self.state = match (has(Accepted), has(Paid), has(Returned)) {
            (true, ..) => Accepted,
            (false, true, true) => PartlyReturned,
            (false, true, false) => Paid,
            (false, false, _) => Returned,
        };
    }
}

fn passes_by_itself(why: &Refusal, order: &Order) -> bool {
    match why {
        Refusal::Bridge(BridgeRefusal::NoRoom) => true,
        Refusal::Bridge(BridgeRefusal::FeeOverCap { .. }) => order.fee_max.is_none(),
        _ => false,
    }
}

fn needs_the_payer(why: &Rejection, order: &Order) -> bool {
    match why {
        Rejection::WouldBeRefused(why) => !passes_by_itself(why, order),
        Rejection::Overloaded { .. } | Rejection::TooManyNonceRuns => false,
        _ => true,
    }
}

#[cfg(test)]
mod tests {
    use super::{PayoutState::*, *};

    const FIRST: RequestId = RequestId([1; 32]);
    const SECOND: RequestId = RequestId([2; 32]);
    const ATTEMPT: Attempt =
        Attempt { expiry_s: Expiry(9), fee_max: Amount::ZERO, fails_at_expiry: false };
    const OVERDRAFT: Refusal =
        Refusal::Overdraft { balance: Amount::ZERO, amount: Amount::ONE_SAT };

    fn after(news: impl IntoIterator<Item = News>) -> Record {
        let mut record = Record::new("k".into(), Order::default(), Origin::Api, Nonce(1), 0);
        record.begin(Nonce(1), ATTEMPT, FIRST);
        news.into_iter().for_each(|news| record.hear(FIRST, news, || Nonce(2)));
        record
    }

    fn landed(outcome: Outcome) -> News {
        News::Landed { outcome, height: 5, parts: 2 }
    }

    #[test]
    fn a_rejection_is_final_only_once_the_request_is_proven_dead() {
        let rejected = || News::Rejected(Rejection::WouldBeRefused(OVERDRAFT));
        assert_eq!(after([rejected()]).payout.state, Pending);
        assert_eq!(after([rejected(), News::NeverExecuted]).payout.state, Failed);
        let denied_and_passed_on = [rejected(), landed(Outcome::Accepted { number: None })];
        assert_eq!(after(denied_and_passed_on).payout.state, Paid);
    }

    #[test]
    fn a_second_request_is_made_only_after_the_first_is_proven_to_have_paid_nothing() {
        let overloaded = || News::Rejected(Rejection::Overloaded { retry_seconds: 1 });
        let no_room = landed(Outcome::Refused(BridgeRefusal::NoRoom.into()));
        for (news, request, nonce) in [
            (vec![], FIRST, 1),
            (vec![overloaded()], FIRST, 1),
            (vec![News::Undetermined, News::NeverExecuted], FIRST, 1),
            (vec![landed(Outcome::Refused(OVERDRAFT))], FIRST, 1),
            (vec![overloaded(), News::NeverExecuted], SECOND, 1),
            (vec![no_room], SECOND, 2),
        ] {
            let mut record = after(news);
            record.begin(record.nonce, ATTEMPT, SECOND);
            assert_eq!((record.payout.request, record.nonce), (Some(request), Nonce(nonce)));
        }
    }

    #[test]
    fn a_cancelled_payout_fails_only_if_its_request_never_lands() {
        let paid = landed(Outcome::Accepted { number: None });
        for (news, state) in [(News::NeverExecuted, Failed), (paid, Paid)] {
            let mut record = after([]);
            record.cancel();
            assert_eq!(record.payout.state, Pending);
            record.hear(FIRST, news, || Nonce(2));
            assert_eq!(record.payout.state, state);
        }
    }

    #[test]
    fn a_slower_process_cannot_end_a_newer_request() {
        let mut record = after([News::NeverExecuted]);
        record.begin(Nonce(1), ATTEMPT, SECOND);
        let before = record.clone();
        record.hear(FIRST, News::NeverExecuted, || Nonce(2));
        assert_eq!(record, before);
    }

    #[test]
    fn a_payout_is_paid_only_once_each_of_its_parts_is() {
        use bitcoin::hashes::Hash;
        use params::KeelHeight;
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
