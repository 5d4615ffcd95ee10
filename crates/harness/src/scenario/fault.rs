//! The `[[fault]]` tables.

use std::num::{NonZeroU32, NonZeroUsize};
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use serde::{Deserialize, Serialize};

use super::within;
use crate::bridge::{KEELCHAIN, OPERATOR, SEQUENCER, WATCHER};
use crate::cluster::{Disk, NodeId};

/// Something that goes wrong, once or again and again.
#[derive(Debug, Clone, Deserialize)]
#[serde(try_from = "Table")]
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
}

/// What a fault does.
#[derive(Debug, Clone, PartialEq)]
#[allow(missing_docs, reason = "each variant's comment describes its fields")]
pub enum Effect {
    /// SIGKILL, and when undone a start on this disk.
    Kill(Disk),
    /// SIGSTOP, and when undone SIGCONT.
    Pause,
    /// The victims can't reach the rest, or only not Keelchain. If `one_way`, they still hear.
    Cut { keelchain_only: bool, one_way: bool },
    /// Each of the victims' links takes this much longer each way.
    Slow(Duration),
    /// The victims run hostile code with their real keys.
    Cheat(Cheat),
    /// A sequencer loses its machine and its key, and the others vote a newcomer into its seat.
    Replace,
    /// A longer branch replaces Keelchain's tip.
    Reorg(Reorg),
    /// Strangers overfill every block at this multiple of the normal fee rate.
    Fees { times: f64 },
}

/// How victims cheat.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cheat {
    /// All that each of them does.
    pub how: Vec<How>,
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
}

/// A kind of node.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
#[allow(missing_docs, reason = "these are the design's words")]
pub enum Role {
    Sequencer,
    Operator,
    Watcher,
    Keelchain,
}

/// A way to cheat.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
#[allow(missing_docs, reason = "docs/scenarios.md describes each")]
pub enum How {
    FalseClaims,
    NeverPay,
    PayLate,
    PayWrong,
    Pin,
    BadSignatures,
    WithholdSignatures,
    FalseChallenges,
    Equivocate,
    Censor,
    FalseMint,
    StaleReads,
    FalseSeals,
}

impl Role {
    /// The node of this role with this index.
    pub fn node(self, index: usize) -> NodeId {
        let role = match self {
            Self::Sequencer => SEQUENCER,
            Self::Operator => OPERATOR,
            Self::Watcher => WATCHER,
            Self::Keelchain => KEELCHAIN,
        };
        NodeId { role, index }
    }
}

impl Victims {
    /// Their role.
    pub fn role(self) -> Option<Role> {
        match self {
            Self::Nobody => None,
            Self::Drawn(role, _) => Some(role),
            Self::Leader => Some(Role::Sequencer),
        }
    }
}

impl How {
    /// Every way.
    pub const ALL: [Self; 13] = {
        use How::*;
        [
            FalseClaims,
            NeverPay,
            PayLate,
            PayWrong,
            Pin,
            BadSignatures,
            WithholdSignatures,
            FalseChallenges,
            Equivocate,
            Censor,
            FalseMint,
            StaleReads,
            FalseSeals,
        ]
    };

    fn suits(self, role: Role) -> bool {
        use How::*;
        match self {
            FalseChallenges => matches!(role, Role::Operator | Role::Watcher),
            Equivocate | Censor | FalseMint | StaleReads | FalseSeals => role == Role::Sequencer,
            BadSignatures | WithholdSignatures => matches!(role, Role::Operator | Role::Sequencer),
            FalseClaims | NeverPay | PayLate | PayWrong | Pin => role == Role::Operator,
        }
    }
}

/// Its name in a file.
impl std::fmt::Display for How {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.serialize(formatter)
    }
}

/// A fault as it is written. Each key is taken out as it is used, and any that remain are errors.
#[derive(Deserialize)]
#[serde(transparent)]
struct Table(toml::Table);

impl TryFrom<Table> for Fault {
    type Error = String;

    fn try_from(table: Table) -> Result<Self, String> {
        table.into_fault().map_err(|error| format!("{error:#}"))
    }
}

impl Table {
    fn into_fault(mut self) -> anyhow::Result<Fault> {
        let verb: String = self.required("do")?;
        let effect = self.effect(&verb)?;
        let fault = Fault {
            at_block: self.required("at_block")?,
            for_blocks: self.optional("for_blocks")?,
            every_blocks: self.optional("every_blocks")?,
            victims: self.victims(&effect)?,
            effect,
        };
        if let Some(key) = self.0.keys().next() {
            bail!("a `{verb}` fault has no key `{key}`");
        }
        fault.check_role()?;
        Ok(fault)
    }

