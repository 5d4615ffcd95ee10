//! Accounts with a policy, and cancelled withdrawals.

use audit::Promise::Final;
use bitcoin::Amount;
use quay_state::bridge::BridgeAction;
use quay_state::{Action, HotKey, Nonce, Policy, Request};
use testkit::world::{By, World, coins};

use crate::plays::begin;
use crate::story::{Story, assert_broke, assert_clean};

/// A transfer from the user's account, signed by `by`.
fn transfer(world: &World, by: By, nonce: u64, amount: Amount) -> Request {
    let (key, fee) = (by.key().acting_for(By::User.key().id()), world.state.rules().fee);
    let action = Action::transfer(By::Operator(0).key().id(), amount);
    key.sign(world.genesis.network().id, Nonce(1_000 + nonce), fee, action)
}

/// The stranger has the user's hot key, and tries to spend three times 2 coins of its limit of 5.
fn with_a_hot_key() -> World {
    let mut world = begin();
    let key = By::Stranger.key().id();
    let hot_key = Some(HotKey { key, daily_limit: coins(5), payees: Vec::new() });
    let policy = Policy { hot_key, ..Policy::of_one_key(By::Operator(1).key().id()) };
    world.request(By::User, world.state.rules().fee * 2, Action::SetPolicy(policy.into()));
    let transfers = (0..3).map(|nonce| transfer(&world, By::Stranger, nonce, coins(2))).collect();
    let outcomes = world.land(transfers);
    assert!(outcomes.iter().map(|it| it.is_accepted()).eq([true, true, false]));
    world
}

#[test]
fn the_books_know_a_hot_keys_limit() {
    assert_clean(&Story::of(&with_a_hot_key()).audit(), &[]);
}

#[test]
fn a_request_by_a_key_that_was_rotated_out_is_found() {
    let world = with_a_hot_key();
    let mut story = Story::of(&world);
    story.quay.last_mut().unwrap().body.requests[2] = transfer(&world, By::User, 2, Amount::ZERO);
    assert_broke(&story.audit(), &[Final], "against its account's policy");
}

#[test]
fn a_cancelled_withdrawal_is_back_in_the_books_at_once() {
    let mut world = begin();
    let withdrawal = world.withdraw_without_deadline(coins(5));
    world.ask(By::User, BridgeAction::Cancel { withdrawal }).unwrap();
    assert_clean(&Story::of(&world).audit(), &[]);
}
