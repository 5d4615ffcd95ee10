//! Searches for the message that takes the most memory, and the most time, to decode.
//!
//! It starts from every kind of message in the honest runs, and shrinks each to the densest that
//! still decodes. It finds each list in them by trial, and fills it as far as the limits allow.
//! `cargo test --release -p fuzz --lib dearest -- --nocapture` prints what it found.

use std::{collections::BTreeMap, hint::black_box, time::Duration};

use cosigner::{Answer, Envelope, Identity, Part};
use cpu_time::ThreadTime;
use quay_client::wire::{self, Call, Follow, Handovers, Lookup, Read, Snapshot, Submit};
use quay_client::wire::{SnapshotPart, SubmitNews};
use quay_proof::{Run, SnapshotChunk};
use quay_state::{Action, Blob, Block, MAX_BLOCK_BYTES, NetworkId, QuayHeight, Request, codec};
use serde::{Serialize, de::DeserializeOwned};

use crate::{Tape, chain::Chain, history::History};

/// What a message from a member, or a node's answer, may take while it is decoded.
const MEMBER_BYTES_MAX: usize = 256 << 20;
/// Processor time, with room for a machine several times slower than any that should run a node.
const TIME_MAX: Duration = Duration::from_secs(5);
/// The same for what runs on the thread that votes, or on the one that serves calls.
const SHARED_THREAD_TIME_MAX: Duration = Duration::from_millis(250);
/// Candidates are compared at this size, and only the dearest are tried at the limit.
const TRIAL_BYTES: usize = 32 << 10;
const FINALISTS: usize = 4;
const SHRINKING_STEPS: usize = 500;
/// The longest item of a list that is looked for.
const ITEM_BYTES_MAX: usize = 600;

#[derive(Clone, Copy)]
enum Place {
    /// The body of a stranger's call, which pays the limiter for its decoding.
    Route { extra_bytes_a_byte: usize },
    /// The thread that votes.
    Engine,
    /// A thread of its own.
    Aside,
}

struct Door {
    name: &'static str,
    place: Place,
    limit_bytes: usize,
    /// Returns whether the message was valid.
    decode: fn(&[u8]) -> bool,
    samples: Vec<Vec<u8>>,
}

/// What one message took to decode.
#[derive(Debug)]
struct Found {
    size_bytes: usize,
    /// The most that was held at once.
    memory_bytes: usize,
    /// Of the processor.
    time: Duration,
    is_valid: bool,
}

/// A valid message with more items at the start of one of its lists.
#[derive(Clone)]
struct Flood<'a> {
    head: &'a [u8],
    /// How many items the list had, unless this is JSON.
    length: Option<usize>,
    item: Vec<u8>,
    rest: &'a [u8],
    /// Whether the items differ, as a map's keys must.
    is_counted: bool,
}

impl Flood<'_> {
    fn message(&self, size_bytes: usize, items_max: usize) -> Vec<u8> {
        let room_bytes = size_bytes.saturating_sub(self.head.len() + self.rest.len() + 4);
        let count = (room_bytes / self.item.len()).min(items_max - self.length.unwrap_or(2));
        let length = self.length.map_or(Vec::new(), |length| codec::encode(&(length + count)));
        let mut items = self.item.repeat(count);
        for (nth, item) in items.chunks_mut(self.item.len()).enumerate().filter(|_| self.is_counted)
        {
            let digits = [nth as u8 & 127, (nth >> 7) as u8 & 127, (nth >> 14) as u8];
            item.iter_mut().zip(digits).for_each(|(byte, digit)| *byte = digit);
        }
        [self.head, &length, &items, self.rest].concat()
    }
}

impl Door {
    fn cost(&self, message: &[u8]) -> Found {
        let (began, mut is_valid) = (ThreadTime::now(), false);
        let used = allocation_counter::measure(|| is_valid = (self.decode)(message));
        let (size_bytes, memory_bytes) = (message.len(), used.bytes_max as usize);
        Found { size_bytes, memory_bytes, time: began.elapsed(), is_valid }
    }

