//! Finding the committee from outside it, through the members' APIs.
//!
//! Sequencers connect only to those who hold a seat. So a candidate can't use their links yet, and
//! a sequencer that has missed many handovers may know nobody who is still there.

use std::time::Duration;

use anyhow::Context;
use node_runtime::Monitor;
use quay_client::{Client, Options};
use replica::Replica;

use crate::handover_gossip::HandoverGossip;
use crate::{Config, Setup, account_key};

const ASK_EVERY: Duration = Duration::from_secs(2);
const ANSWER_TIMEOUT: Duration = Duration::from_secs(3);

/// A client of the members that the `[bridge]` section lists, if there is one.
pub(crate) fn client(config: &Config, replica: &Replica) -> anyhow::Result<Option<Client>> {
    let options = Options { timeout: ANSWER_TIMEOUT, follows_seats: true, ..Options::default() };
    let client = |_| Client::with_options(replica.network().clone(), config.member_urls(), options);
    Ok(config.bridge.as_ref().map(client).transpose()?)
}

/// Follows Quay until this node's key has a seat, so that it has the state when its votes are
/// needed. Returns false if the process is told to stop first.
pub(crate) fn await_seat(config: &Config, setup: &Setup) -> anyhow::Result<bool> {
    let (key, replica) = (account_key(&setup.secret).id(), &setup.replica);
    let is_seated = || replica.succession().has_seated(&key);
    if is_seated() {
        return Ok(true);
    }
    tracing::info!(%key, "this key has no seat yet: following Quay as a candidate");
    node_runtime::run(config.tuning.threads.get(), async |shutdown| {
        let client = client(config, replica)?.context("this key has no seat in this network")?;
        let monitor = Monitor::new("candidate");
        let _unmet = monitor.condition("seated");
        let following = follower::follow(replica.clone(), client.clone(), &monitor);
        let listener = node_runtime::listen(config.api_listen)?;
        let certificate = node_runtime::Certificate::load(config.tls.as_ref(), &monitor)?;
        let routes = quay_api::waiting_router(&monitor);
        let serving = node_runtime::serve_with(listener, certificate, routes, shutdown);
        let mut heads = replica.watch();
        // Quay may be halted for want of this very node, and then serves nothing but handovers.
        let asking = async {
            while !is_seated() {
                tokio::time::sleep(ASK_EVERY).await;
                let succession = client.survey_handovers().await;
                if succession.has_seated(&key) {
                    replica.learn(succession.since(0))?;
                }
            }
            Ok(true)
        };
        tokio::select! {
            _ = heads.wait_for(|head| head.header().successor.is_some() && is_seated()) => Ok(true),
            seated = asking => seated,
            stopped = following => Err(stopped.into()),
            () = serving => Ok(false),
        }
    })
}

/// Asks `client`'s nodes for handovers whenever no blocks come, unless the leader rests.
pub(crate) async fn enquire(client: Client, handover_gossip: HandoverGossip) {
    loop {
        let height = handover_gossip.replica.head().height();
        tokio::time::sleep(ASK_EVERY).await;
        let is_resting = handover_gossip.chain.status().borrow().is_resting;
        if handover_gossip.replica.head().height() == height && !is_resting {
            let (succession, handover_gossip) =
                (client.survey_handovers().await, handover_gossip.clone());
            tokio::task::spawn_blocking(move || handover_gossip.hear(succession.since(0)));
        }
    }
}
