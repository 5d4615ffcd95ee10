//! Cheats resist being replaced, by leaving the epoch's last block notarized and not confirmed.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use commonware_codec::{DecodeExt, Encode};
use commonware_consensus::simplex::scheme::ed25519::Scheme;
use commonware_consensus::simplex::types::{Notarize, Nullify, Proposal, Vote};
use commonware_consensus::types::{Epoch, Round, View};
use commonware_cryptography::ed25519::{PrivateKey, PublicKey};
use commonware_cryptography::sha256::Digest;
use commonware_utils::ordered::Set;
use consensus::{Ancestry, Application, Block, Channel, Opening, Seat, Taps, ViewStage};
use futures::FutureExt;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use quay_state::SequencerIndex;
use sequencer::{KEY_PURPOSE, Setup, blocks};

use crate::simulated::cheats::first_long_leaders;
use crate::simulated::network::Machine;
use crate::simulated::quay::{Conduct, LONG_TURN_MS, NEWCOMER, SimulatedQuay, honest, simulate};

#[derive(Clone, Copy, PartialEq)]
enum Attack {
    LateVotes,
    Rivals,
    RivalsAndALostDisk,
}

/// Keeps the epoch's last block to itself.
struct Withholder {
    honest: Arc<dyn Application>,
    kept: Arc<Mutex<Option<(ViewStage, Block)>>>,
}

impl Application for Withholder {
    fn propose(
        &self,
        at: ViewStage,
        parent: Ancestry,
        it: Opening,
    ) -> BoxFuture<'_, Option<Block>> {
        async move {
            let block = self.honest.propose(at, parent, it).await?;
            if block.id.ends_epoch {
                *self.kept.lock() = Some((at, block));
                return std::future::pending().await;
            }
            Some(block)
        }
        .boxed()
    }

    fn verify(&self, stage: ViewStage, ancestry: Ancestry) -> BoxFuture<'_, bool> {
        self.honest.verify(stage, ancestry)
    }
}

/// A cheat's key and links, to be worked by hand.
struct Puppet {
    key: Scheme,
    taps: Taps,
}

impl Puppet {
    fn new(Setup { replica, secret, .. }: &Setup, taps: Taps) -> Self {
        let network = replica.network();
        let keys = network.sequencers.iter().map(|key| PublicKey::decode(key.0.encode()).unwrap());
        let private = PrivateKey::decode(secret.derive(KEY_PURPOSE).encode()).unwrap();
        let namespace = quay_proof::vote_namespace(network);
        Self { key: Scheme::signer(&namespace, Set::from_iter_dedup(keys), private).unwrap(), taps }
    }

    fn notarize(&self, block: &Block, view: u64, parent_view: u64, to: &[Machine]) {
        let proposal = Proposal::new(round(view), View::new(parent_view), Digest(block.id.digest));
        let vote = Vote::Notarize(Notarize::sign(&self.key, proposal).unwrap());
        for seat in to.iter().map(|&machine| Seat(machine as u16)) {
            self.taps.outbox(Channel::Blocks).send(seat, block.encode());
            self.taps.outbox(Channel::Votes).send(seat, vote.encode());
        }
    }

    fn skip(&self, view: u64) {
        let vote = Nullify::sign::<Digest>(&self.key, round(view)).unwrap();
        self.taps.outbox(Channel::Votes).broadcast(Vote::<_, Digest>::Nullify(vote).encode());
    }
}

fn round(view: u64) -> Round {
    Round::new(Epoch::zero(), View::new(view))
}

fn view(quay: &SimulatedQuay) -> u64 {
    quay.running.values().map(|machine| machine.chain.status().borrow().view).max().unwrap()
}

#[test]
fn a_last_block_that_is_notarized_after_its_view_was_skipped_is_confirmed() {
    resist_the_handover(Attack::LateVotes);
}

/// The rival is valid, has the last block's height and ends nothing. It gets too few votes to count.
#[test]
fn a_rival_to_the_last_block_in_each_round_does_not_halt_quay() {
    resist_the_handover(Attack::Rivals);
}

/// The cheats abstain, so nothing is confirmed without the sequencer that has forgotten the block.
#[test]
fn nor_if_an_honest_sequencer_loses_its_disk_meanwhile() {
    resist_the_handover(Attack::RivalsAndALostDisk);
}

fn resist_the_handover(attack: Attack) {
    simulate(12, LONG_TURN_MS, async |mut quay| {
        let order: [Machine; 12] = first_long_leaders(&quay);
        let (cheats, others) = order.split_at(3);
        let (first, second, shown) = (cheats[0], cheats[1], &others[3..]);
        let (kept, puppets) = (Arc::<Mutex<_>>::default(), Arc::new(Mutex::new(BTreeMap::new())));
        for &cheat in cheats {
            let (kept, puppets) = (kept.clone(), puppets.clone());
            let conduct: Conduct = Arc::new(move |node, setup, taps| {
                puppets.lock().insert(cheat, Puppet::new(setup, taps));
                Arc::new(Withholder { honest: honest(node), kept: kept.clone() })
            });
            quay.conduct.insert(cheat, conduct);
        }
        quay.launch().await;
        quay.traffic.lock().is_paused = true;
        quay.endorse(others.iter().copied(), first, NEWCOMER);
        quay.until("the last block", |_| kept.lock().is_some()).await;
        let (at, last) = kept.lock().take().unwrap();
        let header = blocks::decode(&last).header;
        let replica = &quay.running[&first].setup.replica;
        let (parent, proposer) =
            (replica.executed(&header.parent).unwrap(), SequencerIndex(second as u8));
        let rival = replica.build(&parent, header.time_ms, proposer, None, []);
        let rival = blocks::encode(&rival.unwrap().block);
        assert!(!rival.id.ends_epoch);
        quay.kill(cheats.iter().copied()).await;
        let puppets = std::mem::take(&mut *puppets.lock());

        // Six vote for it, and the cheats add their own votes once the view has been skipped.
        puppets[&first].notarize(&last, at.view, at.parent_view, shown);
        let (since, mut answered) = (quay.now(), 0);
        while quay.record.epoch() == 0 {
            let stall = quay.now().duration_since(since).unwrap();
            assert!(stall < Duration::from_secs(120), "halted, in view {}", view(&quay));
            let view = view(&quay);
            if quay.leader() != second {
                // It must not look dead when its turn comes.
                puppets[&second].skip(view);
            } else if answered != view {
                for puppet in puppets.values() {
                    puppet.notarize(&last, at.view, at.parent_view, others);
                }
                quay.pass_ms(100).await;
                if attack != Attack::LateVotes {
                    puppets[&second].notarize(&rival, view, at.parent_view, shown);
                }
                if attack == Attack::RivalsAndALostDisk && answered == 0 {
                    quay.pass_ms(100).await;
                    quay.kill([shown[0]]).await;
                    quay.start(shown[0], None).await;
                }
                answered = view;
            }
            quay.pass_ms(50).await;
        }
        println!("the handover took {:?}", quay.now().duration_since(since).unwrap());
        assert!(quay.record.facts().blocks.values().any(|block| block.header == header));
        quay.keep_awake();
        quay.progress(10).await;
        quay.settle(&[]).await;
    });
}
