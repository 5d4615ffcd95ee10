//! A user's side of the bridge.
//!
//! [`Bridge`] is a client of both ledgers for any number of users. It derives every address itself
//! and believes only proven answers. [`Keys`] are one user's, all from one mnemonic, and [`cli`] is
//! `ferry wallet`.

mod archive;
mod bridge;
pub mod bumps;
pub mod cli;
mod customers;
mod deposits;
mod descriptor;
mod error;
mod indexers;
mod invoices;
mod keychain;
mod keys;
mod link;
mod link_error;
mod locks;
pub mod lookalikes;
mod markers;
mod payees;
mod paying;
mod payment_link;
mod policies;
mod psbt;
mod roster_announcements;
pub mod swaps;
mod versions;
mod warnings;
mod withdrawals;
mod words;

pub use bridge::Bridge;
pub use customers::{Customers, Labelling, StrayPayment};
pub use deposits::{DepositAddress, DepositProgress};
pub use descriptor::Descriptor;
pub use error::Error;
pub use keychain::{ADDRESSES_A_CHAIN, Keychain, Place};
pub use keys::{ACCOUNTS_MAX, Keys};
pub use link::Link;
pub use link_error::LinkError;
pub use network_file::Public;
pub use params::coins;
pub use paying::{balance, payment};
pub use payment_link::{MAX_LINK_TEXT_BYTES, PaymentLink, QuayPayee};
pub use psbt::{PsbtError, Signed};
pub use warnings::Warning;
pub use withdrawals::WithdrawalProgress;
pub use words::{WordsError, mnemonic_in};
