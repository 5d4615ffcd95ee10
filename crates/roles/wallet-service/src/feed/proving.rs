//! Turning an indexer's list of changes into entries, without trusting it.

use std::collections::HashMap;

use anyhow::{Context, anyhow, ensure};
use bitcoin::{Address, Amount, OutPoint};
use futures::{StreamExt, TryStreamExt, stream};
use indexer::history::Cause;
use quay_state::{
    AccountAddress, AccountId, Action, Expiry, Invoice, Nonce, Outcome, Request, RequestId,
    Signature,
    bridge::{Deposit, DepositStatus, Withdrawal, WithdrawalId, WithdrawalStatus},
    keys,
};
use sqlx::query_scalar;
use wallet::Bridge;

use super::{
    balances::{Tally, bring_forward_old_credit, is_old_credit, put_needed_credits_first},
    checkpoint::Checkpoint,
    counts::DuePayments,
    doubt::Doubt,
    entry::{Entry, Origin},
    listing::Listing,
};
use crate::{
    database::{Database, json, parse_all},
    history::{CALLS_AT_ONCE, Change, Changes, History, ROWS_A_READ, Subject, Transfer},
    payouts::{Journal, KeyRows, Payout, PayoutState},
};

/// Bounds the disk and the time that an indexer can take with changes that it has made up.
const UNPROVEN_MAX: usize = 2_000_000;

/// The rules from which Quay counts each account's payments.
const COUNTING_RULES: u32 = 5;

/// The blocks after one checkpoint, up to and with another.
pub(crate) struct Span<'a> {
    pub bridge: &'a Bridge,
    pub history: &'a History,
    pub account: AccountId,
    pub from: &'a Checkpoint,
    pub to: &'a Checkpoint,
    /// The account's own payouts, whose outcomes were proven as they were sent.
    pub journal: Option<&'a Journal>,
}

/// The proven rows that a list names.
struct Evidence {
    /// The account, as indexers write it.
    own_address: String,
    deposits: HashMap<OutPoint, Option<Deposit>>,
    withdrawals: HashMap<WithdrawalId, Option<Withdrawal>>,
    payouts: HashMap<RequestId, Payout>,
    /// The height and time of each accepted transfer that is not among the paid payouts.
    transfers: HashMap<RequestId, (u64, u64)>,
}

