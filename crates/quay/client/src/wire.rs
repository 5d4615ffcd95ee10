//! The binary calls that clients and nodes share.
//!
//! A call is an HTTP POST of one encoded value. The answer is a stream of frames, each a four-byte
//! big-endian length and an encoded value, or else an error status with a [`Problem`] in JSON.

use std::fmt::Display;

use bytes::Bytes;
use quay_proof::{
    AnyRun, CertifiedHeader, LightRun, ProvenOutcomes, ProvenRead, Run, SnapshotChunk,
};
use quay_state::bridge::{Approval, Archive, Archived, CrossingId, Cursor, Finished, Stretch};
use quay_state::{AccountId, Blob, QuayHeight, Rejection, Request, RequestId, codec, keys};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// The largest body that a node reads.
pub const MAX_CALL_BYTES: usize = 1 << 20;
/// The most requests in one [`Submit`], or keys in one [`Read`].
pub const MAX_BATCH: usize = quay_proof::MAX_KEYS;
/// The most that the values of one [`Read`] take together.
pub const MAX_READ_BYTES: usize = 2 << 20;
/// The longest that an overloaded node asks a caller to stay away.
pub const RETRY_SECONDS_MAX: u8 = 10;

/// A binary call.
pub trait Call: Serialize + DeserializeOwned + Send + 'static {
    /// Where it is posted.
    const PATH: &'static str;
    /// The largest frame that a client will hold in memory for it.
    const MAX_FRAME_BYTES: usize = 2 * MAX_READ_BYTES;
    /// Whether it is a height and then a list, of at most [`MAX_BATCH`] items.
    const IS_BATCH: bool = false;
    /// The memory that each of its bytes may take once decoded, beyond what every call pays for.
    const EXTRA_BYTES_A_BYTE: usize = 0;
    /// What each frame of the answer holds.
    type Frame: Serialize + DeserializeOwned + Send + 'static;
}

/// Hands over requests and waits for their outcomes.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Submit {
    /// The node judges the requests by this height or a later one.
    pub min_height: QuayHeight,
    /// Any of them may have been sent before.
    pub requests: Vec<Request>,
    /// Whether another node may have taken them: see [`quay_state::Share::Repeats`].
    pub is_repeat: bool,
}

impl Submit {
    /// Requests that no other node has.
    pub fn new(min_height: QuayHeight, requests: Vec<Request>) -> Self {
        Self { min_height, requests, is_repeat: false }
    }
}

/// What a node has to say about a [`Submit`].
#[derive(Debug, Clone, Serialize, Deserialize)]
pub enum SubmitNews {
    /// The requests that the node turned away, by their position in the call. It comes first, and
    /// again if one that the node took can no longer land.
    Rejected(
        #[serde(deserialize_with = "codec::at_most::<MAX_BATCH, _, _>")] Vec<(usize, Rejection)>,
    ),
    /// Outcomes of others, from one block.
    Confirmed(Box<ProvenOutcomes>),
}

impl Call for Submit {
    const PATH: &'static str = "/v1/binary/submit";
    const IS_BATCH: bool = true;
    /// The worst case is a `BTreeMap` with one entry, which allocates room for eleven.
    const EXTRA_BYTES_A_BYTE: usize = 8;
    type Frame = SubmitNews;
}

/// Reads rows of any tables, all at one height. With no keys it asks only for the newest header.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Read {
    /// The answer comes from this height or a later one, or not at all.
    pub min_height: QuayHeight,
    /// Stored keys, as [`quay_state::keys`] makes them.
    pub keys: Vec<Blob>,
}

impl Call for Read {
    const PATH: &'static str = "/v1/binary/read";
    const IS_BATCH: bool = true;
    type Frame = ProvenRead;
}

/// Asks for the outcome of an earlier request.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Lookup {
    /// The node looks only once it has this height.
    pub min_height: QuayHeight,
    /// The request.
    pub id: RequestId,
}

impl Call for Lookup {
    const PATH: &'static str = "/v1/binary/lookup";
    type Frame = ProvenOutcomes;
}

