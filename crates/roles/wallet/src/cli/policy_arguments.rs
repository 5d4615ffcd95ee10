//! The arguments of `policy`, `rotate` and `--unsigned`.

use std::path::PathBuf;

use bitcoin::Amount;
use clap::{Args, Subcommand};
use quay_state::AccountAddress;

use super::amounts::parse_coins;

/// How a request that needs several owners is saved.
#[derive(Debug, Default, Args)]
pub struct Unsigned {
    /// Send nothing, and write the request to this new file, for the account's owners to `sign`. It
    /// goes with `send`, `withdraw`, `cancel`, `reclaim`, `policy set` and `rotate`.
    #[arg(long, global = true, value_name = "FILE")]
    pub unsigned: Option<PathBuf>,
    /// For how long that request can be submitted: 72 by default, and 720 at most.
    #[arg(long, global = true, value_name = "HOURS", value_parser = clap::value_parser!(u64).range(1..=720))]
    pub(super) valid_hours: Option<u64>,
}

/// The commands of `ferry wallet policy`.
#[derive(Debug, Subcommand)]
pub enum PolicyCommand {
    /// Show the keys that act for the account, and what its hot key may still spend.
    Show,
    /// Replace all of those keys. The account and its deposit addresses stay as they are.
    Set(NewPolicy),
}

/// The arguments of `ferry wallet policy set`.
#[derive(Debug, Args)]
pub struct NewPolicy {
    /// An owner's key, as `ferry wallet key` shows it. Give it once for each, up to 15.
    #[arg(long = "owner", value_name = "KEY", required = true)]
    pub(super) owners: Vec<AccountAddress>,
    /// How many owners must sign a request.
    #[arg(long)]
    pub(super) threshold: u8,
    /// A key that may pay alone, up to the daily limit.
    #[arg(long, value_name = "KEY", requires = "daily_limit")]
    pub(super) hot_key: Option<AccountAddress>,
    /// The most coins that the hot key may spend in any 24 hours, fees included.
    #[arg(long, value_name = "COINS", requires = "hot_key", value_parser = parse_coins)]
    pub(super) daily_limit: Option<Amount>,
    /// Let the hot key pay only this account or Keelchain address. Give it once for each, up to 16.
    #[arg(long, value_name = "PAYEE", requires = "hot_key")]
    pub(super) allow: Vec<String>,
}

/// The arguments of `ferry wallet rotate`.
#[derive(Debug, Args)]
pub struct Rotation {
    /// The new key, of a wallet that was made with `new --account`.
    pub(super) new: AccountAddress,
    /// The key that it replaces, if that is not this wallet's.
    #[arg(long, value_name = "KEY")]
    pub(super) old: Option<AccountAddress>,
}
