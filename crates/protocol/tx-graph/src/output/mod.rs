//! A type for each kind of output. Each owns its scripts, and has a method for each way to spend it.

pub mod anchor;
mod claimant_paths;
mod deposit;
mod escape_connector;
mod key;
mod lot;
mod recovery;
mod release_connector;
mod rescue;
mod sealed;
mod swap;
mod take_connector;

pub(crate) use claimant_paths::ClaimantPaths;
pub use deposit::DepositOutput;
pub(crate) use deposit::OwnPaths;
pub use escape_connector::EscapeConnector;
pub use key::KeyOutput;
pub use lot::LotOutput;
pub(crate) use lot::RedeemPaths;
pub use recovery::{EscapeKind, EscapePaths, EscapeScript};
pub use release_connector::ReleaseConnector;
pub(crate) use rescue::RescueTree;
pub use sealed::SealedOutput;
pub use swap::SwapOutput;
pub use take_connector::TakeConnector;

/// Gives an output type the two methods that all of them share.
macro_rules! pays_to_taproot {
    ($($output:ty),*) => {$(
        impl $output {
            /// The script that the output pays.
            pub fn script_pubkey(&self) -> &bitcoin::Script {
                self.taproot.script_pubkey()
            }

            /// An output of this kind holding `value`.
            pub fn holding(&self, value: bitcoin::Amount) -> bitcoin::TxOut {
                self.taproot.holding(value)
            }
        }
    )*};
}

pays_to_taproot!(
    DepositOutput<'_>,
    EscapeConnector,
    TakeConnector,
    KeyOutput,
    LotOutput,
    SealedOutput,
    SwapOutput,
    ReleaseConnector
);
