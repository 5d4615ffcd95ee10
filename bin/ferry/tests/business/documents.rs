//! Statements and proofs of reserves, as a stranger checks them.

use indexer::history::date_of;
use serde_json::{Value, json};

use super::firm::{ADDRESS, FUNDS, Firm, key_of, payee};
use crate::wallet::user::User;

/// Checks that `verify` refuses `document` with any one of these changes.
async fn refuses(firm: &Firm, auditor: &User, document: &Value, changes: &[(&str, Value)]) {
    for (pointer, value) in changes {
        let mut forged = document.clone();
        *forged.pointer_mut(pointer).unwrap() = value.clone();
        let refusal = auditor.fail(&format!("verify {}", firm.write("forged.json", forged))).await;
        assert!(refusal.contains("is not verified"), "{pointer}: {refusal}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_statement_has_the_balances_at_both_dates_and_cannot_be_altered() {
    let firm = Firm::start().await;
    let (user, auditor) = (&firm.user, firm.town.user("auditor").await);
    firm.receive(700, "=cmd()").await;
    user.run(&format!("withdraw 0.25 {ADDRESS}")).await;
    let closing = firm.balance().await;
    user.run(&format!("send 0.5 {}", payee(0))).await;

    let all = user.run("statement").await;
    assert_eq!(
        (&all["opening_balance"], &all["closing_balance"]),
        (&json!(0), &json!(firm.balance().await))
    );
    let [from, to] = [1, 3].map(|nth| date_of(all["entries"][nth]["time_ms"].as_u64().unwrap()));
    let part = user.run(&format!("statement --from {from} --to {to}")).await;
    let figures =
        ["opening_balance", "credits", "debits", "closing_balance"].map(|it| part[it].clone());
    assert_eq!(figures, [FUNDS, 700, FUNDS + 700 - closing, closing]);
    let verified = auditor.run(&format!("verify {}", firm.write("part.json", &part))).await;
    assert_eq!((&verified["closing_balance"], &verified["entries"]), (&json!(closing), &json!(2)));
    let changes = [
        ("/opening_balance", json!(FUNDS + 1)),
        ("/closing_balance", json!(FUNDS)),
        ("/after/balance", json!(FUNDS)),
        ("/entries/0/memo", json!("a gift")),
        ("/entries", json!([part["entries"][0]])),
        ("/to_ms", json!(u32::MAX as u64 * 1_000)),
        ("/account", json!(payee(0))),
    ];
    refuses(&firm, &auditor, &part, &changes).await;
    assert!(user.fail("statement --from 2100-01-01").await.contains("has not begun"));
}

#[tokio::test(flavor = "multi_thread")]
async fn reserves_are_proven_only_by_enough_of_the_accounts_owners() {
    let firm = Firm::start().await;
    let (user, auditor) = (&firm.user, firm.town.user("auditor").await);
    let file = user.file("reserves.json");
    user.run(&format!("reserves {file} --challenge audit-1")).await;
    let found = auditor.run(&format!("verify {file}")).await;
    assert_eq!((&found["balance"], &found["challenge"]), (&json!(FUNDS), &json!("audit-1")));
    assert!(found["outputs_still_held"].as_u64() > Some(0));
    let proof: Value = serde_json::from_slice(&std::fs::read(&file).unwrap()).unwrap();
    let changes = [
        ("/challenge", json!("audit-2")),
        ("/account", json!(payee(0))),
        ("/vault", json!([])),
        ("/signatures", json!([])),
        ("/rows/values/0/value", json!("ffffffff0f00")),
        ("/rows/head/header/time_ms", json!(1)),
    ];
    refuses(&firm, &auditor, &proof, &changes).await;
    assert!(auditor.fail(&format!("reserves {file} --cosign")).await.contains("not one of"));

    let partner = firm.town.user("partner").await;
    let [own, other] = [user, &partner].map(key_of);
    user.run(&format!("policy set --threshold 2 --owner {own} --owner {other}")).await;
    let file = user.file("joint.json");
    user.run(&format!("reserves {file} --challenge audit-2")).await;
    assert!(auditor.fail(&format!("verify {file}")).await.contains("and 1 signed"));
    partner.run(&format!("reserves {file} --cosign")).await;
    assert_eq!(auditor.run(&format!("verify {file}")).await["balance"], firm.balance().await);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_replaced_key_cannot_answer_a_new_challenge_over_an_old_block() {
    let firm = Firm::start().await;
    let (user, file) = (&firm.user, firm.user.file("reserves.json"));
    user.run(&format!("reserves {file} --challenge audit-1")).await;
    user.run(&format!("rotate {}", key_of(&firm.town.key_for("heir", user).await))).await;
    firm.write(
        "reserves.json",
        std::fs::read_to_string(&file).unwrap().replace("audit-1", "audit-2"),
    );
    user.run(&format!("reserves {file} --cosign")).await;
    assert!(user.fail(&format!("verify {file}")).await.contains("since been replaced"));
}
