//! Checks what a Quay node says, with no I/O and no copy of the state.

mod certificate;

pub use certificate::{Certificate, CertificateError, quorum, vote_namespace};
