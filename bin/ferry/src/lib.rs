//! Every command of Ferrybridge: those of [`ferryd`], the wallet, the devnet and the test tools.

mod audit;
mod devnet;
mod keelchain;

use std::process::ExitCode;

use clap::Parser;
use ferryd::block_on;

/// A bridge between Keelchain, a slow base ledger, and Quay, a fast one.
#[derive(Parser)]
#[command(version)]
enum Cli {
    /// Run a whole bridge on this machine, and show a deposit and a withdrawal crossing it.
    Devnet(devnet::Arguments),
    /// Run the simulated base ledger.
    Keelchain(keelchain::Arguments),
    #[command(flatten)]
    Node(ferryd::Command),
    /// Deposit, send and withdraw coins.
    Wallet(Box<wallet::cli::Arguments<wallet_service::cli::Command>>),
    /// Show the whole bridge at a glance. Exits 1 if anything needs attention.
    Status(inspect::status::Arguments),
    /// Found a bridge among parties who each keep their own keys.
    #[command(subcommand)]
    Ceremony(ceremony::cli::Command),
    /// Serve the web app on this machine, against the Keelchain node of your choice.
    Web(web::Arguments),
    Bench(harness::bench::Bench),
    Host(harness::cluster::Host),
    /// Check the five promises against the record of a run. Exits 1 if one broke or work is
    /// unfinished, and 2 if the record can't be judged.
    Audit(audit::Arguments),
    #[command(hide = true)]
    Cheat(harness::cheats::Corruptible),
    #[command(hide = true)]
    Proxies(harness::cluster::ProxyProcess),
}

/// Runs the command that the process's arguments name.
pub fn main() -> ExitCode {
    ferryd::main(run)
}

/// The first few commands choose their own exit code. The others succeed, or fail with an error.
fn run(command: Cli) -> anyhow::Result<ExitCode> {
    match command {
        Cli::Devnet(arguments) => return block_on(devnet::run(arguments)),
        Cli::Status(arguments) => return block_on(inspect::status::run(arguments)),
        Cli::Node(command) => return command.run(),
        Cli::Bench(bench) => return Ok(bench.main()),
        Cli::Audit(arguments) => return audit::run(&arguments),
        Cli::Keelchain(arguments) => keelchain::run(arguments),
        Cli::Wallet(arguments) => block_on(wallet_service::cli::run(*arguments)),
        Cli::Ceremony(step) => block_on(ceremony::cli::run(step)),
        Cli::Web(arguments) => arguments.main(),
        Cli::Host(host) => host.main(),
        Cli::Cheat(node) => node.main(),
        Cli::Proxies(proxies) => proxies.main(),
    }?;
    Ok(ExitCode::SUCCESS)
}
