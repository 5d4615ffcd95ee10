//! Pairs of wallets that swap a step at a time, on a bridge whose blocks the test mines.

use std::time::{Duration, Instant};

use bitcoin::{Amount, OutPoint, Transaction, TxOut, secp256k1::rand::random};
use futures::future::join_all;
use harness::{bridge::Wallets, playground};
use keel_client::Located;
use quay_state::{AccountId, Lock, LockId, LockTerms, Payment, PaymentKey, Secret};
use tempfile::TempDir;
use tx_graph::{Coin, Draft, output::SwapOutput};
use wallet::swaps::{
    CLAIM_BLOCKS, COMEBACK_BLOCKS, Deal, FUNDING_BLOCKS, Stage, Swapper, UNLOCK_BLOCKS,
};
use wallet::{Bridge, Keys, Public};

use crate::wallet::user::{PATIENCE, Town};

/// From a swap's start until its refund.
pub const REFUND_BLOCKS: u32 = FUNDING_BLOCKS + 4 + COMEBACK_BLOCKS + CLAIM_BLOCKS;
pub const CLAIMER: usize = 0;
pub const FUNDER: usize = 1;
/// The claimer starts with this on Quay, and the funder on Keelchain.
pub const COIN: Amount = Amount::from_sat(5_000_000);
const AMOUNT: Amount = Amount::from_sat(4_000_000);
/// Over what a funding and a refund cost at a hundred times the normal rate, and far under `AMOUNT`.
const FEES_MAX: Amount = Amount::from_sat(600_000);

pub struct Side {
    pub keys: Keys,
    public: Public,
    disk: TempDir,
    has_lost_its_disk: bool,
    /// None while it is dead.
    swapper: Option<Swapper>,
    stage: Option<Stage>,
}

pub struct Pair {
    pub sides: [Side; 2],
    bridge: Bridge,
    lock: LockId,
    coin: OutPoint,
}

pub struct Market {
    pub town: Town,
    pub pairs: Vec<Pair>,
    began_at: u32,
}

/// Gives each account `amount` on Quay.
pub async fn fund_on_quay(town: &Town, accounts: &[AccountId], amount: Amount) {
    let quay = Bridge::new(town.bridge.public.clone()).unwrap().quay;
    let payments = accounts.iter().map(|to| Payment { to: *to, amount, memo: String::new() });
    let (rich, key) = (quay.signer(Wallets::key(0)), PaymentKey(accounts[0].0));
    assert!(quay.pay_many(&rich, key, payments.collect()).await.unwrap().value.is_accepted());
}

