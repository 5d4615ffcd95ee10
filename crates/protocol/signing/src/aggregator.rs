//! The aggregator's side of a session. It holds no secret.

use secp256k1::musig::{AggregatedNonce, PartialSignature, PublicNonce, Session};

use crate::{AggregatedNonces, Batch, Error, Nonces, Shares, Signature, XOnlyPublicKey, wire};

/// Gathers one session's nonces and shares. It keeps at most one of each from each signer.
#[derive(Debug)]
pub struct Aggregator {
    batch: Batch,
    nonces: Vec<Option<(Nonces, Vec<PublicNonce>)>>,
    aggregated: Option<(AggregatedNonces, Vec<AggregatedNonce>)>,
    shares: Vec<Option<Vec<PartialSignature>>>,
}

impl Aggregator {
    /// Starts a session.
    pub fn new(batch: Batch) -> Self {
        let signers = batch.holders().len();
        Self { batch, nonces: vec![None; signers], aggregated: None, shares: vec![None; signers] }
    }

    /// What is being signed.
    pub fn batch(&self) -> &Batch {
        &self.batch
    }

    /// Who has not answered the current round: whom to suspend if it times out.
    pub fn missing(&self) -> Vec<XOnlyPublicKey> {
        match self.aggregated {
            None => self.signers_where(|signer| self.nonces[signer].is_none()),
            Some(_) => self.signers_where(|signer| self.shares[signer].is_none()),
        }
    }

    /// Takes a signer's nonces. A signer that restarted may replace them until they are summed.
    pub fn add_nonces(&mut self, sender: &XOnlyPublicKey, nonces: &Nonces) -> Result<(), Error> {
        let (signer, count) = self.expected_of(sender)?;
        if nonces.batch != self.batch.id() {
            return Err(Error::OtherBatch);
        }
        if self.nonces[signer].as_ref().is_some_and(|(known, _)| known == nonces) {
            return Ok(());
        }
        if self.aggregated.is_some() {
            return Err(Error::NoncesChanged(*sender));
        }
        let read = |bytes: &_| PublicNonce::from_byte_array(bytes).ok();
        let parsed =
            wire::parse_all(&nonces.bytes, count, read).ok_or(Error::BadNonces(*sender))?;
        self.nonces[signer] = Some((nonces.clone(), parsed));
        Ok(())
    }

    /// Ends round one, or says who it is [`Error::Waiting`] for. Later calls give the same answer.
    pub fn aggregate_nonces(&mut self) -> Result<AggregatedNonces, Error> {
        if let Some((aggregated, _)) = &self.aggregated {
            return Ok(aggregated.clone());
        }
        let nonces = self.all(&self.nonces)?;
        let sum = |message: usize| {
            let each = nonces.iter().flat_map(|(_, own)| self.for_message(own, message));
            AggregatedNonce::new(&each.collect::<Vec<_>>())
        };
        let sums: Vec<_> = (0..self.batch.messages().len()).map(sum).collect();
        let bytes = sums.iter().flat_map(AggregatedNonce::serialize).collect();
        let aggregated = AggregatedNonces { batch: self.batch.id(), bytes };
        self.aggregated = Some((aggregated.clone(), sums));
        Ok(aggregated)
    }

    /// Takes a signer's shares, without the cost of checking them.
    pub fn add_shares(&mut self, sender: &XOnlyPublicKey, shares: &Shares) -> Result<(), Error> {
        let (signer, count) = self.expected_of(sender)?;
        if shares.batch != self.batch.id() {
            return Err(Error::OtherBatch);
        }
        match (&self.nonces[signer], &self.aggregated) {
            (Some((own, _)), Some((sums, _))) if shares.answers == wire::answers(own, sums) => {}
            _ => return Err(Error::OtherNonces(*sender)),
        }
        let parsed = wire::parse_all(&shares.bytes, count, |share| {
            PartialSignature::from_byte_array(share).ok()
        })
        .ok_or_else(|| Error::BadShares(vec![*sender]))?;
        self.shares[signer] = Some(parsed);
        Ok(())
    }

    /// The signatures, verified, in the order of the messages.
    ///
    /// Shares are checked only for the first signature that fails, and [`Error::BadShares`] names
    /// all who broke that one. So a cheat costs the aggregator one check for each signer.
    pub fn finish(&self) -> Result<Vec<Signature>, Error> {
        let (nonces, shares) = (self.all(&self.nonces)?, self.all(&self.shares)?);
        let (_, sums) = self.aggregated.as_ref().expect("shares are taken only after round one");
        let mut signatures = Vec::with_capacity(sums.len());
        for (message, ((sighash, cache), sum)) in self.batch.entries().zip(sums).enumerate() {
            let session = Session::new(cache, *sum, sighash);
            let each: Vec<_> =
                shares.iter().flat_map(|own| self.for_message(own, message)).collect();
            let Ok(signature) = session.partial_sig_agg(&each).verify(&cache.agg_pk(), sighash)
            else {
                return Err(Error::BadShares(self.signers_where(|signer| {
                    let shares = self.for_message(shares[signer], message);
                    let nonces = self.for_message(&nonces[signer].1, message);
                    let places = &self.batch.holders()[signer].places;
                    shares.iter().zip(nonces).zip(places).any(|((share, nonce), place)| {
                        let point = self.batch.signers().points[*place];
                        !session.partial_verify(cache, share, nonce, point)
                    })
                })));
            };
            signatures
                .push(Signature::from_slice(signature.as_byte_array()).expect("it has 64 bytes"));
        }
        Ok(signatures)
    }

    /// A signer's place, and how many nonces or shares it must send.
    fn expected_of(&self, sender: &XOnlyPublicKey) -> Result<(usize, usize), Error> {
        let (signer, holder) = self.batch.holder(sender)?;
        Ok((signer, holder.places.len() * self.batch.messages().len()))
    }

    /// The part of one signer's nonces or shares that is for one message: an item for each key.
    fn for_message<'a, Item>(&self, own: &'a [Item], message: usize) -> &'a [Item] {
        let keys = own.len() / self.batch.messages().len();
        &own[message * keys..][..keys]
    }

    fn all<'a, Answer>(&self, answers: &'a [Option<Answer>]) -> Result<Vec<&'a Answer>, Error> {
        let all: Option<Vec<_>> = answers.iter().map(Option::as_ref).collect();
        all.ok_or_else(|| Error::Waiting(self.missing()))
    }

    fn signers_where(&self, holds: impl Fn(usize) -> bool) -> Vec<XOnlyPublicKey> {
        let holders = self.batch.holders().iter().enumerate();
        holders.filter(|(signer, _)| holds(*signer)).map(|(_, holder)| holder.name).collect()
    }
}
