//! The one lot a day of an operator that began from a snapshot which nobody has vouched for.
//!
//! A grant counts only once it is on disk, so captors gain nothing by crashing the operator.

use node_runtime::Monitor;
use params::KeelHeight;
use tokio::task::JoinSet;

use super::standing::{Grant, Standing};
use crate::{Draw, Trust};

pub(super) struct Ration {
    standing: Standing,
    monitor: Monitor,
    day_blocks: u32,
    last: Option<Grant>,
    saving: JoinSet<Result<Grant, store::Error>>,
}

impl Ration {
    pub(super) fn open(
        standing: Standing,
        day_blocks: u32,
        monitor: Monitor,
    ) -> anyhow::Result<Self> {
        Ok(Self { last: standing.grant()?, standing, monitor, day_blocks, saving: JoinSet::new() })
    }

    /// What it may sign when its own Keelchain node is at `tip`.
    pub(super) fn trust(&mut self, tip: KeelHeight) -> Trust {
        if let Some(Ok(saved)) = self.saving.try_join_next() {
            self.last = self.monitor.note_attempt("saving its ration", (), saved).or(self.last);
        }
        Trust::Rationed { granted: self.last.map(|it| it.draw), is_due: self.is_due(tip) }
    }

    /// Starts to grant `draw`, if a day has passed since the last. A new run's view starts days
    /// back and races through them, so no `tip` counts that is below where Keelchain was by then.
    pub(super) fn ask(&mut self, draw: Draw, tip: KeelHeight, began_at: KeelHeight) {
        if tip >= began_at && self.is_due(tip) {
            let (standing, grant) = (self.standing.clone(), Grant { draw, tip });
            self.saving.spawn_blocking(move || standing.save_grant(grant).map(|()| grant));
        }
    }

    fn is_due(&self, tip: KeelHeight) -> bool {
        self.saving.is_empty() && self.last.is_none_or(|it| tip.since(it.tip) >= self.day_blocks)
    }
}

#[cfg(test)]
mod tests {
    use quay_state::{NetworkId, bridge::LotId};

    use super::*;

    #[tokio::test]
    async fn the_days_that_its_view_catches_up_on_bring_no_lots() {
        let folder = tempfile::tempdir().unwrap();
        let standing = Standing::open(folder.path(), NetworkId([1; 32])).unwrap();
        let mut ration = Ration::open(standing, 144, Monitor::new("test")).unwrap();
        let mut granted_at = Vec::new();
        for tip in (744..1_144).map(KeelHeight) {
            ration.ask(Draw::Claim(LotId(tip.0.into())), tip, KeelHeight(1_000));
            granted_at.extend((!ration.saving.is_empty()).then_some(tip.0));
            while !ration.saving.is_empty() {
                tokio::task::yield_now().await;
                ration.trust(tip);
            }
        }
        assert_eq!(granted_at, [1_000]);
    }

    #[tokio::test]
    async fn a_restart_brings_no_second_lot_within_the_day() {
        let folder = tempfile::tempdir().unwrap();
        for (lot, tip, expected) in [(1, 100, 1), (2, 100, 1), (3, 243, 1), (4, 244, 4), (5, 0, 4)]
        {
            let standing = Standing::open(folder.path(), NetworkId([1; 32])).unwrap();
            let mut ration = Ration::open(standing, 144, Monitor::new("test")).unwrap();
            let tip = KeelHeight(tip);
            ration.ask(Draw::Claim(LotId(lot)), tip, tip);
            ration.ask(Draw::Claim(LotId(99)), tip, tip);
            while !ration.saving.is_empty() {
                tokio::task::yield_now().await;
                ration.trust(tip);
            }
            let granted = Some(Draw::Claim(LotId(expected)));
            assert_eq!(ration.trust(tip), Trust::Rationed { granted, is_due: false });
        }
    }
}
