//! Reading a `[[fault]]` table, whose keys depend on what it does.

use std::num::{NonZeroU32, NonZeroUsize};
use std::time::Duration;

use adversary::Cheat;
use anyhow::{Context, bail, ensure};
use serde::{Deserialize, Deserializer, de};

use super::{
    fault::{Cheating, Effect, Fault, Reorg, Role, Victims},
    ranges::within,
};
use crate::bridge::NodeFault;
use crate::cluster::{Disk, SlowSyncs};

/// A fault as it is written. Each key is taken out as it is used, and any that remain are errors.
struct Table(toml::Table);

impl<'de> Deserialize<'de> for Fault {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let table = Table(toml::Table::deserialize(deserializer)?);
        table.into_fault().map_err(|error| de::Error::custom(format!("{error:#}")))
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
            region: self.optional("region")?,
            index: self.optional("index")?,
            effect,
        };
        if let Some(key) = self.0.keys().next() {
            bail!("a `{verb}` fault has no key `{key}`");
        }
        fault.check_region()?;
        fault.check_role()?;
        Ok(fault)
    }

    fn effect(&mut self, verb: &str) -> anyhow::Result<Effect> {
        Ok(match verb {
            "kill" => Effect::Kill(self.optional("disk")?.unwrap_or_default()),
            "restart" => Effect::Restart(Duration::from_millis(
                self.optional::<u32>("down_ms")?.unwrap_or(0).into(),
            )),
            "replace" => Effect::Replace,
            "pause" => Effect::Pause,
            "cut" => Effect::Cut {
                keelchain_only: self.is_second("from", ["all", "keelchain"])?,
                one_way: self.optional("one_way")?.unwrap_or(false),
            },
            "slow" => Effect::Slow(Duration::from_millis(self.required::<u32>("delay_ms")?.into())),
            "slow_syncs" => Effect::SlowSyncs(self.slow_syncs()?),
            "lag" => {
                let blocks = self.optional("blocks")?.map_or(1, NonZeroU32::get);
                Effect::OwnNode(NodeFault::Lag { blocks })
            }
            "stick" => Effect::OwnNode(NodeFault::Stick),
            "split" => Effect::OwnNode(NodeFault::Split),
            "lose_mempool" => Effect::OwnNode(NodeFault::LoseMempool),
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
            _ => bail!(
                "`{verb}` is not kill, pause, cut, slow, slow_syncs, lag, stick, split, \
                 lose_mempool, cheat, restart, replace, reorg or fees"
            ),
        })
    }

    fn slow_syncs(&mut self) -> anyhow::Result<SlowSyncs> {
        let delay_ms = self.optional("delay_ms")?.unwrap_or(0);
        let stall_ms = self.optional("stall_ms")?.unwrap_or(0);
        ensure!(delay_ms > 0 || stall_ms > 0, "`slow_syncs` needs `delay_ms` or `stall_ms`");
        let stall_one_in =
            if stall_ms > 0 { self.required("stall_one_in")? } else { NonZeroU32::MIN };
        Ok(SlowSyncs { delay_ms, stall_ms, stall_one_in })
    }

    fn cheat(&mut self) -> anyhow::Result<Cheating> {
        let how: Vec<Cheat> = match self.0.get("how") {
            Some(toml::Value::Array(_)) => self.required("how")?,
            _ => vec![self.required("how")?],
        };
        ensure!(!how.is_empty(), "`how` is empty");
        if let Some(how) = how.iter().find(|how| !Cheat::ON_CLUSTERS.contains(how)) {
            bail!("only the simulation plays `{how}`");
        }
        let claims = self.optional("claims")?;
        ensure!(
            claims.is_none() || how.contains(&Cheat::FalseClaims),
            "`claims` needs false_claims"
        );
        Ok(Cheating { how, claims })
    }

    fn victims(&mut self, effect: &Effect) -> anyhow::Result<Victims> {
        let (role, count) = (self.optional("role")?, self.optional("count")?);
        let has_region = self.0.contains_key("region");
        if has_region && role.is_none() && count.is_none() {
            return Ok(Victims::Region);
        }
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
    fn check_region(&self) -> anyhow::Result<()> {
        use Effect::{Cut, Kill, OwnNode, Pause, Slow, SlowSyncs};
        match self.victims {
            Victims::Region => ensure!(
                matches!(
                    self.effect,
                    Kill(Disk::Kept)
                        | Pause
                        | Cut { keelchain_only: false, .. }
                        | Slow(_)
                        | OwnNode(_)
                        | SlowSyncs(_)
                ),
                "this fault can't fall on a whole `region`"
            ),
            Victims::Nobody | Victims::Leader => {
                ensure!(self.region.is_none(), "this fault's victims have no `region`");
            }
            Victims::Drawn(..) => {}
        }
        Ok(())
    }

    fn check_role(&self) -> anyhow::Result<()> {
        match (&self.effect, self.victims.role()) {
            (Effect::Cheat(Cheating { how, .. }), Some(role)) => {
                match how.iter().find(|how| !role.plays(**how)) {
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
            (Effect::OwnNode(_), Some(role)) if !Role::MEMBERS.contains(&role) => {
                bail!(
                    "this fault's `role` is that of the members whose Keelchain nodes it falls on"
                )
            }
            (Effect::Restart(_), Some(Role::Keelchain)) => bail!("Keelchain can only be killed"),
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
