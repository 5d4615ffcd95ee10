//! An early Take must give only what the ordinary one would.

use std::{collections::BTreeMap, sync::Arc};

use bitcoin::{Amount, Transaction};
use cosigner::{Answer, Call, Cosigner, Refusal, early};
use quay_state::{
    Forge, NetworkId, SequencerIndex,
    bridge::{Lot, LotId, LotStatus, Member, Settings},
};
use testkit::world::{World, coins};
use tx_graph::{Claimant, OperatorId};

use crate::cosigner::table::{COORDINATOR, feed_of, identities, operator, sequencer};

/// It holds 10 coins.
const LOT: LotId = LotId(0);

struct Signers(BTreeMap<Member, Cosigner>);

impl Signers {
    fn of(world: &World) -> Self {
        let all = identities(world, NetworkId([0; 32])).into_iter();
        Self(all.map(|(member, me)| (member, Cosigner::new(me))).collect())
    }

    fn ask(
        &self,
        world: &World,
        (caller, member): (Member, Member),
        call: &Call,
    ) -> Result<Answer, Refusal> {
        self.0[&member].answer(&world.state, &feed_of(world), caller, call)
    }

    fn sign(&self, world: &World, caller: Member) -> Result<Transaction, Refusal> {
        let mut rounds = early::Rounds::new(&world.state, &world.view, LOT)?;
        while let Some(call) = rounds.next_call()? {
            for member in rounds.members() {
                rounds.hear(&world.state, member, &self.ask(world, (caller, member), &call)?)?;
            }
        }
        rounds.finish()
    }
}

fn first_round(world: &World) -> Result<Answer, Refusal> {
    Signers::of(world).ask(world, (COORDINATOR, operator(1)), &Call::EarlyNonces(LOT))
}

/// Operator 0's Claim and Release are `depth` blocks deep.
fn released(adjust: impl FnOnce(&mut Settings), depth: u16) -> World {
    let mut world = World::with(adjust);
    let receipt = world.earn(0, coins(12));
    let (_, claim) = world.claim(0, LOT);
    let release = world.release(0, LOT, &[receipt]).unwrap();
    world.keelchain.submit_package(vec![claim, release]).unwrap();
    world.mine(depth);
    world
}

/// What a captured Quay could put in a snapshot.
fn say_released(world: &mut World, operator: u16, change: impl FnOnce(&mut Lot)) {
    let (mut lot, operator) =
        (Lot::clone(world.state.lots.get(&LOT).unwrap()), OperatorId(operator));
    change(&mut lot);
    let take_connector = world.state.claim_graph(&lot, operator).unwrap().take_connector().outpoint;
    lot.status = LotStatus::Released { operator, take_connector, seal: None };
    world.state.lots.insert(LOT, Arc::new(lot));
}

#[test]
fn the_claimant_is_repaid_a_block_after_its_release_is_buried() {
    let mut world = released(|_| (), 6);
    let due = |world: &World| {
        let of = |index| early::due(&world.state, &world.view, SequencerIndex(index)).len();
        (0..4).map(of).sum::<usize>()
    };
    assert_eq!(due(&world), 1);
    let take = Signers::of(&world).sign(&world, COORDINATOR).unwrap();
    let wallet = world.cast.context.wallet(OperatorId(0)).unwrap().script_pubkey();
    assert!(
        matches!(&take.output[..], [it] if it.script_pubkey == *wallet && it.value > coins(10))
    );
    world.send(&take);
    world.mine(1);
    assert_eq!(due(&world), 0);
    world.mine(5);
    assert!(!world.state.lots.contains(&LOT) && world.state.alarms.is_empty());
    assert_eq!(world.margin(), Some(Amount::ZERO));
}

#[test]
fn a_signer_believes_its_own_view_of_the_release_and_not_quay() {
    let mut world = released(|_| (), 5);
    assert_eq!(first_round(&world), Err(Refusal::NotApproved));
    say_released(&mut world, 0, |_| ());
    assert_eq!(first_round(&world), Err(Refusal::NotApproved));

    let mut world = World::new();
    let (_, unanswered) = world.claim(0, LOT);
    world.mine_alone(&unanswered);
    let honest_state = world.state.lots.get(&LOT).cloned();
    (0..7).for_each(|_| world.mine(1));
    world.state.lots.insert(LOT, honest_state.unwrap());
    say_released(&mut world, 0, |_| ());
    assert_eq!(first_round(&world), Err(Refusal::NotApproved));
}

#[test]
fn a_gate_that_the_covenant_never_promised_the_lot_to_gets_nothing() {
    let mut world = released(|_| (), 6);
    assert!(first_round(&world).is_ok());
    let mut graph = tx_graph::GraphSignatures::clone(world.state.graphs.get(&LOT).unwrap());
    graph.claims.insert(OperatorId(0), graph.claims[&OperatorId(1)]);
    world.state.graphs.insert(LOT, Arc::new(graph));
    assert_eq!(first_round(&world), Err(Refusal::GraphInvalid(LOT)));

    let mut world = released(|_| (), 6);
    say_released(&mut world, 0, |lot| {
        lot.stake_outputs.get_mut(&Claimant::Operator(OperatorId(0))).unwrap().index += 1;
    });
    assert!(first_round(&world).is_err());
}

#[test]
fn nothing_is_signed_early_with_the_setting_off() {
    let world = released(|settings| settings.early_take = false, 6);
    assert_eq!(first_round(&world), Err(Refusal::NotApproved));
}

#[test]
fn nothing_is_signed_early_with_the_veto_on() {
    let mut world = released(|_| (), 6);
    world.state.settings.update(&(), |settings| settings.params.veto_operators = 2);
    assert_eq!(first_round(&world), Err(Refusal::NotApproved));
}

#[test]
fn a_caller_that_spoils_its_session_spoils_no_other() {
    let world = released(|_| (), 6);
    let (signers, cheat) = (Signers::of(&world), sequencer(1));
    let ask = |call| signers.ask(&world, (cheat, operator(1)), &call);
    let Ok(Answer::Nonces(own)) = ask(Call::EarlyNonces(LOT)) else { panic!("no nonces") };
    let nonces = signing::AggregatedNonces { batch: own.batch, bytes: own.bytes };
    assert!(ask(Call::EarlyShares { lot: LOT, nonces }).is_ok());

    assert_eq!(signers.sign(&world, cheat), Err(Refusal::NoncesUsed));
    assert_eq!(signers.sign(&world, operator(0)), Err(Refusal::NotYours));
    assert!(signers.sign(&world, COORDINATOR).is_ok());
}
