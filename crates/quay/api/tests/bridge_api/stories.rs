//! Crossings that pass through every state between them. Each step says what the API must show.

use keelchain::Reorg;
use quay_state::Amount;
use quay_state::bridge::{BridgeAction, ReclaimForm, WithdrawalId};
use serde_json::Value;
use testkit::world::{By, RATE, coins};
use tx_graph::{Coin, Draft, FeeCap, Refund, output::DepositOutput};

use crate::served::Served;

/// The proven answer at each step.
pub async fn all() -> Vec<Value> {
    let mut shown = Vec::new();
    for story in 0..6 {
        let mut teller = Teller { served: Served::new(), shown: Vec::new() };
        match story {
            0 => teller.minted_after_a_reorg().await,
            1 => teller.refunded().await,
            2 => teller.paid_after_a_reorg().await,
            3 => teller.advanced().await,
            4 => teller.held_and_lost().await,
            _ => teller.reclaimed().await,
        }
        shown.append(&mut teller.shown);
    }
    shown
}

struct Teller {
    served: Served,
    shown: Vec<Value>,
}

impl Teller {
    /// It must be in `state`, and have got there `age_blocks` ago.
    async fn expect(&mut self, path: String, state: &str, age_blocks: u32) -> Value {
        let answer = self.served.get(&format!("{path}?proof=true")).await;
        let (item, tip) = (answer["item"].clone(), self.served.world.state.tip().0);
        assert_eq!(item["state"], state, "{item}");
        assert_eq!(item["updated_height"], tip - age_blocks, "{item}");
        self.shown.push(answer);
        item
    }

    async fn deposit(&mut self, coin: Coin, state: &str, age_blocks: u32) -> Value {
        self.expect(format!("deposits/{}", coin.outpoint), state, age_blocks).await
    }

    async fn withdrawal(&mut self, id: WithdrawalId, state: &str, age_blocks: u32) -> Value {
        self.expect(format!("withdrawals/{id}"), state, age_blocks).await
    }

    fn mine(&mut self, blocks: u16) {
        self.served.world.mine_with_sequencers(blocks);
    }

    async fn minted_after_a_reorg(&mut self) {
        let [lost] = self.served.world.deposit([coins(1)]);
        let reorg = Reorg { depth: 1, drop: vec![lost.outpoint.txid], ..Reorg::default() };
        self.served.world.reorg(reorg);
        self.deposit(lost, "reorged", 0).await;

        let quote = self.served.get("quotes/deposit?amount=200000000").await;
        let [coin] = self.served.world.deposit([coins(2)]);
        self.deposit(coin, "signing", 0).await;
        self.served.world.sweep(coin);
        self.mine(5);
        assert_eq!(self.deposit(coin, "swept", 4).await["confirmations"], 5);
        self.mine(1);
        let minted = self.deposit(coin, "minted", 0).await;
        assert_eq!(minted["minted"], quote["minted"]);
        let blocks = self.served.world.state.tip().0 - self.served.world.row(coin).mined.unwrap().0;
        assert_eq!(quote["expected_blocks"], blocks + 1);
    }

    async fn advanced(&mut self) {
        self.served.world.open_fast(coins(5));
        let [coin] = self.served.world.deposit([coins(2)]);
        self.served.world.sweep(coin);
        let asked = self.deposit(coin, "signing", 0).await;
        assert!(asked["fast"] == true && asked["advanced"].is_null());
        self.served.world.advance(&[coin]).unwrap();
        let advanced = self.deposit(coin, "signing", 0).await;
        assert_eq!(advanced["advanced_height"], advanced["mined_height"]);
        self.mine(6);
        let minted = self.deposit(coin, "minted", 0).await["minted"].as_u64().unwrap();
        assert_eq!(advanced["advanced"], minted - 24_000);
    }

