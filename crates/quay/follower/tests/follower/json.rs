//! The JSON API, used as a program in another language would.

use std::net::IpAddr;

use quay_proof::{ProvenOutcomes, ProvenRead};
use quay_state::keys;
use reqwest::RequestBuilder;
use serde_json::{Value, json};

use crate::follower::chain::{Chain, SHOP};

fn http() -> reqwest::Client {
    reqwest::Client::builder().no_proxy().build().unwrap()
}

async fn call(call: RequestBuilder) -> (u16, Value) {
    let response = call.send().await.unwrap();
    (response.status().as_u16(), response.json().await.unwrap())
}

#[tokio::test]
async fn a_transfer_is_sent_looked_up_and_read_back_with_proofs() {
    let chain = Chain::started();
    let (url, network, request) = (chain.serve(), chain.replica.network(), chain.pay(1, 50));

    let (status, sent) = call(http().post(format!("{url}/v1/requests")).json(&request)).await;
    assert_eq!((status, &sent["status"], &sent["height"]), (200, &json!("confirmed"), &json!(2)));
    let proof: ProvenOutcomes = serde_json::from_value(sent["proof"].clone()).unwrap();
    assert_eq!(proof.verify(network).unwrap().1[0].0, request.id());
    assert_eq!(call(http().get(format!("{url}/v1/requests/{}", request.id()))).await, (200, sent));

    let shop = network.address_of(SHOP);
    let (_, account) = call(http().get(format!("{url}/v1/accounts/{shop}?min_height=2"))).await;
    assert_eq!(account["balance"], 50);
    let proof: ProvenRead = serde_json::from_value(account["proof"].clone()).unwrap();
    let proven = proof.verify_one(network, &keys::accounts(&SHOP)).unwrap().unwrap();
    assert_eq!(proven.balance.to_sat(), 50);

    let (_, page) = call(http().get(format!("{url}/v1/blocks?after=1"))).await;
    assert_eq!(page["runs"][0]["blocks"][0]["body"]["requests"][0], json!(request));
    assert_eq!(page["next_after"], 2);
}

#[tokio::test]
async fn every_error_has_a_status_a_code_and_a_reason() {
    let chain = Chain::started();
    let url = chain.serve();
    let network = chain.replica.network();
    let shop = network.address_of(SHOP).to_string();
    let elsewhere = quay_state::AccountAddress::new(SHOP, !network.devnet);
    let (get, post) = (
        |path: &str| http().get(format!("{url}{path}")),
        || http().post(format!("{url}/v1/requests")),
    );
    let cases = [
        (
            http().post(format!("{url}/v1/requests?min_height=1")).json(&chain.pay(1, u64::MAX)),
            422,
            "rejected",
        ),
        (post().json(&json!({"account": "xyz"})), 400, "malformed"),
        (get("/v1/accounts/xyz"), 400, "malformed"),
        (get(&format!("/v1/accounts/{SHOP}")), 400, "malformed"),
        (get(&format!("/v1/accounts/{}", shop.replacen('1', "1q", 1))), 400, "malformed"),
        (get(&format!("/v1/accounts/{elsewhere}")), 400, "malformed"),
        (get("/v1/head?height=1"), 400, "malformed"),
        (get("/v1/head?min_height=9"), 503, "behind"),
        (get("/v2"), 404, "not_found"),
        (post().body(vec![b' '; (1 << 20) + 1]), 413, "too_large"),
    ];
    for (request, status, code) in cases {
        let (answered, problem) = call(request).await;
        assert_eq!((answered, &problem["code"]), (status, &json!(code)), "{problem}");
        assert!(!problem["message"].as_str().unwrap().is_empty());
    }
}

