//! Keeping up with the committee. Handovers prove themselves, so any node may supply them.

use std::sync::Arc;
use std::time::Duration;

use quay_proof::{CertifiedHeader, Succession};
use quay_state::QuayHeight;

use crate::wire::{Newest, Show};
use crate::{Client, Error, Options};

/// How long one node may take over a call that nothing depends on.
const PATIENCE: Duration = Duration::from_secs(2);

impl Client {
    /// The committees that the client has heard of so far.
    pub fn succession(&self) -> Arc<Succession> {
        self.core.succession.read().clone()
    }

    /// Starts from the [handovers](Self::succession) and [floor](Self::floor) of an earlier run or of a
    /// replica. The keys of committees that they retire then count for nothing.
    pub fn resume(&self, handovers: &[CertifiedHeader], floor: QuayHeight) -> Result<(), Error> {
        let learnt = handovers.iter().try_for_each(|handover| self.core.learn(handover));
        learnt.map_err(|_| Error::Setup("the saved handovers are not this network's".into()))?;
        // A floor from before a handover may be the work of the keys that it retired.
        if self.succession().since(0).len() == handovers.len() {
            self.core.heads.recall(floor);
        }
        Ok(())
    }

    /// The newest header that the first node holds, or `None` if it says that it has had no block.
    /// Even a node that isn't caught up answers this. It is asked once, with no timeout.
    #[tasks::boxed]
    pub async fn newest_held(&self) -> Result<Option<CertifiedHeader>, Error> {
        let core = &self.core;
        let asked = async {
            let Some(head) = core.transport.call(0, &Newest).await?.only().await? else {
                return Ok(None);
            };
            core.keep_up(0, &head).await?;
            let evidence = core.evidence_of_any_age(0, &head, QuayHeight::GENESIS)?;
            Ok(Some(Arc::unwrap_or_clone(evidence.head)))
        };
        asked.await.or_else(|failure| Err(Error::Unavailable(core.blame(0, &failure)?)))
    }

    /// Asks other nodes than its own for handovers, since all of its own may have been replaced.
    #[tasks::boxed]
    pub async fn learn_handovers_from(&self, urls: &[String]) -> Result<(), Error> {
        let options = Options { timeout: PATIENCE, ..Options::default() };
        let others = Self::with_options(self.network().clone(), urls, options)?;
        others.resume(self.succession().since(0), QuayHeight::GENESIS)?;
        self.resume(others.survey_handovers().await.since(0), QuayHeight::GENESIS)
    }

    /// Shows `head` to each node that says that it holds less.
    #[tasks::boxed]
    pub async fn show_to_those_behind(&self, head: &CertifiedHeader) {
        let transport = &self.core.transport;
        let show = async |node| {
            let held = transport.call(node, &Newest).await.ok()?.only().await.ok()?;
            let (epoch, height) = held
                .map_or((0, QuayHeight::GENESIS), |it| (it.certificate.epoch, it.header.height));
            if height < head.header.height {
                let call = Show { handovers: self.succession().page(epoch), head: head.clone() };
                transport.call(node, &call).await.ok()?;
            }
            Some(())
        };
        let show = |node| tokio::time::timeout(PATIENCE, show(node));
        futures::future::join_all((0..transport.nodes()).map(show)).await;
    }

    /// Asks every node once for newer handovers. Even a node that isn't caught up answers this.
    #[tasks::boxed]
    pub async fn survey_handovers(&self) -> Arc<Succession> {
        let core = &self.core;
        let ask = |node| tokio::time::timeout(core.options.timeout, core.fetch_handovers(node));
        futures::future::join_all((0..core.transport.nodes()).map(ask)).await;
        self.succession()
    }
}
