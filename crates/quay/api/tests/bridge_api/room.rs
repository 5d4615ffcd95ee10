//! What the limits and the quote say of the lanes' room.

use axum::body::to_bytes;
use axum::http::StatusCode;
use bitcoin::{Address, Amount};
use quay_state::bridge::{BridgeAction, BridgeRefusal, WithdrawalId};
use testkit::world::{By, Size, World, coins};

use crate::served::Served;

const QUOTE: &str =
    "quotes/withdrawal?amount=100000000&address=bcrt1qw508d6qejxtdg4y5r3zarvary0c5xw7kygt080";

#[tokio::test]
async fn a_full_backlog_shows_beforehand_and_so_does_a_bridge_on_which_nobody_pays() {
    let mut served = Served::of(World::with(|settings| settings.batch_max = coins(5)));
    assert_eq!(served.get("limits").await["withdrawal_room"], coins(30).to_sat());
    assert_eq!(served.get(QUOTE).await.get("operators_paying"), Some(&serde_json::Value::Null));

    served.world.withdraw(coins(30));
    let limits = served.get("limits").await;
    assert_eq!(limits["withdrawal_room"], 0);
    assert_eq!(limits["withdrawal_max"], coins(30).to_sat());
    let (parts, body) = served.call(QUOTE).await.into_parts();
    let problem = to_bytes(body, usize::MAX).await.unwrap();
    assert_eq!(parts.status, StatusCode::UNPROCESSABLE_ENTITY);
    assert!(String::from_utf8_lossy(&problem).contains("try again after the next Keelchain block"));

    served.world.mine(7);
    // Only what is far smaller than the unpaid ones may pass them.
    let as_large = QUOTE.replace("=100000000", "=500000000");
    assert_eq!(served.call(&as_large).await.status(), StatusCode::UNPROCESSABLE_ENTITY);
    let quote = served.get(&format!("{QUOTE}&no_deadline=true")).await;
    assert!(quote["operators_paying"] == false && quote["promised_blocks"].is_null(), "{quote}");
}

#[tokio::test]
async fn around_an_outage_each_quote_is_the_fee_of_its_own_block_and_a_cap_holds_across_a_step() {
    const BACK_AFTER_BLOCKS: u32 = 14;
    let mut served = Served::of(World::sized(
        testkit::Cast::new(4, 4, 0).unwrap(),
        |_| {},
        &Size { lots: vec![coins(500)], lanes: 32, stake_outputs: 16 },
    ));
    let (script, amount) = (served.world.user_script(), coins(1));
    let address = Address::from_script(&script, bitcoin::Network::Regtest).unwrap();
    let path = format!("quotes/withdrawal?amount={}&address={address}", amount.to_sat());
    let withdraw = |fee_max| BridgeAction::Withdraw { script: script.clone(), amount, fee_max };
    let (mut before, mut steps) = (None, Vec::new());
    for block in 0..24 {
        let fee = Amount::from_sat(served.get(&path).await["fee"].as_u64().unwrap());
        let world = &mut served.world;
        if let Some(old) =
            before.replace(fee).filter(|old| old.to_sat().abs_diff(fee.to_sat()) > 8_000)
        {
            steps.push(block);
            if old < fee {
                let refusal = world.ask(By::User, withdraw(old + old / 4));
                assert_eq!(refusal, Err(BridgeRefusal::FeeOverCap { fee }));
            }
        }
        let id = WithdrawalId(world.ask(By::User, withdraw(coins(1))).unwrap().unwrap());
        assert_eq!(world.state.withdrawals.get(&id).unwrap().fee, fee, "in block {block}");
        if block == BACK_AFTER_BLOCKS {
            let (batch, funding) = (world.batch_of(WithdrawalId(0)), world.operator_coin(0));
            let payout = world.payout(0, batch, funding).unwrap();
            world.send(&payout);
        }
        world.mine(1);
    }
    assert_eq!(steps, [13, BACK_AFTER_BLOCKS + 6], "after 2 hours, and when a Payout is buried");
}

const DEPOSIT_QUOTE: &str = "quotes/deposit?amount=100000000";

