//! Deleting empty accounts, and what can be proven of their requests afterwards.

use std::collections::BTreeSet;

use proptest::prelude::*;
use quay_state::*;
use testkit::world::{By, World, coins};

use crate::ledger::{FEE, Ledger, MONTH_S, NETWORK, START_S};

const DAY_S: u32 = 86_400;
/// By then an account that was emptied at the start is due.
const LATER_S: u32 = START_S + MONTH_S + DAY_S;

impl Ledger {
    fn emptying(&self, nonce: u64, expiry_s: u32) -> Request {
        let all = self.state.balance(&self.model.account).checked_sub(FEE).unwrap_or_default();
        let action = Action::transfer(self.state.rules().sequencers[0], all);
        Request { action, ..self.request(nonce, expiry_s) }
    }

    fn has_payer(&self) -> bool {
        self.state.accounts.contains(&self.model.account)
    }
}

#[test]
fn an_empty_account_goes_a_month_after_its_last_expiry_and_its_request_is_not_called_unexecuted() {
    let mut ledger = Ledger::new();
    let landed = [ledger.emptying(1, START_S + 60)];
    ledger.block(START_S, &landed).unwrap();
    ledger.block(START_S + 60 + MONTH_S, &[]).unwrap();
    assert_eq!(ledger.fate(&landed[0]), Fate::NonceSpent);

    ledger.block(LATER_S, &[]).unwrap();
    assert!(!ledger.has_payer() && ledger.state.emptied.is_empty());
    assert_eq!(ledger.fate(&landed[0]), Fate::Forgotten);

    ledger.state.credit(ledger.model.account, Amount::ONE_BTC);
    ledger.block(LATER_S, &[ledger.request(7, LATER_S + 60)]).unwrap();
    assert_eq!(ledger.fate(&landed[0]), Fate::Forgotten);
    assert_eq!(ledger.fate(&ledger.request(9, LATER_S - MONTH_S)), Fate::NeverExecuted);
    assert!(matches!(ledger.block(LATER_S, &landed), Err(Rejection::Expired { .. })));
}

#[test]
fn an_account_that_comes_back_counts_only_the_payments_since_a_day_after_all_its_old_ones() {
    let mut ledger = Ledger::new();
    let counts = |ledger: &Ledger| ledger.state.accounts.get(&ledger.model.account).unwrap().counts;
    ledger.block(START_S, &[ledger.emptying(1, START_S + 60)]).unwrap();
    assert_eq!((counts(&ledger).since, counts(&ledger).transfers_out), (Day(0), 1));
    ledger.block(LATER_S, &[]).unwrap();
    ledger.state.credit(ledger.model.account, Amount::ONE_BTC);
    let PaymentCounts { since, transfers_out, other_credits, .. } = counts(&ledger);
    assert_eq!((transfers_out, other_credits), (0, 1));
    assert!((START_S + 60..LATER_S).contains(&since.start().0));
}

#[test]
fn an_account_that_was_paid_since_or_has_an_unexpired_request_or_a_policy_stays() {
    let policy = Action::SetPolicy(Policy::of_one_key(Ledger::new().model.account).into());
    for reason in ["paid", "unexpired", "policy"] {
        let mut ledger = Ledger::new();
        let mut first = ledger.request(5, START_S + 60);
        match reason {
            "unexpired" => first.expiry_s = Expiry(LATER_S + 1),
            "policy" => (first.action, first.fee) = (policy.clone(), FEE * 2),
            _ => {}
        }
        ledger.block(START_S, &[first]).unwrap();
        ledger.block(START_S, &[ledger.emptying(1, START_S + 60)]).unwrap();
        if reason == "paid" {
            ledger.state.credit(ledger.model.account, Amount::ONE_SAT);
        }
        ledger.block(LATER_S, &[]).unwrap();
        assert!(ledger.has_payer(), "{reason}");
        ledger.block(LATER_S + 2 * MONTH_S, &[]).unwrap();
        assert_eq!(ledger.has_payer(), reason != "unexpired");
        assert!(ledger.state.emptied.is_empty());
    }
}

