//! Which node to ask next. Nodes that let the client down are shunned for a while.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

const FIRST_SHUNNING: Duration = Duration::from_secs(1);
/// Shunning doubles with each lapse in a row, up to 16 s.
const MAX_DOUBLINGS: u32 = 4;
const REST: Duration = Duration::from_secs(1);
const LIAR_SHUNNING: Duration = Duration::from_secs(60);
/// In choosing a node for requests, each round trip of this length counts as one unanswered batch.
const FAR: Duration = Duration::from_millis(64);
/// So no distance has more than a few batches pile up at a near node that has vanished.
const FAR_STEPS_MAX: usize = 2;
/// The most that one slow answer adds to a node's distance, so that load isn't taken for it.
const DISTANCE_AN_ANSWER: Duration = Duration::from_micros(100);

#[derive(Clone, Copy)]
struct NodeStanding {
    is_reserve: bool,
    lapses: u32,
    shunned_until: Instant,
    /// The node has said that it is overloaded, so it is sent no reads until then.
    resting_until: Instant,
    /// How many batches of requests it has yet to say anything about.
    unanswered: usize,
    /// About the least time that it has lately taken to say something.
    distance: Option<Duration>,
}

/// Counts a batch against its node until it is dropped.
pub(crate) struct Unanswered<'a>(&'a Nodes, usize, Instant);

impl Unanswered<'_> {
    /// The node has said something.
    pub(crate) fn end(self) {
        let (distance, took) = (&mut self.0.0.lock()[self.1].distance, self.2.elapsed());
        *distance = Some(distance.map_or(took, |it| took.min(it + DISTANCE_AN_ANSWER)));
    }
}

/// Which of the nodes in good standing to ask first.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Choice {
    /// Any, so that they share the work.
    Any,
    /// A near one. Through a far one a request reaches the leader later, and its outcome comes back later.
    Near,
}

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
            distance: None,
        };
        Self(Mutex::new((0..count).map(standing).collect()))
    }

    /// Draws a node that is `eligible` and in good standing, a first choice if it can. Failing
    /// that it takes the one to be forgiven soonest: a shunned node is better than none.
    pub(crate) fn pick(&self, choice: Choice, eligible: impl Fn(usize) -> bool) -> Option<usize> {
        let (standings, now) = (self.0.lock(), Instant::now());
        (0..standings.len()).filter(|&node| eligible(node)).min_by_key(|&node| {
            let NodeStanding { shunned_until, is_reserve, unanswered, distance, .. } =
                standings[node];
            let distance = distance.filter(|_| choice == Choice::Near).unwrap_or_default();
            let burden = unanswered + (distance.div_duration_f64(FAR) as usize).min(FAR_STEPS_MAX);
            (shunned_until.max(now), is_reserve, burden, fastrand::u32(..))
        })
    }

    /// Notes a batch on its way to `node`. Nodes with the fewest are picked first, so one that swallows
    /// requests gets a batch at a time, and not its part of all that are sent before it is shunned.
    pub(crate) fn sent_batch(&self, node: usize) -> Unanswered<'_> {
        self.0.lock()[node].unanswered += 1;
        Unanswered(self, node, Instant::now())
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
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn requests_go_to_the_near_node_while_it_answers_and_reads_to_either() {
        let nodes = Nodes::new(2, 2);
        for (node, took_ms) in [(0, 150), (1, 5), (1, 900)] {
            let batch = nodes.sent_batch(node);
            tokio::time::sleep(Duration::from_millis(took_ms)).await;
            batch.end();
        }
        assert!((0..64).all(|_| nodes.pick(Choice::Near, |_| true) == Some(1)));
        assert!((0..64).any(|_| nodes.pick(Choice::Any, |_| true) == Some(0)));
        let _swallowed = [1; 3].map(|node| nodes.sent_batch(node));
        assert_eq!(nodes.pick(Choice::Near, |_| true), Some(0));
    }

    #[test]
    fn a_node_that_sits_on_a_batch_is_not_given_the_next() {
        let nodes = Nodes::new(3, 2);
        let held = nodes.sent_batch(0);
        assert!((0..64).all(|_| nodes.pick(Choice::Near, |_| true) == Some(1)));
        drop(held);
        assert!((0..64).any(|_| nodes.pick(Choice::Near, |_| true) == Some(0)));
    }
}