    /// Whether the sender pays for all that a message took.
    fn covers(&self, it: &Found) -> bool {
        let (memory_bytes_max, time_max) = match self.place {
            Place::Route { extra_bytes_a_byte } if it.is_valid => {
                let extra_bytes = extra_bytes_a_byte * it.size_bytes;
                (node_runtime::decoding_bytes(it.size_bytes) + extra_bytes, SHARED_THREAD_TIME_MAX)
            }
            // What these take is given back before the thread does anything else.
            Place::Route { .. } | Place::Engine => (4 * MAX_BLOCK_BYTES, SHARED_THREAD_TIME_MAX),
            Place::Aside => (MEMBER_BYTES_MAX - it.size_bytes, TIME_MAX),
        };
        it.memory_bytes <= memory_bytes_max && it.time <= time_max
    }

    /// A valid message like `sample`, that takes as much memory for each byte as random edits find.
    fn shrink(&self, sample: &[u8], random: &mut fastrand::Rng) -> Vec<u8> {
        let density =
            |message: &[u8]| self.cost(message).memory_bytes * 1024 / message.len().max(1);
        let (mut best, mut most) = (sample.to_vec(), density(sample));
        for _ in 0..SHRINKING_STEPS {
            let (mut edited, at) = (best.clone(), random.usize(..best.len()));
            if random.bool() {
                let choices = Vec::from_iter((0..32).map(|_| random.u8(..)));
                edited = Tape::new(&choices).bytes(&best);
            } else {
                // A list of one item, or a number of one byte, and then whatever length decodes.
                edited[at] = random.u8(..2);
                let from = random.usize(at + 1..=edited.len());
                let cuts = (from..=best.len()).map(|to| [&edited[..from], &best[to..]].concat());
                let mut cuts = cuts.take(64);
                edited = cuts.find(|cut| (self.decode)(cut)).unwrap_or_default();
            }
            if (self.decode)(&edited) && density(&edited) > most {
                (most, best) = (density(&edited), edited);
            }
        }
        best
    }

    /// The ways to lengthen a list that begins at `at`, if one does: with copies of its first item,
    /// or with the shortest run of zeros that is an item.
    fn floods<'a>(&self, seed: &'a [u8], at: usize) -> Vec<Flood<'a>> {
        let (head, length, rest, comma) = match seed[at] {
            b'[' if seed.is_ascii() => (&seed[..=at], None, &seed[at + 1..], &b","[..]),
            length @ ..16 => (&seed[..at], Some(length.into()), &seed[at + 1..], &[][..]),
            _ => return Vec::new(),
        };
        let mut floods = Vec::new();
        for source in [&rest[..rest.len().min(ITEM_BYTES_MAX)], &[0; 80]] {
            for is_counted in [false, true] {
                let items = (1..=source.len()).map(|end| [&source[..end], comma].concat());
                let mut tries = items.map(|item| Flood { head, length, item, rest, is_counted });
                let decodes = |flood: &Flood, more: usize| {
                    (self.decode)(&flood.message(usize::MAX, length.unwrap_or(2) + more))
                };
                floods.extend(tries.find(|flood| decodes(flood, 1) && decodes(flood, 5)));
            }
        }
        floods
    }

    /// The dearest messages that it finds.
    fn search(&self) -> Vec<Found> {
        let mut random = fastrand::Rng::with_seed(0);
        let shrunk = self.samples.iter().map(|sample| self.shrink(sample, &mut random));
        let seeds = Vec::from_iter(shrunk.chain(self.samples.iter().cloned()));
        let floods = seeds.iter().flat_map(|it| (0..it.len()).flat_map(|at| self.floods(it, at)));
        let trial = |flood: Flood<'_>| self.cost(&flood.message(TRIAL_BYTES, wire::MAX_BATCH));
        let mut tried = Vec::from_iter(floods.map(|flood| (trial(flood.clone()), flood)));
        let mut found = Vec::from_iter(seeds.iter().map(|seed| self.cost(seed)));
        let measures: [fn(&Found) -> usize; 2] =
            [|it| it.memory_bytes, |it| it.time.as_nanos() as usize];
        for measure in measures {
            tried.sort_by_key(|(cost, _)| std::cmp::Reverse(measure(cost) * 64 / cost.size_bytes));
            // A list with a limit may win a trial and be no danger, so each kind has its finalists.
            for is_limited in [true, false] {
                let is_alike = |(_, flood): &&(_, Flood)| {
                    (self.decode)(&flood.message(usize::MAX, 2 * wire::MAX_BATCH)) != is_limited
                };
                for (_, flood) in tried.iter().filter(is_alike).take(FINALISTS) {
                    let counts = [wire::MAX_BATCH, quay_proof::MAX_CHUNK_ENTRIES, usize::MAX];
                    found.extend(
                        counts.map(|most| self.cost(&flood.message(self.limit_bytes, most))),
                    );
                }
            }
        }
        found.extend(tried.into_iter().map(|(cost, _)| cost));
        found
    }
}

