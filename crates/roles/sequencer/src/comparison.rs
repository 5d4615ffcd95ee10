//! Searches Keelchain for the [`Traces`] of blocks that this sequencer lacks, before it votes.

use std::collections::BTreeSet;
use std::time::Duration;

use bitcoin::{Transaction, Txid};
use keel_client::{Client, Error};
use quay_state::Digest;
use quay_state::bridge::{KeelBlockId, Traces};
use replica::Head;
use tokio::time::Instant;

/// One round reads blocks for this long, so that a long outage delays no answer to a witness or an owner.
const READING_TIME: Duration = Duration::from_secs(1);
/// How many outputs or transactions one call asks about.
const ITEMS_A_CALL: usize = 2_000;

/// What a round has found.
pub(crate) enum Verdict {
    /// Keelchain shows nothing that the state lacks.
    Agrees,
    /// It shows a later block, or a fork.
    ShowsMore,
    /// There are blocks left to read.
    Unfinished,
}

/// How far one state has been compared.
pub(crate) struct Comparison {
    /// The block whose state it is.
    pub of: Digest,
    traces: Traces,
    buried: KeelBlockId,
    next_height: u32,
    /// A thin link needs longer for a block.
    failed_reads: u32,
}

impl Comparison {
    pub fn new(head: &Head) -> Self {
        let (traces, buried) = (Traces::beyond(head.state()), head.state().keelchain().buried);
        Self {
            of: head.header().digest(),
            traces,
            buried,
            next_height: buried.height.0 + 1,
            failed_reads: 0,
        }
    }

    /// Goes on from where the last round stopped, or was dropped.
    pub async fn run(&mut self, keelchain: &Client) -> Result<Verdict, Error> {
        // A node that is behind the buried block, or on the other side of a deep reorg, holds
        // transactions that the state has long forgotten.
        let buried = keelchain.block_at(self.buried.height.0).await?;
        let is_on_branch = buried.is_some_and(|it| it.hash == self.buried.hash);
        let until = Instant::now() + READING_TIME;
        while is_on_branch && let Some(id) = keelchain.block_at(self.next_height).await? {
            if Instant::now() > until {
                return Ok(Verdict::Unfinished);
            }
            let keelchain = keelchain.patient(self.failed_reads);
            let shows_more = match keelchain.block(id.hash).await {
                Ok(block) => self.shows_more(&block.txdata, &keelchain).await,
                Err(error) => Err(error),
            };
            self.failed_reads = if shows_more.is_ok() { 0 } else { self.failed_reads + 1 };
            if shows_more? {
                return Ok(Verdict::ShowsMore);
            }
            self.next_height += 1;
        }
        match self.read_spenders(keelchain).await {
            // Without an index of spenders, the blocks are all that there is to go by.
            Err(_) if keelchain.missing_indexes().await?.contains(&"txospenderindex") => {
                Ok(Verdict::Agrees)
            }
            verdict => verdict,
        }
    }

    /// Finds what waits in the mempool, or was mined as the blocks were read.
    async fn read_spenders(&mut self, keelchain: &Client) -> Result<Verdict, Error> {
        let mut unknown = BTreeSet::<Txid>::new();
        for outputs in self.traces.outputs().chunks(ITEMS_A_CALL) {
            let spenders = keelchain.spenders(outputs).await?.into_iter().flatten();
            unknown.extend(spenders.map(|it| it.txid).filter(|it| !self.traces.knows(*it)));
        }
        for stakes in self.traces.escape_stakes().chunks(ITEMS_A_CALL) {
            let spenders = keelchain.spenders(stakes).await?.into_iter().flatten();
            unknown.extend(spenders.filter(|it| it.block.is_none()).map(|it| it.txid));
        }
        for txids in Vec::from_iter(unknown).chunks(ITEMS_A_CALL) {
            let spenders =
                Vec::from_iter(keelchain.transactions(txids).await?.into_iter().flatten());
            // A Release is known by its Claim.
            let parents =
                spenders.iter().filter_map(|it| Some(it.input.first()?.previous_output.txid));
            let parents = keelchain.transactions(&Vec::from_iter(parents)).await?;
            parents.iter().flatten().for_each(|it| self.traces.note(it));
            if self.shows_more(&spenders, keelchain).await? {
                return Ok(Verdict::ShowsMore);
            }
        }
        Ok(Verdict::Agrees)
    }

    async fn shows_more(
        &mut self,
        transactions: &[Transaction],
        keelchain: &Client,
    ) -> Result<bool, Error> {
        for transaction in transactions {
            if self.traces.read(transaction) {
                return Ok(true);
            }
            let Some(coin) = self.traces.sealed_coin(transaction) else { continue };
            let parent = keelchain.transactions(&[coin.txid]).await?.pop().flatten();
            let spent = parent.as_ref().and_then(|it| it.output.get(coin.vout as usize));
            // If a reorg has just taken the parent, the next round will say otherwise.
            if spent.is_none_or(|it| it.script_pubkey.is_p2tr()) {
                return Ok(true);
            }
        }
        Ok(false)
    }
}
