//! Whatever is sent, the answer is a reason, and the node goes on.

use bitcoin::consensus::serialize;
use bitcoin::secp256k1::rand::rngs::StdRng;
use bitcoin::secp256k1::rand::{Rng, SeedableRng};
use bitcoin::{Amount, OutPoint};
use keelchain::{Config, Node, Purse};
use serde_json::{Value, json};

const CORE_CALLS: &str = "getblockcount getbestblockhash getblockchaininfo getblockhash getblock \
    getblockheader getchaintips getrawtransaction gettxout gettxspendingprevout scantxoutset \
    getdescriptoractivity getmempoolentry getrawmempool getmempoolinfo estimatesmartfee \
    prioritisetransaction sendrawtransaction submitpackage testmempoolaccept";
const CONTROLS: &str = "faucet setstrangers reorg history mine setpace";

async fn post(url: &str, body: impl Into<reqwest::Body>) -> reqwest::Response {
    let client = reqwest::Client::builder().no_proxy().build().expect("a client");
    client.post(url).body(body).send().await.expect("the node answers")
}

async fn ask(url: &str, request: Value) -> Value {
    post(url, request.to_string()).await.json().await.expect("the answer is JSON")
}

/// A panic would cost the whole batch its replies, so one reply for each call shows there was none.
async fn batch(url: &str, calls: Vec<Value>) -> Vec<Value> {
    let count = calls.len();
    let Value::Array(replies) = ask(url, calls.into()).await else { panic!("a batch was lost") };
    assert_eq!(replies.len(), count);
    for error in replies.iter().map(|reply| &reply["error"]).filter(|error| !error.is_null()) {
        assert!(
            error["code"].is_i64() && error["message"].as_str().is_some_and(|it| !it.is_empty())
        );
    }
    replies
}

fn call(method: &str, params: Value) -> Value {
    json!({ "id": 1, "method": method, "params": params })
}

#[tokio::test]
async fn a_broken_request_gets_the_code_for_its_flaw() {
    let node = Node::start(Config::for_tests()).unwrap();
    let cases = [
        (String::new(), -32700),
        ("{\"method\":".into(), -32700),
        ("[".repeat(100_000), -32700),
        ("7".into(), -32600),
        (json!({ "method": 7 }).to_string(), -32600),
        (json!(vec![0; 20_001]).to_string(), -32600),
        (call("getblock", json!("text")).to_string(), -32600),
        (call("mine", json!([])).to_string(), -32601),
        (call("getblock", json!([])).to_string(), -8),
        (call("getblock", json!(["00".repeat(32)])).to_string(), -5),
        (call("getblockhash", json!({ "height": 1 })).to_string(), -8),
        (call("waitfornewblock", json!([-1])).to_string(), -3),
        (call("scantxoutset", json!(["start", ["raw(51)#00000000"]])).to_string(), -5),
        (call("sendrawtransaction", json!(["zz"])).to_string(), -22),
    ];
    for (body, code) in cases {
        let reply: Value = post(&node.rpc_url(), body).await.json().await.unwrap();
        assert_eq!(reply["error"]["code"], code, "{reply}");
    }
    let oversized = post(&node.rpc_url(), vec![b' '; (32 << 20) + 1]).await;
    assert_eq!(oversized.status(), 413);
}

#[tokio::test]
async fn no_mix_of_odd_arguments_panics_any_call() {
    let node = Node::start(Config::for_tests()).unwrap();
    let genesis = ask(&node.rpc_url(), call("getbestblockhash", json!([]))).await["result"].take();
    let odd = json!([
        null, true, -1, 0, 1.5, 1e308, u32::MAX, u64::MAX, i64::MIN, i64::MAX, "", "é", "start",
        genesis, [], [""], [genesis], ["raw()", "addr(é)#"], { "depth": u32::MAX },
        [{ "txid": genesis, "vout": u32::MAX }], [{ "script": "51", "units": u64::MAX }],
    ]);
    let odd = odd.as_array().unwrap();
    for (url, methods) in [(node.rpc_url(), CORE_CALLS), (node.control_url(), CONTROLS)] {
        for method in methods.split_whitespace() {
            // These read a third argument whatever the first two are.
            let takes_three = ["prioritise", "getrawtransaction", "gettxout"]
                .iter()
                .any(|it| method.starts_with(it));
            let thirds = &odd[..if takes_three { odd.len() } else { 1 }];
            let pairs = odd.iter().flat_map(|first| odd.iter().map(move |second| (first, second)));
            let params = pairs.flat_map(|(a, b)| thirds.iter().map(move |c| json!([a, b, c])));
            let replies = batch(&url, params.map(|params| call(method, params)).collect()).await;
            assert!(replies.iter().all(|reply| reply["error"]["code"] != -32601), "{method}");
        }
    }
}

