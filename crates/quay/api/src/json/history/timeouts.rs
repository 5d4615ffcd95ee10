//! Marking the crossings on a page that have waited too long.

use axum::Json;
use indexer::history::{Page, Record, Timeout};
use quay_state::State;
use quay_state::bridge::WithdrawalId;

use crate::bridge::{DepositState, DepositView, WithdrawalState, WithdrawalView};
use crate::service::Service;

pub(super) fn with_timeouts(service: &Service, mut page: Page) -> Json<Page> {
    let head = service.replica.head();
    for item in page.items.iter_mut().chain(&mut page.subject) {
        item.timeout = timeout_of(head.state(), &item.record);
    }
    Json(page)
}

fn timeout_of(state: &State, record: &Record) -> Option<Timeout> {
    match record {
        Record::Deposit(it) => match DepositView::of(state, it.outpoint)?.state {
            DepositState::Expiring => Some(Timeout::Near),
            DepositState::Refundable => Some(Timeout::Passed),
            _ => None,
        },
        Record::Withdrawal(it) => {
            let now = WithdrawalView::of(state, WithdrawalId(it.id))?.state;
            (now == WithdrawalState::Reclaimable).then_some(Timeout::Passed)
        }
        _ => None,
    }
}
