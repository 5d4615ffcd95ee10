//! Adding what schema 5 left out of each balance: members' fees, bonds and bounties.
//!
//! Its blocks can't be executed under today's rules, so each account gets one entry for all of them.

use std::collections::BTreeMap;

use quay_state::{Header, State};
use sqlx::query;

use super::entry::FIRST_SCANNED_NUMBER;
use super::store::insert_entries;
use super::{Adjustment, AdjustmentReason, Entry, Next, Position, Record};
use crate::database::Repeats;
use crate::{Error, Index};

/// Above all that the last block did, and below what a scan of Keelchain adds to it.
const FIRST_NUMBER: u32 = FIRST_SCANNED_NUMBER / 8;

impl Index {
    /// Whether [`Self::carry_balances`] is still to be done.
    #[tasks::boxed]
    pub async fn lacks_old_adjustments(&self) -> Result<bool, Error> {
        let row = query("SELECT position FROM unbalanced").fetch_optional(&self.readers);
        self.in_time(0, async { Ok(row.await?.is_some()) }).await
    }

    /// Makes each account's history add up to its balance in `state`, which follows the `last` block
    /// of the earlier release. It does nothing while any block up to that is missing.
    #[tasks::boxed]
    pub async fn carry_balances(&self, last: &Header, state: &State) -> Result<(), Error> {
        let (height, coverage) = (last.height.0, self.coverage().await?);
        if coverage.height < height || coverage.gaps.iter().any(|it| it.first_height <= height) {
            return Ok(());
        }
        let balances = state.accounts.iter().map(|(id, it)| (*id, i128::from(it.balance.to_sat())));
        let (mut rest, mut place) = (BTreeMap::from_iter(balances), Position::default());
        while place.height() <= height
            && let (Next::Entries(entries), reached) = self.next_after(place).await?
            && reached > place
        {
            let old = entries.iter().filter(|it| it.position.height() <= height);
            for movement in old.flat_map(Entry::movements) {
                *rest.entry(movement.account).or_default() -= movement.units;
            }
            place = reached;
        }
        let adjustments = rest.into_iter().filter_map(|(id, units)| {
            Adjustment::of(state.address_of(id), AdjustmentReason::BeforeUpgrade, units)
        });
        let entries = Vec::from_iter((FIRST_NUMBER..).zip(adjustments).map(|(number, it)| {
            Entry::new(Position::new(height, number), last.time_ms, None, Record::Adjustment(it))
        }));
        let mut write = self.begin().await?;
        insert_entries(&mut write, &entries, Repeats::Refused).await?;
        query("DELETE FROM unbalanced").execute(&mut *write).await?;
        Ok(write.commit().await?)
    }
}
