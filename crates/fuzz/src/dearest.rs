//! Searches for the message that takes the most memory, and the most time, to decode.
//!
//! It starts from every kind of message in the honest runs, shrinks each to the densest that still
//! decodes, and then tries every run of its bytes as the item of a list as long as the limit allows.
//! `cargo test --release -p fuzz --lib dearest -- --nocapture` prints what it found.

use std::{collections::BTreeMap, hint::black_box, time::Duration};

use cosigner::{Answer, Envelope, Identity, Part};
use cpu_time::ThreadTime;
use ledger::{Action, Blob, Block, Height, MAX_BLOCK_BYTES, NetworkId, Request, codec};
use quay_client::wire::{self, Call, Follow, Handovers, Lookup, Read, Snapshot, Submit};
use quay_client::wire::{SnapshotPart, SubmitNews};
use quay_proof::{Run, SnapshotChunk};
use serde::{Serialize, de::DeserializeOwned};

use crate::{Tape, chain::Chain, history::History};

/// What a message from a member, or a node's answer, may take while it is decoded.
const MEMBER_BYTES_MAX: usize = 256 << 20;
/// Processor time, with room for a machine several times slower than any that should run a node.
const TIME_MAX: Duration = Duration::from_secs(5);
/// The same for what runs on the thread that votes, or on the one that serves calls.
const SHARED_THREAD_TIME_MAX: Duration = Duration::from_millis(250);
/// Candidates are compared at this size, and only the dearest are tried at the limit.
const TRIAL_BYTES: usize = 4 << 10;
const FINALISTS: usize = 8;
const SHRINKING_STEPS: usize = 2_000;
/// Lists begin early in a message, and a longer item is a whole request.
const SEARCHED_BYTES: usize = 220;

#[derive(Clone, Copy, PartialEq)]
enum Place {
    /// The body of a stranger's call, which pays the limiter for its decoding.
    Route,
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

/// A message that is `head` and then a list of `item`s. It needn't end well to have cost its price.
#[derive(Clone, Copy)]
struct Flood<'a> {
    head: &'a [u8],
    item: &'a [u8],
    /// Whether the items differ, as a map's keys must.
    is_counted: bool,
}

impl Flood<'_> {
    fn message(self, size_bytes: usize, items_max: usize) -> Vec<u8> {
        let count = ((size_bytes - self.head.len() - 4) / self.item.len()).min(items_max);
        let is_json = matches!(self.head.first(), Some(b'{' | b'['));
        let length = if is_json { Vec::new() } else { codec::encode(&count) };
        let mut message = [self.head, &length, &self.item.repeat(count)].concat();
        let items = message[self.head.len() + length.len()..].chunks_mut(self.item.len());
        for (nth, item) in items.enumerate().filter(|_| self.is_counted) {
            let digits = [nth as u8 & 127, (nth >> 7) as u8 & 127, (nth >> 14) as u8];
            item.iter_mut().zip(digits).for_each(|(byte, digit)| *byte = digit);
        }
        message
    }
}

impl Door {
    /// The most memory held at once, and the processor's time.
    fn cost(&self, message: &[u8]) -> (usize, Duration) {
        let began = ThreadTime::now();
        let used = allocation_counter::measure(|| _ = black_box((self.decode)(message)));
        (used.bytes_max as usize, began.elapsed())
    }

    /// A valid message like `sample`, that takes as much memory for each byte as random edits find.
    fn shrink(&self, sample: &[u8], random: &mut fastrand::Rng) -> Vec<u8> {
        let density = |message: &[u8]| self.cost(message).0 * 1024 / message.len().max(1);
        let (mut best, mut most) = (sample.to_vec(), density(sample));
        for _ in 0..SHRINKING_STEPS {
            let (mut edited, at) = (best.clone(), random.usize(..best.len().min(SEARCHED_BYTES)));
            if random.bool() {
                let choices = Vec::from_iter((0..32).map(|_| random.u8(..)));
                edited = Tape::new(&choices).bytes(&best);
            } else {
                // A list of one item, or a number of one byte, and then whatever length decodes.
                edited[at] = random.u8(..2);
                let from = random.usize(at + 1..=edited.len());
                let cuts = (from..=best.len()).map(|to| [&edited[..from], &best[to..]].concat());
                let mut cuts = cuts.take_while(|_| (self.decode)(&best)).take(64);
                edited = cuts.find(|cut| (self.decode)(cut)).unwrap_or_default();
            }
            if (self.decode)(&edited) && density(&edited) > most {
                (most, best) = (density(&edited), edited);
            }
        }
        best
    }

