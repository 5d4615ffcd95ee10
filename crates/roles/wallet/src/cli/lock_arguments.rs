//! The arguments of `lock` and `send-many`.

use std::time::Duration;

use anyhow::{Context, ensure};
use bitcoin::Amount;
use clap::{Args, Subcommand};
use params::KeelHeight;
use quay_state::{
    Action, Digest, Expiry, LockId, LockTerms, MAX_MEMO_BYTES, MAX_PAYMENTS, Network, Payment,
    Rejection, Secret, Timeout,
};

use super::{amounts::parse_coins, memos::memo_for};
use crate::QuayPayee;

/// What can be done with a lock. LOCK is its id.
#[derive(Debug, Subcommand)]
pub enum LockCommand {
    /// Make up a secret, and show it with its hash. It needs no wallet, and nothing is saved.
    Secret,
    /// Hold coins for another account until a secret is shown. They return by themselves otherwise.
    Make(NewLock),
    /// Show what Quay proves of any lock. It needs no wallet.
    Show {
        /// Its id.
        lock: LockId,
    },
    /// Show the newest locks from and to this account, as indexers list them.
    List,
    /// Pay a lock to its payee. It is free, and needs no wallet. Anyone can read the secret afterwards.
    Unlock {
        /// Its id.
        lock: LockId,
        /// 64 hexadecimal digits.
        secret: Secret,
    },
    /// Give a lock that is for this account back to its payer.
    Decline {
        /// Its id.
        lock: LockId,
    },
}

/// The arguments of `ferry wallet lock make`.
#[derive(Debug, Args)]
pub struct NewLock {
    /// Coins to hold.
    #[arg(value_parser = parse_coins)]
    pub amount: Amount,
    /// The account that the secret pays.
    pub to: QuayPayee,
    /// The secret's SHA-256, in hexadecimal.
    #[arg(long)]
    pub hash: Digest,
    /// How long until they start to return, such as 2h or 30days. The most is a year.
    #[arg(long = "for", value_name = "TIME", value_parser = humantime::parse_duration)]
    #[arg(required_unless_present = "until_block", conflicts_with = "until_block")]
    pub lifetime: Option<Duration>,
    /// The Keelchain height at which they do, in place of a time.
    #[arg(long, value_name = "HEIGHT")]
    pub until_block: Option<u32>,
    /// What it is for. Anyone can read it, and it adds to the fee.
    #[arg(long, default_value = "", hide_default_value = true)]
    pub memo: String,
}

impl NewLock {
    pub(super) fn action(&self, network: &Network) -> anyhow::Result<Action> {
        ensure!(self.amount > Amount::ZERO, Rejection::NoAmount);
        let timeout = match self.until_block {
            Some(height) => Timeout::KeelchainHeight(KeelHeight(height)),
            None => {
                let lifetime = self.lifetime.unwrap_or_default();
                Timeout::TimeS(Expiry::after(quay_client::wall_clock_ms(), lifetime))
            }
        };
        let (to, memo) = (self.to.account().on(network)?, memo_for(self.to, self.memo.clone())?);
        ensure!(memo.len() <= MAX_MEMO_BYTES, Rejection::MemoTooLong);
        let terms = LockTerms { to, amount: self.amount, hash: self.hash, timeout, memo };
        Ok(Action::Lock(terms.into()))
    }
}

/// The arguments of `ferry wallet send-many`.
#[derive(Debug, Args)]
pub struct Payments {
    /// Up to 1,000 pairs of coins and an account or an invoice's code. For a file with a pair on each
    /// line, write $(cat FILE).
    #[arg(required = true, value_name = "AMOUNT TO")]
    pub pairs: Vec<String>,
    /// The memo of each payment to a plain account.
    #[arg(long, default_value = "", hide_default_value = true)]
    pub memo: String,
}

impl Payments {
    pub(super) fn action(&self, network: &Network) -> anyhow::Result<Action> {
        let (pairs, rest) = self.pairs.as_chunks();
        ensure!(rest.is_empty(), "each payment needs an amount and then a payee");
        ensure!(pairs.len() <= MAX_PAYMENTS, Rejection::PaymentCount);
        ensure!(self.memo.len() <= MAX_MEMO_BYTES, Rejection::MemoTooLong);
        let payment = |[amount, to]: &[String; 2]| {
            let amount = parse_coins(amount).map_err(anyhow::Error::msg)?;
            ensure!(amount > Amount::ZERO, "the amount must be more than nothing");
            let payee: QuayPayee = to.parse()?;
            let memo = payee.memo().unwrap_or_else(|| self.memo.clone());
            Ok(Payment { to: payee.account().on(network)?, amount, memo })
        };
        let payments = (1..).zip(pairs).map(|(nth, pair)| {
            payment(pair).with_context(|| format!("nothing was sent: can't read payment {nth}"))
        });
        Ok(Action::PayMany { payments: payments.collect::<anyhow::Result<_>>()? })
    }
}
