//! The lots that bb0feab3 made move to today's graph, though one of their signers never comes back.

use std::time::Duration;

use futures::future::join_all;
use keel_client::{Controls, MiningPace};
use quay_client::Client;
use quay_state::bridge::LotStatus;

use super::{AT_THE_HALT, town::Town};
use crate::{ceremony::party::PATIENCE, membership::crew::state_of};

#[tokio::test(flavor = "multi_thread")]
async fn every_stored_lot_moves_by_rescue_one_migration_at_a_time() {
    let town = Town::unpack();
    let old_node = town.replay_the_halt();
    join_all(AT_THE_HALT.map(async |name| town.upgrade(name, "").await.unwrap())).await;
    old_node.cancel();
    let _keelchain = town.start("keelchain");
    let _nodes = AT_THE_HALT.map(|name| town.start(name));
    for name in AT_THE_HALT {
        town.until(name, "/health", |it| it["ready"] == true).await;
    }
    let public: wallet::Public =
        serde_json::from_str(&town.party("bob").read("network.json")).unwrap();
    let quay = Client::new(public.network, &public.quay_urls).unwrap();
    let stored = state_of(&quay).await.unwrap();
    let pace = MiningPace::Fixed(Duration::from_millis(500));
    Controls::new(town.url("control")).set_pace(pace).await.unwrap();

    let moving = async {
        loop {
            tokio::time::sleep(Duration::from_millis(400)).await;
            let Ok(state) = state_of(&quay).await else { continue };
            let open = state.open_plans.iter().filter_map(|(id, _)| state.plans.get(id));
            assert!(open.filter(|plan| plan.migration.is_some()).count() <= 1);
            assert!(state.alarms.is_empty());
            let mut unclaimed = state.lots.iter().filter(|(_, it)| it.status.operator().is_none());
            if !unclaimed.any(|(id, _)| stored.lots.contains(id)) {
                break;
            }
        }
    };
    tokio::time::timeout(PATIENCE, moving).await.expect("the stored lots move");

    let free = stored.lots.iter().filter(|(_, lot)| lot.status == LotStatus::Free);
    let lot = free.map(|(_, lot)| lot.output).max_by_key(|lot| lot.value).unwrap().outpoint;
    let keelchain = keel_client::Client::new(town.url("keelchain"));
    let spender = keelchain.spenders(&[lot]).await.unwrap().remove(0).unwrap();
    let migration = keelchain.transaction(spender.txid).await.unwrap().unwrap().transaction;
    let input = migration.input.iter().find(|it| it.previous_output == lot).unwrap();
    assert!(input.witness.taproot_leaf_script().is_some(), "it went by its key path");
}