fn decodes<T: DeserializeOwned>(message: &[u8]) -> bool {
    black_box(codec::decode::<T>(message)).is_ok()
}

fn parses<T: DeserializeOwned>(message: &[u8]) -> bool {
    black_box(serde_json::from_slice::<T>(message)).is_ok()
}

fn encoded<T: Serialize>(values: impl IntoIterator<Item = T>) -> Vec<Vec<u8>> {
    values.into_iter().map(|value| codec::encode(&value)).collect()
}

fn json<T: Serialize>(values: impl IntoIterator<Item = T>) -> Vec<Vec<u8>> {
    values.into_iter().map(|value| serde_json::to_vec(&value).unwrap()).collect()
}

fn route<C: Call>(samples: impl IntoIterator<Item = C>) -> Door {
    let decode = |body: &[u8]| black_box(wire::decode_call::<C>(body)).is_ok();
    let (limit_bytes, samples) = (wire::MAX_CALL_BYTES, encoded(samples));
    Door {
        name: C::PATH,
        place: Place::Route { extra_bytes_a_byte: C::EXTRA_BYTES_A_BYTE },
        limit_bytes,
        decode,
        samples,
    }
}

fn answer<C: Call>(name: &'static str, samples: impl IntoIterator<Item = C::Frame>) -> Door {
    let (limit_bytes, samples) = (C::MAX_FRAME_BYTES, encoded(samples));
    Door { name, place: Place::Aside, limit_bytes, decode: decodes::<C::Frame>, samples }
}

/// The shortest request of each kind in the honest runs, and the dearest kinds that those lack.
fn requests(histories: &[History], chain: &Chain) -> Vec<Request> {
    let blocks = histories.iter().flat_map(|history| &history.blocks);
    let mut all = Vec::from_iter(blocks.flat_map(|(_, body)| body.requests.clone()));
    let like = |action: Action| Request { action, ..chain.requests[0].clone() };
    let junk = signing::Signature::from_slice(&[1; 64]).unwrap();
    let claim = tx_graph::ClaimSignatures { take: junk, challenge: [junk; 2], veto: None };
    let claims = [(tx_graph::OperatorId(0), claim)].into();
    let signatures = tx_graph::GraphSignatures { claims, escapes: Vec::new() }.into();
    let lot = quay_state::bridge::LotId(0);
    let dealing = codec::encode(&([0u8; 32], 1u8, [([0u8; 32], 0u8)].as_slice()));
    all.extend([
        like(quay_state::bridge::BridgeAction::StoreGraph { lot, signatures }.into()),
        like(
            quay_state::bridge::BridgeAction::MakeSealKey(codec::decode(&dealing).unwrap()).into(),
        ),
        like(Action::Endorse(None)),
    ]);
    all.sort_by_key(|request| std::cmp::Reverse(request.size_bytes()));
    let kind = |request: &Request| {
        let bytes = codec::encode(&request.action);
        let is_nested = format!("{:?}", request.action).starts_with("Bridge(Seat");
        let is_dealing = bytes.ends_with(&dealing);
        (bytes[..bytes.len().min(2 + usize::from(is_nested))].to_vec(), is_dealing)
    };
    BTreeMap::from_iter(all.into_iter().map(|it| (kind(&it), it))).into_values().collect()
}

