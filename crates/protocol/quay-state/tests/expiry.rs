//! Requests' expiries, the nonces that accounts remember, and what those prove.

use std::collections::BTreeSet;

use proptest::prelude::*;
use quay_state::*;

use crate::ledger::{Ledger, MONTH_S, START_S};

#[test]
fn a_request_lands_until_its_expiry_and_is_then_proven_never_executed() {
    let mut ledger = Ledger::new();
    let [in_time, late] = [1, 2].map(|nonce| ledger.request(nonce, START_S + 60));
    let expiry_s = late.expiry_s;
    ledger.block_ms(expiry_s.time_ms() - 1, std::slice::from_ref(&in_time)).unwrap();
    assert_eq!(ledger.fate(&late), Fate::Open);

    let too_late = ledger.block(expiry_s.0, std::slice::from_ref(&late));
    assert_eq!(too_late, Err(Rejection::Expired { expiry_s }));
    ledger.block(expiry_s.0, &[]).unwrap();
    assert_eq!(ledger.state.screen(&late), Err(Rejection::Expired { expiry_s }));
    assert_eq!(
        [&in_time, &late].map(|it| ledger.fate(it)),
        [Fate::NonceSpent, Fate::NeverExecuted]
    );
}

#[test]
fn a_node_takes_an_expiry_of_a_month_and_none_much_longer() {
    let ledger = Ledger::new();
    assert_eq!(ledger.state.screen(&ledger.request(1, START_S + MONTH_S + 5)), Ok(()));
    let latest_s = Expiry(START_S + MONTH_S + 60);
    let too_long = ledger.state.screen(&ledger.request(1, latest_s.0 + 1));
    assert_eq!(too_long, Err(Rejection::ExpiresTooLate { latest_s }));
}

#[test]
fn a_saved_request_with_no_expiry_is_dead_and_is_judged_by_its_nonce() {
    let mut ledger = Ledger::new();
    ledger.block(START_S, &[ledger.request(1, START_S + 60)]).unwrap();
    let saved = |nonce| {
        let mut json = serde_json::to_value(ledger.request(nonce, 9)).unwrap();
        json.as_object_mut().unwrap().remove("expiry_s");
        json["salt"] = 77.into();
        serde_json::from_value::<Request>(json).unwrap()
    };
    assert_eq!(ledger.state.admit(&saved(2)), Err(Rejection::Expired { expiry_s: Expiry(0) }));
    assert_eq!([1, 2].map(|it| ledger.fate(&saved(it))), [Fate::NonceSpent, Fate::NeverExecuted]);
}

#[test]
fn five_thousand_hashed_nonces_all_land() {
    let mut ledger = Ledger::new();
    let hashed = |order: u64| u64::from_le_bytes(*Digest::of("", &order).0.first_chunk().unwrap());
    ledger.block(START_S, &ledger.requests((0..5_000).map(hashed), START_S + 60)).unwrap();
    assert!(!ledger.nonces().is_spent(Nonce(hashed(5_000))));
}

#[test]
fn requests_that_wait_days_for_approval_land_behind_any_number_of_others() {
    let mut ledger = Ledger::new();
    let held = ledger.requests((0..2_200).map(|nth| 2 * nth + 1), START_S + MONTH_S);
    for day in 0..5 {
        let (now_s, first) = (START_S + day * 86_400, u64::from(day) * 4_000);
        let others = ledger.requests((first..first + 4_000).map(|nth| 2 * nth), now_s + 60);
        ledger.block(now_s, &others).unwrap();
    }
    assert!(held.iter().all(|request| ledger.fate(request) == Fate::Open));
    ledger.block(START_S + 6 * 86_400, &held).unwrap();
}

