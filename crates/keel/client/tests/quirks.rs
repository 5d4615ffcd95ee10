//! Answers of Bitcoin Core's that are not the usual ones, and answers that no node should give.

use crate::funded::FundedNode;
use bitcoin::{FeeRate, OutPoint};
use keel_client::{Client, Error, Quirks, Spender};
use keelchain::Config;
use serde_json::{Value, json};
use std::time::Duration;

async fn node_with(quirks: Quirks) -> (FundedNode, Vec<OutPoint>) {
    let keel = FundedNode::start(Config::for_tests());
    let coins = keel.coins(2).await;
    keel.controls.set_quirks(&quirks).await.unwrap();
    (keel, coins)
}

#[tokio::test]
async fn with_no_estimate_the_going_rate_is_the_normal_rate_or_the_floor() {
    let (keel, coins) = node_with(Quirks { no_estimate: true, ..Quirks::default() }).await;
    assert_eq!(keel.client.fee_estimate().await, Ok(None));
    for (normal, going) in [(25, 25), (0, 1)] {
        let [normal, going] = [normal, going].map(FeeRate::from_sat_per_vb_u32);
        let client = keel.client.clone().with_normal_fee_rate(normal);
        assert_eq!(client.fee_rate().await, Ok(going));
        assert_eq!(client.glance(&coins, &[]).await.unwrap().fee_rate, going);
    }
}

#[tokio::test]
async fn a_node_without_its_indexes_never_passes_a_mined_spend_for_none() {
    let quirks = Quirks { no_txindex: true, no_spender_index: true, ..Quirks::default() };
    let (keel, coins) = node_with(quirks).await;
    let (client, spent) = (&keel.client, &coins[..1]);
    let txid = client.send(&keel.payment(coins[0], 10)).await.unwrap();
    assert_eq!(client.spenders(spent).await, Ok(vec![Some(Spender { txid, block: None })]));
    keel.controls.mine(1).await.unwrap();
    assert!(client.spenders(spent).await.unwrap_err().to_string().contains("txospenderindex"));
    assert!(client.glance(spent, &[]).await.unwrap_err().to_string().contains("txospenderindex"));
    assert!(client.transaction(txid).await.unwrap_err().to_string().contains("txindex"));
    assert_eq!(client.missing_indexes().await, Ok(vec!["txindex", "txospenderindex"]));
    keel.controls.set_quirks(&Quirks::default()).await.unwrap();
    assert_eq!(client.missing_indexes().await, Ok(vec![]));
}

#[tokio::test]
async fn scans_take_turns_and_an_aborted_one_is_never_taken_for_whole() {
    let (keel, _) = node_with(Quirks { scan_ms: 50, aborted_scans: 2, ..Quirks::default() }).await;
    let scripts = [keel.purse.script().to_owned()];
    for scan in futures::future::join_all([(); 4].map(|()| keel.client.scan(&scripts))).await {
        assert_eq!(scan.unwrap().unspents.len(), 2);
    }
    let never = Quirks { aborted_scans: u32::MAX, ..Quirks::default() };
    keel.controls.set_quirks(&never).await.unwrap();
    let hasty = keel.client.clone().with_timeout(Duration::from_secs(2));
    assert_eq!(hasty.scan(&scripts).await, Err(Error::ScanUnfinished));
}

#[tokio::test]
async fn a_client_logs_in_by_password_or_by_the_newest_cookie() {
    let login = |text: &str| Quirks { login: Some(text.into()), ..Quirks::default() };
    let (keel, _) = node_with(login("ann:secret")).await;
    let refusal = keel.client.tip().await.unwrap_err();
    assert!(matches!(&refusal, Error::Login(why) if why.contains("401")), "{refusal}");
    Client::new(keel.node.rpc_url().replace("://", "://ann:secret@")).tip().await.unwrap();

    let folder = tempfile::tempdir().unwrap();
    let file = folder.path().join(".cookie");
    let client = keel.client.clone().with_cookie_file(file.clone());
    assert!(client.tip().await.unwrap_err().to_string().contains(".cookie"));
    for cookie in ["__cookie__:first", "__cookie__:second"] {
        keel.controls.set_quirks(&login(cookie)).await.unwrap();
        std::fs::write(&file, cookie).unwrap();
        client.tip().await.unwrap();
    }
}

