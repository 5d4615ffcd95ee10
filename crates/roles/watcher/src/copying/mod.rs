//! Keeping the mirror up to date. This waits for Quay; challenging never does.

mod stand_ins;
#[cfg(test)]
mod tests;

use std::{collections::BTreeSet, ops::Range, sync::Arc};

use anyhow::Context;
use node_runtime::{Monitor, QUAY_CAUGHT_UP};
use quay_state::{
    Blob, Entry, Key, State,
    bridge::{Counters, LotId},
    codec, keys,
};
use serde::de::DeserializeOwned;
use tx_graph::RosterId;

use crate::{Mirror, found::Graph, mirror::Listed};

/// How many lots are read in one call. It leaves room for graphs of 160 operators with Vetoes.
const LOTS_PER_READ: usize = 32;
const ROWS_PER_READ: usize = 128;
/// How many held lots are checked for being spent, each time that is done.
const LOTS_PER_PRUNING: usize = 512;

/// Where rows of Quay come from.
#[derive(Clone)]
pub enum Source {
    /// Any nodes, with proofs.
    Proven(quay_client::Client),
    /// The newest confirmed state of this node's own replica.
    Own(Arc<dyn Fn() -> Arc<State> + Send + Sync>),
    /// Whichever source this function returns at the time.
    Chosen(Arc<dyn Fn() -> Source + Send + Sync>),
}

impl Source {
    /// Whether this is the node's own copy, and that may lack rows only because it is behind Quay.
    pub(crate) fn is_behind(&self, monitor: &Monitor) -> bool {
        match self {
            Self::Proven(_) => false,
            Self::Own(_) => monitor.health().waiting_for.contains(QUAY_CAUGHT_UP),
            Self::Chosen(choose) => choose().is_behind(monitor),
        }
    }

    /// Reads the rows at `keys`, all at one height.
    async fn rows(&self, keys: Vec<Blob>) -> anyhow::Result<Vec<Option<Blob>>> {
        Ok(match self {
            Self::Proven(client) => client.read_encoded(keys).await?.value,
            Self::Own(state) => {
                let state = state();
                keys.iter().map(|key| state.read(key)).collect()
            }
            Self::Chosen(choose) => Box::pin(choose().rows(keys)).await?,
        })
    }

    /// The first few numbers in `range` that may be lots. A node's own copy tells which are, so a
    /// captured Quay can't hide lots from it behind a jump in their count.
    fn first_lots(&self, range: Range<LotId>, is_kept: impl Fn(&LotId) -> bool) -> Vec<LotId> {
        match self {
            Self::Proven(_) => (range.start.0..range.end.0)
                .map(LotId)
                .filter(is_kept)
                .take(LOTS_PER_READ)
                .collect(),
            Self::Own(state) => {
                let state = state();
                let ids = state.lots.range(range.start..).map(|(id, _)| *id);
                ids.take_while(|id| *id < range.end).filter(is_kept).take(LOTS_PER_READ).collect()
            }
            Self::Chosen(choose) => choose().first_lots(range, is_kept),
        }
    }

    /// How many things Quay has numbered, and its newest roster.
    async fn counts(&self) -> anyhow::Result<(Counters, RosterId)> {
        let asked = vec![keys::counters(&()).bytes().clone(), keys::roster_id(&()).bytes().clone()];
        let rows = self.rows(asked).await?;
        // There is no such row until something has been numbered.
        let counters: Counters = decode(&rows[0])?.unwrap_or_default();
        let roster: RosterId = decode(&rows[1])?.context("Quay has no bridge")?;
        Ok((counters, roster))
    }

    async fn entries(&self, keys: Vec<Blob>) -> anyhow::Result<Vec<Entry>> {
        let values = self.rows(keys.clone()).await?;
        let entry =
            |(key, value): (&Blob, Option<Blob>)| Some(Entry { key: key.clone(), value: value? });
        let entries: Option<Vec<_>> = keys.iter().zip(values).map(entry).collect();
        entries.context("Quay lacks a row that it has counted")
    }

