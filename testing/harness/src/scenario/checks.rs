//! Checking a scenario whole, before anything starts.

use anyhow::{Context, ensure};

use super::{Effect, Keelchain, NodeOwners, Role, Scenario, Victims, ranges::within, regions};

/// What Keelchain's faucet holds, less room for bonds, stake outputs and deposits.
const FAUCET_COINS: f64 = 19_000_000.0;

impl Scenario {
    pub(super) fn check(&self) -> anyhow::Result<()> {
        let Self { keelchain, cluster, ledger, .. } = self;
        within("blocks", self.blocks, 1, 1_000_000)?;
        within("drain_blocks", self.drain_blocks, 0, 1_000_000)?;
        within("block_ms", keelchain.block_ms, 1, 86_400_000)?;
        within("block_vbytes", keelchain.block_vbytes, 1_000, 1_000_000)?;
        within("background_fill", keelchain.background_fill, 0.0, 5.0)?;
        within("background_blocks", keelchain.background_blocks, 1, 2_016)?;
        let block_vbytes = keelchain.block_vbytes.into();
        within("mempool_vbytes", keelchain.mempool_vbytes, block_vbytes, 1_000_000_000)?;
        within("sequencers", cluster.sequencers, 1, 32)?;
        within("operators", cluster.operators, 1, 160)?;
        within("watchers", cluster.watchers, 0, 10_000)?;
        within("veto_operators", cluster.veto_operators.into(), 0, cluster.operators)?;
        within("turn_ms", cluster.turn_ms.unwrap_or(1), 1, 86_400_000)?;
        within("wallets", ledger.wallets, 1, 100_000_000)?;
        within("locked_coins", ledger.locked_coins, 0.0, FAUCET_COINS)?;
        within("lenders", cluster.lenders, 0, 100)?;
        let left = FAUCET_COINS - ledger.locked_coins;
        within("lender_coins", cluster.lender_coins, 0.0, FAUCET_COINS)?;
        let left =
            (left - cluster.lender_coins * cluster.lenders as f64) / cluster.operators as f64;
        within("operator_coins", cluster.operator_coins, 0.0, left)?;
        self.crowd.check(ledger.wallets).context("in [crowd]")?;
        for (phase, number) in self.traffic.iter().zip(1..) {
            phase.check().with_context(|| format!("in [[traffic]] number {number}"))?;
        }
        self.check_keelchain_nodes()?;
        self.check_regions()
    }

    fn check_keelchain_nodes(&self) -> anyhow::Result<()> {
        let Keelchain { nodes, spare_node, .. } = self.keelchain;
        let has_regions = !self.regions.is_empty();
        ensure!(nodes != NodeOwners::EachRegion || has_regions, "`each_region` needs a [[region]]");
        ensure!(
            nodes != NodeOwners::One || !spare_node,
            "`spare_node` needs more `nodes` than one"
        );
        for fault in self.faults.iter().filter(|it| matches!(it.effect, Effect::OwnNode(_))) {
            ensure!(
                nodes == NodeOwners::EachMember
                    || (nodes == NodeOwners::EachRegion && fault.victims == Victims::Region),
                "the victims of the fault at block {} have no Keelchain `nodes` of their own",
                fault.at_block
            );
        }
        Ok(())
    }

    fn check_regions(&self) -> anyhow::Result<()> {
        regions::trunks(&self.regions, &self.links)?;
        for role in Role::MEMBERS {
            let placed: usize = self.regions.iter().map(|region| region.count(role)).sum();
            let (name, count) = (role.node(0).role, self.nodes_of(role).len());
            ensure!(
                self.regions.is_empty() || placed == count,
                "the regions have {placed} `{name}s`, but the cluster has {count}"
            );
        }
        Ok(())
    }
}
