//! Users who keep their own books: what each should hold on Keelchain once it has withdrawn it all.

use std::sync::Mutex;

use bitcoin::{Amount, FeeRate, ScriptBuf, TxOut, Txid};
use futures::future::join_all;
use harness::bridge::{Bridge, Wallets};
use quay_state::{Action, Policy, Signer, bridge::WithdrawalId, keys};
use tx_graph::{Coin, DepositTerms, output::KeyOutput};
use wallet::{DepositAddress, Public};

use crate::operating::site::until;

pub const COUNT: usize = 8;
pub const DEPOSIT: Amount = Amount::from_int_btc(2);
/// Covers all of a user's fees, and is far less than any payment here.
const FEES_MAX: Amount = Amount::from_sat(3_000_000);

pub struct Users {
    pub quay: quay_client::Client,
    client: wallet::Bridge,
    signers: Vec<Signer>,
    keelchain: keel_client::Client,
    controls: keel_client::Controls,
    worth: Mutex<Vec<Amount>>,
}

fn script(rank: usize) -> ScriptBuf {
    KeyOutput::wallet(Wallets::refund_key(rank).x_only_public_key().0).script_pubkey().into()
}

impl Users {
    pub fn of(bridge: &Bridge) -> Self {
        Self::on(bridge, bridge.public.clone(), bridge.wallets.balances.clone())
    }

    /// The same users, with the same keys, on the Quay that `public` names.
    pub fn follow(self, bridge: &Bridge, public: Public) -> Self {
        Self::on(bridge, public, self.worth.into_inner().unwrap())
    }

    fn on(bridge: &Bridge, public: Public, worth: Vec<Amount>) -> Self {
        let quay = quay_client::Client::new(public.network.clone(), &public.quay_urls).unwrap();
        Self {
            signers: (0..COUNT).map(|rank| quay.signer(Wallets::key(rank))).collect(),
            client: wallet::Bridge::with_client(public, quay.clone()),
            quay,
            keelchain: bridge.keelchain.clone(),
            controls: bridge.controls.clone(),
            worth: Mutex::new(worth),
        }
    }

    /// Mines blocks one at a time, each once Quay has the last.
    pub async fn mine(&self, blocks: u32) {
        for _ in 0..blocks {
            self.controls.mine(1).await.unwrap();
            let tip = self.keelchain.tip().await.unwrap().hash;
            until(
                async || self.client.seen_by_quay().await.map(|it| it.tip.hash).ok(),
                |it| *it == Some(tip),
            )
            .await;
        }
    }

    pub async fn mine_until(&self, is_done: impl AsyncFn() -> bool) {
        let step = async || {
            let is_done = is_done().await;
            self.mine(u32::from(!is_done)).await;
            is_done
        };
        until(step, |is_done| *is_done).await;
    }

    pub async fn address(&self, rank: usize) -> DepositAddress {
        let (signer, refund_key) = (&self.signers[rank], Wallets::refund_key(rank));
        let terms = DepositTerms::new(signer.id().0, refund_key.x_only_public_key().0);
        self.client.open_address(signer, terms).await.unwrap()
    }

    /// Mines a deposit of each of `ranks`, and waits until Keelchain has its Sweep.
    pub async fn deposit(&self, ranks: &[usize]) -> Vec<(DepositAddress, Coin, Txid)> {
        let addresses = join_all(ranks.iter().map(|rank| self.address(*rank))).await;
        let pay = |it: &DepositAddress| TxOut { value: DEPOSIT, script_pubkey: it.script.clone() };
        let outpoints =
            self.controls.fund(&Vec::from_iter(addresses.iter().map(pay))).await.unwrap();
        ranks.iter().for_each(|rank| self.worth.lock().unwrap()[*rank] += DEPOSIT);
        let look = async || self.keelchain.spenders(&outpoints).await.unwrap();
        let sweeps = until(look, |all| all.iter().all(Option::is_some)).await;
        let coins = outpoints.iter().map(|&outpoint| Coin { outpoint, value: DEPOSIT });
        let all = addresses.into_iter().zip(coins).zip(sweeps);
        all.map(|((address, coin), sweep)| (address, coin, sweep.unwrap().txid)).collect()
    }