    async fn refunded(&mut self) {
        let [tiny, unsigned] = self.served.world.deposit([Amount::from_sat(50_000), coins(1)]);
        self.mine(36);
        self.deposit(unsigned, "signing", 36).await;
        self.mine(10);
        self.deposit(tiny, "unsweepable", 46).await;
        self.deposit(unsigned, "expiring", 9).await;

        let world = &mut self.served.world;
        let (terms, destination) = (world.terms(), world.user_script());
        let draft = Refund { deposit: unsigned, terms, destination, fee_rate: RATE };
        let refund = draft.draft(&world.cast.context).unwrap().sign(&world.cast.user).unwrap();
        let refund = refund.finish().unwrap();
        assert!(world.keelchain.submit(refund.clone()).is_err(), "it is not refundable yet");
        self.mine(1);
        self.deposit(unsigned, "refundable", 0).await;
        self.served.world.send(&refund);
        self.mine(1);
        self.deposit(unsigned, "refunding", 0).await;
        self.mine(7);
        let txid = refund.compute_txid().to_string();
        assert_eq!(self.deposit(unsigned, "refunded", 2).await["txid"], txid);
    }

    async fn held_and_lost(&mut self) {
        let world = &mut self.served.world;
        world.fee_cap = FeeCap::Low;
        world.open().unwrap();
        let [coin] = world.deposit([Amount::from_sat(150_000)]);
        let held = self.deposit(coin, "held", 0).await;
        assert!(held["fee_cap_percent"] == 1 && held["reason"].to_string().contains("fees fall"));

        let world = &mut self.served.world;
        let input = DepositOutput::new(&world.cast.context, &world.terms()).spend_by_covenant(coin);
        let theft = Draft::emptying(vec![input], &world.user_script(), RATE).unwrap();
        let theft = world.cast.sign_by_covenant(theft).unwrap().finish().unwrap();
        world.send(&theft);
        self.mine(1);
        self.deposit(coin, "diverted", 0).await;
        self.mine(5);
        assert_eq!(self.deposit(coin, "lost", 0).await["txid"], theft.compute_txid().to_string());
    }

    async fn paid_after_a_reorg(&mut self) {
        let funding = [0, 1].map(|operator| self.served.world.operator_coin(operator));
        // The first takes a lane at once, and the other lane is kept for a full batch.
        self.served.world.withdraw(coins(1));
        let id = self.served.world.withdraw(coins(5));
        let item = self.withdrawal(id, "queued", 0).await;
        let query = format!("amount=500000000&address={}", item["address"].as_str().unwrap());
        assert_eq!(
            self.served.get(&format!("quotes/withdrawal?{query}")).await["fee"],
            item["fee"]
        );
        self.mine(2);
        self.withdrawal(id, "batched", 1).await;

        let world = &mut self.served.world;
        let batch = world.batch_of(id);
        let [first, rival] =
            [0, 1].map(|by| world.payout(by, batch, funding[usize::from(by)]).unwrap());
        world.send(&first);
        self.mine(1);
        assert_eq!(self.withdrawal(id, "mined", 0).await["txid"], first.compute_txid().to_string());
        let txid = rival.compute_txid().to_string();
        self.served.world.reorg(Reorg { depth: 1, conflicts: vec![rival], ..Reorg::default() });
        assert_eq!(self.withdrawal(id, "mined", 1).await["txid"], txid);
        self.mine(5);
        assert_eq!(self.withdrawal(id, "paid", 1).await["txid"], txid);
    }

    async fn reclaimed(&mut self) {
        let withdrawal = self.served.world.withdraw(coins(5));
        self.mine(18);
        self.withdrawal(withdrawal, "reclaimable", 0).await;
        let reclaim = BridgeAction::Reclaim { withdrawal, form: ReclaimForm::OnQuay };
        self.served.world.ask(By::User, reclaim).unwrap();
        self.mine(6);
        let voided = self.withdrawal(withdrawal, "reclaiming", 0).await;
        assert!(voided["txid"].is_null(), "a mined Void is no payout");
        self.mine(1);
        self.withdrawal(withdrawal, "reclaimed", 0).await;
    }
}

#[tokio::test]
async fn a_deposit_whose_sweep_came_late_is_not_said_to_have_been_taken_back() {
    let mut served = Served::new();
    let world = &mut served.world;
    let [coin] = world.deposit([coins(1)]);
    let sweep = world.sign_plan(world.plan_of(coin));
    world.mine(1_020);
    world.mine_alone(&sweep);
    world.mine(6);
    let item = &served.get(&format!("deposits/{}", coin.outpoint)).await["item"];
    assert_eq!(item["state"], "refunded");
    assert!(item["reason"].as_str().unwrap().contains("its Sweep came a week late"), "{item}");
}
