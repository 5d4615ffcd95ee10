use std::time::Duration;

use quay_state::{Body, Genesis, Request};

use super::*;
use crate::pool::Budget;
use crate::pool::tests::transfer;
use crate::streams::tests::{Network, Node};

const LEADER: usize = 0;
const SETTLED: Duration = Duration::from_millis(300);

/// The leader's next block, and each voter's offsets for its proposal.
fn propose(network: &Network) -> (Block, Layout, Vec<(Seat, Vec<u64>)>) {
    let Node { pool, streams } = &network.nodes[LEADER];
    let reach = streams.reach(pool, false, network.now);
    let budget = Budget { requests: BLOCK_REQUESTS_MAX, bytes: 2 << 20 };
    let selected = pool.select(&network.state, budget, &reach.scopes);
    // Executing a block may leave any request out.
    let requests = selected.iter().enumerate().filter(|(nth, _)| nth % 1_000 != 7);
    let requests = requests.map(|(_, selected)| (*selected.request).clone()).collect();
    let mut block =
        Genesis::new(network.state.rules().clone(), &network.state).network().genesis_block();
    block.body = Body { facts: Some(vec![1, 2, 3].into()), requests };
    let layout = Layout::new(&block, selected, reach.streams);
    (block, layout, reach.whole_from)
}

/// The block that `voter` makes of `message`, or what it would ask for.
fn rebuild(network: &Network, voter: Seat, message: &[u8]) -> Result<Bytes, Vec<(Seat, Lack)>> {
    let Node { pool, streams } = &network.nodes[usize::from(voter.0)];
    let Ok(Message::Proposal(proposal)) = codec::decode(message) else { panic!("no proposal") };
    let awaited = proposal.awaited(&streams.held(pool));
    if !awaited.is_empty() {
        return Err(awaited);
    }
    proposal.look_up(pool).and_then(|found| proposal.rebuild(found)).map_err(|why| match why {
        Unbuilt::Differs(origins) => origins.into_iter().map(|it| (it, Lack::Differs)).collect(),
        Unbuilt::Malformed => Vec::new(),
    })
}

/// Has each voter try the leader's next proposal, and the leader note what it lacks. Returns the block's
/// requests, the largest proposal's size, and how many voters had to ask.
fn play_view(network: &mut Network) -> (usize, usize, usize) {
    let (block, layout, voters) = propose(network);
    let (mut size_bytes, mut askers) = (0, 0);
    for (voter, whole_from) in voters {
        let message = layout.message(&whole_from).unwrap();
        size_bytes = size_bytes.max(message.len());
        match rebuild(network, voter, &message) {
            Ok(rebuilt) => assert!(rebuilt == codec::encode(&block)),
            Err(lacks) => {
                askers += 1;
                let leader = &mut network.nodes[LEADER].streams;
                lacks.into_iter().for_each(|lack| leader.note_lack(voter, lack, network.now));
            }
        }
    }
    (block.body.requests.len(), size_bytes, askers)
}

#[test]
fn a_block_passes_over_its_parents_requests_and_takes_those_that_its_parent_left_out() {
    let mut network = Network::new(4, 0);
    (0..4).for_each(|door| network.offer(door, 300));
    network.pass(SETTLED);
    let (parent, layout, _) = propose(&network);
    let Node { pool, streams } = &network.nodes[LEADER];
    let mut reach = streams.reach(pool, false, network.now);
    layout.exclude_from(&mut reach);
    let budget = Budget { requests: BLOCK_REQUESTS_MAX, bytes: 2 << 20 };
    let next = pool.select(&network.state, budget, &reach.scopes);
    assert_eq!((parent.body.requests.len(), next.len()), (1_198, 2));
    assert!(next.iter().all(|it| !parent.body.requests.contains(&it.request)));
}

#[test]
fn a_full_block_is_rebuilt_from_a_few_packets() {
    let mut network = Network::new(7, 0);
    for _ in 0..10 {
        (0..7).for_each(|door| network.offer(door, 200));
        network.pass(Duration::from_millis(50));
    }
    network.pass(SETTLED);
    let (requests, size_bytes, askers) = play_view(&mut network);
    assert!(requests > 13_900 && askers == 0, "{requests} requests, and {askers} voters asked");
    assert!(size_bytes < 8 << 10, "{size_bytes} bytes");
}

#[test]
fn a_stream_that_reaches_only_the_leader_costs_one_fetch_and_then_little_of_each_block() {
    let mut network = Network::new(4, 0);
    network.cut = vec![(3, 1), (3, 2)];
    network.offer(3, 5_000);
    network.offer(0, 800);
    network.pass(SETTLED);
    assert_eq!(play_view(&mut network).2, 2);
    let (requests, size_bytes, askers) = play_view(&mut network);
    assert!(askers == 0 && requests > 800 && size_bytes < 40 << 10, "{requests} in {size_bytes}");
}

#[test]
fn a_stream_whose_owner_has_vanished_costs_no_fetch() {
    let mut network = Network::new(4, 0);
    network.cut = vec![(3, 1)];
    network.offer(3, 100);
    network.pass(SETTLED);
    network.cut.extend([(3, 0), (3, 2)]);
    network.pass(Duration::from_millis(500));
    assert!(matches!(play_view(&mut network), (99, _, 0)));
}

#[test]
fn an_owner_that_sends_voters_other_requests_is_found_out_and_spoils_only_its_own_part() {
    let mut network = Network::new(4, 0);
    network.offer(3, 2_000);
    network.offer(1, 1_000);
    network.pass(SETTLED);
    for voter in [1, 2] {
        let pool = &mut network.nodes[voter].pool;
        let first = pool.stream(Seat(3), 0).next().unwrap();
        let rival = Request { action: transfer(1, 0, 2).action, ..(*first.request).clone() };
        pool.insert_streamed((Seat(3), 0), network.now, rival, &network.state).unwrap();
    }
    let (_, layout, voters) = propose(&network);
    let message = layout.message(&voters[0].1).unwrap();
    assert_eq!(rebuild(&network, Seat(1), &message), Err(vec![(Seat(3), Lack::Differs)]));

    assert_eq!(play_view(&mut network).2, 2);
    let (requests, size_bytes, askers) = play_view(&mut network);
    assert!(askers == 0 && requests > 1_000 && size_bytes < 40 << 10, "{requests} in {size_bytes}");
}

#[test]
fn a_few_bytes_cant_have_a_voter_build_more_than_a_block() {
    let mut network = Network::new(4, 0);
    network.offer(1, 10);
    network.pass(SETTLED);
    let run = || Run::Named { origin: Seat(1), offset: 0, count: u32::MAX };
    let header = propose(&network).0.header;
    let proposal =
        ThinProposal { header, facts: None, runs: vec![run(), run()], parts: Vec::new() };
    assert_eq!(proposal.look_up(&network.nodes[1].pool).err(), Some(Unbuilt::Malformed));
}