#[tokio::test]
async fn a_password_that_reads_as_a_port_is_named_as_the_cause() {
    let (keel, _) = node_with(Quirks::default()).await;
    let url = format!("{}#secret@127.0.0.1:1", keel.node.rpc_url());
    let refusal = Client::new(url).tip().await.unwrap_err().to_string();
    assert!(refusal.contains("percent-encode") && !refusal.contains("secret"), "{refusal}");
}

#[tokio::test]
async fn a_missing_cookie_file_shuts_out_no_node_that_needs_none() {
    let folder = tempfile::tempdir().unwrap();
    for (login, start) in [(Some("ann:secret".into()), "://ann:secret@"), (None, "://")] {
        let (spare, _) = node_with(Quirks { login, ..Quirks::default() }).await;
        let urls = format!("127.0.0.1:1,{}", spare.node.rpc_url().replace("://", start));
        Client::new(urls).with_cookie_file(folder.path().join(".cookie")).tip().await.unwrap();
    }
}

#[tokio::test]
async fn a_node_that_is_starting_is_passed_over() {
    let (keel, coins) = node_with(Quirks::default()).await;
    let refuse = |call: &Value| json!({ "id": call["id"], "error": { "code": -28, "message": "Loading block index" } });
    let answer = async move |call: String| match serde_json::from_str(&call).unwrap() {
        Value::Array(calls) => Value::from_iter(calls.iter().map(refuse)).to_string(),
        call => refuse(&call).to_string(),
    };
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let starting = listener.local_addr().unwrap();
    tokio::spawn(axum::serve(listener, axum::Router::new().fallback(answer)).into_future());

    let both = format!("{starting},{}", keel.node.rpc_url());
    assert_eq!(Client::new(&both).tip().await, keel.client.tip().await);
    assert!(Client::new(&both).coins(&coins, true).await.unwrap().iter().all(Option::is_some));
    let alone = Client::new(starting).tip().await.unwrap_err().to_string();
    assert!(alone.contains("Loading block index"), "{alone}");
}

/// A client of `keel`, each of whose replies is changed on its way.
async fn altering(keel: &FundedNode, alter: fn(&mut Value)) -> Client {
    let url = keel.node.rpc_url();
    let pass = async move |call: String| {
        let reply = tls::client().build().unwrap().post(&url).body(call).send().await.unwrap();
        let mut reply: Value = reply.json().await.unwrap();
        alter(&mut reply);
        reply.to_string()
    };
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let client = Client::new(listener.local_addr().unwrap());
    tokio::spawn(axum::serve(listener, axum::Router::new().fallback(pass)).into_future());
    client
}

#[tokio::test]
async fn an_answer_of_the_wrong_shape_is_an_error_and_no_fact() {
    fn is_malformed<T>(outcome: Result<T, Error>) -> bool {
        matches!(outcome, Err(Error::Malformed(_)))
    }
    let (keel, coins) = node_with(Quirks::default()).await;
    let txid = keel.client.send(&keel.payment(coins[0], 10)).await.unwrap();
    let scripts = [keel.purse.script().to_owned()];
    let with = |alter| altering(&keel, alter);

    assert!(is_malformed(with(|it| *it = json!({})).await.coin(coins[1], false).await));
    let negative = with(|it| it["result"]["value"] = json!(-1)).await;
    assert!(is_malformed(negative.coin(coins[1], false).await));
    assert!(is_malformed(with(|it| it["result"]["feerate"] = json!(1e30)).await.fee_rate().await));
    assert_eq!(with(|it| it["result"]["feerate"] = json!(-1)).await.fee_estimate().await, Ok(None));

    let short = with(|it| it["result"].as_array_mut().unwrap().truncate(1)).await;
    assert!(is_malformed(short.spenders(&coins).await));
    let reversed = with(|it| it["result"].as_array_mut().unwrap().reverse()).await;
    assert_eq!(
        reversed.spenders(&coins).await,
        Ok(vec![Some(Spender { txid, block: None }), None])
    );

    let twice = with(|it| it["result"]["unspents"][1] = it["result"]["unspents"][0].clone()).await;
    assert!(is_malformed(twice.scan(&scripts).await));
    let others = with(|it| it["result"]["unspents"][0]["scriptPubKey"] = json!("51")).await;
    assert!(is_malformed(others.scan(&scripts).await));
    let tip = keel.client.tip().await.unwrap().hash;
    assert!(is_malformed(with(|it| it["result"] = json!("00".repeat(80))).await.header(tip).await));
}
