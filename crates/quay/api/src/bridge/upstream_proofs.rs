//! A light operator has no trie, so it proves its crossings with rows that it reads from a sequencer.

use quay_client::wire::Code;
use quay_proof::ProvenRead;
use quay_state::{AccountId, Blob, keys};
use replica::Head;

use crate::error::ApiError;
use crate::service::Service;

/// A sequencer's rows may have changed between its block and this node's. That is rare, so a few tries do.
const PROOF_TRIES: usize = 3;

impl Service {
    /// Makes a few tries at an answer that a light node proves by [`Service::prove`].
    pub(crate) async fn with_tries<T, F>(&self, answer: impl Fn() -> F) -> Result<T, ApiError>
    where
        F: Future<Output = Result<T, ApiError>>,
    {
        for _ in 1..PROOF_TRIES {
            match answer().await {
                Err(error) if error.0.code == Code::Behind && self.replica.is_light() => {}
                answered => return answered,
            }
        }
        answer().await
    }

    /// `head`, or for a light one a newer head, with the rows that a list of `account`'s crossings reads.
    pub(crate) async fn with_lists_of(
        &self,
        head: &Head,
        account: AccountId,
    ) -> Result<Head, ApiError> {
        if !head.state().is_light() {
            return Ok(head.clone());
        }
        let keys =
            [keys::finished_counts(&account).bytes(), keys::newest_withdrawals(&account).bytes()]
                .map(Blob::clone);
        let read = self.read_upstream(keys.to_vec()).await?;
        // The rows may name a withdrawal that `head` lacks.
        self.reach(read.head.header.height).await?;
        let head = self.replica.head();
        if !head.state().is_light() {
            return Ok(head);
        }
        let rows = keys.iter().zip(&read.values).map(|(key, row)| (&**key, row.value.as_deref()));
        head.with_rows(rows).map_err(|error| ApiError::new(Code::Internal, error))
    }

    /// A sequencer's proof that `keys` have the values that they have in the light `head`.
    pub(crate) async fn prove(&self, head: &Head, keys: Vec<Blob>) -> Result<ProvenRead, ApiError> {
        let read = self.read_upstream(keys.clone()).await?;
        let mut rows = keys.iter().zip(&read.values);
        let height = read.head.header.height;
        if height >= head.height() && rows.all(|(key, row)| head.state().read(key) == row.value) {
            return Ok(read);
        }
        self.reach(height).await?;
        Err(ApiError::new(Code::Behind, "the rows changed while this node fetched their proof"))
    }

    async fn read_upstream(&self, keys: Vec<Blob>) -> Result<ProvenRead, ApiError> {
        let unanswered = || ApiError::new(Code::Busy, "no sequencer gives this light node a proof");
        self.sink.prove(keys, self.replica.head().height()).await.ok_or_else(unanswered)
    }
}
