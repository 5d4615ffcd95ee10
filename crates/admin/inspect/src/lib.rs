//! Looking at a bridge ([`status`]) and at one node ([`doctor`]) from outside. Neither changes
//! anything, and both are of most use when something is down, so neither stops at the first trouble.
//! [`upgrade`] converts a node's folder, and finds it as `doctor` does. [`last_state`] gets a halted Quay's.

mod bridge_summary;
mod caller;
pub mod doctor;
pub mod last_state;
pub mod status;
pub mod upgrade;

use std::time::Duration;

/// How long any one node has to answer.
const PATIENCE: Duration = Duration::from_secs(10);

/// Makes a stranger's words safe to print: a terminal obeys control characters.
fn printable(text: &str) -> String {
    const CHARACTERS_MAX: usize = 400;
    text.chars().map(|it| if it.is_control() { ' ' } else { it }).take(CHARACTERS_MAX).collect()
}
