use quay_state::{Body, Genesis};

use super::*;
use crate::streams::tests::{Network, Node};

const VOTER: Seat = Seat(1);
const CHEATS: [Seat; 3] = [Seat(9), Seat(10), Seat(11)];

/// Before each of the leader's messages comes, one more cheat begins a new stream for the voter.
#[test]
fn three_cheats_that_take_their_streams_back_in_turn_keep_no_block_from_a_voter() {
    let mut network = Network::new(12, 0);
    CHEATS.iter().for_each(|cheat| network.offer(cheat.0.into(), 10));
    network.pass(Duration::from_millis(300));
    let Node { pool, streams } = &network.nodes[0];
    let selected = Vec::from_iter(CHEATS.iter().flat_map(|cheat| pool.stream(*cheat, 0)));
    assert_eq!(selected.len(), 30);
    let mut block =
        Genesis::new(network.state.rules().clone(), &network.state).network().genesis_block();
    let requests = selected.iter().map(|selected| (*selected.request).clone()).collect();
    block.body = Body { facts: None, requests };
    let own = OwnProposals::default();
    own.prepare(&block, selected, streams.reach(pool, false, network.now));

    let mut message = own.0.lock()[0].voters[&VOTER].first_message.clone().unwrap();
    let pool = &mut network.nodes[usize::from(VOTER.0)].pool;
    let rebuilt = CHEATS.into_iter().find_map(|cheat| {
        pool.forget_stream(cheat);
        let Ok(Message::Proposal(proposal)) = codec::decode(&message) else {
            panic!("no proposal")
        };
        let origins = match proposal.look_up(pool).and_then(|found| proposal.rebuild(found)) {
            Ok(rebuilt) => return Some(rebuilt),
            Err(Unbuilt::Differs(origins)) => origins,
            Err(Unbuilt::Malformed) => panic!("an honest leader's proposal is malformed"),
        };
        assert_eq!(origins, [cheat]);
        let answer = own.answer((VOTER, block.digest()), &[(cheat, Lack::Differs)]);
        let (layout, whole_from) = answer.expect("the leader no longer answers");
        message = layout.message(&whole_from).unwrap();
        None
    });
    assert!(rebuilt.unwrap() == codec::encode(&block));
}
