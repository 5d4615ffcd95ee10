//! `ferry wallet pay-batch`.

use axum::http::StatusCode;
use futures::future::join_all;
use quay_client::wire::{Call, Code, Lookup, Problem, Submit, SubmitNews, decode_call, frames};
use quay_state::{Amount, Rejection};
use serde_json::{Value, json};
use tokio::sync::mpsc::unbounded_channel;

use super::firm::{ADDRESS, FUNDS, Firm, Server, key_of, payee, until};
use super::liar::{Answer, gate, liar};

/// The amounts that have left the firm, less their fees, smallest first.
async fn paid(firm: &Firm) -> Vec<i64> {
    let statement = firm.user.run("statement").await;
    let amount = |it: &Value| -it["change"].as_i64().unwrap() - it["fee"].as_i64().unwrap();
    let mut amounts = Vec::from_iter(statement["entries"].as_array().unwrap().iter().map(amount));
    amounts.retain(|it| *it > 0);
    amounts.sort_unstable();
    amounts
}

#[tokio::test(flavor = "multi_thread")]
async fn killed_again_and_again_and_then_run_four_times_at_once_it_pays_each_row_once() {
    let firm = Firm::start().await;
    let to = |nth: i64| if nth % 2 == 0 { ADDRESS.to_owned() } else { payee(0).to_string() };
    let command = |count| {
        let rows = (0..count).map(|nth| format!("r{nth},{},{}E-08\n", to(nth), 20_000 + nth));
        let text = format!("id,address,coins\n{}", String::from_iter(rows));
        // The quote follows the traffic, and a killed run's rows keep their caps.
        format!("pay-batch --max-fee 0.001 {}", firm.write("rows.csv", text))
    };
    for count in [100, 200, 300] {
        let (before, mut run) = (firm.balance().await, firm.user.start(&command(count)));
        until(async || (firm.balance().await < before).then_some(())).await;
        run.kill().await.unwrap();
    }
    let command = command(400);
    join_all([(); 4].map(|()| firm.user.run(&command))).await;
    assert_eq!(paid(&firm).await, Vec::from_iter(20_000..20_400));
}

