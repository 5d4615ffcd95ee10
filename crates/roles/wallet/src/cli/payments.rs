//! Making a payment once, however often its command is interrupted and run again.
//!
//! A payment stays in the wallet's file from before it is sent until its result has been printed.
//! A command that finds its own payment there finishes that one, and makes no other. If it can't tell
//! that finishing it is what the user means, it fails until it is given `--again`, once more
//! often than the command that made the payment had it. A payment that is passed over stays in the
//! file, since its own command may still be running, or be run again. [`super::ending`] guards against
//! a retry after the result.

use std::time::SystemTime;

use anyhow::{Context, bail, ensure};
use bitcoin::{
    Amount,
    hashes::{Hash, sha256},
};
use quay_state::{Action, Fate, PaymentKey, Rejection, Request, RequestId, transfer_fee};
use serde_json::json;

use super::{
    Report, Session, Size, coins,
    memos::memo_for,
    named::Named,
    record::{Made, Payment, Record},
    running::Running,
};
use crate::{Error, QuayPayee};

const RESUMED: &str = "An earlier run of this command made this payment and was interrupted, so no \
                       other is made. To pay another time, add one more --again.";
const LANDED: &str = "An earlier run of this command was told that this payment was rejected. It has \
                      landed after all, so no other is made.";

const IS_NAMED: &str = "That --id has been used for this payment, so nothing is sent. This is what it \
                        printed then; `ferry wallet status` shows the present.";

const NOT_FINAL: &str = "A dishonest node could still land this payment in the two minutes until it \
                         expires. This wallet's next payment takes its place, so only one can land.";

const IN_DOUBT: &str = "nothing was sent, because an earlier request for this payment may have landed \
                        after all; look at `ferry wallet balance` and `status`, and add one more --again to pay";
const HAS_LANDED: &str = "nothing was sent, because the last request, which had no proven outcome, may have \
                          landed after all; look at `ferry wallet balance` and `status` before you try again";
pub(super) const IS_RUNNING: &str = "nothing was sent, because a command that is still running has made the same \
                          payment; wait for it to end, or add one more --again to make another";
const LONG_AGO: &str = "nothing was sent, because a run of this command made the same payment over a \
                        day ago and was interrupted; `ferry wallet status` and `balance` show what \
                        came of it, and one more --again makes another";
const HAD_NO_ID: &str = "nothing was sent, because a command with no --id made the same payment and was \
                         interrupted; run that one again to finish it, or add one more --again to make another";
const NO_ID_ON_KEELCHAIN: &str = "nothing was sent: `pay` and `deposit` take no --id, since Keelchain \
                                  can't keep a name from being paid twice. To pay an address once, use \
                                  `withdraw --id`. If another copy of this wallet used that --id with an \
                                  earlier release, check with its payee before you pay anew";
/// After this long, an equal command is as likely to mean a new payment as the old one.
const RESUMED_WITHIN_MS: u64 = 24 * 60 * 60 * 1000;

/// Far more than any number is written with.
const LEADING_ZEROS_MAX: usize = 200;

pub(super) fn now_ms() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().map_or(0, |it| it.as_millis() as u64)
}

impl Session {
    pub(super) async fn send(
        &mut self,
        payee: QuayPayee,
        size: Size,
        memo: String,
    ) -> anyhow::Result<Report> {
        let (to, memo) = (payee.account(), memo_for(payee, memo)?);
        let network = self.bridge.quay.network();
        let (key, plain_fee) = (to.on(network)?, transfer_fee(network.fee, &memo));
        let fee = plain_fee + self.fee_of_id();
        let action = |amount| Action::Transfer { to: key, amount, memo: memo.clone() };
        let accepted = self.accepted_under_id(size, &action(Amount::ZERO)).await?;
        let size = accepted.map_or(size, |it| Size::Coins(it.amount));
        let payment = |amount| Payment::Send { to: key, amount, memo: memo.clone() };
        let amount = match self.size_to_finish(size, payment) {
            Size::Coins(amount) => amount,
            Size::All => self.all_on_quay(fee).await?,
        };
        ensure!(amount > Amount::ZERO, "the amount must be more than nothing");
        let made = match accepted {
            None if let Some(id) = self.paid_under_memo(&payment(amount)).await? => {
                Some(Made::OnQuay(id, None))
            }
            _ => self.made_before(payment(amount), accepted)?,
        };
        let id = match made {
            Some(Made::OnQuay(id, _)) => id,
            _ => {
                self.confirm_new(&format!(
                    "Send {} to {to}, for a fee of {}.",
                    coins(amount),
                    coins(fee)
                ))?;
                self.pay_under_id(self.signer.sign(plain_fee, action(amount))).await?.0
            }
        };
        Ok(Report {
            text: format!("Sent {} to {to}, for a fee of {}.", coins(amount), coins(fee)),
            json: json!({ "request": id, "to": to, "amount": amount, "fee": fee }),
        })
    }

