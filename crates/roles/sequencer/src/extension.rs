//! What a running sequencer offers the duties that are added to it, and what they add.

use std::sync::Arc;

use axum::Router;
use consensus::{Application, Taps, tcp::Context};
use node_runtime::Shutdown;

use crate::{Blind, Sequencer, Setup, reporting};

/// A sequencer that has started, for others to build on before it votes.
pub struct Node<'a> {
    /// Its secret, replica and monitor.
    pub setup: &'a Setup,
    /// Its intake and its chain.
    pub sequencer: &'a Sequencer<Context>,
    /// Its links to the other sequencers.
    pub taps: &'a Taps,
    /// Fires when the process stops serving, soon after it is told to.
    pub shutdown: &'a Shutdown,
}

/// What is built on a [`Node`].
pub struct Extension {
    /// Makes blocks and judges them: [`Sequencer::proposer`], given a
    /// [`FactSource`](crate::FactSource).
    pub proposer: Arc<dyn Application>,
    /// Everything that the process serves: [`Node::routes`], and any more.
    pub routes: Router,
}

impl Node<'_> {
    /// Quay's API, with `/health`, `/metrics` and the evidence.
    pub fn routes(&self) -> Router {
        let Setup { replica, monitor, .. } = self.setup.clone();
        let sink = Arc::new(self.sequencer.intake.clone());
        quay_api::router_with(
            replica,
            sink,
            &monitor,
            None,
            reporting::router(&self.sequencer.chain),
        )
    }

    /// Quay alone, with no bridge.
    pub fn plain(&self) -> Extension {
        let proposer = self.sequencer.proposer(Arc::new(Blind::default()));
        Extension { proposer, routes: self.routes() }
    }
}
