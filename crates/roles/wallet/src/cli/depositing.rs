//! `deposit`.

use std::{cell::Cell, time::Duration};

use anyhow::ensure;
use bitcoin::{Amount, FeeRate, OutPoint};
use params::fee_at;
use quay_state::{
    Action,
    bridge::{FastWaits, SizeClass, first_sweep_fee},
    keys,
};
use serde_json::json;
use tx_graph::{DepositTerms, Draft, FeeCap, RosterId};

use super::{Deposit, Report, Session, Size, coins, estimates::Progress, record::Payment};
use crate::{Bridge, DepositAddress, DepositProgress, Link};

const QUOTE_TIMEOUT: Duration = Duration::from_secs(3);
/// The wallet asks again before a deposit whose Sweep would take more than this share of it.
const LARGE_FEE_PERCENT: u64 = 5;

/// What moving a deposit into the vault would cost it at today's fees.
struct SweepCost {
    amount: Amount,
    fee: Amount,
    fee_cap: FeeCap,
}

impl SweepCost {
    fn fee_max(&self) -> Amount {
        self.fee_cap.fee_max(self.amount)
    }

    fn is_held(&self) -> bool {
        self.fee > self.fee_max()
    }

    fn is_large(&self) -> bool {
        self.fee * 100 > self.amount * LARGE_FEE_PERCENT
    }

    fn percent(&self) -> u64 {
        (self.fee * 100 + self.amount / 2).to_sat() / self.amount.to_sat().max(1)
    }

    /// The least deposit that today's fees wouldn't hold back.
    fn least_amount(&self) -> Amount {
        Amount::from_sat((self.fee.to_sat() * 100).div_ceil(self.fee_cap.percent().into()))
    }

    /// `within` says when, if that is known.
    fn describe(&self, within: &str) -> String {
        let (fee, fee_max, cap) = (coins(self.fee), coins(self.fee_max()), self.fee_cap.percent());
        if !self.is_held() {
            return format!(
                "About {} reaches Quay{within}, after about {fee} for moving it into the vault. That \
                 fee is at most {fee_max}, whatever happens.",
                coins(self.amount - self.fee),
            );
        }
        let mut caps = FeeCap::ALL.into_iter();
        let enough = caps.find(|cap| cap.fee_max(self.amount) >= self.fee);
        let or_raise = enough.map(|cap| format!(", add --fee-cap {}", cap.percent()));
        format!(
            "At today's fees, moving {} into the vault costs {fee}, or {}% of it. Its address allows \
             {cap}%, so it would wait for fees to fall. Deposit {} or more{}, or try later.",
            coins(self.amount),
            self.percent(),
            coins(self.least_amount()),
            or_raise.unwrap_or_default(),
        )
    }
}

fn is_never_minted(progress: DepositProgress) -> bool {
    use DepositProgress::{Lost, Refundable, Refunded, Refunding, Unsweepable};
    matches!(
        progress,
        Unsweepable { .. } | Refundable | Refunding { .. } | Refunded { .. } | Lost { .. }
    )
}

impl Session {
    pub(super) async fn deposit(&mut self, asked: Deposit) -> anyhow::Result<Report> {
        if let Some(Size::Coins(amount)) = asked.amount {
            self.check_deposit(amount)?;
        }
        self.check_signer_refunds()?;
        let terms = self.terms_of(&asked);
        let mut address = self.open_address(terms).await?;
        // The wallet's file was free for another run of this command meanwhile.
        if let Some(result) = self.earlier_result().await? {
            return Ok(result);
        }
        // The address may be under a roster newer than the last save.
        self.learn_rosters().await?;
        self.warn(self.bridge.deposit_warnings().await?);
        let Some(size) = asked.amount.filter(|_| !asked.uri) else {
            return self.invite(&address, asked.amount).await;
        };
        let payment = |amount| Payment::Deposit { amount };
        let size = if asked.psbt { size } else { self.size_to_finish(size, payment) };
        let fee_rate = asked.fee_rate.map(FeeRate::from_sat_per_vb_u32);
        let (output, draft) = self.draft(size, &address.script, fee_rate).await?;
        self.check_deposit(output.value)?;
        if asked.psbt {
            self.check_settled(&[output.script_pubkey]).await?;
            let draft = draft?;
            let (description, caution) = self.describe_deposit(&draft, terms).await?;
            std::iter::once(description).chain(caution).for_each(|line| eprintln!("{line}"));
            eprintln!("Check in the other wallet that it pays {}", address.address());
            return Ok(self.export(&draft));
        }
        let mut txid = if self.resume(payment(output.value))?.is_some() {
            address = self.address_paid_before(address).await?;
            self.send_again().await?
        } else {
            self.check_settled(&[output.script_pubkey]).await?;
            let draft = draft?;
            self.keys.keypair()?;
            let (description, caution) = self.describe_deposit(&draft, terms).await?;
            self.confirm_new(&description)?;
            caution.map_or(Ok(()), |caution| self.confirm(&caution))?;
            self.send_first(draft).await?
        };
        eprintln!("Paid {} to the deposit address {}", coins(output.value), address.address());
        self.say_how_to_leave();
        loop {
            let outpoint = OutPoint::new(txid, 0);
            match self.follow_deposit(outpoint, address.opening()).await? {
                DepositProgress::Dropped => txid = self.send_again().await?,
                progress => {
                    self.is_undelivered = is_never_minted(progress);
                    return Ok(self.deposit_line(outpoint, progress));
                }
            }
        }
    }