impl Span<'_> {
    /// Its entries, not yet numbered. A list must have every payment that Quay counts, and repeat
    /// nothing in `feed`. Of such lists, the one that leaves least in doubt is taken.
    pub async fn entries(&self, feed: Option<&Database>) -> anyhow::Result<Listing> {
        let (began, deleted) = (keys::rules_began(&COUNTING_RULES), keys::deleted_accounts(&()));
        let quay = &self.bridge.quay;
        let (began, deleted_until) = tokio::try_join!(quay.read(&began), quay.read(&deleted))?;
        let first_height = began.value.map_or(u64::MAX, |height| height.0);
        let due = DuePayments::between((self.from, self.to), first_height, deleted_until.value);
        let mut best: anyhow::Result<Listing> = Err(anyhow!("the network file names no indexer"));
        for url in self.history.urls() {
            let listed = self.listed_by(url, feed, due.clone()).await;
            best = match (
                best,
                listed
                    .with_context(|| format!("can't use the indexer {}", tls::without_login(url))),
            ) {
                (_, Ok(new)) if new.doubt == Doubt::default() => return Ok(new),
                (Ok(old), Ok(new)) => Ok(std::cmp::min_by_key(old, new, |it| it.doubt)),
                (Ok(old), Err(_)) => Ok(old),
                (Err(_), new) => new,
            };
        }
        best
    }

    async fn listed_by(
        &self,
        url: &str,
        feed: Option<&Database>,
        mut due: DuePayments,
    ) -> anyhow::Result<Listing> {
        let (mut lacking, own_address) = (None, self.history.address_of(self.account).to_string());
        // A feed keeps an entry for good, so it waits for a proof. `verify` reports the lack of one.
        let proofs_from = match feed.is_some() && !self.history.trusts_indexers {
            true => self.history.quay.succession().believed_from().0,
            false => u64::MAX,
        };
        let listed = async {
            // Spent nonces hint at hidden debits only where no count shows them.
            let requests = if due.covers_all { 0 } else { self.to.requests_since(self.from) };
            let mut listing = Listing::new(requests, due.first_height);
            let (mut tally, mut height, mut unproven) =
                (Tally::new(self.from, self.to), self.from.height, 0);
            while height < self.to.height {
                let Changes { mut changes, last_height, gap } =
                    self.history.changes(url, self.account, height + 1..=self.to.height).await?;
                lacking = lacking.or(gap);
                // Anywhere but first, it would give this copy of the feed numbers of its own.
                ensure!(
                    height == self.from.height || !changes.iter().any(is_old_credit),
                    "its credit from before an upgrade comes too late; raise --changes-at-once"
                );
                bring_forward_old_credit(&mut changes);
                if let Some(feed) = feed {
                    name_requests(feed, &mut changes).await?;
                }
                let entries = self.prove_all(&mut changes, &mut tally).await?;
                for (change, entry) in changes.iter().zip(&entries) {
                    let is_payment = !matches!(entry.cause, Cause::Fee | Cause::Adjustment);
                    let needs_proof =
                        is_payment && due.covers(entry) && entry.height >= proofs_from;
                    ensure!(
                        entry.proven || !needs_proof,
                        "nobody proves its payment in block {}; see --trust-indexers",
                        entry.height
                    );
                    due.add(change, entry, &own_address)?;
                }
                unproven += entries.iter().filter(|it| !it.proven).count().max(1);
                ensure!(unproven <= UNPROVEN_MAX, "it proves too little of its list");
                if let Some(feed) = feed {
                    check_new(feed, self.from.height, &changes).await?;
                }
                listing.push(entries)?;
                height = last_height;
            }
            tally.finish().and_then(|()| due.finish()).map(|()| listing)
        };
        let listed = listed.await;
        let Some(gap) = lacking else { return listed };
        // Blocks that it lacks don't matter if its list explains the balance, and the counts or
        // else the spent nonces.
        let lacks = || format!("it lacks blocks {} to {}", gap.first_height, gap.last_height);
        let mut listing = listed.with_context(lacks)?;
        let deleted_until = self.bridge.quay.read(&keys::deleted_accounts(&())).await?.value;
        let are_nonces_explained = listing.doubt.unlisted_requests == 0
            && !self.to.has_forgotten_since(self.from)
            && !self.from.may_hide_a_life(deleted_until);
        ensure!(due.covers_all || are_nonces_explained, lacks());
        listing.doubt.has_gap = true;
        Ok(listing)
    }

    async fn prove_all(
        &self,
        changes: &mut [Change],
        tally: &mut Tally<'_>,
    ) -> anyhow::Result<Vec<Entry>> {
        put_needed_credits_first(tally.balance, changes);
        let balances = tally.add(changes)?;
        let evidence = &self.gather(changes).await?;
        let mut entries = Vec::with_capacity(changes.len());
        for (change, balance) in changes.iter().zip(balances) {
            let entry = self.prove(change, balance, evidence).await;
            entries.push(
                entry.with_context(|| format!("it lists a change in block {}", change.height))?,
            );
        }
        Ok(entries)
    }

    async fn gather(&self, changes: &[Change]) -> anyhow::Result<Evidence> {
        let (mut outpoints, mut ids, mut requests) = (Vec::new(), Vec::new(), Vec::new());
        for change in changes {
            match &change.subject {
                Subject::Transfer(it) => requests.push(it.source()),
                Subject::Deposit { outpoint } => outpoints.push(*outpoint),
                Subject::Withdrawal { id, request, .. } => {
                    ids.push(*id);
                    requests.extend(*request);
                }
                Subject::Request { .. } | Subject::Adjustment { .. } => {}
            }
        }
        // The legs of one request lie together.
        requests.dedup();
        let (deposits, withdrawals) =
            tokio::try_join!(self.history.deposits(&outpoints), self.history.withdrawals(&ids))?;
        let payouts = match self.journal {
            Some(journal) => self.payouts_of(journal, changes, &requests).await?,
            None => HashMap::new(),
        };
        Ok(Evidence {
            own_address: self.history.address_of(self.account).to_string(),
            deposits: outpoints.into_iter().zip(deposits).collect(),
            withdrawals: ids.into_iter().zip(withdrawals).collect(),
            transfers: self.accepted_transfers(changes, &payouts).await?,
            payouts,
        })
    }

    /// A debit that the journal doesn't know may be one of its payouts that another copy has made.
    async fn payouts_of(
        &self,
        journal: &Journal,
        changes: &[Change],
        requests: &[RequestId],
    ) -> anyhow::Result<HashMap<RequestId, Payout>> {
        let payouts = journal.by_request(requests).await?;
        let debits = changes.iter().filter(|it| it.change < 0 && it.cause != Cause::Fee);
        if debits.filter_map(|it| it.subject.source()).all(|id| payouts.contains_key(&id)) {
            return Ok(payouts);
        }
        let rows =
            KeyRows::read(self.bridge, self.account, &journal.unsettled_keys().await?).await?;
        rows.settle(journal, self.bridge).await?;
        journal.by_request(requests).await
    }

    async fn accepted_transfers(
        &self,
        changes: &[Change],
        payouts: &HashMap<RequestId, Payout>,
    ) -> anyhow::Result<HashMap<RequestId, (u64, u64)>> {
        let mut by_block = HashMap::<_, Vec<_>>::new();
        for change in changes {
            if let Subject::Transfer(it) = &change.subject
                && !is_paid_at(payouts.get(&it.request), change.height)
            {
                by_block.entry(change.height).or_default().push(it.request);
            }
        }
        let prove = |(height, mut ids): (u64, Vec<RequestId>)| async move {
            let Some((header, outcomes)) = self.history.listed_block_of(ids[0], height).await?
            else {
                return anyhow::Ok(Vec::new());
            };
            ids.retain(|id| outcomes.get(id).is_some_and(Outcome::is_accepted));
            Ok(ids.into_iter().map(|id| (id, (header.height.0, header.time_ms))).collect())
        };
        let blocks = stream::iter(by_block).map(prove).buffer_unordered(CALLS_AT_ONCE);
        let mut accepted = HashMap::from_iter(blocks.try_concat().await?);
        self.add_invoices_payments(changes, &mut accepted).await?;
        Ok(accepted)
    }

    /// Quay keeps which request paid an invoice for two years, which can outlast the proof of its block.
    async fn add_invoices_payments(
        &self,
        changes: &[Change],
        accepted: &mut HashMap<RequestId, (u64, u64)>,
    ) -> anyhow::Result<()> {
        let rows = Vec::from_iter(changes.iter().filter_map(|change| match &change.subject {
            Subject::Transfer(transfer)
                if change.change > 0 && !accepted.contains_key(&transfer.request) =>
            {
                Some(Invoice::in_memo(&transfer.memo)?.ok()?.row())
            }
            _ => None,
        }));
        for rows in rows.chunks(ROWS_A_READ) {
            let rows = self.bridge.quay.read_many(rows).await?.value.into_iter();
            let payments = rows.filter_map(|row| row?.payment);
            accepted.extend(payments.map(|paid| (paid.request, (paid.height.0, paid.time_ms))));
        }
        Ok(())
    }

    async fn prove(
        &self,
        listed: &Change,
        balance: u64,
        evidence: &Evidence,
    ) -> anyhow::Result<Entry> {
        let Change { height, time_ms, change, cause, .. } = *listed;
        let (id, request) = listed.subject.names();
        let (leg, source, address, memo, reference, payout, invoice, origin) = <_>::default();
        let (number, fee, proven) = (0, 0, false);
        let mut entry = Entry {
            number,
            height,
            time_ms,
            cause,
            change,
            balance,
            fee,
            id,
            request,
            leg,
            source,
            address,
            memo,
            reference,
            payout,
            invoice,
            proven,
            origin,
        };
        let payout = listed.subject.source().and_then(|id| evidence.payouts.get(&id));
        match (&listed.subject, cause) {
            (Subject::Transfer(it), Cause::Transfer) => {
                self.prove_transfer(&mut entry, it, evidence)?;
            }
            (Subject::Deposit { outpoint }, Cause::Mint | Cause::Advance) => {
                if let Some(row) = &evidence.deposits[outpoint] {
                    self.prove_deposit(&mut entry, row).await?;
                }
            }
            (Subject::Withdrawal { id, request_fee, .. }, Cause::Withdrawal | Cause::Reclaim) => {
                if let Some(row) = &evidence.withdrawals[id] {
                    self.prove_withdrawal(&mut entry, row, request_fee.unwrap_or(0).into())?;
                }
                let parts = payout.map_or(&[][..], |it| &it.parts);
                let is_own = parts.is_empty() || parts.iter().any(|it| it.withdrawal == id.0);
                ensure!(is_own, "its request made another withdrawal");
            }
            (Subject::Request { .. }, Cause::Fee) if change < 0 => {
                return Ok(Entry { fee: -change, ..entry });
            }
            (Subject::Adjustment { .. }, Cause::Adjustment) if change != 0 => return Ok(entry),
            _ => anyhow::bail!("its cause doesn't fit its kind"),
        }
        // Proofs from before the feed began may be gone for good, as are those of retired sequencers.
        // So may a transfer's, which the archive doesn't have.
        let believed_from = self.history.quay.succession().believed_from().0;
        let may_be_gone = cause == Cause::Transfer || self.from.height < believed_from.max(1);
        ensure!(entry.proven || may_be_gone, "nobody proves it");
        let Some(Payout { key, order, .. }) = payout else { return Ok(entry) };
        if let Subject::Transfer(transfer) = &listed.subject
            && let Some((role, _)) = transfer.leg()
        {
            (entry.payout, entry.reference) =
                (Some(key.clone()), order.reference_of(role).cloned());
        } else if entry.address.as_ref() == Some(&order.to) {
            (entry.payout, entry.reference) = (Some(key.clone()), order.reference.clone());
        }
        Ok(entry)
    }

    fn prove_transfer(
        &self,
        entry: &mut Entry,
        transfer: &Transfer,
        evidence: &Evidence,
    ) -> anyhow::Result<()> {
        let Transfer { ref from, ref to, amount, fee, ref memo, .. } = *transfer;
        let id_of = |text: &str| match text == evidence.own_address {
            true => Ok(self.account),
            false => text.parse().map(AccountAddress::id),
        };
        let (from, to, amount) = (id_of(from)?, id_of(to)?, Amount::from_sat(amount));
        let action = Action::Transfer { to, amount, memo: memo.clone() };
        let request = Request {
            account: from,
            nonce: Nonce(transfer.nonce),
            expiry_s: Expiry(transfer.expiry_s),
            fee: Amount::from_sat(fee),
            action: transfer.key.into_iter().fold(action, Action::under),
            signature: Signature([0; 64]).into(),
        };
        // One from before requests had an expiry was named in another way.
        if transfer.expiry_s == 0 {
            return Ok(());
        }
        ensure!(request.id() == transfer.request, "that transfer is not what its request says");
        entry.proven = is_paid_at(evidence.payouts.get(&transfer.request), entry.height);
        if let Some(made) = evidence.transfers.get(&transfer.request) {
            entry.proven = true;
            ensure!(
                *made == (entry.height, entry.time_ms),
                "that transfer was made at another time"
            );
        }
        let (is_out, is_in) = (from == self.account, to == self.account);
        entry.fee = if is_out { units(request.fee) } else { 0 };
        let moved = units(amount) * (i64::from(is_in) - i64::from(is_out));
        ensure!((is_in || is_out) && entry.change == moved - entry.fee, OTHER_AMOUNT);
        let other = self.history.address_of(if is_out { to } else { from });
        entry.address = Some(other.to_string());
        entry.memo = Some(memo.clone()).filter(|it| !it.is_empty());
        (entry.leg, entry.source) = transfer.leg().map(|(role, id)| (role.into(), id)).unzip();
        Ok(())
    }

    async fn prove_deposit(&self, entry: &mut Entry, row: &Deposit) -> anyhow::Result<()> {
        let is_own = row.account() == self.account;
        let is_shown = match (entry.cause, row.status, row.advance) {
            (Cause::Mint, DepositStatus::Minted { amount, .. }, advance) => {
                advance.map_or(is_own, |it| it.lender == self.account)
                    && entry.change == units(amount)
            }
            // The row's figure can rise at the mint, and an adjustment has the difference.
            (Cause::Advance, _, Some(advance)) => {
                // A change of nothing is that of an account which lent to itself.
                let is_party = (entry.change < 0 || is_own)
                    && (entry.change > 0 || advance.lender == self.account);
                is_party && entry.change.unsigned_abs() <= advance.paid.to_sat()
            }
            _ => false,
        };
        ensure!(is_shown, OTHER_AMOUNT);
        let address = self.bridge.address(row.roster, row.terms).await?.address();
        (entry.address, entry.proven) = (Some(address.to_string()), true);
        if entry.change > 0 && is_own {
            let height = row.advance.map(|advance| advance.at).or(row.mined).map_or(0, |at| at.0);
            entry.origin = Some(Origin { terms: row.terms, height });
            entry.fee = units(row.value) - entry.change;
        }
        Ok(())
    }

    fn prove_withdrawal(
        &self,
        entry: &mut Entry,
        row: &Withdrawal,
        request_fee: i64,
    ) -> anyhow::Result<()> {
        let (escrow, fee) = (units(row.amount + row.fee), units(row.fee));
        let is_back = matches!(row.status, WithdrawalStatus::Reclaimed(_));
        entry.fee = match entry.cause {
            Cause::Withdrawal if entry.change == -escrow - request_fee => fee + request_fee,
            Cause::Reclaim if is_back && entry.change == escrow => -fee,
            // It was made and cancelled in one block.
            Cause::Reclaim if is_back && entry.change == -request_fee => request_fee,
            _ => anyhow::bail!(OTHER_AMOUNT),
        };
        ensure!(row.account == self.account, "that withdrawal is another account's");
        let address = Address::from_script(&row.script, keel_client::NETWORK)?;
        (entry.address, entry.proven) = (Some(address.to_string()), true);
        Ok(())
    }
}

