//! The shared keys behind a deposit's key path. See `journal/pair-keys.md`.
//!
//! Sequencers sit in groups of four, and each pair within a group shares a key. All operators share
//! one more. The key path is the MuSig2 key of them all, so it takes three sequencers of every group
//! and any one operator. Three in four is never less than a quorum.

use std::collections::HashSet;

use bitcoin::XOnlyPublicKey;
use params::Params;
use serde::{Deserialize, Serialize};

use crate::{Error, Roster};

/// How a committee is divided into groups of four seats.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SeatGroups {
    count: u8,
}

impl SeatGroups {
    /// The seats in a group.
    pub const SEATS: usize = 4;
    /// How many members of a group hold all of its keys between them.
    pub const SIGNERS: usize = 3;
    /// The pairs of places in a group.
    const PAIRS: [[usize; 2]; 6] = [[0, 1], [0, 2], [0, 3], [1, 2], [1, 3], [2, 3]];

    /// The groups of a committee of this size, if it divides into fours.
    pub fn of(sequencers: usize) -> Option<Self> {
        let count = u8::try_from(sequencers).ok()? / Self::SEATS as u8;
        (count > 0 && sequencers.is_multiple_of(Self::SEATS)).then_some(Self { count })
    }

    /// Each group's seats. Consecutive seats are in different groups, so that sequencers which are
    /// listed together, such as those of one region, are spread out.
    pub fn each(self) -> impl Iterator<Item = [u8; Self::SEATS]> {
        (0..self.count).map(move |group| [0, 1, 2, 3].map(|place| group + place * self.count))
    }

    /// Each pair of seats that shares a key, the lower seat first.
    pub fn pairs(self) -> impl Iterator<Item = [u8; 2]> {
        self.each().flat_map(|seats| Self::PAIRS.map(|places| places.map(|place| seats[place])))
    }

    /// The three seats that `seat` shares a key with.
    pub fn partners(self, seat: u8) -> impl Iterator<Item = u8> {
        let group = self.each().find(|seats| seats.contains(&seat));
        group.into_iter().flatten().filter(move |other| *other != seat)
    }

    /// Which seat signs with each of [`SeatGroups::pairs`], if the `present` seats hold every key.
    /// When three of a group are present, each signs with two keys.
    pub fn signers(self, present: &[u8]) -> Option<Vec<u8>> {
        let signer = |[low, high]: [u8; 2]| match [low, high].map(|seat| present.contains(&seat)) {
            [true, true] => {
                // The three that are present share out their own three pairs in a ring.
                let is_between = |seat: u8| (low..high).contains(&seat) && present.contains(&seat);
                Some(if self.partners(low).any(is_between) { high } else { low })
            }
            [true, false] => Some(low),
            [false, true] => Some(high),
            [false, false] => None,
        };
        self.pairs().map(signer).collect()
    }
}

/// The public keys of a deposit's key path.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DepositKeys {
    /// One for each of [`SeatGroups::pairs`].
    pub pairs: Vec<XOnlyPublicKey>,
    /// The key that all of the roster's operators share.
    pub operators: XOnlyPublicKey,
}

impl DepositKeys {
    /// The groups of a roster that may have deposit keys. With the veto on none may, since a quorum
    /// of sequencers and one operator must not be able to spend a deposit.
    pub fn groups_of(roster: &Roster, params: &Params) -> Option<SeatGroups> {
        SeatGroups::of(roster.sequencers.len()).filter(|_| !params.veto_is_on())
    }

    /// Checks that these keys fit a roster. The roster needs a FROST key: replacing two sequencers
    /// of a group ends an address's key path, and only FROST's shares pass to their successors.
    pub fn check(&self, roster: &Roster, params: &Params) -> Result<(), Error> {
        let mut seen = HashSet::new();
        let problem = match Self::groups_of(roster, params) {
            None => "deposit keys need the veto off, and sequencers in groups of four",
            Some(_) if roster.seal_key.is_none() => "deposit keys need a FROST key",
            Some(groups) if groups.pairs().count() != self.pairs.len() => {
                "it needs one deposit key for each pair in a group"
            }
            Some(_) if !self.all().all(|key| seen.insert(key)) => "a deposit key is listed twice",
            Some(_) => return Ok(()),
        };
        Err(Error::Roster(problem))
    }

    /// The pair keys, and then the operators' key.
    pub fn all(&self) -> impl Iterator<Item = XOnlyPublicKey> {
        self.pairs.iter().copied().chain([self.operators])
    }
}
