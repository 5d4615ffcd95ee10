//! Accounts with several owners, a hot key, or a rotated key.

use quay_state::{Rejection::Unauthorized, bridge::BridgeAction, *};

use crate::ledger::{FEE, Ledger, NETWORK, START_S};

/// The seeds of the keys: the account's first, its owners', its hot key, and one that it never had.
const FIRST: u8 = 1;
const OWNERS: [u8; 3] = [11, 12, 13];
const QUORUM: &[u8] = &[11, 13];
const HOT: u8 = 20;
const OTHER: u8 = 30;
const LIMIT: u64 = 1_000;
const HOUR_S: u32 = 3_600;

fn key(seed: u8) -> AccountKey {
    AccountKey::from_seed([seed; 32])
}

fn policy(hot: u8, daily_limit: u64, payees: Vec<Payee>) -> Policy {
    let hot_key = HotKey { key: key(hot).id(), daily_limit: Amount::from_sat(daily_limit), payees };
    Policy { threshold: 2, owners: OWNERS.map(|it| key(it).id()).into(), hot_key: Some(hot_key) }
}

fn signed(seeds: &[u8], nonce: u64, fee: Amount, action: Action) -> Request {
    let (account, nonce, expiry_s) = (key(FIRST).id(), Nonce(nonce), Expiry(START_S + 99 * HOUR_S));
    let mut request = Request { account, nonce, expiry_s, fee, action, signature: <_>::default() };
    seeds.iter().for_each(|seed| key(*seed).approve(NETWORK, &mut request));
    request
}

fn pay(seeds: &[u8], nonce: u64, units: u64) -> Request {
    let action = Action::transfer(key(OTHER).id(), Amount::from_sat(units));
    signed(seeds, nonce, FEE * seeds.len() as u64, action)
}

fn setting(seeds: &[u8], nonce: u64, policy: Policy) -> Request {
    let fee = policy_fee(FEE, &policy) + signatures_fee(FEE, seeds.len());
    signed(seeds, Nonce::OWNERS.0 + nonce, fee, Action::SetPolicy(policy.into()))
}

fn under(policy: Policy) -> Ledger {
    let mut ledger = Ledger::new();
    ledger.block(START_S, &[setting(&[FIRST], 0, policy)]).unwrap();
    ledger
}

fn received(ledger: &Ledger) -> u64 {
    ledger.state.balance(&key(OTHER).id()).to_sat()
}

#[test]
fn any_two_owners_pay_and_no_other_set_of_keys_does() {
    let mut ledger = under(policy(HOT, LIMIT, vec![]));
    let pairs = [pay(&[11, 12], 1, 5_000), pay(&[13, 11], 2, 5_000), pay(&[12, 13], 3, 5_000)];
    assert!(all_signed(NETWORK, &pairs));
    ledger.block(START_S, &pairs).unwrap();
    assert_eq!(received(&ledger), 15_000);

    let wrong: [&[u8]; 7] = [&[], &[FIRST], &[11], &[11, HOT], &[11, OTHER], &[11, FIRST], &OWNERS];
    for seeds in wrong {
        assert_eq!(ledger.block(START_S, &[pay(seeds, 4, 1)]), Err(Unauthorized), "{seeds:?}");
    }
    let mut twice = pay(QUORUM, 4, 1);
    let one = twice.signatures().next().unwrap();
    twice.signature = Authorization::Keys(vec![one; 2]);
    assert_eq!(ledger.block(START_S, &[twice]), Err(Unauthorized));
}

#[test]
fn a_stranger_cant_sign_for_an_account_with_no_policy() {
    for theft in [pay(&[OTHER], 1, 1), setting(&[OTHER], 1, Policy::of_one_key(key(OTHER).id()))] {
        assert!(theft.is_signed(NETWORK));
        assert_eq!(Ledger::new().block(START_S, &[theft]), Err(Unauthorized));
    }
}

