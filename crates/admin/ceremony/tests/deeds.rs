//! A deed that a release with other rules wrote.
#![allow(clippy::unwrap_used)]

use bitcoin::{Amount, BlockHash, Transaction, absolute::LockTime, hashes::Hash, transaction};
use ceremony::{Burial, FundedGenesis, GenesisSpec, MemberKeys, Seat, Terms};
use node_runtime::Secret;
use params::{KeelHeight, Params, PeerAddress};
use quay_state::bridge::{KeelBlockId, RULES_VERSION, Settings};

fn deed() -> FundedGenesis {
    let seats = [
        Seat::Sequencer { peer_address: PeerAddress::Name("localhost".into(), 1) },
        Seat::Operator { veto_key: None },
    ];
    let card = |(byte, seat)| {
        let (name, url) = (format!("party{byte}"), "http://127.0.0.1:2".into());
        MemberKeys::sign(&Secret::from_bytes([byte; 32]), name, seat, url).unwrap()
    };
    let terms = Terms {
        settings: Settings::new(Params::test()),
        lanes: 2,
        turn_ms: 100,
        quay_fee: Amount::from_sat(100),
        quay_seeds: 16,
        stake_size: None,
        rules_version: RULES_VERSION,
    };
    let genesis_spec = GenesisSpec { cards: (1..).zip(seats).map(card).collect(), terms };
    let funding = Transaction {
        version: transaction::Version::TWO,
        lock_time: LockTime::ZERO,
        input: Vec::new(),
        output: genesis_spec.endowment(&genesis_spec.context().unwrap()).unwrap(),
    };
    FundedGenesis { genesis_spec, funding, predecessor: None }
}

#[test]
fn no_genesis_is_made_from_a_deed_for_other_rules() {
    let block = |height| KeelBlockId { height: KeelHeight(height), hash: BlockHash::all_zeros() };
    let burial = Burial { buried: block(1), tip: block(Params::test().burial_blocks.into()) };
    let genesis_under = |version| {
        let mut deed = deed();
        deed.genesis_spec.terms.rules_version = version;
        deed.genesis(burial)
    };
    let genesis = genesis_under(RULES_VERSION).unwrap();
    assert_eq!(genesis.state().unwrap().upgrades().version, RULES_VERSION);
    assert!(genesis_under(2).is_err() && genesis_under(RULES_VERSION + 1).is_err());
}

#[test]
fn an_earlier_releases_deed_gives_the_genesis_that_it_gave_then() {
    for release in ["b1c5baa3", "2212981f"] {
        let archive = format!("{}/../../../stored/{release}.tar.xz", env!("CARGO_MANIFEST_DIR"));
        let stored = |name: &str| {
            std::process::Command::new("tar")
                .args(["-xOf", &archive, name])
                .output()
                .unwrap()
                .stdout
        };
        let (deed, file) = (stored("./alice/deed.json"), stored("./o0/genesis"));
        let genesis = converter::genesis(quay_state::Genesis::from_file(&file).unwrap()).unwrap();
        let state = genesis.state().unwrap();
        let burial = Burial { buried: state.keelchain().buried, tip: state.keelchain().tip };
        let deed: FundedGenesis = serde_json::from_slice(&deed).unwrap();
        assert!(deed.genesis(burial).unwrap().to_file() == file, "{release}");
    }
}
