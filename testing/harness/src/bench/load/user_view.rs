//! What all users know of the two ledgers: blocks, fee rates and the roster.

use std::sync::Arc;

use bitcoin::{Block, OutPoint};
use keel_client::{Connected, Event, Follower, Mode};
use params::KeelHeight;
use quay_state::bridge::{KeelBlockId, LotId, LotStatus, Mined};
use quay_state::keys;
use tx_graph::{Claimant, OperatorId, PromptTake};

use super::Users;

/// The going rate moves between blocks too.
const FEE_CHECKS_A_BLOCK: u32 = 10;

/// A mined Claim whose Take connector is unspent.
#[derive(Debug, Clone, Copy)]
pub(in crate::bench) struct OpenClaim {
    pub claimant: Claimant,
    pub depth: u32,
    /// Whether a prompt Take has repaid it, so that only its stake has yet to come back.
    pub is_repaid: bool,
}

impl Users {
    /// The height of Keelchain's newest block.
    pub fn tip(&self) -> KeelHeight {
        self.user_view.read().tip()
    }

    /// The claims that have had no outcome.
    pub fn open_claims(&self) -> Vec<OpenClaim> {
        let user_view = self.user_view.read();
        let is_open =
            |claim: &Mined| user_view.view.spender(&OutPoint::new(claim.txid, 0)).is_none();
        let open = user_view.view.claims().filter(|(_, claim)| is_open(claim));
        open.map(|(tag, claim)| OpenClaim {
            claimant: tag.claimant,
            depth: claim.height.depth_at(user_view.tip()),
            is_repaid: user_view.prompt_takes.contains(&tag),
        })
        .collect()
    }

    /// Whether Quay and the users have both seen Keelchain's block at `height`.
    pub async fn have_seen(&self, height: KeelHeight) -> bool {
        self.tip() >= height
            && self.client.seen_by_quay().await.is_ok_and(|seen| seen.tip.height >= height)
    }

    /// Each reserved lot's operator, and the Take connector that its Claim will make.
    pub async fn reservations(&self) -> Option<Vec<(OperatorId, OutPoint)>> {
        let counters = self.read_rows(&[keys::counters(&())]).await?.pop()??;
        let lots = (0..counters.lots).map(|it| keys::lots(&LotId(it)));
        let lots = self.read_rows(&Vec::from_iter(lots)).await?.into_iter().flatten();
        let holder = |status: &_| match status {
            LotStatus::Reserved(held) => Some((held.operator, held.take_connector)),
            _ => None,
        };
        Some(lots.filter_map(|lot| holder(&lot.status)).collect())
    }

    pub(super) async fn follow_keelchain(self: Arc<Self>) {
        let KeelBlockId { height: KeelHeight(height), hash } = self.user_view.read().founded_on;
        let cursor = keel_client::RpcBlockId { height, hash };
        let mut follower = Follower::new(self.client.keelchain.clone(), cursor, Mode::Full);
        while let Ok(event) = follower.next().await {
            let mut user_view = self.user_view.write();
            match event {
                Event::Connected(Connected { header, transactions, is_tip, .. }) => {
                    let tags = transactions.iter().filter_map(PromptTake::tag_of);
                    user_view.prompt_takes.extend(tags);
                    user_view.view.connect(&Block { header, txdata: transactions });
                    user_view.changes.send_if_modified(|()| is_tip);
                }
                Event::Disconnected { .. } => user_view.view.disconnect(),
            }
        }
    }

    pub(super) async fn follow_fee_rate(self: Arc<Self>) {
        loop {
            if let Ok(fee_rate) = self.client.keelchain.fee_rate().await {
                self.user_view.write().fee_rate = fee_rate;
            }
            tokio::time::sleep(self.clock.block / FEE_CHECKS_A_BLOCK).await;
        }
    }

    pub(super) async fn follow_quay(self: Arc<Self>) {
        loop {
            if let Ok(seen) = self.client.seen_by_quay().await {
                self.user_view.write().quoted_rate = seen.fee_rate;
            }
            if let Ok(id) = self.client.current_roster().await
                && let Ok(roster_version) = self.client.roster(id).await
                && roster_version.context().is_ok()
            {
                self.user_view.write().roster = (id, roster_version);
            }
            tokio::time::sleep(self.clock.block / 2).await;
        }
    }
}
