//! Reading older entries, which lie compressed in packs. See `journal/packing-the-index.md`.
//!
//! The packs cover the positions up to [`Counter::Packed`] with no hole between them. Entries move
//! from their rows into a pack in one transaction, so a reader that looks at the rows first and at the
//! packs afterwards misses none.

use std::ops::RangeInclusive;

use quay_state::Blob;
use serde::{Deserialize, Serialize};
use sqlx::{AnyConnection, query_as};

use super::{Entry, Term};
use crate::checksum::{compress, decompress, seal, unseal, verified};
use crate::counters::Counter;
use crate::database::numbers;
use crate::{Error, Index};

/// The packs' inverted index, which is kept twice as the rows' is.
pub(super) const PACK_TERM_TABLES: [&str; 2] = ["pack_terms", "pack_terms_copy"];

/// Consecutive entries.
pub(super) struct Pack {
    pub(super) label: Label,
    /// Oldest first.
    pub(super) entries: Vec<Entry>,
}

/// Which pack it is, and the positions that it covers.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Label {
    pub(super) number: i64,
    pub(super) positions: RangeInclusive<i64>,
}

/// A pack's outline, which says what its body holds should that be damaged, and its body.
pub(super) type PackRow = (Vec<u8>, Vec<u8>);

impl Pack {
    pub(super) fn row(&self) -> PackRow {
        let mut last = *self.label.positions.start();
        let step = |it: &Entry| it.position.0 - std::mem::replace(&mut last, it.position.0);
        let steps = Vec::from_iter(self.entries.iter().map(step));
        let body = (&self.label, compress(&self.entries));
        (seal("outline", &(&self.label, compress(&steps))), seal("pack", &body))
    }

    pub(super) fn is_intact((outline, body): &PackRow) -> bool {
        verified("outline", outline).and(verified("pack", body)).is_some()
    }
}

/// A term's key among the packs. It is short, since a pack is searched for the term itself. Withdrawals
/// with numbers that are close mostly lie in the same packs, so they share a key.
pub(super) fn pack_key(term: &Term) -> i64 {
    term.key() >> if let Term::Withdrawal(_) = term { 4 } else { 32 }
}

impl Index {
    /// The pack that covers `position`, unless that is above them all.
    pub(super) async fn pack_at(
        &self,
        read: &mut AnyConnection,
        position: i64,
    ) -> Result<Option<Pack>, Error> {
        if !(1..=Counter::Packed.get(read).await?).contains(&position) {
            return Ok(None);
        }
        let select = query_as(
            "SELECT outline, body FROM packs WHERE last_position >= $1 ORDER BY last_position LIMIT 1",
        );
        let row = select.bind(position).fetch_optional(&mut *read).await?;
        let pack = self.unpack(read, row.ok_or(Error::LostPack)?).await?;
        pack.label.positions.contains(&position).then_some(Some(pack)).ok_or(Error::LostPack)
    }

    /// The pack with this number, if there is one.
    pub(super) async fn pack_numbered(
        &self,
        read: &mut AnyConnection,
        number: i64,
    ) -> Result<Option<Pack>, Error> {
        let select = query_as("SELECT outline, body FROM packs WHERE number = $1").bind(number);
        let Some(row) = select.fetch_optional(&mut *read).await? else { return Ok(None) };
        Ok(Some(self.unpack(read, row).await?).filter(|pack| pack.label.number == number))
    }

    /// Reads a pack. The entries of a damaged body are noted as damaged, and once each has been
    /// written again as a row, those rows stand in for it.
    pub(super) async fn unpack(
        &self,
        read: &mut AnyConnection,
        (outline, body): PackRow,
    ) -> Result<Pack, Error> {
        if let Some((label, entries)) = unseal::<(Label, Blob)>("pack", &body)
            && let Some(entries) = decompress(&entries)
        {
            return Ok(Pack { label, entries });
        }
        let (label, steps) = unseal::<(Label, Blob)>("outline", &outline).ok_or(Error::LostPack)?;
        let (mut positions, mut last) =
            (decompress::<Vec<i64>>(&steps).ok_or(Error::LostPack)?, *label.positions.start());
        for step in &mut positions {
            last += *step;
            *step = last;
        }
        let clause = format!("position IN ({}) ORDER BY position", numbers(positions.clone()));
        let entries = self.entries_where(read, clause).await?;
        self.check_all_there(positions, &entries)?;
        Ok(Pack { label, entries })
    }

    /// The first `most` packed entries in `positions`, or a few more. They are from the newest if
    /// `is_backward`.
    pub(super) async fn packed_in(
        &self,
        read: &mut AnyConnection,
        positions: RangeInclusive<i64>,
        is_backward: bool,
        most: usize,
    ) -> Result<Vec<Entry>, Error> {
        let top = Counter::Packed.get(read).await?;
        let (mut left, mut found) =
            (1.max(*positions.start())..=top.min(*positions.end()), Vec::new());
        while found.len() < most && !left.is_empty() {
            let (first, last) = left.into_inner();
            let pack = self.pack_at(read, if is_backward { last } else { first }).await?;
            let Pack { label, entries } = pack.ok_or(Error::LostPack)?;
            found.extend(entries.into_iter().filter(|it| positions.contains(&it.position.0)));
            left = match is_backward {
                true => first..=label.positions.start() - 1,
                false => label.positions.end() + 1..=last,
            };
        }
        Ok(found)
    }
}
