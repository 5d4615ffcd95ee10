//! Which of a client's nodes it calls. It keeps to one, so that its answers are of one chain and one
//! mempool, until that one falls silent or behind. It then moves only to one that has caught up.

use crate::endpoint::{Endpoint, Limit};
use futures::future::join_all;
use serde_json::{Value, json};
use std::sync::{Arc, Once, Weak};
use std::time::Duration;
use tokio::sync::watch;
use tokio::time::Instant;

/// How often the nodes' heights are compared, and so how long one may lack a block that another has.
const COMPARISON_GAP: Duration = Duration::from_millis(500);
/// A node that takes longer than this to give its height counts as silent.
const HEIGHT_LIMIT: Limit =
    Limit { time: Duration::from_secs(2), is_of_silence: false, bytes_max: 4 << 10 };
/// A healthy node may be this far behind another.
const LAG_BLOCKS_MAX: u32 = 2;
/// How long a silent node's last height rules out the others. It may have been false, or of a branch
/// that lost, so it can't do that for good.
const HEIGHT_MEMORY: Duration = Duration::from_secs(60);

#[derive(Debug)]
pub(crate) struct Nodes {
    /// Never empty.
    pub all: Vec<Endpoint>,
    /// The place in `all` of the one in use.
    pub chosen: watch::Sender<usize>,
    /// The height that the one in use last gave, and when.
    reached: watch::Sender<Option<(u32, Instant)>>,
    comparing: Once,
}

impl Nodes {
    pub fn new(all: Vec<Endpoint>) -> Arc<Self> {
        Arc::new(Self {
            all,
            chosen: watch::Sender::new(0),
            reached: watch::Sender::new(None),
            comparing: Once::new(),
        })
    }

    pub fn are_several(&self) -> bool {
        self.all.len() > 1
    }

    /// The choice as it changes. The first call starts the comparisons, which end with the client.
    pub fn choice(self: &Arc<Self>) -> watch::Receiver<usize> {
        if self.are_several() {
            self.comparing.call_once(|| drop(tasks::spawn(keep_comparing(Arc::downgrade(self)))));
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

    /// Whether the node at this place may answer for the one in use, which has failed a call.
    pub async fn can_stand_in(&self, place: usize) -> bool {
        let least = self.least_height();
        least.is_none() || height_of(&self.all[place]).await >= least
    }

    /// What a node must have reached to take over, if the one in use has lately given its height.
    fn least_height(&self) -> Option<u32> {
        let (height, at) = (*self.reached.borrow())?;
        (at.elapsed() < HEIGHT_MEMORY).then(|| height.saturating_sub(LAG_BLOCKS_MAX))
    }
}

/// A node's height, or `None` if it is silent.
async fn height_of(node: &Endpoint) -> Option<u32> {
    let request = json!({ "jsonrpc": "2.0", "id": 0, "method": "getblockcount" });
    let reply: Value = node.post(&request, HEIGHT_LIMIT).await.ok()?;
    reply["result"].as_u64()?.try_into().ok()
}

/// A node that is stuck, or on a losing branch, still answers every call.
async fn keep_comparing(nodes: Weak<Nodes>) {
    let mut best_before = None;
    while let Some(nodes) = nodes.upgrade() {
        let heights = join_all(nodes.all.iter().map(height_of)).await;
        let (chosen, best) = (*nodes.chosen.borrow(), heights.iter().copied().max().flatten());
        let is_left = heights[chosen] < best.min(best_before) && best >= nodes.least_height();
        let next = heights.iter().position(|height| is_left && *height == best).unwrap_or(chosen);
        if let Some(height) = heights[next] {
            nodes.reached.send_replace(Some((height, Instant::now())));
        }
        nodes.move_on(chosen, next, "it is silent, or lacks a block that the other has");
        best_before = best;
        drop(nodes);
        tasks::tick(COMPARISON_GAP).await;
    }
}