#[test]
fn every_signature_is_checked_and_paid_for() {
    let good = pay(QUORUM, 1, 1);
    for nth in 0..2 {
        let mut all = Vec::from_iter(good.signatures());
        all[nth].signature.0[0] ^= 1;
        let bent = Request { signature: Authorization::Keys(all), ..good.clone() };
        assert!(!bent.is_signed(NETWORK) && !all_signed(NETWORK, [&good, &bent]));
    }
    let bare = pay(&[], 1, 1);
    assert!(!bare.is_signed(NETWORK) && !all_signed(NETWORK, [&good, &bare]));
    let cheap = under(policy(HOT, LIMIT, vec![])).state.admit(&Request { fee: FEE, ..good });
    assert_eq!(cheap, Err(Rejection::FeeTooLow { required: FEE * 2 }));
}

#[test]
fn signatures_survive_both_encodings_and_too_many_are_not_read() {
    for request in [pay(&[FIRST], 1, 1), pay(&[HOT], 1, 1), pay(QUORUM, 1, 1), pay(&[], 1, 1)] {
        let json = serde_json::to_string(&request).unwrap();
        assert_eq!(serde_json::from_str::<Request>(&json).unwrap(), request);
        assert_eq!(codec::decode::<Request>(&codec::encode(&request)).unwrap(), request);
    }
    let crowd = pay(&Vec::from_iter(0..=MAX_OWNERS as u8), 1, 1);
    assert!(codec::decode::<Request>(&codec::encode(&crowd)).is_err());
    assert!(serde_json::from_value::<Request>(serde_json::to_value(&crowd).unwrap()).is_err());
}

#[test]
fn a_hot_key_takes_at_most_its_limit_in_any_24_hours_fees_included() {
    let mut ledger = under(policy(HOT, LIMIT, vec![]));
    ledger.block(START_S + HOUR_S - 1, &[pay(&[HOT], 1, 598)]).unwrap();
    let over = Refusal::OverLimit { left: Amount::from_sat(398), amount: Amount::from_sat(399) };
    assert_eq!(ledger.state.screen(&pay(&[HOT], 2, 399)), Err(Rejection::WouldBeRefused(over)));

    ledger.block(START_S + 5 * HOUR_S, &[pay(&[HOT], 2, 399), pay(&[HOT], 3, 396)]).unwrap();
    assert_eq!(received(&ledger), 598 + 396, "the refused one cost its fee");
    let spent = Err(Rejection::OverLimit { left: Amount::ZERO });
    assert_eq!(ledger.block(START_S + 25 * HOUR_S - 1, &[pay(&[HOT], 4, 0)]), spent);

    ledger.block(START_S + 25 * HOUR_S, &[pay(&[HOT], 4, 598)]).unwrap();
    assert_eq!(received(&ledger), 2 * 598 + 396);
    assert_eq!(ledger.state.admit(&pay(&[HOT], 5, 0)), spent);
}

#[test]
fn a_hot_key_cant_give_the_balance_to_a_leader_as_a_fee() {
    let gift = Request { fee: Amount::from_sat(LIMIT + 1), ..pay(&[HOT], 1, 0) };
    let answer = under(policy(HOT, LIMIT, vec![])).block(START_S, &[gift]);
    assert_eq!(answer, Err(Rejection::OverLimit { left: Amount::from_sat(LIMIT) }));
}

#[test]
fn a_hot_key_pays_only_its_payees_and_changes_no_policy() {
    let ledger = under(policy(HOT, LIMIT, vec![Payee::Account(key(OTHER).id())]));
    assert_eq!(ledger.state.screen(&pay(&[HOT], 1, 1)), Ok(()));
    let (amount, fee_max) = (Amount::ONE_SAT, Amount::ONE_SAT);
    for action in [
        Action::transfer(key(HOT).id(), amount),
        BridgeAction::Withdraw { script: <_>::default(), amount, fee_max }.into(),
        BridgeAction::WithdrawWithoutDeadline { script: <_>::default(), amount, fee_max }.into(),
        Action::SetPolicy(Policy::of_one_key(key(HOT).id()).into()),
    ] {
        assert_eq!(ledger.state.admit(&signed(&[HOT], 1, FEE * 9, action)), Err(Unauthorized));
    }
}

