//! What a caller asks to have paid.

use anyhow::{Context, ensure};
use bitcoin::{Address, Amount, FeeRate};
use quay_state::{
    AccountId, Action, BadAccount, Invoice, LegRole, LockTerms, MAX_MEMO_BYTES, MAX_PAYMENTS,
    Network, Payment, PaymentTerms,
    bridge::{BridgeAction, Settings, Traffic},
    key_fee, lock_fee, payments_fee, transfer_fee,
};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;
use wallet::{Link, LinkError, QuayPayee};

use super::condition::Condition;
use crate::names::check_name;

/// A payment to make.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub(crate) struct Order {
    /// For a transfer: a Quay account, a tagged address or an invoice. The last two become their
    /// account and their memo. For a withdrawal: a Keelchain address. With `shares`: nothing.
    #[serde(default)]
    pub to: String,
    /// What the payee gets, or what the `shares` add up to. Fees come on top.
    #[schema(minimum = 1)]
    pub amount: u64,
    /// For a transfer: up to 256 bytes that anyone can read.
    pub memo: Option<String>,
    /// For a withdrawal: the most that its operator may get. By default, a quarter more than the
    /// quote when it is sent.
    pub fee_max: Option<u64>,
    /// Your own name for the customer. It is put on the feed's entries, and is never sent to Quay.
    pub reference: Option<String>,
    /// For a withdrawal that the bridge can't promise to pay in 2 hours. It waits
    /// behind all others, and can be reclaimed if nobody pays it.
    #[serde(default)]
    pub no_deadline: bool,
    /// Makes a transfer a lock. The payout is `accepted` until that is unlocked or has returned.
    pub lock: Option<Condition>,
    /// Up to 1,000 transfers that one request makes, all or none.
    #[serde(default)]
    #[schema(max_items = 1000)]
    pub shares: Vec<Share>,
}

/// One payee's part of an order that pays many. Its fields are those of a transfer's order.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub(crate) struct Share {
    pub to: String,
    #[schema(minimum = 1)]
    pub amount: u64,
    pub memo: Option<String>,
    /// By default, the order's.
    pub reference: Option<String>,
}

impl Share {
    fn checked(self, network: &Network, settings: &Settings) -> anyhow::Result<Self> {
        let Self { to, amount, memo, reference } = self;
        let alone = Order { to, amount, memo, reference, ..Order::default() };
        let Order { to, amount, memo, reference, .. } = alone.checked(network, settings)?;
        let share = Self { to, amount, memo, reference };
        share.payment(network).map(|_| share)
    }

    fn payment(&self, network: &Network) -> anyhow::Result<Payment> {
        let Payee::Account(to) = Payee::parse(&self.to, network)? else {
            anyhow::bail!("a share can't be paid to Keelchain");
        };
        let memo = self.memo.clone().unwrap_or_default();
        Ok(Payment { to, amount: Amount::from_sat(self.amount), memo })
    }
}

pub(crate) enum Payee {
    /// Those of the order's shares.
    Many,
    Account(AccountId),
    Address(Address),
}

impl Payee {
    pub fn parse(text: &str, network: &Network) -> anyhow::Result<Self> {
        match text.parse::<QuayPayee>() {
            Err(LinkError::Quay(BadAccount::NoPrefix)) => {
                ensure!(!text.contains(':'), "give a bare address, and not a link");
                Ok(Self::Address(text.parse::<Link>()?.address))
            }
            payee => Ok(Self::Account(payee?.account().on(network)?)),
        }
    }
}

impl Order {
    /// The order in its one spelling, or why Quay could never take it.
    pub fn checked(mut self, network: &Network, settings: &Settings) -> anyhow::Result<Self> {
        let amount = Amount::from_sat(self.amount);
        ensure!(amount > Amount::ZERO, "the amount must be more than nothing");
        let largest = Amount::from_sat(self.amount.max(self.fee_max.unwrap_or(0)));
        ensure!(largest <= Amount::MAX_MONEY, "that is more coins than there are");
        self.reference.as_deref().map_or(Ok(()), |it| check_name("a reference", it))?;
        self.memo.take_if(|memo| memo.is_empty());
        if !self.shares.is_empty() {
            return self.with_checked_shares(network, settings);
        }
        ensure!(!self.to.trim().is_empty(), "it needs `to`, or `shares`");
        if let Ok(payee) = self.to.trim().parse::<QuayPayee>()
            && let Some(memo) = payee.memo()
        {
            ensure!(self.memo.replace(memo).is_none(), "that payee sets the memo, so give none");
            if let QuayPayee::Invoice(invoice) = payee {
                ensure!(
                    amount == invoice.amount,
                    "that invoice is for {} units",
                    invoice.amount.to_sat()
                );
            }
        }
        self.to = match Payee::parse(self.to.trim(), network)? {
            Payee::Many => String::new(),
            Payee::Account(id) => {
                ensure!(id.has_an_owner(), "nobody could spend what is paid to that account");
                let memo_bytes = self.memo.as_ref().map_or(0, String::len);
                ensure!(memo_bytes <= MAX_MEMO_BYTES, "the memo takes over {MAX_MEMO_BYTES} bytes");
                network.address_of(id).to_string()
            }
            Payee::Address(address) => {
                ensure!(self.lock.is_none(), "a payment to Keelchain can't be a lock");
                ensure!(self.memo.is_none(), "a payment to Keelchain can't carry a memo");
                let script = address.script_pubkey();
                let quote = settings.quote(FeeRate::ZERO, Traffic::default(), &script, amount);
                quote.map_err(|why| anyhow::anyhow!("a withdrawal {why}"))?;
                address.to_string()
            }
        };
        if let Some(lock) = &self.lock {
            lock.timeout()?;
            let memo = self.memo.as_deref().unwrap_or_default();
            ensure!(!Invoice::is_meant_by(memo), "a lock can't pay an invoice");
        }
        Ok(self)
    }

