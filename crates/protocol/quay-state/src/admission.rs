//! Which requests may enter a block, and at what fee.

use std::time::Duration;

use bitcoin::Amount;
use params::coins;
use serde::{Deserialize, Serialize};

use crate::{
    AccountId, Action, Expiry, LockRefusal, MAX_LIFETIME, MAX_MEMO_BYTES, MAX_NONCE_RUNS,
    MAX_PAYMENTS, MAX_REQUEST_BYTES, Nonce, Payment, Refusal, Request, State,
    authority::Authority,
    bridge::{BridgeAction, BridgeRefusal},
    lock_fee, payments_fee, policy_fee, signatures_fee, transfer_fee,
};

/// A sender's clock is always somewhat ahead of a node's newest block.
const CLOCK_SLACK: Duration = Duration::from_secs(60);

/// Why a request is kept out of blocks. It costs nothing and changes nothing.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[serde(rename_all = "snake_case")]
#[allow(missing_docs, reason = "each variant's message describes it and its fields")]
pub enum Rejection {
    #[error("the signature is not the account's, or is for another network")]
    BadSignature,
    #[error("the request takes {size_bytes} bytes, over the limit of {MAX_REQUEST_BYTES}")]
    TooLarge { size_bytes: usize },
    #[error("nonce {} is spent", nonce.0)]
    NonceSpent { nonce: Nonce },
    #[error("the fee must be at least {}", coins(*required))]
    FeeTooLow { required: Amount },
    #[error("a balance of {} can't pay the fee", coins(*balance))]
    FeeUnpayable { balance: Amount },
    #[error("the action would be refused: it {0}")]
    WouldBeRefused(Refusal),
    /// A node's own verdict, which the state machine never gives.
    #[error("Quay is being sent more than it can carry: try again in {retry_seconds} s")]
    Overloaded { retry_seconds: u8 },
    #[error("the memo takes over {MAX_MEMO_BYTES} bytes")]
    MemoTooLong,
    #[error("nobody could ever spend from the receiver's account: check where its key came from")]
    Unspendable,
    #[error("it expired at {expiry_s}, in seconds of Unix time by Quay's clock")]
    Expired { expiry_s: Expiry },
    /// A node's own verdict, like `Overloaded`.
    #[error("its expiry is too far ahead: the latest that is taken now is {latest_s}")]
    ExpiresTooLate { latest_s: Expiry },
    #[error(
        "the account has {MAX_NONCE_RUNS} separate runs of unexpired nonces, or fewer for a \
         hot key: use a nonce next to a spent one, or wait until some expire"
    )]
    TooManyNonceRuns,
    #[error("the account's policy doesn't let the keys that signed it make this request")]
    Unauthorized,
    #[error("the hot key has {} left of its daily limit, which can't pay the fee", coins(*left))]
    OverLimit { left: Amount },
    #[error("the account has paid or closed that key already")]
    KeyUsed,
    #[error("only a transfer, a withdrawal, a `pay_many` or a lock can have a key")]
    NotAPayment,
    #[error("that nonce is one of an old wallet service's, whose payouts have no keys: upgrade it")]
    UnkeyedPayout,
    #[error("a request that pays many needs from 1 to {MAX_PAYMENTS} payments")]
    PaymentCount,
    #[error("a lock, and each payment of a request that pays many, must be of more than nothing")]
    NoAmount,
}

impl Rejection {
    /// Whether a later state could admit the very same request.
    pub fn can_pass(&self) -> bool {
        !matches!(
            self,
            Self::BadSignature
                | Self::TooLarge { .. }
                | Self::NonceSpent { .. }
                | Self::MemoTooLong
                | Self::Unspendable
                | Self::Expired { .. }
                | Self::KeyUsed
                | Self::NotAPayment
                | Self::UnkeyedPayout
                | Self::PaymentCount
                | Self::NoAmount
        )
    }
}

impl From<BridgeRefusal> for Rejection {
    fn from(refusal: BridgeRefusal) -> Self {
        Self::WouldBeRefused(refusal.into())
    }
}

impl From<LockRefusal> for Rejection {
    fn from(refusal: LockRefusal) -> Self {
        Self::WouldBeRefused(refusal.into())
    }
}

