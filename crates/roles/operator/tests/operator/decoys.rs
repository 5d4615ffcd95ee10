//! Lots that a captured Quay makes up, to turn the vetoer away from its claim on a real one.

use std::{
    cell::Cell,
    collections::BTreeMap,
    sync::Arc,
    time::{Duration, Instant},
};

use bitcoin::{Amount, OutPoint, Transaction};
use crew::Crew;
use operator::{Briefing, OBJECTIONS_MAX};
use quay_state::{
    Forge, SequencerIndex, State,
    bridge::{Lot, LotId, StakeOutput, TreeId},
};
use testkit::world::{World, coins};
use tx_graph::{Claimant, Draft, EscapeSignatures, GraphSignatures, StakeTree};

use crate::operator::{
    guarding::{LOT, escape, is_spent},
    snapshots::{as_mirrored, installs},
};

fn mine_sealed(world: &mut World, drafts: impl IntoIterator<Item = Draft>) {
    for draft in drafts {
        let sealed = world.cast.seal(draft).unwrap().finish().unwrap();
        world.send(&sealed);
    }
    while world.keelchain.mempool().vbytes() > 0 {
        world.mine(1);
    }
}

/// Funds a tree of Quay's, and mines all its branches.
fn plant_tree(world: &mut World, count: u32) -> StakeTree {
    let (context, owner) = (world.state.latest_context().clone(), Claimant::Quay);
    let stake_size = context.params().quay_stake_size();
    let tree = StakeTree { owner, root: OutPoint::null(), stake_size, count };
    let script = context.stake_script(owner).unwrap().into();
    let root = world.fund(script, tree.root_value(&context).unwrap()).outpoint;
    let tree = StakeTree { root, ..tree };
    world.mine(1);
    let paths =
        Vec::from_iter((0..count).step_by(4).map(|it| tree.branches(&context, it).unwrap()));
    for level in 0..paths[0].len() {
        let drafts = paths.iter().map(|path| (path[level].txid(), path[level].clone()));
        mine_sealed(world, BTreeMap::from_iter(drafts).into_values());
    }
    tree
}

/// Mines Quay's claims on `count` made-up lots, and returns a snapshot that has them.
/// They are copies of a real lot, but for what `forge` changes and signs.
fn claim_decoys(
    world: &mut World,
    count: usize,
    forge: impl Fn(&World, &State, &mut Lot) -> EscapeSignatures,
) -> State {
    let tree = plant_tree(world, count as u32);
    let (mut forged, next) = (world.state.clone(), world.state.next_numbers());
    forged.stake_trees.insert(TreeId(next.trees), tree);
    forged.counters.update(&(), |it| {
        (it.trees, it.lots) = (it.trees + 1, it.lots + u64::from(tree.count));
    });
    let mut claims = Vec::new();
    for index in 0..tree.count {
        let mut lot = Lot::clone(forged.lots.get(&LOT).unwrap());
        lot.output.number = next.lots + u64::from(index);
        lot.output.outpoint.vout = 1_000 + index;
        lot.stake_outputs =
            [(Claimant::Quay, StakeOutput { tree: TreeId(next.trees), index })].into();
        let (id, escapes) = (LotId(lot.output.number), vec![forge(world, &forged, &mut lot)]);
        claims.push(forged.escape_graph(&lot).unwrap().claim().clone());
        forged.graphs.insert(id, Arc::new(GraphSignatures { claims: BTreeMap::new(), escapes }));
        forged.lots.insert(id, Arc::new(lot));
    }
    assert!(installs(&world.state, &forged));
    mine_sealed(world, claims);
    forged
}

/// Puts a made-up lot under three sequencers' keys alone, and signs its graph.
fn sign_as_cheats(world: &World, state: &State, lot: &mut Lot) -> EscapeSignatures {
    lot.signers.operators.clear();
    lot.signers.substitutes = Vec::from_iter((0..3).map(SequencerIndex));
    let joint = world.cast.joint_keypair(&state.covenant(&lot.signers).unwrap()).unwrap();
    let signed = signing::sign(&joint, &state.escape_graph(lot).unwrap().messages()).unwrap();
    EscapeSignatures { escape: signed[0], veto: signed[1] }
}

#[test]
fn claims_on_lots_with_false_graphs_crowd_out_no_veto() {
    let mut crew = Crew::with_veto(0, 1);
    let borrowed = crew.world.state.graphs.get(&LOT).unwrap().escapes[0];
    crew.stale = Some(claim_decoys(&mut crew.world, OBJECTIONS_MAX, |_, _, _| borrowed));
    let connector = escape(&mut crew);
    crew.run(3);
    assert!(is_spent(&crew, connector));
}

/// These Vetoes are valid, but whoever holds a covenant can keep them out of the mempool with a
/// large spend of many connectors that pays too little to be mined.
#[test]
fn nor_do_claims_on_lots_that_only_cheats_signed() {
    let mut crew = Crew::with_veto(0, 1);
    let forged = claim_decoys(&mut crew.world, OBJECTIONS_MAX, sign_as_cheats);
    let connector = escape(&mut crew).outpoint;
    let vetoer = &mut crew.operators.get_mut(&0).unwrap().vetoer;
    let vetoes = vetoer.review(&crew.world.view, &Briefing::of(&forged), |_| None, u64::MAX / 2);
    assert_eq!(vetoes.len(), OBJECTIONS_MAX);
    assert!(vetoes.iter().any(|veto: &Transaction| veto.input[0].previous_output == connector));

    let first = vetoer.shares();
    vetoer.review(&crew.world.view, &Briefing::of(&forged), |_| None, u64::MAX / 2 + 60_000);
    let pages = [first, vetoer.shares()];
    assert!(pages.iter().all(|page| page.len() <= OBJECTIONS_MAX));
    assert!(pages.iter().flatten().any(|share| share.claim == connector.txid));
}

