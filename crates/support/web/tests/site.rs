//! The app's server, over HTTP, in front of a real Keelchain.

#![allow(clippy::unwrap_used, reason = "a test fails by panicking")]

use axum::Router;
use axum::http::{StatusCode, header};
use axum::response::Html;
use axum::routing::get;
use serde_json::{Value, json};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

async fn serve(routes: Router) -> String {
    let listener = node_runtime::listen(([127, 0, 0, 1], 0).into()).unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    tokio::spawn(node_runtime::serve(listener, routes, node_runtime::Shutdown::new()));
    url
}

fn http() -> reqwest::Client {
    reqwest::Client::builder().no_proxy().build().unwrap()
}

async fn policy_with(url: &str, cookie: &str) -> String {
    let page = http().get(url).header(header::COOKIE, cookie).send().await.unwrap();
    page.headers()[header::CONTENT_SECURITY_POLICY].to_str().unwrap().to_owned()
}

#[tokio::test]
async fn the_page_may_talk_only_to_its_origin_and_the_node_that_its_user_chose() {
    let url = serve(web::files()).await;
    let plain = policy_with(&url, "other=1").await;
    assert!(plain.starts_with("default-src 'none'") && plain.ends_with("connect-src 'self'"));
    assert!(!plain.contains("unsafe"));
    let chosen = policy_with(&url, "other=1; keelchain-origin=http://127.0.0.1:18443").await;
    assert_eq!(chosen, format!("{plain} http://127.0.0.1:18443"));
    for wide in ["*", "http://*", "http://", "https:", "http://a b", "http://a,script-src"] {
        assert_eq!(policy_with(&url, &format!("keelchain-origin={wide}")).await, plain, "{wide}");
    }
}

#[tokio::test]
async fn an_unchanged_file_is_not_sent_again() {
    let url = serve(web::files()).await + "/app.js";
    let tag = http().get(&url).send().await.unwrap().headers()[header::ETAG].clone();
    let again = http().get(&url).header(header::IF_NONE_MATCH, tag).send().await.unwrap();
    assert_eq!(again.status(), StatusCode::NOT_MODIFIED);
}

#[tokio::test]
async fn only_a_wallets_calls_reach_keelchain() {
    let node = keelchain::Node::start(keelchain::Config::for_tests()).unwrap();
    let wallets = serve(web::keelchain(node.rpc_url())).await + "/keelchain";
    let answer = http().post(&wallets).json(&json!([{ "method": "getblockcount" }])).send().await;
    assert_eq!(answer.unwrap().json::<Value>().await.unwrap()[0]["result"], 0);

    // Even a relay that was pointed at the controls by mistake.
    let controls = serve(web::keelchain(node.control_url())).await + "/keelchain";
    let mine = json!({ "method": "mine", "params": [1] });
    let refused = [
        mine.to_string(),
        json!([{ "method": "getblockcount" }, mine]).to_string(),
        r#"{"method":"getblockcount","method":"mine","params":[1]}"#.into(),
        json!({ "method": "prioritisetransaction" }).to_string(),
        json!(vec![json!({ "method": "getblockcount" }); 257]).to_string(),
    ];
    for body in refused {
        let answer = http().post(&controls).body(body.clone()).send().await.unwrap();
        assert_eq!(answer.status(), StatusCode::BAD_REQUEST, "{body}");
    }
    assert_eq!(keel_client::Client::new(node.rpc_url()).tip().await.unwrap().height, 0);
}

