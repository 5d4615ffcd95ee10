//! A key that has rotated gets no early Take, since its Take must pay the rotated-to key.

use crate::cosigner::table::{feed_of, identities, operator, sequencer};
use cosigner::{Call, Cosigner, early};
use quay_state::{NetworkId, SequencerIndex, bridge::LotId};
use testkit::world::{World, coins};

const LOT: LotId = LotId(0);

#[test]
fn no_signer_gives_a_cheating_sequencer_the_early_take_of_a_rotated_key() {
    let mut world = World::new();
    let receipt = world.earn(0, coins(12));
    let (_, claim) = world.claim(0, LOT);
    let release = world.release(0, LOT, &[receipt]).unwrap();
    world.keelchain.submit_package(vec![claim, release]).unwrap();
    world.rotate(0);
    world.mine(6);
    let is_due = |index| !early::due(&world.state, &world.view, SequencerIndex(index)).is_empty();
    assert!(!(0..4).any(is_due), "honest sequencers leave it alone");

    let signers = identities(&world, NetworkId([0; 32])).into_iter();
    let signers =
        std::collections::BTreeMap::from_iter(signers.map(|(at, me)| (at, Cosigner::new(me))));
    let ask = |member, call: &Call| {
        signers[&member].answer(&world.state, &feed_of(&world), sequencer(1), call)
    };
    if ask(operator(0), &Call::EarlyNonces(LOT)).is_err() {
        return;
    }
    let mut rounds = early::Rounds::new(&world.state, &world.view, LOT).unwrap();
    while let Some(call) = rounds.next_call().unwrap() {
        for member in rounds.members() {
            rounds.hear(&world.state, member, &ask(member, &call).unwrap()).unwrap();
        }
    }
    let take = rounds.finish().unwrap();
    world.send(&take);
    let old = world.cast.context.wallet(tx_graph::OperatorId(0)).unwrap().script_pubkey();
    assert_ne!(*take.output[0].script_pubkey, *old, "the lot goes to the retired key's wallet");
}
