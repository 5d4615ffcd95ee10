//! `refund` and `reclaim`: getting coins back when the bridge didn't carry them.

use std::{collections::BTreeSet, time::Duration};

use graph::{Coin, Refund, RosterId, Signpost};
use ledger::bridge::ReclaimForm;
use params::Height;

use super::{Report, Session, crossings::deposit_line};
use crate::{DepositProgress, WithdrawalProgress};

/// A refund asks Quay only for rosters that it may not know, and does without if Quay is down.
const QUAY_PATIENCE: Duration = Duration::from_secs(3);
/// How far back `reclaim` looks in one run.
const WITHDRAWALS_SEARCHED: usize = 10_000;

impl Session {
    pub(super) async fn refund(&mut self) -> anyhow::Result<Report> {
        if !matches!(tokio::time::timeout(QUAY_PATIENCE, self.learn_rosters()).await, Ok(Ok(()))) {
            eprintln!("Quay doesn't answer; going by the signposts on Keelchain.");
        }
        let (keelchain, keys) = (&self.bridge.keelchain, &self.keys);
        let refund_blocks = self.bridge.settings().params.refund_blocks;
        let (mut lines, mut next) = (Vec::new(), None::<Height>);
        let (params, terms) = (&self.bridge.settings().params, keys.terms());
        for signpost in self.signposts().await? {
            let scan = keelchain.scan(&[signpost.address(params, &terms)]).await?;
            for unspent in scan.unspents {
                let due = Height(unspent.height) + (refund_blocks - 1);
                if Height(scan.tip.height) < due {
                    next = Some(next.map_or(due, |next| next.min(due)));
                    continue;
                }
                let coin = Coin { outpoint: unspent.outpoint, value: unspent.output.value };
                let (destination, fee_rate) = (keys.script(), keelchain.fee_rate().await?);
                let draft = Refund { deposit: coin, terms, destination, fee_rate }
                    .draft_by(signpost, params);
                // One deposit too small to pay its fee must not hold up the others.
                let sent = match draft.and_then(|draft| draft.sign(&keys.keelchain)?.finish()) {
                    Ok(refund) => keelchain.send(&refund).await.map_err(|error| error.to_string()),
                    Err(error) => Err(error.to_string()),
                };
                match sent {
                    Ok(refund) => lines
                        .push(deposit_line(coin.outpoint, DepositProgress::Refunding { refund })),
                    Err(reason) => eprintln!("Can't refund {} just now: {reason}", coin.outpoint),
                }
            }
        }
        let if_none = match next {
            Some(due) => format!("No deposit has timed out. The first will at block {due}."),
            None => "No deposit was refunded.".into(),
        };
        Ok(Report::list("refunds", lines, &if_none))
    }

    /// Those of the rosters that this wallet knows, and all that are posted on Keelchain.
    async fn signposts(&self) -> anyhow::Result<BTreeSet<Signpost>> {
        let (lineage, founders) = (self.bridge.lineage(), self.bridge.roster(RosterId(0)).await?);
        let known = (0..).map_while(|id| lineage.get(RosterId(id)));
        let known = known.filter_map(|sitting| Some(Signpost::of(sitting.context().ok()?)));
        let posted = self.bridge.keelchain.memos(Signpost::board(founders.context()?)).await?;
        Ok(known.chain(posted.iter().filter_map(|(_, script)| Signpost::read(script))).collect())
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
        self.follow_withdrawals(ids, |it| matches!(it, Mined { .. } | Paid { .. } | Reclaimed))
            .await
    }
}