    /// The dearest messages that it finds, at full size and at the longest batch.
    fn search(&self) -> Vec<Vec<u8>> {
        let mut random = fastrand::Rng::with_seed(0);
        let shrunk = self.samples.iter().map(|sample| self.shrink(sample, &mut random));
        let seeds = Vec::from_iter(shrunk.chain(self.samples.iter().cloned()));
        let mut tried = Vec::new();
        for seed in &seeds {
            for at in 0..seed.len().min(SEARCHED_BYTES) {
                let (head, rest) = (&seed[..at], &seed[at + 1..]);
                // A list's length is a small number, and in JSON it begins after a bracket.
                let rest = match head.last() {
                    Some(b'[') if seed.is_ascii() => &seed[at..],
                    _ if seed[at] <= 16 => rest,
                    _ => continue,
                };
                let ends = (1..=rest.len()).filter(|end| *end < 80 || *end + 2 > rest.len());
                for item in ends.map(|end| &rest[..end]).chain([&[0; 33][..], &[0; 2], &[0]]) {
                    for is_counted in [false, true] {
                        let flood = Flood { head, item, is_counted };
                        let trial = flood.message(TRIAL_BYTES + 4 * item.len(), wire::MAX_BATCH);
                        let (memory_bytes, time) = self.cost(&trial);
                        let time_ns = time.as_nanos() as usize;
                        tried
                            .push((flood, [memory_bytes, time_ns].map(|it| it * 64 / trial.len())));
                    }
                }
            }
        }
        let mut finalists = seeds.clone();
        for measure in 0..2 {
            tried.sort_by_key(|(_, costs)| std::cmp::Reverse(costs[measure]));
            let mut heads = BTreeMap::new();
            let distinct = tried.iter().filter(|(it, _)| heads.insert(it.head, ()).is_none());
            for (flood, _) in distinct.take(FINALISTS * (1 + self.samples.len() / 8)) {
                let sizes = [wire::MAX_BATCH, quay_proof::MAX_CHUNK_ENTRIES, usize::MAX];
                finalists.extend(sizes.map(|items_max| flood.message(self.limit_bytes, items_max)));
            }
        }
        finalists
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
    Door { name: C::PATH, place: Place::Route, limit_bytes, decode, samples }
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
    let claim = graph::ClaimSignatures { take: junk, challenge: [junk; 2], veto: None };
    let claims = [(graph::OperatorId(0), claim)].into();
    let signatures = graph::GraphSignatures { claims, escape: None }.into();
    let lot = ledger::bridge::LotId(0);
    let dealing = codec::encode(&([0u8; 32], 1u8, [([0u8; 32], 0u8)].as_slice()));
    all.extend([
        like(ledger::bridge::BridgeAction::StoreGraph { lot, signatures }.into()),
        like(ledger::bridge::BridgeAction::MakeSealKey(codec::decode(&dealing).unwrap()).into()),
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
    let (requests, min_height) = (requests(&histories, &chain), Height(1));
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
    let rejected = SubmitNews::Rejected(vec![(0, ledger::Rejection::BadSignature)]);

    let world = &histories[0].world;
    let me = Identity::find(NetworkId([0; 32]), &world.state, world.cast.operators[0]).unwrap();
    let nonces = codec::decode(&[0; 33]).unwrap();
    let (plan, part) = (ledger::bridge::PlanId(0), Part::Graph(ledger::bridge::LotId(0)));
    let envelope = me.address(me.member, min_height, cosigner::Call::Shares { plan, part, nonces });
    let answers = [Answer::Rescue(Vec::new()), Answer::Seal(Vec::new())];

    let door = |name, place, limit_bytes, decode, samples| Door {
        name,
        place,
        limit_bytes,
        decode,
        samples,
    };
    let (call_bytes, block_bytes) = (wire::MAX_CALL_BYTES, MAX_BLOCK_BYTES);
    let identify = |bytes: &[u8]| (sequencer::blocks::FORMAT.identify)(bytes).is_some();
    vec![
        route(batches().map(|requests| Submit { min_height, requests })),
        route([Read { min_height, keys: keys.clone() }]),
        route([Lookup { min_height, id }]),
        route([Follow { after: min_height }]),
        route([Snapshot { min_height }]),
        route([Handovers { from: 0 }]),
        door("/v1/requests", Place::Route, call_bytes, parses::<Request>, json(&requests)),
        door("/v1/rows", Place::Route, call_bytes, parses::<wire::Keys>, json([["", ""]])),
        door("/v1/cosign", Place::Route, call_bytes, decodes::<Envelope>, encoded([envelope])),
        door("a peer's block, named", Place::Engine, block_bytes, identify, blocks.clone()),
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
    let try_door = |door: &Door| {
        let found = door.search().into_iter().map(|it| (it.len(), door.cost(&it)));
        Vec::from_iter(found)
    };
    let doors = doors();
    let found: Vec<_> = std::thread::scope(|threads| {
        let searches = Vec::from_iter(doors.iter().map(|door| threads.spawn(|| try_door(door))));
        searches.into_iter().map(|search| search.join().unwrap()).collect()
    });
    println!("| message | limit, KiB | most memory, KiB | bytes a byte | most time, ms |");
    let mut over = Vec::new();
    for (door, found) in doors.iter().zip(found) {
        let (size_bytes, (memory_bytes, _)) = *found.iter().max_by_key(|(_, it)| it.0).unwrap();
        let time = found.iter().map(|(_, (_, time))| *time).max().unwrap();
        let (name, limit_kib, memory_kib) = (door.name, door.limit_bytes >> 10, memory_bytes >> 10);
        let (ratio, ms) = (memory_bytes as f64 / size_bytes as f64, time.as_millis());
        println!("| {name} | {limit_kib} | {memory_kib} | {ratio:.1} | {ms} |");
        let is_paid = |&(size_bytes, (memory_bytes, _)): &(usize, (usize, _))| match door.place {
            Place::Route => memory_bytes <= node::decoding_bytes(size_bytes),
            Place::Engine => memory_bytes <= 3 * MAX_BLOCK_BYTES,
            Place::Aside => memory_bytes + size_bytes <= MEMBER_BYTES_MAX,
        };
        let time_max = if door.place == Place::Aside { TIME_MAX } else { SHARED_THREAD_TIME_MAX };
        over.extend(
            found.iter().find(|it| !is_paid(it) || it.1.1 > time_max).map(|it| (name, *it)),
        );
    }
    assert!(over.is_empty(), "these take more than they may: {over:?}");
}
