//! `refund` and `reclaim`: getting coins back when the bridge didn't carry them.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use anyhow::Context;
use bitcoin::FeeRate;
use graph::{Coin, Refund, RosterId, Signpost};
use ledger::bridge::ReclaimForm;
use params::Height;

use super::{Report, Session, crossings::deposit_line};
use crate::{DepositProgress, WithdrawalProgress, paying};

/// A refund asks Quay only for rosters that it may not know, and does without if Quay is down.
const QUAY_PATIENCE: Duration = Duration::from_secs(3);
/// A relay takes 256 KiB a call.
const SCRIPTS_A_SCAN: usize = 1_000;
/// How far back `reclaim` looks in one run.
const WITHDRAWALS_SEARCHED: usize = 10_000;

impl Session {
    pub(super) async fn refund(&mut self, units_a_vbyte: Option<u32>) -> anyhow::Result<Report> {
        let connected = tokio::time::timeout(QUAY_PATIENCE, self.connect_within(QUAY_PATIENCE));
        if !matches!(connected.await, Ok(Ok(()))) {
            eprintln!("Quay doesn't answer; going by the signposts on Keelchain.");
        }
        let (keelchain, keys) = (&self.bridge.keelchain, &self.keys);
        let refund_blocks = self.bridge.settings().params.refund_blocks;
        let (mut lines, mut next, mut has_failed) = (Vec::new(), None::<Height>, false);
        let (params, terms) = (&self.bridge.settings().params, keys.terms());
        let address = |signpost: Signpost| (signpost.address(params, &terms), signpost);
        let (mut signposts, posted) = (self.known_signposts(), self.bridge.postings().await);
        signposts.extend(posted.iter().flatten().map(|(_, signpost)| *signpost));
        let signposts: BTreeMap<_, _> = signposts.into_iter().map(address).collect();
        for scripts in Vec::from_iter(signposts.keys().cloned()).chunks(SCRIPTS_A_SCAN) {
            let scan = keelchain.scan(scripts).await?;
            for unspent in scan.unspents {
                let Some(&signpost) = signposts.get(&unspent.output.script_pubkey) else {
                    continue;
                };
                let due = Height(unspent.height) + (refund_blocks - 1);
                if Height(scan.tip.height) < due {
                    next = Some(next.map_or(due, |next| next.min(due)));
                    continue;
                }
                let coin = Coin { outpoint: unspent.outpoint, value: unspent.output.value };
                let fee_rate = match units_a_vbyte {
                    Some(units) => FeeRate::from_sat_per_vb_u32(units),
                    None => paying::fee_rate(keelchain).await?,
                };
                let draft = Refund { deposit: coin, terms, destination: keys.script(), fee_rate }
                    .draft_by(signpost, params);
                // One deposit too small to pay its fee must not hold up the others.
                let sent = match draft.and_then(|draft| draft.sign(&keys.keelchain)?.finish()) {
                    Ok(refund) => keelchain.send(&refund).await.map_err(|error| error.to_string()),
                    Err(error) => Err(error.to_string()),
                };
                match sent {
                    Ok(refund) => lines
                        .push(deposit_line(coin.outpoint, DepositProgress::Refunding { refund })),
                    Err(reason) => {
                        let deposit = coin.outpoint;
                        eprintln!(
                            "Can't refund {deposit} just now: {reason}. `--fee-rate` sets another fee."
                        );
                        has_failed = true;
                    }
                }
            }
        }
        if lines.is_empty() {
            posted
                .context("can't read the signposts, so deposits under later rosters may be due")?;
        }
        let if_none = match next {
            Some(due) => format!("No deposit has timed out. The first will at block {due}."),
            None if has_failed => "No deposit was refunded.".into(),
            None => "No deposit is due for a refund: none is waiting to be swept.".into(),
        };
        Ok(Report::list("refunds", lines, &if_none))
    }

    /// Anyone can flood the board, so the rosters that this wallet knows don't depend on it.
    fn known_signposts(&self) -> BTreeSet<Signpost> {
        let lineage = self.bridge.lineage();
        let known = (0..).map_while(|id| lineage.get(RosterId(id)));
        known.filter_map(|sitting| Some(Signpost::of(sitting.context().ok()?))).collect()
    }

    pub(super) async fn reclaim(&mut self, from_vault: bool) -> anyhow::Result<Report> {
        use WithdrawalProgress::*;
        let form = if from_vault { ReclaimForm::FromVault } else { ReclaimForm::OnQuay };
        let mut ids = Vec::new();
        for (id, row) in self.bridge.withdrawals_of(&self.signer.id(), WITHDRAWALS_SEARCHED).await?
        {
            match self.bridge.withdrawal_progress(&row).await? {
                Reclaiming { form: chosen } if chosen == form || from_vault => {}
                Reclaimable | Reclaiming { .. } => {
                    self.carry_out(self.bridge.reclaim(&self.signer, id, form)).await?;
                }
                _ => continue,
            }
            ids.push(id);
        }
        self.follow_withdrawals(ids, |it| {
            matches!(it, Mined { .. } | Paid { .. } | Reclaimed | Ended)
        })
        .await
    }
}
