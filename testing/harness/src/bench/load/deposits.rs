//! Depositors: they pay, send again until the payment is mined, and wait for a mint or a refund.

use std::sync::Arc;

use audit::record::{self, Entry};
use bitcoin::{Amount, FeeRate, OutPoint, Transaction, TxOut, Txid};
use params::KeelHeight;
use quay_state::bridge::{DepositStatus, RosterVersion};
use quay_state::{AccountId, Action, keys};
use tx_graph::{Coin, Context, DepositTerms};
use wallet::DepositAddress;

use super::Users;
use super::records::{Intent, Open, Refunds, UserView};
use crate::bench::clock::now_ms;
use crate::bridge::Wallets;

/// Once the load has ended, a payment that has been outbid for this long is sent at the going
/// rate. Otherwise fees that never come down would keep it unfinished through no fault of the bridge.
const STUCK_BLOCKS: u32 = 12;
/// A Refund is under this size, so at a rate of the deposit's value over this, it leaves half.
const REFUND_VBYTES_TWICE: u64 = 400;
const SENDS_A_CALL: usize = 1_000;
const MINT_CHECKS_A_BLOCK: u32 = 4;

/// What a deposit pays, and from which coin.
#[derive(Clone, Copy)]
pub(super) struct Payment {
    pub funding: Coin,
    pub amount: Amount,
    /// Whether its owner asks for an advance.
    pub fast: bool,
    /// Whether it pays an address of the founders' roster, in place of the newest.
    pub is_old: bool,
}

/// What depositors do about one block.
#[derive(Default)]
struct DepositorTasks {
    send: Vec<Transaction>,
    open: Vec<(Intent, usize, Action)>,
    swept: Vec<(OutPoint, usize, KeelHeight)>,
}

/// The rate for a Refund that has been due this long. A Sweep that is stuck may be in its way.
fn outbidding(going: FeeRate, late_blocks: u32) -> FeeRate {
    going.checked_mul(2_u64.saturating_pow(late_blocks / STUCK_BLOCKS)).unwrap_or(going)
}

/// A wallet has a second address for the deposits that it is in a hurry for.
fn terms(account: AccountId, rank: usize, fast: bool) -> DepositTerms {
    let refund_key = Wallets::refund_key(rank).x_only_public_key().0;
    DepositTerms { fast, ..DepositTerms::new(account.0, refund_key) }
}

/// Gives the scripts of a wallet's two deposit addresses, under the genesis' roster.
pub(in crate::bench) fn deposit_scripts(
    bridge: &crate::bridge::Bridge,
) -> impl Fn(usize) -> [bitcoin::ScriptBuf; 2] {
    let ((roster, version), accounts) = (bridge.first_roster(), &bridge.wallets.accounts);
    move |rank| {
        [false, true].map(|fast| {
            DepositAddress::new(roster, context(&version), terms(accounts[rank], rank, fast)).script
        })
    }
}

impl Users {
    /// Pays a wallet's address, and opens it meanwhile unless `open_at_depth` puts that off.
    pub(super) async fn deposit(
        &self,
        intent: Intent,
        rank: usize,
        Payment { funding, amount, fast, is_old }: Payment,
        open_at_depth: Option<u32>,
    ) {
        let ((roster, roster_version), sent) = {
            let user_view = self.user_view.read();
            let roster = if is_old { &user_view.founders } else { &user_view.roster };
            (roster.clone(), (user_view.tip(), user_view.fee_rate))
        };

        let terms = terms(self.account(rank), rank, fast);
        let address = DepositAddress::new(roster, context(&roster_version), terms);
        let mut open = Open {
            intent,
            rank,
            funding,
            amount,
            address,
            roster_version,
            open_at_depth,
            payments: Vec::new(),
            spend: None,
            sent,
            refund: None,
            is_timed: !intent.hostile,
        };
        self.sign_payment(&mut open, sent);
        let payment = open.spend.clone();
        let opening = open.address.opening();
        let is_open = self.book_deposit(open);
        let opening = async {
            if !is_open && open_at_depth.is_none() {
                self.open_address(intent, rank, opening).await;
            }
        };
        tokio::join!(self.send(Vec::from_iter(payment)), opening);
    }

