//! `ferry wallet swap`, between a taker's process and a maker's.

use std::{
    sync::{Arc, OnceLock},
    time::Duration,
};

use axum::{Json, Router, http::Uri};
use bitcoin::{Amount, OutPoint, TxOut, Txid};
use harness::playground;
use serde_json::Value;
use tokio::{
    io::{AsyncBufReadExt, BufReader},
    process::Child,
};
use wallet::swaps::{Deal, Direction, MakerClient, Swapper};

use super::pair::fund_on_quay;
use crate::wallet::{
    states, units,
    user::{PATIENCE, Town, User},
};

const FUNDS: Amount = Amount::from_sat(20_000_000);

/// A user with coins on Quay, and with one coin on Keelchain.
pub async fn trader(town: &Town, name: &str) -> (User, OutPoint) {
    let user = town.user(name).await;
    fund_on_quay(town, &[user.key().id()], FUNDS).await;
    let gift = TxOut { value: FUNDS, script_pubkey: user.script() };
    let coin = town.bridge.controls.fund(&[gift]).await.unwrap()[0];
    (user, coin)
}

/// The maker's process, and its URL.
pub async fn make(maker: &User, options: &str) -> (Child, String) {
    let mut process = maker.start(format!("swap make --listen 127.0.0.1:0 {options}").trim());
    let line = BufReader::new(process.stdout.take().unwrap()).lines().next_line().await;
    let about: Value = serde_json::from_str(&line.unwrap().unwrap()).unwrap();
    (process, about["url"].as_str().unwrap_or_else(|| panic!("{about}")).into())
}

