//! An upgraded bridge makes its deposit keys by itself, and still sweeps the addresses that each
//! release gave out while an operator is away.

use std::time::Duration;

use bitcoin::{Amount, TxOut};
use futures::future::join_all;
use keel_client::{Controls, MiningPace};
use quay_state::bridge::DepositStatus;
use quay_state::{AccountKey, keys};
use tx_graph::{RosterId, output::DepositOutput};

use super::town::Town;
use super::{AT_THE_HALT, AWAY};
use crate::operating::site::until;

#[tokio::test(flavor = "multi_thread")]
async fn from_rules_2() {
    let town = Town::unpack();
    let old_node = town.replay_the_halt();
    upgrade(&town).await;
    old_node.cancel();
    sweep_with_an_operator_away(&town).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn from_rules_3() {
    let town = Town::stored_by("b1c5baa3");
    upgrade(&town).await;
    sweep_with_an_operator_away(&town).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn from_rules_4() {
    let town = Town::stored_by("2212981f");
    upgrade(&town).await;
    sweep_with_an_operator_away(&town).await;
}

async fn upgrade(town: &Town) {
    for report in join_all(AT_THE_HALT.map(|name| town.upgrade(name, ""))).await {
        report.unwrap();
    }
    for name in AWAY {
        town.upgrade(name, "--from ../s0/data/replica/final-state").await.unwrap();
    }
}

async fn sweep_with_an_operator_away(town: &Town) {
    let _shop = town.serve_as("shop", axum::Router::new().fallback(async || ()));
    let mut nodes = vec![town.start_keelchain()];
    nodes.extend(["s0", "s1", "s2", "s3", "relay", "o0", "o1", "o2"].map(|name| town.start(name)));
    town.until("o2", "/health", |health| health["ready"] == true).await;
    super::sweep_the_large_deposit(town).await;
    let controls = Controls::new(town.url("control"));
    controls.set_pace(MiningPace::Fixed(Duration::from_millis(500))).await.unwrap();

    let public = serde_json::from_str(&town.party("bob").read("network.json")).unwrap();
    let bridge = wallet::Bridge::new(public).unwrap();
    let to_pay = async || {
        let id = bridge.roster_to_pay().await.ok()?;
        bridge.roster(id).await.ok()?.deposit_keys().map(|_| id)
    };
    let newest = until(to_pay, Option::is_some).await.unwrap();
    nodes.pop().unwrap().kill().await.unwrap();

    // The stored bridges have addresses with the seal in script, and with the FROST key.
    assert_eq!(newest, RosterId(2));
    let signer = bridge.quay.signer(AccountKey::from_seed([7; 32]));
    let refund_key = harness::bridge::Wallets::refund_key(0).x_only_public_key().0;
    let terms = tx_graph::DepositTerms::new(signer.id().0, refund_key);
    let mut outputs: Vec<TxOut> = Vec::new();
    for id in (0..=newest.0).map(RosterId) {
        let opening = quay_state::bridge::BridgeAction::open(id, terms);
        bridge.carry_out(signer.sign(Amount::ZERO, opening.into())).await.unwrap();
        let roster = bridge.roster(id).await.unwrap();
        outputs.push(
            DepositOutput::new(roster.context().unwrap(), &terms).holding(Amount::ONE_BTC / 10),
        );
    }
    for (id, deposit) in controls.fund(&outputs).await.unwrap().into_iter().enumerate() {
        let minted_by =
            async || match bridge.quay.read(&keys::deposits(&deposit)).await.ok()?.value?.status {
                DepositStatus::Minted { sweep, .. } => Some(sweep),
                _ => None,
            };
        let sweep = until(minted_by, Option::is_some).await.unwrap();
        let sweep = bridge.keelchain.transaction(sweep).await.unwrap().unwrap().transaction;
        let input = sweep.input.iter().find(|input| input.previous_output == deposit).unwrap();
        assert_eq!(input.witness.len() == 1, id == 2, "only the newest address keeps its key path");
    }
}