    /// What `all` comes to. It fails if that is nothing.
    pub(super) async fn all_on_quay(&self, fee: Amount) -> anyhow::Result<Amount> {
        let (balance, spendable) = self.holdings_on_quay(fee).await?;
        ensure!(
            spendable > Amount::ZERO,
            "the wallet has {} on Quay, too little for the fee",
            coins(balance)
        );
        Ok(spendable)
    }

    /// The account's balance, and that less a request's `fee` and what a hot key must leave.
    pub(super) async fn holdings_on_quay(&self, fee: Amount) -> anyhow::Result<(Amount, Amount)> {
        let balance = self.bridge.quay.account(&self.signer.id()).await?.value.balance;
        let policy = self.bridge.policy(self.signer.id()).await?;
        let kept = match policy.hot_key.as_ref().map(|it| it.key)
            == Some(self.keys.account.public_key())
        {
            true => policy.rotation_fee(self.bridge.quay.network().fee),
            false => Amount::ZERO,
        };
        Ok((balance, balance.checked_sub(fee + kept).unwrap_or_default()))
    }

    /// `size`, unless that is `all` and an interrupted run has put a number to it. `payment` is what
    /// this command would pay, given an amount.
    pub(super) fn size_to_finish(
        &mut self,
        size: Size,
        payment: impl Fn(Amount) -> Payment,
    ) -> Size {
        self.asked.is_all = size == Size::All;
        let asked = self.asked;
        let is_own = |it: &&Record| {
            asked.is_all
                && it.asked.is_all
                && !asked.passes_over(it.asked)
                && it.payment == payment(it.payment.amount())
        };
        let own = self.memory().unreported.iter().filter(is_own).min_by_key(|it| it.asked.again);
        own.map_or(size, |it| Size::Coins(it.payment.amount()))
    }

    /// Notes that this command is for `payment`, and returns how an earlier run made it, if one did.
    pub(super) fn resume(&mut self, payment: Payment) -> anyhow::Result<Option<Made>> {
        self.payment = Some(payment.clone());
        let (asked, path) = (self.asked, self.path.clone());
        let records = &mut self.memory().unreported;
        let is_passed_over = |it: &mut Record| {
            // A record is all that keeps its `--id` from paying again.
            let may_go = it.asked.id.is_none() || it.asked.id == asked.id && it.made.is_none();
            it.is_given_up
                && may_go
                && it.is_for(Some(&payment), asked)
                && asked.again > it.asked.again
        };
        for record in Vec::from_iter(records.extract_if(.., is_passed_over)) {
            self.keep_until_buried(record);
        }
        let records = &mut self.memory().unreported;
        let own =
            records.iter_mut().filter(|it| it.payment == payment && !asked.passes_over(it.asked));
        let Some(record) = own.min_by_key(|it| it.asked.again) else { return Ok(None) };
        let (made, began_ms) = (record.made.clone(), record.began_ms);
        ensure!(!Running::is_marked(&path, began_ms), IS_RUNNING);
        ensure!(asked.id.is_none() || record.asked.id.is_some(), HAD_NO_ID);
        let is_named = asked.id.is_some() && asked.id == record.asked.id;
        if made.is_none() || !is_named && now_ms().saturating_sub(began_ms) >= RESUMED_WITHIN_MS {
            record.is_given_up = true;
            self.save()?;
            bail!(if made.is_none() { IN_DOUBT } else { LONG_AGO });
        }
        record.is_settled = false;
        eprintln!("{RESUMED}");
        (self.began_ms, self.is_resumed) = (Some(began_ms), true);
        Ok(made)
    }

    /// Ends this command's payment. Call it once the user has been told the result.
    pub(super) fn finish(&mut self, result: Report) -> anyhow::Result<()> {
        let Some(record) = self.take_record() else { return Ok(()) };
        let txid = match &record.made {
            Some(Made::OnKeelchain(versions)) => Some(versions.id()),
            _ => None,
        };
        for id in [self.asked.id, record.asked.id].into_iter().flatten() {
            let all = &mut self.memory().named;
            if let Some(named) = all.get(id)? {
                all.set(id, &Named { result: Some(result.clone()), txid, ..named });
            }
        }
        self.keep_until_buried(record);
        self.save()
    }

    /// A payment on Keelchain can be mined or undone long after its command is over.
    pub(super) fn keep_until_buried(&mut self, record: Record) {
        if let Some(Made::OnKeelchain(versions)) = record.made {
            self.memory().unburied.push(versions);
        }
    }