#[test]
fn a_thief_with_the_hot_key_cant_use_nonces_to_keep_it_from_being_replaced() {
    let mut ledger = under(policy(HOT, 1_000_000, vec![]));
    let rotation = setting(QUORUM, 9, policy(OTHER, LIMIT, vec![]));
    assert_eq!(ledger.state.admit(&pay(&[HOT], rotation.nonce.0, 0)), Err(Unauthorized));

    // It begins all the runs that it may, lets them expire, begins as many, and tries to revive the first.
    let (model, half) = (pay(&[HOT], 0, 0), MAX_NONCE_RUNS as u64 / 2);
    let at = |nonce, expiry_s| Request { nonce: Nonce(nonce), expiry_s, ..model.clone() };
    let brief = Vec::from_iter((1..half).map(|nth| at(10 * nth, Expiry(START_S + 1))));
    let long = Vec::from_iter((1..half).map(|nth| at(10 * nth + 5, model.expiry_s)));
    ledger.block(START_S, &brief).unwrap();
    ledger.block(START_S + 1, &long).unwrap();
    for nonce in [11, 13] {
        let answer = ledger.state.admit(&at(nonce, model.expiry_s));
        assert_eq!(answer, Err(Rejection::TooManyNonceRuns));
    }
    ledger.block(START_S + 1, &[rotation]).unwrap();
    assert_eq!(ledger.state.admit(&at(16, model.expiry_s)), Err(Unauthorized));
}

/// Has `hot` begin runs of nonces from `from` until it may begin no more, and counts them.
fn fill_runs(ledger: &mut Ledger, hot: u8, from: u64, (now_s, expiry_s): (u32, u32)) -> usize {
    let model = Request { expiry_s: Expiry(expiry_s), ..pay(&[hot], 0, 0) };
    let slot = Slot::new(QuayHeight(1), Expiry(now_s).time_ms(), SequencerIndex(0));
    let mut block = Execution::begin(&ledger.state, slot, None).unwrap();
    let requests = (from..).step_by(2).map(|it| Request { nonce: Nonce(it), ..model.clone() });
    let count = requests.take_while(|request| block.apply(request).is_ok()).count();
    ledger.state = block.finish().state;
    count
}

#[test]
fn each_new_hot_key_has_room_whatever_the_last_one_did() {
    let mut ledger = under(policy(HOT, 1_000_000, vec![]));
    for (nth, least) in (0..).zip([4_000, 2_000, 1_000]) {
        let lifetime = (START_S, START_S + 99 * HOUR_S);
        let begun = fill_runs(&mut ledger, HOT + nth, u64::from(nth) << 20, lifetime);
        assert!(begun >= least, "key {nth} began {begun} runs");
        let rotation =
            setting(QUORUM, 9 + u64::from(nth), policy(HOT + nth + 1, 1_000_000, vec![]));
        ledger.block(START_S, &[rotation]).unwrap();
    }
}

#[test]
fn a_hot_key_cant_make_the_account_forget_its_owners_nonce() {
    let mut ledger = under(policy(HOT, 1_000_000, vec![]));
    let rival = setting(QUORUM, 9, policy(OTHER, 9_000_000, vec![]));
    let rotation = setting(QUORUM, 9, policy(OTHER, 1_000_000, vec![]));
    fill_runs(&mut ledger, HOT, 0, (START_S, START_S + 1));
    fill_runs(&mut ledger, HOT, 1 << 20, (START_S + 1, START_S + HOUR_S));
    ledger.block(START_S + 1, &[Request { expiry_s: Expiry(START_S + 2), ..rotation }]).unwrap();
    ledger.block(START_S + 2, &[pay(QUORUM, 1 << 30, 1)]).unwrap();
    for now_s in START_S + 2..START_S + 6 {
        fill_runs(&mut ledger, OTHER, u64::from(now_s) << 20, (now_s, now_s + 1));
    }
    assert_eq!(ledger.state.admit(&rival), Err(Rejection::NonceSpent { nonce: rival.nonce }));
}

