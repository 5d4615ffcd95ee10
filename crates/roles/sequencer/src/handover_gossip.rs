//! Spreads handovers among the sequencers, and passes them from the replica to the engine.
//!
//! Those who see an epoch's last block confirmed stop voting in that epoch. So a sequencer that
//! missed it, or was down for several, would wait for ever unless it were told.

use std::time::Duration;

use anyhow::Context;
use consensus::{Chain, Epochs, Outbox, Runtime, Seat};
use quay_proof::CertifiedHeader;
use quay_state::codec;
use replica::Replica;

use crate::blocks;
use crate::messages::Message;

const ASK_EVERY: Duration = Duration::from_millis(250);
/// Longer than an idle leader waits before it makes a block, or says that it rests.
const QUIET_MAX: Duration = Duration::from_secs(1);

#[derive(Clone)]
pub(crate) struct HandoverGossip {
    pub replica: Replica,
    pub chain: Chain,
    pub outbox: Outbox,
}

/// Adds to `epochs` the handovers that `replica` has saved, and returns those that were new.
pub(crate) fn align(epochs: &Epochs, replica: &Replica) -> anyhow::Result<Vec<CertifiedHeader>> {
    let mut news = Vec::new();
    for handover in replica.succession().since(epochs.sitting().epoch()) {
        replica.check_saved().context("a handover must be on the disk before it is acted on")?;
        if epochs.hand_over(blocks::handover(handover)?)? {
            news.push(handover.clone());
        }
    }
    Ok(news)
}

impl HandoverGossip {
    /// Tells the engine and the peers of any handover that the replica has gained.
    pub fn proclaim(&self) -> anyhow::Result<()> {
        if let Some(newest) = align(self.chain.epochs(), &self.replica)?.pop() {
            let (height, successor) = (newest.header.height, &newest.header.successor);
            tracing::info!(%height, ?successor, "a seat changes hands");
            self.outbox.broadcast(codec::encode(&Message::Handovers(vec![newest])).into());
        }
        Ok(())
    }

    /// Takes handovers from anyone. This waits for the disk if any is new.
    pub fn hear(&self, handovers: &[CertifiedHeader]) {
        let succession = self.replica.succession();
        if handovers.iter().any(|handover| succession.lacks(handover)) {
            let learnt = self.replica.learn(handovers).map_err(anyhow::Error::from);
            if let Err(error) = self.proclaim().and(learnt) {
                tracing::debug!("can't use some handovers: {error:#}");
            }
        }
    }

    /// Sends `peer` the handovers since `epoch`, if there are any.
    pub fn answer(&self, peer: Seat, epoch: u64) {
        let page = self.replica.succession().page(epoch);
        if !page.is_empty() {
            self.outbox.send(peer, codec::encode(&Message::Handovers(page)).into());
        }
    }

    /// Asks the peers for handovers whenever no blocks come.
    pub async fn enquire(self, context: impl Runtime) {
        let status = self.chain.status();
        let (mut height, mut gained_at) = (self.replica.head().height(), context.current());
        loop {
            let (now, head) = (context.current(), self.replica.head().height());
            if std::mem::replace(&mut height, head) != head || status.borrow().is_resting {
                gained_at = now;
            }
            if now > gained_at + QUIET_MAX || !status.borrow().has_rejoined() {
                let question = Message::Epoch(self.replica.succession().epoch());
                self.outbox.broadcast(codec::encode(&question).into());
            }
            context.sleep(ASK_EVERY).await;
        }
    }
}
