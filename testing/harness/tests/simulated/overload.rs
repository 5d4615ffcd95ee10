//! Leaders that can't make a block within a view. `journal/overload.md` tells how that stopped Quay.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::task::Poll;

use consensus::{Ancestry, Application, Block, Opening, ViewStage};
use futures::FutureExt;
use futures::future::{BoxFuture, poll_fn};
use quay_state::{Blob, State};
use sequencer::FactSource;
use tokio::sync::watch;

use crate::simulated::quay::{SHORT_TURN_MS, simulate};

/// Counts the blocks that its leader sets out to make, since each begins with a look at the facts.
#[derive(Default)]
struct Starts(AtomicUsize, watch::Sender<()>);

impl FactSource for Starts {
    fn changes(&self) -> watch::Receiver<()> {
        self.1.subscribe()
    }

    fn facts(&self, _: &State) -> Option<Blob> {
        self.0.fetch_add(1, Ordering::Relaxed);
        None
    }

    fn agrees(&self, _: &State, _: &Blob) -> Option<bool> {
        Some(false)
    }
}

/// An honest leader whose view always ends while its block is being made. Work takes no simulated
/// time, so the view is ended by hand.
struct Swamped(Arc<dyn Application>, Arc<Starts>);

impl Application for Swamped {
    fn propose(
        &self,
        stage: ViewStage,
        parent: Ancestry,
        opening: Opening,
    ) -> BoxFuture<'_, Option<Block>> {
        let starts = || self.1.0.load(Ordering::Relaxed);
        let (before, mut proposal) = (starts(), self.0.propose(stage, parent, opening));
        poll_fn(move |context| match proposal.poll_unpin(context) {
            _ if starts() > before => Poll::Ready(None),
            outcome => outcome,
        })
        .boxed()
    }

    fn verify(&self, stage: ViewStage, ancestry: Ancestry) -> BoxFuture<'_, bool> {
        self.0.verify(stage, ancestry)
    }
}

#[test]
fn a_backlog_clears_though_every_block_is_finished_too_late() {
    simulate(4, SHORT_TURN_MS, async |mut quay| {
        let starts = [(); 4].map(|()| Arc::new(Starts::default()));
        for (machine, starts) in starts.clone().into_iter().enumerate() {
            quay.conduct.insert(
                machine,
                Arc::new(move |node, _, _| {
                    Arc::new(Swamped(node.proposer(starts.clone()), starts.clone()))
                }),
            );
        }
        quay.launch().await;
        quay.settle(&[]).await;
        assert!(starts.iter().all(|it| it.0.load(Ordering::Relaxed) > 0));
    });
}
