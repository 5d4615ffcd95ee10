//! Cheats and lost keys, against a replacement of a sequencer and the notice of an upgrade.

use bitcoin::consensus;
use quay_state::{
    Body, CommitteeRefusal, Forge,
    bridge::{Approval, BridgeAction, LotId, LotStatus, Upgrades},
    codec,
};
use testkit::world::{By, RATE, World, coins};
use tx_graph::{Claimant, OperatorId, Release, RosterId};

const LOT: LotId = LotId(0);

pub(super) const WEEK_BLOCKS: u16 = 1_008;

/// Each cheat reserves an old lot as soon as it is free, and never claims it. A week after the first
/// did, operator 0 pays to migrate whatever can be. Returns the answer to a second replacement.
fn replacement_past(cheats: u16) -> Result<(), CommitteeRefusal> {
    let mut world = World::new();
    let receipts = Vec::from_iter((1..=cheats).map(|id| (id, world.earn(id, coins(10)))));
    world.replace(0).unwrap();
    let (_, price) = world.state.donated_trees()[0];
    world.fund(world.state.donation_context().stake_script(Claimant::Quay).unwrap().into(), price);
    world.release(1, LOT, &[receipts[0].1]).unwrap();
    world.mine_with_sequencers(WEEK_BLOCKS);
    assert_eq!(world.state.lots.get(&LOT).unwrap().status, LotStatus::Free, "the claim lapses");
    for (cheat, receipt) in &receipts[1..] {
        let _may_be_refused = world.release(*cheat, LOT, &[*receipt]);
    }
    while world.state.migrations_due(true) > 0 {
        world.migration(0);
    }
    world.replace(1)
}

#[test]
fn control_one_unfinished_claim_holds_up_a_replacement_for_a_week() {
    assert_eq!(replacement_past(1), Ok(()));
}

#[test]
fn a_second_cheat_does_not_hold_the_lot_for_a_second_week() {
    let answer = replacement_past(2);
    assert!(answer.is_ok(), "it is held up again: {answer:?}");
}

/// No migration is signed, and each cheat reserves the lot as soon as it can.
#[test]
fn nor_do_cheats_that_sign_no_migration_hold_it_for_a_week_each() {
    let mut world = World::new();
    let receipts = Vec::from_iter((1..=3).map(|id| (id, world.earn(id, coins(10)))));
    world.replace(0).unwrap();
    let start = world.state.tip();
    for (cheat, receipt) in receipts {
        while world.release(cheat, LOT, &[receipt]).is_err() {
            world.mine_with_sequencers(6);
        }
    }
    while world.state.lots.get(&LOT).unwrap().status != LotStatus::Free {
        world.mine_with_sequencers(6);
    }
    let blocks = world.state.tip().since(start);
    assert!(blocks < 2 * u32::from(WEEK_BLOCKS), "three cheats held it for {blocks} blocks");
}

/// `upgrades.rs` has the control, in which an honest leader catches up.
#[test]
fn a_leader_that_hides_how_long_quay_was_down_does_not_use_up_an_upgrades_notice() {
    let mut world = World::new();
    world.state.upgrades.insert((), Upgrades::at(1));
    for seat in 0..3 {
        world.ask(By::Sequencer(seat), BridgeAction::Signal { version: 2 }).unwrap();
    }
    world.mine(1);
    assert!(world.state.upgrades().next.is_some());

    let (mut leaders_view, notice) = (world.view.clone(), world.state.params().escape_blocks);
    let missed = Vec::from_iter((0..2 * notice).map(|_| world.keelchain.mine(world.time_ms)));
    world.follow();
    for block in missed {
        leaders_view.connect(&consensus::deserialize(&block.encode()).unwrap());
        let facts = leaders_view.news(&world.state).unwrap().unwrap();
        if world.view.agrees(&world.state, &facts) == Ok(true) {
            world.execute(Body { facts: Some(codec::encode(&facts).into()), requests: Vec::new() });
        }
    }
    assert_eq!(world.state.upgrades().version, 1, "the new rules started with no notice");
}

/// Sequencer 3 loses its key. With 4 seats, one replacement uses up an old seal's margin, as three
/// do with 12. Returns whether a founding lot's Release can still be sealed.
fn is_release_sealed_after_replacing(seats: u8) -> bool {
    let mut world = World::new();
    let receipts = vec![world.earn(0, coins(10))];
    (0..seats).for_each(|seat| world.replace(seat).unwrap());
    let release = Release { receipts, funding: Vec::new(), fee_rate: RATE };
    world
        .ask(By::Operator(0), BridgeAction::Release { lot: LOT, release: release.clone() })
        .unwrap();
    let graph =
        world.state.claim_graph(world.state.lots.get(&LOT).unwrap(), OperatorId(0)).unwrap();
    let txid = release.draft(world.state.context(RosterId(0)).unwrap(), &graph).unwrap().txid();
    let approved = world.state.approved(Approval::Release { lot: LOT, txid }).unwrap().remove(0);
    let (draft, sealer) = (world.signed(approved, 0), world.cast.context.sealer());
    assert!(world.cast.seal(draft.clone()).unwrap().finish().is_ok(), "all four can seal it");
    let keys = world.cast.sequencers[..3].iter();
    let shares = keys.map(|key| sealer.share(key, &draft.seal_sighashes()).unwrap());
    let seal = sealer.combine(Vec::from_iter(shares)).unwrap();
    draft.attach_seal(&seal).and_then(|it| it.finish()).is_ok()
}

#[test]
fn control_one_lost_key_stops_no_claim() {
    assert!(is_release_sealed_after_replacing(0));
}

#[test]
#[should_panic(expected = "three of four can't seal the Release")] // Known issue K68.
fn one_lost_key_stops_no_claim_on_a_lot_from_before_a_replacement() {
    assert!(is_release_sealed_after_replacing(1), "three of four can't seal the Release");
}
