//! The commands that this crate adds to `ferry wallet`.

mod context;
mod pay_batch;
mod reserves;
mod serve;
mod sign_refund;
mod statement;
mod verify;

use clap::Subcommand;
use context::Context;
use serde_json::json;
use wallet::cli::Arguments;

/// Every command of `ferry wallet`.
#[derive(Debug, Subcommand)]
#[allow(missing_docs, reason = "a comment on a flattened variant would be help for no command")]
#[allow(clippy::large_enum_variant, reason = "one is made in a run")]
pub enum Command {
    #[command(flatten)]
    Personal(wallet::cli::Command),
    #[command(flatten)]
    Business(Business),
}

/// What a business does besides.
#[derive(Debug, Subcommand)]
#[allow(clippy::large_enum_variant, reason = "one is made in a run")]
pub enum Business {
    /// Serve the account over HTTP: payouts that happen once, invoices, customers' addresses, and a
    /// feed of credits and debits.
    Serve(serve::Serve),
    /// Pay each row of a CSV file once, however often this is run or killed.
    PayBatch(pay_batch::PayBatch),
    /// List the account's credits and debits between two dates, with its proven balance at each. It
    /// prints CSV, or with --json a document for `verify`.
    Statement(statement::Arguments),
    /// Write a proof of reserves: the account's certified balance, signed by this wallet's key.
    Reserves(reserves::Arguments),
    /// Check somebody's statement or proof of reserves. It needs no wallet.
    Verify(verify::Arguments),
    /// Sign the Refund of a customer's or an invoice's deposit, which the service gave as a PSBT. It
    /// needs no network.
    SignRefund(sign_refund::Arguments),
}

/// Runs one command, and prints its result.
#[tasks::boxed(?Send)]
pub async fn run(arguments: Arguments<Command>) -> anyhow::Result<()> {
    let Arguments { wallet, network, json, yes, no_wait, again, id, unsigned, command } = arguments;
    let command = match command {
        Command::Business(command) => command,
        Command::Personal(command) => {
            let arguments =
                Arguments { wallet, network, json, yes, no_wait, again, id, unsigned, command };
            return wallet::cli::run(arguments).await;
        }
    };
    let context = Context { wallet, network, json, yes, again, database: <_>::default() };
    let done = async {
        anyhow::ensure!(
            id.is_none() && unsigned.unsigned.is_none(),
            "--id and --unsigned go with a single payment"
        );
        match command {
            Business::Serve(it) => it.run(&context).await,
            Business::PayBatch(it) => it.run(&context).await,
            Business::Statement(it) => it.run(&context).await,
            Business::Reserves(it) => it.run(&context).await,
            Business::Verify(it) => it.run(&context).await,
            Business::SignRefund(arguments) => arguments.run(&context),
        }
    };
    let mut done = done.await;
    if let Some(database) = context.database.get() {
        done = done.and(database.close().await);
    }
    done.inspect_err(|error| context.print_json(&json!({ "error": format!("{error:#}") })))
}
