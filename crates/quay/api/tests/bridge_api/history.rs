//! The history's routes, over a bridge on which a little of everything has happened.

use std::sync::Arc;

use axum::body::to_bytes;
use bitcoin::{OutPoint, Txid};
use indexer::history::{Batch, Executed};
use keelchain::Reorg;
use quay_state::{Action, Amount, Block, Header, Nonce, transfer_fee};
use quay_state::{
    Forge,
    bridge::{BridgeAction, Lot, LotId, LotStatus, ReclaimForm, WithdrawalId},
};
use serde_json::{Value, json};
use testkit::world::{By, RATE, World, coins};
use tx_graph::{OperatorId, Refund};

use crate::databases::{Engine, on_both};
use crate::pages::address;
use crate::served::Served;

on_both!(
    each_thing_is_kept_with_its_times_and_found_by_each_of_its_names,
    an_exchange_pages_through_its_payments_and_exports_them,
    a_false_claim_whose_lot_goes_before_it_is_buried_is_closed,
);

/// More than another indexer or a webhook takes at once, in one block.
pub const INVOICES: usize = 1_100;
pub const SHOP: By = By::Operator(3);
const START_MS: u64 = 1_799_139_600_000;
const HOUR_MS: u64 = 3_600_000;

pub struct Story {
    pub served: Served,
    /// Minted after a reorg took its Sweep, advanced, lost to a reorg, and refunded.
    deposits: [OutPoint; 4],
    /// The payout that a reorg took, and the rival that replaced it.
    payouts: [Txid; 2],
    /// One operator's two false Claims, each with its Challenge.
    false_claims: [[Txid; 2]; 2],
}

impl Story {
    /// Each part takes an hour. By the end, every crossing has left the state.
    pub async fn told(engine: Engine) -> Self {
        Self::told_in(|world| world, engine).await
    }

    pub async fn told_in(change: fn(World) -> World, engine: Engine) -> Self {
        let world = change(World::with(|it| it.finished_blocks = 12));
        let mut served = Served::of(world).indexed(engine).await;
        served.world.time_ms = START_MS;
        let deposits = deposit_four_ways(&mut served.world);
        next_hour(&mut served).await;
        let payouts = withdraw_three_ways(&mut served.world);
        next_hour(&mut served).await;
        pay_invoices(&mut served.world);
        let false_claims = claim_falsely(&mut served.world);
        served.world.mine(13);
        served.catch_up().await;
        assert!(served.world.state.withdrawals.is_empty());
        Self { served, deposits, payouts, false_claims }
    }

    async fn get(&mut self, path: impl AsRef<str>) -> Value {
        self.served.get(&format!("/v1/history/{}", path.as_ref())).await
    }

    /// Every item of a list, a page at a time. `path` has a query already.
    async fn all(&mut self, path: String) -> Vec<Value> {
        let (mut items, mut cursor) = (Vec::new(), Some(String::new()));
        while let Some(query) = cursor {
            let page = self.get(format!("{path}{query}")).await;
            cursor = page["next_cursor"].as_str().map(|it| format!("&cursor={it}"));
            items.extend_from_slice(page["items"].as_array().unwrap());
        }
        items
    }

    /// The one page that a search for `text` finds.
    async fn found(&mut self, text: impl std::fmt::Display, expected: &str) -> Value {
        let matches =
            self.get(format!("search?q={}", text.to_string().trim_matches('"'))).await["matches"]
                .take();
        assert_eq!(each(&matches, "type"), json!([expected]), "{text}");
        self.get(format!("{expected}/{}", matches[0]["id"].as_str().unwrap())).await
    }
}

async fn next_hour(served: &mut Served) {
    served.catch_up().await;
    served.world.time_ms += HOUR_MS;
}

