//! Getting early Takes signed and sent. Nobody is accused for failing to sign one, since the
//! claimant can always wait for its ordinary Take.

use std::collections::BTreeMap;
use std::sync::Arc;

use bitcoin::{OutPoint, Transaction};
use cosigner::early::{self, Rounds};
use futures::future::{join_all, try_join_all};
use quay_state::bridge::LotId;
use replica::Head;
use tokio::time::timeout;

use super::Bridge;
use super::tips::Tips;

/// How often an early Take is tried, once in each Keelchain block. A signer that always refuses
/// then costs little.
const TRIES_MAX: u32 = 3;
/// How many early Takes are signed at once. Each takes two calls to every signer.
const LOTS_AT_ONCE: usize = 8;

/// How far this sequencer has come with one claim.
#[derive(Default)]
struct Attempt {
    tries: u32,
    signed: Option<Transaction>,
}

pub(super) async fn run(bridge: Arc<Bridge>) {
    let mut tips = Tips::new(&bridge);
    let mut attempts = BTreeMap::<(LotId, OutPoint), Attempt>::new();
    loop {
        let head = tips.next().await;
        let due = early::due(head.state(), &bridge.signer_service.feed.view(), bridge.index);
        attempts =
            due.into_iter().map(|it| (it, attempts.remove(&it).unwrap_or_default())).collect();

        let open =
            attempts.iter_mut().filter(|(_, it)| it.signed.is_none() && it.tries < TRIES_MAX);
        join_all(open.take(LOTS_AT_ONCE).map(async |((lot, _), attempt)| {
            attempt.tries += 1;
            match timeout(2 * bridge.patience, sign(&bridge, &head, *lot)).await {
                Ok(Ok(take)) => attempt.signed = Some(take),
                Ok(Err(error)) => tracing::debug!(%lot, %error, "no early Take"),
                Err(_) => tracing::debug!(%lot, "no early Take: a signer was silent"),
            }
        }))
        .await;
        let signed: Vec<_> = attempts.values().filter_map(|it| it.signed.clone()).collect();
        // A signer may keep an early Take from being signed, which only costs its claimant time.
        let sent = bridge.signer_service.keelchain.send_all(&signed).await;
        bridge.signer_service.monitor.note_round("sending early Takes", sent);
    }
}

async fn sign(bridge: &Bridge, head: &Head, lot: LotId) -> anyhow::Result<Transaction> {
    let (state, feed) = (head.clone(), bridge.signer_service.feed.clone());
    let derive = move || Rounds::new(state.state(), &feed.view(), lot);
    let mut rounds = bridge.signer_service.workers.run(None, derive).await?;
    while let Some(call) = rounds.next_call()? {
        let members = rounds.members();
        let calls = members.iter().map(|it| bridge.peers.call(*it, head.height(), call.clone()));
        for (member, answer) in members.iter().zip(try_join_all(calls).await?) {
            rounds.hear(head.state(), *member, &answer)?;
        }
    }
    Ok(bridge.signer_service.workers.run(None, move || rounds.finish()).await?)
}
