//! `ferry wallet sign-refund`.

use std::path::PathBuf;

use anyhow::Context as _;
use base64::prelude::{BASE64_STANDARD, Engine};
use bitcoin::{Address, Psbt};
use serde_json::json;
use wallet::{cli::confirm, coins};

use super::context::Context;
use crate::deposits::sign_refund;

/// The arguments of `ferry wallet sign-refund`.
#[derive(Debug, clap::Args)]
pub struct Arguments {
    /// A file with the PSBT, in base64. The signed one is printed, for the service or for `broadcast`.
    file: PathBuf,
}

impl Arguments {
    pub(super) fn run(self, context: &Context) -> anyhow::Result<()> {
        let read = || {
            let text = String::from_iter(node_runtime::read_text(&self.file)?.split_whitespace());
            anyhow::Ok(Psbt::deserialize(&BASE64_STANDARD.decode(text)?)?)
        };
        let psbt = read()
            .with_context(|| format!("can't read {} as a PSBT in base64", self.file.display()))?;
        let signed = sign_refund(psbt, &context.keys()?)?;
        for output in &signed.unsigned_tx.output {
            let address = Address::from_script(&output.script_pubkey, keel_client::NETWORK)?;
            eprintln!("Refund {} to {address}.", coins(output.value));
        }
        eprintln!("The miners get {}.", coins(signed.fee()?));
        if !context.yes {
            confirm()?;
        }
        let text = BASE64_STANDARD.encode(signed.serialize());
        context.print(&text, &json!({ "psbt": text }));
        Ok(())
    }
}
