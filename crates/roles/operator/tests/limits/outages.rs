//! What Quay accepts and quotes while operators are away, and after they come back.

use std::ops::Range;

use bitcoin::OutPoint;
use crew::Crew;
use quay_state::{
    State,
    bridge::{BridgeAction, Member, ReclaimForm, WithdrawalStatus},
};
use testkit::world::{By, World, coins};
use tx_graph::{Coin, OperatorId};

use crate::limits::{poor_operators::lone_operator, small_withdrawals::reclaim};

/// Both lanes have a batch while the one operator is away for `away_blocks`. It is back, and rich,
/// before a user asks for 60 more. Returns how many that Quay accepted are unpaid 2 hours later.
fn late_after_a_burst(away_blocks: u16) -> usize {
    late_after_a_burst_following(|crew| crew.world.mine(away_blocks))
}

fn late_after_a_burst_following(outage: impl FnOnce(&mut Crew)) -> usize {
    let world = World::with(|settings| settings.batch_max = coins(1));
    let mut crew = lone_operator(world, coins(1_000));
    crew.world.withdraw(coins(2));
    outage(&mut crew);
    crew.work();
    let script = crew.world.user_script();
    let withdraw = BridgeAction::Withdraw { script, amount: coins(1), fee_max: coins(1) };
    let accepted = (0..60).filter_map(|_| crew.world.ask(By::User, withdraw.clone()).ok()?).count();
    crew.run(12);
    let paid = (crew.paid().to_sat() / coins(1).to_sat()) as usize - 2;
    assert!(paid > 0);
    accepted - paid
}

#[test]
fn control_a_burst_is_accepted_only_as_far_as_it_is_paid_in_time() {
    assert_eq!(late_after_a_burst(1), 0);
}

#[test]
fn a_burst_just_after_an_outage_is_accepted_only_as_far_as_it_is_paid_in_time() {
    assert_eq!(late_after_a_burst(8), 0, "accepted withdrawals are late");
}

/// The operator came back once before, offered to pay, and was gone again before it had a seal.
#[test]
fn so_is_one_after_a_second_outage_with_nothing_paid_between() {
    let late = late_after_a_burst_following(|crew| {
        crew.world.mine(8);
        crew.is_sealing = false;
        crew.work();
        crew.world.mine(12);
        crew.is_sealing = true;
    });
    assert_eq!(late, 0, "accepted withdrawals are late");
}

#[test]
fn and_one_after_a_third_outage_soon_after() {
    let late = late_after_a_burst_following(|crew| {
        crew.world.mine(8);
        crew.is_sealing = false;
        for away_blocks in [12, 4] {
            crew.work();
            crew.world.mine(away_blocks);
        }
        crew.is_sealing = true;
    });
    assert_eq!(late, 0, "accepted withdrawals are late");
}

/// A cheat offers in every block with a coin that doesn't exist, and nobody pays.
#[test]
fn unpaid_offers_never_narrow_the_timeout_path() {
    let mut world = World::with(|settings| settings.batch_max = coins(1));
    let id = world.withdraw(coins(2));
    let (batch, balance) = (world.batch_of(id), world.balance(By::User));
    let asked = Vec::from_iter((0..48).map(|vout| {
        world.mine(1);
        let outpoint = OutPoint { vout, ..OutPoint::null() };
        world.payout(1, batch, Coin { outpoint, value: coins(300) }).unwrap();
        world.withdraw_without_deadline(coins(1))
    }));
    world.mine(18);
    asked.into_iter().for_each(|id| reclaim(&mut world, id, ReclaimForm::OnQuay));
    assert_eq!(world.balance(By::User), balance - world.state.rules().fee * 48);
}

/// What these sequencers do once `operators` miss their heartbeats, of which a [`Crew`] has none.
fn accuse(world: &mut World, sequencers: Range<u8>, operators: Range<u16>) {
    let members = Vec::from_iter(operators.map(OperatorId).map(Member::Operator));
    for seat in sequencers {
        world.list(seat, &members);
    }
}

