//! While the disk fails, the graphs of claimed lots are fetched from Quay and held in memory.
//!
//! Nothing here waits for the disk, or ever reaches it: the mirror's own copies stay as they are.

use std::collections::BTreeSet;

use quay_state::{State, bridge::LotId};

use super::{LOTS_PER_READ, ROWS_PER_READ, Source, decode};
use crate::found::Found;
use crate::mirror::{Mirror, lacking_rows, with_rows};

/// About 8,000 honest graphs. A captured Quay can make one take megabytes.
const BYTES_MAX: usize = 64 << 20;

impl Mirror {
    /// One round: fetches each wanted graph from the first of `sources` that has it.
    pub(crate) async fn fetch_stand_ins(&self, sources: &[Source]) {
        let mut wanted = {
            let mut stand_ins = self.stand_ins.lock();
            if stand_ins.held_bytes > BYTES_MAX {
                (stand_ins.held, stand_ins.held_bytes) = Default::default();
            }
            std::mem::take(&mut stand_ins.wanted)
        };
        let mut state = self.state();
        for source in sources {
            if let Err(error) = self.fetch_from(source, &mut state, &mut wanted).await {
                tracing::debug!(%error, "can't fetch graphs in place of the disk's");
            }
        }
    }

    async fn fetch_from(
        &self,
        source: &Source,
        state: &mut State,
        wanted: &mut BTreeSet<LotId>,
    ) -> anyhow::Result<()> {
        let (counters, roster) = source.counts().await?;
        let mut lacking = lacking_rows(state, roster, counters.trees).peekable();
        while lacking.peek().is_some() {
            let keys = Vec::from_iter(lacking.by_ref().take(ROWS_PER_READ));
            *state = with_rows(state, &source.entries(keys).await?)?;
        }
        if state.rosters.len() > self.newest_state().rosters.len() {
            self.stand_ins.lock().state = state.clone();
        }
        let ids = Vec::from_iter(wanted.range(..LotId(counters.lots)).copied());
        for ids in ids.chunks(LOTS_PER_READ) {
            let rows = source.graph_rows(ids).await?;
            let mut stand_ins = self.stand_ins.lock();
            anyhow::ensure!(stand_ins.held_bytes <= BYTES_MAX, "it holds too many");
            for (id, row) in ids.iter().zip(rows.chunks_exact(2)) {
                if let Some(graph) = decode(&row[0])?.zip(decode(&row[1])?) {
                    stand_ins.held_bytes += row.iter().flatten().map(|it| it.len()).sum::<usize>();
                    stand_ins
                        .held
                        .insert(*id, Found { state: state.clone(), graph, is_kept: false });
                    wanted.remove(id);
                }
            }
        }
        Ok(())
    }
}