#[tokio::test]
async fn blocks_and_accounts_are_pushed_as_they_change() {
    let chain = Chain::started();
    let url = chain.serve();
    let blocks = http().get(format!("{url}/v1/blocks/updates")).send().await.unwrap();
    let shop = chain.replica.network().address_of(SHOP);
    let account = http().get(format!("{url}/v1/accounts/{shop}/updates")).send().await.unwrap();
    chain.grow(vec![chain.pay(1, 50)]);

    for (mut stream, awaited) in [(blocks, r#""amount":50"#), (account, r#""balance":50"#)] {
        let mut text = String::new();
        while !text.contains(awaited) {
            text += &String::from_utf8_lossy(&stream.chunk().await.unwrap().unwrap());
        }
    }
}

#[tokio::test]
async fn a_stream_of_blocks_ends_where_its_node_skips_to_a_snapshot() {
    let (chain, behind) = (Chain::at_genesis(), Chain::at_genesis());
    behind.replica.confirm(vec![chain.grow(Vec::new())]).unwrap();
    let url = format!("{}/v1/blocks/updates", behind.serve());
    let mut stream = http().get(url).send().await.unwrap();
    chain.grow(vec![chain.pay(1, 50)]);
    let head = chain.replica.snapshot().unwrap();
    let height = head.header.height;
    let mut restore = replica::Restore::new(&*chain.replica.succession(), head).unwrap();
    while !restore.is_complete() {
        restore.add(chain.replica.snapshot_piece(height, restore.cursor()).unwrap()).unwrap();
    }
    behind.replica.install(restore.finish().unwrap()).unwrap();
    behind.replica.confirm(vec![chain.grow(vec![chain.pay(2, 70)])]).unwrap();

    assert_eq!(stream.chunk().await.unwrap(), None);
}

#[tokio::test]
async fn the_openapi_document_names_routes_that_exist_and_schemas_that_it_has() {
    let chain = Chain::started();
    let url = chain.serve();
    let (_, document) = call(http().get(format!("{url}/openapi.json"))).await;
    let paths = document["paths"].as_object().unwrap();
    assert!(paths.contains_key("/v1/requests"));
    for (path, item) in paths {
        let method =
            item.as_object().unwrap().keys().next().unwrap().to_uppercase().parse().unwrap();
        let response = http().request(method, format!("{url}{path}")).send().await.unwrap();
        assert!(![404, 405].contains(&response.status().as_u16()), "{path}");
    }
    for reference in document.to_string().split("#/components/schemas/").skip(1) {
        let name = reference.split('"').next().unwrap();
        assert!(document["components"]["schemas"].get(name).is_some(), "{name}");
    }
}

/// Opens streams from one address until the node takes no more, and says how many that was. Another
/// address must still be served.
async fn streams_taken(
    chain: &std::sync::Arc<Chain>,
    stream: impl Fn(&reqwest::Client, &str) -> reqwest::RequestBuilder,
) -> usize {
    let (url, mut idle) = (chain.serve(), Vec::new());
    // With no room, a call is refused, or its stream is cut off at its first event.
    let is_open = |it: &reqwest::Result<reqwest::Response>| {
        it.as_ref().is_ok_and(|it| it.status().is_success())
    };
    while idle.iter().all(is_open) {
        let stranger = reqwest::Client::builder().no_proxy().http2_prior_knowledge();
        let stranger = stranger.local_address(IpAddr::from([127, 0, 0, 2])).build().unwrap();
        for _ in 0..1_000 {
            idle.push(stream(&stranger, &url).send().await);
        }
    }
    assert_eq!(call(http().get(format!("{url}/v1/head"))).await.0, 200);
    idle.iter().filter(|it| is_open(it)).count()
}

#[tokio::test]
async fn an_address_that_fills_the_nodes_memory_with_idle_streams_keeps_no_other_out() {
    use quay_client::wire::{Call, Follow};
    let call = quay_state::codec::encode(&Follow { after: quay_state::QuayHeight(1) });
    let follow = |http: &reqwest::Client, url: &str| {
        http.post(format!("{url}{}", Follow::PATH)).body(call.clone())
    };
    assert!(streams_taken(&Chain::started(), follow).await > 10_000);
}

#[tokio::test]
async fn listeners_are_counted_by_the_stream_however_few_connections_carry_them() {
    let chain = Chain::started();
    let account = chain.replica.network().address_of(crate::follower::chain::SHOP);
    let listen = |http: &reqwest::Client, url: &str| {
        http.get(format!("{url}/v1/accounts/{account}/updates"))
    };
    assert_eq!(streams_taken(&chain, listen).await, node_runtime::Limits::MEMBER.listeners);
}

#[tokio::test]
async fn a_node_that_may_be_behind_rejects_nothing_for_want_of_a_balance() {
    let (chain, user) = (Chain::started(), quay_state::AccountKey::from_seed([21; 32]));
    let (url, network, model) = (chain.serve(), chain.replica.network(), chain.pay(1, 1));
    let slot = (model.nonce, model.expiry_s);
    let payment = user.sign_until(network.id, slot, network.fee, model.action);
    let send = || call(http().post(format!("{url}/v1/requests")).json(&payment));
    let (status, problem) = send().await;
    assert_eq!((status, &problem["code"]), (503, &json!("behind")));

    for (age_ms, status, code) in [(10_000, 503, "behind"), (0, 422, "rejected")] {
        let keep_growing = async {
            loop {
                chain.grow_dated(age_ms, Vec::new());
                tokio::time::sleep(std::time::Duration::from_millis(20)).await;
            }
        };
        tokio::select! {
                (answered, problem) = send() => assert_eq!((answered, &problem["code"]), (status, &json!(code))),
                () = keep_growing => {}
        }
    }
}