/// An indexer that lacks the block in which a withdrawal was made can't name its request when it comes
/// back. The feed has that block's entry, and a payout is found by its request.
async fn name_requests(feed: &Database, changes: &mut [Change]) -> anyhow::Result<()> {
    let select = "SELECT body FROM entries WHERE cause = 'withdrawal' AND id = ?";
    for change in changes.iter_mut().filter(|it| it.cause == Cause::Reclaim) {
        if let Subject::Withdrawal { id, request: request @ None, .. } = &mut change.subject {
            let made = query_scalar(select).bind(id.0.to_string()).fetch_all(&feed.readers).await?;
            *request = parse_all::<Entry>(made)?.pop().and_then(|it| it.request);
        }
    }
    Ok(())
}

/// Fails if the feed had any of these by `height`. A true proof can be shown twice.
async fn check_new(feed: &Database, height: u64, changes: &[Change]) -> anyhow::Result<()> {
    let select = "SELECT entries.id FROM json_each(?) AS listed \
            CROSS JOIN entries ON cause = listed.value ->> 0 AND entries.id = listed.value ->> 1 \
        WHERE body ->> 'height' <= ?";
    let names = json(&Vec::from_iter(changes.iter().flat_map(Change::payments)));
    let known: Option<String> = query_scalar(select)
        .bind(names)
        .bind(height.cast_signed())
        .fetch_optional(&feed.readers)
        .await?;
    known.map_or(Ok(()), |id| Err(anyhow::anyhow!("it lists {id} a second time")))
}

const OTHER_AMOUNT: &str = "Quay proves another amount";

fn is_paid_at(payout: Option<&Payout>, height: u64) -> bool {
    payout.is_some_and(|it| it.state == PayoutState::Paid && it.height == Some(height))
}

fn units(amount: Amount) -> i64 {
    amount.to_sat().cast_signed()
}