    /// Says whether Quay is sure to know its address: it forgets one that many others were used after.
    fn book_deposit(&self, open: Open) -> bool {
        let address = (open.address.roster, open.rank, open.address.terms.fast);
        let mut book = self.deposits.lock();
        book.open.insert(open.funding.outpoint, open);
        book.made += 1;
        let (made, remembered) = (book.made, self.settings().addresses_max / 4);
        book.last_uses.insert(address, made).is_some_and(|last| made - last < remembered)
    }

    /// Turns a depositor against its own payment, if this coin funds one. The transaction that
    /// comes back returns the coin to its owner, at a fee that replaces the payment.
    pub fn double_spend(&self, funding: OutPoint) -> Option<Transaction> {
        let mut book = self.deposits.lock();
        let open = book.open.get_mut(&funding)?;
        let rate = 2 * open.sent.1.to_sat_per_vb_ceil() + 2;
        open.spend = Some(self.purse.pay(&[(open.funding.value, funding)], Vec::new(), rate)?);
        open.spend.clone()
    }

    /// Makes the sender of a Refund that can never be mined again sign another.
    pub fn replace_refund(&self, refund: Txid) {
        for refunds in self.deposits.lock().open.values_mut().filter_map(|it| it.refund.as_mut()) {
            if refunds.txids.contains(&refund) {
                refunds.newest = None;
            }
        }
    }

    pub(super) async fn follow_deposits(self: Arc<Self>) {
        let mut changes = self.user_view.read().changes.subscribe();
        while changes.changed().await.is_ok() {
            let mut tasks = DepositorTasks::default();
            {
                let (user_view, mut book) = (self.user_view.read(), self.deposits.lock());
                book.open.retain(|_, open| self.review(open, &user_view, &mut tasks));
            }
            for (intent, rank, opening) in tasks.open {
                let users = self.clone();
                self.errands.spawn(async move { users.open_address(intent, rank, opening).await });
            }
            self.errands.spawn(self.clone().await_mints(tasks.swept));
            self.send(tasks.send).await;
        }
    }

    /// A refusal needs no handling: whatever isn't mined is sent again after the next block.
    pub(super) async fn send(&self, transactions: Vec<Transaction>) {
        for transactions in transactions.chunks(SENDS_A_CALL) {
            self.stop.run_until_cancelled(self.client.keelchain.send_all(transactions)).await;
        }
    }

    /// Works out what a deposit needs now, and says whether it is still open.
    fn review(&self, open: &mut Open, user_view: &UserView, tasks: &mut DepositorTasks) -> bool {
        let Some(payment) = user_view.view.spender(&open.funding.outpoint) else {
            self.resend(open, user_view, tasks);
            return true;
        };
        if !open.payments.contains(&payment.txid) {
            return !user_view.is_buried(payment.height);
        }
        let (outpoint, depth) =
            (deposit_outpoint(payment.txid), payment.height.depth_at(user_view.tip()));
        if let Some(spend) = user_view.view.spender(&outpoint) {
            let is_refund = open.refund.as_ref().is_some_and(|it| it.txids.contains(&spend.txid));
            if user_view.is_buried(spend.height) && !is_refund {
                tasks.swept.push((outpoint, open.rank, spend.height));
            }
            return !user_view.is_buried(spend.height);
        }
        let least_wait = depth + u32::from(self.settings().params.burial_blocks);
        open.is_timed = open.is_timed && !self.lateness.minting.note(least_wait.into());
        if open.open_at_depth.take_if(|least| *least <= depth).is_some() {
            let intent = Intent { due_ms: now_ms(), ..open.intent };
            tasks.open.push((intent, open.rank, open.address.opening()));
        }
        if let Some(late_blocks) = depth.checked_sub(self.settings().params.refund_blocks.into()) {
            tasks.send.extend(self.refund(
                open,
                outpoint,
                outbidding(user_view.fee_rate, late_blocks),
            ));
        }
        true
    }

    fn resend(&self, open: &mut Open, user_view: &UserView, tasks: &mut DepositorTasks) {
        let (height, rate) = open.sent;
        let least_wait = user_view.tip().since(height) + 1;
        open.is_timed = open.is_timed && !self.lateness.mining.note(least_wait.into());
        let is_payment = open.spend.as_ref().is_none_or(|spend| spend.output.len() > 1);
        let is_stuck = user_view.tip().since(height) >= STUCK_BLOCKS && user_view.fee_rate > rate;
        if is_payment && is_stuck && self.clock.now() > self.scenario.blocks.into() {
            self.sign_payment(open, (user_view.tip(), user_view.fee_rate));
        }
        tasks.send.extend(open.spend.clone());
    }

