//! The faults that a scenario can ask for.

use std::num::NonZeroU32;
use std::time::Duration;

use adversary::Cheat;
use serde::{Deserialize, Serialize};

use crate::bridge::{KEELCHAIN, LENDER, NodeFault, OPERATOR, SEQUENCER, WATCHER};
use crate::cluster::{Disk, NodeId, SlowSyncs};
use crate::quay::RELAY;

/// Something that goes wrong, once or again and again.
#[derive(Debug, Clone)]
pub struct Fault {
    /// When it first starts.
    pub at_block: u32,
    /// How long it lasts, if not to the end of the drain.
    pub for_blocks: Option<NonZeroU32>,
    /// How often it starts again, with new victims, while load is offered.
    pub every_blocks: Option<NonZeroU32>,
    /// What happens.
    pub effect: Effect,
    /// To whom.
    pub victims: Victims,
    /// The region that they are in, if not any.
    pub region: Option<String>,
    /// The index of the one node that it falls on, if not any.
    pub index: Option<usize>,
}

/// What a fault does.
#[derive(Debug, Clone, PartialEq)]
#[allow(missing_docs, reason = "each variant's comment describes its fields")]
pub enum Effect {
    /// SIGKILL, and when undone a start on this disk.
    Kill(Disk),
    /// One victim after another gets SIGTERM, is down for this long, and starts again until it is ready.
    Restart(Duration),
    /// SIGSTOP, and when undone SIGCONT.
    Pause,
    /// The victims can't reach the rest, or only not Keelchain. If `one_way`, they still hear.
    Cut { keelchain_only: bool, one_way: bool },
    /// Each of the victims' links takes this much longer each way.
    Slow(Duration),
    /// Each of the victims' syncs takes longer, and some stall.
    SlowSyncs(SlowSyncs),
    /// The victims' own Keelchain nodes go wrong.
    OwnNode(NodeFault),
    /// The victims run hostile code with their real keys.
    Cheat(Cheating),
    /// A sequencer loses its machine and its key, and the others vote a newcomer into its seat.
    Replace,
    /// A longer branch replaces Keelchain's tip.
    Reorg(Reorg),
    /// Strangers overfill every block at this multiple of the normal fee rate.
    Fees { times: f64 },
}

/// How victims cheat.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cheating {
    /// All that each of them does.
    pub how: Vec<Cheat>,
    /// How many false claims each makes at once, if not all that it can.
    pub claims: Option<u32>,
}

/// A reorg.
#[derive(Debug, Clone, Copy, PartialEq)]
pub struct Reorg {
    /// How many blocks are lost.
    pub depth: u32,
    /// The share of users' transactions in them that are double-spent.
    pub drop: f64,
    /// Whether it waits for a sequencer's turn to pass.
    pub at_handoff: bool,
}

/// Who a fault falls on.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Victims {
    /// No node: it happens to the chain.
    Nobody,
    /// This many nodes of a role, drawn from those with no fault on them.
    Drawn(Role, usize),
    /// The sequencer that leads at that moment.
    Leader,
    /// Every node of the fault's region, even one that is under another fault.
    Region,
}

/// A kind of node.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
#[allow(missing_docs, reason = "these are the design's words")]
pub enum Role {
    Sequencer,
    Operator,
    Watcher,
    Lender,
    Relay,
    Keelchain,
}

impl Effect {
    /// Whether it keeps other faults off its victims. A node with a slow disk, or whose Keelchain
    /// node lags or forgets, is still sound, and can be killed, cut off or corrupted like any other.
    pub fn is_exclusive(&self) -> bool {
        use NodeFault::{Lag, LoseMempool};
        !matches!(self, Self::SlowSyncs(_) | Self::OwnNode(Lag { .. } | LoseMempool))
    }
}

impl Role {
    /// Every role.
    pub const ALL: [Self; 5] =
        [Self::Sequencer, Self::Operator, Self::Watcher, Self::Lender, Self::Keelchain];

    /// Those that call a Keelchain node for the bridge.
    pub const MEMBERS: [Self; 4] = [Self::Sequencer, Self::Operator, Self::Watcher, Self::Lender];

    /// The node of this role with this index.
    pub fn node(self, index: usize) -> NodeId {
        let role = match self {
            Self::Sequencer => SEQUENCER,
            Self::Operator => OPERATOR,
            Self::Watcher => WATCHER,
            Self::Lender => LENDER,
            Self::Relay => RELAY,
            Self::Keelchain => KEELCHAIN,
        };
        NodeId { role, index }
    }

    /// Whether a process of this role can play `cheat`.
    pub(super) fn plays(self, cheat: Cheat) -> bool {
        use Cheat::*;
        match cheat {
            FalseChallenges => matches!(self, Self::Operator | Self::Watcher),
            Equivocate | Censor | FalseMint | StaleReads | FalseSeals => self == Self::Sequencer,
            BadSignatures | WithholdSignatures => matches!(self, Self::Operator | Self::Sequencer),
            FalseClaims | NeverPay | PayLate | PayWrong | Pin | BribeMiners | ForgeTakeSeals => {
                self == Self::Operator
            }
            _ => false,
        }
    }
}

impl Victims {
    /// Their role.
    pub fn role(self) -> Option<Role> {
        match self {
            Self::Nobody | Self::Region => None,
            Self::Drawn(role, _) => Some(role),
            Self::Leader => Some(Role::Sequencer),
        }
    }
}
