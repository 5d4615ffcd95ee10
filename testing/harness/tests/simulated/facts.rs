//! A Keelchain block enters Quay only when a quorum of sequencers has seen it.

use std::sync::Arc;
use std::time::Duration;

use bitcoin::hashes::Hash;
use bitcoin::key::{Keypair, Secp256k1};
use bitcoin::{Amount, BlockHash, OutPoint, Txid};
use params::{KeelHeight, Params};
use quay_state::{AccountId, Blob, State, codec};
use quay_state::{
    GenesisBuilder,
    bridge::{Facts, Founding, KeelBlockId, Settings},
};
use sequencer::FactSource;
use tokio::sync::watch;
use tx_graph::{Coin, OperatorId, Roster};

use crate::simulated::quay::{LONG_TURN_MS, SHORT_TURN_MS, simulate_from};

const TIP: u32 = 100;

/// The block at `height`, and the one that it buries.
fn tip_and_buried(height: u32) -> [KeelBlockId; 2] {
    [height, height + 1 - u32::from(Params::test().burial_blocks)].map(|height| KeelBlockId {
        height: KeelHeight(height),
        hash: BlockHash::hash(&height.to_le_bytes()),
    })
}

/// A bridge with nothing in its vault.
pub fn bridge() -> State {
    bridge_of(4)
}

fn bridge_of(sequencers: u8) -> State {
    let key = |seed| {
        Keypair::from_seckey_slice(&Secp256k1::new(), &[seed; 32]).unwrap().x_only_public_key().0
    };
    let baton =
        |vout| Coin { outpoint: OutPoint::new(Txid::all_zeros(), vout), value: Amount::ONE_BTC };
    let [tip, buried] = tip_and_buried(TIP);
    let founding = Founding {
        adds_lanes: false,
        stake_size: None,
        settings: Settings::new(Params::test()),
        roster: Roster {
            operators: [(OperatorId(0), key(sequencers + 5))].into(),
            sequencers: (1..=sequencers).map(key).collect(),
            veto_key: None,
            seal_key: None,
        },
        seal_group: None,
        operators: [(OperatorId(0), (AccountId([9; 32]), Amount::ONE_BTC))].into(),
        tip,
        buried,
        batons: vec![baton(0), baton(1)],
        stake_trees: Vec::new(),
        lots: Vec::new(),
    };
    let mut builder = GenesisBuilder::default();
    builder.found_bridge(founding).unwrap();
    builder.state().clone()
}

fn next_block() -> Blob {
    let [tip, buried] = tip_and_buried(TIP + 1);
    let (vanished, arrivals, unspent, spends, false_claims, double_spenders, stake_donations) =
        Default::default();
    let facts = Facts {
        tip,
        buried,
        vanished,
        arrivals,
        unspent,
        spends,
        false_claims,
        double_spenders,
        stake_donations,
        is_partial: false,
        reached: None,
        time_s: u32::MAX,
        late_donations: Vec::new(),
        unapproved_commitments: Vec::new(),
    };
    codec::encode(&facts).into()
}

/// Has one fact to offer, once it has been shown it.
struct Onlooker(watch::Sender<()>, parking_lot::Mutex<bool>);

impl FactSource for Onlooker {
    fn changes(&self) -> watch::Receiver<()> {
        self.0.subscribe()
    }

    fn facts(&self, parent: &State) -> Option<Blob> {
        (*self.1.lock() && parent.tip() == KeelHeight(TIP)).then(next_block)
    }

    fn agrees(&self, _: &State, _: &Blob) -> Option<bool> {
        self.1.lock().then_some(true)
    }
}

#[test]
fn facts_are_confirmed_only_once_a_quorum_has_seen_them() {
    simulate_from(bridge(), 4, SHORT_TURN_MS, async |mut quay| {
        let onlookers = [(); 4].map(|()| Arc::new(Onlooker(Default::default(), false.into())));
        for (machine, onlooker) in onlookers.clone().into_iter().enumerate() {
            quay.conduct
                .insert(machine, Arc::new(move |node, _, _| node.proposer(onlooker.clone())));
        }
        let show = |machine: usize| {
            *onlookers[machine].1.lock() = true;
            onlookers[machine].0.send_replace(());
        };
        quay.launch().await;
        let since = quay.now();
        show(0);
        show(1);
        quay.progress(30).await;
        assert!(quay.record.blocks_since(since).iter().all(|block| !block.has_facts));
        show(2);
        quay.until("facts", |w| w.record.blocks_since(since).iter().any(|b| b.has_facts)).await;
        quay.settle(&[]).await;
    });
}

