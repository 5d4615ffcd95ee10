//! Finding a later roster's address again, with the twelve words and a relay.

use bitcoin::{Address, Amount, TxOut, address::NetworkUnchecked};
use harness::{
    bridge::{OPERATOR, SEQUENCER},
    cluster::{CONFIG_FILE, NodeId},
};
use tokio::process::Command;
use tx_graph::{RosterAnnouncement, RosterId};

use crate::wallet::{
    states,
    user::{FERRY, Town},
};

/// The test plays the operators' part, so that Quay has a roster which nobody else posts.
#[tokio::test(flavor = "multi_thread")]
async fn an_address_waits_for_its_signpost_and_is_refunded_through_a_relay_despite_a_flood() {
    let town = Town::with_no_blocks().await;
    let (cluster, controls) = (&town.bridge.cluster, &town.bridge.controls);
    cluster.kill(&cluster.nodes_of(OPERATOR));
    let (carol, bridge) =
        (town.user("carol").await, wallet::Bridge::new(town.bridge.public.clone()).unwrap());
    let exiting_operator = cluster.folder_of(NodeId { role: OPERATOR, index: 3 }).join(CONFIG_FILE);
    let left = Command::new(FERRY)
        .args(["operator", "leave", "--config"])
        .arg(exiting_operator)
        .status()
        .await;
    assert!(left.unwrap().success());
    bridge.quay.refresh().await.unwrap();
    assert_eq!(bridge.current_roster().await.unwrap(), RosterId(2));
    let shown = async || {
        let address = carol.run("deposit").await["address"].take();
        let address: Address<NetworkUnchecked> = serde_json::from_value(address).unwrap();
        address.assume_checked().script_pubkey()
    };
    let under = async |id| bridge.address(RosterId(id), carol.keys().terms()).await.unwrap().script;
    assert_eq!(shown().await, under(1).await);

    let [founders, later] = [bridge.roster(RosterId(0)).await, bridge.roster(RosterId(2)).await];
    let posting = RosterAnnouncement::of(later.unwrap().context().unwrap())
        .outputs(founders.unwrap().context().unwrap());
    let dust = TxOut { value: Amount::from_sat(330), ..posting[0].clone() };
    controls.fund(&[dust.clone(), posting[1].clone()]).await.unwrap();
    controls.fund(&vec![dust; 15_000]).await.unwrap();
    controls.fund(&posting).await.unwrap();
    controls.mine(4).await.unwrap();
    assert_eq!(shown().await, under(1).await, "one posting is unpaid, and the other not buried");
    controls.mine(1).await.unwrap();
    let script_pubkey = shown().await;
    assert_eq!(script_pubkey, under(2).await);

    cluster.kill(&cluster.nodes_of(SEQUENCER));
    controls.fund(&[TxOut { value: Amount::ONE_BTC, script_pubkey }]).await.unwrap();
    controls.mine(48).await.unwrap();
    let listener = node_runtime::listen(([127, 0, 0, 1], 0).into()).unwrap();
    let refund = format!("refund --keelchain http://{}/keelchain", listener.local_addr().unwrap());
    let relay = web::keelchain(&town.bridge.public.keelchain_url);
    tokio::spawn(node_runtime::serve(listener, relay, node_runtime::Shutdown::new()));
    let restored = town.restore("carol again", &carol).await;
    assert_eq!(states(&restored.run(&refund).await["refunds"]), ["refunding"]);
}
