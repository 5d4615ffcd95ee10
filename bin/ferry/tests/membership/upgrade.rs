//! Members vote for the next rules, and Quay changes to them at one height. The next release is
//! played by this one, restarted with `pretend_rules`. `passage/` tests a real conversion.

use std::{path::Path, sync::Arc, time::Duration};

use anyhow::{Context, ensure};
use bitcoin::{Amount, SignedAmount};
use harness::{
    bench::Run,
    bridge::{Blueprint, Bridge, LENDER, OPERATOR, PUBLIC_FILE, SEQUENCER, WATCHER},
    cluster::{CONFIG_FILE, Cluster, Disk, NodeId},
    scenario::Scenario,
};
use node_runtime::Health;
use quay_state::{State, bridge::RULES_VERSION};
use tokio::{process::Command, task::block_in_place};
use tx_graph::{Claimant, OperatorId};

use crate::membership::crew::{Crew, FERRY, PATIENCE, address, node};

const NEXT: u32 = RULES_VERSION + 1;
const LAGGARDS: [NodeId; 2] =
    [NodeId { role: SEQUENCER, index: 3 }, NodeId { role: OPERATOR, index: 3 }];

#[tokio::test(flavor = "multi_thread")]
async fn the_rules_change_under_load_one_node_at_a_time_with_a_clean_audit() {
    let file = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/membership/upgrade.toml");
    let run = Run::new(Scenario::load(&file).unwrap(), &[]).unwrap();
    let folder = tempfile::tempdir().unwrap();
    let report = run.play_beside(FERRY.as_ref(), folder.path(), upgrade_in_turn).await.unwrap();
    println!("{report}");
    assert!(report.passed(), "the record is in {}", folder.keep().display());
}

async fn upgrade_in_turn(bridge: Arc<Bridge>) -> anyhow::Result<()> {
    let (crew, cluster) = (Crew::new(bridge.clone())?, &bridge.cluster);
    let nodes = [WATCHER, LENDER, OPERATOR, SEQUENCER].map(|role| cluster.nodes_of(role)).concat();
    for &id in nodes.iter().filter(|id| !LAGGARDS.contains(id)) {
        ensure!(crew.until("it answers", |_| true).await?.upgrades().next.is_none());
        upgrade(cluster, id).await?;
    }
    let state = crew.until("a height is agreed", |it| it.upgrades().next.is_some()).await?;
    let starts_at = state.upgrades().next.context("it was just seen")?.starts_at;
    for id in LAGGARDS {
        let warning = format!("starts at Keelchain block {starts_at}");
        all_report(cluster, id, "upgrade_due", &warning).await?;
    }

    let state = crew.until("the rules change", |it| it.upgrades().version == NEXT).await?;
    ensure!(state.tip() >= starts_at, "they changed early, at {}", state.tip());
    for id in LAGGARDS {
        let alarm = &format!(
            "version {NEXT} of Quay's rules is in force, and this node knows only up to version {RULES_VERSION}"
        );
        let health = all_report(cluster, id, "unknown_rules", alarm).await?;
        ensure!(!health.ready && !health.alarms.contains_key("quay_invalid_block"), "{health:?}");
        upgrade(cluster, id).await?;
        let log = cluster.log(id);
        let signs = ["refused a block", "installed a snapshot", "syncing the state", "damaged"];
        ensure!(!signs.iter().any(|sign| log.contains(sign)), "{log}");
    }
    // A watcher has no way to pretend.
    for id in nodes {
        until_health(cluster, id, |it| match id.role == WATCHER {
            true => it.alarms.keys().eq(["unknown_rules"]),
            false => it.problems().is_empty() && it.details["rules"] == NEXT,
        })
        .await?;
    }
    Ok(())
}

