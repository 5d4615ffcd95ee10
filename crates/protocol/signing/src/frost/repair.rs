//! Gives a member's share to the one that took its place, over a channel that shows everyone the same
//! messages. The arithmetic is the library's repairable threshold scheme. See `journal/share-repair.md`.
//!
//! The heir names a mailbox. Each helper splits its part of the share among the helpers, each adds up
//! what it got and sends the heir that sum, and the heir confirms that the sums make the share.

use std::collections::BTreeMap;

use bytes::Bytes;
use frost_core::keys::repairable::{Delta, repair_share_part1, repair_share_part2};
use frost_secp256k1_tr::Identifier;
use serde::{Deserialize, Serialize};

use super::{
    Group, Heir,
    heir::{Letter, open_all},
};
use crate::{Error, Keypair, XOnlyPublicKey, key_set::tagged_hash};

/// A sealed box of a label and a scalar.
const BOX_BYTES: usize = crypto_box::SEALBYTES + 32 + 32;

/// The public record of one share's repair.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Repair {
    group: XOnlyPublicKey,
    /// The share's place among the group's first members.
    place: u8,
    heir: XOnlyPublicKey,
    helpers: Vec<XOnlyPublicKey>,
    mailbox: Option<[u8; 32]>,
    /// From each helper, a box for every helper, end to end.
    pieces: BTreeMap<XOnlyPublicKey, Bytes>,
    /// From each helper, a box for the heir.
    sums: BTreeMap<XOnlyPublicKey, Bytes>,
    is_confirmed: bool,
}

/// One message of a repair. It holds nothing secret.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RepairMessage {
    /// [`Repair::id`], which keeps a delayed message out of another repair.
    repair: [u8; 32],
    pub(super) round: RepairRound,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum RepairRound {
    Mailbox([u8; 32]),
    Pieces(Bytes),
    Sum(Bytes),
    Confirm,
}

impl Repair {
    /// Begins to give `heir` the share at `place`. The `helpers` are a threshold of the other holders.
    pub fn new(
        group: XOnlyPublicKey,
        (place, heir): (u8, XOnlyPublicKey),
        helpers: Vec<XOnlyPublicKey>,
    ) -> Self {
        let (pieces, sums) = Default::default();
        Self { group, place, heir, helpers, mailbox: None, pieces, sums, is_confirmed: false }
    }

    /// A hash of what it was begun with.
    pub fn id(&self) -> [u8; 32] {
        let keys = [&self.group, &self.heir].into_iter().chain(&self.helpers);
        let keys = Vec::from_iter(keys.flat_map(XOnlyPublicKey::serialize));
        tagged_hash("ferrybridge/frost/repair", &[&[self.place], &keys])
    }

    /// The heir, once it has confirmed its share.
    pub fn holder(&self) -> Option<XOnlyPublicKey> {
        self.is_confirmed.then_some(self.heir)
    }

    /// Whether the current round lacks a message from `key`.
    pub fn awaits(&self, key: &XOnlyPublicKey) -> bool {
        let round = [&self.pieces, &self.sums].into_iter().find(|it| it.len() < self.helpers.len());
        match round.filter(|_| self.mailbox.is_some()) {
            _ if self.is_confirmed => false,
            Some(sent) => self.helpers.contains(key) && !sent.contains_key(key),
            None => *key == self.heir,
        }
    }

    /// The message that it awaits from this member, which is the same every time. It fails if a
    /// helper has cheated.
    pub fn message(&self, group: &Group, keypair: &Keypair) -> Result<RepairMessage, Error> {
        let (me, own) = (keypair.x_only_public_key().0, group.holders().mailbox(keypair));
        let round = match (self.mailbox, self.helpers.iter().position(|it| *it == me)) {
            _ if !self.awaits(&me) => return Err(Error::OutOfTurn),
            (None, _) => RepairRound::Mailbox(own.public_key().to_bytes()),
            (_, None) => {
                self.heir()?.collect(&own, group.public()?).map(|_| RepairRound::Confirm)?
            }
            _ if !self.pieces.contains_key(&me) => RepairRound::Pieces(self.split(group, keypair)?),
            (Some(mailbox), Some(nth)) => {
                let pieces = open_all(&self.letters(&self.pieces, nth), &own, Delta::deserialize)?;
                let sum = repair_share_part2(&pieces).serialize();
                RepairRound::Sum(self.boxed((group, keypair), mailbox, &sum)?.into())
            }
        };
        Ok(RepairMessage { repair: self.id(), round })
    }

