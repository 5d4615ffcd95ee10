//! Getting the user's yes to a payment.

use std::io::{IsTerminal, stdin};

use anyhow::ensure;

/// Fails unless the user agrees, on a terminal, to what has just been shown.
pub fn confirm() -> anyhow::Result<()> {
    ensure!(
        stdin().is_terminal(),
        "nothing was sent: there is no terminal to ask on, so add --yes"
    );
    eprint!("Go ahead? [y/N] ");
    let answer = stdin().lines().next().transpose()?.unwrap_or_default();
    ensure!(["y", "yes"].contains(&&*answer.trim().to_lowercase()), "nothing was sent");
    Ok(())
}
