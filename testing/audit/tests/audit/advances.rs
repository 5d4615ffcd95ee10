//! Deposits that a lender pays before their mint.

use audit::Promise::{Backed, Final, MintedOnce};
use audit::record::Entry;
use keelchain::Reorg;
use quay_state::{Amount, Outcome, State};
use quay_state::{
    Forge, ForgeCoins,
    bridge::{AdvanceOffer, BridgeAction, DepositStatus},
};
use testkit::world::{By, World, coins};
use tx_graph::{Coin, Sweep};

use crate::plays::begin;
use crate::story::{Story, assert_broke, assert_clean, assert_numbers};

/// It is advanced at its second confirmation, and a second try is refused.
fn advanced(value: Amount) -> (World, Coin) {
    let mut world = begin();
    world.open_fast(coins(100));
    let [deposit] = world.deposit([value]);
    world.sweep(deposit);
    world.mine(1);
    world.advance(&[deposit]).unwrap();
    world.advance(&[deposit]).unwrap_err();
    (world, deposit)
}

fn repaid() -> (Story, Amount) {
    let (mut world, deposit) = advanced(coins(2));
    world.mine(5);
    let DepositStatus::Minted { amount, .. } = world.row(deposit).status else { panic!() };
    (Story::of(&world).with_deposit(&world, deposit), amount)
}

fn lost(value: Amount) -> Story {
    let (mut world, deposit) = advanced(value);
    world.reorg(Reorg { depth: 2, drop: vec![deposit.outpoint.txid], ..Reorg::default() });
    Story::of(&world)
}

#[test]
fn an_advance_ends_the_wait_to_spend_and_not_the_wait_for_the_mint() {
    let numbers = [
        ("deposits_advanced", 1.0),
        ("deposits_fast", 1.0),
        ("deposit_fast_wait_blocks_mean", 2.0),
        ("deposit_spendable_wait_blocks_mean", 2.0),
        ("deposit_wait_blocks_max", 7.0),
        ("lender_loss_coins", 0.0),
    ];
    assert_clean(&repaid().0.audit(), &numbers);
}

#[test]
fn an_advance_on_a_deposit_whose_sweep_was_late_is_priced_by_that_sweep() {
    let mut world = begin();
    world.open_fast(coins(100));
    let [deposit] = world.deposit([coins(2)]);
    world.mine(7);
    world.sweep(deposit);
    world.mine(1);
    world.advance(&[deposit]).unwrap();
    world.mine(5);
    let findings = Story::of(&world).with_deposit(&world, deposit).audit();
    assert_clean(&findings, &[("deposit_fast_wait_blocks_mean", 9.0)]);
}

#[test]
fn an_advance_that_is_repaid_no_longer_counts_against_its_blocks_limit() {
    let mut world = begin();
    world.open_fast(coins(100));
    let deposits = world.deposit([coins(1); 501]);
    let first = deposits.into_iter().min_by_key(|it| world.plan_of(*it)).unwrap();
    let late = deposits.into_iter().max_by_key(|it| world.plan_of(*it)).unwrap();
    for deposit in [first, late] {
        world.sweep(deposit);
        world.mine(1);
        let offer = AdvanceOffer { limit: coins(1), ..world.advance_offer(&[deposit]) };
        world.ask(By::Stranger, BridgeAction::Advance(offer)).unwrap();
        world.mine(5);
    }
    assert_numbers(&Story::of(&world).audit(), &[("violations", 0.0), ("lender_loss_coins", 0.0)]);
}

#[test]
fn a_loss_breaks_no_promise_and_is_held_against_the_limit_for_its_depth() {
    let [within, beyond] = [30, 40].map(|value| lost(coins(value)).audit());
    assert_numbers(&within, &[("violations", 0.0), ("lender_loss_over_limits_coins", 0.0)]);
    assert_eq!(within.numbers["lender_loss_coins"].round(), 30.0);
    assert_eq!(beyond.numbers["lender_loss_over_limits_coins"].round(), 10.0);
}

#[test]
fn a_mint_that_goes_to_the_depositor_who_had_an_advance_is_caught() {
    let (story, amount) = repaid();
    let is_minted = |state: &State| state.deposits.iter().any(|it| it.1.plans.is_empty());
    let story = story.falsify(is_minted, |state| {
        state.debit(By::Stranger.key().id(), amount).unwrap();
        state.credit(By::User.key().id(), amount);
    });
    assert_broke(&story.audit(), &[Backed, Final], "where its history gives");
}

#[test]
fn a_second_advance_on_one_deposit_is_caught() {
    let findings = repaid().0.audit_doctored(|entries| {
        for entry in entries {
            if let Entry::Outcome(_, outcome) = entry {
                *outcome = Outcome::Accepted { number: None };
            }
        }
    });
    assert_broke(&findings.unwrap(), &[MintedOnce], "which was credited before");
}

#[test]
fn an_advance_that_its_depositor_never_asked_for_is_caught() {
    let mut world = begin();
    world.open_fast(coins(100));
    world.fast = false;
    let [deposit] = world.deposit([coins(2)]);
    world.sweep(deposit);
    world.state.deposits.update(&deposit.outpoint, |row| row.fast = true);
    world.advance(&[deposit]).unwrap();
    let violations = Story::of(&world).audit().violations;
    assert!(violations.iter().any(|found| found.text.contains("never asked for that")));
}

#[test]
fn a_sweep_that_charges_a_deposit_over_its_cap_is_caught() {
    let mut world = begin();
    let [deposit] = world.deposit([coins(2)]);
    let plan = world.state.plans.get(&world.plan_of(deposit)).unwrap();
    let sweep = Sweep { lots: vec![coins(1)], ..plan.sweep.clone() };
    let context = &world.cast.context;
    let draft = sweep.draft(context.covenant(), |_| Some(context)).unwrap();
    world.send(&world.cast.sign_by_covenant(draft).unwrap().finish().unwrap());
    world.mine(6);
    let violations = Story::of(&world).audit().violations;
    assert!(violations.iter().any(|found| found.text.contains("over its cap")));
}

#[test]
fn a_record_without_an_advances_outcome_is_not_judged() {
    let forget = |entries: &mut Vec<Entry>| entries.retain(|it| !matches!(it, Entry::Outcome(..)));
    let error = repaid().0.audit_doctored(forget).unwrap_err();
    assert!(error.to_string().contains("lacks the outcome of advance"));
}
