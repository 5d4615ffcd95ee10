//! An account's changes of balance, read by cursor, and the proofs of its transfers.

use axum::body::to_bytes;
use quay_proof::ProvenOutcomes;
use quay_state::bridge::{BridgeAction, ReclaimForm, WithdrawalId};
use quay_state::{AccountId, Action, Nonce};
use serde_json::{Value, json};
use testkit::world::{By, World, coins};

use crate::databases::{Engine, on_both};
use crate::history::{SHOP, Story};
use crate::pages::address;
use crate::served::Served;

on_both!(
    every_accounts_changes_add_up_to_its_balance,
    an_index_of_schema_5_lists_its_old_credits,
    a_transfer_is_proven_from_the_index_alone,
);

/// A reader that keeps its cursors between polls, as an exchange does.
#[derive(Default)]
struct Poller {
    items: Vec<Value>,
    rows: Vec<csv::StringRecord>,
}

impl Poller {
    async fn poll(&mut self, served: &mut Served, account: AccountId, filter: &str) {
        let path = format!("/v1/history/account/{}", served.replica.network().address_of(account));
        loop {
            let cursor = self.items.last().map_or("0-0", |it| it["cursor"].as_str().unwrap());
            let query = format!("order=oldest&limit=100&cursor={cursor}{filter}");
            let page = served.get(&format!("{path}?{query}")).await;
            self.items.extend_from_slice(page["items"].as_array().unwrap());
            if page["next_cursor"].is_null() {
                break;
            }
        }
        let cursor = self.rows.last().map_or("0-0", |row| &row[0]);
        let answer = served.call(&format!("{path}/csv?cursor={cursor}{filter}")).await;
        let text = to_bytes(answer.into_body(), usize::MAX).await.unwrap();
        self.rows.extend(csv::Reader::from_reader(&text[..]).records().map(Result::unwrap));
    }

    /// The sum of the changes, which the JSON and the CSV must agree on one by one.
    fn sum(&self) -> u64 {
        let changes = Vec::from_iter(self.items.iter().map(|it| it["change"].as_i64().unwrap()));
        assert_eq!(
            changes,
            Vec::from_iter(self.rows.iter().map(|it| it[11].parse::<i64>().unwrap()))
        );
        changes.iter().sum::<i64>().try_into().unwrap()
    }

    /// The wallet service refuses a list that fails this.
    fn check_counts(&self, address: &str, row: &quay_state::Account) {
        let count = |weight: &dyn Fn(&Value, i64) -> u32| {
            self.items.iter().map(|item| weight(item, item["change"].as_i64().unwrap())).sum()
        };
        let crossings = |item: &Value, change| match item["cause"].as_str().unwrap() {
            "advance" if change == 0 => 2,
            "reclaim" if change <= 0 => 2,
            "advance" | "mint" | "withdrawal" | "reclaim" => 1,
            _ => 0,
        };
        let listed: [u32; 3] = [
            count(&|item, _| (item["to"] == address && item["amount"] != 0).into()),
            count(&|item, _| (item["from"] == address).into()),
            count(&crossings),
        ];
        let counts = row.counts;
        assert_eq!(listed, [counts.transfers_in, counts.transfers_out, counts.crossings]);
        let others = count(&|item, change| (item["cause"] == "adjustment" && change > 0).into());
        assert!(others <= counts.other_credits.into(), "{others} credits, and {counts:?}");
    }

    fn causes(&self) -> Vec<&str> {
        self.items.iter().map(|it| it["cause"].as_str().unwrap()).collect()
    }
}

async fn check_every_account(served: &mut Served) {
    for (account, row) in served.world.state.clone().accounts.iter() {
        let mut poller = Poller::default();
        poller.poll(served, *account, "").await;
        assert_eq!(poller.sum(), row.balance.to_sat());
        poller.check_counts(&served.replica.network().address_of(*account).to_string(), row);
        let adjusted = poller.items.iter().filter(|it| it["reason"] == "membership");
        assert!(*account != By::User.key().id() || adjusted.count() == 0, "a user has no bond");
    }
}

async fn every_accounts_changes_add_up_to_its_balance(engine: Engine) {
    check_every_account(&mut Story::told(engine).await.served).await;
}

