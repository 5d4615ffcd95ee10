//! `ferry wallet pay-batch`.

use axum::http::StatusCode;
use futures::future::join_all;
use quay_client::wire::{Call, Code, Lookup, Problem, Submit, SubmitNews, decode_call, frames};
use quay_state::{Amount, Rejection};
use serde_json::{Value, json};

use super::firm::{ADDRESS, FUNDS, Firm, payee, until};
use super::liar::{Answer, liar};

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
async fn a_file_that_is_saved_again_pays_nothing_again_and_a_doubtful_one_pays_nothing() {
    let firm = Firm::start().await;
    let (user, shop) = (&firm.user, payee(0));
    let batch = |name, rows: String| {
        format!("pay-batch {}", firm.write(name, format!("id,address,coins\n{rows}")))
    };
    let first = batch("june.csv", format!("00101,{ADDRESS},0.01\n=2+2,{shop},0.02\n"));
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
    assert!(results.contains(&format!("\n3,'=2+2,{shop},0.02,paid,")), "{results}");

    let saved_again = batch("june-1.csv", format!("101,{ADDRESS},1E-02\r\n=2+2,{shop},0.020\r\n"));
    assert_eq!(user.run(&saved_again).await["plan"]["seen_before"], 2);
    let repeat = format!("new,{shop},0.02");
    for (rows, cause) in [
        (format!("x,{shop},0.1\n101,{ADDRESS},0.5"), "line 3: its id belongs to another payout"),
        (format!("x,{shop},0.1\ny,{shop}q,0.1"), "line 3: that Quay account is mistyped"),
        (format!("x,{ADDRESS},0.00000001"), "line 2: a withdrawal must be for"),
        (format!("x,{shop},0.1\ny,{shop},2"), "the balance is too low"),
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
