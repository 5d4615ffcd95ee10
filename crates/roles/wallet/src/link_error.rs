//! Why a link, an address or an invoice's code is refused.

use quay_state::{BadAccount, BadInvoice};

/// Why a text can't be paid.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each variant's message describes it")]
pub enum LinkError {
    #[error("that is not a Keelchain address; check it for a wrong character")]
    Address,
    #[error("that is not a bitcoin: link with a Keelchain address in it")]
    NoAddress,
    #[error("that is a Quay account; pay it with `ferry wallet send`")]
    Account,
    #[error("that address is for another chain; Keelchain's begin with bcrt1")]
    Network,
    #[error("anyone could spend what is paid to that address")]
    Unguarded,
    #[error("nobody could spend what is paid to that address: its key is not on the curve")]
    OffCurve,
    #[error("that link's amount is not a number of coins, with at most 8 decimals")]
    Amount,
    #[error("that link gives its {0} twice")]
    Repeated(String),
    #[error("that link requires a feature that this wallet lacks")]
    Required,
    #[error(transparent)]
    Quay(#[from] BadAccount),
    #[error(transparent)]
    Invoice(#[from] BadInvoice),
    #[error("that link's amount is not its invoice's, so it was changed after it was made")]
    Altered,
    #[error("a link's {field} may have at most {bytes_max} bytes, and no control characters")]
    Text { field: &'static str, bytes_max: usize },
}
