//! The commands of `ferry wallet`, and how their amounts and addresses are read.

use std::{fmt, path::PathBuf};

use anyhow::{Context, bail, ensure};
use bitcoin::{Address, Amount, Denomination, Txid};
use clap::{Args, Subcommand, ValueEnum};
use quay_state::{AccountAddress, Invoice, bridge::WithdrawalId};

use super::{
    NetworkOptions,
    accounts::AccountCommand,
    amounts::parse_coins,
    customers::Addresses,
    invoice_arguments::{InvoiceCommand, NewInvoice},
    lock_arguments::{LockCommand, Payments},
    policy_arguments::{PolicyCommand, Rotation, Unsigned},
    swap_arguments::SwapCommand,
};
use crate::{Descriptor, LinkError, PaymentLink, QuayPayee, coins};

/// The arguments of `ferry wallet`. Other crates add commands by naming a `C` of their own.
#[derive(Debug, Args)]
pub struct Arguments<C: Subcommand = Command> {
    /// The wallet's file. Its passphrase is asked for, or read from the file that
    /// FERRY_PASSPHRASE_FILE names.
    #[arg(long, global = true, env = "FERRY_WALLET", default_value = ".ferry/wallet.json")]
    pub wallet: PathBuf,
    /// The bridge.
    #[command(flatten)]
    pub network: NetworkOptions,
    /// Print the result, or the error, as one JSON object. Amounts are in units there.
    #[arg(long, global = true)]
    pub json: bool,
    /// Pay without asking first. Where there is no terminal to ask on, nothing is paid without it.
    #[arg(long, short, global = true)]
    pub yes: bool,
    /// Return once the request is made; `status` shows the rest.
    #[arg(long, global = true)]
    pub no_wait: bool,
    /// Pay even if an earlier run of this command has made the same payment, or may have. Without
    /// this or --id, a repeat with --yes within 15 minutes pays nothing, and exits with 3. If that
    /// run had --again too and was interrupted, give it once more than that run did.
    #[arg(long, global = true, action = clap::ArgAction::Count)]
    pub again: u8,
    /// A name of your own for a `send`, `send-many`, `lock make` or `withdraw`. However often
    /// the command is run with that name, from any copy of the wallet, it pays once.
    #[arg(long, global = true, value_parser = clap::builder::NonEmptyStringValueParser::new())]
    pub id: Option<String>,
    /// For an account with several owners.
    #[command(flatten)]
    pub unsigned: Unsigned,
    /// What to do.
    #[command(subcommand)]
    pub command: C,
}

