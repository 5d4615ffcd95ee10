//! A database of version 1, whose requests had no keys, still pays each key once.

use quay_client::wall_clock_ms;
use quay_state::{Action, Amount, Expiry, Nonce, PaymentKey, USUAL_LIFETIME};
use serde_json::json;

use super::firm::{Firm, Server, payee, run_sql};

const SCHEMA: &str = include_str!("../../../../crates/roles/wallet-service/src/schema.sql");
const SCHEMA_2: &str = include_str!("../../../../crates/roles/wallet-service/src/schema_2.sql");
const FIRST_NONCE: u64 = 5 << 50;

/// Spends one of version 1's nonces on 1,000 units for the payee. Quay no longer takes such a payout
/// with no key, so this one has a key that no test sends.
async fn spend(firm: &Firm, nonce: u64) {
    let (key, network) = (firm.user.key(), firm.quay.network());
    let action = Action::transfer(payee(0).id(), Amount::from_sat(1_000))
        .under(PaymentKey::named(key.id(), &format!("nonce {nonce}")));
    let slot = (Nonce(nonce), Expiry::after(wall_clock_ms(), USUAL_LIFETIME));
    let request = key.sign_until(network.id, slot, network.fee * 2, action);
    assert!(firm.quay.submit(request).await.unwrap().value.is_accepted());
}

/// Writes a database with one payout, `a`, and then runs the statements in `more`. Returns its path.
async fn with_one_payout(firm: &Firm, (origin, state): (&str, &str), more: &str) -> String {
    let (network, account, file) =
        (firm.quay.network().id, firm.user.key().id(), firm.user.file("old.sqlite"));
    let body = json!({
        "payout": {
            "key": "a", "order": { "to": payee(0), "amount": 1_000 }, "state": state,
            "created_ms": 1, "parts": [],
        },
        "origin": origin, "nonce": FIRST_NONCE, "is_cancelled": false,
    });
    let next_nonce = FIRST_NONCE + 1;
    let sql = format!(
        "{SCHEMA} INSERT INTO account (network, account, next_nonce)
            VALUES ('{network}', '{account}', {next_nonce});
        INSERT INTO payouts (key, state, body) VALUES ('a', '{state}', '{body}'); {more}"
    );
    run_sql(&file, sql).await;
    file
}

#[tokio::test(flavor = "multi_thread")]
async fn a_standby_that_version_2_found_whole_refuses_if_the_old_service_has_paid_since() {
    let firm = Firm::start().await;
    spend(&firm, FIRST_NONCE).await;
    let found_whole = format!("{SCHEMA_2} UPDATE account SET unkeyed_end = NULL");
    let file = with_one_payout(&firm, ("api", "paid"), &found_whole).await;
    let (rows, copy) = (rows_of_a(&firm), firm.user.file("copy.sqlite"));
    std::fs::copy(&file, &copy).unwrap();
    firm.user.run(&format!("pay-batch {rows} --database {copy}")).await;

    spend(&firm, FIRST_NONCE + 1).await;
    let refusal = firm.user.fail(&format!("pay-batch {rows} --database {file}")).await;
    assert!(refusal.contains("lacks 1 of the payouts"), "{refusal}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_payout_that_had_failed_is_not_paid_by_an_older_backup() {
    let firm = Firm::start().await;
    let file = with_one_payout(&firm, ("api", "failed"), "").await;
    let order = json!({ "to": payee(0), "amount": 1_000 });
    let server = Server::start(&firm.user, &format!("--database {file}")).await;
    assert_eq!(server.api.get("/v1/payouts/a").await["state"], "failed");
    server.api.pay("a, again", &order).await.unwrap();
    server.api.payout_when("a, again", |it| it["state"] == "paid").await;
    assert_eq!(server.api.get("/v1/payouts/a").await["state"], "failed");
    drop(server);

    let restored = Server::start(&firm.user, "").await;
    restored.api.pay("a", &order).await.unwrap();
    let ended = restored.api.payout_when("a", |payout| payout["state"] != "pending").await;
    assert_eq!((&ended["state"], firm.balance_of(payee(0)).await), (&json!("failed"), 1_000));
}

#[tokio::test(flavor = "multi_thread")]
async fn the_rest_of_a_file_that_it_left_unfinished_is_in_the_totals() {
    let firm = Firm::start().await;
    let file = with_one_payout(&firm, ("file", "pending"), "").await;
    let command = format!("pay-batch {} --database {file}", rows_of_a(&firm));
    let said = firm.user.run_unagreed(&command).await;
    assert_eq!(firm.balance_of(payee(0)).await, 0, "{said}");
    let plan = firm.user.run(&command).await["plan"].take();
    assert_eq!(plan["transfers"], json!({ "rows": 1, "amount": 1_000 }));
    assert_eq!(firm.balance_of(payee(0)).await, 1_000);
}

fn rows_of_a(firm: &Firm) -> String {
    firm.write("rows.csv", format!("id,address,coins\na,{},0.00001", payee(0)))
}

#[tokio::test(flavor = "multi_thread")]
async fn its_payouts_are_made_once_and_a_database_that_lacks_them_pays_nothing() {
    let firm = Firm::start().await;
    let (key, network, file) = (firm.user.key(), firm.quay.network(), firm.user.file("old.sqlite"));
    let (expiry_s, amount) =
        (Expiry::after(wall_clock_ms(), USUAL_LIFETIME), Amount::from_sat(1_000));
    let order = json!({ "to": payee(0), "amount": 1_000 });
    // Its state in the file, whether that has its request, whether its nonce is spent, and how it must
    // end. `passage::payouts` has a pending one whose own request had landed.
    let payouts = [
        ("paid", true, true, "paid"),
        ("pending", true, true, "unknown"),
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
            spend(&firm, nonce).await;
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
    let copy_as_call = |key| {
        format!(
            "INSERT INTO payouts (key, state, body) SELECT '{key}', 'failed',
                json_set(body, '$.payout.key', '{key}', '$.origin', 'api') FROM payouts WHERE key = 'a';"
        )
    };
    let calls = String::from_iter(calls.iter().map(copy_as_call));
    let file = with_one_payout(firm, ("file", "failed"), &calls).await;
    let command = format!("pay-batch {} --database {file}", rows_of_a(firm));
    (file, command)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_files_failed_row_stays_failed_if_a_call_may_have_been_told_so() {
    let firm = Firm::start().await;
    let (_, command) = with_a_failed_row(&firm, &["b"]).await;
    assert!(firm.user.fail(&command).await.contains("1 failed"));
    assert_eq!(firm.balance_of(payee(0)).await, 0);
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
