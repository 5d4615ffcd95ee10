//! One request that pays many.

use quay_state::*;

use crate::locks::{Quay, key, legs_of, payer};

const FEE: Amount = Amount::from_sat(100);

fn payee(nth: usize) -> AccountId {
    AccountId(Digest::of("payee", &nth).0)
}

fn payment(to: AccountId, units: u64) -> Payment {
    Payment { to, amount: Amount::from_sat(units), memo: String::new() }
}

fn payroll(count: usize) -> Action {
    Action::PayMany { payments: (0..count).map(|nth| payment(payee(nth), 7)).collect() }
}

#[test]
fn one_request_pays_a_thousand_and_each_payment_has_an_outcome_and_is_counted() {
    let (mut quay, key) = (Quay::new(), PaymentKey::named(payer().id(), "payroll"));
    let request = quay.sign(&payer(), payroll(1_000).under(key));
    assert_eq!(codec::decode(&codec::encode(&request)), Ok(request.clone()));
    assert_eq!(request.fee, FEE * 2 + FEE / 2 * 1_000);
    let effects = quay.block(0, std::slice::from_ref(&request)).unwrap();
    assert!(effects.outcomes.iter().all(|(_, outcome)| outcome.is_accepted()));
    let ids = [request.id()].into_iter().chain(legs_of(&effects).into_iter().map(Leg::id));
    assert!(ids.eq(effects.outcomes.iter().map(|(id, _)| *id)) && effects.outcomes.len() == 1_001);
    for nth in 0..1_000 {
        let account = quay.state.accounts.get(&payee(nth)).unwrap();
        assert_eq!((account.balance.to_sat(), account.counts.transfers_in), (7, 1));
    }
    assert_eq!(quay.state.accounts.get(&payer().id()).unwrap().counts.transfers_out, 1_000);
    assert_eq!(quay.state.total_burned(), FEE / 2 * 1_001, "even a leader pays for each account");
    assert_eq!(quay.ask(&payer(), payroll(1_000).under(key)), Err(Rejection::KeyUsed));
}

#[test]
fn equal_payments_have_different_ids_and_no_block_takes_a_leg_as_a_request() {
    let mut quay = Quay::new();
    let action = Action::PayMany { payments: vec![payment(payee(0), 7); 2] };
    let requests = [quay.sign(&payer(), action.clone()), quay.sign(&payer(), action)];
    let effects = quay.block(0, &requests).unwrap();
    let ids = std::collections::BTreeSet::from_iter(effects.outcomes.iter().map(|(id, _)| id));
    assert_eq!(ids.len(), 6);
    let leg = Request { nonce: Nonce(99), ..legs_of(&effects)[0].as_request() };
    assert!(matches!(quay.state.admit(&leg), Err(Rejection::Expired { .. })));
}

#[test]
fn nobody_is_paid_unless_everybody_is() {
    let mut quay = Quay::new();
    let address = AccountAddress::new(key(9).id(), true);
    let invoice = Invoice::new(address, FEE, Expiry(quay.time_s + 60), b"").unwrap();
    let billed = Payment { memo: invoice.to_string(), ..payment(key(9).id(), 100) };
    let (first, half) = (payment(payee(0), 7), payment(payee(1), 50_000_000));
    let short = Payment { amount: Amount::ONE_SAT, ..billed.clone() };
    for (rest, why) in [
        (vec![half.clone(), half], "needs"),
        (vec![payment(payee(1), u64::MAX)], "needs"),
        (vec![short], "in payment 2 "),
        (
            vec![billed.clone(), billed.clone()],
            "in payment 3 names an invoice that is paid already",
        ),
    ] {
        let payments = [vec![first.clone()], rest].concat();
        let request = quay.sign(&payer(), Action::PayMany { payments });
        let Err(Rejection::WouldBeRefused(refusal)) = quay.state.screen(&request) else { panic!() };
        assert!(refusal.to_string().starts_with(why), "{refusal}");
        let outcomes = quay.block(0, std::slice::from_ref(&request)).unwrap().outcomes;
        assert_eq!(outcomes, [(request.id(), Outcome::Refused(refusal))]);
        assert!(!quay.state.accounts.contains(&payee(0)) && quay.state.invoices.is_empty());
    }
    let request = quay.sign(&payer(), Action::PayMany { payments: vec![first, billed] });
    let effects = quay.block(0, &[request]).unwrap();
    let (_, row) = quay.state.invoices.iter().next().unwrap();
    assert_eq!(row.payment.unwrap().request, legs_of(&effects)[1].id());
}

#[test]
fn a_list_past_a_limit_is_rejected() {
    let mut quay = Quay::new();
    let one = |payment| Action::PayMany { payments: vec![payment] };
    for (action, why) in [
        (payroll(0), Rejection::PaymentCount),
        (payroll(1_001), Rejection::PaymentCount),
        (one(payment(payee(0), 0)), Rejection::NoAmount),
        (one(payment(AccountId::LOCKS, 1)), Rejection::Unspendable),
        (one(Payment { memo: "m".repeat(257), ..payment(payee(0), 1) }), Rejection::MemoTooLong),
    ] {
        assert_eq!(quay.ask(&payer(), action), Err(why));
    }
    let requests = Vec::from_iter((0..25).map(|_| quay.sign(&payer(), payroll(1_000))));
    assert_eq!(quay.block(0, &requests).err(), Some(InvalidBody::OverBudget));
    assert_eq!(quay.block(0, &requests[1..]).err(), None);
}

#[test]
fn a_hot_key_pays_many_within_its_limit_and_its_list() {
    let mut quay = Quay::new();
    let hot = quay.hot_key(Amount::from_sat(1_000), payee(0));
    assert_eq!(quay.ask(&hot, payroll(2)), Err(Rejection::Unauthorized));
    let twice = |units| Action::PayMany { payments: vec![payment(payee(0), units); 2] };
    assert!(quay.ask(&hot, twice(200)).unwrap().is_accepted());
    let (left, amount) = (Amount::from_sat(200), Amount::from_sat(202));
    assert_eq!(
        quay.ask(&hot, twice(101)),
        Ok(Outcome::Refused(Refusal::OverLimit { left, amount }))
    );
}

#[test]
fn payees_whose_rows_no_block_could_write_are_refused() {
    let mut quay = Quay::new();
    let crowded = key(50);
    quay.ask(&payer(), Action::transfer(crowded.id(), Amount::ONE_BTC / 2)).unwrap();
    let model = quay.sign(&crowded, Action::transfer(crowded.id(), Amount::ZERO));
    let gappy = (1..=3_000).map(|nth| Request { nonce: Nonce(10 * nth), ..model.clone() });
    quay.block(0, &Vec::from_iter(gappy)).unwrap();
    let row = quay.state.accounts.get(&crowded.id()).unwrap().clone();
    for nth in 0..1_000 {
        quay.state.accounts.insert(payee(nth), Account { balance: Amount::ZERO, ..row.clone() });
    }
    assert_eq!(quay.ask(&payer(), payroll(1_000)), Ok(Outcome::Refused(Refusal::PayeesTooLarge)));
    assert!(quay.ask(&payer(), payroll(900)).unwrap().is_accepted());
}