/// What a wallet can do. Amounts are in coins, such as 0.25, or `all`.
#[derive(Debug, Subcommand)]
pub enum Command {
    /// Make a wallet, and show the words that restore it.
    New(Making),
    /// Make a wallet from its words, read from standard input. They may be on several lines, and
    /// numbered.
    Restore(Making),
    /// Lock the wallet's words under a passphrase, or change it.
    Encrypt,
    /// Store the wallet's words with no passphrase from now on.
    Decrypt,
    /// Show the coins on both ledgers.
    Balance,
    /// Show a new Keelchain address, for one payer.
    Address,
    /// Find or open the other accounts of this wallet's words. Nothing on either ledger links them.
    #[command(subcommand)]
    Account(AccountCommand),
    /// Move coins to Quay. With no amount, show the address for another wallet to pay.
    Deposit(Deposit),
    /// Pay another account on Quay.
    Send {
        /// Coins to pay, or `all`.
        #[arg(value_parser = parse_size)]
        amount: Size,
        /// The account, which begins with quay1 (tquay1 on a devnet), or an invoice's code.
        to: QuayPayee,
        /// What it is for, such as an invoice's number. Anyone can read it, and it adds to the fee.
        #[arg(long, default_value = "", hide_default_value = true)]
        memo: String,
    },
    /// Pay up to 1,000 accounts on Quay at once: all of them, or none.
    SendMany(Payments),
    /// Hold coins for someone until a secret is shown, as in an escrow.
    #[command(subcommand)]
    Lock(LockCommand),
    /// Cross between the ledgers by a swap with a maker, in as little as one block. Or be a maker.
    #[command(subcommand)]
    Swap(SwapCommand),
    /// Move coins to Keelchain: to an address, or else to this wallet's own.
    Withdraw(Withdraw),
    /// Ask to be paid: make an invoice, and print its link. It makes no request to Quay.
    Request(NewInvoice),
    /// List or close invoices, and prove or check what became of one.
    #[command(subcommand)]
    Invoice(InvoiceCommand),
    /// Pay a link or an invoice, on Quay if it allows that and the coins there are enough. Or pay an
    /// address out of this wallet's Keelchain coins.
    Pay {
        /// Who gets how much.
        #[command(flatten)]
        payee: Payee,
        /// The ledger on which to pay a link that allows both.
        #[arg(long, value_name = "LEDGER")]
        on: Option<Ledger>,
        /// Send nothing, and print a PSBT for an outside wallet to sign.
        #[arg(long)]
        psbt: bool,
    },
    /// Send a dropped deposit or payment on Keelchain again, and raise its fee if that is too low.
    Bump {
        /// Which, and at what fee.
        #[command(flatten)]
        replace: Replace,
        /// Take the higher fee out of the amount, if the payment has no change.
        #[arg(long)]
        from_amount: bool,
    },
    /// Get back a withdrawal that is still queued. Or stop a deposit or payment on Keelchain that is
    /// not mined, by spending its coins to this wallet.
    Cancel(Replace),
    /// Show how far each deposit and withdrawal has come, newest first.
    Status {
        /// List every withdrawal that Quay still has, and not only the newest 20.
        #[arg(long)]
        all: bool,
    },
    /// Take back every deposit that has timed out. It works while Quay is down.
    Refund {
        /// Units to pay for each vbyte, in place of the going rate. A higher one replaces a Refund
        /// or a Sweep that is stuck.
        #[arg(long)]
        fee_rate: Option<u32>,
        /// Send nothing, and print a PSBT for each, for an outside wallet to sign.
        #[arg(long)]
        psbt: bool,
        /// Print a PSBT that refunds no real coin. An outside wallet must sign it, for `broadcast`,
        /// before a deposit address is shown.
        #[arg(long, conflicts_with = "fee_rate")]
        trial: bool,
        /// Refund these customers' deposits too, such as 1..10000. By default they are those whose
        /// addresses Quay shows that a wallet service has made from this wallet's descriptor.
        #[arg(long, value_parser = super::customers::parse_range, conflicts_with_all = ["psbt", "trial"])]
        range: Option<std::ops::Range<u32>>,
    },
    /// Get back every withdrawal that nobody paid in time. It needs no operator.
    Reclaim {
        /// Have them paid on Keelchain out of the vault, instead of back on Quay. It takes longer.
        #[arg(long)]
        from_vault: bool,
        /// Units to pay for each vbyte, from this wallet's Keelchain coins, wherever Quay's own fee
        /// is less. Use it if a reclaim is stuck at high fees, and leave the command running. It
        /// also outbids whatever cheaper is in the way. One run pays for 20,000 vbytes at most, and
        /// shows that sum first.
        #[arg(long)]
        fee_rate: Option<u32>,
    },
    /// Show descriptors with which another wallet can watch this one's coins and deposits.
    Descriptors,
    /// Finalize a PSBT that an outside wallet has signed, and send it to Keelchain.
    Broadcast {
        /// The PSBT in base64, or a file that holds it in base64 or binary.
        psbt: String,
    },
    /// Show this wallet's key, for an account's policy. It needs no network.
    Key,
    /// Give the account several owners, and a hot key with a daily limit.
    #[command(subcommand)]
    Policy(PolicyCommand),
    /// Replace one of the account's keys. The account and its deposit addresses stay as they are.
    Rotate(Rotation),
    /// Add this wallet's signature to a request that --unsigned wrote. It needs no network.
    Sign {
        /// The request's file.
        file: PathBuf,
    },
    /// Send a request that enough owners have signed. It needs no wallet, and lands only once.
    Submit {
        /// The request's file, or the copies that different owners have signed.
        #[arg(required = true)]
        files: Vec<PathBuf>,
    },
    /// List customers' deposit addresses, and open or renew them. It needs no wallet and no secret.
    Addresses(Box<Addresses>),
}

