//! Making invoices, and checking a stranger's proof of one. [`quay_client::Client`] pays, closes and
//! proves them.

use std::time::Duration;

use bitcoin::{Amount, secp256k1::rand};
use quay_proof::InvoiceProof;
use quay_state::{AccountId, Expiry, Invoice, InvoiceState, MAX_INVOICE_LIFETIME};

use crate::{Bridge, Error};

/// A day less than Quay allows, so that no difference of clocks makes an invoice unpayable.
const LIFETIME_MAX: Duration = MAX_INVOICE_LIFETIME.saturating_sub(Duration::from_hours(24));

impl Bridge {
    /// A new invoice to `payee`, which expires after `lifetime` by this machine's clock. It makes no
    /// network call.
    pub fn new_invoice(
        &self,
        payee: AccountId,
        amount: Amount,
        lifetime: Duration,
    ) -> Result<Invoice, Error> {
        if !(Duration::from_secs(1)..=LIFETIME_MAX).contains(&lifetime) {
            return Err(Error::InvoiceLifetime);
        }
        let expiry_s = Expiry::after(quay_client::wall_clock_ms(), lifetime);
        let payee = self.quay.network().address_of(payee);
        Ok(Invoice::new(payee, amount, expiry_s, rand::random::<[u8; 16]>())?)
    }

    /// The state that a proof shows. It first asks Quay who its sequencers are, since retired keys
    /// could forge one. [`InvoiceProof::verify`] needs no network.
    pub async fn check_invoice_proof(&self, proof: &InvoiceProof) -> Result<InvoiceState, Error> {
        self.quay.refresh_if_up().await?;
        Ok(proof.verify(&self.quay.succession())?)
    }
}
