//! The rows of operators and sequencers.

use std::{collections::BTreeSet, fmt};

use bitcoin::Amount;
use params::KeelHeight;
use serde::{Deserialize, Serialize};
use tx_graph::{OperatorId, RosterId};

use crate::{AccountId, SequencerIndex, bridge::LotId};

/// The one version of the rules that this build executes.
pub const RULES_VERSION: u32 = 5;

/// An operator's standing.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Operator {
    /// The account that signs its requests.
    pub account: AccountId,
    /// What it loses for a false claim, and for nothing else.
    pub bond: Amount,
    /// Whether it has lost its seat. It keeps its credit, and may cash that in.
    pub ejected: bool,
    /// Quay approves none of its Payouts before this height, because it double-spent a UTXO under a
    /// funding lock.
    pub barred_until: KeelHeight,
    /// Its oldest Claim that is mined with no Release approved, and is not yet buried.
    pub suspicion: Option<Suspicion>,
    /// Whether it has given up its seat.
    pub operator_status: OperatorStatus,
    /// The id of its next key, if it has rotated. That key's bond covers false claims by either.
    pub rotated_to: Option<OperatorId>,
    /// Where the other members reach it, if it has said.
    pub url: Option<String>,
    /// When it gave up its seat, if it has.
    pub left_at: Option<KeelHeight>,
}

impl Operator {
    pub(crate) fn new(account: AccountId, bond: Amount) -> Self {
        Self {
            account,
            bond,
            ejected: false,
            barred_until: KeelHeight::default(),
            suspicion: None,
            operator_status: OperatorStatus::Sitting,
            rotated_to: None,
            url: None,
            left_at: None,
        }
    }

    /// Whether it is in the roster.
    pub fn is_sitting(&self) -> bool {
        !self.ejected && self.operator_status == OperatorStatus::Sitting
    }

    /// Whether it sits or is exiting.
    pub fn is_serving(&self) -> bool {
        !self.ejected && self.operator_status != OperatorStatus::Gone
    }
}

/// A false claim that will cost a bond if it is buried.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Suspicion {
    /// The lot claimed.
    pub lot: LotId,
    /// The Claim, which can't be derived once the lot has left the vault.
    pub txid: bitcoin::Txid,
    /// Who reported it first.
    pub reporter: Option<AccountId>,
}

/// Someone who signs graphs.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Member {
    /// An operator.
    Operator(OperatorId),
    /// A sequencer, which may be a substitute for a missing operator.
    Sequencer(SequencerIndex),
}

/// Whether an operator sits, is exiting or has gone. Ejection is recorded apart from this.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum OperatorStatus {
    /// It is in the roster.
    Sitting,
    /// It is exiting: in no new roster, but it still signs the migrations of its lots, and may
    /// claim them.
    Leaving,
    /// Nothing more depends on it.
    Gone,
}

/// The members that one sequencer finds unavailable, by reason.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SignerList {
    /// Those that miss its heartbeats: they are down, cut off or behind.
    pub silent: BTreeSet<Member>,
    /// Those that say that they are stopping. They still finish their open plans.
    pub stopping: BTreeSet<Member>,
    /// Those that it leaves out for having spoilt its plans.
    pub spoilers: BTreeSet<Member>,
    /// Those that have spoilt its plans lately, whether or not it still leaves them out.
    pub struck: BTreeSet<Member>,
}

impl SignerList {
    /// Whether it lists `member` as unavailable, for any reason.
    pub fn names(&self, member: Member) -> bool {
        [&self.silent, &self.stopping, &self.spoilers].iter().any(|set| set.contains(&member))
    }

    /// Every entry of it, strikes included.
    pub fn mentioned(&self) -> impl Iterator<Item = &Member> {
        [&self.silent, &self.stopping, &self.spoilers, &self.struck].into_iter().flatten()
    }

    /// Whether it holds nothing against anyone.
    pub fn is_empty(&self) -> bool {
        self.mentioned().next().is_none()
    }
}

/// A sequencer's list as Quay keeps it.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct PublishedList {
    /// The list, which is not empty.
    pub list: SignerList,
    /// Keelchain's height when its sequencer last sent it.
    pub published: KeelHeight,
}

/// The rules in force, and when the next start.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Upgrades {
    /// The version that the next block is executed under.
    pub version: u32,
    /// When the version after that starts, while a quorum of sequencers is ready for it.
    pub next: Option<Schedule>,
}

/// When new rules start.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Schedule {
    /// Keelchain's height when the notice began.
    pub agreed_at: KeelHeight,
    /// The Quay block that brings this Keelchain block is the last under the old rules.
    pub starts_at: KeelHeight,
}

/// Quay's rules are newer than a node's, or soon will be.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
#[error(
    "version {version} of Quay's rules {}, and this node knows only up to version {known}: \
     docs/operating/upgrading.md says how to go on with a newer release",
    starts_at.map_or("is in force".to_owned(), |at| format!("starts at Keelchain block {at}"))
)]
pub struct UnknownRules {
    /// The version that the node lacks.
    pub version: u32,
    /// The newest that it has.
    pub known: u32,
    /// When that version starts, if it hasn't yet.
    pub starts_at: Option<KeelHeight>,
}

impl Default for Upgrades {
    fn default() -> Self {
        Self::at(RULES_VERSION)
    }
}

impl Upgrades {
    /// `version` is in force, and no other is agreed.
    pub fn at(version: u32) -> Self {
        Self { version, next: None }
    }

    /// Whether a node that knows the versions up to `known` can execute the next block.
    pub fn check_known(self, known: u32) -> Result<(), UnknownRules> {
        let unknown = UnknownRules { version: self.version, known, starts_at: None };
        (self.version <= known).then_some(()).ok_or(unknown)
    }

    /// Fails if a node that knows the versions up to `known` can still execute blocks, but a
    /// version that it lacks is scheduled.
    pub fn check_prepared(self, known: u32) -> Result<(), UnknownRules> {
        let Some(next) = self.next.filter(|_| self.version == known) else { return Ok(()) };
        Err(UnknownRules { version: known + 1, known, starts_at: Some(next.starts_at) })
    }
}

impl fmt::Display for Member {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Operator(id) => write!(formatter, "operator {id}"),
            Self::Sequencer(index) => write!(formatter, "sequencer {index}"),
        }
    }
}

/// The members whose keys make up a lot's covenant.
#[derive(Debug, Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Signers {
    /// The roster that they are from.
    pub roster: RosterId,
    /// All of its operators, less those that its plan left out.
    pub operators: Vec<OperatorId>,
    /// A quorum of sequencers if any operator is left out or was ejected, and otherwise nobody.
    pub substitutes: Vec<SequencerIndex>,
}

impl Signers {
    /// Everyone who signs.
    pub fn members(&self) -> impl Iterator<Item = Member> {
        let operators = self.operators.iter().copied().map(Member::Operator);
        operators.chain(self.substitutes.iter().copied().map(Member::Sequencer))
    }
}

/// The key that an operator asked to rotate to while new keys were resting.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Nominee {
    /// Its Keelchain key.
    pub key: bitcoin::XOnlyPublicKey,
    /// When the rest ends.
    pub from: KeelHeight,
    /// Below this height the seat can go to no other key, and its operator can't leave.
    pub until: KeelHeight,
}
