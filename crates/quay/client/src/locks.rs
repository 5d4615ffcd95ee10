//! Paying many at once, and making, reading and ending locks.

use quay_state::{
    AccountKey, Action, Amount, Digest, Lock, LockId, LockState, LockTerms, Payment, PaymentKey,
    Secret, Signer, key_fee, keys, lock_fee, payments_fee,
};

use crate::submitter::Answer;
use crate::{Client, Error, Proven};

impl Client {
    /// Makes all of `payments` or none, at most once under `key`. So it is safe to call this again after
    /// any error, and the key's row then says what came of it.
    #[tasks::boxed]
    pub async fn pay_many(&self, from: &Signer, key: PaymentKey, payments: Vec<Payment>) -> Answer {
        let fee = payments_fee(self.network().fee, &payments) + key_fee(self.network().fee);
        self.submit(from.sign(fee, Action::PayMany { payments }.under(key))).await
    }

    /// Locks coins, at most once under `key`. The key's row names the request, which is the lock's id.
    #[tasks::boxed]
    pub async fn lock(&self, from: &Signer, key: PaymentKey, terms: LockTerms) -> (LockId, Answer) {
        let fee = lock_fee(self.network().fee, &terms.memo) + key_fee(self.network().fee);
        let request = from.sign(fee, Action::Lock(terms.into()).under(key));
        (request.id(), self.submit(request).await)
    }

    /// A lock's row. There is none before it is made, or from 30 days after it has ended.
    #[tasks::boxed]
    pub async fn read_lock(&self, lock: LockId) -> Result<Proven<Option<Lock>>, Error> {
        self.read(&keys::locks(&lock)).await
    }

    /// Pays a lock to its payee, and returns its row. It needs no key and no coins, and it succeeds
    /// if someone else has unlocked it already.
    #[tasks::boxed]
    pub async fn unlock(&self, lock: LockId, secret: Secret) -> Result<Proven<Lock>, Error> {
        // A free request spends no nonce, so the payee's own signer would be left with a gap.
        let seed = Digest::of("client/unlocker", &(secret, fastrand::u128(..)));
        let stranger = self.signer(AccountKey::from_seed(seed.0));
        let sent = self.submit(stranger.sign(Amount::ZERO, Action::Unlock { lock, secret })).await;
        let Proven { value, evidence } = self.read_lock(lock).await?;
        match value.filter(|row| matches!(row.state, LockState::Unlocked { .. })) {
            Some(value) => Ok(Proven { value, evidence }),
            None => Err(sent.err().unwrap_or_else(|| Error::Unavailable("its row is gone".into()))),
        }
    }

    /// Gives a lock that is for `payee` back to its payer.
    #[tasks::boxed]
    pub async fn decline(&self, payee: &Signer, lock: LockId) -> Answer {
        self.submit(payee.sign(self.network().fee, Action::Decline { lock })).await
    }
}
