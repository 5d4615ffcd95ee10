//! The lender as a process.

use std::path::Path;
use std::time::Duration;

use anyhow::Context;
use books::Console;
use futures::future::join_all;
use node_runtime::{Alarm, Monitor, Secret, Shutdown};
use params::KeelHeight;
use quay_state::bridge::{AdvanceOffer, BridgeAction, KeelBlockId};
use quay_state::{QuayHeight, Signer, State};
use replica::Replica;

use crate::gauges::Gauges;
use crate::{Config, Lender, Position, account_key};

const THREADS: usize = 2;
/// The longest between two looks. A Sweep can reach the mempool with no new block on Quay.
const POLL: Duration = Duration::from_millis(250);
const KEELCHAIN_TIMEOUT: Duration = Duration::from_secs(5);

/// The lender as a process, until SIGINT or SIGTERM.
pub fn main(config_file: &Path) -> anyhow::Result<()> {
    let config = Config::load(config_file)?;
    node_runtime::logs::init(&config.log)?;
    let folder = config.data_dir.clone();
    node_runtime::noting_failure(&folder, || {
        node_runtime::run(THREADS, async |stop| run(config, stop).await)
    })
}

/// Runs a lender until `shutdown`. If following Quay stops, it stays up to show why in `/health`.
pub async fn run(config: Config, shutdown: Shutdown) -> anyhow::Result<()> {
    let replica = follower::open_replica(&config.genesis_file, &config.data_dir, &config.replica)?;
    anyhow::ensure!(replica.head().state().has_bridge(), "this Quay has no bridge");
    let key = account_key(&Secret::unlock(&config.key_file, replica.network().devnet)?);
    let lender = Lender { account: key.id(), policy: config.policy };
    let quay = quay_client::Client::new(replica.network().clone(), &config.quay_urls)?;
    let keelchain = keel_client::Client::new(&config.keelchain_url).with_timeout(KEELCHAIN_TIMEOUT);

    let (monitor, account) = (Monitor::new("lender"), replica.head().state().address_of(key.id()));
    monitor.show("account", account.to_string());
    let following = follower::follow(replica.clone(), quay.clone(), &monitor);
    monitor.spawn("following Quay", shutdown.clone().run_until_cancelled_owned(following));
    let (mended, node) = (replica.clone(), keelchain.clone());
    node_runtime::spawn(node_runtime::keep_mending(&monitor, move || Ok(mended.mend()?)));
    node_runtime::spawn(
        monitor.clone().watch_keelchain(node, follower::keelchain_known(replica.clone())),
    );

    if let Some(console) = Console::of(config.console_listen, &config.data_dir) {
        let (lender, replica, monitor) = (lender.clone(), replica.clone(), monitor.clone());
        console.start(shutdown.clone(), monitor.clone(), move || {
            let (head, is_ready) = (replica.head(), monitor.is_ready());
            let mut statement = is_ready.then(|| lender.statement(head.state(), head.height()));
            if let Some(statement) = &mut statement
                && monitor.is_raised(Alarm::QuayStalled)
            {
                statement.standing = "not lending".into();
            }
            std::future::ready(statement.context("the node has not caught up with Quay"))
        });
    }

    let (signer, gauges) = (quay.signer(key), Gauges::new(&monitor));
    let driver =
        Driver { lender, signer, replica, quay, keelchain, monitor: monitor.clone(), gauges };
    monitor.spawn("lending", shutdown.clone().run_until_cancelled_owned(driver.lend()));
    let listener = node_runtime::listen(config.listen)?;
    tracing::info!(%account, listen = %config.listen, "lender started");
    node_runtime::serve(listener, monitor.router(), shutdown).await;
    Ok(())
}

struct Driver {
    lender: Lender,
    signer: Signer,
    replica: Replica,
    quay: quay_client::Client,
    keelchain: keel_client::Client,
    monitor: Monitor,
    gauges: Gauges,
}

impl Driver {
    async fn lend(self) {
        let (mut heads, mut known) = (self.replica.watch(), None::<(KeelBlockId, Position)>);
        loop {
            let head = heads.borrow_and_update().clone();
            let (state, tip) = (head.state(), head.state().keelchain().tip);
            let current = known.filter(|(at, _)| *at == tip).map(|(_, position)| position);
            let position = current.unwrap_or_else(|| self.lender.position(state));
            known = (!state.has_partial_facts()).then_some((tip, position));
            self.gauges.show(state.balance(&self.lender.account), &position);
            let is_lending = self.monitor.is_ready() && position.is_sound();
            match if is_lending { self.offer(state).await } else { None } {
                // Wait for the block that took the offers. An earlier state would call for the same
                // ones again.
                Some(landed) => drop(heads.wait_for(|head| head.height() >= landed).await),
                None => drop(tokio::time::timeout(POLL, heads.changed()).await),
            }
        }
    }

    /// Sends what is to be offered now, and returns the last block that took any of it.
    async fn offer(&self, state: &State) -> Option<QuayHeight> {
        let offers = self.borne_out(state, self.lender.offers(state)).await;
        let offers = self.monitor.note_attempt("checking advances on Keelchain", (), offers)?;
        let send = async |offer: AdvanceOffer| {
            let (sweep, deposits) = (offer.sweep, offer.deposits.len());
            let fee = offer.request_fee(state.rules().fee);
            let request = self.signer.sign(fee, BridgeAction::Advance(offer).into());
            let answer = self.quay.submit(request).await;
            let answer = self.monitor.note_attempt("offering an advance", sweep, answer)?;
            if answer.value.is_accepted() {
                self.gauges.accepted.inc();
                tracing::info!(%sweep, deposits, "paid depositors before their mint");
            } else {
                self.gauges.refused.inc();
            }
            Some(answer.evidence.height)
        };
        join_all(offers.into_iter().map(send)).await.into_iter().flatten().max()
    }

    /// The offers whose tip is recent on the lender's own chain, and whose Sweep its own node has. The
    /// Sweep being signed is what keeps a depositor from taking the advance and then a Refund.
    async fn borne_out(
        &self,
        state: &State,
        offers: Vec<AdvanceOffer>,
    ) -> Result<Vec<AdvanceOffer>, keel_client::Error> {
        if offers.is_empty() {
            return Ok(offers);
        }
        let deposits = Vec::from_iter(offers.iter().map(|offer| offer.deposits[0]));
        let tip = state.keelchain().tip;
        let (own_tip, own, spenders) = tokio::try_join!(
            self.keelchain.tip(),
            self.keelchain.block_at(tip.height.0),
            self.keelchain.spenders(&deposits)
        )?;
        if !Lender::may_offer(state, KeelHeight(own_tip.height)) {
            return Ok(Vec::new());
        }
        let has_tip = own.is_some_and(|own| own.hash == tip.hash);
        let seen = offers.into_iter().zip(spenders);
        let seen =
            seen.filter(|(offer, by)| has_tip && by.is_some_and(|by| by.txid == offer.sweep));
        Ok(seen.map(|(offer, _)| offer).collect())
    }
}
