//! `refund` and `reclaim`: getting coins back when the bridge didn't carry them.

use std::{
    collections::{BTreeMap, BTreeSet},
    convert::Infallible,
    ops::Range,
    time::Duration,
};

use anyhow::{bail, ensure};
use bitcoin::{FeeRate, OutPoint, ScriptBuf, Txid, XOnlyPublicKey};
use keel_client::Client;
use params::{KeelHeight, fee_at};
use quay_state::{
    bridge::{CrossingId, ReclaimForm, WithdrawalId},
    keys,
};
use serde_json::json;
use tx_graph::{Coin, DepositTerms, Refund, RosterAnnouncement};

use super::{Report, Session};
use crate::{
    Customers, DepositProgress, Warning, WithdrawalProgress,
    bumps::{Added, Bumper, Purse},
    coins,
    deposits::{SCRIPTS_A_SCAN, is_refund},
    paying,
};

/// A refund asks Quay only for rosters that it may not know, and does without if Quay is down.
const QUAY_PATIENCE: Duration = Duration::from_secs(3);
/// A Refund at up to this many times the normal fee needs no yes, since it only returns coins.
const UNASKED_FEE_TIMES_MAX: u64 = 10;
/// How often `reclaim --fee-rate` looks for a new block.
const BUMP_INTERVAL: Duration = Duration::from_millis(250);

impl Session {
    pub(super) async fn refund(
        &mut self,
        units_a_vbyte: Option<u32>,
        as_psbt: bool,
        customers: Option<Range<u32>>,
    ) -> anyhow::Result<Report> {
        let (roster_announcements, posted) = self.roster_announcements().await;
        let (keelchain, keys) = (&self.bridge.keelchain, &self.keys);
        let params = &self.bridge.settings().params;
        let keypair = (!as_psbt).then(|| keys.keypair().copied()).transpose()?;
        let mut owners = Vec::from_iter(keys.terms().variants().map(|terms| (terms, keypair)));
        if !as_psbt {
            for index in self.customers_to_refund(customers).await {
                let keypair = keys.keypair_at(index)?;
                let terms =
                    DepositTerms { refund_key: keypair.x_only_public_key().0, ..keys.terms() };
                owners.extend(
                    [false, true].map(|fast| (DepositTerms { fast, ..terms }, Some(keypair))),
                );
            }
        }
        let roster_announcements = BTreeMap::from_iter(owners.iter().flat_map(|owner| {
            roster_announcements
                .values()
                .map(move |it| (it.address(params, &owner.0), (*it, owner)))
        }));
        let refund_blocks = params.refund_blocks;
        let (mut lines, mut next, mut failed) = (Vec::new(), None::<KeelHeight>, Vec::new());
        for scripts in Vec::from_iter(roster_announcements.keys().cloned()).chunks(SCRIPTS_A_SCAN) {
            let scan = keelchain.scan(scripts).await?;
            for unspent in scan.unspents {
                let Some(&(roster_announcement, &(terms, ref keypair))) =
                    roster_announcements.get(&unspent.output.script_pubkey)
                else {
                    continue;
                };
                let due = KeelHeight(unspent.height) + (refund_blocks - 1);
                if KeelHeight(scan.tip.height) < due {
                    next = Some(next.map_or(due, |next| next.min(due)));
                    continue;
                }
                let coin = Coin { outpoint: unspent.outpoint, value: unspent.output.value };
                let named = units_a_vbyte.map(FeeRate::from_sat_per_vb_u32);
                let fee_rate = paying::rate_or_going(keelchain, named).await?;
                let draft = Refund { deposit: coin, terms, destination: keys.script(), fee_rate }
                    .draft_by(roster_announcement, params);
                // One deposit too small to pay its fee must not hold up the others.
                let take_back = async {
                    let Some(keypair) = keypair else {
                        let mut exported = self.export(&draft?);
                        exported.json["deposit"] = json!(coin.outpoint);
                        return anyhow::Ok(exported);
                    };
                    let draft = draft?;
                    let usual = fee_at(params.normal_fee_rate, draft.vbytes());
                    if named.is_none() && draft.fee() > usual * UNASKED_FEE_TIMES_MAX {
                        let (value, fee) = (coins(coin.value), coins(draft.fee()));
                        self.confirm(&format!("Fees are high: refunding {value} costs {fee}."))?;
                    }
                    let refund = keelchain.send(&draft.sign(keypair)?.finish()?).await?;
                    Ok(self.deposit_line(coin.outpoint, DepositProgress::Refunding { refund }))
                };
                match take_back.await {
                    Ok(line) => lines.push(line),
                    Err(reason) => {
                        let deposit = coin.outpoint;
                        if !as_psbt
                            && let Ok(Some(refund)) = self.waiting_refund(deposit, named).await
                        {
                            lines.push(
                                self.deposit_line(deposit, DepositProgress::Refunding { refund }),
                            );
                            continue;
                        }
                        eprintln!(
                            "Can't refund {deposit} just now: {reason}. `--fee-rate` sets another fee."
                        );
                        failed.push(deposit);
                    }
                }
            }
        }
        if lines.is_empty() {
            posted?;
            let due = failed.len();
            ensure!(due == 0, "no deposit was refunded, of {due} that have timed out");
        } else if let Err(unread) = posted {
            eprintln!("Warning: {unread:#}");
        }
        let own = BTreeSet::from_iter(owners.iter().map(|(terms, _)| terms.refund_key));
        let others = tokio::time::timeout(QUAY_PATIENCE, self.for_other_keys(&own)).await;
        let others = others.ok().and_then(Result::ok).unwrap_or_default();
        let if_none = match next {
            None if !others.is_empty() => "This wallet's keys can refund no deposit.".into(),
            Some(due) => format!("No deposit has timed out. The first will at block {due}."),
            None => "No deposit is due for a refund: none is waiting to be swept.".into(),
        };
        let mut report = Report::list("refunds", lines, &if_none);
        if !failed.is_empty() {
            report.json["not_refunded"] = json!(failed);
        }
        if !others.is_empty() {
            others.iter().for_each(|line| report.text += &format!("\n{}", line.text));
            report.json["for_other_keys"] = others.into_iter().map(|line| line.json).collect();
        }
        Ok(report)
    }