/// Waits until the indexer lists `lock` as `payee`'s newest.
async fn until_listed(bridge: &Bridge, payee: AccountId, lock: LockId) {
    let is_listed = |newest: Vec<(LockId, Lock)>| newest.iter().any(|(id, _)| *id == lock);
    let indexed = async {
        while !bridge.locks_of(payee, 1).await.is_ok_and(is_listed) {
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    };
    tokio::time::timeout(PATIENCE, indexed).await.unwrap();
}

impl Side {
    fn new(public: &Public) -> Self {
        let (keys, disk) =
            (Keys::from_mnemonic(&Keys::new_mnemonic()), tempfile::tempdir().unwrap());
        let mut side = Self {
            keys,
            public: public.clone(),
            disk,
            has_lost_its_disk: false,
            swapper: None,
            stage: None,
        };
        side.start();
        side
    }

    fn start(&mut self) -> &mut Swapper {
        let bridge = Bridge::new(self.public.clone()).unwrap();
        self.swapper.insert(Swapper::open(bridge, self.keys.clone(), self.disk.path()).unwrap())
    }

    pub fn kill(&mut self, keeps_its_disk: bool) {
        (self.swapper, self.has_lost_its_disk) = (None, !keeps_its_disk);
        if !keeps_its_disk {
            self.disk = tempfile::tempdir().unwrap();
        }
    }

    /// With a new disk, it searches until it has searched everywhere, as a maker does.
    pub async fn revive(&mut self) {
        let (must_search, deadline) = (self.has_lost_its_disk, Instant::now() + PATIENCE);
        let swapper = self.start();
        while must_search && let [failure, ..] = &swapper.recover().await[..] {
            assert!(Instant::now() < deadline, "{failure:#}");
            tokio::time::sleep(Duration::from_millis(200)).await;
        }
    }

    /// With a new disk, while no node of Quay's is up.
    pub async fn revive_in_a_halt(&mut self) {
        let failures = self.start().recover().await;
        assert!(
            matches!(&failures[..], [only] if only.to_string().contains("Quay")),
            "{failures:?}"
        );
    }

    pub fn take_swapper(&mut self) -> Swapper {
        self.swapper.take().unwrap()
    }

    /// A copy of its disk.
    pub fn back_up(&self) -> TempDir {
        let copy = tempfile::tempdir().unwrap();
        for file in std::fs::read_dir(self.disk.path()).unwrap().map(Result::unwrap) {
            std::fs::copy(file.path(), copy.path().join(file.file_name())).unwrap();
        }
        copy
    }

    pub fn kill_and_restore(&mut self, backup: TempDir) {
        self.kill(true);
        self.disk = backup;
    }

    /// Has a dead claimer send one claim, as if its secret were out already.
    pub async fn claim_however_late(&mut self) {
        let note = std::fs::read_dir(self.disk.path()).unwrap().next().unwrap().unwrap().path();
        let text = std::fs::read_to_string(&note).unwrap();
        std::fs::write(note, text.replace("\"has_shown\":false", "\"has_shown\":true")).unwrap();
        let progress = self.start().round().await.remove(0);
        assert_eq!((progress.state, progress.trouble), (Some(Stage::Claiming), None));
        self.kill(true);
    }

    async fn round(&mut self) {
        let Some(swapper) = &mut self.swapper else { return };
        for progress in swapper.round().await {
            assert_ne!(progress.state, Some(Stage::Lost));
            self.stage = progress.state;
            progress.trouble.inspect(|trouble| eprintln!("{:?}: {trouble}", progress.state));
        }
    }
}

impl Pair {
    pub fn stages(&self) -> [Option<Stage>; 2] {
        [CLAIMER, FUNDER].map(|side| self.sides[side].stage)
    }

    async fn spender(&self, outpoint: OutPoint) -> Option<Located> {
        let keelchain = &self.bridge.keelchain;
        let by = keelchain.spenders(&[outpoint]).await.unwrap().remove(0)?;
        keelchain.transaction(by.txid).await.unwrap()
    }

    /// Has its funder agree, if that is alive.
    pub async fn accept(&mut self) -> anyhow::Result<()> {
        let Some(funder) = &mut self.sides[FUNDER].swapper else { return Ok(()) };
        funder.accept(self.lock, &|_| Ok(())).await
    }

    pub async fn row(&self) -> Lock {
        self.bridge.quay.read_lock(self.lock).await.unwrap().value.unwrap()
    }

    pub async fn funding(&self) -> Option<Located> {
        self.spender(self.coin).await
    }

    pub async fn claim(&self) -> Option<Located> {
        self.spender(OutPoint::new(self.funding().await?.transaction.compute_txid(), 0)).await
    }

    /// Unlocks, as a funder that has seen `claim` can whatever has become of that.
    pub async fn unlock_by(&self, claim: &Transaction) {
        let secret = Secret(SwapOutput::secret_in(&claim.input[0].witness).unwrap());
        let unlocked = async {
            while self.bridge.quay.unlock(self.lock, secret).await.is_err() {
                tokio::time::sleep(Duration::from_millis(200)).await;
            }
        };
        tokio::time::timeout(PATIENCE, unlocked).await.unwrap();
    }

    /// A rival of the funding.
    pub fn spend_coin(&self, outputs: Vec<TxOut>) -> Transaction {
        let keys = &self.sides[FUNDER].keys;
        let input = keys.output().spend(Coin { outpoint: self.coin, value: COIN });
        Draft::v2(vec![input], outputs)
            .unwrap()
            .sign(keys.keypair().unwrap())
            .unwrap()
            .finish()
            .unwrap()
    }

    /// Checks by the ledgers alone that each side has all of its coins, less fees. Says whether they swapped.
    pub async fn check_whole(&self) -> bool {
        self.bridge.quay.refresh().await.unwrap();
        let mut held = Vec::new();
        for side in &self.sides {
            let on_quay =
                self.bridge.quay.account(&side.keys.account.id()).await.unwrap().value.balance;
            let on_keelchain = wallet::balance(&self.bridge.keelchain, &side.keys).await.unwrap().0;
            assert!(
                (COIN - FEES_MAX..=COIN).contains(&(on_quay + on_keelchain)),
                "{on_quay} and {on_keelchain}"
            );
            held.push(on_quay);
        }
        held[FUNDER] == AMOUNT
    }
}

impl Market {
    /// Each claimer has locked, and the indexer lists that.
    pub async fn open(count: usize) -> Self {
        Self::open_in(Town::with_no_blocks().await, count).await
    }

    pub async fn open_in(town: Town, count: usize) -> Self {
        Self::open_on(town, count, None).await
    }

    /// If there is a `gift`, each lock names a coin of that size, which the newest block pays its funder.
    pub async fn open_on(town: Town, count: usize, gift: Option<Amount>) -> Self {
        let index_urls = vec![playground::start_relay(&town.bridge).await.unwrap()];
        let public = &Public { index_urls, ..town.bridge.public.clone() };
        let all = Vec::from_iter((0..count).map(|_| [Side::new(public), Side::new(public)]));
        fund_on_quay(
            &town,
            &Vec::from_iter(all.iter().map(|sides| sides[CLAIMER].keys.account.id())),
            COIN,
        )
        .await;
        let mut coins = Vec::new();
        for value in [COIN].into_iter().chain(gift) {
            let gifts = all.iter().map(|sides| sides[FUNDER].keys.output().holding(value));
            coins = town.bridge.controls.fund(&Vec::from_iter(gifts)).await.unwrap();
        }
        let (began_at, mut pairs) = (town.bridge.keelchain.tip().await.unwrap().height, Vec::new());
        for (mut sides, coin) in all.into_iter().zip(coins) {
            let (account, refund_key) =
                (sides[FUNDER].keys.account.id(), sides[FUNDER].keys.descriptor.key());
            let deal = Deal {
                quay_amount: AMOUNT,
                keelchain_amount: AMOUNT,
                confirmations: 4,
                account,
                refund_key,
                coin,
            };
            let claimer = sides[CLAIMER].swapper.as_mut().unwrap();
            claimer.bridge().quay.refresh().await.unwrap();
            let (lock, bridge) = (claimer.lock(deal).await.unwrap(), claimer.bridge().clone());
            pairs.push(Pair { sides, bridge, lock, coin });
        }
        let Pair { bridge, sides, lock, .. } = pairs.last().unwrap();
        until_listed(bridge, sides[FUNDER].keys.account.id(), *lock).await;
        Self { town, pairs, began_at }
    }

    /// Returns once the indexer lists them all.
    pub async fn lock_as_a_stranger(&self, mut locks: Vec<LockTerms>) {
        let bridge = &self.pairs[0].bridge;
        let (rich, last) = (bridge.quay.signer(Wallets::key(0)), locks.pop().unwrap());
        let lock = async |terms| {
            let (id, answer) = bridge.quay.lock(&rich, PaymentKey(random()), terms).await;
            assert!(answer.unwrap().value.is_accepted());
            id
        };
        for locks in locks.chunks(200) {
            join_all(locks.iter().cloned().map(lock)).await;
        }
        until_listed(bridge, last.to, lock(last).await).await;
    }

    /// Each funder that is alive agrees.
    pub async fn accept(&mut self) {
        for pair in &mut self.pairs {
            pair.accept().await.unwrap();
        }
    }

    pub async fn revive(&mut self) {
        for side in self.pairs.iter_mut().flat_map(|pair| &mut pair.sides) {
            if side.swapper.is_none() {
                side.revive().await;
            }
        }
    }

    /// Every claimer that is alive takes a step, and then every funder.
    pub async fn round(&mut self) {
        for side in [CLAIMER, FUNDER] {
            for pairs in self.pairs.chunks_mut(4) {
                join_all(pairs.iter_mut().map(|pair| pair.sides[side].round())).await;
            }
        }
    }

    pub async fn mine(&self, blocks: u32) {
        self.town.bridge.controls.mine(blocks).await.unwrap();
    }

    /// With a round after each block.
    pub async fn mine_slowly(&mut self, blocks: u32) {
        for _ in 0..blocks {
            self.mine(1).await;
            self.round().await;
        }
    }

    /// Mines until `is_done`, for 20 blocks at most.
    pub async fn until(&mut self, is_done: impl Fn(&Self) -> bool) {
        for _ in 0..20 {
            self.mine_slowly(1).await;
            if is_done(self) {
                return;
            }
        }
        panic!("it never came");
    }

    /// Takes rounds, and mines nothing, until `is_done` holds for every side that is alive and has a swap.
    /// No number of rounds would do, since a side may read from a node that lags, or give up on a slow one.
    async fn rounds_until(&mut self, is_done: impl Fn(usize, Stage) -> bool) {
        let deadline = Instant::now() + PATIENCE;
        loop {
            self.round().await;
            let sides = self.pairs.iter().flat_map(|pair| pair.sides.iter().enumerate());
            let mut alive = sides.filter(|(_, side)| side.swapper.is_some());
            if alive.all(|(nth, side)| side.stage.is_none_or(|stage| is_done(nth, stage))) {
                return;
            }
            let stages = Vec::from_iter(self.pairs.iter().map(Pair::stages));
            assert!(Instant::now() < deadline, "{stages:?}");
            tokio::time::sleep(Duration::from_millis(200)).await;
        }
    }

    /// Takes rounds, and mines nothing, until one pair's lock has ended. Says whether it was unlocked.
    pub async fn until_ended(&mut self, nth: usize) -> bool {
        let deadline = Instant::now() + PATIENCE;
        loop {
            self.round().await;
            let lock = self.pairs[nth].row().await;
            if !lock.holds_coins() {
                return matches!(lock.state, quay_state::LockState::Unlocked { .. });
            }
            assert!(Instant::now() < deadline, "it still holds its coins");
            tokio::time::sleep(Duration::from_millis(200)).await;
        }
    }

    /// Mines until Keelchain is `blocks` past the swaps' start, if it isn't yet.
    pub async fn mine_to(&self, blocks: u32) {
        let tip = self.town.bridge.keelchain.tip().await.unwrap().height;
        if let Some(left @ 1..) = (self.began_at + blocks).checked_sub(tip) {
            self.mine(left).await;
        }
    }

    /// Lets each funder that has the secret unlock, mines past every lock's timeout, and takes rounds
    /// until each lock and each side's swap has ended.
    pub async fn settle(&mut self) {
        self.rounds_until(|side, stage| (side, stage) != (FUNDER, Stage::Claiming)).await;
        self.mine(1).await;
        self.mine_to(REFUND_BLOCKS + UNLOCK_BLOCKS).await;
        let (bridge, locks) =
            (self.pairs[0].bridge.clone(), Vec::from_iter(self.pairs.iter().map(|pair| pair.lock)));
        let wait = async {
            while !bridge.read_locks(&locks).await.is_ok_and(|rows| {
                rows.iter().all(|row| row.as_ref().is_some_and(|it| !it.holds_coins()))
            }) {
                self.round().await;
                tokio::time::sleep(Duration::from_millis(200)).await;
            }
        };
        tokio::time::timeout(PATIENCE, wait).await.unwrap();
        self.rounds_until(|_, stage| stage.has_ended()).await;
    }
}
