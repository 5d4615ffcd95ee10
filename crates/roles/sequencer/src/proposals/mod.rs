//! Thin proposals: a block's header and facts, and the names of its requests in the streams. No I/O.
//!
//! This is only compression. A voter rebuilds the whole block, and the engine checks that against the
//! digest that is voted on. A voter that lacks a request, or holds another in its place, asks the leader.

#[cfg(test)]
mod tests;

use std::collections::BTreeMap;

use bytes::Bytes;
use consensus::Seat;
use quay_state::{Blob, Block, Digest, Header, MAX_BLOCK_BYTES, codec};
use serde::{Deserialize, Serialize};

use crate::pool::{Pool, Selected};
use crate::streams::{Lack, Position, Reach, SEATS_MAX, StreamId};

/// The most requests in a block.
pub(crate) const BLOCK_REQUESTS_MAX: usize = 16_384;

/// What sequencers say on the channel for proposals.
#[derive(Serialize, Deserialize)]
pub(crate) enum Message {
    Proposal(Box<ThinProposal>),
    /// Asks for the proposal of `block` again, with what the sender lacks of these streams spelled out.
    Lacks {
        block: Digest,
        #[serde(deserialize_with = "codec::at_most::<SEATS_MAX, _, _>")]
        streams: Vec<(Seat, Lack)>,
    },
}

#[derive(Serialize, Deserialize)]
pub(crate) struct ThinProposal {
    pub header: Header,
    facts: Option<Blob>,
    /// The block's requests, in order.
    #[serde(deserialize_with = "codec::at_most::<BLOCK_REQUESTS_MAX, _, _>")]
    runs: Vec<Run>,
    #[serde(deserialize_with = "codec::at_most::<SEATS_MAX, _, _>")]
    parts: Vec<Part>,
}

#[derive(Serialize, Deserialize)]
enum Run {
    /// So many requests that follow one another in a stream.
    Named { origin: Seat, offset: u64, count: u32 },
    /// So many requests, encoded.
    Whole { count: u32, bytes: Blob },
}

/// What a proposal names of one stream.
#[derive(Serialize, Deserialize)]
struct Part {
    origin: Seat,
    /// The end of the last request that is named.
    end: Position,
    /// Of the named requests. It shows which stream's owner sent a voter other requests than the leader.
    digest: Digest,
}

fn digest_of_part(encoded: Vec<u8>) -> Digest {
    Digest::of("quay/stream-part", &Blob::from(encoded))
}

/// A block of this node's, with the place of each request.
pub(crate) struct Layout {
    header: Header,
    facts: Option<Blob>,
    requests: Vec<Selected>,
    /// By seat.
    streams: Vec<StreamId>,
}

impl Layout {
    /// For a `block` that was built from `selected`, and may have left some of those out.
    pub fn new(block: &Block, mut selected: Vec<Selected>, streams: Vec<StreamId>) -> Self {
        let mut taken = block.body.requests.iter().peekable();
        selected.retain(|Selected { request, .. }| {
            taken
                .next_if(|next| (next.account, next.nonce) == (request.account, request.nonce))
                .is_some()
        });
        Self {
            header: block.header.clone(),
            facts: block.body.facts.clone(),
            requests: selected,
            streams,
        }
    }

    pub fn header(&self) -> &Header {
        &self.header
    }

    /// Puts this block's requests out of `reach`, for a block that descends from it.
    pub fn exclude_from(&self, reach: &mut Reach) {
        for Selected { origin, offset, .. } in &self.requests {
            let seat = usize::from(origin.0);
            if self.streams[seat] == reach.streams[seat] {
                reach.scopes[seat].taken.push(*offset);
            }
        }
        // The stable sort is quick on what is already in runs.
        reach.scopes.iter_mut().for_each(|scope| scope.taken.sort());
    }

    /// For each seat's stream, the first offset in this block that is at least the one in `offsets`.
    /// Voters for whom these agree can be sent the same message.
    pub fn first_from(&self, offsets: &[u64]) -> Vec<u64> {
        let mut first = vec![u64::MAX; offsets.len()];
        for Selected { origin, offset, .. } in &self.requests {
            let seat = usize::from(origin.0);
            if (offsets[seat]..first[seat]).contains(offset) {
                first[seat] = *offset;
            }
        }
        first
    }