/// Streams confirmed blocks, old and then new, without end.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Follow {
    /// The last height that the caller has.
    pub after: QuayHeight,
}

impl Call for Follow {
    /// It names the rules, since an operator that judged a block by other rules would blame Quay.
    const PATH: &'static str = "/v1/binary/follow-rules-5";
    const MAX_FRAME_BYTES: usize = quay_proof::MAX_RUN_BYTES;
    type Frame = Run;
}

/// As [`Follow`], for a light replica.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct FollowLight {
    /// The last height that the caller has.
    pub after: QuayHeight,
}

impl Call for FollowLight {
    const PATH: &'static str = "/v1/binary/follow-light-rules-5";
    const MAX_FRAME_BYTES: usize = quay_proof::MAX_RUN_BYTES;
    type Frame = LightRun;
}

/// A kind of run, with the call that streams it.
pub trait Followed: AnyRun {
    /// That call.
    type Call: Call<Frame = Self> + Sync;

    /// The call for the blocks above `after`.
    fn call(after: QuayHeight) -> Self::Call;
}

impl Followed for Run {
    type Call = Follow;

    fn call(after: QuayHeight) -> Follow {
        Follow { after }
    }
}

impl Followed for LightRun {
    type Call = FollowLight;

    fn call(after: QuayHeight) -> FollowLight {
        FollowLight { after }
    }
}

/// Asks a sequencer which state it keeps at or below the attested block, with every block since.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct AttestedCheckpoint;

impl Call for AttestedCheckpoint {
    const PATH: &'static str = "/v1/binary/attested-checkpoint";
    type Frame = Option<CertifiedHeader>;
}

/// Has a sequencer load its [`AttestedCheckpoint`]. Once it has answered, it serves each [`Piece`].
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct HoldCheckpoint {
    /// The height that it offered.
    pub height: QuayHeight,
}

impl Call for HoldCheckpoint {
    const PATH: &'static str = "/v1/binary/hold-checkpoint";
    type Frame = ();
}

/// Streams the whole state at the node's newest height.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Snapshot {
    /// The state comes from this height or a later one.
    pub min_height: QuayHeight,
}

/// A part of the answer to [`Snapshot`].
#[derive(Debug, Clone, Serialize, Deserialize)]
pub enum SnapshotPart {
    /// Comes first: the header whose state follows.
    Head(Box<CertifiedHeader>),
    /// The next entries.
    Chunk(SnapshotChunk),
}

impl Call for Snapshot {
    const PATH: &'static str = "/v1/binary/snapshot";
    type Frame = SnapshotPart;
}

/// Asks for a piece of a state that this node or another has just offered as a [`Snapshot`].
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Piece {
    /// The state's height.
    pub height: QuayHeight,
    /// The answer is its first piece.
    pub subtrie: quay_state::Subtrie,
}

impl Call for Piece {
    const PATH: &'static str = "/v1/binary/piece";
    type Frame = quay_proof::SnapshotPiece;
}

/// Asks for handovers, of which up to [`quay_proof::MAX_HANDOVERS`] come at once.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Handovers {
    /// The newest epoch that the caller knows.
    pub from: u64,
}

impl Call for Handovers {
    const PATH: &'static str = "/v1/binary/handovers";
    type Frame = Vec<CertifiedHeader>;
}

/// Asks for the newest header that a node holds, however stale. At the genesis it holds none.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Newest;

impl Call for Newest {
    const PATH: &'static str = "/v1/binary/newest";
    type Frame = Option<CertifiedHeader>;
}

/// Asks for new blocks, though Quay may have nothing to put in them. The answer doesn't wait for one.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Wake;

impl Call for Wake {
    const PATH: &'static str = "/v1/binary/wake";
    type Frame = ();
}

