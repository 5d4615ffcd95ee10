//! Into Quay: an address, a plain payment to it, and then a mint or a refund.

use std::{cmp::Reverse, collections::BTreeSet, fmt, time::Duration};

use bitcoin::{Address, Amount, FeeRate, OutPoint, ScriptBuf, Transaction, Txid, key::Keypair};
use params::KeelHeight;
use quay_state::{
    AccountId, Action, Key, Refusal, Rejection, Request, Signer,
    bridge::{self, AddressId, BridgeAction, BridgeRefusal, CrossingId, DepositStatus, Finished},
    keys,
};
use serde::Serialize;
use tx_graph::{Coin, Context, DepositTerms, Refund, RosterId, Sweep, output::DepositOutput};

use crate::{Bridge, Error, paying};

/// A relay takes 384 KiB a call.
pub(crate) const SCRIPTS_A_SCAN: usize = 1_000;
/// How often a shed opening is sent again. The longest pauses all fit in a request's lifetime.
const OPENING_RETRIES: usize = 10;

/// Where a user sends coins. It can be paid any number of times.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct DepositAddress {
    /// The operators that can sweep it.
    pub roster: RosterId,
    /// What it commits to.
    pub terms: DepositTerms,
    /// Its script.
    pub script: ScriptBuf,
}

impl DepositAddress {
    /// Derives the address. `context` is that of `roster`.
    pub fn new(roster: RosterId, context: &Context, terms: DepositTerms) -> Self {
        Self { roster, terms, script: DepositOutput::new(context, &terms).script_pubkey().into() }
    }

    /// As a wallet shows it.
    pub fn address(&self) -> Address {
        Address::from_script(&self.script, keel_client::NETWORK).expect("it is a taproot script")
    }

    /// The action that makes Quay watch this address. Anyone may sign it.
    pub fn opening(&self) -> Action {
        BridgeAction::open(self.roster, self.terms).into()
    }

    pub(crate) fn row(&self) -> Key<bridge::Address> {
        keys::addresses(&AddressId::of(self.roster, &self.terms))
    }

    /// Takes a deposit back. Keelchain accepts this once the deposit is `refund_blocks` deep.
    pub fn refund(
        &self,
        context: &Context,
        deposit: Coin,
        (refund_key, destination): (&Keypair, ScriptBuf),
        fee_rate: FeeRate,
    ) -> Result<Transaction, tx_graph::Error> {
        let refund = Refund { deposit, terms: self.terms, destination, fee_rate };
        refund.draft(context)?.sign(refund_key)?.finish()
    }
}

/// How far a deposit has come.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize)]
#[serde(tag = "state", rename_all = "snake_case")]
#[allow(missing_docs, reason = "its `Display` describes each variant and its fields")]
pub enum DepositProgress {
    Unconfirmed,
    FeeTooLow,
    Dropped,
    Signing { refund_height: KeelHeight },
    Unswept { refund_height: KeelHeight },
    Swept { depth: u32, burial_blocks: u16 },
    Advanced { amount: Amount },
    Minted { amount: Amount, sweep: Txid },
    Settled { sweep: Txid },
    Unsweepable { refund_height: KeelHeight },
    Refundable,
    Refunding { refund: Txid },
    Refunded { refund: Txid },
    Held { refund_height: KeelHeight, fee_max: Amount },
    Diverted { spend: Txid },
    Lost { spend: Txid },
}

