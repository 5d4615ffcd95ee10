use harness::bridge::{Blueprint, GENESIS_FILE, OPERATOR, SEQUENCER};
use harness::cluster::{Disk, KEY_FILE, NodeId};
use node_runtime::Secret;
use quay_state::bridge::LotId;
use serde_json::Value;
use tx_graph::{Claimant, OperatorId};

use crate::operating::site::{PATIENCE, Site, first, run, run_json, until};

pub async fn until_concern(site: &Site, line: &str, words: &str) -> Value {
    let look = async || run_json(&mut site.ferry(line)).await;
    let (is_well, report) = until(look, |(_, it)| it["concerns"].to_string().contains(words)).await;
    assert!(!is_well);
    report
}

/// Mines operator 0's Claim on the first lot, of which Quay knows nothing, and returns its Take,
/// sealed with the sequencers' keys.
pub async fn claim_falsely(site: &Site) -> tx_graph::Draft {
    let (bridge, cheat) = (&site.bridge, OperatorId(0));
    let state =
        follower::read_genesis(&site.folder.path().join(GENESIS_FILE)).unwrap().state().unwrap();
    let keypair_of = |node| {
        let key_file = bridge.cluster.folder_of(node).join(KEY_FILE);
        cosigner::keypair(&Secret::unlock(&key_file, true).unwrap())
    };
    let keypair = keypair_of(first(OPERATOR));
    let lot = state.lots.get(&LotId(0)).unwrap();
    let graph = state.claim_graph(lot, cheat).unwrap();
    let (tree, index) = state.stake_output_of(lot, Claimant::Operator(cheat)).unwrap();
    let branches = tree.branches(state.latest_context(), index).unwrap();
    for draft in branches.into_iter().chain([graph.claim().clone()]) {
        // A Claim has no fee of its own, so the cheat pays the miner aside.
        bridge.keelchain.prioritise(draft.txid(), bitcoin::SignedAmount::ONE_BTC).await.unwrap();
        bridge.keelchain.send(&draft.sign(&keypair).unwrap().finish().unwrap()).await.unwrap();
        bridge.controls.mine(1).await.unwrap();
    }
    let signatures = &state.graphs.get(&LotId(0)).unwrap().claims[&cheat];
    let wallet = state.latest_context().wallet(cheat).unwrap().script_pubkey();
    let take = graph.take(signatures, wallet, state.params().normal_fee_rate).unwrap();
    let sequencers = [0, 1, 2].map(|index| keypair_of(NodeId { role: SEQUENCER, index }));
    let sealer = state.latest_context().sealer();
    let shares = sequencers.map(|key| sealer.share(&key, &take.seal_sighashes()).unwrap());
    take.attach_seal(&sealer.combine(shares).unwrap()).unwrap().sign(&keypair).unwrap()
}

/// No operator runs, and the thief forges its seal, so nothing else guards the vault.
async fn unguarded() -> Site {
    let site = Site::found(Blueprint::new(4, 2, 0, 500)).await;
    site.bridge.start_sequencers(PATIENCE).await.unwrap();
    site
}

#[tokio::test(flavor = "multi_thread")]
async fn a_watcher_with_only_the_network_file_kills_a_false_claim() {
    let site = unguarded().await;
    let (bridge, params) = (&site.bridge, &site.bridge.public.settings.params);
    let listen = bridge.cluster.new_address().unwrap();
    let _watcher = site.ferry(&format!("watcher --listen {listen}")).spawn().unwrap();
    let take = claim_falsely(&site).await.finish().unwrap();

    let status = format!("status --node http://{listen}");
    let report = until_concern(&site, &status, "unanswered claims: 1").await;
    assert_eq!(report["claims"]["blocks_left"], params.take_blocks - 1);
    until_concern(&site, &status, "operator 0 is suspected").await;

    bridge.controls.mine(u32::from(params.release_blocks) - 1).await.unwrap();
    let inputs = Vec::from_iter(take.input.iter().map(|input| input.previous_output));
    let look = async || bridge.keelchain.spenders(&inputs).await.unwrap();
    until(look, |spenders| spenders.iter().any(Option::is_some)).await;
    bridge.controls.mine(params.take_blocks.into()).await.unwrap();
    assert!(bridge.keelchain.send(&take).await.is_err());

    let look = async || run_json(&mut site.ferry(&status)).await.1;
    let is_settled = |it: &Value| it["claims"]["open"] == 0 && it["operators"][0]["bond"] == 0;
    let report = until(look, is_settled).await;
    assert_eq!(report["operators"][0]["marks"][0], "ejected");
    assert!(report["vault"]["buried"].as_u64() >= report["vault"]["minted"].as_u64());
}

#[tokio::test(flavor = "multi_thread")]
async fn with_no_watcher_the_same_claim_takes_the_lot_and_status_finds_the_vault_short() {
    let site = unguarded().await;
    let (bridge, params) = (&site.bridge, &site.bridge.public.settings.params);
    let take = claim_falsely(&site).await.finish().unwrap();
    bridge.controls.mine(params.take_blocks.into()).await.unwrap();
    bridge.keelchain.send(&take).await.unwrap();
    bridge.controls.mine(params.burial_blocks.into()).await.unwrap();
    until_concern(&site, "status", "the vault is short").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn status_is_content_with_a_healthy_bridge_and_says_what_has_failed() {
    let site = Site::found(Blueprint::new(4, 2, 0, 500)).await;
    let (bridge, cluster) = (&site.bridge, &site.bridge.cluster);
    site.start().await;
    bridge.controls.mine(8).await.unwrap();
    let look = async || run(&mut site.ferry("status")).await;
    let is_level = |text: &str| text.contains("Quay is 0 behind");
    let (_, text) = until(look, |(is_well, text)| *is_well && is_level(text)).await;
    for words in ["sequencer 3", "operator 1", "coins buried", "none is unanswered", "All is well"]
    {
        assert!(text.contains(words), "{text}");
    }

    cluster.kill(&[first(OPERATOR)]);
    until_concern(&site, "status", "doesn't answer").await;
    until_concern(&site, "status", "operator 0 is unavailable").await;
    until_concern(&site, "status --keelchain http://127.0.0.1:9", "can't read Keelchain").await;
    crate::operating::site::reorg_past_the_founding(bridge).await;
    until_concern(&site, "status", "operator 1 raises deep_reorg").await;
    until_concern(&site, "status", "lacks a block that Quay took as buried").await;
    cluster.kill(&cluster.nodes());
    let report = until_concern(&site, "status", "can't read Quay").await;
    assert_eq!(report["nodes"].as_array().unwrap().len(), 6);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_wallet_is_warned_while_an_idle_bridges_operators_are_down() {
    let site = Site::found(Blueprint::new(4, 2, 0, 500)).await;
    let (bridge, cluster) = (&site.bridge, &site.bridge.cluster);
    bridge.start_nodes().await.unwrap();
    let (user, operators) =
        (wallet::Bridge::new(bridge.public.clone()).unwrap(), cluster.nodes_of(OPERATOR));
    let mine_and_look = async || {
        bridge.controls.mine(1).await.unwrap();
        user.quay.refresh().await.ok()?;
        Some(user.withdrawal_warnings().await.ok()?.contains(&wallet::Warning::NobodyPays))
    };
    cluster.kill(&operators);
    until(mine_and_look, |is_warned| *is_warned == Some(true)).await;
    cluster.start(&operators, Disk::Kept).unwrap();
    cluster.wait_ready(&operators, PATIENCE).await.unwrap();
    until(mine_and_look, |is_warned| *is_warned == Some(false)).await;
}