#[test]
fn a_full_account_says_so_until_runs_expire_and_then_claims_nothing_that_it_forgot() {
    let mut ledger = Ledger::new();
    let (most, expiry_s) = (MAX_NONCE_RUNS as u64, START_S + 60);
    let landed = ledger.requests((1..=most).map(|nth| 10 * nth), expiry_s);
    ledger.block(START_S, &landed).unwrap();
    let (apart, unsent) = (ledger.request(5, expiry_s + 60), ledger.request(15, expiry_s));
    assert_eq!(ledger.state.admit(&apart), Err(Rejection::TooManyNonceRuns));
    ledger.block(START_S, &[ledger.request(11, expiry_s + 1)]).unwrap();

    ledger.block(expiry_s, &[apart]).unwrap();
    assert_eq!([&landed[1], &unsent].map(|it| ledger.fate(it)), [Fate::Forgotten; 2]);
    assert_eq!(ledger.fate(&landed[0]), Fate::NonceSpent, "its run has an unexpired request");
    assert!(landed.iter().all(|replay| ledger.state.admit(replay).is_err()));
}

#[test]
fn a_full_account_keeps_a_nonce_spent_while_a_rival_can_land() {
    let (mut ledger, expiry_s) = (Ledger::new(), START_S + 15);
    let (first, rivals) =
        (ledger.requests(7..10, expiry_s), ledger.requests(7..10, expiry_s + MONTH_S));
    ledger.block(START_S, &first).unwrap();
    let rows = ledger.state.row_count();
    let scattered = (2..MAX_NONCE_RUNS as u64 + 100).map(|nth| 10 * nth);
    ledger.block(expiry_s, &ledger.requests(scattered.clone().skip(200), expiry_s + 1)).unwrap();
    ledger.block(expiry_s + 1, &ledger.requests(scattered.take(200), expiry_s + 2)).unwrap();

    for now_s in [expiry_s + 1, expiry_s + MONTH_S - 1] {
        ledger.block(now_s, &[]).unwrap();
        for rival @ &Request { nonce, .. } in &rivals {
            assert_eq!(ledger.state.admit(rival), Err(Rejection::NonceSpent { nonce }));
        }
        for unused in [6, 10] {
            assert_eq!(ledger.state.admit(&ledger.request(unused, now_s + 1)), Ok(()));
        }
    }
    ledger.block(expiry_s + MONTH_S + 1, &[]).unwrap();
    assert_eq!(ledger.state.row_count(), rows);
}

#[test]
fn a_proof_lasts_a_month_in_an_account_with_many_runs_and_for_good_in_one_with_few() {
    for (runs, fate_later) in [(3, Fate::NeverExecuted), (NONCE_RUNS_KEPT, Fate::Forgotten)] {
        let (mut ledger, expiry_s) = (Ledger::new(), START_S + 60);
        let landed = ledger.requests((1..=runs as u64).map(|nth| 10 * nth), expiry_s);
        ledger.block(START_S, &landed).unwrap();
        let lost = ledger.request(5, expiry_s);
        for (now_s, fate) in
            [(expiry_s + MONTH_S - 1, Fate::NeverExecuted), (expiry_s + MONTH_S, fate_later)]
        {
            ledger.block(now_s, &[ledger.request(2 * u64::from(now_s), now_s + 1)]).unwrap();
            assert_eq!(ledger.fate(&lost), fate);
        }
    }
}

#[test]
fn a_deleted_account_proves_nothing_false_even_once_it_is_back() {
    let mut ledger = Ledger::new();
    let (landed, later) = (ledger.request(1, START_S + 60), ledger.request(2, START_S + 61));
    ledger.block(START_S, std::slice::from_ref(&landed)).unwrap();
    ledger.block(START_S + 100, &[]).unwrap();
    ledger.state.accounts.remove(&landed.account);
    ledger.state.deleted_accounts.insert((), later.expiry_s);
    let fates = |ledger: &Ledger| [&landed, &later].map(|it| ledger.fate(it));
    assert_eq!(fates(&ledger), [Fate::Forgotten, Fate::NeverExecuted]);
    ledger.state.credit(landed.account, Amount::ONE_BTC);
    assert_eq!(fates(&ledger), [Fate::Forgotten, Fate::NeverExecuted]);
    assert!(matches!(ledger.state.admit(&landed), Err(Rejection::Expired { .. })));
}