async fn an_index_of_schema_5_lists_its_old_credits(engine: Engine) {
    let mut served = Story::told(engine).await.served;
    let database = served.database.take().unwrap();
    let whole = database.rows().await;
    let user = By::User.key().id();
    let mut before = Poller::default();
    before.poll(&mut served, user, "&kind=deposit,withdrawal&direction=in").await;
    assert_eq!(before.causes(), ["mint", "advance", "reclaim"]);
    for item in &before.items {
        let (height, number) = item["cursor"].as_str().unwrap().split_once('-').unwrap();
        for table in ["terms", "terms_copy"] {
            let position = (height.parse::<u64>().unwrap() << 24) + number.parse::<u64>().unwrap();
            database
                .execute(format!("DELETE FROM {table} WHERE term < -1 AND position = {position}"))
                .await;
        }
    }
    let tables =
        "proofs headers proof_packs packs pack_terms pack_terms_copy packed unconverted unbalanced";
    for table in tables.split(' ') {
        database.execute(format!("DROP TABLE {table}")).await;
    }
    database.execute("DELETE FROM _sqlx_migrations WHERE version = 6").await;
    assert_ne!(database.rows().await, whole);
    database.open(served.replica.network().id).await;
    assert_eq!(database.rows().await, whole);
}

#[tokio::test]
async fn polls_between_a_crossings_steps_add_up_to_the_balance_at_each() {
    let mut served = Served::new().indexed(Engine::Sqlite).await;
    let (user, mut poller) = (By::User.key().id(), Poller::default());
    let mut check = async |served: &mut Served| {
        poller.poll(served, user, "").await;
        assert_eq!(poller.sum(), served.world.state.balance(&user).to_sat());
        served.world.time_ms += 60_000;
    };
    let [deposit] = served.world.deposit([coins(2)]);
    check(&mut served).await;
    served.world.sweep(deposit);
    check(&mut served).await;
    let minted_ms = served.world.time_ms;
    served.world.mine(6);
    check(&mut served).await;
    let withdrawal = served.world.withdraw(coins(1));
    check(&mut served).await;
    served.world.mine(18);
    let reclaim = BridgeAction::Reclaim { withdrawal, form: ReclaimForm::OnQuay };
    served.world.ask(By::User, reclaim).unwrap();
    served.world.mine_with_sequencers(7);
    check(&mut served).await;
    assert!(poller.causes().ends_with(&["mint", "withdrawal", "reclaim"]), "{:?}", poller.causes());
    assert_eq!(poller.items[poller.items.len() - 3]["time_ms"], minted_ms);
}

#[tokio::test]
async fn a_lender_that_advances_its_own_deposit_is_told_of_the_mint() {
    let mut served = Served::of(World::new()).indexed(Engine::Sqlite).await;
    let (user, mut poller) = (By::User.key().id(), Poller::default());
    served.world.open_fast(coins(5));
    let [fast] = served.world.deposit([coins(3)]);
    served.world.sweep(fast);
    let offer = served.world.advance_offer(&[fast]);
    served.world.ask(By::User, BridgeAction::Advance(offer)).unwrap();
    poller.poll(&mut served, user, "").await;
    served.world.mine(6);
    poller.poll(&mut served, user, "").await;
    assert_eq!(poller.sum(), served.world.state.balance(&user).to_sat());
    assert!(poller.causes().ends_with(&["advance", "fee", "mint"]), "{:?}", poller.causes());
    check_every_account(&mut served).await;
}

#[tokio::test]
async fn counts_agree_with_lists_that_merge_split_or_leave_out_a_payment() {
    let world = World::with(|settings| settings.batch_max = coins(20));
    let mut served = Served::of(world).indexed(Engine::Sqlite).await;
    let (network, world) = (served.world.genesis.network(), &mut served.world);
    let [user, stranger] = [By::User, By::Stranger].map(|party| party.key().id());
    for (to, units) in [(user, 5), (user, 0), (stranger, 0), (stranger, 5)] {
        let action = Action::transfer(to, quay_state::Amount::from_sat(units));
        world.request(By::User, network.fee, action);
    }
    let (script, fee_max) = (world.user_script(), coins(1));
    let in_parts = world.state.settings().batch_max + coins(1);
    world.withdraw(in_parts);
    // With every lane busy, the next withdrawal stays queued, and so can be cancelled.
    for _ in 1..world.state.lanes.len() {
        world.withdraw(coins(1));
        world.mine(1);
    }
    let withdrawal = WithdrawalId(world.state.next_numbers().withdrawals);
    let made = BridgeAction::WithdrawWithoutDeadline { script, amount: coins(1), fee_max };
    let sign = |nonce, fee, action: BridgeAction| {
        By::User.key().sign(network.id, Nonce(nonce), fee, action.into())
    };
    let cancel = BridgeAction::Cancel { withdrawal };
    world.land(vec![
        sign(1_000_000, network.fee, made),
        sign(1_000_001, quay_state::Amount::ZERO, cancel),
    ]);
    check_every_account(&mut served).await;
    let [mut users, mut strangers] = <[Poller; 2]>::default();
    users.poll(&mut served, user, "&kind=withdrawal").await;
    let (first, last) = (&users.items[0], users.items.last().unwrap());
    assert_eq!(first["request"], users.items[1]["request"], "two parts");
    assert_eq!((&last["cause"], last["change"].as_i64() < Some(0)), (&json!("reclaim"), true));
    strangers.poll(&mut served, stranger, "&kind=transfer").await;
    assert_eq!((strangers.items.len(), strangers.sum()), (1, 5));
}

