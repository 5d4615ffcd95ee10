//! Downloading an attested checkpoint, from which an operator can follow Quay without believing it.

use std::sync::atomic::AtomicU32;

use futures::StreamExt;
use quay_client::{CheckpointOffer, Client};
use quay_proof::{LightRun, quorum};
use quay_state::{QuayHeight, State};
use replica::Snapshot;

use crate::{lineage, syncing};

/// The checkpoints that sequencers offer at `heights`, in a random order. It waits for a quorum's answers,
/// which include an honest one, and for the rest only while there is no offer.
pub(crate) async fn offers(
    sequencers: &Client,
    heights: std::ops::RangeInclusive<QuayHeight>,
) -> Vec<CheckpointOffer> {
    let (mut answers, mut offers) = (sequencers.attested_checkpoints().enumerate(), Vec::new());
    while let Some((earlier_answers, offer)) = answers.next().await {
        offers.extend(offer.filter(|offer| heights.contains(&offer.head().header.height)));
        if earlier_answers + 1 >= quorum(sequencers.network()) && !offers.is_empty() {
            break;
        }
    }
    fastrand::shuffle(&mut offers);
    offers
}

/// Whether a quorum of sequencers offer a checkpoint at or below `attested`, so that an honest one does.
pub(crate) async fn is_kept(sequencers: &Client, attested: QuayHeight) -> bool {
    let is_usable = |offer: &Option<CheckpointOffer>| {
        let height = offer.as_ref().map(|offer| offer.head().header.height);
        std::future::ready(height.is_some_and(|height| height <= attested))
    };
    let needed = quorum(sequencers.network());
    sequencers.attested_checkpoints().filter(is_usable).take(needed).count().await == needed
}

/// The first of `offers` that comes whole. It is light if `own` is, and shares `own`'s memory otherwise.
pub(crate) async fn download(
    sequencers: &Client,
    offers: Vec<CheckpointOffer>,
    own: &State,
    slow_tries: &AtomicU32,
) -> Option<Snapshot> {
    for offer in offers {
        let height = offer.head().header.height;
        let fetching = async {
            anyhow::ensure!(is_ancestor(sequencers, &offer).await, "no blocks lead on from it");
            let sources = offer.hold().await?;
            tracing::info!(%height, is_light = own.is_light(), "fetching an attested checkpoint");
            Ok(syncing::fetch(sources, &sequencers.succession(), own, slow_tries).await?)
        };
        match fetching.await {
            Ok(snapshot) => return Some(snapshot),
            Err(error) => tracing::warn!(%height, %error, "can't fetch an attested checkpoint"),
        }
    }
    None
}

/// Retired keys could certify any state, so an old checkpoint must lead to a block that is believed.
async fn is_ancestor(sequencers: &Client, offer: &CheckpointOffer) -> bool {
    let (head, succession) = (offer.head(), sequencers.succession());
    if head.header.height >= succession.believed_from() {
        return true;
    }
    for holder in sequencers.holders::<LightRun>(head.header.height).await {
        if lineage::leads_on(&holder, head, &succession).await {
            return true;
        }
    }
    false
}