/// Tells a sequencer of a confirmed block that it lacks. One that is starting then waits for that block.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Show {
    /// Those that it may lack.
    #[serde(deserialize_with = "codec::at_most::<{ quay_proof::MAX_HANDOVERS }, _, _>")]
    pub handovers: Vec<CertifiedHeader>,
    /// The caller's newest header.
    pub head: CertifiedHeader,
}

impl Call for Show {
    const PATH: &'static str = "/v1/binary/show";
    type Frame = ();
}

/// Asks an indexer for finished crossings.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub enum Search {
    /// This one.
    One(CrossingId),
    /// An account's, of one kind, newest first.
    OfAccount {
        /// Whose they are.
        account: AccountId,
        /// The first that may be listed.
        from: Cursor,
    },
}

impl Search {
    /// The most crossings in one answer.
    pub const FOUND_MAX: usize = 100;

    /// The rows that an answer must prove: the archive's peaks, and for a list, how long it is and
    /// which Keelchain block Quay had seen by then.
    pub fn keys(&self) -> Vec<quay_state::Blob> {
        let mut rows = vec![keys::archive(&()).bytes().clone()];
        if let Self::OfAccount { account, .. } = self {
            rows.push(keys::finished_counts(account).bytes().clone());
            rows.push(keys::keelchain(&()).bytes().clone());
        }
        rows
    }

    /// Whether `found` is one that it asks for.
    pub fn admits(&self, found: &Finished) -> bool {
        let cursor = found.cursor();
        match *self {
            Self::One(id) => cursor.id() == id,
            Self::OfAccount { account, from } => {
                found.account() == account
                    && cursor <= from
                    && std::mem::discriminant(&cursor) == std::mem::discriminant(&from)
            }
        }
    }
}

/// The answer to a [`Search`].
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct ProvenFinished {
    /// The rows of [`Search::keys`].
    pub peaks: ProvenRead,
    /// The archive's peaks under earlier headers, for leaves from before a gap in the indexer's archive.
    #[serde(deserialize_with = "codec::at_most::<{ Search::FOUND_MAX }, _, _>")]
    pub earlier: Vec<ProvenRead>,
    /// Each with its path to one of those peaks.
    #[serde(deserialize_with = "codec::at_most::<{ Search::FOUND_MAX }, _, _>")]
    pub leaves: Vec<Archived>,
    /// Whether the indexer says that it has the whole archive.
    pub is_whole: bool,
}

impl Call for Search {
    const PATH: &'static str = "/v1/binary/search";
    type Frame = ProvenFinished;
}

/// Asks any node which of an account's deposits are in the state, newest first. Nothing proves the answer.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct ListDeposits {
    /// Whose they are.
    pub account: AccountId,
    /// The node must have this block.
    pub min_height: QuayHeight,
}

impl ListDeposits {
    /// The most deposits in an answer.
    pub const FOUND_MAX: usize = 1_000;
}

impl Call for ListDeposits {
    const PATH: &'static str = "/v1/binary/deposits";
    type Frame = Vec<quay_state::bridge::Cursor>;
}

/// Asks an indexer for the first of the leaves that another lacks.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct FillGap {
    /// The first leaf that the caller lacks.
    pub first: u64,
    /// The size of the range whose peaks the answer must lead to.
    pub end: u64,
}

impl Call for FillGap {
    const PATH: &'static str = "/v1/binary/fill-gap";
    type Frame = Stretch;
}

/// Asks a sequencer for the transactions of Quay's own that it last sent. Nothing proves them.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct ListSealed;

/// The sealed transactions of one approval.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Sealed {
    /// What Quay approved.
    pub approval: Approval,
    /// In Keelchain's encoding, parents first.
    pub transactions: Vec<Vec<u8>>,
}

impl Sealed {
    /// The most in one answer.
    pub const LISTED_MAX: usize = 96;
}

impl Call for ListSealed {
    const PATH: &'static str = "/v1/binary/sealed";
    type Frame = Vec<Sealed>;
}

/// Asks an indexer for the entries of its history that follow a cursor. Nothing proves them.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct CopyHistory {
    /// Whose history is wanted.
    pub network: quay_state::NetworkId,
    /// As in the JSON routes.
    pub cursor: String,
}

