//! The arguments of `swap`.

use std::net::SocketAddr;

use bitcoin::Amount;
use clap::{Args, Subcommand, value_parser};

use super::amounts::parse_coins;
use crate::swaps::{CONFIRMATIONS, CONFIRMATIONS_MAX};

/// Swaps with a maker, whom you need not trust. They need no operator.
#[derive(Debug, Subcommand)]
pub enum SwapCommand {
    /// Pay on Keelchain, and be paid on Quay.
    In(Taking),
    /// Pay on Quay, and be paid on Keelchain.
    Out {
        /// How much, and with whom.
        #[command(flatten)]
        taking: Taking,
        /// How deep the maker's payment must be before it gets yours. A deeper reorg can cost you both.
        #[arg(long, default_value_t = CONFIRMATIONS, value_parser = value_parser!(u32).range(1..=CONFIRMATIONS_MAX.into()))]
        confirmations: u32,
    },
    /// Find this wallet's swaps on both ledgers, and see each to its end or take its coins back. It needs
    /// only the words. With --no-wait it takes one step.
    Finish,
    /// Be a maker: swap this wallet's coins with anyone who asks, until you are stopped.
    Make(Making),
}

/// The arguments of `swap in` and `swap out`.
#[derive(Debug, Args)]
pub struct Taking {
    /// Coins to pay.
    #[arg(value_parser = parse_coins)]
    pub amount: Amount,
    /// The maker's URL.
    #[arg(long, env = "FERRY_MAKER")]
    pub maker: String,
    /// The most coins that the maker may keep. It is 1% of the amount, and 0.0001, unless you say.
    #[arg(long, value_parser = parse_coins)]
    pub max_fee: Option<Amount>,
}

/// The arguments of `swap make`.
#[derive(Debug, Args)]
pub struct Making {
    /// Where to serve takers. Put a proxy with TLS in front of it.
    #[arg(long, default_value = "127.0.0.1:8750")]
    pub listen: SocketAddr,
    /// Its share of each swap, in millionths, on top of what the ledgers charge it.
    #[arg(long, default_value_t = 1_000, value_parser = value_parser!(u32).range(..1_000_000))]
    pub fee_millionths: u32,
    /// The most coins in one swap.
    #[arg(long, default_value = "1", value_parser = parse_coins)]
    pub max_amount: Amount,
    /// How deep a taker's payment on Keelchain must be. A deeper reorg can cost the maker that swap.
    #[arg(long, default_value_t = CONFIRMATIONS, value_parser = value_parser!(u32).range(1..=CONFIRMATIONS_MAX.into()))]
    pub confirmations: u32,
    /// How many of its locks may wait for takers to pay. A taker who never does ties one up for 290 blocks.
    #[arg(long, default_value_t = 8)]
    pub max_unfunded: usize,
}
