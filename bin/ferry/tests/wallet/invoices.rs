//! Asking to be paid, paying a link on either ledger, and proving to a stranger what became of it.

use bitcoin::Amount;
use harness::bridge::{OPERATOR, SEQUENCER};
use quay_state::{Action, InvoiceRefusal, TaggedAddress};
use serde_json::{Value, json};
use wallet::PaymentLink;

use super::{
    units,
    user::{Town, User},
};
use crate::verdicts::{answer, verdict};

async fn link_of(payee: &User, terms: &str) -> String {
    payee.run(&format!("request {terms}")).await["link"].as_str().unwrap().into()
}

/// Someone with the network file, and no wallet.
async fn stranger(town: &Town) -> User {
    let stranger = town.user("stranger").await;
    std::fs::remove_file(stranger.file("stranger")).unwrap();
    stranger
}

#[tokio::test(flavor = "multi_thread")]
async fn an_invoice_is_paid_once_on_quay_and_a_stranger_checks_each_ending() {
    let town = Town::start().await;
    let (alice, shop) = (town.funded_user("alice").await, town.user("shop").await);
    let (rival, stranger) = (town.funded_user("rival").await, stranger(&town).await);
    let brief = link_of(&shop, "0.1 --expires-in 1s").await;
    alice.run("deposit 2").await;
    let link = link_of(&shop, "0.25 --label Café&Co --message <b>7</b>").await;
    let [paid, expired, closed] = ["paid", "expired", "closed"].map(|name| shop.file(name));
    assert!(
        stranger.fail(&format!("invoice prove {link} {paid}")).await.contains("nothing to prove")
    );
    assert!(alice.fail(&format!("pay 0.2 {link}")).await.contains("asks for 0.25 coins"));
    assert!(alice.fail(&format!("withdraw {link}")).await.contains("on Quay itself"));

    let first = alice.run(&format!("pay {link}")).await;
    let copy = town.restore("copy", &alice).await;
    for command in ["", " --on keelchain", " --again", " --id 7"] {
        let repeat = copy.run(&format!("pay {link}{command}")).await;
        assert_eq!((&repeat["request"], &repeat["resumed"]), (&first["request"], &json!(true)));
    }
    assert!(rival.fail(&format!("pay {link}")).await.contains("was paid on Quay"));
    assert!(rival.fail(&format!("pay {brief} --on keelchain")).await.contains("expired"));
    let balance = shop.run("balance").await;
    assert_eq!([&balance["quay"], &balance["keelchain"]].map(units), [25_000_000, 0]);

    let unwanted = link_of(&shop, "0.3 --quay-only").await;
    assert!(alice.fail(&format!("invoice close {unwanted}")).await.contains("only its payee"));
    assert!(shop.fail(&format!("invoice close {link}")).await.contains("too late"));
    shop.run(&format!("invoice close {unwanted}")).await;
    assert!(alice.fail(&format!("pay {unwanted}")).await.contains("closed by its payee"));
    let listed = shop.run("invoice list").await["invoices"].take();
    assert_eq!([0, 1, 2].map(|nth| &listed[nth]["state"]), ["closed", "paid", "expired"]);
    assert_eq!([&listed[1]["label"], &listed[1]["payer"]], ["Café&Co", alice.account()]);

    let endings =
        [(&link, &paid, "paid"), (&brief, &expired, "expired"), (&unwanted, &closed, "closed")];
    for (link, file, state) in endings {
        stranger.run(&format!("invoice prove {link} {file}")).await;
        assert_eq!(stranger.run(&format!("invoice check {file} {link}")).await["state"], state);
    }
    assert!(
        stranger.fail(&format!("invoice check {paid} {brief}")).await.contains("another invoice")
    );
    let read = |file: &str| serde_json::from_slice::<Value>(&std::fs::read(file).unwrap()).unwrap();
    let forgeries = [
        (&paid, "/read/values/0/value", Value::Null),
        (&paid, "/invoice", listed[2]["invoice"].clone()),
        (&expired, "/invoice", listed[1]["invoice"].clone()),
        (&expired, "/read/head/header/time_ms", json!(1u64 << 41)),
    ];
    let forged = shop.file("forged");
    for (file, field, value) in forgeries {
        let mut proof = read(file);
        *proof.pointer_mut(field).unwrap() = value;
        std::fs::write(&forged, proof.to_string()).unwrap();
        assert!(stranger.fail(&format!("invoice check {forged}")).await.contains("is false"));
    }

    for role in [SEQUENCER, OPERATOR] {
        town.bridge.cluster.kill(&town.bridge.cluster.nodes_of(role));
    }
    std::fs::write(&forged, format!("\u{feff}{}\r\n", read(&paid))).unwrap();
    assert!(stranger.fail(&format!("invoice check {forged}")).await.contains("--offline"));
    let checked = stranger.run(&format!("invoice check {forged} --offline")).await;
    assert_eq!([&checked["state"], &checked["request"]], [&json!("paid"), &first["request"]]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_link_that_is_paid_on_keelchain_is_not_paid_again_on_either_ledger() {
    let town = Town::start().await;
    let (alice, shop) = (town.funded_user("alice").await, town.user("shop").await);
    let (link, quay_only) = (link_of(&shop, "0.5").await, link_of(&shop, "0.5 --quay-only").await);
    assert!(alice.fail(&format!("pay {quay_only} --on keelchain")).await.contains("only on Quay"));
    let txid = alice.run(&format!("pay {link}")).await["txid"].take();
    shop.until("balance", |balance| units(&balance["keelchain"]) == 50_000_000).await;

    alice.run("deposit 2").await;
    let code = link.parse::<PaymentLink>().unwrap().invoice().unwrap();
    for again in [format!("pay {link}"), format!("pay {code}"), format!("send 0.5 {code}")] {
        assert!(alice.fail(&again).await.contains(txid.as_str().unwrap()));
    }
    assert_eq!(alice.run("invoice list").await["invoices"][0]["txid"], txid);

    // Keelchain stops listing the coin once it is spent, and the shop has not looked before that.
    shop.run(&format!("pay all {}", alice.keelchain_address())).await;
    town.bridge.controls.mine(1).await.unwrap();
    let listed = shop.run("invoice list").await["invoices"].take();
    assert_eq!(
        [0, 1].map(|nth| &listed[nth]["keelchain"]["amount"]),
        [&Value::Null, &json!(50_000_000)]
    );

    let account = shop.account().parse().unwrap();
    let tagged = TaggedAddress { account, tag: 7 };
    assert!(alice.fail(&format!("send 0.1 {tagged} --memo hello")).await.contains("no --memo"));
    alice.run(&format!("send 0.1 {tagged} --id tagged")).await;
    let copy = town.restore("copy", &alice).await;
    let same = copy.run(&format!("send 0.1 {account} --memo tag:7 --id tagged")).await;
    assert_eq!(same["resumed"], true, "the key's row has the payee and the memo");
    assert_eq!(units(&shop.run("balance").await["quay"]), 10_000_000);
}

#[tokio::test(flavor = "multi_thread")]
async fn of_many_payments_that_race_for_an_invoice_quay_takes_one() {
    let town = Town::start().await;
    let (alice, shop) = (town.funded_user("alice").await, town.user("shop").await);
    alice.run("deposit 2").await;
    let bridge = wallet::Bridge::new(town.bridge.public.clone()).unwrap();
    let (quay, amount) = (&bridge.quay, Amount::from_sat(1_000));
    let (payer, hour) = (quay.signer(alice.key()), std::time::Duration::from_hours(1));
    let invoices = [(); 20].map(|()| bridge.new_invoice(shop.key().id(), amount, hour).unwrap());
    let pay = |invoice: &quay_state::Invoice| {
        answer(quay, payer.sign(invoice.fee(quay.network().fee), invoice.payment()))
    };
    let tries = invoices.iter().flat_map(|invoice| [(); 8].map(|()| pay(invoice)));
    let mut accepted = 0;
    for answer in futures::future::join_all(tries).await {
        match answer {
            Ok(_) => accepted += 1,
            Err(why) => assert_eq!(why, InvoiceRefusal::AlreadyPaid.into()),
        }
    }
    assert_eq!((accepted, units(&shop.run("balance").await["quay"])), (20, 20_000));

    let open = bridge.new_invoice(shop.key().id(), amount, hour).unwrap();
    let short =
        Action::Transfer { to: shop.key().id(), amount: amount / 2, memo: open.to_string() };
    let refusal = verdict(quay, payer.sign(open.fee(quay.network().fee), short)).await.unwrap_err();
    assert!(refusal.to_string().contains("for exactly 0.00001 coins"), "{refusal}");
}