    /// The account's deposits that won't be minted, and whose refund keys are not among `own`. Only
    /// Quay can name those, and a node names only so many of an account's deposits.
    async fn for_other_keys(&self, own: &BTreeSet<XOnlyPublicKey>) -> anyhow::Result<Vec<Report>> {
        use DepositProgress::{Refundable, Unsweepable};
        let (bridge, mut lines) = (&self.bridge, Vec::new());
        let outpoints = bridge.quay.deposits_of(self.signer.id()).await?.into_iter();
        let outpoints = Vec::from_iter(outpoints.filter_map(|cursor| match cursor.id() {
            CrossingId::Deposit(outpoint) => Some(outpoint),
            _ => None,
        }));
        let rows =
            bridge.quay.read_many(&Vec::from_iter(outpoints.iter().map(keys::deposits))).await?;
        for (deposit, row) in outpoints.into_iter().zip(rows.value) {
            let Some(row) = row.filter(|row| row.account() == self.signer.id()) else { continue };
            let (value, refund_key) = (row.value, row.terms.refund_key);
            if own.contains(&refund_key) {
                continue;
            }
            let when = match bridge.progress_by_row(deposit, Some(row)).await? {
                Refundable => "now".into(),
                Unsweepable { refund_height } => format!("from block {refund_height}"),
                _ => continue,
            };
            lines.push(Report {
                text: format!(
                    "{deposit}, of {}, can be refunded {when}, but only by the wallet that has the key {refund_key}.",
                    coins(value)
                ),
                json: json!({ "deposit": deposit, "amount": value, "refund_key": refund_key }),
            });
        }
        Ok(lines)
    }

    /// The Refund of `deposit` that is in the mempool, unless it pays less than a `named` rate.
    async fn waiting_refund(
        &self,
        deposit: OutPoint,
        named: Option<FeeRate>,
    ) -> anyhow::Result<Option<Txid>> {
        let keelchain = &self.bridge.keelchain;
        let Some(spender) = keelchain.spenders(&[deposit]).await?.pop().flatten() else {
            return Ok(None);
        };
        let spend = keelchain.transaction(spender.txid).await?;
        let is_enough = match named {
            Some(rate) => !paying::is_under(keelchain, spender.txid, rate).await?,
            None => true,
        };
        Ok(spend
            .filter(|it| is_enough && is_refund(&it.transaction, deposit))
            .map(|_| spender.txid))
    }

    /// The customers that were `named`, or else those that Quay shows.
    async fn customers_to_refund(&self, named: Option<Range<u32>>) -> Range<u32> {
        let customers = Customers::new(self.signer.id(), self.keys.descriptor.clone());
        let (None, Ok(customers)) = (&named, customers) else { return named.unwrap_or_default() };
        match tokio::time::timeout(QUAY_PATIENCE, self.bridge.customers_end(&customers)).await {
            Ok(Ok(end)) => 1..end,
            _ => {
                eprintln!("Without Quay, customers' deposits are refunded only with --range.");
                Range::default()
            }
        }
    }

    /// The script of each address that the wallet may have had, and whether the announcements could
    /// be read. Anyone can flood the announcement script, so the rosters that this wallet knows
    /// don't depend on it.
    pub(super) async fn roster_announcements(
        &mut self,
    ) -> (BTreeMap<ScriptBuf, RosterAnnouncement>, anyhow::Result<()>) {
        let connected = tokio::time::timeout(QUAY_PATIENCE, self.connect_within(QUAY_PATIENCE));
        if !matches!(connected.await, Ok(Ok(()))) {
            eprintln!("Quay doesn't answer; going by the roster announcements on Keelchain.");
        }
        self.known_announcements().await
    }

