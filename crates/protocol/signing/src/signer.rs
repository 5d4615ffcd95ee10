//! A signer's side of a session.

use secp256k1::{
    musig::{AggregatedNonce, SecretNonce, Session},
    rand,
};

use crate::{
    AggregatedNonces, Batch, Error, Keypair, Nonces, Shares, XOnlyPublicKey, key_set::even_secret,
    wire,
};

/// The curve library advises a new blinding every few secret multiplications, against side channels.
const NONCES_A_BLINDING: usize = 8;

/// A signer's secret nonces for one batch.
///
/// Signing twice with a nonce gives the key away. So these can't be cloned, printed or saved, they
/// carry the messages that they were drawn for, and signing consumes them. A signer that restarts
/// has lost them, and the session starts again.
pub struct SecretNonces {
    batch: Batch,
    keypairs: Vec<secp256k1::Keypair>,
    /// For each message, one for each key.
    secrets: Vec<SecretNonce>,
    public: Nonces,
}

/// Fresh bytes from a generator that the operating system seeds.
pub fn entropy() -> [u8; 32] {
    rand::random()
}

impl Batch {
    /// Round one: draws a fresh random nonce for each message.
    pub fn begin(&self, keypair: &Keypair) -> Result<(SecretNonces, Nonces), Error> {
        self.begin_with(keypair, entropy)
    }

    /// [`Batch::begin`], for a run that must replay. Whoever can predict `entropy`, or make it
    /// repeat, learns the key.
    pub fn begin_with(
        &self,
        keypair: &Keypair,
        entropy: impl Fn() -> [u8; 32],
    ) -> Result<(SecretNonces, Nonces), Error> {
        self.begin_as(&keypair.x_only_public_key().0, &[*keypair], entropy)
    }

    /// [`Batch::begin_with`] for the party known by `name`, with the keys that [`Batch::held_by`]
    /// gave it. `held` must have their secrets, and any others are ignored.
    pub fn begin_as(
        &self,
        name: &XOnlyPublicKey,
        held: &[Keypair],
        entropy: impl Fn() -> [u8; 32],
    ) -> Result<(SecretNonces, Nonces), Error> {
        let keypair_at = |place: &usize| {
            let key = self.signers().keys()[*place];
            let keypair = held.iter().find(|keypair| keypair.x_only_public_key().0 == key);
            let secret = even_secret(keypair.ok_or(Error::MissingSecret(key))?);
            Ok(secp256k1::Keypair::from_secret_bytes(secret.secret_bytes())
                .expect("both versions of the library encode secrets alike"))
        };
        let (_, holder) = self.holder(name)?;
        let keypairs = holder.places.iter().map(keypair_at).collect::<Result<Vec<_>, Error>>()?;
        let mut bytes = Vec::new();
        let mut secrets = Vec::with_capacity(self.messages().len() * keypairs.len());
        for (sighash, cache) in self.entries() {
            for keypair in &keypairs {
                if secrets.len() % NONCES_A_BLINDING == 0 {
                    musig::blind_afresh();
                }
                let (secret, public) = musig::draw_nonce(entropy(), keypair, cache, sighash);
                secrets.push(secret);
                bytes.extend(public.serialize());
            }
        }
        let public = Nonces { batch: self.id(), bytes: bytes.into() };
        Ok((
            SecretNonces { batch: self.clone(), keypairs, secrets, public: public.clone() },
            public,
        ))
    }
}

impl SecretNonces {
    /// The public half, to send again if it was lost.
    pub fn public(&self) -> &Nonces {
        &self.public
    }

    /// Round two. A lying aggregator can spoil the session but learns nothing from the shares.
    pub fn sign(self, aggregated: &AggregatedNonces) -> Result<Shares, Error> {
        if aggregated.batch != self.batch.id() {
            return Err(Error::OtherBatch);
        }
        let read = |bytes: &_| AggregatedNonce::from_byte_array(bytes).ok();
        let sums = wire::parse_all(&aggregated.bytes, self.batch.messages().len(), read)
            .ok_or(Error::BadAggregatedNonces)?;
        let (mut bytes, mut secrets) = (Vec::new(), self.secrets.into_iter());
        for ((sighash, cache), sum) in self.batch.entries().zip(sums) {
            let session = Session::new(cache, sum, sighash);
            for (keypair, secret) in self.keypairs.iter().zip(secrets.by_ref()) {
                bytes.extend(musig::share(&session, secret, keypair, cache).serialize());
            }
        }
        let answers = wire::answers(&self.public, aggregated);
        Ok(Shares { batch: self.batch.id(), answers, bytes: bytes.into() })
    }
}