/// Checks what a [`crate::Leg`] would be made from.
fn check_leg(to: AccountId, amount: Amount, memo: &str) -> Result<(), Rejection> {
    if memo.len() > MAX_MEMO_BYTES {
        Err(Rejection::MemoTooLong)
    } else if to.is_anyones() {
        Err(Rejection::Unspendable)
    } else if amount == Amount::ZERO {
        Err(Rejection::NoAmount)
    } else {
        Ok(())
    }
}

impl State {
    /// The least fee at which `request` may enter a block, or why it may not at any fee. This is
    /// the whole policy against spam: a free action must be limited here in some other way.
    ///
    /// No rule here may depend on a quantity that other users move, such as the lanes' room. A
    /// request that a node has accepted must be able to enter a block, so that its refusal comes
    /// with a proof.
    pub fn required_fee(&self, request: &Request) -> Result<Amount, Rejection> {
        let mut fee = self.fee_of_key(request)? + self.fee_of_action(request)?;
        // Any fee spends a nonce, which is stored, so it must be the full fee.
        if request.fee > Amount::ZERO && request.action.is_open_to_strangers() {
            fee = self.rules().fee;
        }
        // Duties and reclaims stay free, and are limited in number.
        let is_priced = fee > Amount::ZERO || request.is_free_to_strangers();
        let signatures = if is_priced { request.signatures().count() } else { 1 };
        Ok(fee + signatures_fee(self.rules().fee, signatures))
    }

    fn fee_of_action(&self, request: &Request) -> Result<Amount, Rejection> {
        match request.action.plain() {
            Action::Keyed { .. } => Err(Rejection::NotAPayment),
            Action::CloseKey { .. } => Ok(self.rules().fee),
            Action::Transfer { memo, .. } | Action::CloseInvoice { code: memo }
                if memo.len() > MAX_MEMO_BYTES =>
            {
                Err(Rejection::MemoTooLong)
            }
            Action::Transfer { to, .. } if to.is_anyones() => Err(Rejection::Unspendable),
            Action::Transfer { memo, .. } | Action::CloseInvoice { code: memo } => {
                Ok(transfer_fee(self.rules().fee, memo))
            }
            Action::PayMany { payments } if !(1..=MAX_PAYMENTS).contains(&payments.len()) => {
                Err(Rejection::PaymentCount)
            }
            Action::PayMany { payments } => {
                payments.iter().try_for_each(|it| check_leg(it.to, it.amount, &it.memo))?;
                Ok(payments_fee(self.rules().fee, payments))
            }
            Action::Lock(terms) => {
                check_leg(terms.to, terms.amount, &terms.memo)?;
                Ok(lock_fee(self.rules().fee, &terms.memo))
            }
            // A lock's fee has paid for one, and a payee may have no coins yet.
            Action::Unlock { lock, secret } => {
                self.unlockable(*lock, secret)?;
                Ok(Amount::ZERO)
            }
            Action::Decline { .. } => Ok(self.rules().fee),
            Action::Bridge(action) => Ok(self.bridge_fee(request.account, action)?),
            Action::Endorse(candidacy) => {
                let seat = self.endorser(request.account, candidacy.as_deref());
                seat.map(|_| Amount::ZERO).map_err(|why| Rejection::WouldBeRefused(why.into()))
            }
            Action::SetPolicy(policy) => match self.may_set_policy(request, policy) {
                Ok(()) => Ok(policy_fee(self.rules().fee, policy)),
                Err(why) => Err(Rejection::WouldBeRefused(why.into())),
            },
        }
    }

    /// Whether `request` may be next in a block. A block that holds one that may not is invalid,
    /// which is why a request has one outcome at most. Signatures are checked apart, in batches.
    pub fn admit(&self, request: &Request) -> Result<(), Rejection> {
        self.admit_sized(request, request.size_bytes()).map(drop)
    }

