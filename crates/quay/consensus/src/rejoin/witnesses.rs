//! Asking nodes that have no vote whether they hold blocks that the sequencers have lost.

use std::sync::Arc;
use std::time::Duration;

use commonware_consensus::Viewable;
use commonware_parallel::Sequential;
use commonware_runtime::Clock;
use futures::future::BoxFuture;
use rand_core::CryptoRng;
use tokio::sync::{mpsc, watch};

use super::RejoinStanding;
use crate::{Certificate, Committee, Finality, Scheme, Status};

/// The time between rounds of questions, while a block is lacking.
const ASK_GAP: Duration = Duration::from_secs(1);
/// How often the tip is looked at meanwhile.
const LOOK_GAP: Duration = Duration::from_millis(20);
/// A block that no peer has supplied for this long counts as lost. It is longer than asking each
/// of a dozen peers takes.
const LOST_AFTER: Duration = Duration::from_secs(10);

/// Asks every node that follows the chain for the votes that confirmed its newest block. The
/// answers are checked here, so a liar can only keep silent or show a block that really is
/// confirmed, which honest sequencers hold.
pub type Witnesses = Arc<dyn Fn() -> BoxFuture<'static, Vec<Finality>> + Send + Sync>;

/// One start's questions to the witnesses.
pub(crate) struct Inquiry {
    pub committee: Committee,
    pub witnesses: Witnesses,
    /// Takes certificates to the engine, which then fetches their blocks.
    pub engine: mpsc::UnboundedSender<Certificate>,
    pub status: watch::Sender<Status>,
}

impl Inquiry {
    /// Adds what the witnesses prove to `proven`, and returns once this node holds that block.
    pub async fn run(self, context: &mut (impl Clock + CryptoRng), proven: &mut RejoinStanding) {
        let mut lacking_since = None;
        // Whoever supplies a block may have started since the last round, and hold later ones. So
        // it ends with a round that began after all earlier rounds' blocks were held.
        let mut was_fetched = false;
        loop {
            for finality in (self.witnesses)().await {
                self.hear(context, &finality, proven);
            }
            let view = proven.finalization().map_or(0, |newest| newest.view().get());
            let round = (self.committee.epoch(), view);
            let is_held = || view == 0 || self.status.borrow().tip_round >= round;
            let (was_held, asked_at) = (is_held(), context.current());
            while !is_held() && context.current() < asked_at + ASK_GAP {
                context.sleep(LOOK_GAP).await;
            }
            let is_fetched = is_held();
            let is_done = is_fetched && (was_fetched || was_held && lacking_since.is_none());
            was_fetched = is_fetched;
            let since = *lacking_since.get_or_insert(asked_at);
            let is_lost = !is_fetched && context.current() > since + LOST_AFTER;
            self.status.send_modify(|status| status.lacks_history = is_lost);
            if is_done {
                return;
            }
        }
    }

    fn hear(&self, random: &mut impl CryptoRng, finality: &Finality, proven: &mut RejoinStanding) {
        let is_new = finality.epoch == self.committee.epoch()
            && proven.finalization().is_none_or(|held| held.view().get() < finality.view);
        let shown = is_new.then(|| self.committee.import(finality)).flatten();
        if let Some(certificate) = shown.map(Certificate::Finalization)
            && certificate.verify(random, &Scheme::verifier(&self.committee), &Sequential)
        {
            proven.learn(certificate.clone());
            let _engine_may_have_stopped = self.engine.send(certificate);
        }
    }
}
