//! `swap`: taking one, finishing those under way, and making a market.

use std::{collections::BTreeMap, path::PathBuf, time::Duration};

use anyhow::{Context, ensure};
use bitcoin::{Amount, OutPoint};
use quay_state::{Digest, LockId};
use serde::{Deserialize, Serialize};
use serde_json::json;
use tokio::time::sleep;

use super::{
    Report, Session, asking, coins,
    swap_arguments::{Making, SwapCommand, Taking},
};
use crate::swaps::{
    Deal, Direction, Maker, MakerClient, Notes, Prices, Progress, Stage, Swapper, UNLOCK_BLOCKS,
};

/// The pause between rounds is between these, by how quick the bridge's blocks are.
const ROUND_INTERVAL_MIN: Duration = Duration::from_millis(200);
const ROUND_INTERVAL_MAX: Duration = Duration::from_secs(2);
/// How many rounds pass before a search that has failed is made again.
const ROUNDS_A_SEARCH: u32 = 60;
/// A maker's funding costs about half of this at the normal rate.
const FEE_ALLOWANCE: Amount = Amount::from_sat(10_000);

/// How far a command that has yet to print its result has got. The same command goes on from there.
#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Begun {
    /// It may have made a lock in this slot.
    Slot(u64),
    /// It may have agreed to fund this lock, with this coin.
    Lock(LockId, OutPoint),
}

/// What a command needs once it has let go of the wallet's file, which others may use for the hours
/// that a swap takes.
struct Run {
    swapper: Swapper,
    notes: Notes,
    account: quay_state::AccountId,
    asks_first: bool,
    interval: Duration,
    shown: BTreeMap<LockId, String>,
}

/// Runs the command, and prints its result.
pub(super) async fn run(
    mut session: Session,
    command: SwapCommand,
    as_json: bool,
) -> anyhow::Result<()> {
    let (waits, again) = (session.waits, session.asked.again);
    if matches!(command, SwapCommand::In(_) | SwapCommand::Out { .. }) {
        ensure!(waits, "a swap takes no --no-wait, since this wallet must answer for its coins");
    }
    let mut folder = session.path.clone().into_os_string();
    folder.push(".swaps");
    let network = session.bridge.quay.network();
    let folder = PathBuf::from(folder).join(network.id.to_string());
    let interval =
        Duration::from_millis(network.turn_ms / 6).clamp(ROUND_INTERVAL_MIN, ROUND_INTERVAL_MAX);
    let mut swapper = Swapper::open(session.bridge.clone(), session.keys.clone(), &folder)?;
    swapper.reserved = session.reserved_coins();
    let (notes, account, asks_first) =
        (Notes::open(&folder)?, session.signer.id(), session.asks_first);
    session.save()?;
    drop(session);
    let mut run = Run { swapper, notes, account, asks_first, interval, shown: BTreeMap::new() };
    let (taking, confirmations) = match command {
        SwapCommand::Make(making) => return run.make(making, as_json).await,
        SwapCommand::Finish => return run.finish(waits).await.map(|report| report.print(as_json)),
        SwapCommand::In(taking) => (taking, None),
        SwapCommand::Out { taking, confirmations } => (taking, Some(confirmations)),
    };
    let order = Digest::of("wallet/swap-order", &(confirmations.is_some(), taking.amount, again));
    let order = format!("order-{order}");
    let lock = match confirmations {
        Some(confirmations) => run.begin_out(&order, &taking, confirmations).await?,
        None => run.begin_in(&order, &taking).await?,
    };
    let progress = run.follow(lock).await?;
    let is_swapped = progress.state == Some(Stage::Swapped);
    if is_swapped {
        report(&progress).print(as_json);
    }
    run.notes.remove(&order);
    ensure!(is_swapped, "{}", report(&progress).text);
    Ok(())
}

