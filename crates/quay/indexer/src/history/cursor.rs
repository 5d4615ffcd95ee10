//! A place in the history as readers are given it, and as they hand it back.

use std::fmt;

use quay_state::Generation;
use serde::{Serialize, Serializer};

use super::Position;
use crate::Index;

/// As text it is `height-number`, and on a refounded bridge `height-number` `g` `generation`. So no
/// bridge takes an earlier one's for its own, and their webhooks share no id.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Cursor {
    /// The place.
    pub position: Position,
    /// The bridge whose history it is in.
    pub generation: Generation,
}

impl Cursor {
    /// Reads one that a bridge of this `generation` has given.
    pub fn parse(text: &str, generation: Generation) -> Result<Self, &'static str> {
        let (position, named) = text.split_once('g').unwrap_or((text, "0"));
        let (position, named) = (position.parse()?, named.parse().map(Generation));
        if named.map_err(|_| "no list gave that cursor")? != generation {
            return Err("that cursor is from the other side of a refounding, so start with none");
        }
        Ok(Self { position, generation })
    }

    /// What ends the cursors of a `generation`.
    pub fn suffix(generation: Generation) -> String {
        if generation.is_first() { String::new() } else { format!("g{}", generation.0) }
    }
}

impl Index {
    /// The same index, for a bridge of this `generation`.
    pub fn of(self, generation: Generation) -> Self {
        Self { generation, ..self }
    }

    /// How readers are given this place.
    pub fn cursor_at(&self, position: Position) -> Cursor {
        Cursor { position, generation: self.generation }
    }

    /// The place that a reader hands back.
    pub fn position_in(&self, cursor: &str) -> Result<Position, &'static str> {
        Ok(Cursor::parse(cursor, self.generation)?.position)
    }
}

impl fmt::Display for Cursor {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(out, "{}{}", self.position, Self::suffix(self.generation))
    }
}

impl Serialize for Cursor {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        to.collect_str(self)
    }
}