    fn with_checked_shares(self, network: &Network, settings: &Settings) -> anyhow::Result<Self> {
        let is_bare = self.to.is_empty() && self.memo.is_none() && self.lock.is_none();
        ensure!(is_bare, "an order with shares has no `to`, `memo` or `lock`");
        ensure!(self.shares.len() <= MAX_PAYMENTS, "it may have {MAX_PAYMENTS} shares at most");
        let check = |(place, share): (usize, Share)| {
            share.checked(network, settings).with_context(|| format!("shares[{place}]"))
        };
        let shares: Vec<_> =
            self.shares.into_iter().enumerate().map(check).collect::<Result<_, _>>()?;
        let total: u64 = shares.iter().map(|share| share.amount).sum();
        ensure!(total == self.amount, "its shares add up to {total}, and not to its amount");
        Ok(Self { shares, ..self })
    }

    /// Its own reference, and those of its shares.
    pub fn references(&self) -> impl Iterator<Item = &str> {
        let of_shares = self.shares.iter().map(|share| &share.reference);
        [&self.reference].into_iter().chain(of_shares).filter_map(Option::as_deref)
    }

    /// The reference for the feed's entry of one of its legs.
    pub fn reference_of(&self, role: LegRole) -> Option<&String> {
        let share = match role {
            LegRole::Payment(place) => self.shares.get(usize::from(place)),
            _ => None,
        };
        share.and_then(|share| share.reference.as_ref()).or(self.reference.as_ref())
    }

    /// What Quay takes for its request, under a key, where the least fee is `network`'s.
    pub fn quay_fee(&self, network: &Network) -> anyhow::Result<Amount> {
        let (fee, memo) = (network.fee, self.memo.as_deref().unwrap_or_default());
        let plain = match self.lock {
            Some(_) => lock_fee(fee, memo),
            None if self.shares.is_empty() => transfer_fee(fee, memo),
            None => payments_fee(fee, &self.payments(network)?),
        };
        Ok(plain + key_fee(fee))
    }

    fn payments(&self, network: &Network) -> anyhow::Result<Vec<Payment>> {
        self.shares.iter().map(|share| share.payment(network)).collect()
    }

    pub fn payee(&self, network: &Network) -> anyhow::Result<Payee> {
        if !self.shares.is_empty() {
            return Ok(Payee::Many);
        }
        Payee::parse(&self.to, network).context("a payout's payee is damaged")
    }

    /// What pays it, with no key. Only a withdrawal has a `fee_max`.
    pub fn action(&self, network: &Network, fee_max: Amount) -> anyhow::Result<Action> {
        let (amount, memo) = (Amount::from_sat(self.amount), self.memo.clone().unwrap_or_default());
        Ok(match self.payee(network)? {
            Payee::Many => Action::PayMany { payments: self.payments(network)? },
            Payee::Account(to) => match self.lock {
                None => Action::Transfer { to, amount, memo },
                Some(lock) => {
                    let (hash, timeout) = (lock.hash, lock.timeout()?);
                    Action::Lock(LockTerms { to, amount, hash, timeout, memo }.into())
                }
            },
            Payee::Address(to) => {
                let script = to.script_pubkey();
                match self.no_deadline {
                    true => BridgeAction::WithdrawWithoutDeadline { script, amount, fee_max },
                    false => BridgeAction::Withdraw { script, amount, fee_max },
                }
                .into()
            }
        })
    }

    pub fn terms(&self, network: &Network) -> Option<PaymentTerms> {
        self.action(network, Amount::ZERO).ok()?.terms()
    }
}

/// What a payout is found by.
pub(crate) fn canonical_key(key: &str) -> String {
    quay_state::PaymentKey::canonical(key).to_owned()
}
