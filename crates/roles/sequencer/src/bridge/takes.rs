//! Getting released lots' Takes sealed, and the seals kept by Quay.

use std::sync::Arc;

use anyhow::Context;
use cosigner::takes;
use futures::{StreamExt, stream};
use quay_state::bridge::{Approval, LotId};
use replica::Head;

use super::Bridge;
use super::tips::Tips;

/// How many seals are gathered at once. Each takes a call to every sequencer.
const SEALS_AT_ONCE: usize = 4;

pub(super) async fn run(bridge: Arc<Bridge>) {
    let mut tips = Tips::new(&bridge);
    loop {
        let head = tips.next().await;
        let due = takes::to_seal(head.state(), &bridge.signer_service.feed.view(), bridge.index);
        let seals = stream::iter(due).map(|lot| seal(&bridge, &head, lot));
        let outcomes: Vec<_> = seals.buffer_unordered(SEALS_AT_ONCE).collect().await;
        let outcome = outcomes.into_iter().collect::<anyhow::Result<()>>();
        bridge.signer_service.monitor.note_round("sealing Takes", outcome);
    }
}

async fn seal(bridge: &Bridge, head: &Head, lot: LotId) -> anyhow::Result<()> {
    let sealed = bridge.peers.seal(head, Approval::Take { lot }).await;
    if let Some(store) = takes::store(lot, &sealed.with_context(|| format!("lot {lot}"))?) {
        bridge.offer(bridge.request(store));
    }
    Ok(())
}
