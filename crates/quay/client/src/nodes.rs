//! Which node to ask next. Nodes that let the client down are shunned for a while.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

const FIRST_SHUNNING: Duration = Duration::from_secs(1);
/// Shunning doubles with each lapse in a row, up to 16 s.
const MAX_DOUBLINGS: u32 = 4;
const REST: Duration = Duration::from_secs(1);
const LIAR_SHUNNING: Duration = Duration::from_secs(60);

#[derive(Clone, Copy)]
struct NodeStanding {
    is_reserve: bool,
    lapses: u32,
    shunned_until: Instant,
    /// The node has said that it is overloaded, so it is sent no reads until then.
    resting_until: Instant,
    /// How many batches of requests it has yet to say anything about.
    unanswered: usize,
}

/// Counts a batch against its node until it is dropped.
pub(crate) struct Unanswered<'a>(&'a Nodes, usize);

impl Drop for Unanswered<'_> {
    fn drop(&mut self) {
        self.0.0.lock()[self.1].unanswered -= 1;
    }
}

pub(crate) struct Nodes(Mutex<Vec<NodeStanding>>);

impl Nodes {
    pub(crate) fn new(count: usize, first_choices: usize) -> Self {
        let now = Instant::now();
        let standing = |node| NodeStanding {
            is_reserve: node >= first_choices,
            lapses: 0,
            shunned_until: now,
            resting_until: now,
            unanswered: 0,
        };
        Self(Mutex::new((0..count).map(standing).collect()))
    }

    /// Draws a node that is `eligible` and in good standing, a first choice if it can. Failing
    /// that it takes the one to be forgiven soonest: a shunned node is better than none.
    pub(crate) fn pick(&self, eligible: impl Fn(usize) -> bool) -> Option<usize> {
        let (standings, now) = (self.0.lock(), Instant::now());
        (0..standings.len()).filter(|&node| eligible(node)).min_by_key(|&node| {
            let NodeStanding { shunned_until, is_reserve, unanswered, .. } = standings[node];
            (shunned_until.max(now), is_reserve, unanswered, fastrand::u32(..))
        })
    }

    /// Notes a batch on its way to `node`. Nodes with the fewest are picked first, so one that swallows
    /// requests gets a batch at a time, and not its part of all that are sent before it is shunned.
    pub(crate) fn sent_batch(&self, node: usize) -> Unanswered<'_> {
        self.0.lock()[node].unanswered += 1;
        Unanswered(self, node)
    }

    pub(crate) fn answered(&self, node: usize) {
        self.0.lock()[node].lapses = 0;
    }

    /// Records a failure, and shuns the node. Many calls fail together when a node does, and count
    /// as one lapse.
    pub(crate) fn lapsed(&self, node: usize) {
        let (standing, now) = (&mut self.0.lock()[node], Instant::now());
        if standing.shunned_until <= now {
            standing.shunned_until = now + FIRST_SHUNNING * (1 << standing.lapses);
            standing.lapses = (standing.lapses + 1).min(MAX_DOUBLINGS);
        }
    }

    /// Records a slow answer as a lapse, unless half of the first choices are shunned already. Then
    /// it is Quay that is slow, and asking the reserve nodes would only give it more to do.
    pub(crate) fn was_slow(&self, node: usize) {
        let (standings, now) = (self.0.lock(), Instant::now());
        let first_choices = standings.iter().filter(|standing| !standing.is_reserve);
        let shunned = first_choices.clone().filter(|standing| standing.shunned_until > now).count();
        let stands_out = standings[node].is_reserve || 2 * shunned < first_choices.count();
        drop(standings);
        if stands_out {
            self.lapsed(node);
        }
    }

    /// Sends the node no reads for a moment, since it has said that it is overloaded.
    pub(crate) fn rest(&self, node: usize) {
        let (standing, now) = (&mut self.0.lock()[node], Instant::now());
        if standing.resting_until <= now {
            standing.resting_until = now + REST;
        }
    }

    pub(crate) fn is_resting(&self, node: usize) -> bool {
        self.0.lock()[node].resting_until > Instant::now()
    }

    pub(crate) fn lied(&self, node: usize) {
        self.0.lock()[node].shunned_until = Instant::now() + LIAR_SHUNNING;
    }
}

#[cfg(test)]
mod tests {
    #[test]
    fn a_node_that_sits_on_a_batch_is_not_given_the_next() {
        let nodes = super::Nodes::new(3, 2);
        let held = nodes.sent_batch(0);
        assert!((0..64).all(|_| nodes.pick(|_| true) == Some(1)));
        drop(held);
        assert!((0..64).any(|_| nodes.pick(|_| true) == Some(0)));
    }
}
