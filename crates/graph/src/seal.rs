//! The seal: how Keelchain is shown that Quay approved a transaction.
//!
//! It is the signatures of a quorum of sequencers, which one round trip gathers and no minority can
//! spoil. A rescue, which needs a seal for every deposit, names the roster's
//! [`seal_key`](crate::Roster::seal_key) instead if it has one, and that is signed like any key.

use std::{collections::BTreeMap, sync::Arc};

use bitcoin::{TapSighash, XOnlyPublicKey, script::Builder};
use serde::{Deserialize, Serialize};
use signing::{Keypair, Message, Signature};

use crate::{Condition, Draft, Error};

/// One sequencer's signatures on a transaction's sealed inputs.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SealShare {
    /// The sequencer's place in the roster.
    pub sequencer: u16,
    /// One for each of [`Draft::seal_sighashes`](crate::Draft::seal_sighashes).
    pub signatures: Vec<Signature>,
}

/// Quay's approval of one transaction. It fits any input that names a quorum of its keys.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Seal(BTreeMap<XOnlyPublicKey, Vec<Signature>>);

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

    /// Makes a seal of at least a quorum of distinct sequencers' shares, without checking them.
    pub fn combine(&self, shares: impl IntoIterator<Item = SealShare>) -> Result<Seal, Error> {
        let mut seal = BTreeMap::new();
        for share in shares {
            seal.entry(*self.key(share.sequencer)?).or_insert(share.signatures);
        }
        let seal = Seal(seal);
        self.check_quorum(&seal).map(|()| seal)
    }

    /// Checks a whole seal.
    pub fn verify(&self, sighashes: &[TapSighash], seal: &Seal) -> Result<(), Error> {
        self.check_quorum(seal)?;
        let messages = messages(sighashes);
        seal.0.iter().try_for_each(|(key, signed)| Ok(signing::verify(key, &messages, signed)?))
    }

    /// The `drafts` with their seals, from each sequencer's share of each. `None` while that takes
    /// more sequencers: an input from before a replacement has no use for the newcomer's share.
    pub fn seal(&self, drafts: &[Draft], given: &[Vec<SealShare>]) -> Option<Vec<Draft>> {
        (given.len() >= self.quorum()).then_some(())?;
        let attach = |(nth, draft): (usize, &Draft)| {
            let seal = self.combine(given.iter().filter_map(|shares| shares.get(nth).cloned()));
            draft.clone().attach_seal(&seal.ok()?).ok()
        };
        drafts.iter().enumerate().map(attach).collect()
    }

    fn check_quorum(&self, seal: &Seal) -> Result<(), Error> {
        let got = self.sequencers.iter().filter(|key| seal.0.contains_key(key)).count();
        let quorum = self.quorum();
        if got < quorum { Err(Error::NoQuorum { got, quorum }) } else { Ok(()) }
    }

    pub(crate) fn push_check(&self, script: Builder) -> Builder {
        self.condition.push(script)
    }

    pub(crate) fn stack_size(&self) -> (usize, usize) {
        self.condition.stack_size()
    }

    /// The stack that answers the check for a transaction's `nth` sealed input.
    pub(crate) fn stack(&self, seal: &Seal, nth: usize) -> Option<Vec<Vec<u8>>> {
        self.condition.stack(|key| seal.0.get(key)?.get(nth).copied())
    }

    fn key(&self, sequencer: u16) -> Result<&XOnlyPublicKey, Error> {
        self.sequencers.get(usize::from(sequencer)).ok_or(Error::UnknownSequencer(sequencer))
    }
}

fn messages(sighashes: &[TapSighash]) -> Vec<Message> {
    sighashes.iter().map(|sighash| Message { sighash: *sighash, tweak: None }).collect()
}