    /// Takes `sender`'s first message of the current round. Only the heir can check the result.
    pub fn take(&mut self, sender: &XOnlyPublicKey, message: RepairMessage) -> Result<(), Error> {
        if message.repair != self.id() || !self.awaits(sender) {
            return Err(Error::OutOfTurn);
        }
        let (is_heir, has_split) = (*sender == self.heir, self.pieces.contains_key(sender));
        match message.round {
            RepairRound::Mailbox(mailbox) if self.mailbox.is_none() => self.mailbox = Some(mailbox),
            RepairRound::Pieces(boxes)
                if !is_heir && !has_split && boxes.len() == BOX_BYTES * self.helpers.len() =>
            {
                self.pieces.insert(*sender, boxes);
            }
            RepairRound::Sum(sum) if has_split && sum.len() == BOX_BYTES => {
                self.sums.insert(*sender, sum);
            }
            RepairRound::Confirm if is_heir && self.mailbox.is_some() => {
                self.pieces.clear();
                self.is_confirmed = true;
            }
            _ => return Err(Error::OutOfTurn),
        }
        Ok(())
    }

    /// What the heir has been sent so far.
    pub fn heir(&self) -> Result<Heir, Error> {
        Ok(Heir {
            key: self.heir,
            number: Identifier::try_from(u16::from(self.place) + 1)?,
            mailbox: self.mailbox.ok_or(Error::OutOfTurn)?,
            sums: self.letters(&self.sums, 0),
        })
    }

    fn split(&self, group: &Group, keypair: &Keypair) -> Result<Bytes, Error> {
        let numbers = self.helpers.iter().map(|it| group.number(it));
        let numbers = numbers.collect::<Result<Vec<_>, _>>()?;
        let mut random = group.holders().stream(keypair, &[&b"pieces"[..], &self.id()].concat());
        let own = group.share(keypair)?.package;
        let pieces = repair_share_part1(&numbers, &own, &mut random, self.heir()?.number)?;
        let mut boxes = Vec::new();
        for (helper, number) in self.helpers.iter().zip(&numbers) {
            let piece = pieces[number].serialize();
            boxes.extend(self.boxed((group, keypair), group.mailbox_of(helper)?, &piece)?);
        }
        Ok(boxes.into())
    }

    /// What each of `sender`'s boxes starts with. Without it a cheat could send a copy of someone
    /// else's box, such as one of the DKG's, and have an honest helper add that secret to its sum.
    fn label(&self, sender: &XOnlyPublicKey) -> [u8; 32] {
        tagged_hash("ferrybridge/frost/repair/box", &[&self.id(), &sender.serialize()])
    }

    fn boxed(
        &self,
        (group, keypair): (&Group, &Keypair),
        mailbox: [u8; 32],
        scalar: &[u8],
    ) -> Result<Vec<u8>, Error> {
        let text = [&self.label(&keypair.x_only_public_key().0), scalar].concat();
        let purpose = [&b"repair box"[..], &mailbox, &text].concat();
        let mut random = group.holders().stream(keypair, &purpose);
        let sealed = crypto_box::PublicKey::from(mailbox).seal(&mut random, &text);
        sealed.map_err(|error| Error::Frost(error.to_string()))
    }

    /// The `nth` box from each helper.
    fn letters(&self, sent: &BTreeMap<XOnlyPublicKey, Bytes>, nth: usize) -> Vec<Letter> {
        let letter = |(sender, boxes): (&XOnlyPublicKey, &Bytes)| {
            let sealed = boxes.slice_ref(boxes.chunks(BOX_BYTES).nth(nth).unwrap_or_default());
            Letter { sender: *sender, label: self.label(sender), sealed }
        };
        sent.iter().map(letter).collect()
    }
}
