//! `status` with an honest indexer that has fallen behind.

use std::collections::HashMap;
use std::sync::Arc;

use axum::body::Bytes;
use axum::http::Uri;
use harness::bridge::PUBLIC_FILE;
use harness::playground::{self, RELAY_NODE};
use tokio::sync::Mutex;

use super::states;
use super::user::Town;
use crate::operating::site::until;

/// An indexer that answers each call as `url` first did, as one that was then cut off would.
fn frozen(url: String) -> String {
    let answers = Arc::new(Mutex::new(HashMap::new()));
    let answer = async move |uri: Uri, body: Bytes| -> Bytes {
        let (mut answers, call) = (answers.lock().await, (uri.path().to_owned(), body.clone()));
        if !answers.contains_key(&call) {
            let sent =
                tls::client().build().unwrap().post(format!("{url}{}", call.0)).body(body).send();
            answers.insert(call.clone(), sent.await.unwrap().bytes().await.unwrap());
        }
        answers[&call].clone()
    };
    let listener = node_runtime::listen(([127, 0, 0, 1], 0).into()).unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    let router = axum::Router::new().fallback(answer);
    tokio::spawn(node_runtime::serve(listener, router, node_runtime::Shutdown::new()));
    url
}

#[tokio::test(flavor = "multi_thread")]
async fn a_list_that_is_called_whole_has_a_deposit_that_was_minted_since_the_indexer_stopped() {
    let town = Town::with(|blueprint| blueprint.settings.addresses_max = 2).await;
    playground::start_relay(&town.bridge).await.unwrap();
    let (cluster, controls) = (&town.bridge.cluster, &town.bridge.controls);
    let index_urls = vec![frozen(cluster.url(RELAY_NODE))];
    let public = serde_json::to_vec(&wallet::Public { index_urls, ..town.bridge.public.clone() });
    let alice = town.funded_user("alice").await;
    let deposit = alice.run("deposit 1 --no-wait").await["deposit"].take();
    let deposit = [serde_json::from_value(deposit).unwrap()];
    controls.mine(1).await.unwrap();
    let sweep = async || town.bridge.keelchain.spenders(&deposit).await.unwrap().remove(0);
    until(sweep, Option::is_some).await;
    controls.mine(1).await.unwrap();
    alice.until("status", |it| states(&it["deposits"]) == ["swept"]).await;
    std::fs::write(cluster.folder().join(PUBLIC_FILE), public.unwrap()).unwrap();
    assert_eq!(states(&alice.run("status --all").await["deposits"]), ["swept"]);

    controls.mine(town.bridge.public.settings.params.burial_blocks.into()).await.unwrap();
    alice.until("balance", |it| it["quay"] != 0).await;
    for nth in 0..4 {
        town.user(&format!("stranger {nth}")).await.run("deposit").await;
    }
    let status = alice.run("status --all").await;
    assert_eq!(
        (states(&status["deposits"]), &status["has_archive"]),
        (vec!["minted"], &true.into())
    );

    controls.mine(town.bridge.public.settings.finished_blocks + 1).await.unwrap();
    let key = quay_state::keys::deposits(&deposit[0]);
    let quay = wallet::Bridge::new(town.bridge.public.clone()).unwrap().quay;
    until(async || quay.read(&key).await.unwrap().value, Option::is_none).await;
    let status = alice.run("status --all").await;
    assert_eq!(
        (states(&status["deposits"]), &status["has_archive"]),
        (vec!["minted"], &true.into()),
        "the operators keep it"
    );

    cluster.kill(&cluster.nodes_of(harness::bridge::OPERATOR));
    let is_gone = |it: &serde_json::Value| states(&it["deposits"]) != ["minted"];
    alice.until("status --all", is_gone).await;
    assert_eq!(alice.run("status --all").await["has_archive"], false);
}
