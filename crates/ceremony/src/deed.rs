//! A charter that has been paid for, from which anyone derives the same genesis.

use anyhow::{Context as _, ensure};
use bitcoin::{Amount, BlockHash, OutPoint, Transaction, hashes::Hash};
use graph::Coin;
use ledger::bridge::{BlockId, Founding};
use ledger::{Genesis, Rules, State};
use params::Height;
use serde::{Deserialize, Serialize};

use crate::Charter;

/// All that a genesis is made from. Nothing in it is secret.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Deed {
    /// The founders and their terms.
    pub charter: Charter,
    /// Pays the charter's [endowment](Charter::endowment), as its first outputs.
    pub funding: Transaction,
}

/// Where a deed's funding is on Keelchain.
#[derive(Debug, Clone, Copy)]
pub struct Burial {
    /// The block that holds it.
    pub buried: BlockId,
    /// The block that buries that one.
    pub tip: BlockId,
}

impl Deed {
    /// Finds the funding on `keelchain`; `None` until both blocks of its [`Burial`] are too deep
    /// for a reorg, so that every founder finds the same two.
    pub async fn burial(&self, keelchain: &keel_client::Client) -> anyhow::Result<Option<Burial>> {
        let burial_blocks = u32::from(self.charter.terms.settings.params.burial_blocks);
        let found = keelchain.transaction(self.funding.compute_txid()).await?;
        let deep = found.filter(|it| it.confirmations + 1 >= 2 * burial_blocks);
        let Some(hash) = deep.and_then(|it| it.block) else { return Ok(None) };
        let Some(buried) = keelchain.header_info(hash).await? else { return Ok(None) };
        let tip = keelchain.block_at(buried.id.height + burial_blocks - 1).await?;
        let id = |block: keel_client::BlockId| BlockId {
            height: Height(block.height),
            hash: block.hash,
        };
        Ok(tip.map(|tip| Burial { buried: id(buried.id), tip: id(tip) }))
    }

    /// Checks everything that needs no Keelchain node.
    pub fn verify(&self) -> anyhow::Result<graph::Context> {
        let context = self.charter.context()?;
        let is_paid = self.funding.output.starts_with(&self.charter.endowment(&context)?);
        ensure!(is_paid, "the funding doesn't pay these founders' batons and seeds");
        Ok(context)
    }

    /// Fails if no genesis could come of it. Worth knowing before the funding is sent.
    pub fn try_out(&self) -> anyhow::Result<()> {
        let block = |height| BlockId { height: Height(height), hash: BlockHash::all_zeros() };
        let burial_blocks = self.charter.terms.settings.params.burial_blocks;
        self.genesis(Burial { buried: block(1), tip: block(burial_blocks.into()) })?.state()?;
        Ok(())
    }

    /// Quay's first state: no lots, no balances and no bonds.
    pub fn genesis(&self, Burial { buried, tip }: Burial) -> anyhow::Result<Genesis> {
        let (context, Charter { terms, .. }) = (self.verify()?, &self.charter);
        let outpoint = |vout: usize| OutPoint::new(self.funding.compute_txid(), vout as u32);
        let baton = |lane| Coin { outpoint: outpoint(lane), value: terms.settings.baton_value };
        let seats = self.charter.operators().map(|(id, party)| (id, (party.account, Amount::ZERO)));
        let mut state = State::default();
        let founded = state.found_bridge(Founding {
            settings: terms.settings.clone(),
            roster: context.roster().clone(),
            seal_group: None,
            operators: seats.collect(),
            tip,
            buried,
            batons: (0..terms.lanes).map(baton).collect(),
            seed_trees: self.charter.quay_seeds(outpoint(terms.lanes)).into_iter().collect(),
            lots: Vec::new(),
        });
        founded.context("no bridge can be founded on these terms")?;
        let sequencers = self.charter.sequencers().map(|(party, _)| party.account).collect();
        let rules =
            Rules { sequencers, turn_ms: terms.turn_ms, fee: terms.quay_fee, devnet: false };
        Ok(Genesis::new(rules, &state))
    }
}
