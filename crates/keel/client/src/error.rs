//! Why a call failed, sorted by what a caller can do about it.

use crate::RpcBlockId;

/// Why a call failed.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    /// No answer came. The call may or may not have taken effect.
    #[error("Keelchain gave no answer: {0}")]
    Unreachable(String),
    /// The node asks for a password or a cookie, and got none that it takes.
    #[error("can't log in to Keelchain: {0}")]
    Login(String),
    /// Another scan held the node for all of the timeout, or each of ours was aborted.
    #[error("Keelchain finished no scan: it runs one at a time, and is busy or aborts them")]
    ScanUnfinished,
    /// Keelchain refused a transaction.
    #[error("Keelchain refused the transaction: {1}")]
    Refused(Refusal, String),
    /// Keelchain refused the call.
    #[error("Keelchain refused the call: {message} ({code})")]
    Rpc {
        /// Bitcoin Core's error code.
        code: i32,
        /// The reason.
        message: String,
    },
    /// The answer is not what the call gives.
    #[error("Keelchain's answer can't be read: {0}")]
    Malformed(String),
    /// A follower stands on a block that this Keelchain has never seen.
    #[error("Keelchain doesn't know block {} at height {}", .0.hash, .0.height)]
    UnknownCursor(RpcBlockId),
    /// The node is behind, or on another branch than the one that was asked about.
    #[error("the Keelchain node's best chain lacks block {} at height {}", .0.hash, .0.height)]
    OffBranch(RpcBlockId),
}

/// Why a transaction was refused.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub enum Refusal {
    /// It is in the best chain already.
    AlreadyMined,
    /// It is in the mempool already. Only a dry run says this: sending it again is no error.
    AlreadyInMempool,
    /// An input is unknown, or spent in the best chain.
    MissingInputs,
    /// The next block is too early for it.
    Timelock,
    /// It pays less than the mempool asks of anyone.
    FeeTooLow,
    /// It conflicts with the mempool, and pays too little to replace what is there.
    ReplacementFeeTooLow,
    /// It conflicts with the mempool in a way that no fee mends.
    Conflict,
    /// It breaks a limit on unconfirmed relatives, of version 3 or of clusters.
    Topology,
    /// A witness fails.
    Script,
    /// It is malformed, dust, not standard, or dropped for good by an injected reorg.
    Invalid,
}

/// How each of Bitcoin Core's reasons begins.
const REASONS: [(&str, Refusal); 20] = [
    ("txn-already-known", Refusal::AlreadyMined),
    ("Transaction outputs already in utxo set", Refusal::AlreadyMined),
    ("txn-already-in-mempool", Refusal::AlreadyInMempool),
    ("bad-txns-inputs-missingorspent", Refusal::MissingInputs),
    ("missing-inputs", Refusal::MissingInputs),
    ("non-final", Refusal::Timelock),
    ("non-BIP68-final", Refusal::Timelock),
    ("bad-txns-premature-spend-of-coinbase", Refusal::Timelock),
    ("min relay fee not met", Refusal::FeeTooLow),
    ("mempool min fee not met", Refusal::FeeTooLow),
    ("mempool full", Refusal::FeeTooLow),
    ("insufficient fee", Refusal::ReplacementFeeTooLow),
    ("replacement-failed", Refusal::ReplacementFeeTooLow),
    ("too many potential replacements", Refusal::Conflict),
    ("bad-txns-spends-conflicting-tx", Refusal::Conflict),
    ("package RBF failed", Refusal::Conflict),
    ("conflict-in-package", Refusal::Conflict),
    ("TRUC-violation", Refusal::Topology),
    ("too-large-cluster", Refusal::Topology),
    ("mempool-script-verify-flag-failed", Refusal::Script),
];

const NOT_FOUND: i32 = -5;
const INVALID_PARAMETER: i32 = -8;

impl Refusal {
    /// Sorts one of Keelchain's reasons.
    pub fn of(reason: &str) -> Self {
        let known = REASONS.iter().find(|(opening, _)| reason.starts_with(opening));
        known.map_or(Self::Invalid, |(_, refusal)| *refusal)
    }
}

impl Error {
    /// Why the transaction was refused, if that is what happened.
    pub fn refusal(&self) -> Option<Refusal> {
        match self {
            Self::Refused(refusal, _) => Some(*refusal),
            _ => None,
        }
    }

    /// Whether this is a refusal that a sound transaction can meet.
    pub fn is_usual(&self) -> bool {
        self.refusal().is_some_and(|it| !matches!(it, Refusal::Script | Refusal::Invalid))
    }

    pub(crate) fn refused(reason: String) -> Self {
        Self::Refused(Refusal::of(&reason), reason)
    }

    pub(crate) fn from_rpc(code: i32, message: String) -> Self {
        match code {
            -27..=-25 => Self::refused(message),
            INVALID_PARAMETER if message.starts_with("Scan already") => Self::ScanUnfinished,
            _ => Self::Rpc { code, message },
        }
    }

    pub(crate) fn malformed(reason: impl ToString) -> Self {
        Self::Malformed(reason.to_string())
    }
}

/// Fails unless an answer is about what was asked for.
pub(crate) fn check(holds: bool, otherwise: &str) -> Result<(), Error> {
    holds.then_some(()).ok_or_else(|| Error::malformed(otherwise))
}

/// Turns "no such thing" into `None`. Core uses the same code to say that it can't tell, because its
/// index is off or unfinished.
pub(crate) fn found<T>(outcome: Result<T, Error>) -> Result<Option<T>, Error> {
    match outcome {
        Err(Error::Rpc { code: NOT_FOUND, message }) if !message.contains("index") => Ok(None),
        outcome => outcome.map(Some),
    }
}

/// The outcome of a send, without the refusals that are usual: a race lost, or a block too early.
pub fn faults<T>(outcome: &Result<T, Error>) -> Result<(), &Error> {
    outcome.as_ref().err().filter(|error| !error.is_usual()).map_or(Ok(()), Err)
}