impl fmt::Display for DepositProgress {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Unconfirmed => write!(out, "waiting for a Keelchain block"),
            Self::FeeTooLow => write!(
                out,
                "its fee is too low for the next block; raise it with `ferry wallet bump`, or in the \
                 wallet that paid it"
            ),
            Self::Dropped => write!(out, "Keelchain has dropped or replaced its payment"),
            Self::Signing { refund_height } => {
                write!(
                    out,
                    "mined; operators are signing (else refundable at block {refund_height})"
                )
            }
            Self::Unswept { refund_height } => {
                write!(out, "mined, but not swept; refundable at block {refund_height}")
            }
            Self::Swept { depth, burial_blocks } => {
                write!(out, "swept into the vault, {depth} of {burial_blocks} blocks deep")
            }
            Self::Advanced { amount: Amount::ZERO } => {
                write!(out, "back from a Sweep that came too late; a lender had advanced it before")
            }
            Self::Advanced { amount } => {
                write!(out, "a lender advanced {} on Quay, for good", crate::coins(*amount))
            }
            Self::Minted { amount, .. } => {
                write!(out, "minted {} on Quay", crate::coins(*amount))
            }
            Self::Settled { sweep } => {
                write!(out, "swept by {sweep} some time ago; no indexer shows its mint")
            }
            Self::Unsweepable { refund_height } => {
                write!(out, "too small or too large to sweep; refundable at block {refund_height}")
            }
            Self::Refundable => write!(out, "timed out; take it back with `ferry wallet refund`"),
            Self::Refunding { refund } => write!(out, "being refunded by {refund}"),
            Self::Refunded { refund } => write!(out, "refunded by {refund}"),
            Self::Held { refund_height, fee_max } => write!(
                out,
                "held: moving it into the vault would cost over {}, its address's cap; it goes on \
                 when fees fall (else refundable at block {refund_height})",
                crate::coins(*fee_max)
            ),
            Self::Diverted { spend } => write!(
                out,
                "spent by {spend}, which is neither its Sweep nor its Refund; it is lost unless a \
                 reorg undoes that"
            ),
            Self::Lost { spend } => write!(
                out,
                "LOST: spent by {spend}, which is neither its Refund nor a Sweep that Quay knows; \
                 tell the bridge's members"
            ),
        }
    }
}

pub(crate) fn is_refund(spend: &Transaction, deposit: OutPoint) -> bool {
    spend.input.iter().any(|input| input.previous_output == deposit && Refund::is_path_of(input))
}

impl Bridge {
    /// The address for these terms under [`Bridge::roster_to_pay`]. Quay is looking out for it by the
    /// time this returns. `signer` is the terms' account.
    pub async fn open_address(
        &self,
        signer: &Signer,
        terms: DepositTerms,
    ) -> Result<DepositAddress, Error> {
        let address = self.address(self.roster_to_pay().await?, terms).await?;
        self.open(signer, &address).await?;
        Ok(address)
    }

    /// The address for these terms under a roster.
    pub async fn address(
        &self,
        roster: RosterId,
        terms: DepositTerms,
    ) -> Result<DepositAddress, Error> {
        Ok(DepositAddress::new(roster, self.roster(roster).await?.context()?, terms))
    }

    /// Makes sure that Quay looks out for an address. It then finds earlier payments too.
    pub async fn open(&self, signer: &Signer, address: &DepositAddress) -> Result<(), Error> {
        self.send_opening(signer.sign(Amount::ZERO, address.opening())).await.map(drop)
    }

    /// Returns false if the address was open already.
    pub(crate) async fn send_opening(&self, request: Request) -> Result<bool, Error> {
        const ALREADY_OPEN: Rejection =
            Rejection::WouldBeRefused(Refusal::Bridge(BridgeRefusal::AlreadyDone));
        let mut answer = self.carry_out(request.clone()).await;
        for _ in 0..OPENING_RETRIES {
            let Err(Error::Quay(quay_client::Error::Rejected(why))) = &answer else { break };
            let Rejection::Overloaded { retry_seconds } = *why else { break };
            tokio::time::sleep(Duration::from_secs(retry_seconds.into())).await;
            answer = self.carry_out(request.clone()).await;
        }
        match answer {
            Ok(_) => Ok(true),
            Err(Error::Quay(quay_client::Error::Rejected(reason))) if reason == ALREADY_OPEN => {
                Ok(false)
            }
            Err(error) => Err(error),
        }
    }

