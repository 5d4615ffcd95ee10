//! Fuzzes what tells a client or a founder who runs the bridge: rosters, handovers and funded
//! geneses.

use bitcoin::Script;
use ceremony::{FundedGenesis, GenesisSpec, MemberKeys, Seat, Terms};
use node_runtime::Secret;
use quay_proof::{Certificate, CertifiedHeader, Succession};
use quay_state::{
    Header, QuayHeight, SequencerIndex, Successor,
    bridge::{RULES_VERSION, RosterChain},
    codec,
};
use serde_json::json;
use testkit::world::{By, World};
use tx_graph::{RosterAnnouncement, RosterId};

use crate::{
    Target,
    chain::{Chain, SEEDS},
    history::{History, seats},
};

/// A damaged change of roster admits no key that the operators didn't, and a roster announcement is
/// only read.
pub fn rosters() -> Target {
    let world = History::of(seats).world;
    let rosters = Vec::from_iter(world.state.rosters.iter().map(|(_, it)| it.clone()));
    let changes = Vec::from_iter(rosters.iter().filter_map(|it| it.change().cloned()));
    let [_, posted] = RosterAnnouncement::of(&world.cast.context).outputs(&world.cast.context);
    let keys = Vec::from_iter(world.cast.operators.iter().map(|it| it.x_only_public_key().0));
    Box::new(move |tape| {
        let mut roster_chain = RosterChain::new(rosters[0].clone());
        let honest = tape.below(changes.len());
        changes[..honest].iter().for_each(|change| roster_chain.extend(change.clone()).unwrap());
        if tape
            .crossed(&changes[honest], &changes)
            .is_some_and(|it| roster_chain.extend(it).is_ok())
        {
            let roster = roster_chain.get(RosterId(honest as u32 + 1)).unwrap().roster();
            assert!(roster.operators.values().all(|key| keys.contains(key)));
        }
        let script = tape.bytes(posted.script_pubkey.as_bytes());
        if let Some(roster_announcement) = RosterAnnouncement::read(Script::from_bytes(&script)) {
            roster_announcement.address(world.state.params(), &world.terms());
        }
    })
}

/// Only the handover that was certified moves a client to another committee.
pub fn handovers() -> Target {
    let network = Chain::new().replica.network().clone();
    let (peer_address, url) = ("127.0.0.1:1".into(), "http://127.0.0.1:2".into());
    let key = By::Stranger.key().id();
    let successor = Some(Successor { seat: SequencerIndex(1), key, peer_address, url });
    let header = Header { height: QuayHeight(9), successor, ..network.genesis_block().header };
    let certificate = Certificate::sign(&network, &header.digest(), 1, &SEEDS);
    let valid = CertifiedHeader { header, certificate };
    Box::new(move |tape| {
        let Some(head) = tape.mangled(&valid) else { return };
        let mut succession = Succession::new(network.clone());
        if succession.learn(&head).is_ok() && succession.epoch() > 0 {
            assert_eq!(codec::encode(&head.header), codec::encode(&valid.header));
        }
    })
}

/// An organiser's funded genesis, as far as the genesis that a founder would derive from it.
pub fn funded_geneses() -> Target {
    let state = World::new().state;
    let seats = [
        Seat::Sequencer { peer_address: params::PeerAddress::Name("localhost".into(), 1) },
        Seat::Operator { veto_key: None },
    ];
    let member_keys = |(byte, seat)| {
        let (name, url) = (format!("party{byte}"), "http://127.0.0.1:2".into());
        MemberKeys::sign(&Secret::from_bytes([byte; 32]), name, seat, url).unwrap()
    };
    let (settings, quay_fee) = (state.settings().clone(), state.rules().fee);
    let terms = Terms {
        settings,
        lanes: 2,
        turn_ms: 100,
        quay_fee,
        quay_seeds: 16,
        stake_size: None,
        rules_version: RULES_VERSION,
    };
    let genesis_spec = GenesisSpec { cards: (1..).zip(seats).map(member_keys).collect(), terms };
    let funding = bitcoin::Transaction {
        version: bitcoin::transaction::Version::TWO,
        lock_time: bitcoin::absolute::LockTime::ZERO,
        input: Vec::new(),
        output: genesis_spec.endowment(&genesis_spec.context().unwrap()).unwrap(),
    };
    let valid = FundedGenesis { genesis_spec, funding, predecessor: None };
    valid.try_out().unwrap();
    let valid = json!(valid);
    Box::new(move |tape| {
        if let Ok(funded_genesis) =
            serde_json::from_slice::<FundedGenesis>(&tape.json_text(&valid, &valid))
        {
            drop(funded_genesis.try_out());
        }
    })
}