#[tokio::test]
async fn one_crossing_that_nobody_serves_shows_in_the_quotes_until_the_next_is_served() {
    let mut served = Served::of(World::sized(
        testkit::Cast::new(4, 4, 0).unwrap(),
        |_| {},
        &Size { lots: vec![coins(500)], lanes: 32, stake_outputs: 16 },
    ));
    served.world.withdraw(coins(1));
    let [deposit] = served.world.deposit([coins(1)]);
    served.world.mine(9);
    let (out, back) = (served.get(QUOTE).await, served.get(DEPOSIT_QUOTE).await);
    assert!(out["operators_paying"] == false && back["operators_signing"] == false);
    assert!(out["expected_blocks"].as_u64() >= Some(9) && back["expected_blocks"] == 14, "{back}");

    served.world.sweep(deposit);
    assert_eq!(served.get(DEPOSIT_QUOTE).await["operators_signing"], false);
    served.world.mine(1);
    assert_eq!(served.get(DEPOSIT_QUOTE).await["operators_signing"], true);
    served.world.withdraw(coins(2));
    served.world.mine(2);
    let (batch, _) = served.world.state.batches.iter().next_back().unwrap();
    let (batch, funding) = (*batch, served.world.operator_coin(0));
    let payout = served.world.payout(0, batch, funding).unwrap();
    served.world.send(&payout);
    served.world.mine(1);
    let quote = served.get(QUOTE).await;
    assert!(quote["operators_paying"] == true && quote["expected_blocks"] == 1);
    assert!(quote["blocks_since_payout"] == 0 && quote["unpaid_blocks"] == 0, "{quote}");
}

#[tokio::test]
async fn a_queue_lengthens_the_expected_wait() {
    let mut served = Served::of(World::with(|settings| settings.batch_max = coins(5)));
    assert_eq!(served.get(QUOTE).await["expected_blocks"], 1);
    served.world.withdraw(coins(20));
    assert_eq!(served.get(QUOTE).await["expected_blocks"], 3);
}

#[tokio::test]
async fn quotes_say_when_quay_has_stopped_following_keelchain() {
    const BLOCK_MS: u64 = 600_000;
    let now_ms = std::time::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64;
    for (blocks_missed, is_following) in [(3, true), (9, false)] {
        let mut served = Served::of(World::new());
        for blocks_ago in (blocks_missed..blocks_missed + 4).rev() {
            served.world.time_ms = now_ms - blocks_ago * BLOCK_MS;
            served.world.mine(1);
            served.catch_up().await;
        }
        assert_eq!(served.get(QUOTE).await["following_keelchain"], is_following);
        assert_eq!(served.get(DEPOSIT_QUOTE).await["following_keelchain"], is_following);
    }
}

#[tokio::test]
async fn and_they_do_while_quays_time_is_an_hour_ahead() {
    const BLOCK_MS: u64 = 600_000;
    let quay_ms = std::time::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64 + 6 * BLOCK_MS;
    let is_following = async |blocks_missed: u64| {
        let mut served = Served::of(World::new());
        for blocks_ago in (blocks_missed..blocks_missed + 4).rev() {
            served.world.time_ms = quay_ms - blocks_ago * BLOCK_MS;
            served.world.mine(1);
            served.catch_up().await;
        }
        served.world.time_ms = quay_ms;
        served.world.land(Vec::new());
        served.get(QUOTE).await["following_keelchain"].clone()
    };
    assert_eq!(is_following(3).await, true, "three missed blocks are no outage");
    assert_eq!(is_following(9).await, false, "the outage is hidden");
}

/// Sequencers whose clocks are right again can't turn Quay's back, so it stands still.
#[tokio::test]
async fn and_while_it_stands_still_a_day_ahead() {
    let block = std::time::Duration::from_secs(600);
    let mut served = Served::of(World::new());
    served.world.time_ms =
        (std::time::UNIX_EPOCH.elapsed().unwrap() + 144 * block).as_millis() as u64;
    for _ in 0..4 {
        served.world.time_ms += block.as_millis() as u64;
        served.world.mine(1);
        served.catch_up().await;
    }
    for (blocks_more, is_following) in [(3, true), (6, false)] {
        tokio::time::pause();
        tokio::time::advance(blocks_more * block).await;
        tokio::time::resume();
        served.world.land(Vec::new());
        assert_eq!(served.get(QUOTE).await["following_keelchain"], is_following);
    }
    served.world.mine(1);
    assert_eq!(served.get(QUOTE).await["following_keelchain"], true);
}
