//! Fuzzes Keelchain's JSON-RPC from both ends, over loopback.

use std::{collections::HashMap, net::SocketAddr, sync::Arc, time::Duration};

use axum::{
    Router,
    body::{Body, Bytes},
    http,
    routing::post,
};
use bitcoin::{Amount, OutPoint, ScriptBuf, Transaction, consensus::encode::serialize_hex};
use keel_client::{Client, Controls, Follower, Mode, RpcBlockId};
use keelchain::{Config, Node, Purse};
use parking_lot::Mutex;
use serde_json::{Value, json};
use tokio::runtime::Runtime;
use tower::ServiceExt;

use super::target::runtime;
use crate::{Tape, Target};

/// A node with one coin in a block, and its spend in the mempool.
struct Served {
    node: Node,
    http: reqwest::Client,
    script: ScriptBuf,
    coin: OutPoint,
    spend: Transaction,
    genesis: RpcBlockId,
    tip: RpcBlockId,
}

impl Served {
    async fn start() -> Self {
        let (node, purse) = (Node::start(Config::for_tests()).unwrap(), Purse::new("fuzz"));
        let (client, controls) = (Client::new(node.rpc_url()), Controls::new(node.control_url()));
        let coin = controls.faucet(&[purse.output(Amount::ONE_BTC)]).await.unwrap()[0];
        controls.mine(1).await.unwrap();
        let spend = purse.pay(&[(Amount::ONE_BTC, coin)], Vec::new(), 10).unwrap();
        client.send(&spend).await.unwrap();
        let (genesis, tip) = (client.genesis().await.unwrap(), client.tip().await.unwrap());
        let http = reqwest::Client::builder().no_proxy().build().unwrap();
        Self { node, http, script: purse.script().into(), coin, spend, genesis, tip }
    }

    async fn post(&self, body: impl Into<reqwest::Body>) -> Value {
        let response = self.http.post(self.node.rpc_url()).body(body).send().await.unwrap();
        response.json().await.unwrap()
    }

    /// Makes one of the client's calls.
    async fn call(&self, client: Client, choice: usize) {
        let (txid, hash) = (self.spend.compute_txid(), self.tip.hash);
        let (scripts, spend) = (vec![self.script.clone()], std::slice::from_ref(&self.spend));
        let follow = async |mode| {
            Follower::new(client.clone(), self.genesis, mode).poll(Duration::ZERO).await
        };
        match choice {
            0 => drop(client.tip().await),
            1 => drop(client.block_at(1).await),
            2 => drop(client.header_info(hash).await),
            3 => drop(client.transaction(self.coin.txid).await),
            4 => drop(client.coins(&[self.coin, OutPoint { txid, vout: 0 }], true).await),
            5 => drop(client.spenders(&[self.coin]).await),
            6 => drop(client.scan(&scripts).await),
            7 => drop(client.activity(&[hash], &scripts, true).await),
            8 => drop(client.mempool().await),
            9 => drop(client.mempool_entry(txid).await),
            10 => drop(client.fee_rate().await),
            11 => drop(client.send_all(spend).await),
            12 => drop(client.send_package(&[spend, spend].concat()).await),
            13 => drop(client.dry_run(&self.spend).await),
            14 => drop(client.mempool_entries(&[txid, self.coin.txid]).await),
            15 => drop(client.glance(&[self.coin], &[txid, self.coin.txid]).await),
            16 => drop(follow(Mode::Full).await),
            _ => drop(follow(Mode::Transactions(scripts)).await),
        }
    }
}