#[tokio::test]
async fn no_parameter_that_swells_a_reply_reaches_keelchain() {
    let echo = Router::new().fallback(async |call: String| call);
    let url = serve(web::keelchain(&serve(echo).await)).await + "/keelchain";
    let call = |method, params| json!({ "method": method, "params": params, "id": 1 });
    let (txid, script) = ("11".repeat(32), "raw(51)");
    let spent = json!([{ "txid": txid, "vout": 0 }]);
    for refused in [
        call("gettxspendingprevout", json!([spent, { "return_spending_tx": true }])),
        call("gettxspendingprevout", json!({ "outputs": spent, "return_spending_tx": true })),
        json!(vec![call("getrawtransaction", json!([txid, true])); 2]),
        call("getrawtransaction", json!([txid, 2])),
        call("getdescriptoractivity", json!([[txid], [script]])),
        call("scantxoutset", json!(["abort"])),
        call("scantxoutset", json!(["start", [{ "desc": script, "range": 1_000_000 }]])),
        call("scantxoutset", json!(["start", ["combo(tpub/*)"]])),
    ] {
        let answer = http().post(&url).json(&refused).send().await.unwrap();
        assert_eq!(answer.status(), StatusCode::BAD_REQUEST, "{refused}");
    }
    let activity =
        |scripts| call("getdescriptoractivity", json!([[], vec![script; scripts], true]));
    let passed = http().post(&url).json(&activity(1_000)).send().await.unwrap();
    assert_eq!(passed.json::<Value>().await.unwrap(), activity(1));
}

#[tokio::test]
async fn one_address_takes_only_its_own_places_at_keelchain_even_with_calls_that_it_abandons() {
    let (arrived, mut arrivals) = tokio::sync::mpsc::unbounded_channel();
    let stuck = async move |call: String| {
        if call.contains("getblockcount") {
            arrived.send(()).unwrap();
            std::future::pending().await
        }
    };
    let url =
        serve(web::keelchain(&serve(Router::new().fallback(stuck)).await)).await + "/keelchain";
    let stranger = reqwest::Client::builder().no_proxy().http2_prior_knowledge();
    let stranger = stranger.local_address(std::net::IpAddr::from([127, 0, 1, 1])).build().unwrap();
    let flood = || {
        let call = || stranger.post(&url).json(&json!({ "method": "getblockcount" })).send();
        tokio::task::JoinSet::from_iter((0..100).map(|_| call()))
    };
    let mut abandoned = flood();
    for _ in 0..8 {
        arrivals.recv().await.unwrap();
    }
    abandoned.shutdown().await;
    let _waiting = flood();
    for _ in 0..10 {
        let answer = http().post(&url).json(&json!({ "method": "getbestblockhash" })).send().await;
        assert_eq!(answer.unwrap().status(), StatusCode::OK);
    }
    assert_eq!(arrivals.len(), 0, "more than its 8 calls reached Keelchain");
}

#[tokio::test]
async fn a_gateway_passes_over_a_failing_node_and_never_serves_a_nodes_page() {
    let failing = Router::new().fallback(async || StatusCode::SERVICE_UNAVAILABLE);
    let hostile = Router::new().route("/v1/head", get(async || Html("<script>steal()</script>")));
    let url = serve(web::gateway(vec![serve(failing).await, serve(hostile).await])).await;
    let answer = http().get(url + "/v1/head").send().await.unwrap();
    assert_eq!(answer.status(), StatusCode::OK);
    assert_eq!(answer.headers()[header::CONTENT_TYPE], "application/json");
    assert_eq!(answer.headers()[header::X_CONTENT_TYPE_OPTIONS], "nosniff");
}

#[tokio::test]
async fn requests_that_never_finish_arriving_hold_up_no_other() {
    let node = keelchain::Node::start(keelchain::Config::for_tests()).unwrap();
    let url = serve(web::keelchain(node.rpc_url())).await;
    let mut stalled = Vec::new();
    for bytes in [100, 100_000].repeat(100) {
        let mut stream = TcpStream::connect(url.trim_start_matches("http://")).await.unwrap();
        let head =
            format!("POST /keelchain HTTP/1.1\r\nhost: a\r\ncontent-length: {bytes}\r\n\r\n");
        stream.write_all(head.as_bytes()).await.unwrap();
        stalled.push(stream);
    }
    let answer = http().post(url + "/keelchain").json(&json!({ "method": "getblockcount" }));
    assert_eq!(answer.send().await.unwrap().status(), StatusCode::OK);
    assert!(stalled.iter().all(|it| it.try_read(&mut [0]).is_err()), "it waited for them to end");
}

