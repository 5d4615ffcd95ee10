//! Which of Quay's states an operator trusts, and which it attests to.

mod light;
mod node;
mod rota;

use bitcoin::{BlockHash, hashes::Hash};
use node::{Node, attest, attest_afresh, world};
use operator::{Breach, TrustRecord};
use quay_state::{
    Body, Forge,
    bridge::{Attestation, BridgeAction, LaneId, Spend},
    codec,
};
use testkit::world::{By, RATE, World, coins};
use tx_graph::{OperatorId, Void};

fn forge_a_balance(world: &mut World) {
    (world.must_be_solvent, world.checks_invariants) = (false, false);
    world.state.accounts.update(&By::User.key().id(), |user| user.balance += coins(202)).unwrap();
    world.pass();
}

fn is_in_quarantine(node: &Node) -> bool {
    assert_eq!(node.trust.is_quarantined(), node.trust.trusted().is_none());
    node.trust.is_quarantined()
}

#[test]
fn an_attestation_ends_a_quarantine_and_the_operator_asks_for_one() {
    let mut world = world(0);
    attest_afresh(&mut world, 0);
    let (mut attester, mut away) = (Node::new(&world, 0), Node::new(&world, 7));
    world.mine(3);
    away.skip(&world);
    assert!(is_in_quarantine(&away) && !away.trust.facts().is_betrayed());
    away.ask(&mut world);
    assert_eq!(away.request(&world, 5_000), None, "it attests in quarantine");
    attester.ask(&mut world);
    world.mine(1);
    away.follow(&world);
    assert!(!is_in_quarantine(&away));
    assert_eq!(away.trust.trusted_height(), world.height());
}

/// The attestation is the operator's own, from before it lost its disk, and no other is left.
#[test]
fn an_empty_disk_starts_from_an_attested_block_with_nobody_else_running() {
    let mut world = world(0);
    world.mine(2);
    attest(&mut world, 7);
    let mut restored = Node::empty(&world, 7);
    attest_afresh(&mut world, 7);
    world.earn(7, coins(50));
    restored.follow(&world);
    assert_eq!(restored.trust.trusted_height(), world.height());
}

#[test]
fn an_empty_disk_trusts_no_snapshot_that_nobody_has_attested_to() {
    let mut world = world(0);
    attest_afresh(&mut world, 0);
    forge_a_balance(&mut world);
    let mut empty = Node::empty(&world, 7);
    for _ in 0..3 {
        world.mine(8);
        empty.follow(&world);
        assert!(is_in_quarantine(&empty), "it trusts the forged state");
        let foothold = empty.trust.foothold();
        empty.restart(&world, TrustRecord { foothold, ..TrustRecord::default() });
    }
    empty.restart(&world, TrustRecord { has_consent: true, ..TrustRecord::default() });
    empty.follow(&world);
    assert!(!is_in_quarantine(&empty), "the control");
}

#[test]
fn an_owners_consent_makes_no_attester_until_another_operator_has_attested() {
    let mut world = world(0);
    attest_afresh(&mut world, 1);
    world.pass();
    let mut node = Node::empty(&world, 0);
    node.restart(&world, TrustRecord { has_consent: true, ..TrustRecord::default() });
    node.follow(&world);
    world.ask(By::Operator(1), BridgeAction::AskForAttestation).unwrap();
    let (foothold, accepted) = (node.trust.foothold(), node.trust.accepted());
    node.restart(&world, TrustRecord { foothold, accepted, ..TrustRecord::default() });
    assert_eq!(node.request(&world, 5_000), None, "one owner's consent spread");
    world.pass();
    node.follow(&world);
    attest_afresh(&mut world, 1);
    world.ask(By::Operator(1), BridgeAction::AskForAttestation).unwrap();
    assert!(node.request(&world, 0).is_some());
}

/// An operator that has been sent to a snapshot, and the attestation that would end its quarantine.
fn quarantined(world: &mut World) -> (Node, Attestation) {
    let mut node = Node::new(world, 7);
    forge_a_balance(world);
    node.skip(world);
    assert!(is_in_quarantine(&node));
    attest_afresh(world, 0);
    (node, *world.state.attestation.get(&()).unwrap())
}

#[test]
fn sequencers_cant_attest_in_an_operators_name() {
    let mut world = world(0);
    let (mut node, true_one) = quarantined(&mut world);
    let signature =
        true_one.target.sign(world.state.latest_roster_version(), &world.cast.sequencers[0]);
    world.state.attestation.insert((), Attestation { signature, ..true_one });
    node.follow(&world);
    assert!(is_in_quarantine(&node), "it trusts the forged state");
}

