//! One signer's side of one MuSig2 session.

use signing::{AggregatedNonces, Batch, Keypair, Nonces, SecretNonces, Shares};

use crate::Refusal;

/// It draws nonces once and signs once. Each answer is kept, so a call that is repeated, because
/// its answer was lost or its caller restarted, costs nothing and reveals nothing.
#[derive(Default)]
pub(crate) struct Session {
    public: Option<Nonces>,
    secret: Option<SecretNonces>,
    signed: Option<(AggregatedNonces, Shares)>,
}

impl Session {
    pub(crate) fn nonces(
        &mut self,
        batch: &Batch,
        keypair: &Keypair,
        entropy: impl Fn() -> [u8; 32],
    ) -> Result<Nonces, Refusal> {
        if let Some(public) = &self.public {
            return Ok(public.clone());
        }
        let (secret, public) = batch.begin_with(keypair, entropy)?;
        (self.secret, self.public) = (Some(secret), Some(public.clone()));
        Ok(public)
    }

    pub(crate) fn shares(&mut self, nonces: &AggregatedNonces) -> Result<Shares, Refusal> {
        if let Some(secret) = self.secret.take() {
            self.signed = Some((nonces.clone(), secret.sign(nonces)?));
        }
        match &self.signed {
            Some((answered, shares)) if answered == nonces => Ok(shares.clone()),
            _ if self.public.is_some() => Err(Refusal::NoncesUsed),
            _ => Err(Refusal::NoNonces),
        }
    }
}