    /// Pays the rate in `sent`, or as much of it as the coin allows.
    fn sign_payment(&self, open: &mut Open, sent: (KeelHeight, FeeRate)) {
        let Open { intent: Intent { due_ms, hostile }, funding, amount, .. } = *open;
        let output = TxOut { value: amount, script_pubkey: open.address.script.clone() };
        let mut rates = std::iter::successors(Some(sent.1.to_sat_per_vb_ceil()), |it| Some(it / 2));
        let coins = [(funding.value, funding.outpoint)];
        let payment = rates.find_map(|rate| self.purse.pay(&coins, vec![output.clone()], rate));
        let payment = payment.expect("a funding coin holds more than its deposit");
        let coin = Coin { outpoint: deposit_outpoint(payment.compute_txid()), value: amount };
        let (funding, DepositAddress { roster, terms, .. }) = (funding.outpoint, &open.address);
        let entry =
            record::Deposit { due_ms, hostile, funding, coin, roster: *roster, terms: *terms };
        self.recorder.write(&Entry::Deposit(entry));
        self.statuses.add(keys::deposits(&coin.outpoint).bytes().clone());
        open.payments.push(coin.outpoint.txid);
        (open.spend, open.sent) = (Some(payment), sent);
    }

    /// The Refund to send, signed anew if the going rate has left the last one behind.
    fn refund(&self, open: &mut Open, deposit: OutPoint, going: FeeRate) -> Option<Transaction> {
        let fresh = || Refunds { due_ms: now_ms(), txids: Vec::new(), newest: None };
        let refunds = open.refund.get_or_insert_with(fresh);
        let affordable = open.amount.to_sat() / REFUND_VBYTES_TWICE;
        let rate = going.to_sat_per_vb_ceil().min(affordable);
        if refunds.newest.as_ref().is_none_or(|(_, paid)| paid.to_sat_per_vb_ceil() < rate) {
            let (coin, key) =
                (Coin { outpoint: deposit, value: open.amount }, Wallets::refund_key(open.rank));
            let mut versions = (rate..).map_while(|rate| {
                let (rate, owner) = (FeeRate::from_sat_per_vb(rate)?, (&key, self.script()));
                Some((
                    open.address.refund(context(&open.roster_version), coin, owner, rate).ok()?,
                    rate,
                ))
            });
            // A reorg may have ruled out an earlier one for good, so each needs an id of its own.
            let (refund, rate) =
                versions.find(|(it, _)| !refunds.txids.contains(&it.compute_txid()))?;
            let (due_ms, txid) = (refunds.due_ms, refund.compute_txid());
            self.recorder.write(&Entry::Refund { due_ms, deposit, txid });
            refunds.txids.push(txid);
            refunds.newest = Some((refund, rate));
        }
        refunds.newest.as_ref().map(|(refund, _)| refund.clone())
    }

    /// Waits for Quay to credit deposits whose Sweeps are buried.
    async fn await_mints(self: Arc<Self>, mut swept: Vec<(OutPoint, usize, KeelHeight)>) {
        while !swept.is_empty() && !self.stop.is_cancelled() {
            tokio::time::sleep(self.clock.block / MINT_CHECKS_A_BLOCK).await;
            let keys: Vec<_> =
                swept.iter().map(|(outpoint, ..)| keys::deposits(outpoint)).collect();
            let Ok(seen) = self.client.seen_by_quay().await else { continue };
            let Some(mut rows) = self.read_rows(&keys).await.map(Vec::into_iter) else { continue };
            swept.retain(|(_, rank, swept_at)| {
                match rows.next().flatten().map(|row| (row.status, row.advance)) {
                    Some((DepositStatus::Minted { amount, .. }, advance)) => {
                        self.balances.give(*rank, advance.map_or(amount, |advance| advance.paid));
                        false
                    }
                    Some(_) => true,
                    // Its row has come and gone. Its owner does without the coins.
                    None => seen.buried.height < *swept_at,
                }
            });
        }
    }
}

fn context(roster_version: &RosterVersion) -> &Context {
    roster_version.context().expect("users take up only a roster that has addresses")
}

/// A deposit is its payment's first output.
fn deposit_outpoint(payment: Txid) -> OutPoint {
    OutPoint::new(payment, 0)
}