#[test]
fn a_free_request_that_spends_no_nonce_is_never_proven_unexecuted() {
    let ledger = Ledger::new();
    let report = bridge::BridgeAction::ReportClaim { operator: tx_graph::OperatorId(0) };
    let free = Request { fee: Amount::ZERO, action: report.into(), ..ledger.request(1, START_S) };
    assert_eq!(ledger.fate(&free), Fate::Forgotten);
}

#[test]
fn thousands_of_nonces_land_in_the_worst_order_and_shrink_to_one_run() {
    let (mut ledger, count) = (Ledger::new(), 2 * MAX_NONCE_RUNS as u64);
    let worst = (0..count).step_by(2).chain((1..count).step_by(2));
    ledger.block(START_S, &ledger.requests(worst, START_S + 60)).unwrap();
    let one_run = Some((0, vec![(0, count - 1, START_S + 60)]));
    assert_eq!(codec::encode(ledger.nonces()), codec::encode::<Option<(u32, _)>>(&one_run));
}

#[test]
fn a_run_outgrows_its_compact_form() {
    for extent in [u64::from(u16::MAX), u64::from(u32::MAX)] {
        let stored =
            |extent, expiry: u32| codec::encode(&Some((0u32, vec![(5u64, extent, expiry)])));
        let (mut nonces, last) = (codec::decode::<Nonces>(&stored(extent, 7)).unwrap(), 5 + extent);
        nonces.spend(Nonce(last + 1), Expiry(9), 0);
        let spent = [4, 5, last, last + 1, last + 2].map(|it| nonces.is_spent(Nonce(it)));
        assert_eq!(spent, [false, true, true, true, false]);
        assert_eq!(codec::encode(&nonces), stored(extent + 1, 9));
    }
}

proptest! {
    #[test]
    fn nonces_behave_as_a_set(spent in prop::collection::vec(0..40u64, 0..60), offset in 0..2u64) {
        let nonce = |small| Nonce(small + offset * (u64::MAX - 39));
        let mut nonces = Nonces::default();
        for &small in &spent {
            if !nonces.is_spent(nonce(small)) {
                nonces.spend(nonce(small), Expiry(1), 0);
            }
        }
        let nonces: Nonces = codec::decode(&codec::encode(&nonces)).unwrap();
        for small in 0..40 {
            prop_assert_eq!(nonces.is_spent(nonce(small)), spent.contains(&small));
        }
    }

    /// Each step lets days pass, signs a request, and sends it or an earlier one.
    #[test]
    fn over_months_nothing_lands_twice_and_no_fate_is_false(
        steps in prop::collection::vec((0..3u32, 0..300u64, 1..30u32, 0..4usize), 0..120),
    ) {
        let (mut ledger, mut now_s) = (Ledger::new(), START_S);
        let (mut signed, mut landed, mut dead) = (Vec::new(), BTreeSet::new(), BTreeSet::new());
        let mut used = BTreeSet::new();
        for (days, nonce, lifetime_days, back) in steps {
            now_s += days * 86_400;
            signed.push(ledger.request(nonce, now_s + lifetime_days * 86_400));
            let sent = signed[signed.len().saturating_sub(1 + back.pow(3))].clone();
            if ledger.block(now_s, std::slice::from_ref(&sent)).is_ok() {
                prop_assert!(landed.insert(sent.id()));
                used.insert(sent.nonce);
            }
            for request in &signed {
                match ledger.fate(request) {
                    Fate::NeverExecuted => drop(dead.insert(request.id())),
                    Fate::NonceSpent => prop_assert!(used.contains(&request.nonce)),
                    Fate::Open => prop_assert!(!landed.contains(&request.id())),
                    Fate::Forgotten => prop_assert!(request.expiry_s.0 + MONTH_S <= now_s),
                }
            }
            prop_assert!(landed.is_disjoint(&dead));
        }
    }
}
