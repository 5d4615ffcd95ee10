//! Finished crossings, from a client whose nodes are indexers. One can leave a crossing out, but
//! can't misstate it.

use quay_state::bridge::{Archive, Finished, Stretch};
use quay_state::{QuayHeight, codec, keys};

use crate::error::Failure;
use crate::shared::Core;
use crate::wire::{CopyHistory, FillGap, Search};
use crate::{Client, Error};

/// An indexer's answer to a [`Search`].
#[derive(Debug)]
pub struct Found {
    /// Newest first.
    pub crossings: Vec<Finished>,
    /// False if the indexer admits that it lacks some of the archive.
    pub is_whole: bool,
}

impl Client {
    /// The finished crossings that `search` asks for. Each is final, so any header
    /// that is still believed may prove it.
    pub async fn finished(&self, search: &Search) -> Result<Found, Error> {
        self.core.race_to_read(|node| self.core.search_at(node, search)).await
    }

    /// Some of the leaves that `whole` has after those of `prefix`.
    pub async fn stretch(&self, prefix: &Archive, whole: &Archive) -> Result<Stretch, Error> {
        let call = FillGap { first: prefix.leaves, end: whole.leaves };
        let ask = async |node| {
            let stretch = self.core.transport.call(node, &call).await?.only().await?;
            match stretch.lies_between(prefix, whole) {
                true => Ok(stretch),
                false => Err(Failure::lied("leaves that don't lead to the peaks")),
            }
        };
        self.core.race_to_read(ask).await
    }

    /// Some of the history after `cursor`, on the word of the first node that has it.
    pub async fn history_after(&self, cursor: String) -> Result<quay_state::Blob, Error> {
        let call = CopyHistory { network: self.network().id, cursor };
        let ask = async |node| self.core.transport.call(node, &call).await?.only().await;
        self.core.race_to_read(ask).await
    }
}

impl Core {
    async fn search_at(&self, node: usize, search: &Search) -> Result<Found, Failure> {
        let answer = self.transport.call(node, search).await?.only().await?;
        self.keep_up(node, &answer.peaks.head).await?;
        let mut ranges = Vec::<Archive>::new();
        for peaks in std::iter::once(&answer.peaks).chain(&answer.earlier) {
            self.evidence(node, &peaks.head, QuayHeight::GENESIS)?;
            let row = peaks.verify_proofs(&[keys::archive(&()).bytes().clone()]);
            let row = row.map_err(Failure::lied)?.pop().flatten();
            ranges.extend(
                row.as_deref().map(codec::decode::<Archive>).transpose().map_err(Failure::lied)?,
            );
        }
        let proven = answer.leaves.iter().map(|leaf| {
            ranges.iter().any(|range| range.proves(leaf)).then(|| Finished::of(&leaf.entry))?
        });
        let found: Option<Vec<_>> = proven.collect();
        let found = found.ok_or_else(|| Failure::lied("a crossing that is not in the archive"))?;
        let answers = found.iter().all(|it| search.admits(it))
            && found.is_sorted_by(|newer, older| newer.cursor() > older.cursor());
        let found = Found { crossings: found, is_whole: answer.is_whole };
        answers.then_some(found).ok_or_else(|| Failure::lied("crossings that were not asked for"))
    }
}
