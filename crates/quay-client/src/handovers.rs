//! Keeping up with the committee. Handovers prove themselves, so any node may supply them.

use std::sync::Arc;

use quay_proof::{CertifiedHeader, MAX_HANDOVERS, Succession};

use crate::Client;
use crate::client::Core;
use crate::error::Failure;
use crate::wire::Handovers;

impl Client {
    /// The committees that the client has heard of so far.
    pub fn succession(&self) -> Arc<Succession> {
        self.core.succession.read().clone()
    }

    /// Asks every node once for newer handovers. Even a node that isn't caught up answers this.
    pub async fn survey_handovers(&self) -> Arc<Succession> {
        let core = &self.core;
        let ask = |node| tokio::time::timeout(core.options.timeout, core.fetch_handovers(node));
        futures::future::join_all((0..core.jury.nodes).map(ask)).await;
        self.succession()
    }
}

impl Core {
    /// If `head` is from an epoch that is new here, has the node that sent it prove that epoch.
    pub(crate) async fn keep_up(&self, node: usize, head: &CertifiedHeader) -> Result<(), Failure> {
        let is_new = head.certificate.epoch > self.succession.read().epoch();
        if is_new { self.fetch_handovers(node).await } else { Ok(()) }
    }

    async fn fetch_handovers(&self, node: usize) -> Result<(), Failure> {
        loop {
            let from = self.succession.read().epoch();
            let page = self.transport.call(node, &Handovers { from }).await?.only().await?;
            page.iter().try_for_each(|handover| self.learn(handover))?;
            if page.len() < MAX_HANDOVERS || self.succession.read().epoch() == from {
                return Ok(());
            }
        }
    }

    /// Begins the next epoch, if `head` is the handover to it.
    pub(crate) fn learn(&self, head: &CertifiedHeader) -> Result<(), Failure> {
        let Some(successor) = &head.header.successor else { return Ok(()) };
        let mut succession = self.succession.write();
        if succession.lacks(head) {
            Arc::make_mut(&mut succession).learn(head).map_err(Failure::lied)?;
            if self.options.follows_seats {
                self.transport.redirect(successor.seat.0.into(), &successor.url);
            }
        }
        Ok(())
    }
}
