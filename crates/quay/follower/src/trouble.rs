//! Why following is interrupted, or ends.

use std::sync::Arc;

use node_runtime::Alarm;
use quay_client::wire::Code;
use quay_client::{Error, Fork};
use replica::ConfirmError;

/// Why a follower has stopped. Each is also raised as an alarm, and none mends itself.
#[derive(Debug, thiserror::Error)]
pub enum Stopped {
    /// Two nodes showed certificates for rival blocks.
    #[error(transparent)]
    Fork(Arc<Fork>),
    /// A certified block is invalid, contradicts an earlier one or has newer rules, or the disk failed.
    #[error(transparent)]
    Replica(ConfirmError),
}

impl Stopped {
    /// Its alarm.
    pub fn alarm(&self) -> Alarm {
        match self {
            Self::Fork(_) | Self::Replica(ConfirmError::Conflict { .. }) => Alarm::QuayForked,
            Self::Replica(ConfirmError::Store(_)) => Alarm::DiskFailed,
            Self::Replica(ConfirmError::UnknownRules(_)) => Alarm::UnknownRules,
            Self::Replica(_) => Alarm::QuayInvalidBlock,
        }
    }
}

/// Why following was interrupted.
#[derive(Debug, thiserror::Error)]
pub(crate) enum Trouble {
    #[error(transparent)]
    Fatal(Stopped),
    #[error("the nodes no longer keep that height")]
    Pruned,
    #[error("retired keys could have signed those blocks")]
    Forgeable,
    #[error("the replica has changed its kind")]
    OtherKind,
    #[error("{0}")]
    Passing(String),
}

impl Trouble {
    pub(crate) fn passing(why: impl ToString) -> Self {
        Self::Passing(why.to_string())
    }
}

impl From<Error> for Trouble {
    fn from(error: Error) -> Self {
        match error {
            Error::Fork(fork) => Self::Fatal(Stopped::Fork(fork)),
            Error::Refused(problem) if problem.code == Code::Pruned => Self::Pruned,
            other => Self::Passing(other.to_string()),
        }
    }
}

impl From<ConfirmError> for Trouble {
    fn from(error: ConfirmError) -> Self {
        match error {
            ConfirmError::OtherKind => Self::OtherKind,
            _ if error.is_fatal() => Self::Fatal(Stopped::Replica(error)),
            _ => Self::passing(error),
        }
    }
}

pub(crate) async fn blocking<T: Send + 'static>(
    job: impl FnOnce() -> T + Send + 'static,
) -> Result<T, Trouble> {
    tokio::task::spawn_blocking(job).await.map_err(|error| match error.try_into_panic() {
        Ok(panic) => std::panic::resume_unwind(panic),
        Err(cancelled) => Trouble::Passing(cancelled.to_string()),
    })
}