#[test]
fn a_policy_that_was_signed_before_a_key_was_replaced_cant_bring_it_back() {
    let mut ledger = under(policy(HOT, LIMIT, vec![]));
    let stale = setting(QUORUM, 5, policy(HOT, 2 * LIMIT, vec![]));
    let rotated = policy(OTHER, LIMIT, vec![]);
    ledger.block(START_S, &[setting(QUORUM, 9, rotated.clone())]).unwrap();
    let from = rotated.nonces_to_replace().start;
    let why = Rejection::WouldBeRefused(PolicyRefusal::ReplacedKey { from }.into());
    assert_eq!(ledger.state.admit(&stale), Err(why));

    ledger.block(START_S, &[Request { nonce: from, ..stale }, pay(&[HOT], 1, 7)]).unwrap();
    ledger.block(START_S, &[setting(QUORUM, 20, policy(HOT, LIMIT, vec![]))]).unwrap();
}

#[test]
fn only_a_new_hot_key_starts_its_limit_afresh() {
    for (hot, is_fresh) in [(HOT, false), (OTHER, true)] {
        let mut ledger = under(policy(HOT, LIMIT, vec![]));
        let change = setting(QUORUM, 1, policy(hot, LIMIT, vec![]));
        ledger.block(START_S, &[pay(&[HOT], 1, 998), change]).unwrap();
        assert_eq!(ledger.state.screen(&pay(&[hot], 2, 998)).is_ok(), is_fresh);
    }
}

#[test]
fn what_a_key_signed_before_its_rotation_dies_with_it() {
    let mut ledger = under(Policy::of_one_key(key(HOT).id()));
    assert_eq!(ledger.state.admit(&pay(&[FIRST], 1, 7)), Err(Unauthorized));
    let new = key(HOT).acting_for(key(FIRST).id());
    ledger.block(START_S, &[new.sign(NETWORK, Nonce(1), FEE, pay(&[], 1, 7).action)]).unwrap();
    assert_eq!(received(&ledger), 7);
}

#[test]
fn a_policy_that_nobody_or_anybody_could_meet_is_turned_away() {
    let good = policy(HOT, LIMIT, vec![]);
    let owned_by = |owners| Policy { owners, ..good.clone() };
    for (bad, why) in [
        (Policy { threshold: 0, ..good.clone() }, PolicyRefusal::Threshold),
        (Policy { threshold: 4, ..good.clone() }, PolicyRefusal::Threshold),
        (owned_by((40..56).map(|it| key(it).id()).collect()), PolicyRefusal::TooLarge),
        (owned_by(vec![key(11).id(); 2]), PolicyRefusal::RepeatedKey),
        (policy(11, LIMIT, vec![]), PolicyRefusal::RepeatedKey),
        (owned_by(vec![key(11).id(), AccountId([0; 32])]), PolicyRefusal::WeakKey),
    ] {
        let answer = Ledger::new().block(START_S, &[setting(&[FIRST], 0, bad)]);
        assert_eq!(answer, Err(Rejection::WouldBeRefused(why.into())));
    }
}

#[test]
fn a_stolen_hot_key_cant_spend_the_fee_for_its_own_rotation() {
    let mut ledger = under(policy(HOT, u64::MAX / 2, vec![]));
    let mut nonces = 1..;
    for units in (0..27).rev().map(|bit| 1 << bit) {
        let as_fee = Request { fee: FEE * units, ..pay(&[HOT], nonces.next().unwrap(), 0) };
        for theft in [pay(&[HOT], nonces.next().unwrap(), units), as_fee] {
            let _taken_if_it_can_be = ledger.block(START_S, &[theft]);
        }
    }
    assert!(ledger.state.balance(&key(FIRST).id()) < FEE * 20);
    ledger.block(START_S, &[setting(QUORUM, 1, policy(OTHER, u64::MAX / 2, vec![]))]).unwrap();
}
