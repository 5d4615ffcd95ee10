//! Keeping up with the committee. Handovers prove themselves, so any node may supply them.

use std::sync::Arc;

use quay_proof::Succession;

use crate::Client;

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
