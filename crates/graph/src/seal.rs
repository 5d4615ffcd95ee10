//! The seal: how Keelchain is shown that Quay approved a transaction.
//!
//! It is the signatures of a quorum of sequencers, which one round trip gathers and no minority can
//! spoil. A rescue, which needs a seal for every deposit, names the roster's
//! [`seal_key`](crate::Roster::seal_key) instead if it has one, and that is signed like any key.

use std::{collections::BTreeMap, sync::Arc};

use bitcoin::{TapSighash, XOnlyPublicKey, script::Builder};
use serde::{Deserialize, Serialize};
use signing::{Keypair, Message, Signature};

use crate::{Condition, Error};

/// One sequencer's signatures on a transaction's sealed inputs.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SealShare {
    /// The sequencer's place in the roster.
    pub sequencer: u16,
    /// One for each of [`Draft::seal_sighashes`](crate::Draft::seal_sighashes).
    pub signatures: Vec<Signature>,
}

/// Quay's approval of one transaction.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Seal(BTreeMap<u16, Vec<Signature>>);

/// Makes and checks the seals of one set of sequencers. Cheap to clone.
#[derive(Clone, Debug)]
pub struct Sealer {
    sequencers: Arc<[XOnlyPublicKey]>,
    condition: Arc<Condition>,
}

impl Sealer {
    pub(crate) fn new(sequencers: &[XOnlyPublicKey]) -> Self {
        let condition = Condition::Threshold(params::quorum(sequencers.len()), sequencers.to_vec());
        Self { sequencers: sequencers.into(), condition: Arc::new(condition) }
    }

    /// How many shares make a seal.
    pub fn quorum(&self) -> usize {
        params::quorum(self.sequencers.len())
    }

    /// A sequencer's share. Sign only what a confirmed block of Quay approved.
    pub fn share(&self, keypair: &Keypair, sighashes: &[TapSighash]) -> Result<SealShare, Error> {
        let key = keypair.x_only_public_key().0;
        let place = (0..).zip(self.sequencers.iter()).find(|(_, sequencer)| **sequencer == key);
        let (sequencer, _) = place.ok_or(signing::Error::NotASigner(key))?;
        Ok(SealShare { sequencer, signatures: signing::sign(keypair, &messages(sighashes))? })
    }

    /// Checks one share.
    pub fn verify_share(&self, sighashes: &[TapSighash], share: &SealShare) -> Result<(), Error> {
        Ok(signing::verify(self.key(share.sequencer)?, &messages(sighashes), &share.signatures)?)
    }

    /// Makes a seal of the first quorum of distinct sequencers' shares, without checking them.
    pub fn combine(&self, shares: impl IntoIterator<Item = SealShare>) -> Result<Seal, Error> {
        let mut seal = BTreeMap::new();
        for share in shares {
            self.key(share.sequencer)?;
            seal.entry(share.sequencer).or_insert(share.signatures);
            if seal.len() == self.quorum() {
                return Ok(Seal(seal));
            }
        }
        Err(Error::NoQuorum { got: seal.len(), quorum: self.quorum() })
    }

    /// Checks a whole seal.
    pub fn verify(&self, sighashes: &[TapSighash], seal: &Seal) -> Result<(), Error> {
        if seal.0.len() != self.quorum() {
            return Err(Error::NoQuorum { got: seal.0.len(), quorum: self.quorum() });
        }
        let messages = messages(sighashes);
        seal.0.iter().try_for_each(|(sequencer, signatures)| {
            Ok(signing::verify(self.key(*sequencer)?, &messages, signatures)?)
        })
    }

    pub(crate) fn push_check(&self, script: Builder) -> Builder {
        self.condition.push(script)
    }

    pub(crate) fn stack_size(&self) -> (usize, usize) {
        self.condition.stack_size()
    }

    /// The stack that answers the check for a transaction's `nth` sealed input.
    pub(crate) fn stack(&self, seal: &Seal, nth: usize) -> Option<Vec<Vec<u8>>> {
        self.condition.stack(|key| {
            let place = self.sequencers.iter().position(|sequencer| sequencer == key)?;
            seal.0.get(&u16::try_from(place).ok()?)?.get(nth).copied()
        })
    }

    fn key(&self, sequencer: u16) -> Result<&XOnlyPublicKey, Error> {
        self.sequencers.get(usize::from(sequencer)).ok_or(Error::UnknownSequencer(sequencer))
    }
}

fn messages(sighashes: &[TapSighash]) -> Vec<Message> {
    sighashes.iter().map(|sighash| Message { sighash: *sighash, tweak: None }).collect()
}
