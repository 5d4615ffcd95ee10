//! Payments that are made at most once under a key.

use quay_state::{Rejection::KeyUsed, bridge::BridgeAction, *};

use crate::ledger::{FEE, Ledger, MONTH_S, NETWORK, START_S};

const KEY: PaymentKey = PaymentKey([5; 32]);

fn payee() -> AccountId {
    AccountKey::from_seed([9; 32]).id()
}

fn payment(units: u64) -> Action {
    Action::transfer(payee(), Amount::from_sat(units)).under(KEY)
}

fn asking(ledger: &Ledger, nonce: u64, action: Action) -> Request {
    Request { fee: FEE + key_fee(FEE), action, ..ledger.request(nonce, START_S + 9 * MONTH_S) }
}

/// Spends a nonce that a payment with no key may not have.
fn closing(ledger: &Ledger, nonce: u64, expiry_s: u32) -> Request {
    let action = Action::CloseKey { key: PaymentKey::named(payee(), &nonce.to_string()) };
    Request { fee: FEE + key_fee(FEE), action, ..ledger.request(nonce, expiry_s) }
}

fn row(ledger: &Ledger) -> Option<KeyUse> {
    let row = ledger.state.read(KEY.row(ledger.model.account).bytes());
    row.map(|it| codec::decode(&it).unwrap())
}

#[test]
fn a_key_is_paid_once_whatever_the_nonce_and_however_much_later() {
    let mut ledger = Ledger::new();
    let [first, second] = [1, 7].map(|nonce| asking(&ledger, nonce, payment(50)));
    assert_eq!(ledger.block(START_S, &[first.clone(), second.clone()]), Err(KeyUsed));
    ledger.block(START_S, std::slice::from_ref(&first)).unwrap();
    let close = asking(&ledger, 8, Action::CloseKey { key: KEY });
    for late in [second, asking(&ledger, 9, payment(51)), close] {
        assert_eq!(ledger.block(START_S + 8 * MONTH_S, &[late]), Err(KeyUsed));
    }
    let (terms, request, height) = (payment(50).terms().unwrap(), first.id(), QuayHeight(1));
    assert_eq!(row(&ledger), Some(KeyUse::Paid { terms, request, height, withdrawal: None }));
    assert_eq!(ledger.state.balance(&payee()).to_sat(), 50);
}

#[test]
fn a_refusal_leaves_a_key_free_and_a_closed_key_is_never_paid() {
    let mut ledger = Ledger::new();
    ledger.block(START_S, &[asking(&ledger, 1, payment(1 << 40))]).unwrap();
    assert_eq!(row(&ledger), None);
    ledger.block(START_S, &[asking(&ledger, 2, Action::CloseKey { key: KEY })]).unwrap();
    assert_eq!(ledger.block(START_S, &[asking(&ledger, 3, payment(1))]), Err(KeyUsed));
    assert_eq!(row(&ledger), Some(KeyUse::Closed));
}

#[test]
fn no_account_can_use_up_a_key_of_another() {
    let mut ledger = Ledger::new();
    let funding = asking(&ledger, 1, Action::transfer(payee(), Amount::from_sat(100)));
    let close = Request { account: payee(), ..asking(&ledger, 1, Action::CloseKey { key: KEY }) };
    ledger.block(START_S, &[funding, close]).unwrap();
    assert_eq!(row(&ledger), None);
}

#[test]
fn a_key_is_paid_for_and_goes_only_on_a_payment() {
    let ledger = Ledger::new();
    let cheap = Request { fee: FEE, ..asking(&ledger, 1, payment(1)) };
    assert_eq!(ledger.state.admit(&cheap), Err(Rejection::FeeTooLow { required: FEE * 2 }));
    let cancel = BridgeAction::Cancel { withdrawal: bridge::WithdrawalId(0) };
    for action in [cancel.into(), Action::Endorse(None), payment(1)] {
        let request = asking(&ledger, 1, action.under(KEY));
        assert_eq!(ledger.state.admit(&request), Err(Rejection::NotAPayment));
    }
    assert_eq!(codec::decode::<Action>(&codec::encode(&payment(1))).unwrap(), payment(1));
    assert!(codec::decode::<Action>(&codec::encode(&payment(1).under(KEY))).is_err());
}

#[test]
fn a_hot_key_keeps_to_its_limit_and_its_payees_under_a_key() {
    let (mut ledger, hot) = (Ledger::new(), AccountKey::from_seed([20; 32]));
    let (daily_limit, payees) = (Amount::from_sat(100), vec![Payee::Account(payee())]);
    let hot_key = Some(HotKey { key: hot.id(), daily_limit, payees });
    let policy = Policy { hot_key, ..Policy::of_one_key(ledger.model.account) };
    let fee = policy_fee(FEE, &policy);
    let setting = Request { fee, ..asking(&ledger, 0, Action::SetPolicy(policy.into())) };
    ledger.block(START_S, &[setting]).unwrap();
    let mut by_hot_key = |nonce, action| {
        let mut request = Request { signature: <_>::default(), ..asking(&ledger, nonce, action) };
        hot.approve(NETWORK, &mut request);
        ledger.block(START_S, &[request]).map(|()| ledger.state.balance(&payee()).to_sat())
    };
    let theft = Action::transfer(hot.id(), Amount::ONE_SAT).under(KEY);
    assert_eq!(by_hot_key(1, theft), Err(Rejection::Unauthorized));
    assert_eq!(by_hot_key(1, payment(60)), Ok(60));
    let key = PaymentKey([6; 32]);
    assert_eq!(by_hot_key(2, payment(60).plain().clone().under(key)), Ok(60));
    assert_eq!(by_hot_key(3, Action::CloseKey { key }), Ok(60));
}