#[tokio::test(flavor = "multi_thread")]
async fn killed_once_a_row_has_landed_and_before_it_has_heard_so_it_pays_that_row_once() {
    let firm = Firm::start().await;
    let honest = &firm.town.bridge.public.quay_urls;
    let withhold = |path: &str, _: &[u8], answer: &mut Answer| {
        if [Submit::PATH, Lookup::PATH].contains(&path) {
            *answer = (StatusCode::BAD_GATEWAY, <_>::default());
        }
    };
    for row in [format!("w,{ADDRESS},0.01"), format!("t,{},0.02", payee(0))] {
        let file = firm.write("rows.csv", format!("id,address,coins\n{row}"));
        let (command, before) = (format!("pay-batch {file}"), firm.balance().await);
        firm.edit_network_file(|it| {
            it.quay_urls = honest.iter().map(|url| liar(url.clone(), withhold)).collect()
        });
        let mut run = firm.user.start(&command);
        until(async || (firm.balance().await < before).then_some(())).await;
        assert_eq!(run.try_wait().unwrap(), None);
        run.kill().await.unwrap();
        firm.edit_network_file(|it| it.quay_urls.clone_from(honest));
        assert_eq!(firm.user.run(&command).await["plan"]["seen_before"], 1);
    }
    assert_eq!(paid(&firm).await, [1_000_000, 2_000_000]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_file_that_is_saved_again_pays_nothing_again_and_a_doubtful_one_pays_nothing() {
    let firm = Firm::start().await;
    let (user, shop) = (&firm.user, payee(0));
    let batch = |name, rows: String| {
        format!("pay-batch {}", firm.write(name, format!("id,address,coins\n{rows}")))
    };
    let first = batch("june.csv", format!("00101,{ADDRESS},0.01\n@SUM(A1),{shop},0.02\n"));
    let shown = user.run_unagreed(&first).await;
    assert!(shown.contains("Transfers    1, for 0.02 coins\nWithdrawals  1, for 0.01"), "{shown}");
    let capped = user.fail(&format!("{first} --max-fee 0.00000001")).await;
    assert!(capped.contains("line 2: it costs"), "{capped}");
    assert_eq!(firm.balance().await, FUNDS);
    assert_eq!(
        user.run(&first).await["plan"]["transfers"],
        json!({ "rows": 1, "amount": 2_000_000 })
    );
    let results = std::fs::read_to_string(user.file("june.results.csv")).unwrap();
    assert!(results.contains(&format!("\n3,'@SUM(A1),{shop},0.02,paid,")), "{results}");

    let saved_again =
        batch("june-1.csv", format!("101,{ADDRESS},1E-02\r\n@SUM(A1),{shop},0.020\r\n"));
    assert_eq!(user.run(&saved_again).await["plan"]["seen_before"], 2);
    let repeat = format!("new,{shop},0.02");
    for (rows, cause) in [
        (format!("x,{shop},0.1\n101,{ADDRESS},0.5"), "line 3: its id belongs to another payout"),
        (format!("x,{shop},0.1\ny,{shop}q,0.1"), "line 3: that Quay account is mistyped"),
        (format!("x,{ADDRESS},0.00000001"), "line 2: a withdrawal must be for"),
        (format!("x,{shop},0.1\ny,{shop},2"), "the balance is too low"),
        (format!("=2+2,{shop},0.1"), "line 2: a spreadsheet may have rewritten the id"),
        (repeat.clone(), "add --again"),
    ] {
        let refusal = user.fail(&batch("bad.csv", rows)).await;
        assert!(refusal.contains(cause), "{refusal}");
    }
    assert_eq!(paid(&firm).await, [1_000_000, 2_000_000]);
    user.run(&format!("{} --again", batch("july.csv", repeat))).await;
    assert_eq!(paid(&firm).await, [1_000_000, 2_000_000, 2_000_000]);
}

#[tokio::test(flavor = "multi_thread")]
async fn an_id_with_leading_zeros_is_one_key_in_a_file_and_in_a_call() {
    let firm = Firm::start().await;
    let (server, shop) = (Server::start(&firm.user, "").await, payee(0));
    let call = async |key, amount| {
        server.api.pay(key, &json!({ "to": shop, "amount": amount })).await.unwrap();
        server.api.payout_when(key, |it| it["state"] == "paid").await["key"].take()
    };
    assert_eq!(call("00101", 1_000_000).await, "00101");
    let rows = format!("id,address,coins\n101,{shop},0.01\n00102,{shop},0.02");
    firm.user.run(&format!("pay-batch --again {}", firm.write("rows.csv", rows))).await;
    assert_eq!(call("00102", 2_000_000).await, "00102");
    assert_eq!(paid(&firm).await, [1_000_000, 2_000_000]);
    let rest = server.api.get("/v1/payouts?state=paid&after=00101").await;
    assert_eq!(rest["payouts"][0]["key"], "00102");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_database_whose_last_payout_failed_notices_that_another_has_paid() {
    let firm = Firm::start().await;
    let mut server = Server::start(&firm.user, "").await;
    server.api.pay("too much", &json!({ "to": payee(0), "amount": FUNDS })).await.unwrap();
    server.api.payout_when("too much", |payout| payout["state"] == "held").await;
    server.api.post("/v1/payouts/too much/cancel", json!({})).await;
    server.api.payout_when("too much", |it| it["state"] == "failed").await;
    server.process.kill().await.unwrap();

    let batch = |name, id, coins| {
        let rows = format!("id,address,coins\n{id},{},{coins}", payee(0));
        format!("pay-batch {}", firm.write(name, rows))
    };
    let (first, second) = (batch("1", "a", "0.01"), batch("2", "b", "0.02"));
    let elsewhere = |it| format!("{it} --database {}", firm.user.file("other.sqlite"));
    firm.user.run(&elsewhere(&first)).await;
    assert!(firm.user.fail(&batch("3", "a", "0.03")).await.contains("belongs to another payout"));
    assert_eq!(firm.user.run(&first).await["plan"]["seen_before"], 1);
    firm.user.run(&second).await;
    assert_eq!(firm.user.run(&elsewhere(&second)).await["rows"], json!({ "paid": 1 }));
    assert_eq!(paid(&firm).await, [1_000_000, 2_000_000]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_call_repeats_a_row_of_a_file_and_its_failure_is_final() {
    let firm = Firm::start().await;
    let hot = firm.town.key_for("hot", &firm.user).await;
    let keys = format!("--owner {} --hot-key {}", key_of(&firm.user), key_of(&hot));
    firm.user.run(&format!("policy set --threshold 1 {keys} --daily-limit 0.015")).await;
    let rows = format!("id,address,coins\nw,{ADDRESS},0.01\nt,{},0.02", payee(0));
    let database = format!("--database {}", firm.user.file("firm.sqlite"));
    let command = format!("pay-batch {} {database}", firm.write("rows.csv", rows));
    hot.fail(&command).await;
    let server = Server::start(&hot, &database).await;
    for _ in 0..2 {
        let again = server.api.pay("w", &json!({ "to": ADDRESS, "amount": 1_000_000 })).await;
        assert_eq!(again.unwrap()["key"], "w");
    }
    server.api.pay("t", &json!({ "to": payee(0), "amount": 2_000_000 })).await.unwrap();
    server.api.payout_when("t", |payout| payout["state"] == "held").await;
    assert!(firm.user.fail(&command).await.contains("1 held"));
    server.api.post("/v1/payouts/t/cancel", json!({})).await;
    server.api.payout_when("t", |it| it["state"] == "failed").await;
    assert!(firm.user.fail(&command).await.contains("1 failed"));
    assert_eq!(paid(&firm).await, [1_000_000]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_run_ends_once_its_key_is_replaced() {
    let firm = Firm::start().await;
    let (heir, (tried, mut tries)) =
        (firm.town.key_for("heir", &firm.user).await, unbounded_channel());
    let honest = &firm.town.bridge.public.quay_urls;
    let hold_up = move |path: &str| path == Submit::PATH && tried.send(()).is_ok();
    firm.edit_network_file(|it| {
        it.quay_urls = honest.iter().map(|url| gate(url.clone(), hold_up.clone())).collect()
    });
    let file = firm.write("rows.csv", format!("id,address,coins\na,{},0.01", payee(0)));
    let rotate = async {
        tries.recv().await;
        firm.edit_network_file(|it| it.quay_urls.clone_from(honest));
        firm.user.run(&format!("rotate {}", key_of(&heir))).await
    };
    let command = format!("pay-batch {file}");
    let (error, _) = tokio::join!(firm.user.fail(&command), rotate);
    assert!(error.contains("rotated out") && error.contains("1 pending"), "{error}");
}

#[tokio::test(flavor = "multi_thread")]
async fn the_rest_of_an_interrupted_file_is_shown_and_asked_about() {
    let (firm, (tried, mut tries)) = (Firm::start().await, unbounded_channel());
    let honest = &firm.town.bridge.public.quay_urls;
    let hold_up = move |path: &str| path == Submit::PATH && (tried.send(()), true).1;
    let rows = format!("id,address,coins\na,{},0.01", payee(0));
    firm.user.run(&format!("pay-batch {}", firm.write("first.csv", &rows))).await;
    firm.edit_network_file(|it| {
        it.quay_urls = honest.iter().map(|url| gate(url.clone(), hold_up.clone())).collect()
    });
    let rows = format!("{rows}\nb,{},0.02\nc,{ADDRESS},0.03", payee(0));
    let command = format!("pay-batch {}", firm.write("rows.csv", rows));
    let mut run = firm.user.start(&command);
    tries.recv().await;
    run.kill().await.unwrap();
    firm.edit_network_file(|it| it.quay_urls.clone_from(honest));

    let plan = firm.user.run(&format!("{command} --dry-run")).await;
    assert_eq!(plan["transfers"], json!({ "rows": 1, "amount": 2_000_000 }));
    assert_eq!(plan["withdrawals"], json!({ "rows": 1, "amount": 3_000_000 }));
    assert_eq!((&plan["seen_before"], &plan["repeats"]), (&json!(1), &json!([])));
    firm.user.run_unagreed(&command).await;
    assert_eq!(paid(&firm).await, [1_000_000]);
    firm.user.run(&command).await;
    assert_eq!(paid(&firm).await, [1_000_000, 2_000_000, 3_000_000]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_row_that_failed_is_paid_once_when_the_file_is_run_again() {
    let firm = Firm::start().await;
    let hot = firm.town.key_for("hot", &firm.user).await;
    let keys = format!("--owner {} --hot-key {}", key_of(&firm.user), key_of(&hot));
    firm.user.run(&format!("policy set --threshold 1 {keys} --daily-limit 0.015")).await;
    let rows = format!("id,address,coins\na,{0},0.01\nb,{0},0.02", payee(0));
    let (file, database) = (firm.write("rows.csv", rows), firm.user.file("firm.sqlite"));
    let command = format!("pay-batch {file} --database {database}");
    let summary = hot.fail(&command).await;
    assert!(summary.contains("1 paid, 1 stopped"), "{summary}");
    for seen_before in [1, 2] {
        assert_eq!(firm.user.run(&command).await["plan"]["seen_before"], seen_before);
    }
    assert_eq!(paid(&firm).await, [1_000_000, 2_000_000]);
}

#[tokio::test(flavor = "multi_thread")]
async fn nodes_that_land_a_request_and_then_deny_and_forget_it_cannot_get_a_row_paid_twice() {
    let firm = Firm::start().await;
    let deny = |path: &str, body: &[u8], answer: &mut Answer| {
        if path == Submit::PATH {
            let count = decode_call::<Submit>(body).unwrap().requests.len();
            let denial = |nth| (nth, Rejection::FeeUnpayable { balance: Amount::ZERO });
            *answer =
                (StatusCode::OK, frames(&[SubmitNews::Rejected((0..count).map(denial).collect())]));
        } else if path == Lookup::PATH {
            let pruned = json!(Problem::new(Code::NotFound, "pruned"));
            *answer = (StatusCode::NOT_FOUND, pruned.to_string().into());
        }
    };
    firm.edit_network_file(|it| {
        it.quay_urls = it.quay_urls.iter().map(|url| liar(url.clone(), deny)).collect()
    });
    // An indexer proves the outcomes only of a block with a transfer, so the withdrawal goes alone.
    let pay = async |name, row: String| {
        let file = firm.write(name, format!("id,address,coins\n{row}"));
        firm.user.run(&format!("pay-batch {file}")).await
    };
    let transfer = async {
        until(async || (firm.balance().await < FUNDS).then_some(())).await;
        pay("transfer.csv", format!("t,{},0.02", payee(0))).await
    };
    tokio::join!(pay("withdrawal.csv", format!("w,{ADDRESS},0.01")), transfer);
    assert_eq!(paid(&firm).await, [1_000_000, 2_000_000]);
}