#[test]
fn a_quote_warns_the_first_user_of_a_bridge_whose_operators_are_gone() {
    let mut crew = Crew::small();
    crew.keep_only(|_| false);
    accuse(&mut crew.world, 0..4, 0..4);
    crew.run(4);
    assert!(!crew.world.state.are_withdrawals_moving(), "a quote gives no warning");
    crew.run(140);
    assert!(!crew.world.state.are_withdrawals_moving() && !crew.world.state.are_deposits_moving());
}

#[test]
fn no_quote_warns_on_a_cheats_word_or_while_an_operator_is_at_work() {
    for (sequencers, operators, are_at_work) in
        [(0..1, 0..4, false), (0..4, 1..4, false), (0..4, 0..4, true)]
    {
        let mut crew = Crew::small();
        crew.keep_only(|_| are_at_work);
        for _ in 0..8 {
            accuse(&mut crew.world, sequencers.clone(), operators.clone());
            crew.run(1);
            let state = &crew.world.state;
            assert!(state.are_withdrawals_moving() && state.are_deposits_moving());
        }
    }
}

/// A withdrawal is left unpaid and reclaimed, and the operators then go back to work. They stop
/// answering heartbeats `absent_after_blocks` into its wait, if at all.
fn idle_after_an_outage(absent_after_blocks: Option<u32>) -> State {
    let mut crew = Crew::small();
    let id = crew.world.withdraw(coins(1));
    for block in 0..18 {
        if absent_after_blocks == Some(block) {
            accuse(&mut crew.world, 0..4, 0..4);
        }
        crew.world.mine(1);
    }
    assert_eq!(crew.world.state.are_operators_paying(), Some(false));
    assert!(!crew.world.state.are_withdrawals_moving());
    reclaim(&mut crew.world, id, ReclaimForm::OnQuay);
    crew.world.mine_with_sequencers(8);
    assert!(matches!(crew.world.status(id), WithdrawalStatus::Reclaimed(_)));
    assert!(!crew.world.state.are_withdrawals_moving());
    crew.run(36);
    let idle = crew.world.state.clone();
    crew.world.withdraw(coins(1));
    crew.run(2);
    assert_eq!(crew.paid(), coins(1));
    assert_eq!(crew.world.state.are_operators_paying(), Some(true));
    idle
}

#[test]
fn a_quote_stops_warning_once_the_operators_are_back() {
    assert!(idle_after_an_outage(Some(0)).are_withdrawals_moving(), "a quote still warns");
}

#[test]
fn operators_that_were_there_and_paid_nothing_lift_no_warning_by_going_and_coming() {
    assert!(!idle_after_an_outage(Some(4)).are_withdrawals_moving());
}

#[test]
fn a_quote_stops_warning_once_operators_that_answered_throughout_would_pay_again() {
    let idle = idle_after_an_outage(None);
    assert_eq!((idle.are_operators_paying(), idle.last_mined().payout), (None, None));
    assert!(idle.delays().unpaid_blocks >= 17, "a quote gives the wait as a fact");
}

#[test]
fn quay_takes_no_more_than_the_operators_have_the_coins_for() {
    let mut crew = Crew::new(4, 0, vec![coins(500); 2], coins(300));
    crew.is_reporting = true;
    crew.keep_only(|id| id == 0);
    crew.batch(coins(200));
    crew.run(3);
    let (script, amount) = (crew.world.user_script(), coins(200));
    let answer =
        crew.world.ask(By::User, BridgeAction::Withdraw { script, amount, fee_max: amount });
    crew.run(12);
    let (taken, paid) = (if answer.is_ok() { 400.0 } else { 200.0 }, crew.paid().to_btc());
    assert!(paid >= taken, "Quay took {taken} coins, and {paid} were paid");
}