    fn effect(&mut self, verb: &str) -> anyhow::Result<Effect> {
        Ok(match verb {
            "kill" => Effect::Kill(self.optional("disk")?.unwrap_or_default()),
            "replace" => Effect::Replace,
            "pause" => Effect::Pause,
            "cut" => Effect::Cut {
                keelchain_only: self.is_second("from", ["all", "keelchain"])?,
                one_way: self.optional("one_way")?.unwrap_or(false),
            },
            "slow" => Effect::Slow(Duration::from_millis(self.required::<u32>("delay_ms")?.into())),
            "cheat" => Effect::Cheat(self.cheat()?),
            "reorg" => {
                let depth = self.required::<NonZeroU32>("depth")?.get();
                let drop = self.optional("drop")?.unwrap_or(0.0);
                within("drop", drop, 0.0, 1.0)?;
                let at_handoff = self.is_second("when", ["now", "handoff"])?;
                Effect::Reorg(Reorg { depth, drop, at_handoff })
            }
            "fees" => {
                let times = self.required("times")?;
                within("times", times, 0.0, 10_000.0)?;
                Effect::Fees { times }
            }
            _ => bail!("`{verb}` is not kill, pause, cut, slow, cheat, replace, reorg or fees"),
        })
    }

    fn cheat(&mut self) -> anyhow::Result<Cheat> {
        let how: Vec<How> = match self.0.get("how") {
            Some(toml::Value::Array(_)) => self.required("how")?,
            _ => vec![self.required("how")?],
        };
        ensure!(!how.is_empty(), "`how` is empty");
        let claims = self.optional("claims")?;
        ensure!(claims.is_none() || how.contains(&How::FalseClaims), "`claims` needs false_claims");
        Ok(Cheat { how, claims })
    }

    fn victims(&mut self, effect: &Effect) -> anyhow::Result<Victims> {
        let (role, count) = (self.optional("role")?, self.optional("count")?);
        let count = count.map_or(1, NonZeroUsize::get);
        if let Effect::Reorg(_) | Effect::Fees { .. } = effect {
            let is_chain = role.is_none_or(|role| role == Role::Keelchain) && count == 1;
            ensure!(is_chain, "this fault's `role` can only be the one \"keelchain\"");
            return Ok(Victims::Nobody);
        }
        let Some(who) = self.optional::<String>("who")? else {
            return Ok(Victims::Drawn(role.context("`role` is missing")?, count));
        };
        ensure!(who == "leader", "`who` is `{who}`, but can only be `leader`");
        let is_one_sequencer = role.is_none_or(|role| role == Role::Sequencer) && count == 1;
        ensure!(is_one_sequencer, "`who = \"leader\"` is one sequencer");
        Ok(Victims::Leader)
    }

    /// Reads a key with two values, of which the first is the default.
    fn is_second(&mut self, key: &str, [first, second]: [&str; 2]) -> anyhow::Result<bool> {
        let value = self.optional::<String>(key)?.unwrap_or_else(|| first.to_owned());
        ensure!(value == first || value == second, "`{key}` is `{value}`, not {first} or {second}");
        Ok(value == second)
    }

    fn optional<T: serde::de::DeserializeOwned>(&mut self, key: &str) -> anyhow::Result<Option<T>> {
        self.0
            .remove(key)
            .map(toml::Value::try_into)
            .transpose()
            .with_context(|| format!("`{key}`"))
    }

    fn required<T: serde::de::DeserializeOwned>(&mut self, key: &str) -> anyhow::Result<T> {
        let value = self.optional(key)?;
        value.with_context(|| {
            format!("`{key}` is missing, beside {:?}", Vec::from_iter(self.0.keys()))
        })
    }
}

impl Fault {
    fn check_role(&self) -> anyhow::Result<()> {
        match (&self.effect, self.victims.role()) {
            (Effect::Cheat(Cheat { how, .. }), Some(role)) => {
                match how.iter().find(|how| !how.suits(role)) {
                    Some(how) => bail!("`{how}` is not a cheat of the role {}", role.node(0).role),
                    None => Ok(()),
                }
            }
            (Effect::Kill(Disk::Empty | Disk::Old), Some(Role::Keelchain)) => {
                bail!("Keelchain stands for a whole network, so its `disk` can only be kept")
            }
            (Effect::Cut { keelchain_only: true, .. }, Some(Role::Keelchain)) => {
                bail!("Keelchain can't be cut `from` itself")
            }
            (Effect::Replace, _) => {
                let is_one = self.victims == Victims::Drawn(Role::Sequencer, 1);
                ensure!(
                    is_one && self.for_blocks.is_none(),
                    "`replace` is of one sequencer, for good"
                );
                Ok(())
            }
            _ => Ok(()),
        }
    }
}