#[test]
fn an_account_with_an_open_crossing_stays() {
    for crossing in ["none", "deposit", "withdrawal"] {
        let (mut world, key) = (World::new(), By::Stranger.key());
        let (fee, expiry) = (world.state.rules().fee, world.expiry());
        let sign = |nonce, action| key.sign_until(NETWORK, (Nonce(nonce), expiry), fee, action);
        world.request(By::User, fee, Action::transfer(key.id(), coins(2)));
        if crossing == "deposit" {
            let terms = tx_graph::DepositTerms { account: key.id().0, ..world.terms() };
            let (roster, refund_key) = (world.state.roster_id(), terms.refund_key);
            let opening = bridge::BridgeAction::OpenAddress { roster, refund_key, fast: false };
            world.ask(By::Stranger, opening).unwrap();
            let output = tx_graph::output::DepositOutput::new(&world.cast.context, &terms);
            world.fund(output.script_pubkey().into(), coins(1));
        } else if crossing == "withdrawal" {
            let (script, amount, fee_max) = (world.user_script(), coins(1), coins(1));
            world.land(vec![sign(
                0,
                bridge::BridgeAction::Withdraw { script, amount, fee_max }.into(),
            )]);
        }
        let all = world.balance(By::Stranger) - fee;
        world.land(vec![sign(1, Action::transfer(By::User.key().id(), all))]);
        world.time_ms += u64::from(2 * MONTH_S) * 1_000;
        world.pass();
        let stays = crossing != "none";
        assert_eq!(world.state.accounts.contains(&key.id()), stays, "{crossing}");
        assert_eq!(world.state.emptied.len(), usize::from(stays), "it is looked at again");
    }
}

#[test]
fn a_block_deletes_a_bounded_number_and_reads_nothing_while_none_is_due() {
    let mut ledger = Ledger::new();
    let mut requests = Vec::new();
    for nth in 0..5_000 {
        let account = AccountId(Digest::of("account", &nth).0);
        ledger.state.credit(account, FEE + Amount::ONE_SAT);
        requests.push(Request { account, ..ledger.request(0, START_S + 60) });
    }
    ledger.block(START_S, &requests).unwrap();
    let visited = State::rows_visited();
    ledger.block(START_S + MONTH_S, &[]).unwrap();
    assert!(State::rows_visited() - visited < 10);
    let left = [(); 3].map(|()| {
        ledger.block(LATER_S, &[]).unwrap();
        ledger.state.accounts.len() - 2
    });
    assert_eq!(left, [2_952, 904, 0]);
}

proptest! {
    /// Each step lets days pass, may refill the account, signs a request, and sends it or an earlier one.
    #[test]
    fn however_often_an_account_goes_nothing_lands_twice_or_is_falsely_called_unexecuted(
        steps in prop::collection::vec((0..50u32, any::<[bool; 2]>(), 0..6u64, 1..30u32, 0..3usize), 0..60),
    ) {
        let (mut ledger, mut now_s) = (Ledger::new(), START_S);
        let (mut signed, mut landed, mut dead) = (Vec::new(), BTreeSet::new(), BTreeSet::new());
        for (days, [refills, empties], nonce, lifetime_days, back) in steps {
            now_s += days * DAY_S;
            ledger.block(now_s, &[]).unwrap();
            ledger.state.credit(ledger.model.account, FEE * 10 * refills.into());
            let make = if empties { Ledger::emptying } else { Ledger::request };
            signed.push(make(&ledger, nonce, now_s + lifetime_days * DAY_S));
            let sent = signed[signed.len().saturating_sub(1 + back)].clone();
            if ledger.block(now_s, std::slice::from_ref(&sent)).is_ok() {
                prop_assert!(landed.insert(sent.id()));
            }
            dead.extend(signed.iter().filter(|it| ledger.fate(it) == Fate::NeverExecuted).map(Request::id));
            prop_assert!(landed.is_disjoint(&dead));
        }
    }
}
