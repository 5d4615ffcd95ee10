//! Taking over the landmarks from before this operator's first.
//!
//! An operator on an old backup asks for a vouch from its last landmark. Without this, only one that
//! has kept its disk ever since could give it. So one that has started afresh gets another's vouch
//! that its state follows from that one's landmarks, and can then vouch from them too.

use std::sync::Arc;

use axum::{Router, extract::Path, http::StatusCode, routing::get};
use quay_state::{Digest, QuayHeight};
use tokio::{task::spawn_blocking, time::sleep};

use super::attestations::Attester;
use super::standing::{Landmark, Standing};
use super::vouching::{Heads, PATIENCE, PAUSE, ROUND, Vouch, Vouching};

const PATH: &str = "/v1/landmarks";
const PAGE_LANDMARKS: usize = 256;
/// A height and a digest.
const LANDMARK_BYTES: usize = 8 + 32;
/// A short page is filled up with zeros.
const PAGE_BYTES: usize = PAGE_LANDMARKS * LANDMARK_BYTES;
/// After this many questions in vain it asks only once a [`ROUND`].
const QUICK_QUESTIONS: usize = 64;

/// Serves the newest landmarks below a height, after a vouch from all of them.
pub(super) fn routes(vouching: Arc<Vouching>) -> Router {
    let answer = async move |Path(below): Path<u64>| {
        let find = move |standing: &Standing| {
            let below = standing.landmarks_below(QuayHeight(below));
            let landmarks = Vec::from_iter(below.take(PAGE_LANDMARKS));
            let bytes =
                |(height, digest): &Landmark| [&height.0.to_be_bytes()[..], &digest.0].concat();
            let mut page = Vec::from_iter(landmarks.iter().flat_map(bytes));
            page.resize(PAGE_BYTES, 0);
            Some((landmarks.first()?.0, name_of(&page), page))
        };
        let (vouch, page) = vouching.vouch(find).await.ok_or(StatusCode::NOT_FOUND)?;
        Ok::<_, StatusCode>([vouch, page].concat())
    };
    Router::new().route(&format!("{PATH}/{{below}}"), get(answer))
}

/// Asks one operator at a time for older landmarks than this one has, while it is in good standing.
pub(super) async fn run(vouching: Arc<Vouching>) {
    let (replica, mut held, mut in_vain) = (&vouching.peers.replica, None, 0);
    loop {
        sleep(if in_vain < QUICK_QUESTIONS { PAUSE } else { ROUND }).await;
        if held.is_none() {
            let standing = vouching.standing.clone();
            let count = move || standing.landmarks_below(QuayHeight(u64::MAX)).zip(1..).last();
            held = spawn_blocking(count).await.ok().flatten();
        }
        let Some(((oldest, _), count)) = held.filter(|_| vouching.has_checked()) else { continue };
        let head = replica.head();
        let (peers, most) = (vouching.peers.seated(head.state()), head.state().tip().0);
        drop(head);
        // Each landmark takes a Keelchain block, so no cheat can fill the disk with them.
        let Some(peer) = peers.get(in_vain % peers.len().max(1)).filter(|_| count < most) else {
            continue;
        };
        let asking = async |heads| {
            // The peer's head may be a little behind this one's.
            sleep(PAUSE).await;
            take_page(&vouching, peer, oldest, heads).await
        };
        match vouching.with_heads(asking).await {
            Some(page) => held = page.last().map(|it| (*it, count + page.len() as u32)),
            None => in_vain += 1,
        }
    }
}

