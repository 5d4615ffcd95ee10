//! Users who withdraw: they watch Keelchain for their payout, and take the timeout path if none comes.

use std::collections::HashSet;
use std::sync::Arc;

use bitcoin::hashes::{Hash, sha256};
use bitcoin::key::TapTweak;
use bitcoin::{Amount, FeeRate, ScriptBuf, XOnlyPublicKey};
use params::KeelHeight;
use quay_state::bridge::{ReclaimForm, Traffic, WithdrawalId, WithdrawalStatus};
use quay_state::{Outcome, OutputKey, keys};
use rand::RngExt;
use tokio::task::JoinHandle;

use super::Users;
use super::{
    arrivals::{Random, draw_amount},
    records::{Intent, OpenWithdrawal},
};
use crate::bench::clock::now_ms;
use crate::scenario::Phase;

/// A user's cap on the fee allows for the rate to jump this much before the request lands, or by
/// the scenario's highest spike if that is more. It pays the fee of the moment, not the cap.
const RATE_JUMP: f64 = 10.0;
const CAP_MARGIN: f64 = 2.5;
/// Quay may have been this far behind Keelchain when it took a withdrawal.
const LAG_BLOCKS: u32 = 3;
const CHECKS_A_BLOCK: u32 = 2;

/// A withdrawal that is yet to be asked for.
pub(super) struct Order {
    pub script: ScriptBuf,
    pub amount: Amount,
    pub fee_max: Amount,
}

/// No payout is ever spent, so any point of the curve will do, and is much cheaper than a key pair.
fn any_taproot_script(mut x: [u8; 32]) -> ScriptBuf {
    loop {
        match XOnlyPublicKey::from_slice(&x) {
            Ok(key) => return ScriptBuf::new_p2tr_tweaked(key.dangerous_assume_tweaked()),
            Err(_) => x = sha256::Hash::hash(&x).to_byte_array(),
        }
    }
}

impl Users {
    pub(super) async fn withdraw(&self, intent: Intent, phase: &Phase, random: &mut Random) {
        let least = self.settings().withdrawal_min;
        let order = self.order(draw_amount(phase.withdrawal_coins, least, random), random);
        let fees = order.fee_max + self.quay_fee();
        let needs = (least + fees, order.amount + fees);
        if let Some((rank, taken)) = self.draw_payer(phase.zipf, needs, random) {
            self.place(intent, rank, Order { amount: taken - fees, ..order }).await;
        }
    }

    /// An order to pay `amount` to a taproot address of its own.
    pub(super) fn order(&self, amount: Amount, random: &mut Random) -> Order {
        let script = any_taproot_script(random.random());
        let jump = RATE_JUMP.max(self.scenario.fee_times_max()) * CAP_MARGIN;
        let quoted = self.user_view.read().quoted_rate.to_sat_per_kwu() as f64;
        let normal = self.settings().params.normal_fee_rate.to_sat_per_kwu() as f64;
        let rate = FeeRate::from_sat_per_kwu((normal * jump).max(quoted * CAP_MARGIN) as u64);
        let fee_max =
            self.settings().quote(rate, Traffic::default(), &script, amount).unwrap_or_default();
        Order { script, amount, fee_max }
    }

    /// Asks for a withdrawal, from coins that are already set aside.
    pub(super) async fn place(&self, intent: Intent, rank: usize, order: Order) {
        let Order { script, amount, fee_max } = order;
        let key = OutputKey::of(&script).expect("an order pays a taproot address");
        let asked_at = self.tip();
        let request = self.client.withdrawal(&self.signer(rank), script, amount, fee_max);
        let Some(Outcome::Accepted { number: Some(first) }) = self.submit(intent, request).await
        else {
            return self.balances.give(rank, amount + fee_max);
        };
        self.statuses.add(keys::withdrawals(&WithdrawalId(first)).bytes().clone());
        let parts = self.settings().part_count(amount);
        let (hostile, fee_max) = (intent.hostile, fee_max / parts);
        let part =
            |id| OpenWithdrawal { id: WithdrawalId(id), rank, hostile, key, asked_at, fee_max };
        self.withdrawals.lock().extend((first..first + parts).map(part));
    }

    pub(super) async fn follow_withdrawals(self: Arc<Self>) {
        let mut forms = [ReclaimForm::OnQuay, ReclaimForm::FromVault].into_iter().cycle();
        loop {
            tokio::time::sleep(self.clock.block / CHECKS_A_BLOCK).await;
            let due = self.due_for_a_look();
            let Ok(seen) = self.client.seen_by_quay().await else { continue };
            let keys: Vec<_> = due.iter().map(|open| keys::withdrawals(&open.id)).collect();
            let Some(rows) = self.read_rows(&keys).await else { continue };
            let (mut ended, mut reclaims) = (HashSet::new(), Vec::new());
            for (open, row) in due.iter().zip(rows) {
                // Only a finished withdrawal leaves the state. Its owner does without what came back.
                let Some(row) = row else {
                    ended.insert(open.id);
                    continue;
                };
                let timeout = row.requested + self.settings().params.reclaim_blocks;
                let returned = match row.status {
                    WithdrawalStatus::Paid(_) => open.fee_max.checked_sub(row.fee),
                    WithdrawalStatus::Reclaimed(_) => Some(row.amount + open.fee_max),
                    _ if row.reclaim.is_none() && seen.tip.height >= timeout => {
                        reclaims.extend(forms.next().map(|form| self.reclaim(*open, form)));
                        continue;
                    }
                    _ => continue,
                };
                self.balances.give(open.rank, returned.unwrap_or_default());
                ended.insert(open.id);
            }
            self.withdrawals.lock().retain(|open| !ended.contains(&open.id));
            futures::future::join_all(reclaims).await;
        }
    }

    /// The withdrawals whose payout is buried, and those with none that are near their timeout.
    fn due_for_a_look(&self) -> Vec<OpenWithdrawal> {
        let mut all = self.withdrawals.lock().clone();
        let (user_view, params) = (self.user_view.read(), &self.settings().params);
        all.retain(|open| {
            let since = open.asked_at.0.saturating_sub(params.burial_blocks.into());
            let mut heights = (since..=user_view.tip().0).rev().map(KeelHeight);
            match heights.find(|it| user_view.view.payments(*it, open.key).next().is_some()) {
                Some(height) => user_view.is_buried(height),
                None => user_view.tip() + LAG_BLOCKS >= open.asked_at + params.reclaim_blocks,
            }
        });
        all
    }

    fn reclaim(
        self: &Arc<Self>,
        open: OpenWithdrawal,
        form: ReclaimForm,
    ) -> JoinHandle<Option<Outcome>> {
        let intent = Intent { due_ms: now_ms(), hostile: open.hostile };
        let (users, request) =
            (self.clone(), self.client.reclaim(&self.signer(open.rank), open.id, form));
        self.errands.spawn(async move { users.submit(intent, request).await })
    }
}
