//! Reading roster announcements from Keelchain. With them, the mnemonic alone can find every
//! deposit address again.

use std::collections::BTreeSet;

use anyhow::Context;
use tx_graph::{Roster, RosterAnnouncement, RosterId};

use crate::{Bridge, Error};

impl Bridge {
    /// Every roster announcement on Keelchain, with the height of its block.
    pub(crate) async fn postings(&self) -> Result<Vec<(u32, RosterAnnouncement)>, Error> {
        let announcement_script =
            RosterAnnouncement::announcement_script(self.roster(RosterId(0)).await?.context()?);
        let memos = self.keelchain.memos(announcement_script, RosterAnnouncement::PRICE).await?;
        Ok(memos
            .iter()
            .filter_map(|(height, it)| Some((*height, RosterAnnouncement::read(it)?)))
            .collect())
    }

    /// Those and the rosters that this client knows, and whether those could be read. Anyone can
    /// flood the announcement script, so the known ones don't depend on it.
    pub(crate) async fn all_announcements(
        &self,
    ) -> (BTreeSet<RosterAnnouncement>, anyhow::Result<()>) {
        let (roster_chain, posted) = (self.roster_chain(), self.postings().await);
        let known = (0..).map_while(|id| roster_chain.get(RosterId(id)));
        let mut all: BTreeSet<_> =
            known.filter_map(|it| Some(RosterAnnouncement::of(it.context().ok()?))).collect();
        all.extend(posted.iter().flatten().map(|(_, roster_announcement)| *roster_announcement));
        let unread =
            "can't read the roster announcements, so deposits under later rosters may be due";
        (all, posted.map(drop).context(unread))
    }

    /// The roster to make an address under: the newest whose roster announcement is buried, or the
    /// founders'. A captured Quay could show one user a roster that is never posted, and so never
    /// found again.
    pub async fn roster_to_pay(&self) -> Result<RosterId, Error> {
        let newest = self.current_roster().await?;
        if newest == RosterId(0) {
            return Ok(newest);
        }
        let (now, params) = (self.roster(newest).await?, &self.settings().params);
        now.context()?;
        let (postings, tip) = (self.postings().await?, self.keelchain.tip().await?.height);
        let is_buried = |height: u32| height + u32::from(params.burial_blocks) <= tip + 1;
        let buried: BTreeSet<_> =
            postings.into_iter().filter(|(height, _)| is_buried(*height)).map(|it| it.1).collect();
        for id in (0..=newest.0).rev().map(RosterId) {
            let then = self.roster(id).await?;
            let is_posted =
                then.context().is_ok_and(|it| buried.contains(&RosterAnnouncement::of(it)));
            if (is_posted || id == RosterId(0))
                && can_stand_in(then.roster(), now.roster(), params.veto_is_on())
            {
                return Ok(id);
            }
        }
        Err(Error::Unposted)
    }
}

/// Whether addresses of the roster `then` are still safe to pay. It must hold every operator that
/// sits now, since any might be the one honest one. With the veto on it must hold no others, or its
/// addresses might not be swept.
fn can_stand_in(then: &Roster, now: &Roster, veto_is_on: bool) -> bool {
    now.operators.keys().all(|id| then.operators.contains_key(id))
        && (!veto_is_on || now.operators.len() == then.operators.len())
}
