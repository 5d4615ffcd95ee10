//! A database of version 1, whose requests had no keys, still pays each key once.

use quay_client::wall_clock_ms;
use quay_state::{Action, Amount, Expiry, Nonce, USUAL_LIFETIME};
use serde_json::json;

use super::firm::{Firm, Server, payee, run_sql};

const SCHEMA: &str = include_str!("../../../../crates/roles/wallet-service/src/schema.sql");
const FIRST_NONCE: u64 = 5 << 50;

#[tokio::test(flavor = "multi_thread")]
async fn its_payouts_are_made_once_and_a_database_that_lacks_them_pays_nothing() {
    let firm = Firm::start().await;
    let (key, network, file) = (firm.user.key(), firm.quay.network(), firm.user.file("old.sqlite"));
    let (expiry_s, amount) =
        (Expiry::after(wall_clock_ms(), USUAL_LIFETIME), Amount::from_sat(1_000));
    let order = json!({ "to": payee(0), "amount": 1_000 });
    // Its state in the file, whether that has its request, whether that landed, and how it must end.
    let payouts = [
        ("paid", true, true, "paid"),
        ("pending", true, true, "paid"),
        ("pending", false, true, "unknown"),
        ("pending", false, false, "paid"),
        ("failed", false, false, "failed"),
    ];
    let mut sql = format!(
        "{SCHEMA} INSERT INTO account (network, account, next_nonce) VALUES ('{}', '{}', {});",
        network.id,
        key.id(),
        FIRST_NONCE + 5
    );
    for (nonce, (state, is_signed, has_landed, _)) in (FIRST_NONCE..).zip(payouts) {
        let action = Action::transfer(payee(0).id(), amount);
        let request = key.sign_until(network.id, (Nonce(nonce), expiry_s), network.fee, action);
        let attempt = json!({ "expiry_s": expiry_s, "fee_max": 0, "fails_at_expiry": false });
        let body = json!({
            "payout": {
                "key": format!("k{nonce}"), "order": order, "state": state, "reason": null,
                "created_ms": wall_clock_ms(), "request": is_signed.then(|| request.id()),
                "height": null, "parts": [],
            },
            "origin": "api", "nonce": nonce, "attempt": is_signed.then_some(attempt),
            "is_cancelled": false,
        });
        sql += &format!(
            "INSERT INTO payouts (key, state, body) VALUES ('k{nonce}', '{state}', '{body}');"
        );
        if has_landed {
            assert!(firm.quay.submit(request).await.unwrap().value.is_accepted());
        }
    }
    run_sql(&file, sql).await;

    let server = Server::start(&firm.user, &format!("--database {file}")).await;
    for (nonce, (.., end)) in (FIRST_NONCE..).zip(payouts) {
        let key = format!("k{nonce}");
        server.api.pay(&key, &order).await.unwrap();
        assert_eq!(server.api.payout_when(&key, |it| it["state"] != "pending").await["state"], end);
    }
    assert_eq!(firm.balance_of(payee(0)).await, 4_000);
    assert!(firm.user.fail("serve --listen 127.0.0.1:0").await.contains("lacks 3 of the payouts"));
    Server::start(&firm.user, "--forget-old-keys").await.stop().await;
    Server::start(&firm.user, "").await;
}

/// A database in which a file's row has failed, and after it one call's payout for each of `calls`.
/// Returns it, and the command that runs the file again.
async fn with_a_failed_row(firm: &Firm, calls: &[&str]) -> (String, String) {
    let (network, account, file) =
        (firm.quay.network().id, firm.user.key().id(), firm.user.file("old.sqlite"));
    let body = json!({
        "payout": {
            "key": "a", "order": { "to": payee(0), "amount": 1_000 }, "state": "failed",
            "created_ms": 1, "parts": [],
        },
        "origin": "file", "nonce": FIRST_NONCE, "is_cancelled": false,
    });
    let mut sql = format!(
        "{SCHEMA} INSERT INTO account (network, account) VALUES ('{network}', '{account}');
        INSERT INTO payouts (key, state, body) VALUES ('a', 'failed', '{body}');"
    );
    for key in calls {
        sql += &format!(
            "INSERT INTO payouts (key, state, body) VALUES ('{key}', 'failed',
                json_set('{body}', '$.payout.key', '{key}', '$.origin', 'api'));"
        );
    }
    run_sql(&file, sql).await;
    let rows = firm.write("rows.csv", format!("id,address,coins\na,{},0.00001", payee(0)));
    let command = format!("pay-batch {rows} --database {file}");
    (file, command)
}

#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "the row was not tried again")] // Known issue TE2.
async fn a_files_failed_row_is_tried_again_though_its_database_took_calls() {
    let firm = Firm::start().await;
    let (_, command) = with_a_failed_row(&firm, &["b"]).await;
    firm.user.start(&command).wait().await.unwrap();
    assert!(firm.balance_of(payee(0)).await > 0, "the row was not tried again");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_files_failed_row_is_tried_again_and_its_own_program_can_write_no_more() {
    let firm = Firm::start().await;
    let (file, command) = with_a_failed_row(&firm, &[]).await;
    firm.user.run(&command).await;
    assert_eq!(firm.balance_of(payee(0)).await, 1_000);
    let pool = sqlx::SqlitePool::connect(&format!("sqlite://{file}")).await.unwrap();
    assert!(sqlx::query("SELECT next_nonce FROM account").fetch_one(&pool).await.is_err());
}
