//! Asking nodes that have no vote whether they hold blocks that the sequencers have lost.

use std::sync::Arc;
use std::time::Duration;

use commonware_consensus::Viewable;
use commonware_parallel::Sequential;
use commonware_runtime::Clock;
use futures::future::BoxFuture;
use rand_core::CryptoRng;
use tokio::sync::{mpsc, oneshot, watch};

use super::RejoinStanding;
use crate::{Certificate, Committee, Finality, Lack, Scheme, Status};

/// The time between rounds of questions, while something is lacking.
const ASK_GAP: Duration = Duration::from_secs(1);
/// The same, while too few witnesses answer. They may be starting at this very moment.
const RETRY_GAP: Duration = Duration::from_millis(200);
/// How often the tip is looked at meanwhile.
const LOOK_GAP: Duration = Duration::from_millis(20);

/// Asks every node that follows the chain for the votes that confirmed its newest block. The
/// answers are checked here, so a liar can only keep silent or show a block that really is
/// confirmed, which honest sequencers hold. It takes the epoch and view of the newest block proved so far.
pub type Witnesses = Arc<dyn Fn((u64, u64)) -> BoxFuture<'static, Testimony> + Send + Sync>;

/// One round of answers from the [`Witnesses`].
#[derive(Clone, Debug)]
pub struct Testimony {
    /// The votes that confirmed their newest blocks.
    pub newest: Vec<Finality>,
    /// What it still takes to rule out a block that old images of the sequencers' disks lack.
    pub lack: Option<Lack>,
}

/// One start's search for blocks that this node must hold before it votes.
pub(crate) struct Inquiry {
    pub committee: Committee,
    pub witnesses: Option<Witnesses>,
    /// If this node's disk may be old: what its peers prove, once enough intact ones have answered.
    pub from_intact_peers: Option<oneshot::Receiver<RejoinStanding>>,
    /// Takes certificates to the engine, which then fetches their blocks.
    pub engine: mpsc::UnboundedSender<Certificate>,
    pub status: watch::Sender<Status>,
}

impl Inquiry {
    /// Adds to `proven` all that peers and witnesses prove, and returns once nothing is lacking.
    pub async fn run(
        mut self,
        context: &mut (impl Clock + CryptoRng),
        proven: &mut RejoinStanding,
    ) {
        if let Some(mut answered) = self.from_intact_peers.take() {
            let standing = loop {
                // A witness that proves a block tells the owner not to consent.
                let lack = self.fetch_what_is_shown(context, proven).await;
                let is_proof =
                    |lack: &Lack| matches!(lack, Lack::Approval | Lack::CommittedBlock(_));
                self.report(lack.filter(is_proof).or(Some(Lack::IntactPeers)));
                tokio::select! {
                    biased;
                    standing = &mut answered => break standing,
                    () = context.sleep(ASK_GAP) => {}
                }
            };
            // Links that have closed must not pass for an answer.
            let Ok(standing) = standing else { return std::future::pending().await };
            standing.certificates().into_iter().for_each(|it| self.learn(it, proven));
        }
        while let Some(lack) = self.fetch_what_is_shown(context, proven).await {
            self.report(Some(lack));
            context.sleep(RETRY_GAP).await;
        }
        self.report(None);
    }

    /// Returns once this node holds the newest block that any witness proves, and says what else
    /// their answers lack.
    async fn fetch_what_is_shown(
        &self,
        context: &mut (impl Clock + CryptoRng),
        proven: &mut RejoinStanding,
    ) -> Option<Lack> {
        let witnesses = self.witnesses.as_ref()?;
        // Whoever supplies a block may have started since the last round, and hold later ones. So
        // it ends with a round that began after all earlier rounds' blocks were held.
        let (mut is_first, mut was_fetched) = (true, false);
        loop {
            let Testimony { newest, lack } = witnesses(self.round_of(proven)).await;
            for finality in newest {
                self.hear(context, &finality, proven);
            }
            let round @ (_, view) = self.round_of(proven);
            let is_held = || view == 0 || self.status.borrow().tip_round >= round;
            let (was_held, asked_at) = (is_held(), context.current());
            while !is_held() && context.current() < asked_at + ASK_GAP {
                context.sleep(LOOK_GAP).await;
            }
            let is_fetched = is_held();
            if is_fetched && (was_fetched || was_held && is_first) {
                return lack;
            }
            (is_first, was_fetched) = (false, is_fetched);
            self.report((!is_fetched).then_some(Lack::Block));
        }
    }

    fn round_of(&self, proven: &RejoinStanding) -> (u64, u64) {
        (self.committee.epoch(), proven.finalization().map_or(0, |newest| newest.view().get()))
    }

    fn report(&self, lack: Option<Lack>) {
        self.status.send_if_modified(|status| std::mem::replace(&mut status.lack, lack) != lack);
    }

    fn learn(&self, certificate: Certificate, proven: &mut RejoinStanding) {
        proven.learn(certificate.clone());
        let _engine_may_have_stopped = self.engine.send(certificate);
    }

    fn hear(&self, random: &mut impl CryptoRng, finality: &Finality, proven: &mut RejoinStanding) {
        let is_new = finality.epoch == self.committee.epoch()
            && proven.finalization().is_none_or(|held| held.view().get() < finality.view);
        let shown = is_new.then(|| self.committee.import(finality)).flatten();
        if let Some(certificate) = shown.map(Certificate::Finalization)
            && certificate.verify(random, &Scheme::verifier(&self.committee), &Sequential)
        {
            self.learn(certificate, proven);
        }
    }
}
