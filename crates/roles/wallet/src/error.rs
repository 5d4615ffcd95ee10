//! Why a user's request came to nothing.

use bitcoin::Amount;
use quay_state::{Refusal, bridge::BridgeRefusal};

use crate::coins;

/// Each message says what happened and, where there is something to do, what.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "each variant's message describes it and its fields")]
pub enum Error {
    #[error(transparent)]
    Quay(#[from] quay_client::Error),
    #[error(transparent)]
    Keelchain(#[from] keel_client::Error),
    #[error("the request {0}")]
    Refused(Refusal),
    #[error("the transaction can't be built")]
    Graph(#[from] tx_graph::Error),
    #[error("Quay has no {0}; check that the network file is this bridge's")]
    Missing(&'static str),
    #[error(
        "Quay names a roster that the network file's operators never agreed to, so that or the file \
         may be forged; don't deposit"
    )]
    ForeignRoster,
    #[error(
        "the operators have changed, and Keelchain doesn't show that yet; deposit in a few blocks"
    )]
    Unposted,
    #[error("the wallet has {} confirmed and free on Keelchain, too little for {} and the fee", coins(*held), coins(*needed))]
    TooFewCoins { held: Amount, needed: Amount },
    #[error("the wallet has {} confirmed and free on Keelchain, too little for the fee", coins(*.0))]
    NothingToSpend(Amount),
    #[error(
        "a replacement must pay {0} units a vbyte, which is over the wallet's cap; name it with --fee-rate"
    )]
    RateTooHigh(u64),
    #[error(
        "the balance changed at each reading, since another program is paying from this wallet"
    )]
    BalanceChanging,
    /// A payment was replaced or undone while it was being looked up.
    #[error("Keelchain changed while it was being read; try again")]
    ChainChanging,
    #[error(
        "it would cost {}, and only {} is left of the {} that was agreed; run the command again to agree to more",
        coins(*fee), coins(*left), coins(*limit)
    )]
    OverLimit { fee: Amount, left: Amount, limit: Amount },
    #[error("an outside wallet has this one's Keelchain key; add --psbt, and have it sign that")]
    OutsideSigner,
    #[error(
        "that is not a single-key taproot descriptor for a test network, such as \
         tr([fingerprint/86h/1h/0h]tpub…/0/*), or its checksum is wrong"
    )]
    Descriptor,
    #[error("the descriptor gives only one key; customers' addresses need one that ends in /*")]
    NoWildcard,
    #[error("Quay keeps at most {0} of an account's addresses open at once")]
    TooManyAddresses(u64),
    #[error("it has good signatures of {got} of the account's owners, and needs {needed}")]
    TooFewSignatures { got: usize, needed: usize },
    #[error(transparent)]
    Invoice(#[from] quay_state::BadInvoice),
    #[error("no indexer answers, and only an indexer lists an account's locks")]
    NoIndexer,
    #[error("an invoice must last from one second to 364 days")]
    InvoiceLifetime,
    #[error(transparent)]
    InvoiceProof(#[from] quay_proof::BadInvoiceProof),
}

impl From<BridgeRefusal> for Error {
    fn from(refusal: BridgeRefusal) -> Self {
        Self::Refused(refusal.into())
    }
}
