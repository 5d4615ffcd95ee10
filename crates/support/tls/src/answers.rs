//! Reading an answer from a server that isn't trusted to end it.

/// Why an answer was not read to its end.
#[derive(Debug, thiserror::Error)]
pub enum Unread {
    /// It is longer than any honest one.
    #[error("its answer is too long")]
    TooLong,
    /// It broke off.
    #[error(transparent)]
    Broken(#[from] reqwest::Error),
}

/// The body of `answer`, unless that is over `bytes_max`.
pub async fn read_at_most(
    mut answer: reqwest::Response,
    bytes_max: usize,
) -> Result<Vec<u8>, Unread> {
    let mut body = Vec::new();
    while let Some(chunk) = answer.chunk().await? {
        if body.len() + chunk.len() > bytes_max {
            return Err(Unread::TooLong);
        }
        body.extend_from_slice(&chunk);
    }
    Ok(body)
}