    /// Gives this command its `--id`. For a payment that is not on Quay, the id can only finish or
    /// report what an earlier release began in this wallet's file.
    pub(super) fn name_payment(
        &mut self,
        id: &str,
        order: String,
        is_on_quay: bool,
    ) -> anyhow::Result<()> {
        // Spellings of one key are one id, but files of b1c5baa3 have ids as they were typed.
        let (canonical, hash_of) =
            (PaymentKey::canonical(id), |id: &str| sha256::Hash::hash(id.as_bytes()));
        let is_number = canonical.bytes().all(|byte| byte.is_ascii_digit());
        let padded = (1..=LEADING_ZEROS_MAX)
            .filter(|_| is_number)
            .map(|count| "0".repeat(count) + canonical);
        let mut spellings =
            [id, canonical].map(hash_of).into_iter().chain(padded.map(|id| hash_of(&id)));
        let kept = spellings.find(|hash| self.memories().any(|memory| memory.named.has(*hash)));
        let hash = *self.asked.id.insert(kept.unwrap_or(hash_of(canonical)));
        self.key = is_on_quay.then(|| PaymentKey::named(self.signer.id(), id));
        ensure!(
            self.memory().named.has(hash) || self.memories().all(|it| !it.named.has(hash)),
            "nothing was sent: this wallet has used that --id on another network, such as one that \
             this one replaces. If the payment doesn't count here, give it another --id"
        );
        self.order = Some(order);
        self.tie_id()
    }

    /// Ties this command's `--id` to its order, for good once anything is signed for it. Until then
    /// another command may tie it to another, so call this each time that the file is taken again.
    pub(super) fn tie_id(&mut self) -> anyhow::Result<()> {
        let Some((hash, order)) = self.asked.id.zip(self.order.clone()) else { return Ok(()) };
        let (is_on_quay, memory) = (self.key.is_some(), self.memory());
        // A rejected request ties nothing. Should it land after all, Quay has its key.
        let pending = memory.pending.as_ref().map(|it| memory.asked_for(it));
        let mut begun = memory.unreported.iter().map(|it| it.asked).chain(pending);
        let is_begun = begun.any(|it| it.id == Some(hash));
        let all = &mut memory.named;
        match all.get(hash)?.filter(|it| is_begun || it.result.is_some()) {
            Some(Named { order: first, .. }) => ensure!(
                first == order,
                "nothing was sent: that --id belongs to another payment, `{first}`"
            ),
            None if is_on_quay => all.set(hash, &Named { order, ..<_>::default() }),
            None => bail!(NO_ID_ON_KEELCHAIN),
        }
        self.save()
    }

    /// What an earlier run with this command's `--id` printed. It fails if its ledger has since lost
    /// that payment, or its withdrawal has come back.
    pub(super) async fn earlier_result(&mut self) -> anyhow::Result<Option<Report>> {
        let Some(id) = self.asked.id else { return Ok(None) };
        let named = self.memory().named.get(id)?;
        let Some(Named { result: Some(result), txid, is_keyed_on_quay, mut failure, .. }) = named
        else {
            return Ok(None);
        };
        if let (None, Some(txid)) = (&failure, txid) {
            failure = self.why_unmade(txid).await.context("can't check that --id's payment")?;
        }
        if let Some(failure) = failure {
            bail!("nothing was sent, and Keelchain doesn't show that --id as paid. {failure}");
        }
        if is_keyed_on_quay {
            self.check_key_is_kept().await?;
        }
        let withdrawals = result.json["withdrawals"].as_array().into_iter().flatten();
        let open = withdrawals.filter(|it| it["state"] != "paid");
        let open = Vec::from_iter(open.filter_map(|it| it["withdrawal"].as_u64()));
        if !open.is_empty() {
            self.bridge.quay.refresh().await.context("can't check that --id's payment")?;
            self.check_not_returned(open).await?;
        }
        eprintln!("{IS_NAMED}");
        self.is_resumed = true;
        Ok(Some(result))
    }

    /// Removes this command's payment from those that a command can finish.
    pub(super) fn take_record(&mut self) -> Option<Record> {
        let began_ms = self.began_ms.take()?;
        self.memory().unreported.extract_if(.., |it| it.began_ms == began_ms).last()
    }

    /// Returns the id of the request that landed, and the number of what it made.
    pub(super) async fn pay_on_quay(
        &mut self,
        request: Request,
    ) -> anyhow::Result<(RequestId, Option<u64>)> {
        let request = self.in_place_of_rejected(request).await?;
        let asked = (request.id(), self.asked);
        self.memory().asked.push(asked);
        let made = (request.id(), self.carry_out(request).await?);
        self.began_ms = Some(self.memory().sent_ms);
        Ok(made)
    }

