//! The commands that read the books.

use anyhow::Context;

use crate::{Console, Statement};

/// A way to read the books.
#[derive(clap::Subcommand)]
pub enum Reading {
    /// Show what it has earned and paid, where its capital is, and when that comes back.
    Books {
        /// Print JSON, with amounts in units.
        #[arg(long)]
        json: bool,
        /// Print the whole books as CSV: a line for each item that each transaction changed.
        #[arg(long, conflicts_with = "json")]
        csv: bool,
    },
    /// Print the link that opens the same in a browser. Whoever has it can read the books.
    Console,
}

impl Reading {
    /// The running node's console is quickest and needs no key. `unaided` does without it.
    pub async fn run(
        self,
        console: Option<Console>,
        unaided: impl AsyncFnOnce() -> anyhow::Result<Statement>,
    ) -> anyhow::Result<()> {
        let console = console.context("the configuration has no `console_listen`");
        let Self::Books { json, csv } = self else {
            println!("{}", console?.link()?);
            return Ok(());
        };
        let statement = match async { console?.ask_for(csv).await }.await {
            Ok(statement) => statement,
            Err(why) => {
                eprintln!("Reading both ledgers, since {why}.");
                unaided().await?
            }
        };
        match json {
            _ if csv => statement.write_csv(std::io::stdout().lock())?,
            true => println!("{}", serde_json::to_string_pretty(&statement.abridged())?),
            false => print!("{statement}"),
        }
        Ok(())
    }
}
