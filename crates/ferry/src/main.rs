//! The one command of Ferrybridge.

use clap::Parser;

/// A bridge between Keelchain, a slow base ledger, and Quay, a fast one.
#[derive(Parser)]
#[command(version)]
struct Cli {}

fn main() -> anyhow::Result<()> {
    Cli::parse();
    Ok(())
}
