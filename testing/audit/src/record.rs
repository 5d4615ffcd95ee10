//! What clients sent and got back, what was done to the nodes, and both ledgers' blocks.
//!
//! The file is a run of [`Entry`]s, each after its length, in no particular order. It ends with
//! a length of zero, so that a file cut short can't pass for a shorter run. Every time is in
//! milliseconds of one machine's monotonic clock, which starts from Unix time.

use std::fs::File;
use std::io::{self, BufRead, BufReader, BufWriter, Read as _, Seek, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use bitcoin::{OutPoint, ScriptBuf, Txid};
use parking_lot::Mutex;
use quay_proof::{CertifiedHeader, Run, SnapshotChunk};
use quay_state::{Blob, Digest, Outcome, QuayHeight, Rejection, Request, RequestId, codec};
use serde::{Deserialize, Serialize};
use tx_graph::{Coin, DepositTerms, RosterId};

/// The record, in a run's folder.
pub const RECORD_FILE: &str = "record";
/// What operators and lenders said of their books, if they were asked. Each line has the time of asking
/// and the answer, as JSON.
pub const STATEMENTS_FILE: &str = "statements.jsonl";
/// Quay's genesis, in a run's folder.
pub const GENESIS_FILE: &str = "cluster/genesis";
const BUFFER_BYTES: usize = 1 << 20;

/// One thing that happened.
#[derive(Debug, Clone, Serialize, Deserialize)]
#[allow(missing_docs, reason = "each variant's comment, or its type's, describes it")]
pub enum Entry {
    Start(Start),
    Deposit(Deposit),
    /// A user sent the Refund `txid`. `due_ms` is when it first could; later ones pay more.
    Refund {
        due_ms: u64,
        deposit: OutPoint,
        txid: Txid,
    },
    Submission(Submission),
    Read(Read),
    Fault(Fault),
    /// Confirmed Quay blocks, and when a follower of the sequencers had them. These are in order.
    QuayBlocks {
        at_ms: u64,
        run: Run,
    },
    KeelchainBlock(KeelchainBlock),
    /// The drain ended.
    End {
        at_ms: u64,
    },
    /// The start of a copy of Quay's whole state. One is taken after the drain, and more may be,
    /// one at a time. One whose last chunk never comes is passed over.
    Snapshot(CertifiedHeader),
    /// The next part of that copy.
    SnapshotChunk(SnapshotChunk),
    /// A client was shown two certified blocks that exclude each other.
    Fork(String),
    /// The proven outcome of an advance in one of `QuayBlocks`. Lenders write no record themselves.
    Outcome(RequestId, Outcome),
    /// The next leaves of Quay's archive of finished crossings. They come after the snapshots, whose
    /// peaks prove them.
    Finished(Vec<quay_state::Entry>),
    /// A thread of the harness that only sleeps and wakes was not run for all of this time.
    Absence {
        from_ms: u64,
        until_ms: u64,
    },
    /// The machine's wall clock, which the nodes read, was stepped.
    ClockStep {
        at_ms: u64,
        by_ms: i64,
    },
}

/// The shape of a run.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Start {
    /// When block 0 of the load began.
    pub at_ms: u64,
    /// How many blocks load was offered for.
    pub blocks: u32,
    /// The pace that the miner was asked to keep.
    pub block_ms: u64,
    /// What users pay deposits from, and where their change and refunds go.
    pub users_script: ScriptBuf,
    /// Whether each member has a second Keelchain node to fall back on.
    pub has_spare_nodes: bool,
}

/// A user's payment to a deposit address.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Deposit {
    /// When it was due to be sent.
    pub due_ms: u64,
    /// Whether it was meant to make trouble.
    pub hostile: bool,
    /// Its one input. Entries with the same one are one deposit, sent again at a higher fee, and
    /// any other transaction that spends it is a double spend.
    pub funding: OutPoint,
    /// The deposit's output.
    pub coin: Coin,
    /// The roster of its address.
    pub roster: RosterId,
    /// The terms of its address.
    pub terms: DepositTerms,
}

/// A request to Quay, sent again and again until it was answered or the run ended.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Submission {
    /// When it was due to be sent.
    pub due_ms: u64,
    /// When the client had checked the answer, or gave up.
    pub ended_ms: u64,
    /// Whether it was meant to make trouble.
    pub hostile: bool,
    /// What was sent.
    pub request: Request,
    /// What came back.
    pub answer: Answer,
}

/// What came of a request.
#[derive(Debug, Clone, Serialize, Deserialize)]
#[allow(missing_docs, reason = "each variant's comment describes its fields")]
pub enum Answer {
    /// It is in the block at `height`, which `proof` is or descends from.
    Confirmed { outcome: Outcome, height: QuayHeight, proof: Proof },
    /// Nodes kept it out of blocks.
    Rejected(Rejection),
    /// The client gave up, for this reason.
    Failed(String),
}

/// The certified header that an answer was checked against.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct Proof {
    /// Its height.
    pub height: QuayHeight,
    /// Its digest.
    pub header: Digest,
}

