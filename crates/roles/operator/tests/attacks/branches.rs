//! A stake output's Branches have a fixed fee, and must get mined despite high fees and strangers'
//! pins.

use bitcoin::{
    Amount, OutPoint, ScriptBuf, Transaction, TxIn, TxOut, absolute::LockTime, transaction::Version,
};
use crew::Crew;
use keelchain::{Floor, Strangers};
use quay_state::bridge::{BridgeAction, LotId, LotStatus, ReclaimForm};
use testkit::world::{By, World, coins};
use tx_graph::{Claimant, OperatorId};

use super::{
    stage::{cast, small_crew},
    stranger::*,
};

fn anchor(value: Amount) -> TxOut {
    TxOut { value, script_pubkey: ScriptBuf::new_p2a() }
}

/// The stranger keeps its own coins in anchors, to spare the test its signatures.
fn spend(inputs: &[OutPoint], kept: Amount, padding: usize) -> Transaction {
    let padding = [vec![0x6a], vec![0; padding]].concat();
    Transaction {
        version: Version::TWO,
        lock_time: LockTime::ZERO,
        input: inputs.iter().map(|it| TxIn { previous_output: *it, ..TxIn::default() }).collect(),
        output: vec![anchor(kept), TxOut { value: Amount::ZERO, script_pubkey: padding.into() }],
    }
}

/// Operator 0 is about to reserve a lot, and fees have just risen tenfold.
fn about_to_claim() -> (Crew, Vec<OutPoint>) {
    let mut crew = small_crew();
    crew.keep_only(|id| id == 0);
    let coins_of_stranger = crew.world.keelchain.faucet(&vec![anchor(coins(1)); 600]).unwrap();
    crew.batch(coins(120));
    crew.run(6);
    crew.world.keelchain.set_strangers(Strangers::new(1.2, 10.0).unwrap());
    (crew, coins_of_stranger)
}

fn reserved(crew: &Crew) -> Option<LotId> {
    let mut lots = crew.world.state.lots.iter();
    lots.find(|(_, it)| matches!(it.status, LotStatus::Reserved(_))).map(|(id, _)| *id)
}

fn assert_released_within(crew: &mut Crew, blocks: u32, mut each_block: impl FnMut(&mut Crew)) {
    for block in 0..blocks {
        each_block(crew);
        crew.run(1);
        let mut lots = crew.world.state.lots.iter();
        if lots.any(|(_, it)| matches!(it.status, LotStatus::Released { .. })) {
            return println!("released after {block} blocks");
        }
    }
    panic!("after {blocks} blocks the lot is still only reserved: {:?}", reserved(crew));
}

/// The control for the next two.
#[test]
fn a_claim_goes_through_at_tenfold_fees() {
    assert_released_within(&mut about_to_claim().0, 200, |_| {});
}

#[test]
fn a_stranger_cant_keep_an_operator_from_its_claim_by_pinning_a_branch() {
    let (mut crew, own) = about_to_claim();
    while {
        crew.work();
        reserved(&crew).is_none()
    } {
        crew.world.mine(1);
    }
    let state = &crew.world.state;
    let lot = state.lots.get(&reserved(&crew).unwrap()).unwrap();
    let (tree, index) = state.stake_output_of(lot, Claimant::Operator(OperatorId(0))).unwrap();
    let branches = tree.branches(state.latest_context(), index).unwrap();
    let anchor_of =
        |it: &tx_graph::Draft| OutPoint::new(it.txid(), it.unsigned().output.len() as u32 - 1);
    let (first, last) = (anchor_of(&branches[0]), anchor_of(branches.last().unwrap()));

    // It tries to outbid the operator's bump, and then spends its own coin another way.
    let bump = crew.waiting_spender(last).unwrap().compute_txid();
    let keelchain = &mut crew.world.keelchain;
    let fee = keelchain.mempool().get(&bump).unwrap().transaction.fee + units(1_000);
    let outbid = keelchain.submit(spend(&[last, own[0]], coins(1) - fee, 0));
    assert!(outbid.is_err(), "a stranger can spend a branch's anchor");
    keelchain.submit(spend(&[own[0]], coins(1) - fee - units(1_000), 0)).unwrap();
    // It fills the cluster from the first branch, where the next bump has nothing to replace.
    let (mut inputs, mut kept) = (vec![first, own[1]], coins(1));
    while let Ok(txid) = keelchain.submit(spend(&inputs, kept - units(120), 0)) {
        (inputs, kept) = (vec![OutPoint::new(txid, 0)], kept - units(120));
    }
    let cost = fee + units(1_000) + coins(1) - kept;
    println!("{} branches pinned once, for {} units at most", branches.len(), cost.to_sat());
    assert_released_within(&mut crew, 200, |_| {});
}

/// No cheat at all. The scenarios' strangers leave after three blocks, so they never fill the mempool.
#[test]
fn a_claim_goes_through_while_the_mempool_is_full() {
    [Floor::Hostile, Floor::Sound].into_iter().for_each(claim_under);
}

fn claim_under(floor: Floor) {
    let (mut crew, own) = about_to_claim();
    crew.world.keelchain.set_floor(floor);
    for coin in &own[..520] {
        let _may_be_full =
            crew.world.keelchain.submit(spend(&[*coin], coins(1) - units(1_500_000), 99_000));
    }
    let least = crew.world.keelchain.mempool().floor_units_per_vbyte();
    assert!(least > 10, "a {floor:?} floor of {least} keeps no branch out");
    assert_released_within(&mut crew, 200, |_| {});
}

/// No cheat at all. Nobody has coins to bump the Branches of Quay's own stake outputs.
#[test]
fn an_escape_begins_at_twice_the_normal_fees() {
    let mut world = World::of(cast(0), |_| {});
    let withdrawal = world.withdraw(coins(50));
    world.keelchain.set_strangers(Strangers::new(1.2, 2.0).unwrap());
    report_fees(&mut world, 22);
    world.mine(18);
    world
        .ask(By::User, BridgeAction::Reclaim { withdrawal, form: ReclaimForm::FromVault })
        .unwrap();
    world.mine_with_sequencers(200);
    println!("after 200 blocks, with escape_blocks at 36: {:?}", world.status(withdrawal));
    assert!(matches!(world.status(withdrawal), quay_state::bridge::WithdrawalStatus::Paid(_)));
}