fn report(progress: &Progress) -> Report {
    let Progress { lock, direction, keelchain_amount, state, refund_height, trouble } = progress;
    let words = match (state, direction) {
        (None, _) => "can't be looked at".into(),
        (Some(Stage::Locked), _) => "is locked on Quay, and waits to be mined on Keelchain".into(),
        (Some(Stage::Funded), _) => "is mined on Keelchain, and waits for confirmations".into(),
        (Some(Stage::Claiming), _) => "is being claimed".into(),
        (Some(Stage::Unwinding), Direction::Out) => {
            format!(
                "is off: its coins return by themselves after block {}",
                refund_height + UNLOCK_BLOCKS
            )
        }
        (Some(Stage::Unwinding), Direction::In) => {
            format!("is off: keep this running, to take its coins back by block {refund_height}")
        }
        (Some(Stage::Swapped), _) => "is done".into(),
        (Some(Stage::Returned), _) => "was not made, and its coins are back on Quay".into(),
        (Some(Stage::Refunded), _) => "was not made, and its coins are back on Keelchain".into(),
        (Some(Stage::Cancelled), _) => "was not made, and its coins never left".into(),
        (Some(Stage::Lost), _) => "is lost: the other side has both payments".to_owned(),
    };
    let way = if *direction == Direction::In { "from" } else { "to" };
    let trouble = trouble.as_ref().map_or(String::new(), |trouble| format!(" ({trouble})"));
    let text =
        format!("Swap {lock}, of {} {way} Keelchain, {words}{trouble}.", coins(*keelchain_amount));
    Report { text, json: json!(progress) }
}

impl Run {
    /// Fails unless the price is within the limit, and the user agrees.
    fn agree(&self, taking: &Taking, receives: Amount, words: &str) -> anyhow::Result<()> {
        let fee = taking.amount.checked_sub(receives).unwrap_or_default();
        let most = taking.max_fee.unwrap_or(taking.amount / 100 + FEE_ALLOWANCE);
        ensure!(fee <= most, "nothing was sent: the maker asks {}; raise --max-fee", coins(fee));
        eprintln!("{words} The maker keeps {}, and Keelchain's fee comes on top.", coins(fee));
        eprintln!("If this is stopped, run it again or `ferry wallet swap finish` within 5 hours.");
        if self.asks_first { asking::confirm() } else { Ok(()) }
    }

    async fn begin_out(
        &mut self,
        order: &str,
        taking: &Taking,
        confirmations: u32,
    ) -> anyhow::Result<LockId> {
        let maker = MakerClient::new(&taking.maker);
        self.swapper.bridge().quay.refresh().await.context("can't reach Quay")?;
        let slot = self.swapper.find_locks().await?;
        let lock = match self.notes.read(order)? {
            Some(Begun::Slot(earlier)) if earlier < slot => {
                self.swapper.locks_in_slots(earlier, 1).await?[0]
            }
            _ => None,
        };
        // Another command may have filled that slot, and a lock that has returned since is over.
        let rows = self.swapper.bridge().read_locks(lock.as_slice()).await?;
        let is_own = rows.iter().flatten().any(|row| row.terms.amount == taking.amount);
        let lock = match lock.filter(|lock| is_own && self.swapper.has(*lock)) {
            Some(lock) => resumed(lock),
            None => {
                let quote = maker.quote(Direction::Out, taking.amount).await?;
                let (quay_amount, keelchain_amount) = (taking.amount, quote.receives);
                let words = format!(
                    "Pay {} on Quay for {} on Keelchain.",
                    coins(quay_amount),
                    coins(keelchain_amount)
                );
                self.agree(taking, keelchain_amount, &words)?;
                let (account, refund_key, coin) =
                    (quote.account, quote.key, quote.coin.context("the maker names no coin")?);
                self.notes.save(order, &Begun::Slot(slot))?;
                self.swapper
                    .lock(Deal {
                        quay_amount,
                        keelchain_amount,
                        confirmations,
                        account,
                        refund_key,
                        coin,
                    })
                    .await?
            }
        };
        if let Err(error) = maker.fund(lock).await {
            eprintln!(
                "The maker may not pay: {error:#}. If it doesn't, the lock returns by itself."
            );
        }
        Ok(lock)
    }