/// A proven read of rows of Quay's state.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Read {
    /// When it was due, if it is part of the offered load and not a user following its crossing.
    pub due_ms: Option<u64>,
    /// When it was sent.
    pub sent_ms: u64,
    /// When the client had checked the answer, or gave up.
    pub ended_ms: u64,
    /// The rows' stored keys.
    pub keys: Vec<Blob>,
    /// Their values, if an answer came.
    pub answer: Option<(Proof, Vec<Option<Blob>>)>,
    /// Whether none came because the nodes said that they are overloaded.
    pub is_shed: bool,
}

/// A fault as it was injected. It is written when it ends.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Fault {
    /// Just before it began.
    pub from_ms: u64,
    /// Just after it was undone, if it was. A node that was killed is only starting by then.
    pub until_ms: Option<u64>,
    /// Its victims' role, as in a scenario.
    pub role: String,
    /// Their indices, which are also operators' ids and sequencers' places in the genesis.
    pub victims: Vec<usize>,
    /// What was done.
    pub kind: FaultKind,
}

/// What a fault did.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "docs/reference/scenarios.md describes each")]
pub enum FaultKind {
    Kill { loses_disk: bool },
    Pause,
    Cut { keelchain_only: bool, one_way: bool },
    Slow { delay_ms: u64 },
    Cheat { how: Vec<String> },
    Reorg { depth: u32 },
    Fees { times: f64 },
    SlowSyncs { delay_ms: u32, stall_ms: u32 },
    Lag { blocks: u32 },
    Stick,
    Split,
    LoseMempool,
}

/// A Keelchain block of any branch. These are in the order in which they were mined, from genesis.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct KeelchainBlock {
    /// Its height.
    pub height: u32,
    /// Just before it joined the best chain.
    pub connected_ms: u64,
    /// Just before a reorg removed it, if one did.
    pub disconnected_ms: Option<u64>,
    /// The block, in Bitcoin's encoding.
    pub block: Blob,
}

/// Writes a record from any number of threads.
pub struct Recorder {
    file: Mutex<io::Result<BufWriter<File>>>,
    folder: PathBuf,
}

impl Recorder {
    /// Starts the record of the run in `folder`.
    pub fn create(folder: &Path) -> io::Result<Self> {
        let file = File::create(folder.join(RECORD_FILE))?;
        let file = Mutex::new(Ok(BufWriter::with_capacity(BUFFER_BYTES, file)));
        Ok(Self { file, folder: folder.into() })
    }

    /// Adds an entry. The first failure is kept for [`Recorder::finish`].
    pub fn write(&self, entry: &Entry) {
        let bytes = codec::encode(entry);
        let length = (bytes.len() as u32).to_le_bytes();
        let mut state = self.file.lock();
        if let Ok(file) = &mut *state
            && let Err(error) = file.write_all(&length).and_then(|()| file.write_all(&bytes))
        {
            *state = Err(error);
        }
    }

    /// The run's folder.
    pub fn folder(&self) -> &Path {
        &self.folder
    }

    /// Reads back what has been written until now.
    pub fn so_far(&self) -> anyhow::Result<impl Iterator<Item = anyhow::Result<Entry>> + use<>> {
        let length = match &mut *self.file.lock() {
            Ok(file) => file.flush().and_then(|()| file.stream_position())?,
            Err(error) => anyhow::bail!("can't write the record: {error}"),
        };
        let written = File::open(self.folder.join(RECORD_FILE))?.take(length).chain(&[0; 4][..]);
        let mut file = BufReader::with_capacity(BUFFER_BYTES, written);
        Ok(std::iter::from_fn(move || next_entry(&mut file).transpose()))
    }

    /// Closes the file. Later entries are dropped.
    pub fn finish(&self) -> io::Result<()> {
        let closed = Err(io::Error::other("the record is finished"));
        let mut file = std::mem::replace(&mut *self.file.lock(), closed)?;
        file.write_all(&0u32.to_le_bytes())?;
        file.flush()
    }
}

/// Reads the record of the run in `folder`.
pub fn entries(folder: &Path) -> anyhow::Result<impl Iterator<Item = anyhow::Result<Entry>>> {
    let path = folder.join(RECORD_FILE);
    let file = File::open(&path).with_context(|| format!("can't read {}", path.display()))?;
    let mut file = BufReader::with_capacity(BUFFER_BYTES, file);
    Ok(std::iter::from_fn(move || next_entry(&mut file).transpose()))
}

fn next_entry(file: &mut impl BufRead) -> anyhow::Result<Option<Entry>> {
    const CUT_SHORT: &str = "the record is cut short";
    let mut length = [0; 4];
    file.read_exact(&mut length).context(CUT_SHORT)?;
    let length = u32::from_le_bytes(length) as usize;
    if length == 0 {
        ensure!(file.fill_buf()?.is_empty(), "the record goes on after its end");
        return Ok(None);
    }
    let mut bytes = Vec::with_capacity(length.min(BUFFER_BYTES));
    ensure!(file.take(length as u64).read_to_end(&mut bytes)? == length, CUT_SHORT);
    Ok(Some(codec::decode(&bytes).context("the record has a malformed entry")?))
}