    /// The proposal for a voter that is sent whole requests from these offsets on, by seat. `None` if it
    /// is larger than a message may be.
    pub fn message(&self, whole_from: &[u64]) -> Option<Bytes> {
        let is_whole = |it: &Selected| it.offset >= whole_from[usize::from(it.origin.0)];
        let end_of = |it: &Selected| it.offset + it.size_bytes as u64;
        let is_one_run = |one: &Selected, next: &Selected| match (is_whole(one), is_whole(next)) {
            (false, false) => (one.origin, end_of(one)) == (next.origin, next.offset),
            (one, next) => one && next,
        };
        let (mut runs, mut named) = (Vec::new(), BTreeMap::<Seat, (u64, Vec<u8>)>::new());
        for run in self.requests.chunk_by(is_one_run) {
            let (Selected { origin, offset, .. }, count) = (run[0].clone(), run.len() as u32);
            let append =
                |bytes: &mut Vec<u8>| run.iter().for_each(|it| codec::append(bytes, &*it.request));
            if is_whole(&run[0]) {
                let mut bytes = Vec::new();
                append(&mut bytes);
                runs.push(Run::Whole { count, bytes: bytes.into() });
            } else {
                let (end, encoded) = named.entry(origin).or_default();
                *end = run.iter().map(end_of).fold(*end, u64::max);
                append(encoded);
                runs.push(Run::Named { origin, offset, count });
            }
        }
        let parts = named.into_iter().map(|(origin, (offset, encoded))| Part {
            origin,
            end: Position { stream: self.streams[usize::from(origin.0)], offset },
            digest: digest_of_part(encoded),
        });
        let (header, facts) = (self.header.clone(), self.facts.clone());
        let proposal = ThinProposal { header, facts, runs, parts: parts.collect() };
        let message = codec::encode(&Message::Proposal(Box::new(proposal)));
        (message.len() <= MAX_BLOCK_BYTES).then(|| message.into())
    }
}

/// Why a block can't be rebuilt.
#[derive(Debug, PartialEq, Eq)]
pub(crate) enum Unbuilt {
    /// This node's copies of these streams aren't the leader's.
    Differs(Vec<Seat>),
    /// No honest leader would send the proposal.
    Malformed,
}

impl ThinProposal {
    /// The streams that a node with `held` has yet to get enough of.
    pub fn awaited(&self, held: &[Position]) -> Vec<(Seat, Lack)> {
        let lack = |Part { origin, end, .. }: &Part| {
            let offset = held.get(usize::from(origin.0))?.offset_in(end.stream);
            (offset < end.offset).then_some((*origin, Lack::After(offset)))
        };
        self.parts.iter().filter_map(lack).collect()
    }

    /// What `pool` has for each named run. It is quick, so that the pool's lock is held only briefly.
    pub fn look_up(&self, pool: &Pool) -> Result<Vec<Vec<Selected>>, Unbuilt> {
        let (mut found, mut size_bytes) = (Vec::new(), 0);
        self.count()?;
        for run in &self.runs {
            match *run {
                Run::Named { origin, offset, count } => {
                    let requests = Vec::from_iter(pool.stream(origin, offset).take(count as usize));
                    size_bytes += requests.iter().map(|it| it.size_bytes).sum::<usize>();
                    found.push(requests);
                }
                Run::Whole { ref bytes, .. } => size_bytes += bytes.len(),
            }
        }
        // A run with a hole takes in later requests, which may be large ones.
        let origins = self.parts.iter().map(|part| part.origin);
        if size_bytes <= MAX_BLOCK_BYTES {
            Ok(found)
        } else {
            Err(Unbuilt::Differs(origins.collect()))
        }
    }

    /// The encoded block, given what [`ThinProposal::look_up`] found.
    pub fn rebuild(&self, found: Vec<Vec<Selected>>) -> Result<Bytes, Unbuilt> {
        let mut block = codec::encode(&(&self.header, &self.facts, self.count()?));
        let (mut found, mut named) = (found.into_iter(), BTreeMap::<Seat, Vec<u8>>::new());
        for run in &self.runs {
            match run {
                Run::Named { origin, .. } => {
                    let start = block.len();
                    for Selected { request, .. } in found.next().unwrap_or_default() {
                        codec::append(&mut block, &*request);
                    }
                    named.entry(*origin).or_default().extend_from_slice(&block[start..]);
                }
                Run::Whole { bytes, .. } => block.extend_from_slice(bytes),
            }
        }
        let differs = |part: &&Part| {
            digest_of_part(named.remove(&part.origin).unwrap_or_default()) != part.digest
        };
        let differing = Vec::from_iter(self.parts.iter().filter(differs).map(|part| part.origin));
        if differing.is_empty() { Ok(block.into()) } else { Err(Unbuilt::Differs(differing)) }
    }

    /// Whether it spells out no request, so that all come from the pool.
    pub fn is_all_named(&self) -> bool {
        self.runs.iter().all(|run| matches!(run, Run::Named { .. }))
    }

    /// How many requests the block holds.
    fn count(&self) -> Result<u64, Unbuilt> {
        let counts =
            self.runs.iter().map(|(Run::Named { count, .. } | Run::Whole { count, .. })| count);
        let count = counts.copied().map(u64::from).sum();
        if count <= BLOCK_REQUESTS_MAX as u64 { Ok(count) } else { Err(Unbuilt::Malformed) }
    }
}
