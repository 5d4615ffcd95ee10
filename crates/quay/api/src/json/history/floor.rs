//! Holding the history to a caller's `min_height`.

use indexer::Index;
use indexer::history::Coverage;
use quay_client::wire::Code;
use quay_state::QuayHeight;

use crate::error::ApiError;
use crate::service::Service;

impl Service {
    /// The index, once it has reached `min_height`. It takes each block before the replica does, unless
    /// its database has gone back.
    pub(super) async fn index_from(
        &self,
        min_height: Option<QuayHeight>,
    ) -> Result<&Index, ApiError> {
        let index = self.index()?;
        if let Some(height) = min_height.filter(|it| *it > QuayHeight::GENESIS) {
            self.reach(height).await?;
            check_reaches(&index.coverage().await?, height.0)?;
        }
        Ok(index)
    }
}

pub(super) fn check_reaches(
    &Coverage { height, .. }: &Coverage,
    wanted: u64,
) -> Result<(), ApiError> {
    let message = || format!("the index is at height {height}, short of {wanted}");
    (height >= wanted).then_some(()).ok_or_else(|| ApiError::new(Code::Behind, message()))
}
