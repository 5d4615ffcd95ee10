//! The aggregator's side of a session. It holds no secret.

use std::collections::BTreeMap;

use frost_core::{CheaterDetection, aggregate_custom};
use frost_secp256k1_tr::round2::SignatureShare;

use super::{
    Batch,
    nonces::{COMPRESSED_BYTES, PublicNonce},
};
use crate::{AggregatedNonces, Error, Nonces, Shares, Signature, XOnlyPublicKey, wire};

/// Gathers one session's nonces and shares, as [`crate::Aggregator`] does for MuSig2.
#[derive(Debug)]
pub struct Aggregator {
    batch: Batch,
    nonces: BTreeMap<XOnlyPublicKey, (Nonces, Vec<PublicNonce>)>,
    joined: Option<AggregatedNonces>,
    shares: BTreeMap<XOnlyPublicKey, Vec<SignatureShare>>,
}

impl Aggregator {
    /// Starts a session.
    pub fn new(batch: Batch) -> Self {
        Self { batch, nonces: BTreeMap::new(), joined: None, shares: BTreeMap::new() }
    }

    /// What is being signed.
    pub fn batch(&self) -> &Batch {
        &self.batch
    }

    /// Takes a signer's nonces. A signer that restarted may replace them until round one ends.
    pub fn add_nonces(&mut self, sender: &XOnlyPublicKey, nonces: &Nonces) -> Result<(), Error> {
        if !self.batch.signers.contains_key(sender) {
            return Err(Error::NotASigner(*sender));
        }
        if nonces.batch != self.batch.id {
            return Err(Error::OtherBatch);
        }
        if self.joined.is_some() {
            let is_known = self.nonces.get(sender).is_some_and(|(known, _)| known == nonces);
            return is_known.then_some(()).ok_or(Error::NoncesChanged(*sender));
        }
        let parsed =
            PublicNonce::parse_all::<COMPRESSED_BYTES>(&nonces.bytes, self.batch.sighashes.len());
        self.nonces.insert(*sender, (nonces.clone(), parsed.ok_or(Error::BadNonces(*sender))?));
        Ok(())
    }

    /// Ends round one. FROST binds each signer to all the others' nonces, so they are listed, not
    /// added up.
    pub fn aggregate_nonces(&mut self) -> Result<AggregatedNonces, Error> {
        self.wait_for(&self.nonces)?;
        let bytes =
            self.nonces.values().flat_map(|(_, own)| own).flat_map(PublicNonce::whole).collect();
        Ok(self.joined.insert(AggregatedNonces { batch: self.batch.id, bytes }).clone())
    }

    /// Takes a signer's shares, without the cost of checking them.
    pub fn add_shares(&mut self, sender: &XOnlyPublicKey, shares: &Shares) -> Result<(), Error> {
        if shares.batch != self.batch.id {
            return Err(Error::OtherBatch);
        }
        match (self.nonces.get(sender), &self.joined) {
            (Some((own, _)), Some(all)) if shares.answers == wire::answers(own, all) => {}
            _ => return Err(Error::OtherNonces(*sender)),
        }
        let parse = |share: &[u8; 32]| SignatureShare::deserialize(share).ok();
        let parsed = wire::parse_all(&shares.bytes, self.batch.sighashes.len(), parse);
        self.shares.insert(*sender, parsed.ok_or_else(|| Error::BadShares(vec![*sender]))?);
        Ok(())
    }

    /// The signatures, verified, in the order of the sighashes. [`Error::BadShares`] names all who
    /// broke the first one that fails.
    pub fn finish(&self) -> Result<Vec<Signature>, Error> {
        self.wait_for(&self.shares)?;
        let public = self.batch.group.public()?;
        let nonces: Vec<_> = self.nonces.values().map(|(_, own)| &own[..]).collect();
        let blame = |error: frost_secp256k1_tr::Error| {
            let named = self.batch.signers.iter().filter(|(_, it)| error.culprits().contains(it));
            let culprits = Vec::from_iter(named.map(|(key, _)| *key));
            if culprits.is_empty() { error.into() } else { Error::BadShares(culprits) }
        };
        let sum = |(nth, package)| {
            let shares = self.shares.values().map(|own| own[nth]);
            let shares = self.batch.signers.values().copied().zip(shares).collect();
            let sum = aggregate_custom(&package, &shares, public, CheaterDetection::AllCheaters);
            Ok(Signature::from_slice(&sum.map_err(blame)?.serialize()?).expect("it has 64 bytes"))
        };
        self.batch.packages(&nonces).enumerate().map(sum).collect()
    }

    fn wait_for<Answer>(&self, answers: &BTreeMap<XOnlyPublicKey, Answer>) -> Result<(), Error> {
        let missing = self.batch.signers.keys().filter(|key| !answers.contains_key(key));
        let missing: Vec<_> = missing.copied().collect();
        if missing.is_empty() { Ok(()) } else { Err(Error::Waiting(missing)) }
    }
}