    async fn begin_in(&mut self, order: &str, taking: &Taking) -> anyhow::Result<LockId> {
        if let Some(Begun::Lock(lock, coin)) = self.notes.read(order)? {
            if !self.swapper.has_with(lock, coin) {
                self.search().await;
            }
            if self.swapper.has_with(lock, coin) {
                return Ok(resumed(lock));
            }
        }
        let (maker, free) = (MakerClient::new(&taking.maker), self.swapper.free_coins().await?);
        let held: Amount = free.iter().map(|coin| coin.value).sum();
        ensure!(held > taking.amount, crate::Error::TooFewCoins { held, needed: taking.amount });
        let quote = maker.quote(Direction::In, taking.amount).await?;
        let (quay_amount, keelchain_amount, confirmations) =
            (quote.receives, taking.amount, quote.confirmations);
        let words = format!(
            "Pay {} on Keelchain for {} on Quay, at confirmation {confirmations}.",
            coins(keelchain_amount),
            coins(quay_amount)
        );
        self.agree(taking, quay_amount, &words)?;
        let (account, refund_key, coin) = (self.account, self.swapper.key(), free[0].outpoint);
        let lock = maker
            .lock(&Deal { quay_amount, keelchain_amount, confirmations, account, refund_key, coin })
            .await?;
        self.notes.save(order, &Begun::Lock(lock, coin))?;
        let check = |made: &Deal| {
            let is_as_agreed =
                (made.quay_amount, made.keelchain_amount, made.confirmations, made.coin)
                    == (quay_amount, keelchain_amount, confirmations, coin);
            ensure!(is_as_agreed, "the maker's lock is not what it quoted");
            Ok(())
        };
        self.swapper.accept(lock, &check).await.context("nothing was sent")?;
        // The coin was free, so no earlier swap has it.
        ensure!(
            self.swapper.has_with(lock, coin),
            "nothing was sent: the maker named an earlier swap"
        );
        Ok(lock)
    }

    /// Says whether it has searched everywhere.
    async fn search(&mut self) -> bool {
        warn(self.swapper.recover().await)
    }

    /// Tends all of the wallet's swaps until this one has ended.
    async fn follow(&mut self, lock: LockId) -> anyhow::Result<Progress> {
        loop {
            let all = self.swapper.round().await;
            show(&mut self.shown, &all);
            let own = all.into_iter().find(|progress| progress.lock == lock);
            let own = own.context("the swap is gone")?;
            if own.state.is_some_and(Stage::has_ended) {
                return Ok(own);
            }
            sleep(self.interval).await;
        }
    }

    async fn finish(&mut self, waits: bool) -> anyhow::Result<Report> {
        let (mut latest, mut has_all) = (BTreeMap::new(), false);
        for round in 0.. {
            if !has_all && round % ROUNDS_A_SEARCH == 0 {
                has_all = self.search().await;
            }
            let all = self.swapper.round().await;
            show(&mut self.shown, &all);
            let have_ended =
                all.iter().all(|progress| progress.state.is_some_and(Stage::has_ended));
            latest.extend(all.into_iter().map(|progress| (progress.lock, progress)));
            if have_ended || !waits {
                break;
            }
            sleep(self.interval).await;
        }
        let mut list =
            Report::list("swaps", latest.values().map(report).collect(), "No swap was found.");
        list.json["is_whole"] = has_all.into();
        Ok(list)
    }

    async fn make(mut self, making: Making, as_json: bool) -> anyhow::Result<()> {
        let Making {
            listen,
            fee_millionths,
            max_amount: amount_max,
            confirmations,
            max_unfunded: unfunded_max,
        } = making;
        let mut has_all = self.search().await;
        let (listener, shutdown) =
            (node_runtime::listen(listen)?, node_runtime::shutdown_on_signal()?);
        let Self { swapper, .. } = self;
        let maker =
            Maker::new(swapper, Prices { fee_millionths, amount_max, confirmations, unfunded_max });
        let url = format!("http://{}", listener.local_addr()?);
        Report { text: format!("Making swaps at {url}"), json: json!({ "url": url }) }
            .print(as_json);
        let tend = async {
            for round in 1u32.. {
                show(&mut self.shown, &maker.round().await);
                sleep(self.interval).await;
                if !has_all && round % ROUNDS_A_SEARCH == 0 {
                    has_all = warn(maker.recover().await);
                }
            }
        };
        tokio::select! {
            () = node_runtime::serve(listener, maker.routes(), shutdown) => Ok(()),
            () = tend => Ok(()),
        }
    }
}

/// Says whether there is nothing to warn of.
fn warn(failures: Vec<anyhow::Error>) -> bool {
    failures.iter().for_each(|failure| eprintln!("Some swaps may be missing: {failure:#}"));
    failures.is_empty()
}

fn resumed(lock: LockId) -> LockId {
    eprintln!(
        "An earlier run of this command began this swap, so no other is made. To swap another time, add --again."
    );
    lock
}

/// Shows what has changed.
fn show(shown: &mut BTreeMap<LockId, String>, all: &[Progress]) {
    shown.retain(|lock, _| all.iter().any(|progress| progress.lock == *lock));
    for progress in all {
        let line = report(progress).text;
        let old = shown.insert(progress.lock, line.clone());
        // One that had ended before this command began is no news.
        if old.map_or(!progress.state.is_some_and(Stage::has_ended), |old| old != line) {
            eprintln!("  {line}");
        }
    }
}
