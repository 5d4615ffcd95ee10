//! What a sequencer does once for each Keelchain block that Quay learns of.

use std::sync::Arc;

use futures::future::join_all;
use quay_client::wire::{self, Sealed};
use quay_state::bridge::{Approval, BridgeAction};
use replica::Head;
use tx_graph::Draft;

use super::going_rate::going_rate;
use super::tips::Tips;
use super::{Bridge, duties};

/// How many seals are gathered at once. Each takes a call to every sequencer.
const SEALS_AT_ONCE: usize = 16;

pub(super) async fn run(bridge: Arc<Bridge>) {
    let mut tips = Tips::new(&bridge);
    loop {
        let head = tips.next().await;
        if head.state().should_report_presence(bridge.me.member) {
            bridge.offer(bridge.request(BridgeAction::ReportPresence));
        }
        let version = bridge.signer_service.replica.voted_rules();
        if head.state().may_signal(bridge.signer.id(), version).is_ok() {
            bridge.offer(bridge.request(BridgeAction::Signal { version }));
        }
        let own =
            duties::own_to_send(head.state(), &bridge.signer_service.feed.view(), bridge.index);
        let sending = async {
            let (mut listed, mut outcome) = (Vec::new(), Ok(()));
            for approvals in own.chunks(SEALS_AT_ONCE) {
                let sent = join_all(approvals.iter().map(|it| send_own(&bridge, &head, *it))).await;
                let (sealed, outcomes): (Vec<_>, Vec<_>) = sent.into_iter().unzip();
                listed.extend(sealed.into_iter().flatten().take(Sealed::LISTED_MAX - listed.len()));
                outcome = outcome.and(outcomes.into_iter().collect());
            }
            bridge.signer_service.monitor.note_round("sending Quay's own transactions", outcome);
            if !listed.is_empty() {
                *bridge.sealed.lock() = wire::frames(&[listed]);
            }
        };
        post_pair_keys(&bridge, &head);
        tokio::join!(report_fee_rate(&bridge, &head), make_seal_key(&bridge, &head), sending);
    }
}

/// Posts this sequencer's pair keys, and reports a partner that has posted another key than it did.
fn post_pair_keys(bridge: &Bridge, head: &Head) {
    for post in head.state().pair_keys_to_post(&bridge.me.keypair) {
        bridge.offer(bridge.request(post.into()));
    }
    let disputed = head.state().posted_pair_keys().find(|(seats, [one, other])| {
        seats.contains(&bridge.index) && one.zip(*other).is_some_and(|(one, other)| one != other)
    });
    let outcome = disputed.map_or(Ok(()), |([low, high], _)| {
        Err(format!("sequencers {low} and {high} have posted different keys for their pair"))
    });
    bridge.signer_service.monitor.note_round("making the deposit keys", outcome);
}

/// Helps to make the new FROST key, and to give new sequencers their shares of earlier ones.
async fn make_seal_key(bridge: &Bridge, head: &Head) {
    let (state, mut messages) = (head.state(), Vec::new());
    if state.seal_key_in_the_making().is_some() || state.seal_repairs_due().next().is_some() {
        let (head, keypair) = (head.clone(), bridge.me.keypair);
        let contribute = move || {
            let repairs = duties::seal_repair_messages(head.state(), &keypair);
            repairs.chain(duties::seal_key_contribution(head.state(), &keypair)).collect()
        };
        messages = bridge.signer_service.workers.run(None, contribute).await;
    }
    let mut outcome = Ok(());
    for message in messages {
        outcome = outcome.and(message.map(|action| bridge.offer(bridge.request(action))));
    }
    bridge.signer_service.monitor.note_round("making the FROST key", outcome);
}

async fn report_fee_rate(bridge: &Bridge, head: &Head) {
    let seen = going_rate(&bridge.signer_service.keelchain, head.state().params()).await;
    if let Some(seen) = bridge.signer_service.monitor.note_round("reporting the fee rate", seen)
        && duties::fee_rate_moved(head.state(), bridge.index, seen)
    {
        bridge.offer(bridge.request(BridgeAction::ReportFeeRate(seen)));
    }
}

/// Gets one of Quay's own approvals sealed, and sends its transactions. Refusals are usual: of an
/// Escape's transactions, some are mined already and some are too early.
///
/// It returns them for users to fetch, since only a child can carry one that pays too little.
async fn send_own(
    bridge: &Bridge,
    head: &Head,
    approval: Approval,
) -> (Option<Sealed>, anyhow::Result<()>) {
    let mut sealed = None;
    let send = async {
        let drafts = bridge.peers.seal(head, approval).await?;
        let transactions = drafts.into_iter().map(Draft::finish).collect::<Result<Vec<_>, _>>()?;
        let encoded = transactions.iter().map(bitcoin::consensus::serialize).collect();
        sealed = Some(Sealed { approval, transactions: encoded });
        anyhow::Ok(bridge.signer_service.keelchain.send_all(&transactions).await?)
    };
    let sent = send.await;
    (
        sealed,
        sent.map(|verdicts| {
            tracing::debug!(?approval, ?verdicts, "sent transactions of Quay's own")
        }),
    )
}
