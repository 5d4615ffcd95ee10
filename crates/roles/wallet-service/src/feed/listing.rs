//! The entries of a span, which may be more than memory holds.
//!
//! No node proves a past balance, so none of them counts until all are known to add up. All but the
//! last part wait for that in a temporary file.

use std::{
    fs::File,
    io::{BufReader, BufWriter, Seek, Write},
};

use anyhow::Context;

use super::{
    doubt::Doubt,
    entry::{Entry, Origin},
};

#[derive(Default)]
pub(crate) struct Listing {
    pub doubt: Doubt,
    /// The first block under rules 5.
    pub first_height: u64,
    /// One JSON array for each part.
    earlier: Option<File>,
    last: Vec<Entry>,
}

impl Listing {
    /// An empty one, for a span in which the account has spent the nonces of so many `requests`.
    pub(super) fn new(requests: u64, first_height: u64) -> Self {
        Self { doubt: Doubt::of(&[], requests), first_height, ..Self::default() }
    }

    /// Adds the entries of the next blocks.
    pub(super) fn push(&mut self, part: Vec<Entry>) -> anyhow::Result<()> {
        self.doubt = self.doubt.and(&part);
        let old = part.iter().filter(|entry| entry.height < self.first_height);
        self.doubt.unproven_old_entries += old.filter(|entry| !entry.proven).count();
        let last = std::mem::replace(&mut self.last, part);
        if last.is_empty() {
            Ok(())
        } else {
            self.set_aside(&last).context("can't write a temporary file")
        }
    }

    fn set_aside(&mut self, part: &[Entry]) -> anyhow::Result<()> {
        let file = self.earlier.take().map_or_else(tempfile::tempfile, Ok)?;
        let mut writer = BufWriter::new(self.earlier.insert(file));
        serde_json::to_writer(&mut writer, &Vec::from_iter(part.iter().map(|it| (it, it.origin))))?;
        Ok(writer.flush()?)
    }

    /// Its parts, oldest first.
    pub fn into_parts(
        mut self,
    ) -> anyhow::Result<impl Iterator<Item = anyhow::Result<Vec<Entry>>> + Send> {
        self.earlier.iter_mut().try_for_each(Seek::rewind)?;
        let reader = |file| serde_json::Deserializer::from_reader(BufReader::new(file)).into_iter();
        let (mut earlier, mut last) = (self.earlier.map(reader), Some(self.last));
        let whole = |part: Vec<(Entry, Option<Origin>)>| {
            part.into_iter().map(|(entry, origin)| Entry { origin, ..entry }).collect()
        };
        Ok(std::iter::from_fn(move || match earlier.as_mut().and_then(Iterator::next) {
            Some(part) => Some(part.map(whole).context("can't read a temporary file")),
            None => last.take().map(Ok),
        }))
    }
}
