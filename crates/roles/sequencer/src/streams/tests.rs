//! Sequencers' streams over links that are slow and lose messages, from a seed.

use std::collections::{BTreeMap, VecDeque};
use std::time::{Duration, SystemTime};

use bytes::Bytes;
use consensus::{Seat, Turn};
use params::KeelHeight;
use quay_state::{Nonce, Request, State};

use super::{StreamId, Streams};
use crate::pool::Pool;
use crate::pool::tests::{NOW, rich, transfer};

const STEP: Duration = Duration::from_millis(10);
const GATHERING: Duration = Duration::from_millis(50);

pub(crate) struct Node {
    pub pool: Pool,
    pub streams: Streams,
}

/// What is on its way in one direction, in order, and when the link will have sent all of it.
#[derive(Default)]
struct Link {
    messages: VecDeque<(SystemTime, Bytes)>,
    busy_until: Option<SystemTime>,
}

pub(crate) struct Network {
    pub nodes: Vec<Node>,
    pub state: State,
    pub now: SystemTime,
    /// Pairs of sender and receiver between which nothing passes.
    pub cut: Vec<(u16, u16)>,
    links: BTreeMap<(u16, u16), Link>,
    delay: Duration,
    bytes_a_second: f64,
    loss: f64,
    sent_bytes: usize,
    /// The longest that a message has waited for its link.
    longest_queue: Duration,
    random: fastrand::Rng,
    sample: Request,
}

impl Network {
    pub fn new(sequencers: u16, seed: u64) -> Self {
        let mut network = Self {
            nodes: Vec::new(),
            state: rich(),
            now: NOW + Duration::from_secs(1),
            cut: Vec::new(),
            links: BTreeMap::new(),
            delay: STEP,
            bytes_a_second: 1e9,
            loss: 0.0,
            sent_bytes: 0,
            longest_queue: Duration::ZERO,
            random: fastrand::Rng::with_seed(seed),
            sample: transfer(1, 0, 1),
        };
        network.nodes = (0..sequencers).map(|seat| network.node(seat, sequencers.into())).collect();
        network
    }

    fn node(&mut self, seat: u16, sequencers: usize) -> Node {
        let (committee, id) =
            ((sequencers, sequencers - (sequencers - 1) / 3), self.random.u32(..));
        Node {
            pool: Pool::new(Seat(seat), 64 << 20),
            streams: Streams::new(Seat(seat), committee, StreamId(id)),
        }
    }

    fn restart(&mut self, seat: u16) {
        self.nodes[usize::from(seat)] = self.node(seat, self.nodes.len());
    }

    /// Gives `door` so many new transfers. A pool leaves signatures to its caller.
    pub fn offer(&mut self, door: usize, count: usize) {
        for _ in 0..count {
            self.sample.nonce = Nonce(self.sample.nonce.0 + 1);
            self.nodes[door]
                .pool
                .insert_own(None, self.now, self.sample.clone(), &self.state)
                .unwrap();
        }
    }

    pub fn pass(&mut self, time: Duration) {
        let until = self.now + time;
        while self.now < until {
            (0..self.nodes.len() as u16).for_each(|seat| self.step(seat));
            self.now += STEP;
        }
    }

    fn step(&mut self, seat: u16) {
        let (now, Node { pool, streams }) = (self.now, &mut self.nodes[usize::from(seat)]);
        for ((sender, _), link) in self.links.iter_mut().filter(|((_, to), _)| *to == seat) {
            while let Some((_, message)) = link.messages.pop_front_if(|(due, _)| *due <= now) {
                streams.hear(Seat(*sender), &message, now);
            }
        }
        for delivery in streams.deliveries() {
            if delivery.is_new {
                pool.forget_stream(delivery.origin);
            }
            for (offset, request) in delivery.requests() {
                pool.insert_streamed((delivery.origin, offset), now, request, &self.state).unwrap();
            }
            streams.note_pooled(&delivery);
        }
        if streams.next_round(pool, GATHERING, now) > now {
            return;
        }
        for (Seat(peer), message) in streams.round(pool, now) {
            self.sent_bytes += message.len();
            if self.cut.contains(&(seat, peer)) || self.random.f64() < self.loss {
                continue;
            }
            let link = self.links.entry((seat, peer)).or_default();
            let starts = link.busy_until.unwrap_or(now).max(now);
            self.longest_queue = self.longest_queue.max(starts.duration_since(now).unwrap());
            let sent = starts + Duration::from_secs_f64(message.len() as f64 / self.bytes_a_second);
            link.busy_until = Some(sent);
            link.messages.push_back((sent + self.delay, message));
        }
    }