    /// Each lot's row, and then that of its signatures.
    async fn graph_rows(&self, ids: &[LotId]) -> anyhow::Result<Vec<Option<Blob>>> {
        let both = |id| [keys::lots(id).bytes().clone(), keys::graphs(id).bytes().clone()];
        self.rows(ids.iter().flat_map(both).collect()).await
    }

    pub(crate) async fn read<V: DeserializeOwned>(
        &self,
        keys: &[Key<V>],
    ) -> anyhow::Result<Vec<Option<V>>> {
        let rows = self.rows(keys.iter().map(|key| key.bytes().clone()).collect()).await?;
        rows.iter().map(decode).collect()
    }
}

fn decode<V: DeserializeOwned>(row: &Option<Blob>) -> anyhow::Result<Option<V>> {
    Ok(row.as_deref().map(codec::decode).transpose()?)
}

pub(crate) struct Copier {
    source: Source,
    mirror: Mirror,
    /// The first lot not yet looked at.
    next: LotId,
    /// Planned lots whose graphs Quay doesn't hold yet. It has a bounded number of those.
    unsigned: BTreeSet<LotId>,
    pruned: LotId,
}

impl Copier {
    pub(crate) async fn new(source: Source, mirror: Mirror) -> anyhow::Result<Self> {
        let (next, pruned) = (LotId(0), LotId(0));
        let copier = Self { source, mirror, next, unsigned: BTreeSet::new(), pruned };
        Ok(Self { next: copier.on_disk(Mirror::copied).await?, ..copier })
    }