/// A crash can leave the mirror with a planned lot that the replica has lost. Quay can claim another
/// lot under that number first, and have it signed once the mirror has dropped the old one.
#[test]
fn a_claim_is_judged_again_when_the_mirror_gives_its_number_to_another_lot() {
    let mut crew = Crew::with_veto(0, 1);
    let (real, mut shown) = (as_mirrored(&crew.world.state, LOT), crew.world.state.clone());
    shown.lots.remove(&LOT);
    shown.graphs.remove(&LOT);
    crew.stale = Some(shown);
    let mut lost = real.clone();
    Arc::make_mut(&mut lost.1).output.outpoint.vout += 1_000;
    crew.mirror.insert(LOT, lost);
    let connector = escape(&mut crew);
    crew.run(1);
    assert!(!is_spent(&crew, connector));

    crew.mirror.insert(LOT, real);
    crew.run(2);
    assert!(is_spent(&crew, connector));
}

/// Only its tag ties a Claim to a lot, so any number can name one whose row is slow to read and to
/// derive a graph from. A review that outlasts the timelock vetoes nothing.
#[test]
fn many_claims_on_a_lot_with_a_huge_row_delay_no_veto() {
    let mut crew = Crew::with_veto(0, 1);
    let tree = plant_tree(&mut crew.world, 768);
    let (mut forged, next) = (crew.world.state.clone(), crew.world.state.next_numbers());
    let (id, (_, lot, signatures)) = (LotId(next.lots), as_mirrored(&forged, LOT));
    let mut lot = Lot::clone(&lot);
    lot.output.number = id.0;
    forged.stake_trees.insert(TreeId(next.trees), tree);
    forged.counters.update(&(), |it| (it.trees, it.lots) = (it.trees + 1, it.lots + 1));
    let claims = Vec::from_iter((0..tree.count).map(|index| {
        lot.stake_outputs.insert(Claimant::Quay, StakeOutput { tree: TreeId(next.trees), index });
        forged.escape_graph(&lot).unwrap().claim().clone()
    }));
    mine_sealed(&mut crew.world, claims);
    lot.signers.substitutes = Vec::from_iter((0..3).map(SequencerIndex).cycle().take(1_000_000));
    forged.lots.insert(id, Arc::new(lot));
    forged.graphs.insert(id, signatures);
    assert!(installs(&crew.world.state, &forged));

    let (connector, reads) = (escape(&mut crew).outpoint, Cell::new(0));
    let mirror = |id| {
        reads.set(reads.get() + 1);
        Some(as_mirrored(&forged, id))
    };
    let (vetoer, began) = (&mut crew.operators.get_mut(&0).unwrap().vetoer, Instant::now());
    let vetoes = vetoer.review(&crew.world.view, &Briefing::of(&forged), mirror, u64::MAX / 2);
    assert!(vetoes.iter().any(|veto| veto.input[0].previous_output == connector));
    assert!(began.elapsed() < Duration::from_secs(10), "it took {:?}", began.elapsed());
    assert_eq!(reads.get(), 2, "each lot is read once");
}

fn hold_back(world: &mut World, state: &State, id: LotId, by: Amount) {
    let graph = state.escape_graph(state.lots.get(&id).unwrap()).unwrap();
    let veto = graph.veto(&state.graphs.get(&id).unwrap().escapes[0]).unwrap();
    world.keelchain.prioritise(veto.txid(), -by.to_signed().unwrap()).unwrap();
}

/// It can't tell these from real lots that were made before it joined.
#[test]
#[should_panic(expected = "it paid to guard lots that don't exist")] // Known issue K48.
fn decoys_whose_vetoes_are_held_back_cost_it_no_coins() {
    let mut crew = Crew::with_veto(0, 1);
    let forged = claim_decoys(&mut crew.world, 16, sign_as_cheats);
    for (id, _) in forged.lots.iter() {
        if !crew.world.state.lots.contains(id) {
            hold_back(&mut crew.world, &forged, *id, coins(1));
        }
    }
    let had = crew.balance(0);
    crew.stale = Some(forged);
    crew.run(36);
    assert!(crew.balance(0) + coins(1) > had, "it paid to guard lots that don't exist");
}

/// The real Veto needs a small bump. The decoys' Vetoes are either mined, or held back by the miner
/// as their covenant's holders could hold them back with a conflicting spend.
#[test]
fn decoys_whose_vetoes_are_held_back_leave_a_bump_for_a_real_lot() {
    let is_vetoed_in_time = |are_held_back: bool| {
        let mut crew = Crew::with_veto(0, 1);
        let forged = claim_decoys(&mut crew.world, 256, sign_as_cheats);
        for (id, _) in forged.lots.iter().filter(|_| are_held_back) {
            if !crew.world.state.lots.contains(id) {
                hold_back(&mut crew.world, &forged, *id, coins(1_000));
            }
        }
        hold_back(&mut crew.world, &forged, LOT, coins(1) / 50);
        crew.stale = Some(forged);
        crew.world.mine(4);
        let connector = escape(&mut crew);
        (1..crew.world.state.params().escape_blocks).any(|_| {
            crew.run(1);
            is_spent(&crew, connector)
        })
    };
    assert!(is_vetoed_in_time(false), "a bump gets the Veto mined");
    assert!(is_vetoed_in_time(true), "the decoys took every bump");
}
