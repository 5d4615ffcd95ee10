//! Fetching the transactions that Quay sends itself, for a user who wants to add to their fees.

use std::time::Duration;

use futures::future::join_all;

use crate::Client;
use crate::wire::{ListSealed, Sealed};

const PATIENCE: Duration = Duration::from_secs(3);

impl Client {
    /// All that the sequencers say they last sent, repeats included. Nothing proves it, and some of
    /// it may be stale: check each txid against Quay's state.
    #[tasks::boxed]
    pub async fn sealed(&self) -> Vec<Sealed> {
        let transport = &self.core.transport;
        let ask = |node| {
            let answer = async move { transport.call(node, &ListSealed).await?.only().await };
            tokio::time::timeout(PATIENCE, answer)
        };
        let answers = join_all((0..self.core.jury.nodes).map(ask)).await;
        let lists = answers.into_iter().filter_map(|answer| answer.ok()?.ok());
        lists.flat_map(|list| list.into_iter().take(Sealed::LISTED_MAX)).collect()
    }
}
