//! What a wallet file remembers of a payment, so that it is made once.

use bitcoin::{Amount, ScriptBuf, hashes::sha256};
use quay_state::{AccountId, Action, Digest, RequestId, bridge::BridgeAction};
use serde::{Deserialize, Serialize};

use crate::versions::Versions;

/// A payment whose result nobody has been told.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Record {
    pub(super) payment: Payment,
    /// How it was made. It is `None` if its nonce is spent, and no node shows by which request.
    pub(super) made: Option<Made>,
    pub(super) began_ms: u64,
    #[serde(default)]
    pub(super) asked: Asked,
    /// Whether its command has failed, saying that it can't finish this and that `--again` goes on.
    #[serde(default)]
    pub(super) is_given_up: bool,
    /// Whether `status` has seen a spend of its coins buried. It is then kept only for its command.
    #[serde(default)]
    pub(super) is_settled: bool,
}

impl Record {
    pub(super) fn new(payment: Payment, made: Option<Made>, began_ms: u64, asked: Asked) -> Self {
        Self { payment, made, began_ms, asked, is_given_up: false, is_settled: false }
    }

    /// Whether a command that `asked` for `payment` means this one. `all` may come to any amount.
    pub(super) fn is_for(&self, payment: Option<&Payment>, asked: Asked) -> bool {
        payment.is_some_and(|payment| match asked.is_all && self.asked.is_all {
            true => payment.with(self.payment.amount()) == self.payment,
            false => *payment == self.payment,
        })
    }
}

/// How a command asked for its payment, so that the same command knows it for its own.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(super) struct Asked {
    /// How many times it had `--again`.
    pub(super) again: u8,
    /// Whether its amount was `all`, which is another number once the payment is made.
    pub(super) is_all: bool,
    /// The hash of its `--id`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(super) id: Option<sha256::Hash>,
}

impl Asked {
    /// Whether this asks for one more payment than `earlier` did. No command passes over its own.
    pub(super) fn passes_over(self, earlier: Self) -> bool {
        self.id.zip(earlier.id).map_or(self.again > earlier.again, |(one, other)| one != other)
    }
}

/// What a command pays. Fees are left out, as they may differ from one run to the next.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(super) enum Payment {
    Deposit {
        amount: Amount,
    },
    OnKeelchain {
        script: ScriptBuf,
        amount: Amount,
    },
    Send {
        to: AccountId,
        amount: Amount,
        memo: String,
    },
    Withdrawal {
        script: ScriptBuf,
        amount: Amount,
    },
    /// A lock or a `send-many`, by its [`quay_state::PaymentTerms`].
    Other {
        payee: Digest,
        amount: Amount,
    },
}

/// How a payment was made.
#[derive(Clone, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(super) enum Made {
    /// Quay accepted this request, and gave this number to what it made.
    OnQuay(RequestId, Option<u64>),
    /// These transactions are signed, and may have been sent.
    OnKeelchain(Versions),
}

impl Payment {
    pub(super) fn amount(&self) -> Amount {
        let (Self::Deposit { amount }
        | Self::OnKeelchain { amount, .. }
        | Self::Send { amount, .. }
        | Self::Withdrawal { amount, .. }
        | Self::Other { amount, .. }) = self;
        *amount
    }

    /// The same payment, but of another amount.
    pub(super) fn with(&self, amount: Amount) -> Self {
        match self.clone() {
            Self::Deposit { .. } => Self::Deposit { amount },
            Self::OnKeelchain { script, .. } => Self::OnKeelchain { script, amount },
            Self::Send { to, memo, .. } => Self::Send { to, amount, memo },
            Self::Withdrawal { script, .. } => Self::Withdrawal { script, amount },
            Self::Other { payee, .. } => Self::Other { payee, amount },
        }
    }

    pub(super) fn of(action: &Action) -> Option<Self> {
        match action.plain().clone() {
            Action::Transfer { to, amount, memo } => Some(Self::Send { to, amount, memo }),
            Action::Bridge(
                BridgeAction::Withdraw { script, amount, .. }
                | BridgeAction::WithdrawWithoutDeadline { script, amount, .. },
            ) => Some(Self::Withdrawal { script, amount }),
            other => other.terms().map(|it| Self::Other { payee: it.payee, amount: it.amount }),
        }
    }
}