    /// The Refund of one of a user's deposits. It needs no node of the bridge.
    pub fn refund(
        bridge: &Bridge,
        rank: usize,
        at: &DepositAddress,
        coin: Coin,
    ) -> bitcoin::Transaction {
        let (_, roster) = bridge.first_roster();
        let (key, rate) = (Wallets::refund_key(rank), FeeRate::from_sat_per_vb_u32(20));
        at.refund(roster.context().unwrap(), coin, (&key, script(rank)), rate).unwrap()
    }

    pub async fn send(&self, from: usize, to: usize, amount: Amount) {
        let action = Action::transfer(self.signers[to].id(), amount);
        self.client
            .carry_out(self.signers[from].sign(self.quay.network().fee, action))
            .await
            .unwrap();
        self.worth.lock().unwrap()[from] -= amount;
        self.gain(to, amount);
    }

    /// Lets a second key sign for a user's account.
    pub async fn add_an_owner(&self, rank: usize) -> Policy {
        let signer = &self.signers[rank];
        let owners = vec![signer.id(), Wallets::key(COUNT).id()];
        let policy = Policy { threshold: 1, owners, hot_key: None };
        let action = Action::SetPolicy(policy.clone().into());
        self.client.carry_out(signer.sign(FEES_MAX / 30, action)).await.unwrap();
        policy
    }

    pub fn gain(&self, rank: usize, amount: Amount) {
        self.worth.lock().unwrap()[rank] += amount;
    }

    pub async fn withdraw(&self, rank: usize, amount: Amount) -> WithdrawalId {
        let request = self.client.withdrawal(&self.signers[rank], script(rank), amount, FEES_MAX);
        WithdrawalId(self.client.carry_out(request).await.unwrap().unwrap())
    }

    pub async fn withdraw_without_deadline(&self, rank: usize, amount: Amount) {
        let (signer, script) = (&self.signers[rank], script(rank));
        let request = self.client.withdrawal_without_deadline(signer, script, amount, FEES_MAX);
        self.client.carry_out(request).await.unwrap();
    }

    /// Everyone at once pays the next user a sum of its own, and asks to withdraw half a coin.
    pub async fn trade(&self) -> Vec<WithdrawalId> {
        join_all((0..COUNT).map(async |rank| {
            self.send(rank, (rank + 1) % COUNT, Amount::ONE_BTC / 8 * (1 + rank as u64)).await;
            self.withdraw(rank, Amount::ONE_BTC / 2).await
        }))
        .await
    }

    /// What each holds on Keelchain.
    pub async fn holdings(&self) -> Vec<Amount> {
        let scripts = Vec::from_iter((0..COUNT).map(script));
        let coins = self.keelchain.scan(&scripts).await.unwrap().unspents;
        let held = |script| {
            coins
                .iter()
                .filter(|it| it.output.script_pubkey == script)
                .map(|it| it.output.value)
                .sum()
        };
        scripts.into_iter().map(held).collect()
    }

    /// Mines until the users hold `total` on Keelchain.
    pub async fn until_paid(&self, total: Amount) {
        self.mine_until(async || self.holdings().await.into_iter().sum::<Amount>() >= total).await;
    }

    /// Everyone withdraws its whole balance, and must then hold all that is its own, and no more.
    pub async fn withdraw_everything(&self) {
        let ids = join_all((0..COUNT).map(async |rank| {
            let balance = self.quay.account(&self.signers[rank].id()).await.unwrap().value.balance;
            self.withdraw(rank, balance - FEES_MAX / 2).await
        }))
        .await;
        for id in ids {
            self.mine_until(async || {
                let row = self.quay.read(&keys::withdrawals(&id)).await.unwrap().value;
                row.is_none_or(|it| {
                    matches!(it.status, quay_state::bridge::WithdrawalStatus::Paid(_))
                })
            })
            .await;
        }
        let worth = self.worth.lock().unwrap().clone();
        for (rank, (held, worth)) in self.holdings().await.into_iter().zip(worth).enumerate() {
            assert!(
                (worth - FEES_MAX..=worth).contains(&held),
                "user {rank} has {held} of {worth}"
            );
        }
        assert_eq!(self.quay.read(&keys::defect(&())).await.unwrap().value, None);
    }
}
