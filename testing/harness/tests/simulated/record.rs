//! Every vote that was sent and every block that was confirmed, by any run of any machine.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use bytes::Bytes;
use commonware_codec::{Decode, DecodeExt};
use commonware_consensus::simplex::types::{Certificate, Proposal, Vote};
use commonware_consensus::types::{Round, TermLength};
use commonware_consensus::{Epochable, Viewable};
use commonware_cryptography::sha256::Digest;
use consensus::{Channel, Scheme, Seat};
use parking_lot::{Mutex, MutexGuard};
use quay_state::{Header, RequestId};
use replica::Applied;

#[derive(Default)]
struct Votes {
    notarized: Vec<Proposal<Digest>>,
    finalized: Vec<Proposal<Digest>>,
    skipped: bool,
}

/// A block, as first confirmed.
#[derive(Clone, Debug)]
pub struct Confirmed {
    pub header: Header,
    pub at: SystemTime,
    pub requests: usize,
    pub has_facts: bool,
}

#[derive(Default)]
pub struct Facts {
    votes: BTreeMap<(Seat, Round), Votes>,
    finalized: BTreeMap<Round, Proposal<Digest>>,
    notarized: BTreeMap<Round, Digest>,
    /// The signature of the last vote that each seat sent.
    pub last_signatures: BTreeMap<Seat, Bytes>,
    pub blocks: BTreeMap<u64, Confirmed>,
    pub landed: BTreeMap<RequestId, u64>,
}

#[derive(Clone, Default)]
pub struct Record(Arc<Mutex<Facts>>);

impl Record {
    pub fn facts(&self) -> MutexGuard<'_, Facts> {
        self.0.lock()
    }

    /// Notes what `seat` sent, whether or not anyone gets it.
    pub fn overhear(&self, seat: Seat, channel: Channel, message: &Bytes) {
        let mut facts = self.facts();
        if channel == Channel::Votes {
            let vote = Vote::<Scheme, Digest>::decode(message.clone()).unwrap();
            facts.last_signatures.insert(seat, message.slice(message.len() - 64..));
            let votes =
                facts.votes.entry((seat, Round::new(vote.epoch(), vote.view()))).or_default();
            match vote {
                Vote::Notarize(vote) => votes.notarized.push(vote.proposal),
                Vote::Finalize(vote) => votes.finalized.push(vote.proposal),
                Vote::Nullify(_) => votes.skipped = true,
            }
        } else if channel == Channel::Certificates {
            let certificate = Certificate::<Scheme, Digest>::decode_cfg(message.clone(), &255);
            match certificate.unwrap() {
                Certificate::Finalization(it) => {
                    _ = facts.finalized.insert(it.round(), it.proposal)
                }
                Certificate::Notarization(it) => {
                    facts.notarized.insert(it.round(), it.proposal.payload);
                }
                Certificate::Nullification(_) => {}
            }
        }
    }

    /// Fails at once if a height gets a second block, or a request a second height.
    pub fn confirm(&self, applied: &Applied, at: SystemTime) {
        let quay_state::Block { header, body } = &applied.block;
        let (height, requests) = (header.height.0, body.requests.len());
        let block =
            Confirmed { header: header.clone(), at, requests, has_facts: body.facts.is_some() };
        let mut facts = self.facts();
        assert_eq!(facts.blocks.entry(height).or_insert(block).header, *header, "a fork");
        for (id, _) in &applied.outcomes {
            assert_eq!(*facts.landed.entry(*id).or_insert(height), height, "{id} landed twice");
        }
    }

    /// The highest block that any machine has confirmed.
    pub fn height(&self) -> u64 {
        self.facts().blocks.last_key_value().map_or(0, |(&height, _)| height)
    }

    /// How many handovers any machine has confirmed.
    pub fn epoch(&self) -> u64 {
        self.facts().blocks.values().filter(|block| block.header.successor.is_some()).count() as u64
    }

    /// Whether a block was confirmed in a view whose parent is that same block.
    pub fn has_confirmed_a_repeat(&self) -> bool {
        let facts = self.facts();
        facts.finalized.values().any(|Proposal { round, parent, payload }| {
            facts.notarized.get(&Round::new(round.epoch(), *parent)) == Some(payload)
        })
    }

    /// The blocks that were first confirmed at `since` or later.
    pub fn blocks_since(&self, since: SystemTime) -> Vec<Confirmed> {
        self.facts().blocks.values().filter(|block| block.at >= since).cloned().collect()
    }

    /// The longest wait for a block between `since` and `now`.
    pub fn longest_stall(&self, since: SystemTime, now: SystemTime) -> Duration {
        let blocks = self.blocks_since(since).into_iter().map(|block| block.at);
        let times: Vec<_> = [since].into_iter().chain(blocks).chain([now]).collect();
        times.windows(2).map(|pair| pair[1].duration_since(pair[0]).unwrap()).max().unwrap()
    }

    /// Whoever voted for two blocks in a view, or to finalize what they had voted to skip. A vote to
    /// skip covers the rest of its turn, until a block from there on is finalized.
    pub fn equivocators(&self, views_a_turn: TermLength) -> BTreeSet<Seat> {
        let facts = self.facts();
        let differ = |blocks: &[Proposal<Digest>]| blocks.iter().any(|block| *block != blocks[0]);
        let is_skipped = |seat: Seat, view: Round| {
            let start = Round::new(view.epoch(), view.view().term_start(views_a_turn));
            let turn = facts.votes.range((seat, start)..=(seat, view));
            turn.filter(|(_, votes)| votes.skipped)
                .any(|(&(_, skip), _)| facts.finalized.range(skip..view).next().is_none())
        };
        let conflicts = facts.votes.iter().filter(|&(&(seat, view), votes)| {
            differ(&votes.notarized)
                || differ(&votes.finalized)
                || (!votes.finalized.is_empty() && is_skipped(seat, view))
        });
        conflicts.map(|(&(seat, _), _)| seat).collect()
    }
}
