//! Users who mean harm. None of this should move a coin that it mustn't, or slow anyone else.

use bitcoin::Amount;
use quay_client::wire::{Call, Follow, Lookup, Read, Submit};
use quay_state::{Action, Expiry, Nonce, Request, USUAL_LIFETIME, codec};
use rand::RngExt;
use rand::seq::IndexedRandom;
use strum::VariantArray;

use super::Users;
use super::deposits::Payment;
use super::withdrawals::Order;
use super::{arrivals::Random, records::Intent};
use crate::bridge::Wallets;

const GARBAGE_BYTES_MAX: usize = 2_048;
const GARBAGE_PATHS: [&str; 5] =
    [Submit::PATH, Read::PATH, Lookup::PATH, Follow::PATH, "/v1/requests"];
/// Far above the nonces that wallets count through, so that a bad request can't use one up.
const HOSTILE_NONCES: std::ops::Range<u64> = 1 << 60..1 << 61;

/// A kind of bad request.
#[derive(Debug, Clone, Copy, PartialEq, Eq, VariantArray)]
pub(super) enum Trick {
    /// A confirmed request, again.
    Replay,
    /// All of an account's coins, twice at once.
    DoubleSpend,
    /// More coins than there are.
    Overdraft,
    /// Someone else's coins.
    WrongSignature,
    /// A withdrawal under the minimum.
    DustWithdrawal,
    /// A deposit too small to sweep.
    DustDeposit,
    /// A deposit that is replaced in the mempool, or would be if it weren't mined first.
    ReplacedDeposit,
    /// A deposit that Quay hears of only near its timeout, so that its Refund races any Sweep.
    LateDeposit,
    /// Bytes that mean nothing.
    Garbage,
}

impl Trick {
    pub fn draw(random: &mut Random) -> Self {
        Self::VARIANTS[random.random_range(0..Self::VARIANTS.len())]
    }
}

impl Users {
    /// `payment` is there for the tricks that are deposits.
    pub(super) async fn make_trouble(
        &self,
        intent: Intent,
        zipf: f64,
        payment: Option<Payment>,
        random: &mut Random,
    ) {
        let (trick, rank) = (Trick::draw(random), self.draw_wallet(zipf, random));
        match (trick, payment) {
            (Trick::LateDeposit, Some(payment)) => {
                let params = &self.settings().params;
                let earliest = params.refund_blocks.saturating_sub(3 * params.burial_blocks);
                let depth = random.random_range(earliest..=params.refund_blocks);
                self.deposit(intent, self.new_stranger(), payment, Some(depth.into())).await;
            }
            (Trick::ReplacedDeposit, Some(payment)) => {
                self.deposit(intent, rank, payment, None).await;
                tokio::time::sleep(self.clock.block.mul_f64(random.random_range(0.0..0.5))).await;
                self.send(Vec::from_iter(self.double_spend(payment.funding.outpoint))).await;
            }
            (_, Some(payment)) => self.deposit(intent, rank, payment, None).await,
            (Trick::DoubleSpend, _) => self.spend_twice(intent, zipf, random).await,
            (Trick::Garbage, _) => self.send_garbage(random).await,
            (_, None) => {
                if let Some(request) = self.bad_request(trick, rank, random) {
                    self.submit(intent, request).await;
                }
            }
        }
    }

    fn bad_request(&self, trick: Trick, rank: usize, random: &mut Random) -> Option<Request> {
        let (network, fee, thief) =
            (self.client.quay.network().id, self.quay_fee(), Wallets::key(self.new_stranger()));
        let nonce = Nonce(random.random_range(HOSTILE_NONCES));
        let slot = (nonce, Expiry::after(quay_client::wall_clock_ms(), USUAL_LIFETIME));
        let action = match trick {
            Trick::Replay => return self.confirmed.draw(random),
            Trick::WrongSignature => {
                let theft = Action::transfer(thief.id(), Amount::ONE_SAT);
                let request = thief.sign_until(network, slot, fee, theft);
                return Some(Request { account: self.accounts[rank], ..request });
            }
            Trick::DustWithdrawal => {
                let Order { script, amount, fee_max } =
                    self.order(self.settings().withdrawal_min, random);
                quay_state::bridge::BridgeAction::Withdraw { script, amount: amount / 100, fee_max }
                    .into()
            }
            _ => {
                let amount = *[Amount::MAX_MONEY, Amount::MAX].choose(random)?;
                Action::transfer(thief.id(), amount)
            }
        };
        // A node may put it in a block all the same, and then it costs its fee.
        self.balances.take(rank, fee, fee)?;
        Some(Wallets::key(rank).sign_until(network, slot, fee, action))
    }

    /// Funds a new account for one withdrawal, and has it withdraw and transfer those coins at once.
    async fn spend_twice(&self, intent: Intent, zipf: f64, random: &mut Random) {
        let order = self.order(self.settings().withdrawal_min * 100, random);
        let (cheat, fee) = (self.new_stranger(), self.quay_fee());
        let stake = order.amount + order.fee_max + fee * 2;
        let Some((backer, _)) = self.draw_payer(zipf, (stake + fee, stake + fee), random) else {
            return;
        };
        if self.pay(intent, (backer, cheat), stake).await {
            let transfer = async {
                // Requests that leave together travel to one node, and these should not.
                tokio::time::sleep(std::time::Duration::from_millis(random.random_range(0..8)))
                    .await;
                self.pay(intent, (cheat, backer), stake - fee * 2).await
            };
            tokio::join!(transfer, self.place(intent, cheat, order));
        }
    }

    /// Random bytes, or a real call with one byte changed and its end cut off.
    async fn send_garbage(&self, random: &mut Random) {
        let mut body = vec![0; random.random_range(1..GARBAGE_BYTES_MAX)];
        random.fill(&mut body[..]);
        if let Some(request) = self.confirmed.draw(random).filter(|_| random.random()) {
            body = codec::encode(&Submit::new(self.quay_height(), vec![request]));
            body.truncate(random.random_range(1..body.len()));
            let position = random.random_range(0..body.len());
            body[position] = random.random();
        }
        if let Some((url, path)) = self.quay_urls.choose(random).zip(GARBAGE_PATHS.choose(random)) {
            let _any_answer = self.http.post(format!("{url}{path}")).body(body).send().await;
        }
    }
}
