//! The error that repeating a call won't mend.

use std::fmt;

/// The HTTP API answers 422 for this, and 503 for any other error.
#[derive(Debug)]
pub(crate) struct Invalid(pub String);

impl fmt::Display for Invalid {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        out.write_str(&self.0)
    }
}