    /// The address that an interrupted run of this command paid, which may not be the one now `asked` for.
    async fn address_paid_before(&self, asked: DepositAddress) -> anyhow::Result<DepositAddress> {
        let paid = self.own_versions()?.payments(self.keys.keychain());
        let is_paid =
            |own: &DepositAddress| paid.iter().any(|output| output.script_pubkey == own.script);
        let paid = self.addresses().await?.into_iter().rfind(is_paid).unwrap_or(asked.clone());
        if paid.terms != asked.terms {
            eprintln!("That deposit was begun with another speed or fee cap, and keeps those.");
        }
        Ok(paid)
    }

    fn terms_of(&self, asked: &Deposit) -> DepositTerms {
        DepositTerms { fast: asked.fast, fee_cap: asked.fee_cap, ..self.keys.terms() }
    }

    pub(super) fn check_deposit(&self, amount: Amount) -> anyhow::Result<()> {
        let (least, most) =
            (self.bridge.settings().deposit_min, self.bridge.settings().deposit_max());
        ensure!(amount >= least, "the smallest deposit is {}", coins(least));
        ensure!(amount <= most, "the largest deposit is {}", coins(most));
        Ok(())
    }

    /// Goes by Quay's rate, which sets a Sweep's fee, or by Keelchain's own if Quay is slow to answer.
    async fn sweep_cost(&self, amount: Amount, fee_cap: FeeCap) -> anyhow::Result<SweepCost> {
        let going = match tokio::time::timeout(QUOTE_TIMEOUT, self.bridge.seen_by_quay()).await {
            Ok(Ok(seen)) => seen.fee_rate,
            _ => self.bridge.keelchain.fee_rate().await?,
        };
        let founders = self.bridge.roster(RosterId::default()).await?;
        Ok(SweepCost { amount, fee: first_sweep_fee(founders.context()?, going, amount)?, fee_cap })
    }

    /// What another wallet needs to make a deposit.
    async fn invite(&self, to: &DepositAddress, size: Option<Size>) -> anyhow::Result<Report> {
        ensure!(size != Some(Size::All), "a URI takes a number of coins");
        let amount = if let Some(Size::Coins(amount)) = size { Some(amount) } else { None };
        let (address, DepositTerms { fast, fee_cap, .. }) = (to.address(), to.terms);
        if fast {
            eprintln!("{}", self.quote_advance(amount.unwrap_or(Amount::ONE_BTC)).await.text);
        }
        let least = self.bridge.settings().deposit_min;
        let cost = self.sweep_cost(amount.unwrap_or(least), fee_cap).await?;
        let uri = Link { address: address.clone(), amount }.to_string();
        let text = if amount.is_some() {
            ensure!(!cost.is_held(), cost.describe(""));
            eprintln!("{}", cost.describe(""));
            uri.clone()
        } else {
            let waits =
                format!(" At today's fees, less than {} waits.", coins(cost.least_amount()));
            format!(
                "Pay {} or more, from any Keelchain wallet, as often as you like, to\n\n  {address}\n\n\
                 Moving each payment into the vault costs about {} today, and at most {}% of it.{}\n\
                 Then follow it with `ferry wallet status`.",
                coins(least),
                coins(cost.fee),
                fee_cap.percent(),
                if cost.is_held() { &waits } else { "" },
            )
        };
        let json = json!({
            "address": address,
            "uri": uri,
            "minimum": least,
            "fast": fast,
            "fee_cap_percent": fee_cap,
            "fee": cost.fee,
        });
        Ok(Report { text, json })
    }

    /// What a deposit will cost, and a caution if that is much. It fails if its cap would hold it back.
    async fn describe_deposit(
        &self,
        draft: &Draft,
        terms: DepositTerms,
    ) -> anyhow::Result<(String, Option<String>)> {
        // The going rate may be over the wallet's cap.
        let progress =
            match draft.fee() < fee_at(self.bridge.keelchain.fee_rate().await?, draft.vbytes()) {
                true => DepositProgress::FeeTooLow,
                false => DepositProgress::Unconfirmed,
            };
        let amount = draft.unsigned().output[0].value;
        let cost = self.sweep_cost(amount, terms.fee_cap).await?;
        let arrival = cost.describe(&self.pace.within(&progress));
        ensure!(!cost.is_held(), "nothing was sent. {arrival}");
        let mut description = format!(
            "Deposit {}, with {} on top for miners. {arrival}",
            coins(amount),
            coins(draft.fee()),
        );
        if terms.fast {
            description += &format!("\n{}", self.quote_advance(amount).await.text);
        }
        let caution =
            format!("Fees are high: about {}% of this deposit won't arrive.", cost.percent());
        Ok((description, cost.is_large().then_some(caution)))
    }

