//! Sweeps that nine sequencers and one operator sign with an address's shared keys.

use std::sync::Arc;

use bitcoin::Transaction;
use cosigner::{Answer, Call, Cosigner, Part, Refusal, by_key};
use quay_state::bridge::{DepositKeyAction, DepositStatus, Member, RosterVersion};
use quay_state::{Forge, NetworkId};
use testkit::world::{World, coins};
use tx_graph::{OperatorId, RosterId};

use crate::cosigner::table::{Table, identities, operator, sequencer};

const KEYS: Part = Part::SharedKeys { signing: 0, revision: 0, first: 0 };

fn table() -> Table {
    Table::around(World::with_deposit_keys(12), &[])
}

fn swept(table: &Table) -> Transaction {
    let (state, plan) = (&table.world.state, table.plan());
    let parts = Part::of_sweep(state, plan);
    let signed = parts.map(|part| (table.first_round(part).0.key(), table.sign(part).unwrap()));
    let sweep = state.sweep_draft(plan).unwrap();
    let sweep = by_key(signed).iter().try_fold(sweep, |sweep, (key, it)| sweep.attach(key, it));
    sweep.unwrap().finish().unwrap()
}

fn mint(mut table: Table) {
    let sweep = swept(&table);
    assert!(sweep.input.iter().all(|input| input.witness.len() == 1));
    table.world.send(&sweep);
    table.world.mine(6);
    assert!(matches!(table.world.row(table.deposit).status, DepositStatus::Minted { .. }));
}

#[test]
fn ten_members_sign_once_the_graph_is_stored_with_nothing_but_their_own_keys() {
    let mut table = table();
    assert_eq!(KEYS.members(&table.world.state, table.plan()).unwrap().len(), 10);
    assert_eq!(table.sign(KEYS), Err(Refusal::GraphNotStored(table.lot)));
    table.store_graph(|_| {});
    table.restart_all();
    mint(table);
}

#[test]
fn neither_a_sequencer_nor_the_operator_signs_for_a_wrong_graph() {
    let mut table = table();
    table.store_graph(|graph| graph.escapes.clear());
    let call = Call::Shares { plan: table.id, part: KEYS, nonces: table.first_round(KEYS).1 };
    for member in table.plan().key_signings[0].members() {
        assert_eq!(table.ask(member, &call), Err(Refusal::GraphInvalid(table.lot)));
    }
}

#[test]
fn a_large_sweep_is_signed_in_pieces() {
    let mut table = table();
    let deposits = table.world.deposit([coins(1); 130]);
    let mut table = Table::at(table.world, deposits[0]);
    assert_eq!(Part::of_sweep(&table.world.state, table.plan()).count(), 2);
    table.store_graph(|_| {});
    mint(table);
}

#[test]
fn nonces_sign_once_and_only_the_named_members_draw_any() {
    let mut table = table();
    table.store_graph(|_| {});
    let (plan, (_, nonces)) = (table.id, table.first_round(KEYS));
    let mut other = nonces.clone();
    other.bytes = [&nonces.bytes[33..], &nonces.bytes[..33]].concat().into();
    let shares = |nonces| table.ask(sequencer(1), &Call::Shares { plan, part: KEYS, nonces });
    shares(nonces).unwrap();
    assert_eq!(shares(other), Err(Refusal::NoncesUsed));
    let unnamed = operator((table.plan().key_signings[0].operator.0 + 1) % 4);
    for member in [sequencer(9), unnamed] {
        assert!(table.ask(member, &Call::Nonces { plan, part: KEYS }).is_err());
    }
}

#[test]
fn a_replaced_signer_costs_only_the_sweeps_rounds_and_a_late_call_spoils_nothing() {
    for is_operator in [false, true] {
        let mut table = table();
        table.store_graph(|_| {});
        let (plan, (_, nonces)) = (table.id, table.first_round(KEYS));
        let named = Member::Operator(table.plan().key_signings[0].operator);
        table.world.list(0, &[if is_operator { named } else { sequencer(4) }]);
        assert_eq!(table.world.plan_of(table.deposit), plan);

        table.first_round(Part::SharedKeys { signing: 0, revision: 1, first: 0 });
        let late = Call::Shares { plan, part: KEYS, nonces };
        assert_eq!(table.ask(sequencer(1), &late), Err(Refusal::NotMine));
        mint(table);
    }
}

#[test]
fn a_captured_quay_cant_have_the_operators_key_sign_deposits_into_a_lot_without_its_holder() {
    let mut table = Table::around(World::with_deposit_keys(12), &[operator(3)]);
    table.store_graph(|_| {});
    assert!(table.sign(KEYS).is_ok());
    table.world.state.plans.update(&table.id, |plan| {
        Arc::make_mut(plan).key_signings[0].operator = OperatorId(3);
    });
    table.restart_all();
    let call = Call::Nonces { plan: table.id, part: KEYS };
    assert!(matches!(table.ask(sequencer(1), &call), Ok(Answer::Nonces(_))));
    assert_eq!(table.ask(operator(3), &call), Err(Refusal::NotMine));
}

#[test]
fn a_dealer_gives_no_copy_to_a_key_that_a_snapshot_has_seated() {
    let mut world = World::with_frost(4);
    let me = identities(&world, NetworkId([0; 32]))
        [&Member::Operator(world.state.dealer().unwrap())]
        .clone();
    let cosigner = Cosigner::new(me.clone());
    let honest = cosigner.deposit_key_duties(&world.state).unwrap();
    assert!(matches!(honest[..], [DepositKeyAction::Deal(_)]));

    // Another operator's seat is given to a key of the sequencers', in place and then as a new roster.
    let mut roster = world.cast.context.roster().clone();
    let victim = (0..4).map(OperatorId).find(|id| Member::Operator(*id) != me.member).unwrap();
    roster.operators.insert(victim, testkit::keypair("thief").x_only_public_key().0);
    let forged = Arc::new(RosterVersion::new(roster, world.state.params().clone()));
    world.state.rosters.insert(RosterId(0), forged.clone());
    assert_eq!(cosigner.deposit_key_duties(&world.state), Ok(honest));
    world.state.rosters.insert(RosterId(1), forged);
    world.state.roster_id.insert((), RosterId(1));
    assert_eq!(cosigner.deposit_key_duties(&world.state), Err(Refusal::ForeignRoster));
}
