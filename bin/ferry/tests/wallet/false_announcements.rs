//! A wallet behind a relay, after a stranger has burned coins on false roster announcements.

use bitcoin::{Amount, TxOut};
use harness::{
    bridge::{OPERATOR, SEQUENCER},
    cluster::{CONFIG_FILE, NodeId},
};
use tokio::process::Command;
use tx_graph::{RosterAnnouncement, RosterId};

use crate::wallet::user::{FERRY, Town};

/// One operator has left, and the new roster's announcement is buried before the flood. Returns what
/// goes wrong with asking for an address, and with a restored wallet's refund while Quay is down.
async fn troubles_after(false_postings: usize) -> Vec<String> {
    let town = Town::with_no_blocks().await;
    let (cluster, controls) = (&town.bridge.cluster, &town.bridge.controls);
    cluster.kill(&cluster.nodes_of(OPERATOR));
    let (carol, bridge) =
        (town.user("carol").await, wallet::Bridge::new(town.bridge.public.clone()).unwrap());
    let config = cluster.folder_of(NodeId { role: OPERATOR, index: 3 }).join(CONFIG_FILE);
    let left =
        Command::new(FERRY).args(["operator", "leave", "--config"]).arg(config).status().await;
    assert!(left.unwrap().success());
    bridge.quay.refresh().await.unwrap();
    let [founders, later] = [bridge.roster(RosterId(0)).await, bridge.roster(RosterId(2)).await];
    let posting = RosterAnnouncement::of(later.unwrap().context().unwrap())
        .outputs(founders.unwrap().context().unwrap());
    controls.fund(&posting).await.unwrap();
    controls.mine(6).await.unwrap();
    controls.fund(&vec![posting[0].clone(); false_postings]).await.unwrap();
    controls.mine(1).await.unwrap();

    let listener = node_runtime::listen(([127, 0, 0, 1], 0).into()).unwrap();
    let by_relay = format!("--keelchain http://{}/keelchain", listener.local_addr().unwrap());
    let relay = web::keelchain(&town.bridge.public.keelchain_url);
    tokio::spawn(node_runtime::serve(listener, relay, node_runtime::Shutdown::new()));
    let address = carol.attempt(&format!("deposit {by_relay}"), "").await;

    cluster.kill(&cluster.nodes_of(SEQUENCER));
    let script_pubkey = bridge.address(RosterId(2), carol.keys().terms()).await.unwrap().script;
    controls.fund(&[TxOut { value: Amount::ONE_BTC, script_pubkey }]).await.unwrap();
    controls.mine(48).await.unwrap();
    let restored = town.restore("carol again", &carol).await;
    let refund = restored.attempt(&format!("refund {by_relay}"), "").await;
    assert!(refund.iter().all(|it| it["refunds"][0]["state"] == "refunding"), "{refund:?}");
    [address, refund].into_iter().filter_map(|it| Some(it.err()?["error"].to_string())).collect()
}

#[tokio::test(flavor = "multi_thread")]
async fn control_burning_one_coin_stops_no_wallet() {
    assert_eq!(troubles_after(1_000).await, [""; 0]);
}

#[tokio::test(flavor = "multi_thread")]
async fn nor_does_burning_ten() {
    assert_eq!(troubles_after(10_000).await, [""; 0]);
}

#[tokio::test(flavor = "multi_thread")]
async fn nor_does_a_gift_of_five_thousand_small_coins() {
    let town = Town::with_no_blocks().await;
    let (carol, controls) = (town.user("carol").await, &town.bridge.controls);
    let gift = TxOut { value: Amount::from_sat(100_000), script_pubkey: carol.keys().script() };
    controls.fund(&vec![gift; 5_000]).await.unwrap();
    controls.mine(1).await.unwrap();

    let listener = node_runtime::listen(([127, 0, 0, 1], 0).into()).unwrap();
    let by_relay = format!("--keelchain http://{}/keelchain", listener.local_addr().unwrap());
    let relay = web::keelchain(&town.bridge.public.keelchain_url);
    tokio::spawn(node_runtime::serve(listener, relay, node_runtime::Shutdown::new()));
    let balance = carol.run(&format!("balance {by_relay}")).await;
    assert_eq!(balance["keelchain"], 500_000_000);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_relay_hides_no_small_coin_from_a_balance_a_payment_or_a_refund() {
    let town = Town::with_no_blocks().await;
    let (carol, controls) = (town.user("carol").await, &town.bridge.controls);
    let bridge = wallet::Bridge::new(town.bridge.public.clone()).unwrap();
    let deposits = bridge.address(RosterId(0), carol.keys().terms()).await.unwrap().script;
    for script_pubkey in [carol.script(), deposits] {
        let gift = TxOut { value: Amount::from_sat(90_000), script_pubkey };
        controls.fund(&vec![gift; 1_200]).await.unwrap();
    }
    controls.mine(48).await.unwrap();

    let listener = node_runtime::listen(([127, 0, 0, 1], 0).into()).unwrap();
    let by_relay = format!("--keelchain http://{}/keelchain", listener.local_addr().unwrap());
    let relay = web::keelchain(&town.bridge.public.keelchain_url);
    tokio::spawn(node_runtime::serve(listener, relay, node_runtime::Shutdown::new()));
    assert_eq!(carol.run(&format!("balance {by_relay}")).await["keelchain"], 108_000_000);
    carol.run(&format!("pay 1 {} {by_relay}", carol.keelchain_address())).await;
    let refunds = carol.run(&format!("refund {by_relay}")).await["refunds"].take();
    assert_eq!(refunds.as_array().unwrap().len(), 1_200);
}
