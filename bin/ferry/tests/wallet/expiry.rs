//! Requests that a wallet's file still holds once they can't land.

use quay_state::{Action, Amount, Digest, Nonce, Request};
use serde_json::{Value, json};

use crate::wallet::{
    units,
    user::{Town, User, soon},
};

/// Leaves `request` unanswered in the wallet's file as it was written before requests had an expiry,
/// by a command that had `--again` once.
fn leave_with_no_expiry(user: &User, request: &Request) {
    let (terms, salt) = ((request.account, request.nonce, request.fee, &request.action), 7u32);
    let mut saved = json!(request);
    saved.as_object_mut().unwrap().remove("expiry_s");
    saved["salt"] = salt.into();
    user.edit_memory(|memory: &mut Value| {
        memory["pending"] = saved;
        let id = Digest::of("quay/request", &(terms, salt));
        memory["asked"] = json!([[id, { "again": 1, "is_all": false }]]);
    });
}

#[tokio::test(flavor = "multi_thread")]
async fn a_saved_payment_with_no_expiry_is_made_once_whether_or_not_it_had_landed() {
    let town = Town::start().await;
    let (alice, bob) = (town.funded_user("alice").await, town.user("bob").await);
    alice.run("deposit 2").await;
    let quay = wallet::Bridge::new(town.bridge.public.clone()).unwrap().quay;
    let pay = |nonce, units| {
        let (network, action) = (quay.network(), Action::transfer(bob.key().id(), units));
        alice.key().sign_until(network.id, (Nonce(nonce), soon()), network.fee, action)
    };

    leave_with_no_expiry(&alice, &pay(1, Amount::ONE_BTC / 10));
    alice.run(&format!("send 0.1 {} --again", bob.account())).await;
    assert_eq!(units(&bob.run("balance").await["quay"]), 10_000_000);

    let landed = pay(2, Amount::ONE_BTC / 5);
    quay.submit(landed.clone()).await.unwrap();
    leave_with_no_expiry(&alice, &landed);
    for _ in 0..2 {
        let ran = alice.attempt(&format!("send 0.2 {} --again", bob.account()), "").await;
        assert!(
            ran.as_ref().is_err_and(|it| it.to_string().contains("may have landed")),
            "{ran:?}"
        );
    }
    assert_eq!(units(&bob.run("balance").await["quay"]), 30_000_000);
}
