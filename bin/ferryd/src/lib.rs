//! The commands that a node's machine needs: its role, and `keys` and `doctor`, which open its key.
//!
//! `ferryd` has only these, so it holds no cheat, harness or simulated chain. `ferry` has them too.

mod allocator;
mod closed_output;
mod keys;

use std::{any::TypeId, path::PathBuf, process::ExitCode};

use clap::builder::{PathBufValueParser, TypedValueParser};
use clap::{Args, Parser};

/// The nodes of a bridge between Keelchain, a slow base ledger, and Quay, a fast one.
#[derive(Parser)]
#[command(version)]
#[expect(private_interfaces, reason = "only the parser makes one")]
pub enum Command {
    /// Order Quay's requests into blocks, as one of its sequencers.
    Sequencer(Sequencer),
    /// Follow Quay and serve its API, so that readers add no load to the sequencers.
    Relay(Relay),
    /// Front withdrawals, sign graphs and guard the vault, as one of the bridge's operators.
    Operator(Operator),
    /// Challenge false claims. It needs no coins and no key.
    Watcher(watcher::Arguments),
    /// Pay depositors before their mint, out of your own Quay coins, for a fee.
    Lender(Lender),
    /// Check that a node of any role is fit to run, before or while it does. Exits 1 if not.
    Doctor(inspect::doctor::Arguments),
    /// Convert the folder of a node that the earlier release ran, once Quay has halted.
    Upgrade(inspect::upgrade::Arguments),
    /// Make, check and copy a node's encrypted key file, and collect what it has earned.
    #[command(subcommand)]
    Keys(keys::Command),
}

/// With no command, it runs the sequencer's node.
#[derive(Args)]
struct Sequencer {
    /// The sequencer's TOML file. `config/sequencer.toml` is a commented example.
    #[arg(long, value_name = "FILE", global = true, default_value = "sequencer.toml")]
    config: PathBuf,
    #[command(subcommand)]
    command: Option<sequencer::cli::Command>,
}

#[derive(Args)]
struct Relay {
    /// The relay's TOML file. `config/relay.toml` is a commented example.
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// As `index = true`: keep the history from the genesis on, and raise an alarm if any is lacking.
    #[arg(long)]
    index: bool,
}

/// With no command, it runs the operator's node.
#[derive(Args)]
struct Operator {
    /// The operator's TOML file. `config/operator.toml` is a commented example.
    #[arg(long, value_name = "FILE", global = true, default_value = "operator.toml")]
    config: PathBuf,
    #[command(subcommand)]
    command: Option<operator::cli::Command>,
}

/// With no command, it runs the lender's node.
#[derive(Args)]
struct Lender {
    /// The lender's TOML file. `config/lender.toml` is a commented example.
    #[arg(long, value_name = "FILE", global = true, default_value = "lender.toml")]
    config: PathBuf,
    #[command(subcommand)]
    command: Option<lender::cli::Command>,
}

impl Command {
    /// Runs it to its end. Only `doctor` chooses its own exit code.
    pub fn run(self) -> anyhow::Result<ExitCode> {
        if let Self::Sequencer(Sequencer { command: None, .. })
        | Self::Operator(Operator { command: None, .. })
        | Self::Lender(Lender { command: None, .. })
        | Self::Relay(_)
        | Self::Watcher(_) = self
        {
            node_runtime::outlive_hangups()?;
        }
        match self {
            // It is nearly always idle, and huge pages would be a third of its memory.
            Self::Watcher(_) => allocator::be_frugal(),
            _ => allocator::be_frugal_once_large(),
        }
        match self {
            Self::Sequencer(Sequencer { config, command }) => match command {
                None => sequencer::main(&config),
                Some(command) => block_on(sequencer::cli::run(&config, command)),
            },
            Self::Operator(Operator { config, command }) => match command {
                None => operator::main(&config),
                Some(command) => block_on(operator::cli::run(&config, command)),
            },
            Self::Lender(Lender { config, command }) => match command {
                None => lender::main(&config),
                Some(command) => block_on(lender::cli::run(&config, command)),
            },
            Self::Relay(Relay { config, index }) => relay::main(&config, index),
            Self::Watcher(arguments) => watcher::main(arguments),
            Self::Upgrade(arguments) => block_on(inspect::upgrade::run(arguments)),
            Self::Keys(command) => keys::run(command),
            Self::Doctor(arguments) => return block_on(inspect::doctor::run(arguments)),
        }?;
        Ok(ExitCode::SUCCESS)
    }
}

/// A binary's `main`: sets the allocator up, parses the command line, and prints any error of `run`.
pub fn main<Cli: Parser>(run: fn(Cli) -> anyhow::Result<ExitCode>) -> ExitCode {
    allocator::share_pages_between_threads();
    closed_output::is_an_error();
    let mut command = expanding_paths(Cli::command());
    let parsed = Cli::from_arg_matches_mut(&mut command.get_matches_mut());
    run(parsed.unwrap_or_else(|error| error.format(&mut command).exit())).unwrap_or_else(|error| {
        eprintln!("Error: {error:#}");
        match error.is::<node_runtime::Repeated>() {
            true => node_runtime::Repeated::EXIT_STATUS.into(),
            false => ExitCode::FAILURE,
        }
    })
}

/// Has every argument that is a path, of `command` and of its subcommands, take `~` for the home folder.
fn expanding_paths(command: clap::Command) -> clap::Command {
    let expanding = |argument: clap::Arg| {
        if argument.get_value_parser().type_id() != TypeId::of::<PathBuf>() {
            return argument;
        }
        argument.value_parser(PathBufValueParser::new().map(node_runtime::typed_path))
    };
    command.mut_args(expanding).mut_subcommands(expanding_paths)
}

/// For commands that aren't nodes. A node sizes its own runtime.
pub fn block_on<T>(command: impl Future<Output = anyhow::Result<T>>) -> anyhow::Result<T> {
    tokio::runtime::Runtime::new()?.block_on(command)
}
