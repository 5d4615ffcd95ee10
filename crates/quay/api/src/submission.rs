//! Taking requests, and waiting for their outcomes.

use std::sync::Arc;
use std::time::Duration;

use quay_client::wire::Submit;
use quay_proof::ProvenOutcomes;
use quay_state::{Rejection, Request, RequestId, codec};
use tokio::time::{Instant, timeout_at};

use crate::TurnedAway;
use crate::error::ApiError;
use crate::service::Service;

/// How long a caller is kept waiting for an outcome. It can then send the request again.
const OUTCOME_WAIT: Duration = Duration::from_secs(10);

/// A request that waits is checked again, at most this often. Pools drop one that can no
/// longer land, such as the second report of a false claim, and its caller must hear of that.
const RECHECK_AFTER: Duration = Duration::from_secs(1);

/// Requests that have been handed over.
pub(crate) struct Submission {
    /// Those that the node didn't take or has dropped since, by their position.
    pub(crate) turned_away: Vec<(usize, TurnedAway)>,
    awaited: Vec<(usize, RequestId)>,
    /// Each request, encoded, so that the charge for the call's body covers it. One that the node's own
    /// state didn't admit at the start is left out: only a node with a newer state can have taken it,
    /// so it is not checked again here.
    to_recheck: Vec<Option<Box<[u8]>>>,
    began: Instant,
    checked: Instant,
    service: Arc<Service>,
}

impl Submission {
    /// Passes on the requests that are new. One that has landed needs only its first outcome.
    pub(crate) async fn start(
        service: Arc<Service>,
        Submit { min_height, requests, is_repeat }: Submit,
    ) -> Result<Self, ApiError> {
        let head = service.full_head(min_height).await?;
        service.submitted.inc_by(requests.len() as u64);
        let to_recheck = Vec::from_iter(requests.iter().map(move |request| {
            head.state().admit_to_pool(request).ok().map(|_| codec::encode(request).into())
        }));
        let mut submission = Self {
            turned_away: Vec::new(),
            awaited: Vec::new(),
            to_recheck,
            began: Instant::now(),
            checked: Instant::now(),
            service: service.clone(),
        };
        let has_landed = |id: &RequestId| service.replica.height_of(id).is_some();

        let requests = requests
            .into_iter()
            .enumerate()
            .map(|(position, request)| ((position, request.id()), request));
        let (old, new): (Vec<_>, Vec<_>) = requests.partition(|((_, id), _)| has_landed(id));
        let (places, new): (Vec<_>, Vec<_>) = new.into_iter().unzip();
        let verdicts =
            if is_repeat { service.sink.submit_again(new) } else { service.sink.submit(new) };
        for (place, verdict) in places.into_iter().zip(verdicts.await) {
            // It may have landed since the look above.
            let spent = matches!(verdict, Err(TurnedAway::Rejected(Rejection::NonceSpent { .. })));
            submission.note(place, if spent && has_landed(&place.1) { Ok(()) } else { verdict });
        }
        if !old.is_empty() {
            // An id leaves the signature out, so a forgery can share one with a real request.
            let (places, old): (Vec<_>, Vec<_>) = old.into_iter().unzip();
            let signed = service
                .slowly(move |replica| replica::check_signatures(replica.network().id, &old));
            for (place, signed) in places.into_iter().zip(signed.await?) {
                submission.note(
                    place,
                    signed.then_some(()).ok_or(TurnedAway::Rejected(Rejection::BadSignature)),
                );
            }
        }
        Ok(submission)
    }

    fn note(&mut self, (position, id): (usize, RequestId), verdict: Result<(), TurnedAway>) {
        match verdict {
            Ok(()) => self.awaited.push((position, id)),
            Err(reason) => {
                self.service.rejected.inc_by(matches!(reason, TurnedAway::Rejected(_)).into());
                self.turned_away.push((position, reason));
            }
        }
    }

    /// The next outcomes, or `None` when all are in or the time is up. There are none if the news is
    /// in `turned_away`.
    pub(crate) async fn next(&mut self) -> Result<Option<Vec<ProvenOutcomes>>, ApiError> {
        let replica = &self.service.replica;
        let mut head = replica.watch();
        while !self.awaited.is_empty() {
            // Taken first, so that a request whose own block spent its nonce is found to have landed.
            let newest = crate::light::full(replica.head())?;
            let landed = self.awaited.extract_if(.., |(_, id)| replica.height_of(id).is_some());
            let landed: Vec<_> = landed.map(|(_, id)| id).collect();
            if !landed.is_empty() {
                drop(newest);
                return self.service.outcomes(landed).await.map(Some);
            }
            if self.checked.elapsed() >= RECHECK_AFTER {
                self.checked = Instant::now();
                self.awaited.retain(|&(position, _)| {
                    let encoded = self.to_recheck[position].as_deref();
                    let request = encoded.and_then(|it| codec::decode::<Request>(it).ok());
                    let Some(why) = request.and_then(|it| newest.state().admit_to_pool(&it).err())
                    else {
                        return true;
                    };
                    self.turned_away.push((position, TurnedAway::Rejected(why)));
                    false
                });
                if !self.turned_away.is_empty() {
                    return Ok(Some(Vec::new()));
                }
            }
            if !matches!(timeout_at(self.began + OUTCOME_WAIT, head.changed()).await, Ok(Ok(()))) {
                break;
            }
        }
        Ok(None)
    }
}
