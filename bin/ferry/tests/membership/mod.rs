//! Operators that join, leave and rotate, and rules that change, on a running bridge of real processes.

pub(crate) mod crew;
mod old_key;
mod rescue;
mod retirement;
mod twin;
mod upgrade;

use std::{collections::BTreeSet, path::Path, sync::Arc, time::Duration};

use anyhow::{Context, ensure};
use bitcoin::{Amount, SignedAmount};
use crew::{Crew, FERRY, address, node};
use harness::{
    bench::Run,
    bridge::{Blueprint, Bridge, OPERATOR, SEQUENCER},
    cluster::Cluster,
    scenario::Scenario,
};
use quay_state::{
    State,
    bridge::{LotId, LotStatus},
};
use tx_graph::{Claimant, OperatorId, RosterAnnouncement, RosterId};

const EXITING_OPERATOR: u16 = 1;
const ROTATOR: u16 = 2;
const NEWCOMER: u16 = 4;
const ROTATED_TO: u16 = 5;

#[tokio::test(flavor = "multi_thread")]
async fn the_members_change_under_load_with_a_clean_audit() {
    let file = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/membership/load.toml");
    let small_lots = ["lot_max=5000000000".parse().unwrap()];
    let run = Run::new(Scenario::load(&file).unwrap(), &small_lots).unwrap();
    let folder = tempfile::tempdir().unwrap();
    let report = run.play_beside(FERRY.as_ref(), folder.path(), change_the_members).await.unwrap();
    println!("{report}");
    assert!(report.passed(), "the record is in {}", folder.keep().display());
}

async fn change_the_members(bridge: Arc<Bridge>) -> anyhow::Result<()> {
    let (bond, crew) = (bridge.blueprint.bond, Crew::new(bridge)?);
    crew.join(NEWCOMER, &[0, 2, 3]).await?;
    crew.operator(EXITING_OPERATOR, "leave").await?;
    crew.rotate(ROTATOR, ROTATED_TO).await?;
    let (_, lot) = tokio::try_join!(see_off(&crew, bond), released_migrated_lot(&crew))?;
    crew.until("the newcomer has taken it", |state| !state.lots.contains(&lot)).await?;
    Ok(())
}

async fn see_off(crew: &Crew, bond: Amount) -> anyhow::Result<()> {
    crew.until_gone(EXITING_OPERATOR).await?;
    let state = crew.until_gone(ROTATOR).await?;
    let seat = |id| state.operators.get(&OperatorId(id)).context("it has had a seat");
    ensure!(
        state.balance(&seat(EXITING_OPERATOR)?.account) >= bond,
        "the exiting operator lacks its bond"
    );
    ensure!(seat(ROTATED_TO)?.bond == bond, "the rotated-to key lacks its bond");
    crew.bridge.cluster.kill(&[node(EXITING_OPERATOR), node(ROTATOR)]);
    crew.operator(EXITING_OPERATOR, &format!("withdraw {}", bond.to_btc() / 10.0)).await?;
    crew.operator(ROTATOR, &format!("drain {} --no-wait", crew.wallet_of(ROTATED_TO)?)).await?;
    let seats = crew.operator(ROTATED_TO, "seats").await?;
    ensure!(seats.contains("operator 2: gone, succeeded by operator 5"), "{seats}");
    Ok(())
}

/// A lot that a migration made, and for which the newcomer has shown its payouts' receipts.
async fn released_migrated_lot(crew: &Crew) -> anyhow::Result<LotId> {
    let (mut migrated, mut found) = (BTreeSet::new(), None);
    let is_found = |state: &State| {
        let migrations = state.plans.iter().filter(|(_, plan)| plan.migration.is_some());
        migrated.extend(migrations.flat_map(|(_, plan)| plan.lots.iter().copied()));
        found = migrated.iter().copied().find(|id: &LotId| {
            let status = state.lots.get(id).map(|lot| &lot.status);
            matches!(status, Some(LotStatus::Released { operator: OperatorId(NEWCOMER), .. }))
        });
        found.is_some()
    };
    crew.until("a migrated lot is released to the newcomer", is_found).await?;
    found.context("it was just found")
}