/// Where a payment is made.
#[derive(Debug, Clone, Copy, PartialEq, Eq, ValueEnum)]
pub enum Ledger {
    /// In a second, and for good.
    Quay,
    /// From this wallet's Keelchain coins.
    Keelchain,
}

impl Command {
    /// A `send` in place of a `pay` that could be made on Quay. Any other command stays as it is.
    pub(super) fn on_quay(self) -> anyhow::Result<Self> {
        if let Self::Pay { payee, on: None | Some(Ledger::Quay), psbt: false } = &self
            && let (amount, Some(PaymentLink { quay: Some(to), .. })) = payee.clone().link()?
        {
            return Ok(Self::Send { amount, to, memo: String::new() });
        }
        Ok(self)
    }

    /// What tells a retry of this command from another payment, if it pays. A link counts as one
    /// payment on either ledger.
    pub(super) fn repeated_as(&self) -> Option<String> {
        let order = self.order().ok()?;
        Some(match self {
            Self::Pay { payee, .. }
                if let Ok((_, Some(PaymentLink { quay: Some(to), .. }))) = payee.clone().link() =>
            {
                format!("{order} {to}")
            }
            Self::Deposit(Deposit { fast: true, .. }) => order + " --fast",
            _ => order,
        })
    }

    /// The payment that this asks for, in words that are the same at every run.
    pub(super) fn order(&self) -> anyhow::Result<String> {
        let crossing = |verb, payee: &Payee| {
            let (size, link) = payee.clone().link()?;
            let to = link.and_then(|link| link.keelchain);
            Ok(format!("{verb} {size}{}", to.map_or_else(String::new, |to| format!(" {to}"))))
        };
        match self {
            Self::Pay { payee, psbt: false, .. } => crossing("pay", payee),
            Self::Withdraw(Withdraw { payee, quote: false, .. }) => crossing("withdraw", payee),
            Self::Send { amount, to, memo } if memo.is_empty() => Ok(format!("send {amount} {to}")),
            Self::Send { amount, to, memo } => Ok(format!("send {amount} {to} --memo {memo}")),
            Self::SendMany(Payments { pairs, memo }) => {
                Ok(format!("send-many {}", quay_state::Digest::of("wallet/order", &(pairs, memo))))
            }
            Self::Lock(LockCommand::Make(lock)) => Ok(format!(
                "lock make {} {} --hash {} --memo {:?}",
                lock.amount.to_btc(),
                lock.to,
                lock.hash,
                lock.memo
            )),
            Self::Deposit(Deposit {
                amount: Some(size),
                quote: false,
                uri: false,
                psbt: false,
                ..
            }) => Ok(format!("deposit {size}")),
            _ => bail!(
                "--id goes with a `send` or a `withdraw` that pays, a `send-many` or a `lock make`"
            ),
        }
    }
}

/// The arguments of `ferry wallet bump` and `cancel`.
#[derive(Debug, Args)]
pub struct Replace {
    /// The payment's txid, or a deposit's outpoint. It isn't needed if only one waits for a block.
    /// `cancel` also takes a withdrawal's number.
    #[arg(value_name = "ID", value_parser = parse_target)]
    pub target: Option<Target>,
    /// Units to pay for each vbyte, in place of the going rate.
    #[arg(long)]
    pub fee_rate: Option<u32>,
    /// If it needs a new signature, print a PSBT for an outside wallet to sign.
    #[arg(long)]
    pub psbt: bool,
}