#[tokio::test]
async fn every_mutation_of_a_transaction_is_refused_with_a_reason() {
    let (node, purse) = (Node::start(Config::for_tests()).unwrap(), Purse::new("test"));
    let payments = json!([[{ "script": purse.script(), "units": 100_000_000 }], true]);
    let paid = ask(&node.control_url(), call("faucet", payments)).await["result"][0].take();
    let coin: OutPoint = serde_json::from_value(paid).unwrap();
    let valid = serialize(&purse.pay(&[(Amount::ONE_BTC, coin)], Vec::new(), 10).unwrap());
    let send = |bytes: &[u8]| call("sendrawtransaction", json!([const_hex::encode(bytes)]));

    let mut random = StdRng::seed_from_u64(1);
    let mutate = |_| {
        let (mut bytes, place) = (valid.clone(), random.gen_range(0..valid.len()));
        match random.gen_range(0..4) {
            0 => bytes.truncate(place),
            1 => bytes.insert(place, random.r#gen()),
            2 => drop(bytes.splice(place..place, [0xff; 9])),
            _ => bytes[place] ^= random.gen_range(1..=u8::MAX),
        }
        send(&bytes)
    };
    let replies = batch(&node.rpc_url(), (0..20_000).map(mutate).collect()).await;
    assert!(replies.iter().all(|reply| reply["result"].is_null()));
    assert!(ask(&node.rpc_url(), send(&valid)).await["error"].is_null());
}

#[tokio::test]
async fn controls_obey_no_page_and_no_other_machine_and_can_be_turned_off() {
    let client = reqwest::Client::builder().no_proxy().build().expect("a client");
    let from_a_page = async |url, call: &Value| {
        let request = client.post(url).header("origin", "http://evil.example").json(call);
        request.send().await.expect("the node answers").status()
    };
    let (count, mine) = (json!({ "method": "getblockcount" }), json!({ "method": "mine" }));
    let favour =
        json!([count, { "method": "prioritisetransaction", "params": ["00".repeat(32), 0, -1] }]);
    let node = Node::start(Config::for_tests()).expect("it starts");
    assert_eq!(from_a_page(node.control_url(), &mine).await, 403);
    assert_eq!(from_a_page(node.rpc_url(), &favour).await, 403);
    assert_eq!(from_a_page(node.rpc_url(), &count).await, 200);
    assert_eq!(post(&node.rpc_url(), favour.to_string()).await.status(), 200);
    assert!(ask(&node.rpc_url(), mine.clone()).await["error"].is_object());
    assert_eq!(ask(&node.rpc_url(), count.clone()).await["result"], 0);

    let everywhere = ([0, 0, 0, 0], 0).into();
    assert!(Node::start(Config { control: everywhere, ..Config::for_tests() }).is_err());

    // It starts although the first node has this port, so it didn't ask for it.
    let control = node.pin_ports(Config::default()).control;
    let plain = Node::start(Config { control, has_controls: false, ..Config::for_tests() });
    let plain = plain.expect("it starts");
    assert_eq!(post(&plain.rpc_url(), favour.to_string()).await.status(), 403);
    assert_eq!(ask(&plain.rpc_url(), count).await["result"], 0);
}

/// A harness that finds the node healthy calls its controls at once.
#[test]
fn the_controls_port_opens_before_the_one_that_says_that_the_node_is_ready() {
    let first = Node::start(Config::for_tests()).expect("it starts");
    let taken = first.pin_ports(Config::for_tests());
    let error = Node::start(taken.clone()).err();
    assert!(matches!(error, Some(keelchain::NodeError::Listen(port, _)) if port == taken.control));
}
