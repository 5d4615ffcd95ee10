//! What becomes of the stakes and the graphs that bb0feab3 left.

use std::{collections::BTreeSet, time::Duration};

use bitcoin::{Amount, SignedAmount};
use converter::FinalState;
use futures::future::join_all;
use keel_client::{Client, Controls, MiningPace};
use node_runtime::{Passphrase, Secret};
use quay_proof::Succession;
use quay_state::State;
use tx_graph::{Claimant, Draft, EscapeKind};

use super::{
    AT_THE_HALT,
    town::{Town, with_a_final_state},
};
use crate::ceremony::party::PATIENCE;

fn converted_state(town: &Town) -> State {
    let folder = town.party("s1").folder;
    let genesis = follower::read_genesis(&folder.join("genesis")).unwrap();
    let last = FinalState::read(&folder.join("data/replica/final-state")).unwrap().unwrap();
    last.convert(&mut Succession::new(genesis.network())).unwrap().state().clone()
}

fn keypair(town: &Town, name: &str) -> signing::Keypair {
    let folder = town.party(name).folder;
    let passphrase = Passphrase::read(&folder.join("passphrase")).unwrap();
    cosigner::keypair(&Secret::decrypt(&folder.join("key"), &passphrase).unwrap())
}

async fn until(what: &str, holds: impl AsyncFn() -> bool) {
    let waiting = async {
        while !holds().await {
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    };
    tokio::time::timeout(PATIENCE, waiting).await.expect(what);
}

#[tokio::test(flavor = "multi_thread")]
async fn every_old_lot_keeps_the_graph_that_was_signed_for_it() {
    let state = converted_state(&with_a_final_state().await.0);
    assert!(!state.graphs.is_empty());
    for (id, signatures) in state.graphs.iter() {
        let lot = state.lots.get(id).unwrap();
        let graph = state.lot_graph(lot).unwrap();
        assert_eq!(graph.verify(signatures), Ok(()));
        assert!(graph.escapes().iter().map(|it| it.kind()).eq([EscapeKind::SealOnly]));
        assert!(state.has_outdated_graph(lot));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn an_old_claim_is_challenged_and_operators_get_their_large_stakes_back() {
    let town = Town::unpack();
    let old_node = town.replay_the_halt();
    join_all(AT_THE_HALT.map(async |name| town.upgrade(name, "").await.unwrap())).await;
    old_node.cancel();
    let (state, chain) = (converted_state(&town), town.party("keelchain"));
    chain.write("keelchain.toml", &(chain.read("keelchain.toml") + "spacing = \"on_demand\"\n"));
    let _keelchain = town.start("keelchain");
    let (keelchain, controls) =
        (Client::new(town.url("keelchain")), Controls::new(town.url("control")));
    until("Keelchain starts", async || keelchain.tip().await.is_ok()).await;

    let [honest, cheat] = ["o0", "o2"].map(|name| keypair(&town, name));
    let id = |key: signing::Keypair| {
        state.latest_roster_version().operator_with(key.x_only_public_key().0).unwrap()
    };
    let context = state.latest_context();
    let owner = Claimant::Operator(id(honest));
    let trees = state.stake_trees.iter().map(|(_, tree)| tree);
    let outdated = trees.filter(|tree| tree.owner == owner && state.is_outdated(tree));
    let mut nodes = BTreeSet::new();
    for (tree, index) in outdated.flat_map(|tree| (0..tree.count).map(move |index| (tree, index))) {
        let branches = tree.branches(context, index).unwrap();
        nodes.extend(branches.iter().map(|it| it.unsigned().input[0].previous_output));
        nodes.insert(tree.stake_output(context, index).unwrap());
    }
    let in_outdated_trees = async || {
        let scan = keelchain.scan(&[context.stake_script(owner).unwrap().into()]).await.unwrap();
        let unspent = scan.unspents.iter().filter(|it| nodes.contains(&it.outpoint));
        unspent.map(|it| it.output.value).sum::<Amount>()
    };
    assert!(in_outdated_trees().await > Amount::ZERO);

    let claimant = Claimant::Operator(id(cheat));
    let lots = state.lots.iter().map(|(_, lot)| lot).filter(|lot| lot.is_free_for(claimant));
    let lot = lots.max_by_key(|lot| lot.output.value).unwrap();
    let (tree, index) = state.stake_output_of(lot, claimant).unwrap();
    assert!(state.is_outdated(tree) && state.may_redeem(lot, id(honest)));
    let graph = state.claim_graph(lot, id(cheat)).unwrap();
    let signed = |draft: Draft| draft.sign(&cheat).unwrap().finish().unwrap();
    keelchain.prioritise(graph.claim().txid(), SignedAmount::from_sat(100_000)).await.unwrap();
    for draft in tree.branches(context, index).unwrap().into_iter().chain([graph.claim().clone()]) {
        if keelchain.transaction(draft.txid()).await.unwrap().is_none() {
            keelchain.send(&signed(draft)).await.unwrap();
            controls.mine(1).await.unwrap();
        }
    }

    let _nodes = AT_THE_HALT.map(|name| town.start(name));
    for name in AT_THE_HALT {
        town.until(name, "/health", |it| it["ready"] == true).await;
    }
    controls.set_pace(MiningPace::Fixed(Duration::from_millis(500))).await.unwrap();
    until("the Challenge is mined", async || {
        let challenge = keelchain.transaction(graph.challenge_draft().txid()).await.unwrap();
        challenge.is_some_and(|it| it.confirmations > 0)
    })
    .await;
    until("the large stakes are back", async || in_outdated_trees().await == Amount::ZERO).await;
}