    /// [`State::admit`], which also says in whose right the request is made.
    pub(crate) fn admit_sized(
        &self,
        request: &Request,
        size_bytes: usize,
    ) -> Result<Authority, Rejection> {
        if size_bytes > MAX_REQUEST_BYTES {
            return Err(Rejection::TooLarge { size_bytes });
        }
        if request.account.is_anyones() {
            return Err(Rejection::BadSignature);
        }
        let account = self.accounts.get(&request.account);
        if account.is_some_and(|account| account.nonces.is_spent(request.nonce))
            || self.has_spilled(request.account, request.nonce)
        {
            return Err(Rejection::NonceSpent { nonce: request.nonce });
        }
        if request.expiry_s.has_passed(self.time_ms) {
            return Err(Rejection::Expired { expiry_s: request.expiry_s });
        }
        if Nonce::UNKEYED_PAYOUTS.contains(&request.nonce.0)
            && request.action.key().is_none()
            && request.action.terms().is_some()
        {
            return Err(Rejection::UnkeyedPayout);
        }
        let authority = self.authority(request).ok_or(Rejection::Unauthorized)?;
        let runs_max = match authority {
            Authority::Owners => MAX_NONCE_RUNS,
            Authority::HotKey { left, .. } if left < request.fee => {
                return Err(Rejection::OverLimit { left });
            }
            Authority::HotKey { spare, .. } if spare < request.fee => {
                return Err(Rejection::FeeUnpayable { balance: spare });
            }
            Authority::HotKey { .. } => self.hot_runs_max(request.account),
        };
        if account.is_some_and(|it| !it.nonces.has_room_for(request.nonce, self.time_ms, runs_max))
            && !request.is_free_to_strangers()
        {
            return Err(Rejection::TooManyNonceRuns);
        }
        let required = self.required_fee(request)?;
        if request.fee < required {
            return Err(Rejection::FeeTooLow { required });
        }
        let balance = account.map_or(Amount::ZERO, |account| account.balance);
        if balance < request.fee {
            return Err(Rejection::FeeUnpayable { balance });
        }
        Ok(authority)
    }

    /// What a payment would take from its account, beside the request's fee.
    pub(crate) fn outlay(
        &self,
        request: &Request,
        authority: Authority,
    ) -> Result<Amount, Refusal> {
        let amount = match request.action.plain() {
            Action::Transfer { amount, .. } => *amount,
            Action::PayMany { payments } => Payment::total(payments),
            Action::Lock(terms) => terms.amount,
            Action::Bridge(action) if let Some(asked) = action.withdrawing() => {
                self.escrow_for(asked)?.0
            }
            _ => Amount::ZERO,
        };
        match authority {
            Authority::HotKey { left, .. } if amount > left - request.fee => {
                Err(Refusal::OverLimit { left: left - request.fee, amount })
            }
            Authority::HotKey { spare, .. } if amount > spare - request.fee => {
                Err(Refusal::Overdraft { balance: spare - request.fee, amount })
            }
            _ => Ok(amount),
        }
    }

    /// Whether an honest sequencer keeps and proposes `request`: [`State::admit`], less the graphs
    /// and Unsweeps that Quay isn't waiting for. Those are large, and free even if they are refused.
    pub fn admit_to_pool(&self, request: &Request) -> Result<(), Rejection> {
        self.admit(request)?;
        match &request.action {
            Action::Bridge(BridgeAction::StoreGraph { lot, .. }) => {
                self.plan_awaiting(self.sequencer_of(request.account)?, *lot)?;
            }
            Action::Bridge(BridgeAction::StoreUnsweep { unsweep, signatures }) => {
                self.unsweep_awaiting(*unsweep, signatures)?;
            }
            _ => {}
        }
        Ok(())
    }

    /// A node's check of a request that is submitted to it: [`State::admit_to_pool`], and also that the
    /// action isn't sure to be refused, so that a mistake doesn't cost its sender a fee, and that its
    /// expiry isn't so far ahead that a mistake would leave its sender with no verdict.
    pub fn screen(&self, request: &Request) -> Result<(), Rejection> {
        self.admit_to_pool(request)?;
        self.invoice_for(request).map_err(|why| Rejection::WouldBeRefused(why.into()))?;
        match request.action.plain() {
            Action::PayMany { payments } => {
                self.invoices_among(payments).map_err(Rejection::WouldBeRefused)?;
            }
            Action::Lock(terms) => self.check_lock(terms)?,
            Action::Decline { lock } => _ = self.declinable(*lock, request.account)?,
            _ => {}
        }
        let balance = self.balance(&request.account) - request.fee;
        let outlay = self.outlay(request, self.authority(request).ok_or(Rejection::Unauthorized)?);
        let amount = outlay.map_err(Rejection::WouldBeRefused)?;
        if amount > balance {
            return Err(Rejection::WouldBeRefused(Refusal::Overdraft { balance, amount }));
        }
        let latest_s = Expiry::after(self.time_ms, MAX_LIFETIME + CLOCK_SLACK);
        if self.time_ms > 0 && request.expiry_s > latest_s {
            return Err(Rejection::ExpiresTooLate { latest_s });
        }
        Ok(())
    }
}
