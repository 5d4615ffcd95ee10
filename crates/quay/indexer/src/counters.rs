//! The numbers that say how far the index and its readers have come.
//!
//! One that a disk had raised would have all up to it skipped, and nothing else would show that. So
//! each is stored twice, bare and with a checksum. The bare one counts only if the other is damaged.

use sqlx::{AnyConnection, query, query_as};

use crate::Error;
use crate::checksum::{seal, unseal};

#[derive(Clone, Copy)]
pub(crate) enum Counter<'a> {
    /// The newest block that was recorded.
    Height,
    /// How many leaves the archive has had.
    Leaves,
    /// How many packs of entries there are.
    Packs,
    /// The last position that they cover.
    Packed,
    /// The position of the last entry that this reader has dealt with.
    Reader(&'a str),
}

impl Counter<'_> {
    /// Its value, which is 0 until it is set.
    pub(crate) async fn get(self, from: &mut AnyConnection) -> Result<i64, Error> {
        let select = match self {
            Self::Height => query_as("SELECT height, sealed_height FROM archive"),
            Self::Leaves => query_as("SELECT leaves, sealed_leaves FROM archive"),
            Self::Packs => query_as("SELECT packs, sealed_packs FROM packed"),
            Self::Packed => query_as("SELECT position, sealed_position FROM packed"),
            Self::Reader(name) => {
                query_as("SELECT position, sealed_position FROM readers WHERE name = $1").bind(name)
            }
        };
        let (bare, sealed): (i64, Option<Vec<u8>>) =
            select.fetch_optional(from).await?.unwrap_or_default();
        Ok(sealed.and_then(|sealed| unseal(self.name(), &sealed)).unwrap_or(bare))
    }

    pub(crate) async fn set(self, write: &mut AnyConnection, value: i64) -> Result<(), Error> {
        let update = match self {
            Self::Height => query("UPDATE archive SET height = $1, sealed_height = $2"),
            Self::Leaves => query("UPDATE archive SET leaves = $1, sealed_leaves = $2"),
            Self::Packs => query("UPDATE packed SET packs = $1, sealed_packs = $2"),
            Self::Packed => query("UPDATE packed SET position = $1, sealed_position = $2"),
            Self::Reader(name) => query(
                "INSERT INTO readers VALUES ($1, $2, $3) \
                 ON CONFLICT (name) DO UPDATE SET position = $2, sealed_position = $3",
            )
            .bind(name),
        };
        update.bind(value).bind(self.sealed(value)).execute(write).await?;
        Ok(())
    }

    pub(crate) fn sealed(self, value: i64) -> Vec<u8> {
        seal(self.name(), &value)
    }

    fn name(&self) -> &str {
        match self {
            Self::Height => "height",
            Self::Leaves => "leaves",
            Self::Packs => "packs",
            Self::Packed => "packed",
            Self::Reader(name) => name,
        }
    }
}
