//! Getting early Takes signed and sent. Nobody is accused over one, as the window is always left.

use std::collections::BTreeMap;
use std::sync::Arc;

use anyhow::{Context, bail};
use bitcoin::{OutPoint, Transaction, XOnlyPublicKey};
use cosigner::early::{self, EarlyTake};
use cosigner::{Answer, Call, Collector};
use futures::future::{join_all, try_join_all};
use ledger::bridge::{LotId, Member};
use replica::Head;
use tokio::time::timeout;

use super::Bridge;

/// One in each Keelchain block. A signer that refuses for good then costs little.
const TRIES_MAX: u32 = 3;
/// Each takes two calls to every signer.
const LOTS_AT_ONCE: usize = 8;

/// How far this sequencer has come with one claim.
#[derive(Default)]
struct Attempt {
    tries: u32,
    signed: Option<Transaction>,
}

pub(super) async fn run(bridge: Arc<Bridge>) {
    let (mut heads, mut done_for) = (bridge.desk.replica.watch(), None);
    let mut attempts = BTreeMap::<(LotId, OutPoint), Attempt>::new();
    while heads.changed().await.is_ok() {
        let tip = heads.borrow_and_update().state().keelchain().tip;
        let fit = (done_for != Some(tip)).then(|| bridge.desk.fit_head().ok());
        let Some(head) = fit.flatten() else { continue };
        done_for = Some(tip);
        let due = early::due(head.state(), &bridge.desk.feed.view(), bridge.index);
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
        if !signed.is_empty()
            && let Err(error) = bridge.desk.keelchain.send_all(&signed).await
        {
            tracing::info!(%error, "early Takes weren't sent");
        }
    }
}

async fn sign(bridge: &Bridge, head: &Head, lot: LotId) -> anyhow::Result<Transaction> {
    let (state, feed) = (head.clone(), bridge.desk.feed.clone());
    let derive = move || EarlyTake::new(state.state(), &feed.view(), lot);
    let EarlyTake { draft, task, members } = bridge.desk.workers.run(None, derive).await?;
    let mut collector = Collector::new(task);
    for (key, answer) in ask_all(bridge, head, &members, Call::EarlyNonces(lot)).await? {
        let Answer::Nonces(nonces) = answer else { bail!("{key} sent no nonces") };
        collector.add_nonces(&key, &nonces)?;
    }
    let call = Call::EarlyShares { lot, nonces: collector.aggregate_nonces()? };
    for (key, answer) in ask_all(bridge, head, &members, call).await? {
        let Answer::Shares(shares) = answer else { bail!("{key} sent no shares") };
        collector.add_shares(&key, &shares)?;
    }
    let finish = move || Ok(draft.attach(&collector.key(), &collector.finish()?)?.finish()?);
    bridge.desk.workers.run(None, finish).await
}

async fn ask_all(
    bridge: &Bridge,
    head: &Head,
    members: &[Member],
    call: Call,
) -> anyhow::Result<Vec<(XOnlyPublicKey, Answer)>> {
    let ask = async |member: &Member| {
        let key = head.state().key_of(*member).context("a signer has left")?;
        Ok((key, bridge.peers.call(*member, head.height(), call.clone()).await?))
    };
    try_join_all(members.iter().map(ask)).await
}