#[tokio::test]
async fn a_page_can_choose_among_the_nodes_behind_ferry_web() {
    let mut quay_urls = Vec::new();
    for name in ["liar", "honest"] {
        quay_urls.push(serve(Router::new().route("/v1/head", get(async move || name))).await);
    }
    let url = serve(web::standalone(network_file(quay_urls))).await;
    let read = async |path: &str| http().get(url.clone() + path).send().await.unwrap();
    let public: network_file::Public = read("/network.json").await.json().await.unwrap();
    let mut heard = Vec::new();
    for path in public.quay_urls {
        heard.push(read(&(path + "/v1/head")).await.text().await.unwrap());
    }
    assert_eq!(heard, ["liar", "honest"]);
}

fn network_file(quay_urls: Vec<String>) -> network_file::Public {
    let genesis = testkit::world::World::new().genesis;
    network_file::Public::new(genesis.network(), &genesis.state().unwrap(), quay_urls, "".into())
}

#[tokio::test]
async fn the_way_to_a_seat_leads_to_the_sequencer_that_has_taken_it() {
    use quay_client::wire::{self, Call};
    use quay_state::{AccountKey, Digest, QuayHeight, SequencerIndex, Successor};

    let named = |name: &'static str| Router::new().route("/v1/head", get(async move || name));
    let mut public = network_file(Vec::new());
    let (seat, digest) = (SequencerIndex(1), Digest::of("test", &()));
    let (key, url) = (AccountKey::from_seed([9; 32]).id(), serve(named("newcomer")).await);
    let header = quay_state::Header {
        height: QuayHeight(1),
        parent: digest,
        time_ms: 0,
        proposer: seat,
        body: digest,
        state_root: digest,
        state_bytes: 0,
        outcomes_root: digest,
        successor: Some(Successor { seat, key, peer_address: "127.0.0.1:1".into(), url }),
    };
    let seeds = [[0; 32], [1; 32], [2; 32], [3; 32]];
    let certificate = quay_proof::Certificate::sign(&public.network, &header.digest(), 1, &seeds);
    let page = wire::frames(&[vec![quay_proof::CertifiedHeader { header, certificate }]]);
    let founder = named("founder").route(wire::Handovers::PATH, axum::routing::post(page));
    public.quay_urls = vec![serve(founder).await; seeds.len()];

    let url = serve(web::standalone(public)).await;
    let read = async |seat: u8| {
        let answer = http().get(format!("{url}/nodes/{seat}/v1/head")).send().await;
        answer.unwrap().text().await.unwrap()
    };
    let followed = async {
        while read(1).await != "newcomer" {
            tokio::time::sleep(std::time::Duration::from_millis(50)).await;
        }
    };
    tokio::time::timeout(std::time::Duration::from_secs(60), followed).await.unwrap();
    assert_eq!(read(0).await, "founder");
}

#[test]
fn a_slash_at_the_end_of_a_url_in_a_network_file_counts_for_nothing() {
    let (urls, file) = (vec!["http://a/quay/".to_owned()], tempfile::NamedTempFile::new().unwrap());
    let public = network_file::Public { index_urls: urls.clone(), ..network_file(urls) };
    serde_json::to_writer(&file, &public).unwrap();
    let public = network_file::Public::load(file.path()).unwrap();
    assert_eq!([public.quay_urls, public.index_urls], [["http://a/quay"]; 2]);
}

#[tokio::test]
async fn the_vault_is_counted_only_once_the_keelchain_node_has_quays_tip() {
    let (genesis, folder) = (testkit::world::World::new().genesis, tempfile::tempdir().unwrap());
    let replica = replica::Replica::open(folder.path(), &genesis, <_>::default()).unwrap();
    let (tip, node) = (
        replica.head().state().tip().0,
        keelchain::Node::start(keelchain::Config::for_tests()).unwrap(),
    );
    let controls = keel_client::Controls::new(node.control_url());
    controls.mine(tip - 1).await.unwrap();
    let (head, client) = (replica.head(), keel_client::Client::new(node.rpc_url()));
    let once_off = web::overview::Sample::take_within(<_>::default(), head.state(), &client).await;
    assert_eq!(once_off.unwrap_err().to_string(), "the Keelchain node is behind Quay");
    let (routes, refreshing) =
        web::overview::start(replica, node.rpc_url().into(), node_runtime::Monitor::new("test"));
    tokio::spawn(refreshing);
    let url = serve(routes.into()).await + "/overview.json";
    let once = async |holds: fn(&Value) -> bool| loop {
        let overview: Value = http().get(&url).send().await.unwrap().json().await.unwrap();
        if holds(&overview) {
            return overview;
        }
        tokio::time::sleep(std::time::Duration::from_millis(50)).await;
    };
    assert_eq!(once(|it| it["sees_keelchain"] == true).await["vault"], json!([]));
    controls.mine(1).await.unwrap();
    assert_eq!(once(|it| it["vault"] != json!([])).await["vault"][0]["height"], tip);
}

