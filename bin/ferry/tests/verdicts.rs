//! Asking Quay until its answer doesn't depend on the load.

use std::time::Duration;

use quay_client::{Client, Error, Proven};
use quay_state::{Outcome, Refusal, Rejection, Request};

use crate::wallet::user::PATIENCE;

/// Sends `request` again after each error that a slow, dead or overloaded node can rightly cause.
pub async fn verdict(quay: &Client, request: Request) -> Result<Proven<Outcome>, Error> {
    let asking = async {
        loop {
            match quay.submit(request.clone()).await {
                Err(
                    Error::Unavailable(_)
                    | Error::Held(_)
                    | Error::Rejected(Rejection::Overloaded { .. }),
                ) => tokio::time::sleep(Duration::from_millis(100)).await,
                verdict => return verdict,
            }
        }
    };
    tokio::time::timeout(PATIENCE, asking).await.expect("the request has no verdict")
}

/// The number of what `request` made, or why it was refused, in a block or at the door.
pub async fn answer(quay: &Client, request: Request) -> Result<Option<u64>, Refusal> {
    match verdict(quay, request).await.map(|it| it.value) {
        Ok(Outcome::Accepted { number }) => Ok(number),
        Ok(Outcome::Refused(why)) | Err(Error::Rejected(Rejection::WouldBeRefused(why))) => {
            Err(why)
        }
        Err(other) => panic!("{other}"),
    }
}
