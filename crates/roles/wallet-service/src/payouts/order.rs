//! What a caller asks to have paid.

use anyhow::{Context, ensure};
use bitcoin::{Address, Amount, FeeRate};
use quay_state::{
    AccountId, Action, BadAccount, MAX_MEMO_BYTES, Network, PaymentTerms,
    bridge::{BridgeAction, Settings, Traffic},
};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;
use wallet::{Link, LinkError, QuayPayee};

use crate::names::check_name;

/// A payment to make.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub(crate) struct Order {
    /// For a transfer: a Quay account, a tagged address or an invoice. The last two become their
    /// account and their memo. For a withdrawal: a Keelchain address.
    pub to: String,
    /// What the payee gets. Fees come on top.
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
}

pub(crate) enum Payee {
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
            Payee::Account(id) => {
                ensure!(id.has_an_owner(), "nobody could spend what is paid to that account");
                let memo_bytes = self.memo.as_ref().map_or(0, String::len);
                ensure!(memo_bytes <= MAX_MEMO_BYTES, "the memo takes over {MAX_MEMO_BYTES} bytes");
                network.address_of(id).to_string()
            }
            Payee::Address(address) => {
                ensure!(self.memo.is_none(), "a payment to Keelchain can't carry a memo");
                let script = address.script_pubkey();
                let quote = settings.quote(FeeRate::ZERO, Traffic::default(), &script, amount);
                quote.map_err(|why| anyhow::anyhow!("a withdrawal {why}"))?;
                address.to_string()
            }
        };
        Ok(self)
    }

    pub fn payee(&self, network: &Network) -> anyhow::Result<Payee> {
        Payee::parse(&self.to, network).context("a payout's payee is damaged")
    }

    /// What pays it, with no key. Only a withdrawal has a `fee_max`.
    pub fn action(&self, network: &Network, fee_max: Amount) -> anyhow::Result<Action> {
        let (amount, memo) = (Amount::from_sat(self.amount), self.memo.clone().unwrap_or_default());
        Ok(match self.payee(network)? {
            Payee::Account(to) => Action::Transfer { to, amount, memo },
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