#[tokio::test(start_paused = true)]
async fn a_relay_whose_keelchain_node_is_down_raises_an_alarm() {
    let (genesis, folder) = (testkit::world::World::new().genesis, tempfile::tempdir().unwrap());
    let replica = replica::Replica::open(folder.path(), &genesis, <_>::default()).unwrap();
    let monitor = node_runtime::Monitor::new("relay");
    tokio::spawn(web::overview::start(replica, "http://127.0.0.1:1".into(), monitor.clone()).1);
    tokio::time::sleep(10 * node_runtime::OUTAGE_MAX).await;
    assert!(monitor.is_raised(node_runtime::Alarm::KeelchainLost));
}

#[tokio::test]
async fn a_large_scan_comes_whole_in_pages_unless_a_least_amount_is_asked_for() {
    let script = format!("5120{}", "11".repeat(32));
    let output = |nth: u32| {
        json!({
            "txid": format!("{:064x}", nth % 977), "vout": nth, "scriptPubKey": script,
            "desc": format!("rawtr({})#00000000", &script[4..]),
            "amount": if nth.is_multiple_of(2) { 0.001 } else { 0.00001 }, "coinbase": false,
            "height": 900_000, "blockhash": "22".repeat(32), "confirmations": 100_000,
        })
    };
    let scan = json!({
        "success": true, "txouts": 24_000, "height": 999_999, "bestblock": "33".repeat(32),
        "unspents": Vec::from_iter((0..24_000).map(output)), "total_amount": 12.12,
    });
    let reply = json!({ "jsonrpc": "2.0", "id": 0, "result": scan }).to_string();
    let node = Router::new().fallback(async move |call: String| {
        assert!(!call.contains("txid"), "a page's start reached the node");
        reply
    });
    let relay = serve(web::keelchain(&serve(node).await)).await + "/keelchain";
    let asked = [bitcoin::ScriptBuf::from_hex(&script).unwrap()];
    let found = keel_client::Client::new(&relay).patient(4).scan(&asked).await.unwrap().unspents;
    let mut found = Vec::from_iter(found.iter().map(|it| it.outpoint.vout));
    found.sort_unstable();
    assert!(found.into_iter().eq(0..24_000));

    let after = json!({ "txid": "00".repeat(32), "vout": 0, "amount_min": 0.001 });
    let params = json!(["start", [format!("raw({script})")], after]);
    let call = json!({ "id": 0, "method": "scantxoutset", "params": params });
    let reply: Value = http().post(relay).json(&call).send().await.unwrap().json().await.unwrap();
    let page = reply["result"]["unspents"].as_array().unwrap();
    assert_eq!(page.iter().filter(|output| output["amount"] == 0.001).count(), 4_000);
}