    /// What `holder` has of `origin`'s stream, as offsets and nonces.
    fn copy(&self, holder: usize, origin: usize) -> Vec<(u64, u64)> {
        let stream = self.nodes[holder].pool.stream(Seat(origin as u16), 0);
        stream.map(|selected| (selected.offset, selected.request.nonce.0)).collect()
    }

    /// Has every node confirm the oldest `count` requests of `origin`'s stream.
    fn confirm(&mut self, origin: usize, count: usize) {
        let block =
            Vec::from_iter(self.nodes[origin].pool.stream(Seat(origin as u16), 0).take(count));
        for Node { pool, .. } in &mut self.nodes {
            let requests = block.iter().map(|selected| &*selected.request);
            pool.retire_block((self.now, Duration::ZERO), requests, &self.state);
        }
    }
}

#[test]
fn every_waiting_request_reaches_every_peer_under_its_name_through_losses_and_restarts() {
    for seed in 0..40 {
        let mut network = Network::new(4, seed);
        (network.loss, network.delay) = (0.2, STEP * network.random.u32(1..15));
        for _ in 0..100 {
            let (door, count) = (network.random.usize(0..4), network.random.usize(0..300));
            match network.random.u32(0..20) {
                0 => network.restart(door as u16),
                1..6 => network.confirm(door, count),
                _ => network.offer(door, count),
            }
            network.pass(STEP * 5);
        }
        network.loss = 0.0;
        network.pass(Duration::from_secs(8));
        for (holder, origin) in (0..16).map(|pair| (pair / 4, pair % 4)) {
            // A request that came after its block is left for a sweep.
            let (mut copy, own) = (network.copy(holder, origin), network.copy(origin, origin));
            copy.retain(|(offset, _)| own.first().is_some_and(|(floor, _)| offset >= floor));
            assert!(
                copy == own,
                "seed {seed}: {holder} has {} of {origin}'s {}",
                copy.len(),
                own.len()
            );
            assert!(!network.nodes[origin].pool.has_unsent(), "seed {seed}");
        }
    }
}

#[test]
fn what_only_waits_for_its_checks_counts_as_received_and_what_follows_a_loss_does_not() {
    let mut network = Network::new(4, 0);
    let mut ends = Vec::new();
    for is_lost in [false, true, false] {
        network.offer(0, 10);
        let [sender, voter, ..] = &mut network.nodes[..] else { panic!("there are four") };
        let (_, message) = sender.streams.round(&mut sender.pool, network.now).swap_remove(0);
        ends.push(sender.pool.own_end());
        if !is_lost {
            voter.streams.hear(Seat(0), &message, network.now);
        }
    }
    let Node { pool, streams } = &mut network.nodes[1];
    assert_eq!((streams.held(pool)[0].offset, streams.received(pool)[0].offset), (0, ends[0]));
    streams.deliveries().iter().for_each(|delivery| streams.note_pooled(delivery));
    assert_eq!(streams.held(pool), streams.received(pool));
}

#[test]
fn a_burst_crosses_a_thin_link_once_and_holds_no_vote_up_for_long() {
    let mut network = Network::new(4, 0);
    network.bytes_a_second = 125_000.0;
    network.offer(0, 8_000);
    network.pass(Duration::from_secs(11));
    assert_eq!(network.copy(3, 0).len(), 8_000);
    let burst_bytes = 3 * 8_000 * network.sample.size_bytes();
    assert!(
        network.sent_bytes < burst_bytes * 11 / 10,
        "{} bytes for {burst_bytes}",
        network.sent_bytes
    );
    assert!(network.longest_queue < Duration::from_secs(2), "{:?}", network.longest_queue);
}

#[test]
fn far_apart_a_stream_soon_carries_twenty_thousand_requests_a_second_with_a_peer_down() {
    let mut network = Network::new(4, 0);
    (network.delay, network.cut) = (Duration::from_millis(120), vec![(0, 3), (3, 0)]);
    for _ in 0..30 {
        network.offer(0, 2_000);
        network.pass(Duration::from_millis(100));
    }
    assert!(network.copy(1, 0).len() >= 60_000 - 4_000, "{}", network.copy(1, 0).len());
}

#[test]
fn a_sequencer_that_reaches_only_the_leader_still_gets_a_window_into_each_block() {
    let mut network = Network::new(4, 0);
    network.cut = vec![(0, 2), (0, 3)];
    network.offer(0, 3_000);
    for _ in 0..8 {
        network.pass(Duration::from_millis(500));
        network.confirm(0, network.copy(1, 0).len());
    }
    assert_eq!(network.nodes[0].pool.len(), 0);
}

