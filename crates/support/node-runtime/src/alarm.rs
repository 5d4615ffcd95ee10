//! Every alarm that a node can raise. A test checks that `docs/operating/runbook.md` has a section
//! for each.

use strum::{IntoStaticStr, VariantArray};

/// Something that needs a person's attention.
#[derive(Debug, Clone, Copy, PartialEq, Eq, IntoStaticStr, VariantArray)]
#[strum(serialize_all = "snake_case")]
pub enum Alarm {
    /// A lender has lost an advance, and makes no more.
    AdvanceLost,
    /// The certificate that it serves has expired, or is about to.
    CertificateExpiring,
    /// An indexer can't read the next Keelchain block in which it must look for Challenges.
    ChallengesUnread,
    /// A claim's Challenge could have been mined two blocks ago, and wasn't.
    ClaimUnchallenged,
    /// A sequencer's wall clock is at odds with Quay's time.
    ClockWrong,
    /// Quay's newest blocks have no commitment in Keelchain's mempool, so their loss would not show.
    CommitmentStuck,
    /// A block that Quay took as buried is off this node's Keelchain, or Quay has recorded that it is
    /// off the sequencers'.
    DeepReorg,
    /// A file can't be written, the disk hangs, or an operator's signing log has lost entries.
    DiskFailed,
    /// A duty keeps failing, though it is tried again.
    DutyFailing,
    /// A sequencer voted for two different blocks in one view.
    Equivocation,
    /// The proof of that can't be written.
    EvidenceNotSaved,
    /// Damage took the graph of a lot that is in the vault, and Quay hasn't given it again.
    GraphLost,
    /// A lot whose graph an operator signed is on Keelchain, and Quay never gave it the finished graph.
    GraphWithheld,
    /// Another node has proved a block that no sequencer within reach holds.
    HistoryLost,
    /// An indexer lacks some blocks or finished crossings, or can't write its index.
    IndexIncomplete,
    /// Quay's state breaks one of the ledger's invariants.
    InvariantBroken,
    /// The Keelchain node answers, but lacks blocks that the sequencers' nodes have.
    KeelchainBehind,
    /// The Keelchain node doesn't answer, or it or this node's view lacks blocks that Quay has buried.
    KeelchainLost,
    /// Another process is running with this member's key.
    KeyInUse,
    /// A watcher can't copy new graphs from Quay.
    MirrorStale,
    /// An operator has crashed or hung while deciding, and only vetoes and challenges.
    OnlyGuarding,
    /// Quay, as a watcher reads it, has stopped following Keelchain, so new graphs may not reach it.
    QuayBehind,
    /// Two blocks at one height are certified.
    QuayForked,
    /// A certified block is invalid.
    QuayInvalidBlock,
    /// A node that had caught up gets no more blocks.
    QuayStalled,
    /// An operator has caught Quay at odds with Keelchain.
    QuayUntrusted,
    /// This sequencer's seat has gone to another.
    Replaced,
    /// An operator's `sequencers` are not in the order of their seats, so it can gather no seal.
    SequencersMisplaced,
    /// A task that should run as long as the node has panicked.
    TaskCrashed,
    /// Quay's rules are newer than this node's.
    UnknownRules,
    /// Quay has agreed when they will be.
    UpgradeDue,
    /// A sequencer voted both to finalize a view and to skip it: it lost a vote with its disk, or cheats.
    VoteForgotten,
    /// An operator is waiting for a scan of its coins, and can spend none meanwhile.
    WalletBehind,
    /// A watcher is so far behind Keelchain that it may not see a claim in time.
    WatcherBehind,
    /// A webhook's receiver has taken nothing for a minute, so its events wait.
    WebhookFailing,
}

impl Alarm {
    /// Every one.
    pub const ALL: &[Self] = Self::VARIANTS;

    /// What `/health`, `/metrics` and the log call it.
    pub fn name(self) -> &'static str {
        self.into()
    }
}
