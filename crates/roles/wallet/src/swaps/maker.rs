//! A maker: it quotes prices over HTTP, and takes the other side of anyone's swap with its own coins.

use std::{
    collections::{BTreeMap, HashMap},
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::{Context, ensure};
use axum::{Json, Router, extract::State, http::StatusCode, routing::post};
use bitcoin::{Amount, OutPoint};
use params::fee_at;
use quay_state::LockId;
use tokio::sync::Mutex;
use tower_http::cors::CorsLayer;

use super::{
    Deal, Direction, Progress, Quote, SWAP_MIN, Stage, Swapper,
    quotes::{Asking, Locked, Locking, Refusal},
};
use crate::{coins, paying};

/// A funding with one input, its markers and its change.
const FUNDING_VBYTES: u64 = 332;
const CLAIM_VBYTES: u64 = 140;
/// A keyed lock with a swap's memo, in least fees.
const LOCK_FEES: u64 = 6;
const MARKERS: Amount = Amount::from_sat(2 * 330);
/// For this long a quote holds, whatever Keelchain's fees do.
const QUOTE_LIFETIME: Duration = Duration::from_secs(120);
const QUOTES_MAX: usize = 10_000;
const SWAPS_MAX: usize = 256;
/// A call waits no longer than this for its turn, and takes no longer, so that rounds are never far apart.
const CALL_PATIENCE: Duration = Duration::from_secs(20);
/// How many calls may wait for their turn. Each that is ahead of a round delays it.
const CALLS_MAX: usize = 8;

/// What a maker asks.
#[derive(Debug, Clone, Copy)]
pub struct Prices {
    /// Its share of each swap, in millionths. It adds what the ledgers charge it.
    pub fee_millionths: u32,
    /// The most that a taker may pay.
    pub amount_max: Amount,
    /// How deep a taker's funding must be.
    pub confirmations: u32,
    /// How many of its locks may wait for a funding. Asking for one is free, and it ties its coins up.
    pub unfunded_max: usize,
}

struct Desk {
    swapper: Swapper,
    prices: Prices,
    /// By direction and amount: the most that it has lately offered, and when.
    quotes: HashMap<(bool, Amount), (Amount, Instant)>,
    /// When each coin was last in a quote, so that two takers seldom get the same.
    quoted: BTreeMap<OutPoint, Instant>,
    /// Its locks that hold coins and have no mined funding.
    unfunded: Vec<LockId>,
}

/// Clones share everything.
#[derive(Clone)]
pub struct Maker {
    desk: Arc<Mutex<Desk>>,
    calls: Arc<tokio::sync::Semaphore>,
}

type Answer<T> = Result<Json<T>, (StatusCode, Json<Refusal>)>;

impl Maker {
    /// It has only the swaps that `swapper` has, so have that [recover](Swapper::recover) first.
    pub fn new(swapper: Swapper, prices: Prices) -> Self {
        let (quotes, quoted, unfunded) = Default::default();
        let desk = Arc::new(Mutex::new(Desk { swapper, prices, quotes, quoted, unfunded }));
        Self { desk, calls: Arc::new(tokio::sync::Semaphore::new(CALLS_MAX)) }
    }

    /// Its three calls. They take no credentials, so any page may make them.
    pub fn routes(&self) -> Router {
        let quote = async |State(maker): State<Self>, Json(asking): Json<Asking>| {
            maker.in_turn(|mut desk| async move { desk.quote(asking).await }).await
        };
        let lock = async |State(maker): State<Self>, Json(locking): Json<Locking>| {
            maker.in_turn(|mut desk| async move { desk.lock(locking).await }).await
        };
        let fund = async |State(maker): State<Self>, Json(locked): Json<Locked>| {
            maker.in_turn(|mut desk| async move { desk.fund(locked).await }).await
        };
        let routes = Router::new().route("/v1/quotes", post(quote)).route("/v1/locks", post(lock));
        routes
            .route("/v1/fundings", post(fund))
            .layer(CorsLayer::permissive())
            .with_state(self.clone())
    }

    async fn in_turn<T, F: Future<Output = anyhow::Result<T>>>(
        &self,
        call: impl FnOnce(tokio::sync::OwnedMutexGuard<Desk>) -> F,
    ) -> Answer<T> {
        let refusal = |status, message| (status, Json(Refusal { message }));
        let busy = || refusal(StatusCode::SERVICE_UNAVAILABLE, "it is busy: try again".into());
        let _place = self.calls.try_acquire().map_err(|_| busy())?;
        let turn = async { call(self.desk.clone().lock_owned().await).await };
        let answer = tokio::time::timeout(CALL_PATIENCE, turn).await.map_err(|_| busy())?;
        // Only the outermost words, since a cause may name its own nodes.
        answer.map(Json).map_err(|why| refusal(StatusCode::UNPROCESSABLE_ENTITY, why.to_string()))
    }

    /// Takes each of its swaps a step further.
    #[tasks::boxed]
    pub async fn round(&self) -> Vec<Progress> {
        let mut desk = self.desk.lock().await;
        let all = desk.swapper.round().await;
        let is_unfunded = |it: &&Progress| {
            it.direction == Direction::Out
                && matches!(it.state, None | Some(Stage::Locked | Stage::Unwinding))
        };
        desk.unfunded = all.iter().filter(is_unfunded).map(|it| it.lock).collect();
        all
    }

    /// As [`Swapper::recover`].
    #[tasks::boxed]
    pub async fn recover(&self) -> Vec<anyhow::Error> {
        self.desk.lock().await.swapper.recover().await
    }
}

impl Desk {
    /// The most that it gives for `amount`: by today's fees, or by a quote that still holds.
    async fn receives(&self, direction: Direction, amount: Amount) -> anyhow::Result<Amount> {
        let (Prices { fee_millionths, amount_max, .. }, bridge) =
            (self.prices, &self.swapper.bridge);
        ensure!(amount <= amount_max, "the most that it swaps is {}", coins(amount_max));
        let agreed = self.swapper.swaps.values().filter(|swap| swap.is_agreed());
        ensure!(agreed.count() < SWAPS_MAX, "it has too many swaps under way");
        let rate = paying::fee_rate(&bridge.keelchain).await.context("it can't reach Keelchain")?;
        let costs = match direction {
            Direction::Out => fee_at(rate, FUNDING_VBYTES) + MARKERS,
            Direction::In => fee_at(rate, CLAIM_VBYTES) + bridge.quay.network().fee * LOCK_FEES,
        };
        let share = u128::from(amount.to_sat()) * u128::from(fee_millionths) / 1_000_000;
        let now = amount.checked_sub(costs + Amount::from_sat(share as u64)).unwrap_or_default();
        let quoted = self.quotes.get(&(direction == Direction::In, amount));
        let quoted = quoted.filter(|(_, at)| at.elapsed() < QUOTE_LIFETIME);
        Ok(quoted.map_or(now, |(receives, _)| now.max(*receives)))
    }

    async fn quote(&mut self, Asking { direction, amount }: Asking) -> anyhow::Result<Quote> {
        let receives = self.receives(direction, amount).await?;
        ensure!(receives >= SWAP_MIN, "a swap must be of {} or more, after fees", coins(SWAP_MIN));
        let (account, now) = (self.swapper.signer.id(), Instant::now());
        let coin = match direction {
            Direction::In => {
                ensure!(
                    self.unfunded.len() < self.prices.unfunded_max,
                    "too many of its locks wait for a funding"
                );
                let held = self
                    .swapper
                    .bridge
                    .quay
                    .account(&account)
                    .await
                    .context("it can't reach Quay")?;
                ensure!(held.value.balance > amount, "it has too little on Quay");
                None
            }
            Direction::Out => {
                let free = self.swapper.free_coins().await.context("it can't reach Keelchain")?;
                ensure!(
                    free.iter().map(|coin| coin.value).sum::<Amount>() > amount,
                    "it has too little on Keelchain"
                );
                self.quoted.retain(|_, at| at.elapsed() < QUOTE_LIFETIME);
                let usable = self.swapper.able_to_fund(free, amount).await;
                let usable = usable.context("it can't reach Keelchain")?;
                let coin = usable
                    .iter()
                    .min_by_key(|coin| (coin.value < amount, self.quoted.get(&coin.outpoint)));
                let coin = coin.context("its coins are too small until one is buried")?.outpoint;
                self.quoted.insert(coin, now);
                Some(coin)
            }
        };
        self.quotes.retain(|_, (_, at)| at.elapsed() < QUOTE_LIFETIME);
        if self.quotes.len() < QUOTES_MAX {
            // Asking again must not keep an old price alive.
            self.quotes.entry((direction == Direction::In, amount)).or_insert((receives, now));
        }
        Ok(Quote {
            receives,
            account,
            key: self.swapper.key(),
            confirmations: self.prices.confirmations,
            coin,
        })
    }

    async fn lock(&mut self, asked: Locking) -> anyhow::Result<Locked> {
        let Locking { amount, receives, account, key, coin } = asked;
        ensure!(receives <= self.receives(Direction::In, amount).await?, "its price has changed");
        ensure!(
            self.unfunded.len() < self.prices.unfunded_max,
            "too many of its locks wait for a funding"
        );
        let found = self
            .swapper
            .bridge
            .keelchain
            .coin(coin, true)
            .await
            .context("it can't reach Keelchain")?;
        let is_new = self.swapper.swaps.values().all(|swap| swap.coin != coin);
        ensure!(found.is_some() && is_new, "that coin is spent, or in another swap");
        self.swapper.find_locks().await.context("it can't reach Quay")?;
        let (quay_amount, keelchain_amount, confirmations) =
            (receives, amount, self.prices.confirmations);
        let deal =
            Deal { quay_amount, keelchain_amount, confirmations, account, refund_key: key, coin };
        let lock = self.swapper.lock(deal).await.context("it couldn't lock its coins")?;
        self.unfunded.push(lock);
        Ok(Locked { lock })
    }

    async fn fund(&mut self, Locked { lock }: Locked) -> anyhow::Result<Locked> {
        let quay = &self.swapper.bridge.quay;
        let row = async { quay.refresh().await.and(quay.read_lock(lock).await) };
        let row =
            row.await.context("it can't reach Quay")?.value.context("Quay has no such lock")?;
        let most = self.receives(Direction::Out, row.terms.amount).await?;
        let check = |deal: &Deal| {
            ensure!(deal.keelchain_amount <= most, "its price has changed");
            Ok(())
        };
        self.swapper.accept(lock, &check).await?;
        Ok(Locked { lock })
    }
}