/// What `bump` or `cancel` is about.
#[derive(Debug, Clone, Copy)]
pub enum Target {
    /// A deposit or a payment on Keelchain.
    Payment(Txid),
    /// A withdrawal.
    Withdrawal(WithdrawalId),
}

/// The arguments of `ferry wallet new` and `restore`.
#[derive(Debug, Args)]
pub struct Making {
    /// Store the words unencrypted.
    #[arg(long)]
    pub no_passphrase: bool,
    /// Leave the Keelchain key in an outside or hardware wallet, which signs deposits and refunds
    /// as PSBTs. This is its descriptor: tr([fingerprint/86h/1h/0h]tpub…/0/*).
    #[arg(long, value_name = "DESCRIPTOR")]
    pub signer: Option<Descriptor>,
    /// Act for this existing account, once `rotate` or `policy set` has given it this wallet's key.
    #[arg(long)]
    pub account: Option<AccountAddress>,
}

/// The arguments of `ferry wallet deposit`.
#[derive(Debug, Default, Args)]
pub struct Deposit {
    /// Coins to pay from this wallet's Keelchain balance, or `all`.
    #[arg(value_parser = parse_size)]
    pub amount: Option<Size>,
    /// Let a lender pay you from the first confirmation on, for a fee. Fast deposits have an address
    /// of their own.
    #[arg(long)]
    pub fast: bool,
    /// The most of the deposit that moving it into the vault may cost: 1, 10 or 50 percent. It waits
    /// while fees are higher. Each cap has an address of its own.
    #[arg(long, value_name = "PERCENT", default_value = "10")]
    pub fee_cap: tx_graph::FeeCap,
    /// Units to pay miners for each vbyte, in place of the going rate. `bump` raises it later.
    #[arg(long, requires = "amount", conflicts_with_all = ["quote", "uri"], value_parser = clap::value_parser!(u32).range(1..))]
    pub fee_rate: Option<u32>,
    /// Only show what would arrive, and what a lender would charge.
    #[arg(long, requires = "amount", group = "instead")]
    pub quote: bool,
    /// Send nothing, and print a bitcoin: URI with this amount, for another wallet to pay.
    #[arg(long, requires = "amount", group = "instead")]
    pub uri: bool,
    /// Send nothing, and print a PSBT for an outside wallet to sign.
    #[arg(long, requires = "amount", group = "instead")]
    pub psbt: bool,
}

/// The arguments of `ferry wallet withdraw`.
#[derive(Debug, Args)]
pub struct Withdraw {
    /// Who gets how much.
    #[command(flatten)]
    pub payee: Payee,
    /// The most to pay in fees; by default, a quarter more than the quote.
    #[arg(long, value_parser = parse_coins)]
    pub max_fee: Option<Amount>,
    /// If Quay has no room for it, withdraw even so, outside the promise of a payout within 2 hours.
    #[arg(long)]
    pub no_deadline: bool,
    /// Only show the fee.
    #[arg(long)]
    pub quote: bool,
}

/// How much to pay.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Size {
    /// This much, with the fee on top.
    Coins(Amount),
    /// The whole balance, less the fee.
    All,
}

impl fmt::Display for Size {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Coins(amount) => amount.display_in(Denomination::Bitcoin).fmt(out),
            Self::All => out.write_str("all"),
        }
    }
}

/// An amount and whom to pay. A bitcoin: URI or an invoice may give both.
#[derive(Debug, Clone, Args)]
pub struct Payee {
    /// Coins that the address gets, with the fee on top; `all`; a bitcoin: URI with an amount; or an invoice.
    #[arg(value_name = "AMOUNT", value_parser = parse_size_or_uri)]
    first: (Size, Option<Box<PaymentLink>>),
    /// A Keelchain address, or a bitcoin: URI.
    #[arg(value_parser = parse_link)]
    to: Option<Box<PaymentLink>>,
}

impl Payee {
    /// The wallet's own address.
    pub fn own(amount: Amount) -> Self {
        Self { first: (Size::Coins(amount), None), to: None }
    }