fn doors() -> Vec<Door> {
    let (histories, chain) = (History::all(), Chain::new());
    let (requests, min_height) = (requests(&histories, &chain), QuayHeight(1));
    let batches = || requests.iter().map(|request| vec![request.clone()]);
    let runs = Vec::from_iter(batches().map(|requests| {
        let mut run = chain.next.clone();
        run.blocks[0].body.requests = requests;
        run
    }));
    let blocks = encoded(runs.iter().map(|run: &Run| &run.blocks[0]));
    let head = chain.replica.snapshot().unwrap();
    let entries = chain.replica.head().state().entries().take(1).collect();
    let chunk = SnapshotChunk { entries, last: false };
    let (id, keys) = (chain.requests[0].id(), chain.keys.clone());
    let outcomes = chain.replica.outcomes(&[id]).unwrap().remove(0);
    let rejected = SubmitNews::Rejected(vec![(0, quay_state::Rejection::BadSignature)]);

    let world = &histories[0].world;
    let me = Identity::find(NetworkId([0; 32]), &world.state, world.cast.operators[0]).unwrap();
    let nonces = codec::decode(&[0; 33]).unwrap();
    let (plan, part) =
        (quay_state::bridge::SweepPlanId(0), Part::Graph(quay_state::bridge::LotId(0)));
    let envelope = me.envelope(min_height, cosigner::Call::Shares { plan, part, nonces });
    let answers = [Answer::Rescue(Vec::new()), Answer::Seal(Vec::new())];

    let door = |name, place, limit_bytes, decode, samples| Door {
        name,
        place,
        limit_bytes,
        decode,
        samples,
    };
    let (call_bytes, block_bytes) = (wire::MAX_CALL_BYTES, MAX_BLOCK_BYTES);
    let plain = Place::Route { extra_bytes_a_byte: 0 };
    let identify = |bytes: &[u8]| {
        // A flood changes the body and not the header's digest of it, which costs as much to refuse.
        black_box((sequencer::blocks::FORMAT.identify)(bytes));
        codec::decode_prefix::<quay_state::Header>(bytes).is_ok()
    };
    vec![
        route(batches().map(|requests| Submit::new(min_height, requests))),
        route([Read { min_height, keys: keys.clone() }]),
        route([Lookup { min_height, id }]),
        route([Follow { after: min_height }]),
        route([Snapshot { min_height }]),
        route([Handovers { from: 0 }]),
        door("/v1/requests", plain, call_bytes, parses::<Request>, json(&requests)),
        door("/v1/rows", plain, call_bytes, parses::<wire::Keys>, json([["", ""]])),
        door("/v1/cosign", plain, call_bytes, decodes::<Envelope>, encoded([envelope])),
        door("a peer's block, named", Place::Engine, block_bytes, identify, blocks[..1].to_vec()),
        door("a leader's block", Place::Aside, block_bytes, decodes::<Block>, blocks),
        door("forwarded", Place::Aside, 2 << 20, decodes::<Vec<Request>>, encoded(batches())),
        door(
            "a peer's chunk",
            Place::Aside,
            block_bytes,
            decodes::<SnapshotChunk>,
            encoded([&chunk]),
        ),
        door("a signer's answer", Place::Aside, call_bytes, decodes::<Answer>, encoded(answers)),
        answer::<Submit>(
            "answer to submit",
            [rejected, SubmitNews::Confirmed(outcomes.clone().into())],
        ),
        answer::<Read>("answer to read", chain.replica.read(&[Blob::default()])),
        answer::<Lookup>("answer to lookup", [outcomes]),
        answer::<Follow>("answer to follow", runs),
        answer::<Snapshot>("answer to snapshot", [SnapshotPart::Chunk(chunk)]),
        answer::<Handovers>("answer to handovers", [vec![head]]),
    ]
}

#[test]
fn no_message_takes_more_to_decode_than_its_sender_is_charged() {
    let doors = doors();
    let found: Vec<_> = std::thread::scope(|threads| {
        let searches = Vec::from_iter(doors.iter().map(|door| threads.spawn(|| door.search())));
        searches.into_iter().map(|search| search.join().unwrap()).collect()
    });
    println!("| message | limit, KiB | most memory, KiB | bytes a byte | most time, ms |");
    let mut over = Vec::new();
    for (door, found) in doors.iter().zip(&found) {
        let dearest = found.iter().max_by_key(|it| it.memory_bytes).unwrap();
        let ms = found.iter().map(|it| it.time.as_millis()).max().unwrap();
        let (limit_kib, memory_kib) = (door.limit_bytes >> 10, dearest.memory_bytes >> 10);
        let ratio = dearest.memory_bytes as f64 / dearest.size_bytes as f64;
        println!("| {} | {limit_kib} | {memory_kib} | {ratio:.1} | {ms} |", door.name);
        over.extend(found.iter().find(|it| !door.covers(it)).map(|it| (door.name, it)));
    }
    assert!(over.is_empty(), "these take more than they may: {over:?}");
}
