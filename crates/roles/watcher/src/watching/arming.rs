//! Building the Challenges that a guard lacks: the oldest first, in steps, on every core.

use std::{
    collections::{BTreeSet, HashMap},
    num::NonZeroUsize,
    panic::{AssertUnwindSafe, catch_unwind},
    sync::{Arc, LazyLock},
};

use bitcoin::Transaction;
use futures::future::try_join_all;
use quay_state::bridge::LotId;
use tokio::task::{JoinError, spawn_blocking};

use crate::{Found, Guard, Mirror, OpenClaim, challenge};

/// About a block of Claims. What a step has built can be sent while the next is under way.
pub(super) const STEP_CLAIMS: usize = 4_000;
/// Fewer aren't worth a thread.
const SHARE_CLAIMS_MIN: usize = 125;

static CORES: LazyLock<usize> =
    LazyLock::new(|| std::thread::available_parallelism().map_or(1, NonZeroUsize::get));

/// One pass over the open claims that have no Challenge.
pub(super) struct Arming {
    graphs: Arc<HashMap<LotId, Found>>,
    waiting: std::vec::IntoIter<OpenClaim>,
    lacking: BTreeSet<LotId>,
}

impl Arming {
    pub(super) async fn begin(guard: &Guard, mirror: &Mirror) -> Result<Self, JoinError> {
        let mut claims = guard.open();
        claims.retain(|claim| claim.challenge.is_none());
        let mut lacking = BTreeSet::from_iter(claims.iter().map(|claim| claim.lot));
        let (mirror, lots) = (mirror.clone(), Vec::from_iter(lacking.iter().copied()));
        let graphs = match lots.is_empty() {
            true => HashMap::new(),
            false => spawn_blocking(move || mirror.find_all(&lots)).await?,
        };
        lacking.retain(|lot| !graphs.contains_key(lot));
        claims.retain(|claim| graphs.contains_key(&claim.lot));
        Ok(Self { graphs: Arc::new(graphs), waiting: claims.into_iter(), lacking })
    }

    /// Gives `guard` the next Challenges, and dismisses the claims that only pose as such.
    pub(super) async fn step(&mut self, guard: &mut Guard) -> Result<(), JoinError> {
        let claims = Vec::from_iter(self.waiting.by_ref().take(STEP_CLAIMS));
        let shares = claims.chunks(claims.len().div_ceil(*CORES).max(SHARE_CLAIMS_MIN));
        let tasks = Vec::from_iter(shares.map(|share| {
            let (share, graphs) = (share.to_vec(), self.graphs.clone());
            spawn_blocking(move || {
                Vec::from_iter(share.iter().map(|it| build(&graphs[&it.lot], it)))
            })
        }));
        let mut built = HashMap::new();
        for (claim, outcome) in claims.iter().zip(try_join_all(tasks).await?.into_iter().flatten())
        {
            match outcome {
                Some(challenge) => _ = built.insert(claim.txid, challenge),
                None => _ = self.lacking.insert(claim.lot),
            }
        }
        guard.arm(|claim| built.remove(&claim.txid));
        Ok(())
    }

    pub(super) fn is_done(&self) -> bool {
        self.waiting.as_slice().is_empty()
    }

    /// The lots whose graphs it needed, and the mirror didn't give.
    pub(super) fn lacking(self) -> Vec<LotId> {
        self.lacking.into_iter().collect()
    }
}

/// What [`Guard::arm`] takes for one claim.
fn build(found: &Found, claim: &OpenClaim) -> Option<Option<Transaction>> {
    let Found { state, graph: (lot, signatures), is_kept } = found;
    // A captured Quay can add a lot with any row at all. A panic on that one must not stop the other
    // Challenges.
    let build = AssertUnwindSafe(|| challenge(state, (lot, signatures), claim));
    // Only the node's own copy may dismiss a claim.
    Some(catch_unwind(build).unwrap_or(None)).filter(|it| *is_kept || it.is_some())
}