    /// The same, with no call to Quay.
    pub(super) async fn known_announcements(
        &self,
    ) -> (BTreeMap<ScriptBuf, RosterAnnouncement>, anyhow::Result<()>) {
        let (all, posted) = self.bridge.all_announcements().await;
        let (params, terms) = (&self.bridge.settings().params, self.keys.terms());
        let addresses = all.into_iter().flat_map(|roster| {
            terms.variants().map(move |terms| (roster.address(params, &terms), roster))
        });
        (addresses.collect(), posted)
    }

    pub(super) async fn reclaim(
        &mut self,
        from_vault: bool,
        units_a_vbyte: Option<u32>,
    ) -> anyhow::Result<Report> {
        use WithdrawalProgress::*;
        let form = if from_vault { ReclaimForm::FromVault } else { ReclaimForm::OnQuay };
        let purse = units_a_vbyte.map(|it| self.agree_to_bumps(it)).transpose()?;
        let mut ids = Vec::new();
        for (id, row) in self.bridge.withdrawals_of(&self.signer.id(), usize::MAX).await? {
            match self.bridge.withdrawal_progress(id, &row).await? {
                Reclaiming { form: chosen } if chosen == form || from_vault => {}
                Reclaimable | Reclaiming { .. } => {
                    self.carry_out(self.bridge.reclaim(&self.signer, id, form)).await?;
                }
                Stalled => bail!("withdrawal {id} can't be reclaimed. {}", Warning::DeepReorg),
                Waiting { reclaim_height } => {
                    self.check_not_overdue(id, reclaim_height).await?;
                    continue;
                }
                _ => continue,
            }
            ids.push(id);
        }
        let is_done =
            |it: &_| matches!(it, Mined { .. } | Paid { .. } | Reclaimed | Stalled | Ended);
        let has_failed = |it: &_| *it == Stalled;
        let Some(purse) = purse else {
            return self.follow_withdrawals(ids, is_done, has_failed).await;
        };
        let keelchain = self.bridge.keelchain.clone();
        let mut bumper = Bumper::new(self.bridge.clone(), ids.clone(), purse);
        if !self.waits {
            bump(&mut bumper).await.iter().for_each(|line| eprintln!("{line}"));
        }
        tokio::select! {
            report = self.follow_withdrawals(ids, is_done, has_failed) => report,
            never = keep_bumping(bumper, &keelchain) => match never {},
        }
    }

    /// Fails if Keelchain has reached a withdrawal's timeout, and a Quay that stands still hasn't.
    async fn check_not_overdue(&self, id: WithdrawalId, due: KeelHeight) -> anyhow::Result<()> {
        let Some(standstill) = self.pace.standstill else { return Ok(()) };
        let is_due = self.bridge.keelchain.tip().await?.height >= due.0;
        ensure!(!is_due, "withdrawal {id} has timed out, but can't be reclaimed yet. {standstill}");
        Ok(())
    }

    /// Shows the most that bumps at this rate can cost, and asks first.
    fn agree_to_bumps(&self, units_a_vbyte: u32) -> anyhow::Result<Purse> {
        self.keys.keypair()?;
        let fee_rate = FeeRate::from_sat_per_vb_u32(units_a_vbyte);
        let sequencers = self.bridge.quay.network().sequencers.len();
        let purse =
            Purse::new(self.bridge.keelchain.clone(), self.keys.clone(), fee_rate, sequencers);
        let limit = coins(purse.limit());
        self.confirm(&format!("Adding to Quay's fees will cost {limit} at most, on Keelchain."))?;
        Ok(purse)
    }
}

/// Bumps after each Keelchain block, and then ever more rarely: sequencers take a moment to seal.
async fn keep_bumping(mut bumper: Bumper, keelchain: &Client) -> Infallible {
    let (mut tip, mut ticks, mut shown) = (None, 0u64, BTreeSet::new());
    loop {
        tokio::time::sleep(BUMP_INTERVAL).await;
        let seen = keelchain.tip().await.ok().map(|it| it.hash);
        (tip, ticks) = (seen, if seen == tip { ticks + 1 } else { 1 });
        if !ticks.is_power_of_two() {
            continue;
        }
        let lines = bump(&mut bumper).await;
        lines.into_iter().filter(|it| shown.insert(it.clone())).for_each(|it| eprintln!("{it}"));
    }
}

/// Bumps once, and returns what to tell the user.
async fn bump(bumper: &mut Bumper) -> Vec<String> {
    let outcomes = bumper.bump().await.unwrap_or_else(|reason| vec![Err(reason)]);
    let line = |outcome| match outcome {
        Ok(Added { parent, fee }) => format!("Added {} to the fee of {parent}.", coins(fee)),
        Err(reason) => format!("Can't add to the fee just now: {reason}."),
    };
    outcomes.into_iter().map(line).collect()
}
