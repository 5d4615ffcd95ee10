//! A genesis spec that has been paid for, from which anyone derives the same genesis.

use anyhow::{Context as _, ensure};
use bitcoin::{Amount, BlockHash, OutPoint, Transaction, hashes::Hash};
use params::KeelHeight;
use quay_state::{Genesis, Rules};
use quay_state::{
    GenesisBuilder,
    bridge::{Founding, KeelBlockId, RULES_VERSION},
};
use serde::{Deserialize, Serialize};
use tx_graph::Coin;

use crate::{GenesisSpec, Predecessor};

/// All that a genesis is made from. Nothing in it is secret.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct FundedGenesis {
    /// The founders and their terms.
    #[serde(rename = "charter")]
    pub genesis_spec: GenesisSpec,
    /// Pays the genesis spec's [endowment](GenesisSpec::endowment), as its first outputs.
    pub funding: Transaction,
    /// The bridge that this one replaces, if any.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub predecessor: Option<Predecessor>,
}

/// Where a funded genesis's funding is on Keelchain.
#[derive(Debug, Clone, Copy)]
pub struct Burial {
    /// The block that holds it.
    pub buried: KeelBlockId,
    /// The block that buries that one.
    pub tip: KeelBlockId,
}

impl FundedGenesis {
    /// Checks everything that needs no Keelchain node.
    pub fn verify(&self) -> anyhow::Result<tx_graph::Context> {
        let context = self.genesis_spec.context()?;
        ensure!(
            self.predecessor.is_none() || self.genesis_spec.terms.rules_version == RULES_VERSION,
            "an earlier release wrote this refounding's deed, and kept other books: go on with that \
             release, or copy another member's genesis"
        );
        let is_paid = self.funding.output.starts_with(&self.genesis_spec.endowment(&context)?);
        ensure!(is_paid, "the funding doesn't pay these founders' batons and stake outputs");
        Ok(context)
    }

    /// Fails if no genesis could come of it. Worth knowing before the funding is sent.
    pub fn try_out(&self) -> anyhow::Result<()> {
        let block =
            |height| KeelBlockId { height: KeelHeight(height), hash: BlockHash::all_zeros() };
        let burial_blocks = self.genesis_spec.terms.settings.params.burial_blocks;
        self.genesis(Burial { buried: block(1), tip: block(burial_blocks.into()) })?.state()?;
        Ok(())
    }

    /// Quay's first state: no lots, no balances and no bonds.
    pub fn genesis(&self, burial: Burial) -> anyhow::Result<Genesis> {
        self.genesis_with(burial, |_, _| ())
    }

    /// The same, with whatever `inherit` adds.
    pub(crate) fn genesis_with(
        &self,
        Burial { buried, tip }: Burial,
        inherit: impl FnOnce(&mut GenesisBuilder, &mut Rules),
    ) -> anyhow::Result<Genesis> {
        let (context, GenesisSpec { terms, .. }) = (self.verify()?, &self.genesis_spec);
        let outpoint = |vout: usize| OutPoint::new(self.funding.compute_txid(), vout as u32);
        let baton = |lane| Coin { outpoint: outpoint(lane), value: terms.settings.baton_value };
        let seats =
            self.genesis_spec.operators().map(|(id, party)| (id, (party.account, Amount::ZERO)));
        let mut builder = GenesisBuilder::default();
        let founded = builder.found_bridge(Founding {
            adds_lanes: true,
            settings: terms.settings.clone(),
            roster: context.roster().clone(),
            seal_group: None,
            operators: seats.collect(),
            tip,
            buried,
            batons: (0..terms.lanes).map(baton).collect(),
            stake_size: terms.stake_size,
            stake_trees: self.genesis_spec.quay_seeds(outpoint(terms.lanes)).into_iter().collect(),
            lots: Vec::new(),
        });
        founded.context("no bridge can be founded on these terms")?;
        let sequencers = self.genesis_spec.sequencers().map(|(party, _)| party.account).collect();
        let mut rules =
            Rules { sequencers, turn_ms: terms.turn_ms, fee: terms.quay_fee, devnet: false };
        inherit(&mut builder, &mut rules);
        Ok(match terms.rules_version {
            RULES_VERSION => Genesis::new(rules, builder.state()),
            earlier => converter::genesis(builder.finish_under(earlier, rules))?,
        })
    }
}