fn deposit_four_ways(world: &mut World) -> [OutPoint; 4] {
    let [minted, tiny] = world.deposit([coins(2), Amount::from_sat(50_000)]);
    let terms = world.terms();
    let sweep = world.sign_plan(world.plan_of(minted));
    world.send(&sweep);
    world.mine(1);
    world.reorg(Reorg { depth: 1, ..Reorg::default() });
    world.mine(6);
    world.open_fast(coins(5));
    let [fast] = world.deposit([coins(3)]);
    world.sweep(fast);
    world.advance(&[fast]).unwrap();
    world.mine(6);
    let [lost] = world.deposit([coins(1)]);
    world.reorg(Reorg { depth: 1, drop: vec![lost.outpoint.txid], ..Reorg::default() });
    world.mine(40);
    let refund = Refund { deposit: tiny, terms, destination: world.user_script(), fee_rate: RATE };
    let refund = refund.draft(&world.cast.context).unwrap().sign(&world.cast.user).unwrap();
    world.send(&refund.finish().unwrap());
    world.mine(6);
    [minted, fast, lost, tiny].map(|coin| coin.outpoint)
}

/// Withdrawal 0 is paid by a rival, 1 earns a lot that is then taken, and 2 is reclaimed.
fn withdraw_three_ways(world: &mut World) -> [Txid; 2] {
    let funding = [0, 1].map(|operator| world.operator_coin(operator));
    let id = world.withdraw(coins(1));
    world.mine(2);
    let batch = world.batch_of(id);
    let payouts = [0, 1].map(|by| world.payout(by, batch, funding[usize::from(by)]).unwrap());
    world.send(&payouts[0]);
    world.mine(1);
    world.reorg(Reorg { depth: 1, conflicts: vec![payouts[1].clone()], ..Reorg::default() });
    world.mine(5);
    let receipt = world.earn(0, coins(10));
    world.claim_and_take(0, LotId(0), receipt);
    let withdrawal = world.withdraw(coins(5));
    assert_eq!(withdrawal, WithdrawalId(world.state.generation().first_withdrawal().0 + 2));
    world.mine(18);
    world.ask(By::User, BridgeAction::Reclaim { withdrawal, form: ReclaimForm::OnQuay }).unwrap();
    world.mine_with_sequencers(7);
    payouts.map(|it| it.compute_txid())
}

/// The last is an overdraft.
fn pay_invoices(world: &mut World) {
    let network = world.genesis.network();
    let pay = |nth: usize| {
        let memo = if nth == 0 { "=1+1, \"né\"\n".into() } else { format!("invoice {nth}") };
        let fee = transfer_fee(network.fee, &memo);
        let amount =
            if nth < INVOICES { Amount::from_sat(nth as u64 + 1) } else { Amount::MAX_MONEY };
        let action = Action::Transfer { to: SHOP.key().id(), amount, memo };
        By::User.key().sign(network.id, Nonce(1_000_000 + nth as u64), fee, action)
    };
    world.land((0..=INVOICES).map(pay).collect());
    world.request(SHOP, network.fee, Action::transfer(By::User.key().id(), Amount::ONE_SAT));
}

pub fn claim_falsely(world: &mut World) -> [[Txid; 2]; 2] {
    let claims = [LotId(1), LotId(2)].map(|lot| (lot, world.claim(2, lot)));
    let challenges = claims.map(|(lot, (graph, claim))| {
        world.mine_alone(&claim);
        let signatures = world.state.graphs.get(&lot).unwrap().claims[&OperatorId(2)];
        (claim.compute_txid(), graph.challenge(&signatures).unwrap())
    });
    world.ask(By::Stranger, BridgeAction::ReportClaim { operator: OperatorId(2) }).unwrap();
    world.mine(12);
    challenges.iter().for_each(|(_, challenge)| world.send(challenge));
    challenges.map(|(claim, challenge)| [claim, challenge.compute_txid()])
}

fn each(items: &Value, field: &str) -> Value {
    items.as_array().unwrap().iter().map(|it| it[field].clone()).collect()
}