    /// The amount, and the address that a withdrawal pays.
    pub(super) fn resolve(self) -> anyhow::Result<(Size, Option<Address>)> {
        let (size, link) = self.link()?;
        ensure!(
            link.as_ref().is_none_or(|link| link.quay.is_none()),
            "that can be paid on Quay itself, at once and for less; use `ferry wallet pay`"
        );
        Ok((size, link.and_then(|link| link.keelchain)))
    }

    pub(super) fn link(self) -> anyhow::Result<(Size, Option<PaymentLink>)> {
        let (size, first) = self.first;
        let Some(link) = self.to else { return Ok((size, first.map(|link| *link))) };
        ensure!(first.is_none(), "the URI names the address already");
        if let Some(asked) = link.amount {
            ensure!(size == Size::Coins(asked), "the URI asks for {}; give it alone", coins(asked));
        }
        Ok((size, Some(*link)))
    }
}

fn parse_target(text: &str) -> anyhow::Result<Target> {
    let payment = text.split_once(':').map_or(text, |(txid, _)| txid).parse().map(Target::Payment);
    let withdrawal = |_| text.parse().map(WithdrawalId).map(Target::Withdrawal);
    payment.or_else(withdrawal).ok().context("that is not a txid, or a withdrawal's number")
}

fn parse_size(text: &str) -> Result<Size, String> {
    if text == "all" { Ok(Size::All) } else { parse_coins(text).map(Size::Coins) }
}

fn parse_size_or_uri(text: &str) -> anyhow::Result<(Size, Option<Box<PaymentLink>>)> {
    if !text.contains(':') && !Invoice::is_meant_by(text.trim()) {
        return Ok((parse_size(text).map_err(anyhow::Error::msg)?, None));
    }
    let link = parse_link(text)?;
    let amount = link.amount.context("that URI has no amount; give one before it")?;
    Ok((Size::Coins(amount), Some(link)))
}

/// A bare account is refused, since whoever gives one may have meant an address.
fn parse_link(text: &str) -> Result<Box<PaymentLink>, LinkError> {
    match text.trim().parse() {
        Ok(QuayPayee::Account(_) | QuayPayee::Tagged(_)) => Err(LinkError::Account),
        _ => text.parse().map(Box::new),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Link;

    const ADDRESS: &str = "bcrt1qw508d6qejxtdg4y5r3zarvary0c5xw7kygt080";

    fn resolve(first: &str, to: Option<&str>) -> Option<(Size, Option<Address>)> {
        let to = to.map(parse_link).transpose().ok()?;
        Payee { first: parse_size_or_uri(first).ok()?, to }.resolve().ok()
    }

    #[test]
    fn a_uri_gives_the_amount_or_agrees_with_it() {
        let address = ADDRESS.parse::<Link>().unwrap().address;
        let amount = Amount::from_sat(150_000_001);
        let uri = |amount| Link { address: address.clone(), amount }.to_string();
        let (asking, bare) = (uri(Some(amount)), uri(None));
        assert_eq!(asking, format!("bitcoin:{ADDRESS}?amount=1.50000001"));
        let expected = Some((Size::Coins(amount), Some(address)));
        assert_eq!(resolve(&format!("{asking}&label=Caf%C3%A9&other=1"), None), expected);
        assert_eq!(resolve("1.50000001", Some(&asking)), expected);
        assert_eq!(resolve("1.50000001", Some(&bare.to_uppercase())), expected);
        for (first, to) in [
            ("2", Some(&*asking)),
            ("all", Some(&asking)),
            (&asking, Some(ADDRESS)),
            (&bare, None),
            (&format!("{asking}&req-payjoin=1"), None),
            (&format!("{bare}?amount=1e3"), None),
            ("bitcoiné:", None),
            (&format!("{asking}&amount=2"), None),
            ("1", Some("bcrt1pfeesnyr2tx")),
        ] {
            assert_eq!(resolve(first, to), None, "{first} {to:?}");
        }
    }
}
