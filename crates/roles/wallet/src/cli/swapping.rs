//! `swap`: taking one, finishing those under way, and making a market.

use std::{collections::BTreeMap, time::Duration};

use anyhow::{Context, anyhow, ensure};
use quay_state::{Digest, LockId};
use serde_json::json;
use tokio::time::sleep;

use super::{
    Report, Session, asking, coins,
    ending::check_is_meant,
    swap_arguments::{Making, SwapCommand, Taking},
};
use crate::swaps::{
    Deal, Direction, Maker, MakerClient, Order, Prices, Progress, ROUNDS_A_SEARCH, Stage, Swapper,
    Taken, TooDear, UNLOCK_BLOCKS, notes_folder,
};

/// What a command needs once it has let go of the wallet's file, which others may use for the hours
/// that a swap takes.
struct Run {
    swapper: Swapper,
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
    let folder = notes_folder(&session.path, &session.bridge);
    let mut swapper = Swapper::open(session.bridge.clone(), session.keys.clone(), &folder)?;
    swapper.reserved = session.reserved_coins();
    let (asks_first, interval) = (session.asks_first, swapper.round_interval());
    session.save()?;
    let mut run = Run { swapper, interval, shown: BTreeMap::new() };
    let (taking, confirmations) = match command {
        SwapCommand::Make(making) => {
            drop(session);
            return run.make(making, as_json).await;
        }
        SwapCommand::Finish => {
            drop(session);
            return run.finish(waits).await.map(|report| report.print(as_json));
        }
        SwapCommand::In(taking) => (taking, None),
        SwapCommand::Out { taking, confirmations } => (taking, Some(confirmations)),
    };
    let name = Digest::of("wallet/swap-order", &(confirmations.is_some(), taking.amount, again));
    let repeats = session.repeats_of(&format!("swap {name}"));
    drop(session);
    let Taking { amount, maker, max_fee } = taking;
    let order = Order { amount, fee_max: max_fee, confirmations };
    let agree = |deal: &Deal| {
        check_is_meant(&repeats, asks_first)?;
        agree(deal, order.direction(), asks_first)
    };
    let taken = run.swapper.take(name, (&MakerClient::new(&maker), order), &agree).await;
    let Taken { lock, is_resumed, refusal } =
        taken.map_err(|error| match error.is::<TooDear>() {
            true => anyhow!("{error}; raise --max-fee"),
            false => error,
        })?;
    if is_resumed {
        eprintln!(
            "An earlier run of this command began this swap, so no other is made. To swap another time, add --again."
        );
    }
    if let Some(error) = refusal {
        eprintln!("The maker may not pay: {error:#}. If it doesn't, the lock returns by itself.");
    }
    let progress = run.follow(lock).await?;
    let (report, is_swapped) = (report(&progress), progress.state == Some(Stage::Swapped));
    if is_swapped {
        report.print(as_json);
    }
    if is_swapped || progress.state == Some(Stage::Lost) {
        repeats.note(&report.text)?;
    }
    run.swapper.forget_order(name);
    ensure!(is_swapped, "{}", report.text);
    repeats.exit()
}

/// Shows the price, and fails unless the user agrees.
fn agree(deal: &Deal, direction: Direction, asks_first: bool) -> anyhow::Result<()> {
    let Deal { quay_amount, keelchain_amount, confirmations, .. } = *deal;
    let (on_quay, on_keelchain) = (coins(quay_amount), coins(keelchain_amount));
    let (words, fee) = match direction {
        Direction::Out => (
            format!("Pay {on_quay} on Quay for {on_keelchain} on Keelchain."),
            quay_amount.checked_sub(keelchain_amount),
        ),
        Direction::In => (
            format!(
                "Pay {on_keelchain} on Keelchain for {on_quay} on Quay, at confirmation {confirmations}."
            ),
            keelchain_amount.checked_sub(quay_amount),
        ),
    };
    eprintln!(
        "{words} The maker keeps {}, and Keelchain's fee comes on top.",
        coins(fee.unwrap_or_default())
    );
    eprintln!("If this is stopped, run it again or `ferry wallet swap finish` within 5 hours.");
    if asks_first { asking::confirm() } else { Ok(()) }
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