fn states(item: &Value) -> String {
    let states: Vec<String> = serde_json::from_value(each(&item["timeline"], "state")).unwrap();
    states.join(" ")
}

async fn each_thing_is_kept_with_its_times_and_found_by_each_of_its_names(engine: Engine) {
    let mut story = Story::told(engine).await;
    story.served.scan_keelchain().await;
    check_deposits(&mut story).await;
    check_withdrawals(&mut story).await;
    check_claims(&mut story).await;
    check_blocks(&mut story).await;
    check_stats(&mut story).await;
    for unknown in ["ab".repeat(32), "99999".into(), "hello".into()] {
        assert_eq!(story.get(format!("search?q={unknown}")).await["matches"], json!([]));
    }
    let typo = format!("/v1/history/search?q={}x", address(By::User));
    assert_eq!(story.served.call(&typo).await.status(), 422);
}

async fn a_false_claim_whose_lot_goes_before_it_is_buried_is_closed(engine: Engine) {
    let mut served = Served::of(World::new()).indexed(engine).await;
    let world = &mut served.world;
    let receipt = world.earn(0, coins(12));
    let ((graph, claim), (_, false_claim)) = (world.claim(0, LotId(0)), world.claim(2, LotId(0)));
    let release = world.release(0, LotId(0), &[receipt]).unwrap();
    world.keelchain.submit_package(vec![claim, release]).unwrap();
    world.mine(36);
    world.take(LotId(0), &graph);
    world.mine(1);
    world.mine_alone(&false_claim);
    world.mine(12);
    served.catch_up().await;
    let claims = served.get("/v1/history/items?kind=claim&order=oldest").await["items"].take();
    let lives = Vec::from_iter(claims.as_array().unwrap().iter().map(states));
    assert_eq!(lives, ["approved released taken", "unapproved slashed"]);
}

async fn check_deposits(story: &mut Story) {
    let lives = [
        "waiting swept waiting swept minted",
        "waiting advanced swept minted",
        "waiting reorged",
        "unsweepable refunding refunded",
    ];
    for (outpoint, life) in story.deposits.into_iter().zip(lives) {
        let item = story.found(outpoint, "deposit").await["subject"].take();
        assert_eq!((states(&item).as_str(), &item["time_ms"]), (life, &json!(START_MS)));
        assert_eq!(item["account"], json!(address(By::User)));
    }
    let paid = story.found(story.deposits[0].txid, "transaction").await["items"].take();
    let minted = paid.as_array().unwrap().iter().find(|it| it["state"] == "minted").unwrap();
    let proven = story.served.get(&format!("deposits/{}", story.deposits[0])).await["item"].take();
    for field in ["outpoint", "value", "minted", "txid", "mined_height"] {
        assert_eq!(minted[field], proven[field], "{field}");
    }
    let swept = story.found(&minted["txid"], "transaction").await;
    assert_eq!(
        each(&swept["items"], "outpoint"),
        json!([story.deposits[0]]),
        "once, though it was swept twice"
    );
    // Two went to the user's standard address, and two to its fast one.
    let advanced = story.found(story.deposits[1], "deposit").await["subject"].take();
    assert_ne!(minted["address"], advanced["address"]);
    for item in [minted, &advanced] {
        let of_address = story.found(&item["address"], "address").await;
        assert_eq!(each(&of_address["items"], "kind"), json!(["deposit"; 2].to_vec()));
    }
}