/// No node of a halted Quay can be read, so the watcher never sees the last block.
#[tokio::test(flavor = "multi_thread")]
async fn a_watcher_says_so_when_all_of_quay_has_halted_for_new_rules() {
    let folder = tempfile::tempdir().unwrap();
    let cluster = Cluster::new(FERRY, folder.path()).unwrap();
    let (bridge, _) = Bridge::found(cluster, Blueprint::new(4, 2, 1, 250), &[]).await.unwrap();
    let crew = Crew::new(Arc::new(bridge)).unwrap();
    let Bridge { cluster, controls, .. } = &*crew.bridge;
    let voters = [SEQUENCER, OPERATOR].map(|role| cluster.nodes_of(role)).concat();
    voters.iter().for_each(|id| set_to_the_next_rules(cluster, *id, &["vote_for_rules"]).unwrap());
    crew.bridge.start_nodes().await.unwrap();
    crew.until("all have voted", |it| it.unprepared().next().is_none()).await.unwrap();
    controls.mine(1).await.unwrap();
    let watcher = cluster.nodes_of(WATCHER)[0];
    until_health(cluster, watcher, |it| it.alarms.contains_key("upgrade_due")).await.unwrap();

    cluster.pause(&[watcher]).unwrap();
    crew.bridge.start_mining().await.unwrap();
    let halts = voters.iter().map(|id| {
        Box::pin(until_health(cluster, *id, |it| it.alarms.contains_key("unknown_rules")))
    });
    futures::future::select_ok(halts).await.unwrap();
    // A node that missed the last block could still be read.
    cluster.kill(&voters);
    cluster.resume(&[watcher]).unwrap();
    until_health(cluster, watcher, |it| it.alarms.contains_key("unknown_rules")).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn an_operator_that_is_left_behind_still_kills_a_false_claim_on_a_lot_made_since() {
    let folder = tempfile::tempdir().unwrap();
    let cluster = Cluster::new(FERRY, folder.path()).unwrap();
    let blueprint = Blueprint::new(4, 2, 0, 250);
    let (bridge, _) = Bridge::found(cluster, blueprint, &[]).await.unwrap();
    let crew = Crew::new(Arc::new(bridge)).unwrap();
    let Bridge { cluster, keelchain, controls, .. } = &*crew.bridge;
    let others = [cluster.nodes_of(SEQUENCER), vec![node(1)]].concat();
    others.iter().for_each(|id| play_the_next_release(cluster, *id).unwrap());
    crew.bridge.start_nodes().await.unwrap();
    crew.bridge.start_mining().await.unwrap();
    let before = crew.until("the rules change", |it| it.upgrades().version == NEXT).await.unwrap();
    until_health(cluster, node(0), |it| it.alarms.contains_key("unknown_rules")).await.unwrap();

    crew.wallet("carol", "new --no-passphrase").await.unwrap();
    let deposit = address(&crew.wallet("carol", "deposit").await.unwrap()["address"]).unwrap();
    crew.pay(deposit, Amount::from_int_btc(5)).await.unwrap();
    let cheat = Claimant::Operator(OperatorId(1));
    let new_lot = |state: &State| {
        let mut new = state.lots.iter().filter(|(id, _)| !before.lots.contains(id));
        new.find(|(_, lot)| lot.is_free_for(cheat)).map(|(_, lot)| lot.clone())
    };
    let state = crew.until("a lot is made", |it| new_lot(it).is_some()).await.unwrap();
    cluster.kill(&[node(1)]);

    let (lot, keypair) = (new_lot(&state).unwrap(), crew.keypair(1).unwrap());
    let graph = state.claim_graph(&lot, OperatorId(1)).unwrap();
    let (tree, index) = state.stake_output_of(&lot, cheat).unwrap();
    let branches = tree.branches(state.latest_context(), index).unwrap();
    for draft in branches.into_iter().chain([graph.claim().clone()]) {
        keelchain.prioritise(draft.txid(), SignedAmount::from_sat(50_000)).await.unwrap();
        let _may_be_mined = keelchain.send(&draft.sign(&keypair).unwrap().finish().unwrap()).await;
        controls.mine(1).await.unwrap();
    }
    let challenged = async {
        while keelchain.transaction(graph.challenge_draft().txid()).await.unwrap().is_none() {
            tokio::time::sleep(Duration::from_millis(200)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(60), challenged).await.unwrap();
}

async fn upgrade(cluster: &Cluster, id: NodeId) -> anyhow::Result<()> {
    play_the_next_release(cluster, id)?;
    block_in_place(|| cluster.start(&[id], Disk::Kept))?;
    cluster.wait_ready(&[id], PATIENCE).await
}

fn play_the_next_release(cluster: &Cluster, id: NodeId) -> anyhow::Result<()> {
    set_to_the_next_rules(cluster, id, &["vote_for_rules", "pretend_rules"])
}

fn set_to_the_next_rules(cluster: &Cluster, id: NodeId, keys: &[&str]) -> anyhow::Result<()> {
    let file = cluster.folder_of(id).join(CONFIG_FILE);
    let mut config: toml::Table = std::fs::read_to_string(&file)?.parse()?;
    let table = if id.role == SEQUENCER { "tuning" } else { "replica" };
    // A watcher executes no blocks, and has neither table.
    if let Some(toml::Value::Table(table)) = config.get_mut(table) {
        table.extend(keys.iter().map(|key| (key.to_string(), NEXT.into())));
    }
    Ok(std::fs::write(&file, config.to_string())?)
}

/// Waits for `alarm`, and checks that `/health`, `status` and `doctor` give the same `words` for it.
async fn all_report(
    cluster: &Cluster,
    id: NodeId,
    alarm: &str,
    words: &str,
) -> anyhow::Result<Health> {
    let is_raised = |it: &Health| it.alarms.get(alarm).is_some_and(|why| why.contains(words));
    let health = until_health(cluster, id, is_raised).await?;
    let (network, config) = (cluster.folder().join(PUBLIC_FILE), cluster.folder_of(id));
    let commands =
        [("status", "--network", network), ("doctor", "--config", config.join(CONFIG_FILE))];
    for (command, option, file) in commands {
        let output = Command::new(FERRY).args([command, option]).arg(file).output().await?;
        let text = String::from_utf8(output.stdout)?;
        ensure!(!output.status.success() && text.contains(words), "{command} of {id}: {text}");
    }
    Ok(health)
}

async fn until_health(
    cluster: &Cluster,
    id: NodeId,
    is_wanted: impl Fn(&Health) -> bool,
) -> anyhow::Result<Health> {
    let deadline = tokio::time::Instant::now() + Duration::from_secs(60);
    loop {
        match cluster.health(id).await {
            Ok(health) if is_wanted(&health) => return Ok(health),
            seen => ensure!(tokio::time::Instant::now() < deadline, "{id}: {seen:?}"),
        }
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
}