impl Call for CopyHistory {
    const PATH: &'static str = "/v1/binary/copy-history";
    /// The indexer's own encoding of them.
    type Frame = Blob;
}

/// Asks an indexer where its own gaps end, so that another can copy what lies between them.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct ListGapEnds;

impl Call for ListGapEnds {
    const PATH: &'static str = "/v1/binary/gap-ends";
    type Frame = GapEnds;
}

/// Where an indexer goes on after its newest gaps. Nothing proves it.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct GapEnds {
    /// The first block after each gap in its history.
    #[serde(deserialize_with = "codec::at_most::<{ GapEnds::MAX }, _, _>")]
    pub heights: Vec<u64>,
    /// The archive as it stood at the end of each gap in its leaves.
    #[serde(deserialize_with = "codec::at_most::<{ GapEnds::MAX }, _, _>")]
    pub archives: Vec<Archive>,
}

impl GapEnds {
    /// The most of each kind.
    pub const MAX: usize = 256;
}

/// The keys of a read, as JSON has them.
#[derive(Deserialize)]
pub struct Keys(#[serde(deserialize_with = "codec::at_most::<MAX_BATCH, _, _>")] pub Vec<Blob>);

/// Decodes a call. A batch is counted before any of it is decoded.
pub fn decode_call<C: Call>(body: &[u8]) -> Result<C, Problem> {
    let malformed = |error| Problem::new(Code::Malformed, error);
    if C::IS_BATCH {
        let ((_, count), _) =
            codec::decode_prefix::<(QuayHeight, usize)>(body).map_err(malformed)?;
        if count > MAX_BATCH {
            let message = format!("{count} items are over the limit of {MAX_BATCH}");
            return Err(Problem::new(Code::TooLarge, message));
        }
    }
    codec::decode(body).map_err(malformed)
}

/// Encodes some frames of an answer.
pub fn frames(values: &[impl Serialize]) -> Bytes {
    frames_of_encoded(values.iter().map(codec::encode))
}

/// The same, of values that are encoded already.
pub fn frames_of_encoded(values: impl IntoIterator<Item = Vec<u8>>) -> Bytes {
    let mut framed = Vec::new();
    for encoded in values {
        framed.extend(u32::try_from(encoded.len()).unwrap_or(u32::MAX).to_be_bytes());
        framed.extend(encoded);
    }
    // A node's budget counts the length, so there must be no spare capacity behind it.
    framed.into_boxed_slice().into()
}

/// Why a node gave no answer. Nothing proves it, so a client takes no single node's word for it.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema, thiserror::Error)]
#[error("{message}")]
pub struct Problem {
    /// For programs.
    #[schema(inline)]
    pub code: Code,
    /// For people.
    pub message: String,
}

impl Problem {
    /// A problem of the given kind.
    pub fn new(code: Code, message: impl Display) -> Self {
        Self { code, message: message.to_string() }
    }

    /// The refusal of a read that is past its connection's share.
    pub fn overloaded() -> Self {
        Self::new(Code::Overloaded, "Quay is overloaded: read less, or try again in a second")
    }
}

/// The kinds of problem.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Code {
    /// The call can't be decoded.
    Malformed,
    /// The call, or its answer, is over a limit.
    TooLarge,
    /// The request may not enter a block.
    Rejected,
    /// The node knows of no such thing.
    NotFound,
    /// The node no longer keeps those blocks.
    Pruned,
    /// The node hasn't caught up, or hasn't reached the height asked for. Try another.
    Behind,
    /// The node is at a limit of its own. Try another, or later.
    Busy,
    /// Quay is overloaded, and this connection has had its share of reads. Try again in a second.
    Overloaded,
    /// The node's own disk failed it. Try another.
    Internal,
    /// The path begins with another version than the node's. Try another, or upgrade.
    WireVersion,
    /// The crossing has ended, and has left the state. Ask an indexer.
    Archived,
}
