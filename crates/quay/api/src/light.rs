//! A light operator has no accounts and no trie, so it sends most callers to another node.

use quay_client::wire::Code;
use replica::Head;

use crate::error::ApiError;

/// The refusal of a call that needs a full replica. Clients take it as a reason to ask another node.
pub(crate) fn refusal() -> ApiError {
    let why = "this operator is light, and holds no accounts: ask a sequencer or a relay";
    ApiError::new(Code::Behind, why)
}

/// `head`, unless it is light. An operator may turn light during a call, so check each head that is read.
pub(crate) fn full(head: Head) -> Result<Head, ApiError> {
    if head.state().is_light() { Err(refusal()) } else { Ok(head) }
}
