//! `ferry wallet verify`.

use std::{collections::HashMap, path::PathBuf};

use anyhow::{Context as _, ensure};
use bitcoin::Amount;
use indexer::history::date_of;
use params::coins;
use serde::de::IgnoredAny;
use serde_json::{from_str, json, value::RawValue};

use super::context::{Context, read_json};
use crate::{reserves::Reserves, statement::Statement};

/// The arguments of `ferry wallet verify`.
#[derive(Debug, clap::Args)]
pub struct Arguments {
    /// What `reserves` wrote, or what `statement --json` printed.
    file: PathBuf,
}

impl Arguments {
    pub(super) async fn run(self, context: &Context) -> anyhow::Result<()> {
        const NEITHER: &str = "that is neither a statement nor a proof of reserves";
        let text: Box<RawValue> = read_json(&self.file)?;
        let fields: HashMap<String, IgnoredAny> = from_str(text.get()).context(NEITHER)?;
        let checked = match fields.contains_key("challenge") {
            true => reserves(from_str(text.get()).context(NEITHER)?, context).await,
            false => statement(from_str(text.get()).context(NEITHER)?, context).await,
        };
        checked.with_context(|| format!("{} is not verified", self.file.display()))
    }
}

async fn statement(statement: Statement, context: &Context) -> anyhow::Result<()> {
    let (bridge, history) = context.connect().await?;
    let unproven = statement.verify(&bridge, &history).await?;
    let mut doubts = String::new();
    if let count @ 1.. = unproven.entries {
        doubts +=
            &format!("\n{count} of them have no proof of their own, and are on an indexer's word.");
    }
    if let count @ 1.. = unproven.without_details {
        doubts += &format!(
            "\nThe statement leaves out the address, memo and fee of {count} of them, which Quay proves."
        );
    }
    if let count @ 1.. = unproven.requests {
        doubts += &format!(
            "\nNo entry shows {count} of the account's requests. That they moved nothing is on an indexer's word."
        );
    }
    let Statement { account, from_ms, to_ms, opening_balance, closing_balance, .. } = statement;
    let [opening, closing] = [opening_balance, closing_balance].map(Amount::from_sat).map(coins);
    let (from, to, entries) = (date_of(from_ms), date_of(to_ms), statement.entries.len());
    context.print(
        &format!(
            "Verified: {account} went from {opening} at {from} to {closing} at {to}, by {entries} \
             entries.\nTheir numbers, references and keys are on its owner's word.{doubts}"
        ),
        &json!({
            "account": account, "from_ms": from_ms, "to_ms": to_ms, "entries": entries,
            "opening_balance": opening_balance, "closing_balance": closing_balance,
            "unproven_entries": unproven.entries, "unlisted_requests": unproven.requests,
            "entries_without_details": unproven.without_details,
        }),
    );
    Ok(())
}

async fn reserves(proof: Reserves, context: &Context) -> anyhow::Result<()> {
    let (bridge, history) = context.connect().await?;
    let it = proof.verify(&bridge, &history).await?;
    let (owed, held) = (coins(it.vault.minted), coins(it.vault.buried));
    let (signed, needed) = (it.owners_signed, it.owners_needed);
    // A hot key can move only its daily limit, so it doesn't show control of the balance.
    ensure!(
        signed >= needed,
        "it takes {needed} of the account's owners to move its {}, and {signed} signed; each adds a \
         signature with `ferry wallet reserves FILE --cosign`",
        coins(it.balance)
    );
    ensure!(
        it.vault.buried >= it.vault.minted,
        "Quay owes {owed}, and the vault holds only {held}"
    );
    let text = format!(
        "Verified: {} held {} at {}, after Quay's block {}. It now holds {}.\n\
         Its owners signed the challenge {:?}.\n\
         The vault now holds {held} on Keelchain, for the {owed} that Quay owes. It still has {} of the \
         {} outputs that the proof lists.",
        it.account,
        coins(it.balance),
        date_of(it.time_ms),
        it.height,
        coins(it.balance_now),
        it.challenge,
        it.outputs_still_held,
        it.outputs_listed,
    );
    context.print(&text, &it);
    Ok(())
}