#[test]
fn a_leader_with_facts_that_nobody_else_sees_costs_little() {
    simulate_from(bridge(), 4, SHORT_TURN_MS, async |mut quay| {
        for machine in 0..4 {
            let onlooker = Arc::new(Onlooker(Default::default(), (machine == 0).into()));
            quay.conduct
                .insert(machine, Arc::new(move |node, _, _| node.proposer(onlooker.clone())));
        }
        quay.launch().await;
        quay.pass_ms(5_000).await;
        let since = quay.now();
        quay.pass_ms(20_000).await;
        let blocks = quay.record.blocks_since(since).len();
        println!("{blocks} blocks in 20 s");
        assert!(blocks >= 240, "{blocks} of at most 400 blocks");
        quay.settle(&[]).await;
    });
}

/// A storm of false claims swamps Keelchain's node, which then serves a block to some long before others.
#[test]
fn requests_are_confirmed_promptly_while_just_too_few_sequencers_have_seen_a_block() {
    simulate_from(bridge_of(12), 12, SHORT_TURN_MS, async |mut quay| {
        let onlookers = [(); 12].map(|()| Arc::new(Onlooker(Default::default(), false.into())));
        for (machine, onlooker) in onlookers.clone().into_iter().enumerate() {
            quay.conduct
                .insert(machine, Arc::new(move |node, _, _| node.proposer(onlooker.clone())));
        }
        quay.launch().await;
        quay.progress(1).await;
        for onlooker in &onlookers[..8] {
            *onlooker.1.lock() = true;
            onlooker.0.send_replace(());
        }
        let mut longest = Duration::ZERO;
        for _ in 0..24 {
            let since = quay.now();
            quay.progress(1).await;
            longest = longest.max(quay.now().duration_since(since).unwrap());
        }
        println!("the longest wait for a block was {longest:?}");
        assert!(longest < Duration::from_secs(4), "no block came for {longest:?}");
    });
}

/// An [`Onlooker`] that reports its tip, as a real sequencer does.
struct Reporter(Arc<Onlooker>);

impl FactSource for Reporter {
    fn changes(&self) -> watch::Receiver<()> {
        self.0.changes()
    }

    fn facts(&self, parent: &State) -> Option<Blob> {
        self.0.facts(parent)
    }

    fn tip(&self) -> Option<KeelHeight> {
        Some(KeelHeight(TIP + u32::from(*self.0.1.lock())))
    }

    fn facts_up_to(&self, parent: &State, shared: KeelHeight) -> Option<Blob> {
        self.facts(parent).filter(|_| shared > KeelHeight(TIP))
    }

    fn agrees(&self, parent: &State, facts: &Blob) -> Option<bool> {
        self.0.agrees(parent, facts)
    }
}

#[test]
fn no_transfer_waits_for_a_keelchain_block_that_only_the_leader_has() {
    simulate_from(bridge(), 4, LONG_TURN_MS, async |mut quay| {
        let onlookers = [(); 4].map(|()| Arc::new(Onlooker(Default::default(), false.into())));
        for (machine, onlooker) in onlookers.clone().into_iter().enumerate() {
            let source = Arc::new(Reporter(onlooker));
            quay.conduct.insert(machine, Arc::new(move |node, _, _| node.proposer(source.clone())));
        }
        quay.launch().await;
        let (since, leader) = (quay.now(), quay.leader());
        let has_facts = || quay.record.blocks_since(since).iter().any(|block| block.has_facts);
        for (later, wait_ms) in [(0, 3_000), (1, 3_000), (2, 100)] {
            assert!(!has_facts());
            let onlooker = &onlookers[(leader + later) % 4];
            *onlooker.1.lock() = true;
            onlooker.0.send_replace(());
            quay.pass_ms(wait_ms).await;
        }
        assert!(has_facts() && quay.leader() == leader);
        let stall = quay.record.longest_stall(since, quay.now());
        assert!(stall < Duration::from_millis(300), "{stall:?}");
    });
}

#[test]
fn facts_that_the_ledger_refuses_do_not_stop_transfers() {
    simulate_from(State::default(), 4, SHORT_TURN_MS, async |mut quay| {
        for machine in 0..4 {
            quay.conduct.insert(machine, Arc::new(|node, _, _| node.proposer(Arc::new(Babbler))));
        }
        quay.launch().await;
        quay.settle(&[]).await;
    });
}

/// Always has something to say, none of it true.
struct Babbler;

impl FactSource for Babbler {
    fn changes(&self) -> watch::Receiver<()> {
        watch::channel(()).1
    }

    fn facts(&self, _: &State) -> Option<Blob> {
        Some(vec![1].into())
    }

    fn agrees(&self, _: &State, _: &Blob) -> Option<bool> {
        Some(true)
    }
}