    pub(super) async fn quote_deposit(
        &self,
        size: Size,
        fee_cap: FeeCap,
    ) -> anyhow::Result<Report> {
        let amount = match size {
            Size::Coins(amount) => amount,
            // The wallet's own script gives the right fee, since it is as long as a deposit's.
            Size::All => self.draft(size, &self.keys.script(), None).await?.0.value,
        };
        self.check_deposit(amount)?;
        let (cost, Report { text, mut json }) =
            (self.sweep_cost(amount, fee_cap).await?, self.quote_advance(amount).await);
        (json["fee"], json["fee_max"]) = (json!(cost.fee), json!(cost.fee_max()));
        json["minted"] = json!((!cost.is_held()).then(|| amount - cost.fee));
        Ok(Report { text: format!("{}\n{text}", cost.describe("")), json })
    }

    /// After how many confirmations fast deposits of about this size have lately become spendable.
    /// A deposit can be made while Quay is down, so this doesn't wait long for it.
    async fn fast_wait_blocks(&self, amount: Amount) -> Option<u32> {
        let keys = Vec::from_iter(SizeClass::upwards_from(amount).map(|it| keys::fast_waits(&it)));
        let read = async {
            let rows = self.bridge.quay.read_many(&keys).await.ok()?.value;
            let tip = self.bridge.quay.read(&keys::keelchain(&())).await.ok()?.value?.tip;
            FastWaits::expected_blocks(rows.into_iter().flatten(), tip.height)
        };
        tokio::time::timeout(QUOTE_TIMEOUT, read).await.ok()?
    }

    async fn quote_advance(&self, amount: Amount) -> Report {
        let settings = self.bridge.settings();
        let (fee, blocks) = (settings.advance_fee(amount, 1), settings.params.burial_blocks + 1);
        let is_too_small = fee < self.bridge.quay.network().fee;
        let fast_blocks =
            if is_too_small { Some(blocks.into()) } else { self.fast_wait_blocks(amount).await };
        let json = json!({
            "amount": amount,
            "advance_fee": fee,
            "too_small": is_too_small,
            "fast_blocks": fast_blocks,
        });
        if is_too_small {
            let text = format!(
                "A deposit of {} would earn a lender less than Quay's fee, so expect it after \
                 {blocks} confirmations. If one advances it anyway, it costs up to {} more.",
                coins(amount),
                coins(fee),
            );
            return Report { text, json };
        }
        let lately =
            fast_blocks.map(|it| format!(" Lately, those of about this size have needed {it}."));
        let text = format!(
            "A fast deposit of {} costs up to {} more. A lender then pays you after 1 confirmation \
             instead of {blocks}, or later and for less if it is large.{} If none does, it costs nothing more.",
            coins(amount),
            coins(fee),
            lately.unwrap_or_default(),
        );
        Report { text, json }
    }

    /// `opening` is that of the deposit's address. Strangers' openings can push an unpaid address out
    /// of Quay's list, so it is sent again at each block while Quay doesn't list a mined deposit.
    async fn follow_deposit(
        &mut self,
        outpoint: OutPoint,
        opening: Action,
    ) -> anyhow::Result<DepositProgress> {
        let signer = self.bridge.quay.signer(self.keys.account.clone());
        let opened_at_depth = Cell::new(0);
        let look = async |bridge: &Bridge| {
            let progress = bridge.deposit_progress(outpoint).await?;
            if let DepositProgress::Signing { .. } = progress
                && let Some(coin) = bridge.keelchain.coin(outpoint, false).await?
                && opened_at_depth.replace(coin.confirmations) != coin.confirmations
                && bridge.quay.read(&keys::deposits(&outpoint)).await?.value.is_none()
            {
                let request = signer.sign(Amount::ZERO, opening.clone());
                let _is_tried_at_the_next_block = bridge.send_opening(request).await;
            }
            Ok(progress)
        };
        let is_held = |progress: &_| matches!(progress, DepositProgress::Held { .. });
        self.follow("deposit", look, |it| !it.is_under_way() && !is_held(it)).await
    }

    pub(super) fn deposit_line(&self, outpoint: OutPoint, progress: DepositProgress) -> Report {
        let Report { text, mut json } = self.pace.report(&progress);
        json["deposit"] = json!(outpoint);
        Report { text: format!("Deposit {outpoint}: {text}"), json }
    }
}