async fn check_withdrawals(story: &mut Story) {
    for txid in story.payouts {
        let item = story.found(txid, "transaction").await["items"][0].take();
        assert_eq!(
            (states(&item).as_str(), &item["txid"]),
            ("waiting mined mined paid", &json!(story.payouts[1]))
        );
        assert_eq!(item["timeline"][3]["time_ms"], START_MS + HOUR_MS);
        assert_eq!(
            each(&story.found(&item["request"], "request").await["items"], "id"),
            json!([0])
        );
        assert_eq!(
            each(&story.found(&item["address"], "address").await["items"], "id"),
            json!([2, 1, 0])
        );
    }
    assert_eq!(states(&story.get("withdrawal/2").await["subject"]), "waiting reclaiming reclaimed");
    let requests =
        story.get(format!("account/{}?kind=request", address(By::User))).await["items"].take();
    assert_eq!(each(&requests, "action"), json!(["transfer", "reclaim", "open_address"]));
    assert!(requests[0]["refusal"].as_str().unwrap().starts_with("needs"));
}

async fn check_claims(story: &mut Story) {
    let claims = story.all("items?kind=claim&order=oldest&limit=1".into()).await;
    let lives = Vec::from_iter(claims.iter().map(states));
    assert_eq!(lives, ["approved released taken", "unapproved slashed", "unapproved"]);
    assert_eq!(claims[1]["reporter"], json!(address(By::Stranger)));
    assert_eq!(story.found(&claims[0]["spend_txid"], "transaction").await["items"][0]["lot"], 0);
    for [claim, challenge] in story.false_claims {
        let items = story.found(claim, "transaction").await["items"].take();
        assert_eq!(each(&items, "txid"), json!([challenge, claim]));
        assert_eq!(story.found(challenge, "transaction").await["items"][0]["operator"], 2);
    }
}

async fn check_blocks(story: &mut Story) {
    let deposit = story.get(format!("deposit/{}", story.deposits[1])).await["subject"].take();
    let has_it = |page: &Value| {
        each(&page["items"], "outpoint").as_array().unwrap().contains(&deposit["outpoint"])
    };
    let block = story.get(format!("block/{}", deposit["height"])).await;
    assert!(has_it(&block));
    assert_eq!(story.found(&block["subject"]["digest"], "block").await, block);
    let height = deposit["mined_height"].as_u64().unwrap() as u32;
    let hash = story.served.world.keelchain.chain().at(height).unwrap().hash;
    let mined = story.found(hash, "keelchain_block").await;
    assert!(has_it(&mined));
    assert_eq!(states(&mined["subject"]), "seen buried");
    let matches = story.get("search?q=2").await["matches"].take();
    assert_eq!(
        [&matches[0]["type"], &matches.as_array().unwrap().last().unwrap()["type"]],
        ["withdrawal", "block"]
    );
}

async fn check_stats(story: &mut Story) {
    let hours = story.get("stats").await["buckets"].take();
    assert_eq!(each(&hours, "start_ms"), json!([0, 1, 2].map(|nth| START_MS + nth * HOUR_MS)));
    let counts = |flow| each(&each(&hours, flow), "count");
    let expected = [[2, 0, 0], [0, 2, 0], [1, 0, INVOICES + 1]].map(|it| json!(it));
    assert_eq!(["deposits", "withdrawals", "transfers"].map(counts), expected);
    let day = story.get("stats?period=day").await["buckets"][0].take();
    assert_eq!([&day["refunds"], &day["reclaims"]], [1, 1]);
    assert_eq!(day["deposits"]["wait_blocks"], json!({ "median": 1, "p95": 9, "max": 9 }));
    assert_eq!(day["withdrawals"]["volume"], coins(11).to_sat());
    let paid = story.get("items?kind=withdrawal&order=oldest&limit=2").await["items"].take();
    assert_eq!(
        day["withdrawals"]["fees"],
        paid[0]["fee"].as_u64().unwrap() + paid[1]["fee"].as_u64().unwrap()
    );
    let earlier = story.get(format!("stats?limit=1&until_ms={}", START_MS + HOUR_MS)).await;
    assert_eq!(earlier["buckets"], json!([hours[1]]));
}