    /// For each of these addresses, its latest deposits on Quay's word, and all its unspent ones on
    /// Keelchain's. They are roughly newest first: those that Quay doesn't list come before those that
    /// it does.
    pub async fn deposits_to(
        &self,
        addresses: &[DepositAddress],
    ) -> Result<Vec<Vec<OutPoint>>, Error> {
        let keys = Vec::from_iter(addresses.iter().map(DepositAddress::row));
        let mut rows = Vec::new();
        for keys in keys.chunks(quay_client::wire::MAX_BATCH) {
            rows.extend(self.quay.read_many(keys).await?.value);
        }
        let scripts = Vec::from_iter(addresses.iter().map(|address| address.script.clone()));
        let unspent = self.unspent_at(&scripts).await?;
        let deposits = scripts.iter().zip(rows).map(|(script, row)| {
            let listed = row.map(|row| row.deposits).unwrap_or_default();
            let unlisted = unspent.iter().filter(|(at, to)| to == script && !listed.contains(at));
            unlisted.map(|(at, _)| *at).chain(listed.iter().rev().copied()).collect()
        });
        Ok(deposits.collect())
    }

    /// The account's deposits in Quay's state that are not among `known`, and whether a node has
    /// named all that it has. An address's row lists only its latest, and Keelchain only those unswept.
    ///
    /// Anyone can make an address for the account, so a deposit with another refund key than that of
    /// `terms` counts only once the account has its coins.
    pub async fn other_deposits(
        &self,
        terms: DepositTerms,
        known: &BTreeSet<OutPoint>,
    ) -> Result<(Vec<(OutPoint, DepositProgress)>, bool), Error> {
        let account = AccountId(terms.account);
        let (named, mut found) = (self.quay.deposits_of(account).await?, Vec::new());
        let mut seen = known.clone();
        for cursor in &named {
            if let CrossingId::Deposit(outpoint) = cursor.id()
                && seen.insert(outpoint)
                && let Some(row) = self.quay.read(&keys::deposits(&outpoint)).await?.value
                && row.account() == account
                && (row.terms.refund_key == terms.refund_key
                    || row.advance.is_some()
                    || matches!(row.status, DepositStatus::Minted { .. }))
            {
                found.push((outpoint, self.progress_by_row(outpoint, Some(row)).await?));
            }
        }
        Ok((found, named.len() < quay_client::wire::ListDeposits::FOUND_MAX))
    }

    /// The unspent payments to these scripts, each with its script. They are newest first, and
    /// include those in the mempool.
    pub(crate) async fn unspent_at(
        &self,
        scripts: &[ScriptBuf],
    ) -> Result<Vec<(OutPoint, ScriptBuf)>, Error> {
        let (mut arriving, mut mined) = (Vec::new(), Vec::new());
        for scripts in scripts.chunks(SCRIPTS_A_SCAN) {
            // The mempool is read first, so that a block in between can't hide a payment from both.
            arriving.extend(paying::arriving_outputs(&self.keelchain, scripts).await?);
            mined.extend(self.keelchain.scan(scripts).await?.unspents);
        }
        mined.sort_by_key(|unspent| Reverse(unspent.height));
        let mut seen = BTreeSet::new();
        let all =
            arriving.into_iter().chain(mined.into_iter().map(|coin| (coin.outpoint, coin.output)));
        Ok(all
            .filter(|(at, _)| seen.insert(*at))
            .map(|(at, paid)| (at, paid.script_pubkey))
            .collect())
    }

    /// How far a deposit has come.
    pub async fn deposit_progress(&self, outpoint: OutPoint) -> Result<DepositProgress, Error> {
        let row = self.quay.read(&keys::deposits(&outpoint)).await?.value;
        let progress = self.progress_by_row(outpoint, row).await?;
        if let DepositProgress::Settled { .. } = progress
            && let Some(Finished::Deposit(_, row)) =
                self.finished(CrossingId::Deposit(outpoint)).await
        {
            return self.progress_by_row(outpoint, Some(row)).await;
        }
        Ok(progress)
    }

    pub(crate) async fn progress_by_row(
        &self,
        outpoint: OutPoint,
        row: Option<bridge::Deposit>,
    ) -> Result<DepositProgress, Error> {
        use DepositProgress::*;
        let advance = row.as_ref().and_then(|deposit| deposit.advance);
        Ok(match (self.progress_of_mint(outpoint, row.as_ref()).await?, advance) {
            // A deposit that has timed out is still its owner's to take back, even after an
            // advance.
            (progress @ (Refundable | Refunding { .. } | Refunded { .. }), _)
            | (progress, None) => progress,
            (_, Some(advance)) => Advanced { amount: advance.paid },
        })
    }