#[test]
fn far_apart_a_leader_names_little_of_a_stream_that_has_only_begun_and_all_of_one_that_flows() {
    let mut network = Network::new(4, 0);
    network.delay = Duration::from_millis(100);
    network.pass(Duration::from_secs(2));
    let mut unnamed_after = |spells| {
        for _ in 0..spells {
            network.offer(1, 200);
            network.pass(GATHERING);
        }
        let Node { pool, streams } = &network.nodes[0];
        pool.stream(Seat(1), streams.reach(pool, true, network.now).scopes[1].limit).count()
    };
    assert!(unnamed_after(4) > 200);
    assert_eq!(unnamed_after(30), 0);
}

#[test]
fn the_shared_tip_is_one_that_a_quorum_has_reported() {
    let mut network = Network::new(4, 0);
    let mut shared_after = |tips: [u32; 4]| {
        for (node, tip) in network.nodes.iter_mut().zip(tips) {
            node.streams.set_tip(Some(KeelHeight(tip)));
        }
        network.pass(STEP * 4);
        network.nodes[0].streams.shared_tip().0
    };
    assert_eq!(shared_after([8, 8, 7, 7]), 7);
    assert_eq!(shared_after([8, 8, 8, 0]), 8, "one that lags holds nobody back");
    assert_eq!(shared_after([9, 8, 8, u32::MAX]), 8, "and one that lies hurries nobody");
}

#[test]
fn cheats_cant_end_a_turn_alone_nor_have_one_honest_voter_give_it_up_alone() {
    let (mut network, turn) = (Network::new(12, 0), Turn { epoch: 0, first_view: 601 });
    let ousting = |network: &mut Network, complainers: std::ops::Range<usize>| {
        complainers.for_each(|seat| network.nodes[seat].streams.complain(turn));
        let mut count = 0;
        for _ in 0..4 {
            network.pass(STEP * 4);
            let honest = network.nodes[3..].iter_mut();
            count = honest.map(|node| usize::from(node.streams.is_ousted(turn))).sum();
        }
        count
    };
    network.cut = (0..3).flat_map(|cheat| (5..12).map(move |voter| (cheat, voter))).collect();
    assert_eq!(ousting(&mut network, 0..3), 0);
    assert_eq!(ousting(&mut network, 3..4), 0, "the cheats told only two voters");
    assert_eq!(ousting(&mut network, 5..7), 9);
}

#[test]
fn a_quorums_execution_is_its_slowest_members_and_three_cheats_cant_raise_it() {
    let mut network = Network::new(12, 0);
    let after = |network: &mut Network, slow: std::ops::Range<usize>| {
        slow.for_each(|seat| network.nodes[seat].streams.set_execution(Duration::from_secs(2)));
        network.pass(STEP * 200);
        network.nodes[11].streams.quorums_execution(network.now)
    };
    assert_eq!(after(&mut network, 0..3), Some(Duration::ZERO));
    network.cut = (3..6).map(|dead| (dead, 11)).collect();
    assert_eq!(after(&mut network, 0..0), Some(Duration::from_secs(2)));
    network.cut.push((6, 11));
    assert_eq!(after(&mut network, 0..0), None);
}

#[test]
fn no_message_makes_a_node_panic() {
    let mut network = Network::new(4, 7);
    network.offer(0, 3);
    network.pass(STEP * 20);
    network.offer(0, 3);
    let Node { pool, streams } = &mut network.nodes[0];
    let honest = streams.round(pool, network.now).remove(0).1;
    for _ in 0..5_000 {
        let mut message = honest.to_vec();
        let at = network.random.usize(..message.len());
        // The largest number that an offset can be.
        let junk = [&[0xff; 9][..], &[1]].concat();
        match network.random.bool() {
            true => message[at] = network.random.u8(..),
            false => drop(message.splice(at..=at, junk)),
        }
        network.nodes[1].streams.hear(Seat(0), &message.into(), network.now);
        network.step(1);
        network.nodes[1].streams.reach(&network.nodes[1].pool, true, network.now);
        network.now += STEP;
    }
    network.pass(Duration::from_secs(1));
    network.restart(0);
    network.offer(0, 5);
    network.pass(Duration::from_secs(2));
    assert_eq!(network.copy(1, 0), network.copy(0, 0));
}

/// Each peer's part of five times the peak is small, and a leader takes only what it has checked.
#[test]
fn many_requests_call_for_a_check_though_no_one_peer_has_sent_many() {
    let mut network = Network::new(12, 1);
    network.pass(Duration::from_secs(2));
    let (now, mut are_pressing) = (network.now, Vec::new());
    for door in 1..12 {
        network.offer(door, 100);
        let Node { pool, streams } = &mut network.nodes[door];
        let (_, message) = streams.round(pool, now).swap_remove(0);
        let voter = &mut network.nodes[0].streams;
        voter.hear(Seat(door as u16), &message, now);
        are_pressing.push(voter.are_deliveries_pressing());
    }
    assert_eq!([are_pressing[2], are_pressing[10]], [false, true], "at 300 and 1,100 requests");
}
