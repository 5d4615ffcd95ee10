//! `ferry wallet reserves`.

use std::path::PathBuf;

use anyhow::Context as _;
use serde_json::json;

use super::context::{Context, read_json};
use crate::reserves::Reserves;

/// The arguments of `ferry wallet reserves`.
#[derive(Debug, clap::Args)]
pub struct Arguments {
    /// The file to write.
    file: PathBuf,
    /// Words of the auditor's choosing, so that an old or borrowed proof won't do.
    #[arg(long, value_name = "TEXT", required_unless_present = "cosign")]
    challenge: Option<String>,
    /// Add this wallet's signature to the proof in FILE, as another of the account's owners. It needs
    /// no connection.
    #[arg(long, conflicts_with = "challenge")]
    cosign: bool,
}

impl Arguments {
    pub(super) async fn run(self, context: &Context) -> anyhow::Result<()> {
        let (key, file) = (context.keys()?.account, &self.file);
        let (proof, written);
        match self.challenge {
            Some(challenge) => {
                proof = Reserves::prove(&context.connect().await?.0, &key, challenge).await?;
                written = node_runtime::create_file(file, &serde_json::to_vec(&proof)?, 0o644);
            }
            None => {
                let mut earlier: Reserves = read_json(file)?;
                earlier.sign(context.network.load()?.network.id, &key)?;
                (written, proof) = (std::fs::write(file, serde_json::to_vec(&earlier)?), earlier);
            }
        }
        written.with_context(|| format!("can't write {}", file.display()))?;
        let Reserves { account, challenge, .. } = proof;
        context.print(
            &format!(
                "Signed for {account}, with the challenge {challenge:?}.\n\
                 Anyone can check it with `ferry wallet verify {}`.",
                file.display()
            ),
            &json!({ "account": account, "challenge": challenge, "file": file }),
        );
        Ok(())
    }
}
