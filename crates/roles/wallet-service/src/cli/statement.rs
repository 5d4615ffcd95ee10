//! `ferry wallet statement`.

use indexer::history::date_of;
use quay_state::AccountAddress;

use super::context::{Context, Place};
use crate::{
    batch::write_statement,
    statement::{Statement, period_ms},
};

/// The arguments of `ferry wallet statement`.
#[derive(Debug, clap::Args)]
pub struct Arguments {
    /// Its first day in UTC, such as 2027-01-01, or its first moment, such as
    /// 2027-01-01T00:00:00+01:00. By default, the account's beginning.
    #[arg(long, value_name = "DATE")]
    from: Option<String>,
    /// Its last day, or the moment at which it ends. By default, now.
    #[arg(long, value_name = "DATE")]
    to: Option<String>,
    /// Another account than the wallet's. No wallet is then needed.
    #[arg(long)]
    account: Option<AccountAddress>,
    #[command(flatten)]
    place: Place,
}

impl Arguments {
    pub(super) async fn run(self, context: &Context) -> anyhow::Result<()> {
        let period = period_ms(self.from.as_deref(), self.to.as_deref())?;
        let public = context.network.load()?;
        let id = match self.account {
            Some(account) => account.on(&public.network)?,
            None => context.keys()?.account.id(),
        };
        let account = self.place.open(context, public, id).await?;
        let statement =
            Statement::of(&account, period, u32::MAX).await?.map_err(anyhow::Error::msg)?;
        if !statement.is_whole && self.to.is_some() {
            eprintln!("That period isn't over, so this ends at {}.", date_of(statement.to_ms));
        }
        context.print_json(&statement);
        if !context.json {
            write_statement(std::io::stdout().lock(), &statement)?;
        }
        Ok(())
    }
}
