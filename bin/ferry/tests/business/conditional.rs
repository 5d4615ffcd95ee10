//! Locks and requests that pay many, as a service's account meets them.

use harness::bridge::Wallets;
use quay_state::{Amount, Expiry, LockTerms, Payment, PaymentKey, Secret, Timeout};
use serde_json::json;

use super::firm::{FUNDS, Firm, Server, until};

const SECRET: Secret = Secret([8; 32]);

#[tokio::test(flavor = "multi_thread")]
async fn the_feed_proves_what_strangers_pay_by_a_lock_and_among_many() {
    let firm = Firm::start().await;
    let server = Server::start(&firm.user, "").await;
    let (stranger, to) = (firm.quay.signer(Wallets::key(0)), firm.user.key().id());
    let key = |name| PaymentKey::named(stranger.id(), name);
    let payment = |to, units| Payment { to, amount: Amount::from_sat(units), memo: "many".into() };
    let payments = vec![payment(to, 5), payment(stranger.id(), 6), payment(to, 5)];
    assert!(
        firm.quay.pay_many(&stranger, key("many"), payments).await.unwrap().value.is_accepted()
    );
    let timeout =
        Timeout::TimeS(Expiry::after(quay_client::wall_clock_ms(), quay_state::MAX_LIFETIME));
    let terms = LockTerms {
        to,
        amount: Amount::from_sat(7),
        hash: SECRET.hash(),
        timeout,
        memo: "one".into(),
    };
    let (lock, answer) = firm.quay.lock(&stranger, key("lock"), terms).await;
    assert!(answer.unwrap().value.is_accepted());
    until(async || firm.quay.unlock(lock, SECRET).await.ok()).await;
    let feed = server.api.feed_of(4).await;
    let shown =
        feed[1..].iter().map(|entry| json!([entry["change"], entry["memo"], entry["proven"]]));
    assert_eq!(
        json!(Vec::from_iter(shown)),
        json!([[5, "many", true], [5, "many", true], [7, "one", true]])
    );
    assert_eq!(feed[3]["balance"], FUNDS + 17);
}
