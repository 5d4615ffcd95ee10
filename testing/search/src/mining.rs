//! The adversary's blocks. They hold whatever it picks from its hoard, and ignore fees and policy.

use std::{collections::HashSet, sync::Arc};

use keelchain::Verified;
use quay_state::{WorkBudget, bridge::BridgeAction};

use crate::{
    game::Game,
    harvest::{DESTROYED, PAYS_A_CHEAT, RELEASE},
    hoard::{Kind, PLAIN},
    rules::Miners,
};

const BLOCK_MS: u64 = 2_000;
/// Where the miners are [`Miners::Shared`].
const OWN_BLOCKS_MAX: u32 = 2;
const BLOCKS_PER_REORG: u32 = 12;

type Block = Vec<Arc<Verified>>;

impl Game {
    /// Mines one block, or replaces up to five. The first of six is buried when Quay hears of it.
    pub(crate) fn mine_some(&mut self) {
        let (tip, is_shared) = (self.tip(), self.rules.miners == Miners::Shared);
        let may_reorg = !is_shared || tip >= self.reorged_at + BLOCKS_PER_REORG;
        let depth = if may_reorg { [0, 0, 0, 0, 1, 2, 3, 5][self.dice.usize(..8)] } else { 0 };
        self.work();
        let mut blocks = self.lost_blocks(depth);
        if self.dice.bool() {
            blocks.iter_mut().for_each(Vec::clear);
        }
        let picked = self.pick_from_hoard(depth, |game, kind| match kind {
            PLAIN => game.dice.u8(..8) > 0,
            _ => game.fancies(kind),
        });
        // Those that spend from one another must often share a block, and otherwise come in order.
        let (first, is_spread) = (self.dice.usize(..blocks.len()), self.dice.bool());
        for block in blocks[first..].iter_mut().rev() {
            let mut ahead = picked.clone();
            ahead.retain(|_| !is_spread || self.dice.bool());
            if self.dice.bool() {
                self.dice.shuffle(&mut ahead);
            }
            // A child that came before its parent gets a second try.
            *block = [&ahead[..], block, &ahead].concat();
        }
        self.mine_branch(&blocks);
        if depth > 0 {
            self.reorged_at = self.tip();
            self.coverage.reach("a reorg");
        }
        if !is_shared && self.fancies("emptying the mempool") {
            self.crew.world.keelchain.clear_mempool();
        }
    }

    /// Mines every Payout, Claim, Release and Take of the cheats' that it can. If it skips their
    /// Releases, it may destroy their receipts instead.
    pub(crate) fn mine_claims(&mut self, skips_releases: bool) {
        self.work();
        let picked = self.pick_from_hoard(0, |game, kind| match kind {
            RELEASE => !skips_releases,
            DESTROYED => skips_releases && game.dice.bool(),
            _ => kind == PLAIN || PAYS_A_CHEAT.contains(&kind),
        });
        self.mine_branch(&[[&picked[..], &picked].concat()]);
    }

    pub(crate) fn mine_empty(&mut self, blocks: u32) {
        tracing::info!("{blocks} empty blocks");
        if self.is_quay_overloaded {
            return self.outrun_quay(blocks);
        }
        (0..blocks).for_each(|_| self.extend(&[Vec::new()]));
    }

    /// Mines empty blocks before Quay hears of any. Quay then catches up with blocks as slow as
    /// Keelchain's, and on the least budget of work.
    fn outrun_quay(&mut self, blocks: u32) {
        let world = &mut self.crew.world;
        for _ in 0..blocks {
            world.time_ms += BLOCK_MS;
            world.keelchain.mine_branch(&[Vec::new()], world.time_ms);
        }
        world.follow();
        for seat in Vec::from_iter(world.state.sequencers()) {
            let report = BridgeAction::ReportWorkBudget(Some(WorkBudget(0)));
            world.ask(world.holder(seat), report).unwrap();
        }
        while let Ok(Some(facts)) = world.view.news(&world.state) {
            if facts.tip.height.since(world.state.tip()) > 1 {
                self.coverage.reach("Quay: learns of several blocks at once");
            }
            world.time_ms += BLOCK_MS;
            world.pass();
        }
    }

    /// Everyone works, and a miner takes what pays best.
    pub(crate) fn mine_honestly(&mut self) {
        self.work();
        self.own_blocks = 0;
        self.crew.world.time_ms += BLOCK_MS;
        self.crew.world.mine(1);
        self.trace_blocks("honest", 1);
    }

    fn mine_branch(&mut self, blocks: &[Block]) {
        self.extend(blocks);
        self.trace_blocks("the adversary's", blocks.len() as u32);
        self.own_blocks += blocks.len() as u32;
        if self.rules.miners == Miners::Shared && self.own_blocks >= OWN_BLOCKS_MAX {
            self.mine_honestly();
        }
    }

    fn extend(&mut self, blocks: &[Block]) {
        let world = &mut self.crew.world;
        world.time_ms += BLOCK_MS;
        world.keelchain.mine_branch(blocks, world.time_ms);
        world.follow();
        world.learn();
    }

    /// The transactions of the newest `depth` blocks, which are hoarded, and room for one more block.
    fn lost_blocks(&mut self, depth: u32) -> Vec<Block> {
        let (chain, tip) = (self.crew.world.keelchain.chain(), self.tip());
        let lost =
            (tip - depth + 1..=tip).map(|at| chain.at(at).unwrap().transactions[1..].to_vec());
        let blocks = Vec::from_iter(lost.chain([Vec::new()]));
        blocks.iter().flatten().for_each(|it| self.hoard.overhear(it));
        blocks
    }

    /// The wanted transactions whose inputs are unspent `depth` blocks back, or are among them.
    fn pick_from_hoard(
        &mut self,
        depth: u32,
        is_wanted: impl Fn(&mut Self, Kind) -> bool,
    ) -> Block {
        let (fork, mut txids, mut picked) = (self.tip() - depth, HashSet::new(), Vec::new());
        for place in 0..self.hoard.kept.len() {
            let (kept, chain) = (&self.hoard.kept[place], self.crew.world.keelchain.chain());
            let is_open = kept.body().input.iter().map(|it| it.previous_output).all(|input| {
                chain.spender(&input).is_none_or(|by| by.height > fork)
                    && (txids.contains(&input.txid) || chain.transaction(&input.txid).is_some())
            });
            if is_open && is_wanted(self, kept.kind) {
                let verified = self.hoard.verified(place, self.crew.world.keelchain.chain());
                txids.extend(verified.as_ref().map(|it| it.txid));
                picked.extend(verified);
            }
        }
        picked
    }

    fn tip(&self) -> u32 {
        self.world().keelchain.chain().tip().height
    }

    fn trace_blocks(&self, miner: &str, count: u32) {
        if !tracing::enabled!(tracing::Level::INFO) {
            return;
        }
        for height in self.tip() - count + 1..=self.tip() {
            let mined = self.world().keelchain.chain().at(height).unwrap().transactions.iter();
            let named = mined.filter_map(|it| {
                let kind = self.hoard.kind_of(&it.txid).filter(|kind| *kind != PLAIN)?;
                Some(format!("{kind} {:.6}", it.txid))
            });
            tracing::info!("block {height}, {miner}: {:?}", Vec::from_iter(named));
        }
    }
}
