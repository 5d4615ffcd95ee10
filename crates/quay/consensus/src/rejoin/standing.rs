//! How far a sequencer can prove that the network has come.

use commonware_consensus::Viewable;
use commonware_consensus::simplex::types::Artifact;
use commonware_consensus::types::View;
use commonware_cryptography::sha256::Digest;
use commonware_runtime::{Metrics, ReadOptions, Storage};
use commonware_storage::journal::Error;
use commonware_storage::journal::segmented::variable::{Config, Journal};

use super::Reach;
use crate::stores::{BUFFER_BYTES, Stores};
use crate::vote_log::VIEWS;
use crate::{Certificate, Finalization, Scheme};

/// The newest certificates that a sequencer knows.
#[derive(Clone, Debug)]
pub(crate) struct RejoinStanding {
    reach: Reach,
    entry: Option<Certificate>,
    finalization: Option<Finalization>,
}

impl RejoinStanding {
    pub fn genesis(reach: Reach) -> Self {
        Self { reach, entry: None, finalization: None }
    }

    /// Adds what the engine's log shows. The engine can't start before the peers have answered,
    /// and they may all be waiting for this node's answer, so the log is read without it.
    pub async fn with_log(
        mut self,
        context: impl Storage + Metrics,
        stores: &Stores,
    ) -> Result<Self, Error> {
        let config = Config {
            partition: VIEWS.to_owned(),
            compression: None,
            codec_config: stores.sequencers,
            page_cache: stores.page_cache.clone(),
            write_buffer: BUFFER_BYTES,
        };
        let log = Journal::<_, Artifact<Scheme, Digest>>::init(context, config).await?;
        let mut replay = log.replay(0, 0, BUFFER_BYTES, ReadOptions::default()).await?;
        // A view's entries lie together, and its notarization comes before the verdict on it.
        let mut notarized = None;
        while let Some(entry) = replay.next().await {
            let (.., artifact) = entry?;
            match artifact {
                Artifact::Notarization(notarization) => notarized = Some(notarization),
                Artifact::Certification(round, true) => {
                    if let Some(notarization) = notarized.take_if(|held| held.round() == round) {
                        self.learn(Certificate::Notarization(notarization));
                    }
                }
                Artifact::Nullification(skip) => self.learn(Certificate::Nullification(skip)),
                Artifact::Finalization(last) => self.learn(Certificate::Finalization(last)),
                _ => {}
            }
        }
        replay.finish()?;
        Ok(self)
    }

    /// Takes in a verified certificate. A node's own standing takes a notarization only once its
    /// block is held. A peer's answer proves no such thing: see [`Self::open_view`].
    pub fn learn(&mut self, certificate: Certificate) {
        if let Certificate::Finalization(finalization) = &certificate
            && self.finalization.as_ref().is_none_or(|held| held.view() < finalization.view())
        {
            self.finalization = Some(finalization.clone());
        }
        if self.entered_by(&certificate) > self.view() {
            self.entry = Some(certificate);
        }
    }

    /// The furthest view that the certificates lead into.
    pub fn view(&self) -> View {
        self.entry.as_ref().map_or(View::new(1), |certificate| self.entered_by(certificate))
    }

    /// The earliest view that may never end without this node's vote. A notarization ends its view
    /// only for those who get its block, which a cheat may keep and a power cut may destroy. Its
    /// signers may still be in earlier views, whose notarizations only that cheat holds.
    pub fn open_view(&self) -> View {
        match &self.entry {
            Some(Certificate::Notarization(notarization)) => {
                let confirmed = self.finalization.as_ref().map_or(View::zero(), Viewable::view);
                self.reach.earliest_voter(notarization.view()).max(confirmed.next())
            }
            _ => self.view(),
        }
    }

    /// Whether this standing had reached the view that the newest certificate of `other` ended.
    /// Sequencers that stop at one moment differ by that much.
    pub fn is_level_with(&self, other: &Self) -> bool {
        other.entry.as_ref().is_none_or(|certificate| certificate.view() <= self.view())
    }

    pub fn finalization(&self) -> Option<&Finalization> {
        self.finalization.as_ref()
    }

    /// The proof of this standing.
    pub fn certificates(&self) -> Vec<Certificate> {
        let finalization = self.finalization.clone().map(Certificate::Finalization);
        finalization.into_iter().chain(self.entry.clone()).collect()
    }

    fn entered_by(&self, certificate: &Certificate) -> View {
        match certificate {
            Certificate::Nullification(skip) => self.reach.next_turn(skip.view()),
            other => other.view().next(),
        }
    }
}