/// Saves `peer`'s newest landmarks below `oldest`, if it vouches from them for one of `heads`.
async fn take_page(
    vouching: &Vouching,
    peer: &Attester,
    oldest: QuayHeight,
    heads: Heads,
) -> Option<Vec<Landmark>> {
    let answer: [u8; size_of::<Vouch>() + PAGE_BYTES] =
        vouching.peers.fetch(peer, &format!("{PATH}/{oldest}"), PATIENCE).await?;
    let (vouch, page) = answer.split_first_chunk()?;
    let landmarks = Vec::from_iter(page.chunks(LANDMARK_BYTES).map_while(|bytes| {
        let (height, digest) = bytes.split_first_chunk()?;
        let height = QuayHeight(u64::from_be_bytes(*height));
        (QuayHeight::GENESIS < height && height < oldest)
            .then_some((height, Digest(digest.try_into().ok()?)))
    }));
    let is_true = vouching.is_true(vouch, (peer, name_of(page)), heads).await?;
    (is_true && !landmarks.is_empty() && vouching.has_checked()).then_some(())?;
    let standing = vouching.standing.clone();
    spawn_blocking(move || standing.inherit(&landmarks).ok().map(|()| landmarks)).await.ok()?
}

fn name_of(page: &[u8]) -> Digest {
    Digest::of("bridge/landmarks", &page)
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use cosigner::Identity;
    use node_runtime::{Monitor, Shutdown};
    use replica::{Options, Replica};
    use testkit::world::World;
    use tokio::sync::watch;
    use tx_graph::OperatorId;

    use super::*;
    use crate::{
        founders::Founders,
        process::{attestations::Attestations, standing::Foothold, vouching::tests::grow},
    };

    /// Operator 0's backup ends at the first landmark. Operator 1 is honest and has the same head,
    /// and has either kept its disk or started from an empty one since, while operator 2 still had its own.
    #[tokio::test]
    async fn an_operator_on_an_old_backup_gets_a_vouch_from_one_that_has_started_afresh() {
        let (world, folder) = (World::new(), tempfile::tempdir().unwrap());
        let replica = Replica::open(folder.path(), &world.genesis, Options::default()).unwrap();
        let landmarks = [1, 2, 3].map(|nth| grow(&replica, world.time_ms + nth));
        let start = |id: u16, landmarks: &[Foothold]| {
            let (disk, founders) =
                (tempfile::tempdir().unwrap(), Founders::of(&world.genesis).unwrap());
            let keypair = world.cast.operators[usize::from(id)];
            let me = Identity::find(replica.network().id, &world.state, keypair);
            let peers =
                Attestations::new(&me.unwrap(), &founders, &[], &replica, &Monitor::new("test"));
            let standing = Standing::open(disk.path(), quay_state::NetworkId([0; 32])).unwrap();
            landmarks.iter().for_each(|it| standing.advance(*it));
            standing.write_now();
            let vouching = Vouching::new(peers.unwrap(), standing);
            vouching.offer(&replica.head());
            let listener = node_runtime::listen(([127, 0, 0, 1], 0).into()).unwrap();
            let url = Some(format!("http://{}", listener.local_addr().unwrap()));
            let routes = vouching.clone().routes().merge(routes(vouching.clone()));
            let own = node_runtime::Credentials::of_member(None, keypair, |_| None);
            tokio::spawn(node_runtime::serve_with(listener, own, routes, Shutdown::new()));
            (vouching, Attester { id: OperatorId(id), key: world.key(id), url }, disk)
        };
        let heads = watch::Sender::new(VecDeque::from([replica.head()]));
        let (restored, ..) = &start(0, &landmarks[..1]);
        let from = restored.standing.last_landmark().unwrap();
        let vouches = async |peer| restored.ask(peer, from, heads.subscribe()).await == Some(true);
        let ((_, kept, _disk), (heir, fresh, _other)) =
            (start(2, &landmarks), start(1, &landmarks[1..]));
        assert!(vouches(&kept).await, "one that kept its disk vouches");
        assert!(!vouches(&fresh).await, "it vouches from a block that it knows nothing of");

        let impostor = Attester { key: world.key(0), id: kept.id, url: kept.url.clone() };
        let inherit = |peer| take_page(&heir, peer, landmarks[1].height, heads.subscribe());
        assert_eq!(inherit(&impostor).await, None);
        assert_eq!(inherit(&kept).await.map(|page| page.len()), Some(1));
        assert!(vouches(&fresh).await, "nobody vouches for it");
    }
}