    /// Runs `work` on a blocking thread. A disk can hang, and the thread that challenges and raises
    /// alarms must not hang with it.
    async fn on_disk<T: Send + 'static>(
        &self,
        work: impl FnOnce(&Mirror) -> anyhow::Result<T> + Send + 'static,
    ) -> anyhow::Result<T> {
        let mirror = self.mirror.clone();
        tokio::task::spawn_blocking(move || work(&mirror)).await?
    }

    /// Copies the claimed lots and a few more. Returns whether the mirror is now complete.
    pub(crate) async fn step(&mut self, claimed: &[LotId]) -> anyhow::Result<bool> {
        if self.on_disk(Mirror::take_loss).await? {
            self.next = LotId(0);
        }
        let lots = self.copy_rows().await?;
        let fresh = self.source.first_lots(self.next..lots, |id| self.mirror.keeps(*id));
        let next = match fresh.last() {
            Some(last) if fresh.len() == LOTS_PER_READ => LotId(last.0 + 1),
            _ => lots.max(self.next),
        };
        let is_complete = next >= lots;
        let mut wanted: Vec<_> = claimed.iter().filter(|id| **id < lots).copied().collect();
        if is_complete {
            wanted.extend(self.on_disk(Mirror::lost).await?.into_iter().map(|(id, _)| id));
        }
        wanted.extend(self.unsigned.iter().chain(&fresh));
        let mut graphs = Vec::new();
        for ids in wanted.chunks(LOTS_PER_READ) {
            graphs.extend(self.fetch(ids).await?);
            if graphs.len() >= LOTS_PER_READ {
                self.store(std::mem::take(&mut graphs), Vec::new()).await?;
            }
        }
        self.next = next;
        if !graphs.is_empty() {
            self.store(graphs, Vec::new()).await?;
        }
        Ok(is_complete)
    }

    /// Drops lots that both ledgers are done with. Quay's word alone is not enough.
    pub(crate) async fn prune(&mut self, keelchain: &keel_client::Client) -> anyhow::Result<()> {
        let first = self.pruned;
        let held = self.on_disk(move |mirror| mirror.lots_from(first, LOTS_PER_PRUNING)).await?;
        let last = held.last().filter(|_| held.len() == LOTS_PER_PRUNING);
        self.pruned = LotId(last.map_or(0, |(id, _)| id.0 + 1));
        self.drop_ended(keelchain, &held).await
    }

    /// The lots that may still be claimed, and whose graphs were lost to disk damage and can't be
    /// fetched again. Call it when the mirror is complete, so that Quay has been asked for each.
    pub(crate) async fn lost(
        &mut self,
        keelchain: &keel_client::Client,
    ) -> anyhow::Result<Vec<LotId>> {
        let mut lost = self.on_disk(Mirror::lost).await?;
        if !lost.is_empty() {
            for lots in lost.chunks(LOTS_PER_PRUNING) {
                let _lost_until_known_to_be_spent = self.drop_ended(keelchain, lots).await;
            }
            lost = self.on_disk(Mirror::lost).await?;
        }
        Ok(lost.into_iter().map(|(id, _)| id).collect())
    }

    async fn drop_ended(
        &mut self,
        keelchain: &keel_client::Client,
        lots: &[Listed],
    ) -> anyhow::Result<()> {
        let outpoints: Vec<_> = lots.iter().map(|(_, outpoint)| *outpoint).collect();
        let coins = keelchain.coins(&outpoints, false).await?;
        let spent = lots.iter().zip(coins).filter(|(_, coin)| coin.is_none());
        let spent: Vec<_> = spent.map(|(lot, _)| *lot).collect();
        let rows =
            self.source.read(&Vec::from_iter(spent.iter().map(|(id, _)| keys::lots(id)))).await?;
        let mut gone = Vec::new();
        for (lot, row) in spent.into_iter().zip(rows) {
            if row.is_none() && self.has_ended(keelchain, lot).await? {
                gone.push(lot.0);
            }
        }
        if gone.is_empty() { Ok(()) } else { self.store(Vec::new(), gone).await }
    }

    /// Whether this lot [is ruled out](Mirror::is_ruled_out). A lot that this node didn't sign counts
    /// only once its Sweep is seen.
    async fn has_ended(
        &self,
        keelchain: &keel_client::Client,
        (id, lot): Listed,
    ) -> anyhow::Result<bool> {
        let deposit = self.on_disk(move |mirror| mirror.swept_from(id)).await?;
        Ok(self.mirror.is_ruled_out(keelchain, lot, deposit).await?
            || (deposit.is_none() && keelchain.transaction(lot.txid).await?.is_none()))
    }

    /// Copies new rosters and trees, and returns the number of the next lot. Every earlier lot
    /// needs only rows that the mirror then has.
    async fn copy_rows(&self) -> anyhow::Result<LotId> {
        let (counters, roster) = self.source.counts().await?;
        let mut lacking = self.mirror.lacking_rows(roster, counters.trees).peekable();
        while lacking.peek().is_some() {
            let keys = Vec::from_iter(lacking.by_ref().take(ROWS_PER_READ));
            let entries = self.source.entries(keys).await?;
            self.on_disk(move |mirror| mirror.add_rows(&entries)).await?;
        }
        Ok(LotId(counters.lots))
    }

    async fn fetch(&mut self, ids: &[LotId]) -> anyhow::Result<Vec<Graph>> {
        let rows = self.source.graph_rows(ids).await?;
        let mut graphs = Vec::new();
        for (id, row) in ids.iter().zip(rows.chunks_exact(2)) {
            match (decode(&row[0])?, decode(&row[1])?) {
                (Some(_), None) => _ = self.unsigned.insert(*id),
                (Some(lot), Some(signatures)) => graphs.push((lot, signatures)),
                (None, _) => _ = self.unsigned.remove(id),
            }
        }
        Ok(graphs)
    }

    async fn store(&mut self, new: Vec<Graph>, gone: Vec<LotId>) -> anyhow::Result<()> {
        new.iter().for_each(|(lot, _)| _ = self.unsigned.remove(&LotId(lot.output.number)));
        let copied = self.unsigned.first().map_or(self.next, |first| self.next.min(*first));
        self.on_disk(move |mirror| mirror.update(&new, &gone, copied)).await
    }
}