/// A claim lapses only a week after the sequencers have changed, so this moves its row by hand.
#[tokio::test]
async fn a_claim_that_has_lapsed_is_not_over() {
    let mut served = Served::new().indexed(Engine::Sqlite).await;
    let (lot, receipt) = (LotId(0), served.world.earn(0, coins(10)));
    served.world.release(0, lot, &[receipt]).unwrap();
    served.catch_up().await;
    let (head, mut batch) = (served.replica.head(), None);
    let mut after = head.state().clone();
    let free =
        |it: &mut Arc<Lot>| std::mem::replace(&mut Arc::make_mut(it).status, LotStatus::Free);
    let claim = after.lots.update(&lot, free).unwrap();
    after.lapsed_claims.insert((lot, OperatorId(0)), claim);
    let header = Header {
        height: head.height().next(),
        parent: head.header().digest(),
        ..head.header().clone()
    };
    let block = &Block { header, body: <_>::default() };
    Batch::add(
        &mut batch,
        &Executed {
            before: head.state(),
            after: &after,
            block,
            outcomes: &[],
            events: &[],
            runs: &[],
        },
    );
    served.index.as_ref().unwrap().record(batch.unwrap()).await.unwrap();
    assert_eq!(states(&served.get("/v1/history/items?kind=claim").await["items"][0]), "approved");
}

async fn an_exchange_pages_through_its_payments_and_exports_them(engine: Engine) {
    let (mut story, shop) = (Story::told(engine).await, address(SHOP));
    let paid =
        story.all(format!("account/{shop}?kind=transfer&direction=in&order=oldest&limit=97")).await;
    assert_eq!(each(&json!(paid), "amount"), json!(Vec::from_iter(1..=INVOICES)));
    assert_eq!(
        [&paid[7]["memo"], &paid[7]["from"]],
        [&json!("invoice 7"), &json!(address(By::User))]
    );
    let mut both_ways = story.all(format!("account/{shop}?limit=100")).await;
    assert_eq!(both_ways.remove(0)["from"], json!(shop));
    for (item, amount) in both_ways.iter_mut().rev().zip(1..) {
        (item["change"], item["cause"]) = (json!(amount), json!("transfer"));
    }
    assert!(both_ways.iter().rev().eq(&paid));

    let export = async |story: &mut Story, query: &str| {
        let answer = story
            .served
            .call(&format!("/v1/history/account/{shop}/csv?kind=transfer&direction=in{query}"))
            .await;
        let text = to_bytes(answer.into_body(), usize::MAX).await.unwrap();
        Vec::from_iter(csv::Reader::from_reader(&text[..]).records().map(Result::unwrap))
    };
    let rows = export(&mut story, "").await;
    assert!(
        rows.iter().map(|row| &row[4]).eq(paid.iter().map(|it| it["request"].as_str().unwrap()))
    );
    assert_eq!(
        [&rows[0][1], &rows[0][7], &rows[0][10]],
        ["2027-01-05T11:00:00Z", "1", "'=1+1, \"né\"\n"]
    );
    assert_eq!(export(&mut story, &format!("&cursor={}", &rows[299][0])).await, rows[300..]);
}

#[tokio::test]
async fn an_export_adds_up_to_the_balance_and_no_piece_of_a_memo_is_a_formula() {
    let mut served = Served::new().indexed(Engine::Sqlite).await;
    let (world, user) = (&mut served.world, address(By::User));
    let balance = |world: &World| world.state.accounts.get(&By::User.key().id()).unwrap().balance;
    let (before, memo) = (balance(world), "a;=1+1;\t@b\r\n-c;\"=d".to_owned());
    let fee = transfer_fee(world.genesis.network().fee, &memo);
    world.request(By::User, fee, Action::Transfer { to: SHOP.key().id(), amount: coins(1), memo });
    world.earn(0, coins(2));
    let spent = (before - balance(world)).to_sat();
    let path = format!("/v1/history/account/{user}/csv?kind=transfer,withdrawal");
    let text = to_bytes(served.call(&path).await.into_body(), usize::MAX).await.unwrap();
    let rows = Vec::from_iter(csv::Reader::from_reader(&text[..]).records().map(Result::unwrap));
    let units = rows.iter().flat_map(|row| [&row[7], &row[8]]).map(|it| it.parse::<u64>().unwrap());
    assert_eq!(units.sum::<u64>(), spent);
    assert_eq!(&rows[0][10], "a;'=1+1;'\t'@b\r'\n'-c;'\"=d");
}