    /// Saves the request before sending it, so that a later run sends the same one again.
    pub(super) async fn carry_out(&mut self, request: Request) -> anyhow::Result<Option<u64>> {
        let memory = self.memory();
        if memory.pending.replace(request.clone()).as_ref() != Some(&request) {
            memory.sent_ms = now_ms();
        }
        self.save()?;
        let outcome = self.bridge.carry_out(request.clone()).await;
        if let Err(Error::Quay(error @ quay_client::Error::Unavailable(_))) = outcome {
            return Err(error).context(
                "the request may still land; run the same command again, which won't pay twice",
            );
        }
        let memory = self.memory();
        memory.pending = None;
        if let Some(payment) = Payment::of(&request.action) {
            let has_landed = !matches!(outcome, Err(Error::Quay(_)));
            let has_expired = matches!(outcome, Err(Error::Quay(quay_client::Error::Expired(_))));
            memory.rejections.retain(|it| !has_landed && *it != request);
            memory.rejections.extend((!has_landed && !has_expired).then(|| request.clone()));
            let made = outcome.as_ref().map(|number| Made::OnQuay(request.id(), *number));
            let (began_ms, asked) = (memory.sent_ms, memory.asked_for(&request));
            if outcome.is_ok() && request.action.key().is_some() {
                memory.named.note_keyed(asked.id);
            }
            let record = |made| Record::new(payment, Some(made), began_ms, asked);
            memory.unreported.extend(made.ok().map(record));
            memory.asked.retain(|(id, _)| memory.rejections.iter().any(|it| it.id() == *id));
        }
        self.save()?;
        use quay_client::Error::{Held, Rejected};
        if let Err(Error::Quay(Rejected(why) | Held(why))) = &outcome {
            if why.can_pass() && Payment::of(&request.action).is_some() {
                eprintln!("{NOT_FINAL}");
            }
            if *why == Rejection::Unauthorized {
                eprintln!(
                    "`ferry wallet policy show` names the keys, and --unsigned asks the owners."
                );
            }
        }
        Ok(outcome?)
    }

    /// Gives a payment the nonce of the last one, if that was rejected and hasn't expired. Nodes
    /// that lied could otherwise land both it and the user's second try. If this very
    /// payment has landed after all, its request is returned, which gives its outcome again.
    async fn in_place_of_rejected(&mut self, request: Request) -> anyhow::Result<Request> {
        let (mut rejections, mut is_open) = (Vec::new(), true);
        for earlier in self.memory().rejections.clone() {
            let fate = self.bridge.quay.fate(&earlier).await?.value;
            if fate != Fate::NeverExecuted {
                is_open &= fate == Fate::Open;
                rejections.push(earlier);
            }
        }
        self.memory().rejections.clone_from(&rejections);
        let Some(last) = rejections.last() else { return Ok(request) };
        if is_open {
            // The account must remember the nonce for as long as any of them could land.
            let slot = (last.nonce, last.expiry_s.max(request.expiry_s));
            let network = self.bridge.quay.network().id;
            return Ok(self.keys.account.sign_until(network, slot, request.fee, request.action));
        }
        let (began_ms, asked) = (self.memory().sent_ms, self.asked);
        let may_resume = now_ms().saturating_sub(began_ms) < RESUMED_WITHIN_MS;
        for earlier in rejections.iter().filter(|_| may_resume) {
            if Payment::of(&earlier.action) == self.payment
                && !asked.passes_over(self.memory().asked_for(earlier))
                && (asked.id.is_none() || self.memory().asked_for(earlier).id.is_some())
                && self.bridge.quay.outcome(earlier.id()).await?.is_some()
            {
                eprintln!("{LANDED}");
                self.is_resumed = true;
                return Ok(earlier.clone());
            }
        }
        for earlier in &rejections {
            let asked = self.memory().asked_for(earlier);
            let record = |payment| Record::new(payment, None, began_ms, asked);
            self.memory().unreported.extend(Payment::of(&earlier.action).map(record));
        }
        self.memory().rejections.clear();
        let (payment, mut is_in_doubt) = (self.payment.clone(), false);
        for record in &mut self.memory().unreported {
            if record.is_for(payment.as_ref(), asked) && !asked.passes_over(record.asked) {
                (record.is_given_up, is_in_doubt) = (record.made.is_none(), true);
            }
        }
        self.save()?;
        ensure!(asked.again > 0 && !is_in_doubt, HAS_LANDED);
        Ok(request)
    }
}