#[tokio::test]
async fn what_a_lender_returns_at_the_mint_has_a_row_of_its_own() {
    let mut served = Served::new().indexed(Engine::Sqlite).await;
    let world = &mut served.world;
    world.open_fast(coins(5));
    let [deposit] = world.deposit([coins(2)]);
    let cheap = world.sign_plan(world.plan_of(deposit));
    for seat in Vec::from_iter(world.state.sequencers()) {
        let report = BridgeAction::ReportFeeRate(bitcoin::FeeRate::from_sat_per_vb_u32(100));
        world.ask(world.holder(seat), report).unwrap();
    }
    served.catch_up().await;
    let world = &mut served.world;
    world.time_ms += 60_000;
    world.mine(1);
    world.sign_plan(world.plan_of(deposit));
    world.advance(&[deposit]).unwrap();
    world.send(&cheap);
    world.mine(6);
    check_every_account(&mut served).await;
    let mut poller = Poller::default();
    poller.poll(&mut served, By::User.key().id(), "&direction=in").await;
    let [.., advance, returned] = &poller.rows[..] else { panic!("{:?}", poller.rows) };
    assert_eq!([&advance[3], &returned[3]], ["minted", "fee_returned"]);
    assert_eq!([&advance[7], &returned[7]], [&advance[11], &returned[11]]);
    let advance = &poller.items[poller.items.len() - 2];
    assert_eq!(advance["advanced"], advance["change"], "an advance is final");
    let proven = served.get(&format!("deposits/{}", deposit.outpoint)).await;
    assert_eq!(proven["item"]["advanced"], advance["change"]);
}

async fn a_transfer_is_proven_from_the_index_alone(engine: Engine) {
    let mut served = Served::new().indexed(engine).await;
    let network = served.world.genesis.network();
    let pay = |nonce| {
        let action = Action::transfer(SHOP.key().id(), coins(1));
        By::User.key().sign(network.id, Nonce(nonce), network.fee, action)
    };
    let requests = vec![pay(1_000_000), pay((1 << 60) + 1)];
    served.world.land(requests.clone());
    let path = format!("/v1/history/account/{}?kind=transfer&order=oldest", address(SHOP));
    let items = served.get(&path).await["items"].take();
    assert_eq!(
        [&items[0]["exact_nonce"], &items[1]["exact_nonce"]],
        [&json!(null), &json!("1152921504606846977")]
    );
    for id in requests.iter().map(|it| it.id()) {
        let proof = served.get(&format!("/v1/history/request/{id}/proof")).await["proof"].take();
        let proof: ProvenOutcomes = serde_json::from_value(proof).unwrap();
        let (height, outcomes) = proof.verify(&*served.replica.succession()).unwrap();
        assert_eq!((json!(height), outcomes[0].0), (items[0]["height"].clone(), id));
    }
    let whole = format!("/v1/history/request/{}/proof?whole_block=true", requests[0].id());
    // The wallet service reads the first form, and the TypeScript client the second.
    for (form, outcome) in [("", &[0, 0][..]), ("&framed=true", &[2, 0, 0])] {
        let list = served.get(&format!("{whole}{form}")).await["encoded_outcomes"].take();
        let list: quay_state::Blob = serde_json::from_value(list).unwrap();
        let leaves = requests.iter().flat_map(|it| [&[32], &it.id().0[..], outcome].concat());
        assert_eq!(*list, [vec![2], leaves.collect()].concat());
    }
    let unknown = format!("/v1/history/request/{}/proof", pay(7).id());
    assert_eq!(served.call(&unknown).await.status(), 404);
    assert_eq!(served.call(&format!("{unknown}?min_height=1000000")).await.status(), 503);
}