#[tokio::test]
async fn a_lenders_history_has_what_it_advanced_and_what_it_got() {
    let mut served = Served::new().indexed(Engine::Sqlite).await;
    let (world, lender) = (&mut served.world, address(By::Stranger));
    let balance = |world: &World| {
        world.state.accounts.get(&By::Stranger.key().id()).unwrap().balance.to_sat() as i64
    };
    world.open_fast(coins(5));
    let [fast] = world.deposit([coins(3)]);
    world.sweep(fast);
    let before = balance(world);
    world.advance(&[fast]).unwrap();
    let paid = before - balance(world) - world.genesis.network().fee.to_sat() as i64;
    let lent = balance(world);
    world.mine(6);
    let got = balance(world) - lent;
    assert!(got > paid && paid > 0);

    let (advance, mint) = (format!("advanced {paid}"), format!("minted {got}"));
    for (query, expected) in [
        ("", vec![&advance, &mint]),
        ("&direction=out", vec![&advance]),
        ("&direction=in", vec![&mint]),
    ] {
        let path = format!("/v1/history/account/{lender}/csv?kind=deposit{query}");
        let text = to_bytes(served.call(&path).await.into_body(), usize::MAX).await.unwrap();
        let rows = csv::Reader::from_reader(&text[..]).into_records().map(Result::unwrap);
        let rows = Vec::from_iter(rows.map(|row| format!("{} {}", &row[3], &row[7])));
        assert_eq!(Vec::from_iter(&rows), expected, "{query}");
    }
}

#[tokio::test]
async fn a_lenders_export_goes_on_from_the_advance_to_the_mint() {
    let mut served = Served::new().indexed(Engine::Sqlite).await;
    let (world, lender) = (&mut served.world, address(By::Stranger));
    world.open_fast(coins(5));
    let [fast] = world.deposit([coins(3)]);
    world.sweep(fast);
    world.advance(&[fast]).unwrap();
    next_hour(&mut served).await;
    served.world.mine(6);

    let mut export = async |query: &str| {
        let path = format!("/v1/history/account/{lender}/csv?kind=deposit{query}");
        let text = to_bytes(served.call(&path).await.into_body(), usize::MAX).await.unwrap();
        Vec::from_iter(csv::Reader::from_reader(&text[..]).into_records().map(Result::unwrap))
    };
    let [advance, mint] = export("").await.try_into().unwrap();
    assert_eq!([&advance[3], &mint[3]], ["advanced", "minted"]);
    assert_eq!(export(&format!("&cursor={}", &advance[0])).await, std::slice::from_ref(&mint));
    assert_ne!(advance[1], mint[1], "each row has its own time");
    assert_eq!(export("&direction=in").await, [mint]);
}

#[tokio::test]
async fn a_crossing_that_has_waited_too_long_says_so() {
    let mut served = Served::new().indexed(Engine::Sqlite).await;
    served.world.deposit([coins(2)]);
    served.world.withdraw(coins(1));
    let timeouts = async |served: &mut Served| {
        let page = served.get("/v1/history/items?kind=deposit,withdrawal&order=oldest").await;
        each(&page["items"], "timeout")
    };
    assert_eq!(timeouts(&mut served).await, json!([null, null]));
    served.world.mine(50);
    assert_eq!(timeouts(&mut served).await, json!(["passed", "passed"]));
}