#[test]
fn only_the_leading_zeros_of_a_number_make_no_other_key() {
    let [padded, bare] = [["00101", "00", "0a", "0-1"], ["101", "0", "a", "-1"]]
        .map(|names| names.map(|it| PaymentKey::named(payee(), it)));
    assert_eq!([0, 1, 2, 3].map(|nth| padded[nth] == bare[nth]), [true, true, false, false]);
}

#[test]
fn an_account_still_shows_its_payouts_from_before_keys_when_it_is_old_busy_or_empty() {
    let (mut ledger, old) = (Ledger::new(), Nonce::UNKEYED_PAYOUTS.start);
    let nonces = (0..NONCE_RUNS_KEPT as u64).map(|it| 2 * it);
    ledger.block(START_S, &ledger.requests(nonces, START_S + 60)).unwrap();
    ledger.block(START_S, &[closing(&ledger, old, START_S + 60)]).unwrap();
    let (later_s, all) = (START_S + 2 * MONTH_S, ledger.state.balance(&ledger.model.account) - FEE);
    let last =
        Request { action: Action::transfer(payee(), all), ..ledger.request(99, later_s + 60) };
    ledger.block(later_s, &[last]).unwrap();
    ledger.block(later_s + 2 * MONTH_S, &[]).unwrap();
    assert_eq!([0, old].map(|it| ledger.nonces().is_spent(Nonce(it))), [false, true]);
}

#[test]
fn the_nonces_of_payouts_from_before_keys_pay_nothing_without_one() {
    let (ledger, old) = (Ledger::new(), Nonce::UNKEYED_PAYOUTS);
    let admit = |nonce, action| ledger.state.admit(&asking(&ledger, nonce, action));
    let unkeyed = payment(1).plain().clone();
    let nonces = [old.start - 1, old.start, old.end - 1, old.end];
    assert_eq!(
        nonces.map(|nonce| admit(nonce, unkeyed.clone()).is_ok()),
        [true, false, false, true]
    );
    assert_eq!(admit(old.start, payment(1)), Ok(()));
}

#[test]
fn an_account_that_fills_all_its_runs_still_shows_its_payouts_from_before_keys() {
    let (mut ledger, old) = (Ledger::new(), Nonce::UNKEYED_PAYOUTS.start);
    ledger.block(START_S, &[closing(&ledger, old, START_S + 60)]).unwrap();
    let nonces = (1..MAX_NONCE_RUNS as u64).map(|run| 2 * run);
    for requests in ledger.requests(nonces, START_S + 120).chunks(512) {
        ledger.block(START_S, requests).unwrap();
    }
    ledger.block(START_S + 180, &[ledger.request(1 << 20, START_S + 240)]).unwrap();
    assert_eq!([2, old].map(|nonce| ledger.nonces().is_spent(Nonce(nonce))), [false, true]);
}

fn refounded(sides: &[State]) -> State {
    let mut builder = GenesisBuilder::default();
    builder.inherit(sides);
    builder.state().clone()
}

#[test]
fn a_refounding_keeps_the_key_of_another_sides_withdrawal_but_not_of_its_transfer() {
    let mut ledger = Ledger::new();
    let kept = ledger.state.clone();
    ledger.block(START_S, &[asking(&ledger, 1, payment(50))]).unwrap();
    let mut other = ledger.state.clone();
    ledger.state = refounded(&[kept.clone(), other.clone()]);
    assert_eq!(row(&ledger), None);

    let (&id, &paid) = other.payment_keys.iter().next().unwrap();
    let KeyUse::Paid { terms, request, height, .. } = paid else { panic!() };
    other.payment_keys.insert(id, KeyUse::Paid { terms, request, height, withdrawal: Some(0) });
    ledger.state = refounded(&[kept, other]);
    assert_eq!(row(&ledger), Some(KeyUse::Inherited));
}

#[test]
fn a_refounding_keeps_the_nonces_of_payouts_that_had_no_key() {
    let (mut ledger, old) = (Ledger::new(), Nonce::UNKEYED_PAYOUTS.start);
    let requests = [1, old, old + 1].map(|nonce| closing(&ledger, nonce, START_S + MONTH_S));
    ledger.block(START_S, &requests).unwrap();
    let state = refounded(&[ledger.state]);
    let nonces = &state.accounts.get(&ledger.model.account).expect("its nonces are gone").nonces;
    assert_eq!((nonces.highest(), nonces.count()), (Some(Nonce(old + 1)), 2));
}