#[tokio::test(flavor = "multi_thread")]
async fn with_every_member_down_a_newcomers_false_claim_is_killed_and_a_new_address_is_refunded() {
    let folder = tempfile::tempdir().unwrap();
    let cluster = Cluster::new(FERRY, folder.path()).unwrap();
    let (bridge, _) = Bridge::found(cluster, Blueprint::new(4, 4, 1, 500), &[]).await.unwrap();
    bridge.start_nodes().await.unwrap();
    bridge.start_mining().await.unwrap();
    let crew = Crew::new(Arc::new(bridge)).unwrap();
    let Bridge { cluster, keelchain, controls, .. } = &*crew.bridge;
    crew.join(NEWCOMER, &[0, 1, 3]).await.unwrap();

    // The wallet's file is copied before it has heard of any roster but the founders'.
    let carol = crew.wallet("carol", "new --no-passphrase").await.unwrap();
    std::fs::copy(folder.path().join("carol"), folder.path().join("restored")).unwrap();
    let too_small = Amount::from_sat(50_000);
    let deposit = address(&crew.wallet("carol", "deposit").await.unwrap()["address"]).unwrap();
    crew.pay(deposit, too_small).await.unwrap();

    let cheat = Claimant::Operator(OperatorId(NEWCOMER));
    // The founders' lots may move before the newcomer has stake outputs, so a deposit follows those.
    let is_stocked = |state: &State| state.stake_trees.iter().any(|(_, tree)| tree.owner == cheat);
    crew.until("the newcomer has stake outputs", is_stocked).await.unwrap();
    crew.wallet("dave", "new --no-passphrase").await.unwrap();
    let daves = address(&crew.wallet("dave", "deposit").await.unwrap()["address"]).unwrap();
    crew.pay(daves, Amount::from_int_btc(100)).await.unwrap();
    let claimable = |state: &State| {
        state.lots.iter().find(|(_, lot)| lot.is_free_for(cheat)).map(|(_, lot)| lot.clone())
    };
    let state = crew.until("it can claim a lot", |it| claimable(it).is_some()).await.unwrap();
    assert!(state.roster_id() > RosterId(1));
    let posted = RosterAnnouncement::of(state.latest_context());
    let announcement_script = RosterAnnouncement::announcement_script(state.founding_context());
    while !(keelchain
        .memos(announcement_script.clone(), RosterAnnouncement::PRICE)
        .await
        .unwrap()
        .iter())
    .any(|(_, script)| RosterAnnouncement::read(script) == Some(posted))
    {
        tokio::time::sleep(Duration::from_millis(200)).await;
    }
    cluster.kill(&[cluster.nodes_of(SEQUENCER), cluster.nodes_of(OPERATOR)].concat());

    let (lot, keypair) = (claimable(&state).unwrap(), crew.keypair(NEWCOMER).unwrap());
    let (tree, index) = state.stake_output_of(&lot, cheat).unwrap();
    for branch in tree.branches(state.latest_context(), index).unwrap() {
        keelchain.send(&branch.sign(&keypair).unwrap().finish().unwrap()).await.unwrap();
        controls.mine(1).await.unwrap();
    }
    let graph = state.claim_graph(&lot, OperatorId(NEWCOMER)).unwrap();
    let claim = graph.claim().clone().sign(&keypair).unwrap().finish().unwrap();
    keelchain.prioritise(claim.compute_txid(), SignedAmount::from_sat(50_000)).await.unwrap();
    keelchain.send(&claim).await.unwrap();
    let challenged = async {
        while keelchain.transaction(graph.challenge_draft().txid()).await.unwrap().is_none() {
            tokio::time::sleep(Duration::from_millis(200)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(120), challenged).await.unwrap();

    controls.mine(48).await.unwrap();
    let refunds = crew.wallet("restored", "refund").await.unwrap();
    assert_eq!(refunds["refunds"][0]["state"], "refunding");
    controls.mine(1).await.unwrap();
    let own = address(&carol["keelchain_address"]).unwrap().script_pubkey();
    let back = keelchain.scan(&[own]).await.unwrap().unspents;
    assert!(back[0].output.value > too_small * 9 / 10);
}
