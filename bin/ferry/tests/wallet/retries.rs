//! What a script that goes by exit statuses gets: no second payment, no skipped one, and no false success.

use bitcoin::Amount;
use harness::bridge::OPERATOR;
use serde_json::Value;
use tokio::io::{AsyncBufReadExt, BufReader};

use crate::wallet::{
    dropped::{coins_of, give},
    states,
    swaps::pair::fund_on_quay,
    units,
    user::{PATIENCE, Town, User},
};

const IS_REPEATED: i32 = 3;

async fn status_of(user: &User, command: &str) -> i32 {
    let ended = tokio::time::timeout(PATIENCE, user.start(command).wait_with_output()).await;
    ended.unwrap().unwrap().status.code().unwrap()
}

/// The wallet can't tell a run that its caller saw end from one that it took for timed out.
#[tokio::test(flavor = "multi_thread")]
async fn a_retry_after_the_result_is_refused_and_again_makes_a_second_payment() {
    let town = Town::with_no_blocks().await;
    let (alice, bob) = (town.user("alice").await, town.user("bob").await);
    fund_on_quay(&town, &[alice.key().id()], Amount::from_int_btc(2)).await;
    alice.until("balance", |it| units(&it["quay"]) > 0).await;
    for _ in 0..4 {
        give(&town, &alice, 2).await;
    }
    let (account, address, hash) = (bob.account(), bob.keelchain_address(), "ab".repeat(32));
    for command in [
        format!("send 0.1 {account}"),
        format!("send-many 0.01 {account} 0.02 {account}"),
        format!("lock make 0.1 {account} --hash {hash} --for 1h"),
        format!("pay 1 {address}"),
        "deposit 1 --no-wait".into(),
        "withdraw 0.1 --no-wait --no-deadline --max-fee 0.005".into(),
    ] {
        // Wherever this kill falls, the retry finishes the payment or is refused.
        let mut first = alice.start(&command);
        let printed = BufReader::new(first.stdout.take().unwrap()).lines().next_line().await;
        first.kill().await.unwrap();
        assert!(!printed.unwrap().unwrap().contains("error"), "{command}");
        if let Ok(retry) = alice.attempt(&command, "").await {
            assert_eq!(retry["resumed"], true, "{command} paid twice");
        }
        assert_eq!(status_of(&alice, &command).await, IS_REPEATED, "{command}");
        assert!(alice.fail(&command).await.contains("add --again"), "{command}");
        assert!(alice.run_unagreed(&command).await.contains("Warning: the same command"));
        assert!(alice.run(&format!("{command} --again")).await["resumed"].is_null(), "{command}");
    }
    town.bridge.controls.mine(1).await.unwrap();
    assert_eq!((units(&bob.run("balance").await["quay"]), coins_of(&bob).await), (26_000_000, 2.0));
    assert_eq!(states(&alice.run("status").await["withdrawals"]).len(), 2);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_crossing_that_does_not_arrive_fails_its_command_and_each_retry() {
    // No node keeps an archive here, and a Quay that lags can take 12 blocks between two looks.
    let town = Town::with(|blueprint| blueprint.settings.finished_blocks = 2_000).await;
    let (alice, controls) = (town.funded_user("alice").await, &town.bridge.controls);
    fund_on_quay(&town, &[alice.key().id()], Amount::ONE_BTC).await;
    alice.until("balance", |it| units(&it["quay"]) > 0).await;
    town.bridge.cluster.kill(&town.bridge.cluster.nodes_of(OPERATOR));
    let withdraw = "withdraw 0.1 --no-deadline --max-fee 0.005";
    alice.interrupt(withdraw, "unreported").await;
    let reclaim = async || {
        controls.mine(6).await.unwrap();
        let _fails_while_quay_is_behind = alice.attempt("reclaim --no-wait", "").await;
        alice.run("status").await
    };
    let is_back = |status: &Value| states(&status["withdrawals"]) == ["reclaimed"];
    crate::operating::site::until(reclaim, is_back).await;
    for command in [withdraw, &format!("{withdraw} --no-wait")] {
        let failure = alice.attempt(command, "").await.unwrap_err();
        assert!(failure["error"].as_str().unwrap().contains("have not arrived"), "{failure}");
    }
    assert!(alice.run(&format!("{withdraw} --no-wait --again")).await["resumed"].is_null());

    let waiting = alice.start_until("deposit 1", "unreported").await;
    controls.mine(48).await.unwrap();
    let ended = tokio::time::timeout(PATIENCE, waiting.wait_with_output()).await.unwrap().unwrap();
    let printed: Value = serde_json::from_slice(&ended.stdout).unwrap();
    assert_eq!((ended.status.code(), &printed["state"]), (Some(1), &"refundable".into()));
    assert_eq!(alice.attempt("deposit 1", "").await.unwrap_err()["deposit"], printed["deposit"]);
}