    async fn progress_of_mint(
        &self,
        outpoint: OutPoint,
        row: Option<&bridge::Deposit>,
    ) -> Result<DepositProgress, Error> {
        use DepositProgress::*;
        let Some(row) = row else { return self.progress_on_keelchain(outpoint, false).await };
        let progress = match row.status {
            DepositStatus::Minted { amount, sweep, .. } => return Ok(Minted { amount, sweep }),
            DepositStatus::Refunded { refund, .. } => return Ok(Refunded { refund }),
            DepositStatus::Lost { spend, .. } => return Ok(Lost { spend }),
            DepositStatus::Waiting | DepositStatus::Unsweepable => {
                self.progress_on_keelchain(outpoint, true).await?
            }
        };
        let Signing { refund_height } = progress else { return Ok(progress) };
        Ok(if row.status == DepositStatus::Unsweepable {
            Unsweepable { refund_height }
        } else if self.quay.read(&keys::over_fee_cap(&outpoint)).await?.value.is_some() {
            Held { refund_height, fee_max: row.terms.fee_cap.fee_max(row.value) }
        } else {
            progress
        })
    }

    /// How far a deposit has come by Keelchain alone, given whether Quay has a row for it.
    pub(crate) async fn progress_on_keelchain(
        &self,
        outpoint: OutPoint,
        is_on_quay: bool,
    ) -> Result<DepositProgress, Error> {
        let Some(coin) = self.keelchain.coin(outpoint, false).await? else {
            return self.progress_of_spent(outpoint, is_on_quay).await;
        };
        let refund_blocks = u32::from(self.settings().params.refund_blocks);
        let left_blocks = refund_blocks.saturating_sub(coin.confirmations);
        let refund_height = KeelHeight(self.keelchain.tip().await?.height) + left_blocks;
        Ok(match left_blocks {
            0 => DepositProgress::Refundable,
            _ => DepositProgress::Signing { refund_height },
        })
    }

    async fn progress_of_spent(
        &self,
        outpoint: OutPoint,
        is_on_quay: bool,
    ) -> Result<DepositProgress, Error> {
        let spender = self.keelchain.spenders(&[outpoint]).await?.pop().flatten();
        let spend = match spender.filter(|spender| spender.block.is_some()) {
            Some(spender) => self.keelchain.transaction(spender.txid).await?,
            None => None,
        };
        let Some(spend) = spend else {
            if paying::is_stuck(&self.keelchain, outpoint.txid).await? {
                return Ok(DepositProgress::FeeTooLow);
            }
            let found = self.keelchain.transaction(outpoint.txid).await?;
            return Ok(found.map_or(DepositProgress::Dropped, |_| DepositProgress::Unconfirmed));
        };
        let is_refund = is_refund(&spend.transaction, outpoint);
        let (txid, burial_blocks) =
            (spend.transaction.compute_txid(), self.settings().params.burial_blocks);
        let is_buried = spend.confirmations >= burial_blocks.into();
        // A thief can copy a Sweep's stamp too, and then only Quay's verdict shows the theft.
        if !is_refund && Sweep::plan_of(&spend.transaction).is_none() {
            return Ok(match is_buried {
                true => DepositProgress::Lost { spend: txid },
                false => DepositProgress::Diverted { spend: txid },
            });
        }
        // Quay forgets a deposit some time after it has ended, and never hears of a later Refund.
        Ok(match (is_refund, is_buried && !is_on_quay) {
            (true, _) if is_buried => DepositProgress::Refunded { refund: txid },
            (true, _) => DepositProgress::Refunding { refund: txid },
            (false, true) => DepositProgress::Settled { sweep: txid },
            (false, false) => DepositProgress::Swept {
                depth: spend.confirmations.min(burial_blocks.into()),
                burial_blocks,
            },
        })
    }
}
