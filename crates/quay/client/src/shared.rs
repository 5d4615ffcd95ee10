//! What all of a client's calls share, and how it checks what a node tells it.

use std::sync::Arc;

use parking_lot::{Mutex, RwLock};
use quay_proof::{CertifiedHeader, MAX_HANDOVERS, ProvenOutcomes, Succession};
use quay_state::{Network, Outcome, QuayHeight, RequestId};
use tokio::time::Instant;

use crate::error::Failure;
use crate::heads::Heads;
use crate::hedging::Hedging;
use crate::nodes::Nodes;
use crate::patience::Patience;
use crate::rest::Rest;
use crate::tally::Jury;
use crate::transport::Transport;
use crate::wire::Handovers;
use crate::{Error, Evidence, Options, Proven};

pub(crate) struct Core {
    pub(crate) network: Network,
    pub(crate) succession: RwLock<Arc<Succession>>,
    pub(crate) options: Options,
    pub(crate) transport: Transport,
    pub(crate) nodes: Nodes,
    pub(crate) jury: Jury,
    pub(crate) heads: Heads,
    pub(crate) reads: Patience,
    pub(crate) submissions: Patience,
    pub(crate) acknowledgements: Patience,
    pub(crate) hedging: Hedging,
    pub(crate) rest: Rest,
    /// When each node last said that it is overloaded.
    pub(crate) overloaded_at: Mutex<std::collections::BTreeMap<usize, Instant>>,
}

impl Core {
    pub(crate) fn new(network: Network, transport: Transport, options: Options) -> Self {
        let cheats = network.sequencers.len() - quay_proof::quorum(&network);
        let jurors = options.first_choices.max(network.sequencers.len());
        Self {
            jury: Jury { nodes: transport.nodes().min(jurors), cheats },
            nodes: Nodes::new(transport.nodes(), options.first_choices),
            heads: Heads::default(),
            reads: Patience::new(options.timeout),
            submissions: Patience::new(options.timeout),
            acknowledgements: Patience::new(options.timeout),
            hedging: Hedging::default(),
            rest: Rest::default(),
            overloaded_at: Mutex::default(),
            succession: RwLock::new(Arc::new(Succession::new(network.clone()))),
            network,
            options,
            transport,
        }
    }

    pub(crate) fn check_no_fork(&self) -> Result<(), Error> {
        self.heads.fork().map_or(Ok(()), |fork| Err(Error::Fork(fork)))
    }

    /// Checks that `head` is certified by a committee that is still believed, and is no older than
    /// `min_height`.
    pub(crate) fn evidence(
        &self,
        node: usize,
        head: &CertifiedHeader,
        min_height: QuayHeight,
    ) -> Result<Evidence, Failure> {
        let believed_from = self.succession.read().believed_from();
        self.evidence_of_any_age(node, head, min_height.max(believed_from))
    }

    /// The same for a follower, which has to execute the blocks of every committee.
    pub(crate) fn evidence_of_any_age(
        &self,
        node: usize,
        head: &CertifiedHeader,
        min_height: QuayHeight,
    ) -> Result<Evidence, Failure> {
        let height = head.header.height;
        if height < min_height {
            return Err(Failure::lied(format!(
                "from height {height}, when asked for {min_height}"
            )));
        }
        // The lock is held throughout, so that no handover is learnt between checking and keeping.
        let head = self.heads.check(&self.succession.read(), head)?;
        self.learn(&head)?;
        Ok(Evidence { height, head, node })
    }

    /// Checks a proof of outcomes. This raises the floor before any caller hears of an outcome,
    /// which is why a client always reads its own writes.
    pub(crate) async fn check_outcomes(
        &self,
        node: usize,
        proof: &ProvenOutcomes,
    ) -> Result<Proven<Vec<(RequestId, Outcome)>>, Failure> {
        self.keep_up(node, &proof.head).await?;
        let evidence = self.evidence(node, &proof.head, QuayHeight::GENESIS)?;
        let (height, value) = proof.verify_proofs().map_err(Failure::lied)?;
        Ok(Proven { value, evidence: Evidence { height, ..evidence } })
    }

    /// If `head` is from an epoch that is new here, has the node that sent it prove that epoch.
    pub(crate) async fn keep_up(&self, node: usize, head: &CertifiedHeader) -> Result<(), Failure> {
        let is_new = head.certificate.epoch > self.succession.read().epoch();
        if is_new { self.fetch_handovers(node).await } else { Ok(()) }
    }

    /// Learns the node's newer handovers. If a rival to one of them was learnt meanwhile, a committee
    /// has signed two successions, and nothing says which is Quay's.
    pub(crate) async fn fetch_handovers(&self, node: usize) -> Result<(), Failure> {
        let mut shown = Succession::clone(&self.succession.read());
        loop {
            let from = shown.epoch();
            let page = self.transport.call(node, &Handovers { from }).await?.only().await?;
            page.iter().try_for_each(|handover| shown.learn(handover)).map_err(Failure::lied)?;
            for (epoch, handover) in (from..).zip(shown.since(from)) {
                self.learn(handover)?;
                let known = self.succession.read().since(epoch).first().cloned();
                if let Some(rival) = known.filter(|known| known.header != handover.header) {
                    return Err(self.heads.report(rival.into(), handover.clone().into()));
                }
            }
            if page.len() < MAX_HANDOVERS || shown.epoch() == from {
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
            self.heads.end_epoch(head.header.height);
            if self.options.follows_seats {
                self.transport.redirect(successor.seat.0.into(), &successor.url);
            }
        }
        Ok(())
    }
}