/// Each method's arguments, and each call that the bridge makes.
fn valid_calls(served: &Served) -> (Value, Vec<Value>) {
    let Served { coin, tip: RpcBlockId { hash, .. }, .. } = *served;
    let (txid, raw) = (served.spend.compute_txid(), serialize_hex(&served.spend));
    let address = bitcoin::Address::from_script(&served.script, keel_client::NETWORK).unwrap();
    let descriptors = [format!("raw({:x})", served.script), format!("addr({address})")];
    let arguments = json!({
        "getblockchaininfo": [], "getchaintips": [], "getmempoolinfo": [], "getblockhash": [1],
        "getblock": [hash, 1], "getblockheader": { "blockhash": hash, "verbose": true },
        "getrawtransaction": [coin.txid, true, hash], "gettxout": [txid, 0, true],
        "gettxspendingprevout": [[{ "txid": coin.txid, "vout": coin.vout }]],
        "scantxoutset": ["start", descriptors], "getdescriptoractivity": [[hash], descriptors, true],
        "getmempoolentry": [txid], "getrawmempool": [true], "estimatesmartfee": [1],
        "prioritisetransaction": [txid, 0, 1], "sendrawtransaction": [raw],
        "submitpackage": [[raw]], "testmempoolaccept": [[raw]],
        "waitfornewblock": [1, served.genesis.hash],
    });
    let call =
        |(method, params)| json!({ "jsonrpc": "2.0", "id": 1, "method": method, "params": params });
    let calls = Vec::from_iter(arguments.as_object().unwrap().iter().map(call));
    (arguments, calls)
}

/// Every call that the bridge makes, damaged, alone or in a batch. Each must get JSON back.
pub fn calls() -> Target {
    let runtime = runtime();
    let served = runtime.block_on(Served::start());
    let (arguments, calls) = valid_calls(&served);
    Box::new(move |tape| {
        let first = tape.pick(&calls);
        let valid = if tape.one_in(8) { json!([first, tape.pick(&calls)]) } else { first.clone() };
        let may_wait = valid.to_string().contains("waitfornewblock");
        let reply = served.post(tape.json_text(&valid, &arguments));
        let patience = if may_wait { Duration::from_millis(2) } else { Duration::MAX };
        drop(runtime.block_on(async { tokio::time::timeout(patience, reply).await }));
    })
}

/// Serves the node's true replies, damaged as the choices that it also returns say.
fn damaging_front(runtime: &Runtime, served: &Arc<Served>) -> (SocketAddr, Arc<Mutex<Vec<u8>>>) {
    let choices = Arc::new(Mutex::new(Vec::new()));
    let truths = Arc::new(tokio::sync::Mutex::new(HashMap::new()));
    let (behind, left) = (served.clone(), choices.clone());
    let front = async move |call: Bytes| {
        let mut truths = truths.lock().await;
        if truths.len() > 1_000 {
            truths.clear();
        }
        if !truths.contains_key(&call) {
            truths.insert(call.clone(), behind.post(call.clone()).await);
        }
        let input = std::mem::take(&mut *left.lock());
        let mut tape = Tape::new(&input);
        let reply = tape.json_text(&truths[&call], &truths[&call]);
        *left.lock() = tape.rest().to_vec();
        reply
    };
    let _inside = runtime.enter();
    let listener = node_runtime::listen(([127, 0, 0, 1], 0).into()).unwrap();
    let (address, router) = (listener.local_addr().unwrap(), Router::new().route("/", post(front)));
    runtime.spawn(node_runtime::serve(listener, router, node_runtime::Shutdown::new()));
    (address, choices)
}

/// Each of the client's calls, with damaged replies.
pub fn replies() -> Target {
    let runtime = runtime();
    let served = Arc::new(runtime.block_on(Served::start()));
    let (address, choices) = damaging_front(&runtime, &served);
    let client = Client::new(address);
    Box::new(move |tape| {
        let choice = tape.below(18);
        *choices.lock() = tape.rest().to_vec();
        runtime.block_on(served.call(client.clone(), choice));
    })
}

/// A browser's damaged calls to Keelchain through a relay, and damaged replies to them.
pub fn passage() -> Target {
    let runtime = runtime();
    let served = Arc::new(runtime.block_on(Served::start()));
    let (address, choices) = damaging_front(&runtime, &served);
    let (arguments, calls) = valid_calls(&served);
    let router = web::keelchain(format!("http://{address}"));
    Box::new(move |tape| {
        let first = tape.pick(&calls);
        let valid = if tape.one_in(8) { json!([first, tape.pick(&calls)]) } else { first.clone() };
        let body = Body::from(tape.json_text(&valid, &arguments));
        *choices.lock() = tape.rest().to_vec();
        let request = http::Request::post("/keelchain").body(body).unwrap();
        let response = runtime.block_on(router.clone().oneshot(request)).unwrap();
        assert_ne!(response.status(), http::StatusCode::GATEWAY_TIMEOUT);
    })
}
