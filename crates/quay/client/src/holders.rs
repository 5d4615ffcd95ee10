//! Finding the nodes that still hold blocks which most say are pruned.

use std::marker::PhantomData;
use std::time::Duration;

use futures::{Stream, StreamExt, future::join_all, stream};
use quay_proof::Run;
use quay_state::QuayHeight;
use tokio::time::{sleep, timeout};

use crate::Client;
use crate::error::Failure;
use crate::wire::{Code, Followed, Newest};

/// How long a node may take to say what it holds. After a loss of power it may still be starting.
const PATIENCE: Duration = Duration::from_secs(5);
const PAUSE: Duration = Duration::from_millis(250);

/// A node that says that it holds some blocks, in runs of the kind `R`.
#[derive(Clone)]
pub struct Holder<R = Run> {
    client: Client,
    node: usize,
    runs: PhantomData<R>,
    /// The newest block that it says that it has.
    pub height: QuayHeight,
}

impl Client {
    /// Asks all its nodes at once whether they hold the block above `after`.
    pub async fn holders<R: Followed>(&self, after: QuayHeight) -> Vec<Holder<R>> {
        let ask = |node| timeout(PATIENCE, self.until_it_answers(node, after));
        let answers = join_all((0..self.core.transport.nodes()).map(ask)).await;
        answers.into_iter().flatten().flatten().collect()
    }

    async fn until_it_answers<R: Followed>(
        &self,
        node: usize,
        after: QuayHeight,
    ) -> Option<Holder<R>> {
        loop {
            match self.holder(node, after).await {
                Ok(holder) => return holder,
                Err(Failure::Refused(problem)) if problem.code == Code::Pruned => return None,
                Err(_) => sleep(PAUSE).await,
            }
        }
    }

    async fn holder<R: Followed>(
        &self,
        node: usize,
        after: QuayHeight,
    ) -> Result<Option<Holder<R>>, Failure> {
        let newest = self.core.transport.call(node, &Newest).await?.only().await?;
        let Some(height) = newest.map(|it| it.header.height).filter(|it| *it > after) else {
            return Ok(None);
        };
        self.core.transport.call(node, &R::call(after)).await?;
        Ok(Some(Holder { client: self.clone(), node, runs: PhantomData, height }))
    }
}

impl<R: Followed> Holder<R> {
    /// What it sends as the blocks above `after`, until it fails. **Nothing is checked**, so give
    /// them only to a replica.
    pub fn runs_after(&self, after: QuayHeight) -> impl Stream<Item = R> {
        let transport = &self.client.core.transport;
        let opening = async move { transport.call(self.node, &R::call(after)).await.ok() };
        stream::once(opening).flat_map(|frames| {
            stream::unfold(frames, async |mut frames| {
                Some((frames.as_mut()?.expect().await.ok()?, frames))
            })
        })
    }
}
