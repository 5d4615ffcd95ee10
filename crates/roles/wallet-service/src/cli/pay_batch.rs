//! `ferry wallet pay-batch`.

use std::{collections::BTreeMap, fs::File, path::PathBuf, time::Duration};

use anyhow::{Context as _, anyhow, ensure};
use bitcoin::Amount;
use serde_json::json;
use wallet::cli::{confirm, parse_coins};

use super::context::{Context, Paying};
use crate::{
    batch::{Plan, read_rows, write_results},
    payouts::{Conflict, KeyRows, Order, Origin, PayoutState, Sender, track},
};

const PROGRESS_EVERY: Duration = Duration::from_secs(1);

/// The arguments of `ferry wallet pay-batch`.
#[derive(Debug, clap::Args)]
pub struct PayBatch {
    /// A CSV file with the columns id, address and coins, and perhaps memo and reference. An address
    /// is a Quay account or a Keelchain address.
    file: PathBuf,
    /// The most to pay in fees for each withdrawal; by default, a quarter more than its quote.
    #[arg(long, value_parser = parse_coins)]
    max_fee: Option<Amount>,
    /// Where to write each row's result. By default NAME.csv gets NAME.results.csv.
    #[arg(long, value_name = "FILE")]
    results: Option<PathBuf>,
    /// Only check the file and show its totals.
    #[arg(long)]
    dry_run: bool,
    #[command(flatten)]
    paying: Paying,
}

impl PayBatch {
    pub(super) async fn run(self, context: &Context) -> anyhow::Result<()> {
        let (public, fee_max) = (context.network.load()?, self.max_fee.map(Amount::to_sat));
        let unpaid = || format!("nothing was sent for {}", self.file.display());
        let check = |order| Order { fee_max, ..order }.checked(&public.network, &public.settings);
        let mut rows = read_rows(&self.file, check).with_context(unpaid)?;
        let keys = context.keys()?;
        let account = self.paying.place.open(context, public, keys.account.id()).await?;
        let (outlook, sender) = (self.paying.check(&account, &keys).await?, account.sender(&keys));
        let (journal, keys) =
            (&account.journal, Vec::from_iter(rows.iter().map(|it| it.key.clone())));
        sender.look_up_unkeyed(&keys).await.with_context(unpaid)?;
        let used = KeyRows::read(&account.bridge, account.address.id(), &keys)
            .await
            .with_context(unpaid)?;
        let plan = Plan::of(&mut rows, &account, &outlook, &used).await.with_context(unpaid)?;
        if self.dry_run {
            context.print(&plan.to_string(), &plan);
            return Ok(());
        }
        let results = self.results_file().with_context(unpaid)?;
        agree_to(&plan, context)?;
        let unwritable = || format!("can't write {}", results.display());
        let out = File::create(&results).with_context(unwritable).with_context(unpaid)?;

        let orders = rows.iter().map(|row| (row.id.clone(), row.order.clone())).collect();
        let taken =
            |Conflict(ids)| anyhow!("other payouts have just taken the ids {}", ids.join(", "));
        journal.accept(orders, Origin::File).await?.map_err(taken).with_context(unpaid)?;
        used.settle(journal, &account.bridge).await?;
        sender.send(keys.clone()).await?;
        let sent = show_progress(&sender, &keys).await;

        let is_unknown =
            journal.payouts(&keys).await?.iter().any(|it| it.state == PayoutState::Unknown);
        let settled = if is_unknown { account.feed.catch_up().await } else { Ok(()) };
        if let Err(why) = settled.and(track(journal, &account.history, None).await) {
            eprintln!("Some rows may have come further than the results show: {why:#}");
        }
        let payouts = journal.payouts(&keys).await?;
        write_results(out, &rows, &payouts).with_context(unwritable)?;
        let mut counts = BTreeMap::<_, usize>::new();
        payouts.iter().for_each(|it| *counts.entry(it.state).or_default() += 1);
        let tally = Vec::from_iter(counts.iter().map(|(state, count)| format!("{count} {state}")));
        let summary =
            format!("{}; each row's result is in {}", tally.join(", "), results.display());
        let is_made = |it: &PayoutState| matches!(it, PayoutState::Accepted | PayoutState::Paid);
        let why = sent.err().map(|it| format!(", since {it}")).unwrap_or_default();
        ensure!(counts.keys().all(is_made), "not every row was paid{why}: {summary}");
        context.print(&summary, &json!({ "plan": plan, "rows": counts, "results": results }));
        Ok(())
    }

    fn results_file(&self) -> anyhow::Result<PathBuf> {
        let results = self.results.clone().unwrap_or(self.file.with_extension("results.csv"));
        let is_input =
            results.canonicalize().is_ok_and(|it| Some(it) == self.file.canonicalize().ok());
        ensure!(!is_input, "--results names the file itself");
        Ok(results)
    }
}

fn agree_to(plan: &Plan, context: &Context) -> anyhow::Result<()> {
    eprintln!("{plan}");
    ensure!(plan.cost() <= plan.balance, "nothing was sent: the balance is too low");
    ensure!(
        !(plan.has_recent_repeats() && context.yes && context.again == 0),
        "nothing was sent: rows with new ids repeat payouts of the last day; add --again to pay them"
    );
    if plan.pays_anything() && !context.yes { confirm() } else { Ok(()) }
}

/// Returns once Quay has answered for every row, or the rest can't be sent.
async fn show_progress(sender: &Sender, keys: &[String]) -> anyhow::Result<()> {
    let mut shown = String::new();
    while tokio::time::timeout(PROGRESS_EVERY, sender.wait_for(keys)).await.is_err() {
        let (left, trouble) = sender.progress();
        let trouble = trouble.map(|it| format!(" ({it})")).unwrap_or_default();
        let line = format!("  {} of {} rows are done{trouble}", keys.len() - left, keys.len());
        if line != shown {
            eprintln!("{line}");
            shown = line;
        }
        sender.check_key().await?;
    }
    Ok(())
}