#[test]
fn nor_seat_a_key_of_their_own() {
    let mut world = world(0);
    let (mut node, true_one) = quarantined(&mut world);
    let (own, founders) = (world.cast.sequencers[0], world.state.latest_roster_version());
    let mut roster = founders.roster().clone();
    roster.operators.insert(OperatorId(0), own.x_only_public_key().0);
    let forged = quay_state::bridge::RosterVersion::new(roster, founders.params().clone());
    let signature = true_one.target.sign(&forged, &own);
    world.state.rosters.insert(true_one.target.roster, forged.into());
    world.state.attestation.insert((), Attestation { signature, ..true_one });
    node.follow(&world);
    assert!(is_in_quarantine(&node), "it trusts the forged state");
}

#[test]
fn nor_show_a_true_attestation_on_another_chain() {
    let mut world = world(0);
    let mut node = Node::new(&world, 7);
    world.pass();
    node.replica.is_another_chain = true;
    node.skip(&world);
    attest_afresh(&mut world, 0);
    node.follow(&world);
    assert!(is_in_quarantine(&node), "it trusts the forged state");
}

#[test]
fn the_key_of_an_operator_that_has_left_attests_to_nothing() {
    let mut world = world(0);
    let (leaver, old_roster) = (world.cast.operators[0], world.state.roster_id());
    world.leave(0).unwrap();
    let mut node = Node::new(&world, 7);
    forge_a_balance(&mut world);
    node.skip(&world);
    attest_afresh(&mut world, 1);
    let true_one = *world.state.attestation.get(&()).unwrap();
    for roster in [true_one.target.roster, old_roster] {
        let target = quay_state::bridge::AttestationTarget { roster, ..true_one.target };
        let signature = target.sign(world.state.latest_roster_version(), &leaver);
        let forged = Attestation { target, operator: OperatorId(0), signature };
        world.state.attestation.insert((), forged);
        node.follow(&world);
        assert!(is_in_quarantine(&node), "it trusts the forged state");
    }
    world.state.attestation.insert((), true_one);
    node.follow(&world);
    assert!(!is_in_quarantine(&node), "the control");
}

/// Captors show one honest operator a fork that never learns of another Keelchain block, and in which
/// the thief keeps its coins. They make that fork the higher one, with empty blocks.
#[test]
fn an_attestation_from_a_frozen_fork_takes_no_operator_back() {
    let mut world = world(0);
    let mut frozen = world.clone();
    world.mine(8);
    let mut node = Node::new(&world, 7);
    (0..20).for_each(|_| frozen.pass());
    node.skip(&frozen);
    attest_afresh(&mut frozen, 0);
    node.follow(&frozen);
    assert!(is_in_quarantine(&node), "it went back to the frozen fork");
}

/// Mines a spend of a baton that only another fork approved.
fn mine_another_forks_seal(world: &mut World) -> bitcoin::Txid {
    let baton = world.state.lanes.get(&LaneId(0)).unwrap().baton;
    let rogue = Void { baton, fee_rate: RATE }.draft(&world.cast.context).unwrap();
    let rogue = world.cast.seal(rogue).unwrap().finish().unwrap();
    world.send(&rogue);
    rogue.compute_txid()
}

/// Mines blocks, of whose spends Quay's facts say nothing, and whose tips it names falsely.
fn mine_and_hide(world: &mut World, blocks: u32) {
    for _ in 0..blocks {
        world.keelchain.mine(world.time_ms);
        world.follow();
        let mut honest = world.state.clone();
        honest.keelchain.update(&(), |row| row.tip = world.view.block_id(row.tip.height).unwrap());
        let mut facts = world.view.news(&honest).unwrap().unwrap();
        (facts.spends, facts.tip.hash) = (Vec::new(), BlockHash::all_zeros());
        world.execute(Body { facts: Some(codec::encode(&facts).into()), requests: Vec::new() });
    }
}

#[test]
fn a_false_tip_hides_no_rogue_seal_and_nobody_attests_after_one() {
    let mut world = world(0);
    let mut node = Node::new(&world, 0);
    let rogue = mine_another_forks_seal(&mut world);
    mine_and_hide(&mut world, 8);
    assert!(world.state.target_height().is_some());
    let request = node.request(&world, 5_000);
    assert_eq!(node.operator.breach(), Some(&Breach::RogueSeal(rogue)), "it fronts on a fork");
    assert_eq!(request, None, "it attests to a fork");
}

/// The fork's Payouts are older than any view.
#[test]
fn an_empty_disk_goes_on_from_no_attested_state_that_keelchain_has_left_behind() {
    for is_fork in [false, true] {
        let mut world = world(0);
        let mut empty = Node::empty(&world, 7);
        attest_afresh(&mut world, 0);
        let rogue = is_fork.then(|| mine_another_forks_seal(&mut world));
        let blocks = u32::from(world.state.params().refund_blocks) + 20;
        mine_and_hide(&mut world, blocks);
        empty.follow(&world);
        assert_eq!(empty.trust.trusted_height() < world.height(), is_fork, "it trusts an old fork");
        assert_eq!(empty.trust.facts().breach(), rogue.map(Breach::OldFork).as_ref());
    }
}

