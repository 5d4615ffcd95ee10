//! A roster that no founder's signature leads to, as a mirror copies it under rules that it doesn't know.

use std::{collections::BTreeMap, sync::Arc};

use bitcoin::OutPoint;
use crew::Crew;
use operator::{Briefing, OBJECTIONS_MAX};
use quay_state::{
    Forge,
    bridge::{Change, Lot, LotId, RosterVersion, Signers, StakeOutput, TreeId},
};
use testkit::world::World;
use tx_graph::{
    Claimant, Draft, EscapeSignatures, GraphSignatures, OperatorId, RosterId, StakeTree,
};

const REAL: LotId = LotId(0);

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

/// The sequencers claim 6,000 made-up lots that a key of their own signed, and then a real one. The
/// forged roster gives that key the number `theirs`, and keeps the honest operator's key as number 9.
/// Returns whether the real claim's Veto is sent in any of 20 reviews.
fn is_vetoed(theirs: u16) -> bool {
    let mut crew = Crew::with_veto(0, 1);
    let tree = plant_tree(&mut crew.world, OBJECTIONS_MAX as u32);
    let world = &mut crew.world;
    let (mut forged, next) = (world.state.clone(), world.state.next_numbers());
    let (mut roster, captor) = (world.cast.context.roster().clone(), testkit::keypair("captor"));
    let keys = [(theirs, captor.x_only_public_key().0), (9, world.key(0))];
    roster.operators = BTreeMap::from_iter(keys.map(|(id, key)| (OperatorId(id), key)));
    forged
        .rosters
        .insert(RosterId(1), Arc::new(RosterVersion::new(roster, forged.params().clone())));
    forged.stake_trees.insert(TreeId(next.trees), tree);
    world.cast.operators.push(captor);

    let (mut decoys, mut claims) = (BTreeMap::new(), Vec::new());
    for index in 0..tree.count {
        let mut lot = Lot::clone(forged.lots.get(&REAL).unwrap());
        (lot.output.number, lot.output.outpoint.vout) =
            (next.lots + u64::from(index), 1_000 + index);
        let operators = vec![OperatorId(theirs)];
        lot.signers = Signers { roster: RosterId(1), operators, substitutes: Vec::new() };
        lot.stake_outputs =
            [(Claimant::Quay, StakeOutput { tree: TreeId(next.trees), index })].into();
        let graph = forged.escape_graph(&lot).unwrap();
        let joint = world.cast.joint_keypair(&forged.covenant(&lot.signers).unwrap()).unwrap();
        let signed = signing::sign(&joint, &graph.messages()).unwrap();
        let escapes = vec![EscapeSignatures { escape: signed[0], veto: signed[1] }];
        let signatures = Arc::new(GraphSignatures { claims: BTreeMap::new(), escapes });
        claims.push(graph.claim().clone());
        decoys.insert(LotId(lot.output.number), (Arc::new(lot), signatures));
    }
    mine_sealed(world, claims);

    let state = world.state.clone();
    let lot = state.lots.get(&REAL).unwrap();
    let (tree, index) = state.stake_output_of(lot, Claimant::Quay).unwrap();
    let graph = state.escape_graph(lot).unwrap();
    for draft in tree.branches(&world.cast.context, index).unwrap() {
        mine_sealed(world, [draft]);
    }
    mine_sealed(world, [graph.claim().clone()]);

    let mirror = |id| decoys.get(&id).cloned().map(|(lot, it)| (forged.clone(), lot, it));
    let vetoer = &mut crew.operators.get_mut(&0).unwrap().vetoer;
    (1..=20).any(|minute| {
        let now_ms = u64::MAX / 2 + minute * 60_000;
        let vetoes = vetoer.review(&crew.world.view, &Briefing::of(&state), mirror, now_ms);
        vetoes.iter().any(|veto| veto.input[0].previous_output == graph.take_connector().outpoint)
    })
}

#[test]
fn control_decoys_under_another_operators_number_crowd_out_no_veto() {
    assert!(is_vetoed(1));
}

#[test]
fn nor_do_decoys_under_its_own_number() {
    assert!(is_vetoed(0), "the Veto of the real claim is never sent");
}

#[test]
fn a_mirror_takes_only_rosters_that_follow_from_the_founders() {
    let (mut state, folder) = (World::new().state, tempfile::tempdir().unwrap());
    let mirror = watcher::Mirror::open(folder.path(), std::num::NonZero::<u32>::MIN).unwrap();
    let lawful = state.latest_roster_version().amend(Change::Ejected(vec![OperatorId(1)])).unwrap();
    let forged = RosterVersion::new(lawful.roster().clone(), state.params().clone());
    for (roster, is_taken) in [(forged, false), (lawful, true)] {
        state.rosters.insert(RosterId(1), Arc::new(roster));
        assert_eq!(mirror.keep_rows(&state, RosterId(1), 0).is_ok(), is_taken);
        assert_eq!(mirror.state().rosters.contains(&RosterId(1)), is_taken);
    }
}

#[test]
fn no_later_roster_moves_a_lots_stake_outputs() {
    let mut state = Crew::with_veto(0, 1).world.state;
    let (lot, claimant) = (state.lots.get(&REAL).unwrap().clone(), OperatorId(1));
    let before = state.stake_output_outpoint(&lot, Claimant::Operator(claimant)).unwrap();
    let mut roster = state.latest_roster_version().roster().clone();
    roster.operators.insert(claimant, testkit::keypair("captor").x_only_public_key().0);
    state.rosters.insert(RosterId(1), Arc::new(RosterVersion::new(roster, state.params().clone())));
    assert_eq!(state.stake_output_outpoint(&lot, Claimant::Operator(claimant)), Ok(before));
}
