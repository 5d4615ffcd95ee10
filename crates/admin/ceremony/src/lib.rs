//! Founding a bridge among parties who each keep their own keys.
//!
//! Only public files change hands. Each party signs its [`MemberKeys`], in a file called a card.
//! Any one of them gathers those into a [`GenesisSpec`] and pays for the batons, which makes a
//! [`FundedGenesis`]. Each party then checks the funded genesis against its own key and its own
//! Keelchain node, and derives the genesis for itself.
//!
//! The vault starts empty, so there is no graph to sign and nothing to lose if a party walks away:
//! operators deposit their bonds once the bridge runs. Or the deed names a [`Predecessor`], whose
//! balances and vault the new bridge takes over.

pub mod cli;
mod configs;
mod funded_genesis;
mod genesis_spec;
mod member_keys;
mod overrides;
mod refounding;

pub use funded_genesis::{Burial, FundedGenesis};
pub use genesis_spec::{GenesisSpec, Terms};
pub use member_keys::{MemberKeys, Party, Seat};
pub use overrides::Override;
pub use refounding::Predecessor;
