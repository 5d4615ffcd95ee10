//! Ending in good order when the output can't be written, as in `ferry status | head -1`.

use std::io::{Write, stderr};
use std::{panic, process};

/// How `println!` and `eprintln!` begin their panic. They report a failure in no other way.
const FAILED_PRINT: &str = "failed printing to ";

/// Makes a failed print an error, in place of a panic. Restoring SIGPIPE would do that for pipes
/// alone, and would let a peer that hangs up end a node.
pub(crate) fn is_an_error() {
    let report = panic::take_hook();
    panic::set_hook(Box::new(move |panic| {
        let Some(message) = panic.payload_as_str().filter(|it| it.starts_with(FAILED_PRINT)) else {
            return report(panic);
        };
        _ = writeln!(stderr(), "Error: {message}");
        process::exit(1);
    }));
}
