//! `ferry status`: the whole bridge at a glance, from its public network file.

mod concerns;
mod report;
mod text;

use std::process::ExitCode;

use futures::StreamExt;
use network_file::NetworkOptions;
use network_file::Public;
use report::{Node, Report};
use web::overview::Sample;

use crate::bridge_summary::{self, Agreement, BridgeSummary};
use crate::caller::Caller;

/// A larger state is downloaded only when asked for.
const STATE_BYTES_MAX: u64 = 64 << 20;
const CALLS_AT_ONCE: usize = 128;

/// The arguments of `ferry status`.
#[derive(Debug, clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    network: NetworkOptions,
    /// Another node to show, such as your watcher or relay. It may be given many times.
    #[arg(long, value_name = "URL")]
    node: Vec<String>,
    /// Count the vault even if that means downloading over 64 MiB of Quay's state.
    #[arg(long)]
    vault: bool,
    /// Print one JSON object. Amounts are in units.
    #[arg(long)]
    json: bool,
}

/// Prints the report, and fails if anything in it needs attention.
#[tasks::boxed(?Send)]
pub async fn run(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let public = arguments.network.load()?;
    let mut report = gather(&public, &arguments).await?;
    report.concerns.extend(concerns::of(&report, &public.settings));
    if arguments.json {
        println!("{}", serde_json::to_string_pretty(&report)?);
    } else {
        print!("{report}");
    }
    Ok(if report.concerns.is_empty() { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

async fn gather(public: &Public, arguments: &Arguments) -> anyhow::Result<Report> {
    let quay = bridge_summary::client(&public.network, &public.quay_urls)?;
    let mut report = Report { network: public.network.id.to_string(), ..Report::default() };
    report.fingerprint = public.fingerprint().to_string();
    let mut urls = public.quay_urls.clone();
    if let Some(mut bridge_summary) =
        report.note("can't read Quay", BridgeSummary::take(&quay).await)
    {
        report.note("can't read Quay's lanes", bridge_summary.add_unpaid(&quay).await);
        report.describe(&bridge_summary);
        report.note("can't trust the file", bridge_summary.check_file(public));
        urls =
            bridge_summary.with_present_operators(&bridge_summary::with_successors(&quay, &urls));
        let agreement =
            Agreement::find(&public.keelchain_url, bridge_summary.state.keelchain()).await;
        report.keelchain = report.note("can't read Keelchain", agreement);
        let is_wanted = arguments.vault || bridge_summary.header.state_bytes <= STATE_BYTES_MAX;
        if report.keelchain.is_some() && is_wanted {
            let counted = count_vault(&quay, &public.keelchain_url).await;
            if let Some((vault, sealed)) = report.note("can't count the vault", counted) {
                (report.vault, report.under_the_seal) = (Some(vault), sealed);
            }
        }
    } else {
        let node = keel_client::Client::new(&public.keelchain_url).with_timeout(crate::PATIENCE);
        let tip = node.tip().await.map_err(anyhow::Error::from);
        report.keelchain_alone = report.note("can't read Keelchain", tip).map(|tip| tip.height);
    }
    urls.extend(arguments.node.iter().cloned());
    let mut seen = std::collections::BTreeSet::new();
    urls.retain(|url| seen.insert(url.clone()));
    let caller = &Caller::new()?;
    let ask = async |url: String| Node::new(caller.health(&url).await.map(|it| it.body), url);
    report.add_nodes(futures::stream::iter(urls).map(ask).buffered(CALLS_AT_ONCE).collect().await);
    Ok(report)
}

/// No row holds the totals, and one that did would be only Quay's word. So this takes the whole
/// state, checks it against a certificate, and asks Keelchain about each lot. It also gives the
/// values of the escape outputs.
async fn count_vault(
    quay: &quay_client::Client,
    keelchain_url: &str,
) -> anyhow::Result<(Sample, Vec<bitcoin::Amount>)> {
    let snapshot = follower::download(quay).await?;
    let patience = std::time::Duration::from_secs(5);
    let (state, keelchain) = (snapshot.state(), keel_client::Client::new(keelchain_url));
    let sealed = state.escape_outputs.iter().map(|(_, it)| it.value).collect();
    Ok((Sample::take_within(patience, state, &keelchain).await?, sealed))
}