pub async fn until_spent(town: &Town, outpoint: OutPoint) -> Txid {
    let wait = async {
        loop {
            if let Some(by) = town.bridge.keelchain.spenders(&[outpoint]).await.unwrap().remove(0) {
                return by.txid;
            }
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    };
    tokio::time::timeout(PATIENCE, wait).await.unwrap()
}

/// What a user has on Quay, and on Keelchain.
async fn held(user: &User) -> [u64; 2] {
    let balance = user.run("balance").await;
    ["quay", "keelchain"].map(|ledger| units(&balance[ledger]))
}

#[tokio::test(flavor = "multi_thread")]
async fn both_directions_end_once_though_each_process_is_killed_and_each_disk_is_lost() {
    let town = Town::with_no_blocks().await;
    playground::start_relay(&town.bridge).await.unwrap();
    let ((alice, alices_coin), (maker, makers_coin)) =
        (trader(&town, "alice").await, trader(&town, "maker").await);
    let mine = async |blocks| _ = town.bridge.controls.mine(blocks).await.unwrap();
    let (mut making, url) = make(&maker, "").await;
    let out = format!("swap out 0.05 --maker {url}");
    assert!(alice.fail(&format!("{out} --max-fee 0.00001")).await.contains("raise --max-fee"));
    assert!(alice.fail(&format!("swap in 5 --maker {url}")).await.contains("too little"));
    assert!(
        alice.fail(&format!("swap out 5 --maker {url}")).await.contains("the most that it swaps")
    );

    let mut taking = alice.start(&out);
    let funding = until_spent(&town, makers_coin).await;
    taking.kill().await.unwrap();
    making.kill().await.unwrap();
    mine(4).await;
    let (done, ()) = tokio::join!(alice.run(&out), async {
        until_spent(&town, OutPoint::new(funding, 0)).await;
        mine(4).await;
    });
    assert_eq!(done["state"], "swapped");
    // The maker is dead, so the taker unlocks for it. A round that Quay keeps waiting leaves that to the next.
    let unlocked = async {
        while held(&maker).await[0] != FUNDS.to_sat() + 5_000_000 {
            alice.run("swap finish").await;
        }
    };
    tokio::time::timeout(PATIENCE, unlocked).await.unwrap();

    let maker = town.restore("maker again", &maker).await;
    let (_making, url) = make(&maker, "--confirmations 1").await;
    let mut taking = alice.start(&format!("swap in 0.1 --maker {url}"));
    let funding = until_spent(&town, alices_coin).await;
    taking.kill().await.unwrap();
    mine(1).await;
    until_spent(&town, OutPoint::new(funding, 0)).await;
    let alice = town.restore("alice again", &alice).await;
    assert_eq!(
        states(&alice.run("swap finish").await["swaps"]),
        ["swapped"; 2],
        "one block was enough"
    );
    mine(1).await;

    let (alices, makers) = (held(&alice).await, held(&maker).await);
    assert!((24_980_000..25_000_000).contains(&alices[0]), "{alices:?}");
    assert!((14_980_000..15_000_000).contains(&alices[1]), "{alices:?}");
    let gain = makers[0] + makers[1] - 2 * FUNDS.to_sat();
    assert!((14_000..16_000).contains(&gain), "its share is 15,000, and it has gained {gain}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_maker_funds_one_lock_of_a_coin_and_none_that_underpays_and_locks_only_so_many() {
    let town = Town::with_no_blocks().await;
    let ((alice, alices_coin), (maker, makers_coin)) =
        (trader(&town, "alice").await, trader(&town, "maker").await);
    let ((_making, url), folder) =
        (make(&maker, "--max-unfunded 1").await, tempfile::tempdir().unwrap());
    let (client, bridge) =
        (MakerClient::new(&url), wallet::Bridge::new(town.bridge.public.clone()).unwrap());
    let mut swapper = Swapper::open(bridge, alice.keys(), folder.path()).unwrap();
    let amount = Amount::from_sat(1_000_000);
    let quote = client.quote(Direction::Out, amount).await.unwrap();
    let (account, refund_key, coin) = (quote.account, quote.key, quote.coin.unwrap());
    let fair = Deal {
        quay_amount: amount,
        keelchain_amount: quote.receives,
        confirmations: 4,
        account,
        refund_key,
        coin,
    };
    let mut refusal_of = async |deal| {
        let lock = swapper.lock(deal).await.unwrap();
        client.fund(lock).await.err().map(|why| why.to_string()).unwrap_or_default()
    };
    for (deal, why) in [
        (Deal { keelchain_amount: amount, ..fair }, "price has changed"),
        (Deal { account: alice.key().id(), ..fair }, "another account"),
        (Deal { refund_key: alice.keys().descriptor.key(), ..fair }, "another key"),
        (Deal { coin: alices_coin, ..fair }, "not one of this wallet's"),
    ] {
        assert!(refusal_of(deal).await.contains(why), "{why}");
    }
    assert_eq!(refusal_of(fair).await, "");
    assert!(refusal_of(fair).await.contains("coin is in use"));
    until_spent(&town, makers_coin).await;

    let receives = client.quote(Direction::In, amount).await.unwrap().receives;
    let (account, refund_key) = (alice.key().id(), alice.keys().descriptor.key());
    let deal = Deal {
        quay_amount: receives,
        keelchain_amount: amount,
        account,
        refund_key,
        coin: alices_coin,
        ..fair
    };
    let refusal_of = async |deal| client.lock(&deal).await.unwrap_err().to_string();
    assert!(refusal_of(Deal { quay_amount: amount, ..deal }).await.contains("price has changed"));
    assert!(refusal_of(Deal { coin: OutPoint::null(), ..deal }).await.contains("coin is spent"));
    client.lock(&deal).await.unwrap();
    assert!(refusal_of(deal).await.contains("too many of its locks"));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_maker_cannot_pass_off_an_earlier_swap_as_a_new_one() {
    let town = Town::with_no_blocks().await;
    let ((alice, coin), (maker, _)) = (trader(&town, "alice").await, trader(&town, "maker").await);
    let (_making, url) = make(&maker, "--confirmations 1").await;
    let first_lock = Arc::new(OnceLock::new());
    let repeat = async move |uri: Uri, Json(body): Json<Value>| {
        if let Some(lock) = first_lock.get().filter(|_| uri == "/v1/locks") {
            return Json(Value::clone(lock));
        }
        let url = format!("{}{uri}", url.trim_end_matches('/'));
        let answer = tls::client().build().unwrap().post(url).json(&body).send().await.unwrap();
        let answer: Value = answer.json().await.unwrap();
        if uri == "/v1/locks" {
            first_lock.set(answer.clone()).unwrap();
        }
        Json(answer)
    };
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let cheat = format!("http://{}", listener.local_addr().unwrap());
    tokio::spawn(axum::serve(listener, Router::new().fallback(repeat)).into_future());

    let [first, second] = ["0.05", "0.06"].map(|size| format!("swap in {size} --maker {cheat}"));
    let (done, ()) = tokio::join!(alice.run(&first), async {
        until_spent(&town, coin).await;
        town.bridge.controls.mine(1).await.unwrap();
    });
    assert_eq!(done["state"], "swapped");
    // The second run finds the first's note of the order.
    for _ in 0..2 {
        assert!(alice.fail(&second).await.contains("an earlier swap"));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn at_four_confirmations_both_processes_may_be_killed_after_every_block_in_both_directions() {
    let town = Town::with_no_blocks().await;
    playground::start_relay(&town.bridge).await.unwrap();
    let ((mut alice, alices_coin), (mut maker, makers_coin)) =
        (trader(&town, "alice").await, trader(&town, "maker").await);
    let words = [&alice, &maker].map(|user| user.words().to_owned());
    for (direction, coin) in [("in", alices_coin), ("out", makers_coin)] {
        let (mut making, url) = make(&maker, "").await;
        let mut taking = alice.start(&format!("swap {direction} 0.05 --maker {url}"));
        let output = OutPoint::new(until_spent(&town, coin).await, 0);
        for depth in 1..=8 {
            taking.kill().await.unwrap();
            making.kill().await.unwrap();
            if depth < 5 {
                let spenders = town.bridge.keelchain.spenders(&[output]).await.unwrap();
                assert_eq!(spenders, [None], "the secret is out at a depth of {}", depth - 1);
            }
            town.bridge.controls.mine(1).await.unwrap();
            // The first claim is lost with both disks, and the second is mined.
            if depth == 5 {
                alice = town.restore_from(&format!("alice {direction}"), &words[0]).await;
                maker = town.restore_from(&format!("maker {direction}"), &words[1]).await;
            }
            (making, taking) = (make(&maker, "").await.0, alice.start("swap finish"));
            if depth >= 4 {
                until_spent(&town, output).await;
            }
            if depth == 4 {
                taking.kill().await.unwrap();
                making.kill().await.unwrap();
                town.bridge.controls.clear_mempool().await.unwrap();
            }
        }
        town.bridge.controls.mine(1).await.unwrap();
        for user in [&alice, &maker] {
            let swaps = user.run("swap finish").await["swaps"].take();
            assert!(states(&swaps).iter().all(|state| *state == "swapped"), "{swaps}");
        }
        let moved = if direction == "in" { 5_000_000 } else { 0 };
        let (on_quay, on_keelchain) = (FUNDS.to_sat() + moved, FUNDS.to_sat() - moved);
        for (user, expected) in
            [(&alice, [on_quay, on_keelchain]), (&maker, [on_keelchain, on_quay])]
        {
            let held = held(user).await;
            assert!((0..2).all(|nth| held[nth].abs_diff(expected[nth]) < 50_000), "{held:?}");
        }
    }
}
