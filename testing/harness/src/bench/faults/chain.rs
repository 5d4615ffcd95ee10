//! The faults that happen to Keelchain itself: reorgs, fee spikes, and members' nodes gone wrong.

use std::collections::BTreeMap;
use std::time::Duration;

use backon::Retryable;
use bitcoin::Transaction;
use keel_client::Error;
use node_runtime::retry;
use rand::RngExt;

use super::Faults;
use crate::bridge::{Bridge, KEELCHAIN_NODE, NodeFault};
use crate::cluster::NodeId;
use crate::scenario::Reorg;

/// What strangers ask for of every block during a fee spike.
const SPIKE_FILL: f64 = 1.2;
/// Double spends of 111 vbytes take up to half of the new branch's first block. The rest follow.
const BLOCK_VBYTES_A_CONFLICT: usize = 222;
const RETRY_PAUSE: Duration = Duration::from_millis(20);

impl Faults {
    /// Makes strangers pay what the highest spike in force asks, or the normal rate.
    pub(super) async fn set_strangers(&self) -> anyhow::Result<()> {
        self.publish_cheat_plan()?;
        Ok(insist(|| {
            let quiet = self.stage.bridge.blueprint.keelchain.background_fill;
            let spike =
                self.in_force.lock().fee_spike().map(|times| (SPIKE_FILL.max(quiet), times));
            let (fill, times) = spike.unwrap_or((quiet, 1.0));
            self.stage.bridge.controls.set_strangers(fill, times)
        })
        .await?)
    }

    /// Puts these members' nodes under the faults that are in force on them, and under no others.
    pub(super) async fn impose_on_own_nodes(&self, members: &[NodeId]) -> anyhow::Result<()> {
        let Bridge { cluster, blueprint, .. } = &*self.stage.bridge;
        let with_node = |member: &NodeId| (blueprint.keelchain_nodes.node_of(*member), *member);
        let mut nodes = BTreeMap::from_iter(members.iter().map(with_node));
        nodes.remove(&KEELCHAIN_NODE);
        let impose = async |(node, member)| {
            let faults = self.in_force.lock().on_node_of(member);
            NodeFault::impose(&faults, cluster, node, self.stage.clock.block).await
        };
        futures::future::try_join_all(nodes.into_iter().map(impose)).await.map(drop)
    }

    /// A Keelchain that has restarted has forgotten its pace and its strangers.
    pub(super) async fn restart_miner(&self) -> anyhow::Result<()> {
        self.set_strangers().await?;
        self.stage.bridge.start_mining().await?;
        self.set_strangers().await
    }

    pub(super) async fn reorg(
        &self,
        Reorg { depth, drop, at_handoff }: Reorg,
    ) -> anyhow::Result<()> {
        let keelchain = &self.stage.bridge.keelchain;
        let tip = insist(|| keelchain.tip()).await?;
        // The users' transactions of each block, newest first, that the reorg will take for good.
        let (mut doomed, mut hash) = (Vec::new(), tip.hash);
        for _ in 0..depth.min(tip.height) {
            let block = insist(|| keelchain.block(hash)).await?;
            hash = block.header.prev_blockhash;
            doomed.push(self.draw_doomed(block.txdata, drop));
        }
        if at_handoff {
            self.wait_for_handoff().await;
        }
        loop {
            let now = insist(|| keelchain.tip()).await?;
            let mined_since = now.height.saturating_sub(tip.height);
            doomed.truncate(depth.saturating_sub(mined_since) as usize);
            let reorg = self.plan_reorg(depth, doomed.concat());
            match self.stage.bridge.controls.reorg(&reorg).await {
                // The miner got in between, and the oldest block is out of reach.
                Err(_) if keelchain.tip().await? != now => {}
                done => return Ok(done.map(|_| ())?),
            }
        }
    }

    /// Draws from the deposits and refunds in a block, which are what pays the users' own script.
    fn draw_doomed(&self, mut transactions: Vec<Transaction>, share: f64) -> Vec<Transaction> {
        let (script, random) = (self.users.script(), &mut self.in_force.lock().random);
        transactions.retain(|it| {
            let is_users = it.output.last().is_some_and(|output| output.script_pubkey == script);
            let is_deposit =
                it.input.len() == 1 && it.output.len() == 2 && it.output[0].script_pubkey != script;
            is_users && (is_deposit || is_refund(it)) && random.random_bool(share)
        });
        transactions
    }

    fn plan_reorg(&self, depth: u32, doomed: Vec<Transaction>) -> keel_client::Reorg {
        let mut reorg = keel_client::Reorg { depth, ..Default::default() };
        for transaction in doomed {
            let txid = transaction.compute_txid();
            if is_refund(&transaction) {
                self.users.replace_refund(txid);
            } else {
                reorg
                    .conflicts
                    .extend(self.users.double_spend(transaction.input[0].previous_output));
            }
            reorg.drop.push(txid);
        }
        let block_vbytes = self.stage.bridge.blueprint.keelchain.block_vbytes as usize;
        reorg.conflicts.truncate(block_vbytes / BLOCK_VBYTES_A_CONFLICT);
        reorg
    }
}

fn is_refund(transaction: &Transaction) -> bool {
    transaction.input.iter().any(|input| input.sequence.is_relative_lock_time())
}

/// Waits out any outage of Keelchain.
async fn insist<T, F>(call: impl Fn() -> F) -> Result<T, Error>
where
    F: Future<Output = Result<T, Error>>,
{
    call.retry(retry::every(RETRY_PAUSE)).when(|error| matches!(error, Error::Unreachable(_))).await
}