/// Captors bury a true spend too early, so that their forged state stays the checked one. Then they
/// send a snapshot of the true chain, to which another operator attests.
#[test]
fn an_attestation_of_a_second_snapshot_doesnt_cover_a_forged_first_one() {
    let mut world = world(0);
    let (user, mut node) = (By::User.key().id(), Node::new(&world, 7));
    let (_, claim) = world.claim(3, crate::operator::guarding::LOT);
    world.mine_alone(&claim);
    let mut forged = world.clone();
    forge_a_balance(&mut forged);
    node.skip(&forged);
    forged.keelchain.mine(forged.time_ms);
    forged.follow();
    let mut early = forged.view.news(&forged.state).unwrap().unwrap();
    let outpoint = claim.input[0].previous_output;
    let by = forged.view.spender(&outpoint).unwrap();
    early.buried = early.tip;
    early.spends = vec![Spend { by, outpoints: vec![outpoint], refunds: Vec::new() }];
    forged.pass();
    forged.played.as_mut().unwrap().last_mut().unwrap().body.facts =
        Some(codec::encode(&early).into());
    node.follow(&forged);
    assert!(!node.trust.facts().is_level() && !node.trust.facts().is_betrayed());
    assert_eq!(node.trust.facts().checked().balance(&user), forged.state.balance(&user));

    (0..5).for_each(|_| world.pass());
    node.skip(&world);
    attest_afresh(&mut world, 0);
    node.follow(&world);
    assert_eq!(node.trust.trusted().unwrap().balance(&user), world.state.balance(&user));
}

#[test]
fn it_neither_trusts_nor_attests_to_a_block_whose_facts_are_in_doubt() {
    let mut world = world(0);
    attest_afresh(&mut world, 1);
    let mut node = Node::new(&world, 0);
    let before = world.height();
    world.keelchain.mine(world.time_ms);
    world.follow();
    let mut facts = world.view.news(&world.state).unwrap().unwrap();
    let outpoint = world.state.lots.iter().next().unwrap().1.output.outpoint;
    let by = quay_state::bridge::Mined { txid: Hash::all_zeros(), height: facts.buried.height };
    facts.spends.push(Spend { by, outpoints: vec![outpoint], refunds: Vec::new() });
    (world.must_be_solvent, world.checks_invariants) = (false, false);
    world.execute(Body { facts: Some(codec::encode(&facts).into()), requests: Vec::new() });
    world.ask(By::Operator(1), BridgeAction::AskForAttestation).unwrap();
    assert_eq!(node.request(&world, 5_000), None, "it attests to a false fact");
    assert_eq!(node.trust.trusted_height(), before);
    assert!(matches!(node.trust.facts().breach(), Some(Breach::FalseFact { .. })));
}

/// Each block buries a Payout, so some fact is in doubt at every moment.
#[test]
fn an_operator_whose_keelchain_node_always_lags_still_trusts_newer_and_newer_states() {
    let mut world = world(0);
    let mut node = Node::new(&world, 7);
    let mut heights = Vec::new();
    for _ in 0..12 {
        let (withdrawal, funding) = (world.withdraw(coins(1)), world.operator_coin(0));
        world.mine(1);
        let payout = world.payout(0, world.batch_of(withdrawal), funding).unwrap();
        world.send(&payout);
        let mut lagging = world.view.clone();
        (0..2).for_each(|_| lagging.disconnect());
        node.follow_with(&world, &lagging);
        heights.extend((!node.trust.facts().is_level()).then(|| node.trust.trusted_height()));
    }
    heights.dedup();
    assert!(heights.len() >= 3, "{heights:?}");
}

#[test]
fn with_the_veto_on_an_attestation_counts_for_nothing() {
    let mut world = world(1);
    let mut node = Node::new(&world, 7);
    forge_a_balance(&mut world);
    node.skip(&world);
    let target = quay_state::bridge::AttestationTarget {
        height: world.height(),
        digest: quay_state::Digest::of("world", &(world.height().0 + 1)),
        bridge_log: world.state.bridge_log(),
        roster: world.state.roster_id(),
        buried: world.state.keelchain().buried.height,
    };
    let signature = target.sign(world.state.latest_roster_version(), &world.cast.operators[0]);
    world.pass();
    world.state.attestation.insert((), Attestation { target, operator: OperatorId(0), signature });
    assert_eq!(node.request(&world, 5_000), None);
    assert!(node.trust.trusted().is_none(), "it trusts the forged state");
    assert_eq!(node.trust.facts().breach(), Some(&Breach::Skipped));
    assert!(node.trust.wants_full());
}
