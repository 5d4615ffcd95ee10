//! Which of a client's nodes it calls. It keeps to one, so that its answers are of one chain and one
//! mempool, until that one falls silent or behind.

use crate::endpoint::{Endpoint, Limit};
use futures::future::join_all;
use serde_json::{Value, json};
use std::sync::{Arc, Once, Weak};
use std::time::Duration;
use tokio::sync::watch;

/// How often the nodes' heights are compared, and so how long one may lack a block that another has.
const COMPARISON_GAP: Duration = Duration::from_millis(500);
/// A node that takes longer than this to give its height counts as silent.
const HEIGHT_LIMIT: Limit = Limit { time: Duration::from_secs(2), is_of_silence: false };

#[derive(Debug)]
pub(crate) struct Nodes {
    /// Never empty.
    pub all: Vec<Endpoint>,
    /// The place in `all` of the one in use.
    pub chosen: watch::Sender<usize>,
    comparing: Once,
}

impl Nodes {
    pub fn new(all: Vec<Endpoint>) -> Arc<Self> {
        Arc::new(Self { all, chosen: watch::Sender::new(0), comparing: Once::new() })
    }

    pub fn are_several(&self) -> bool {
        self.all.len() > 1
    }

    /// The choice as it changes. The first call starts the comparisons, which end with the client.
    pub fn choice(self: &Arc<Self>) -> watch::Receiver<usize> {
        if self.are_several() {
            self.comparing.call_once(|| drop(tokio::spawn(keep_comparing(Arc::downgrade(self)))));
        }
        self.chosen.subscribe()
    }

    /// Does nothing if `from` has been left already.
    pub fn move_on(&self, from: usize, to: usize, reason: &str) {
        let replace = |chosen: &mut usize| *chosen == from && std::mem::replace(chosen, to) != to;
        if self.chosen.send_if_modified(replace) {
            let (from, to) = (self.all[from].origin(), self.all[to].origin());
            tracing::warn!(from, to, reason, "moving to another Keelchain node");
        }
    }

    /// Each node's height, or `None` if it is silent.
    async fn heights(&self) -> Vec<Option<u32>> {
        let request = json!({ "jsonrpc": "2.0", "id": 0, "method": "getblockcount" });
        let ask = async |node: &Endpoint| {
            let reply: Value = node.post(&request, HEIGHT_LIMIT).await.ok()?;
            reply["result"].as_u64()?.try_into().ok()
        };
        join_all(self.all.iter().map(ask)).await
    }
}

/// A node that is stuck, or on a losing branch, still answers every call.
async fn keep_comparing(nodes: Weak<Nodes>) {
    let mut best_before = None;
    while let Some(nodes) = nodes.upgrade() {
        let heights = nodes.heights().await;
        let (chosen, best) = (*nodes.chosen.borrow(), heights.iter().copied().max().flatten());
        if heights[chosen] < best.min(best_before)
            && let Some(first) = heights.iter().position(|height| *height == best)
        {
            nodes.move_on(chosen, first, "it is silent, or lacks a block that the other has");
        }
        best_before = best;
        drop(nodes);
        tokio::time::sleep(COMPARISON_GAP).await;
    }
}