#[tokio::test]
async fn a_relay_answers_a_scan_as_its_node_would_while_the_node_finishes_none() {
    let node = keelchain::Node::start(keelchain::Config::for_tests()).unwrap();
    let direct = keel_client::Client::new(node.rpc_url());
    let controls = keel_client::Controls::new(node.control_url());
    let [own, other] = ["own", "other"].map(keelchain::Purse::new);
    let index = coin_index::CoinIndex::new(direct.clone());
    let folder = tempfile::tempdir().unwrap();
    tokio::spawn(index.clone().follow(folder.path().join("coins"), usize::MAX));
    while !index.is_level().await {
        tokio::task::yield_now().await;
    }
    let routes = web::keelchain(node.rpc_url()).layer(axum::Extension(index));
    let relay = keel_client::Client::new(serve(routes).await + "/keelchain");

    let amount = bitcoin::Amount::from_sat;
    let outputs = [own.output(amount(546)), other.output(amount(7_000)), own.output(amount(9_001))];
    controls.fund(&outputs).await.unwrap();
    let wanted = direct.scan(&[own.script().into()]).await.unwrap();
    assert_eq!(wanted.unspents.len(), 2);
    let quirks = keel_client::Quirks { aborted_scans: 1_000_000, ..<_>::default() };
    controls.set_quirks(&quirks).await.unwrap();
    assert_eq!(relay.scan(&[own.script().into()]).await.unwrap(), wanted);
}

#[tokio::test]
async fn a_proxys_404_is_not_passed_on_as_a_nodes_answer() {
    let lacking = async || web::problem(StatusCode::NOT_FOUND, "not_found", "there is none");
    let node = Router::new().route("/v1/head", axum::routing::get(async || "{}")).fallback(lacking);
    let (proxy, node) = (serve(Router::new()).await, serve(node).await);
    for (nodes, path, expected) in [
        (vec![&proxy, &node], "head", StatusCode::OK),
        (vec![&proxy, &node], "withdrawals/7", StatusCode::NOT_FOUND),
        (vec![&proxy], "withdrawals/7", StatusCode::SERVICE_UNAVAILABLE),
    ] {
        let url = serve(web::gateway(nodes.into_iter().cloned().collect())).await;
        let answer = http().get(format!("{url}/v1/{path}")).send().await.unwrap();
        assert_eq!(answer.status(), expected);
    }
}

#[tokio::test]
async fn nor_is_a_proxys_refusal_or_redirection() {
    let node = serve(Router::new().route("/v1/head", get(async || "{}"))).await;
    for status in [StatusCode::UNAUTHORIZED, StatusCode::FORBIDDEN, StatusCode::FOUND] {
        let proxy = serve(Router::new().fallback(async move || status)).await;
        let url = serve(web::gateway(vec![proxy, node.clone()])).await;
        assert_eq!(http().get(url + "/v1/head").send().await.unwrap().status(), StatusCode::OK);
    }
}

#[tokio::test]
async fn a_gateway_passes_on_the_cursor_of_a_stream_that_resumes() {
    let echo = async |headers: header::HeaderMap| format!("{:?}", headers.get("last-event-id"));
    let url = serve(web::gateway(vec![serve(Router::new().fallback(echo)).await])).await;
    let call = http().get(url + "/v1/wallets/a/updates").header("last-event-id", "7-1");
    assert_eq!(call.send().await.unwrap().text().await.unwrap(), r#"Some("7-1")"#);
}

#[tokio::test]
async fn a_gateway_says_that_its_nodes_are_busy_and_for_how_long() {
    let busy = async || (StatusCode::TOO_MANY_REQUESTS, [(header::RETRY_AFTER, "40")]);
    let nodes = vec![serve(Router::new().fallback(busy)).await, serve(Router::new()).await];
    let answer = http().get(serve(web::gateway(nodes)).await + "/v1/head").send().await.unwrap();
    assert_eq!(answer.status(), StatusCode::TOO_MANY_REQUESTS);
    assert_eq!(answer.headers()[header::RETRY_AFTER], "40");
}

#[tokio::test]
async fn a_gateway_gives_an_export_its_length_in_http_1_0() {
    let export = async || ([(header::CONTENT_TYPE, "text/csv; charset=utf-8")], "a,b\n");
    let url = serve(web::gateway(vec![serve(Router::new().fallback(export)).await])).await;
    let mut stream = TcpStream::connect(url.trim_start_matches("http://")).await.unwrap();
    stream.write_all(b"GET /v1/history/account/a/csv HTTP/1.0\r\n\r\n").await.unwrap();
    let mut answer = String::new();
    stream.read_to_string(&mut answer).await.unwrap();
    assert!(answer.contains("content-length: 4\r\n") && answer.ends_with("a,b\n"), "{answer}");
}
