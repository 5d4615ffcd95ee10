//! The bridge log, and the light state that follows from it.

use bitcoin::Amount;
use quay_state::{Action, Body, Digest, Execution, Nonce, Slot, State, bridge::BridgeAction};
use testkit::world::{By, World, coins};
use tx_graph::OperatorId;

/// Checks that the entries of all the blocks that `play` makes lead to the bridge's rows.
fn assert_entries_follow(play: impl FnOnce(&mut World)) {
    let mut world = World::new();
    let mut full = world.state.clone();
    let mut light = full.to_light();
    world.played = Some(Vec::new());
    play(&mut world);
    for (played, height) in world.played.take().unwrap().into_iter().zip(1..) {
        let slot = Slot::new(quay_state::QuayHeight(height), played.state.time_ms, played.proposer);
        let effects = Execution::run(&full, slot, &played.body).unwrap();
        let replayed = Execution::run_without_writes(&full, slot, &played.body).unwrap();
        assert_eq!(replayed.state.bridge_log(), effects.state.bridge_log());

        light = light.after_entry(slot.time_ms, effects.bridge_entry.as_ref()).unwrap();
        full = effects.state;
        assert!(light.entries().eq(full.to_light().entries()), "block {height} differs");
        assert_eq!(light.vault().value(), full.vault().value());
        let facts = effects.bridge_entry.and_then(|entry| entry.facts_and_events().unwrap().0);
        assert_eq!(facts, played.body.facts);
    }
    assert_ne!(light.bridge_log(), Digest([0; 32]));
}

fn transfer(world: &mut World, to: By, amount: Amount) -> Option<quay_state::BridgeEntry> {
    let (nonce, fee) = (Nonce(world.height().0), world.state.rules().fee);
    let action = Action::transfer(to.key().id(), amount);
    let request = By::User.key().sign(world.genesis.network().id, nonce, fee, action);
    world.execute(Body { facts: None, requests: vec![request] }).bridge_entry
}

#[test]
fn entries_rebuild_the_bridges_rows_through_a_deposit_and_a_withdrawal() {
    assert_entries_follow(|world| {
        world.open().unwrap();
        let [deposit] = world.deposit([coins(3)]);
        world.sweep(deposit);
        world.earn(0, coins(1));
        world.mine(world.state.settings().finished_blocks as u16 + 10);
    });
}

#[test]
fn a_block_of_transfers_makes_no_entry() {
    let mut world = World::new();
    // The first activity after a Keelchain block has Quay approve a commitment.
    transfer(&mut world, By::Stranger, coins(1));
    let before = world.state.bridge_log();
    assert_eq!(transfer(&mut world, By::Stranger, coins(1)), None);
    assert_eq!(world.state.bridge_log(), before);
}

#[test]
fn a_light_state_shows_an_operators_balance_and_fee_address() {
    let (mut world, me) = (World::new(), OperatorId(1));
    transfer(&mut world, By::Operator(1), coins(2));
    assert_eq!(world.state.to_light().operator_account(me).balance, coins(2));
    assert_eq!(world.state.operator_account(me).fee_address, None);

    let refund_key = world.state.migration_fee_terms(me).unwrap().refund_key;
    let roster = world.state.roster_id();
    world
        .ask(By::Operator(1), BridgeAction::OpenAddress { roster, refund_key, fast: false })
        .unwrap();
    assert!(world.state.to_light().operator_account(me).fee_address.is_some());
}

#[test]
#[should_panic(expected = "a light state doesn't hold")]
fn a_light_state_gives_no_balance() {
    World::new().state.to_light().balance(&By::User.key().id());
}

#[test]
#[should_panic(expected = "a light state doesn't hold")]
fn a_light_state_lists_no_addresses() {
    let _ = State::default().to_light().addresses.is_empty();
}
