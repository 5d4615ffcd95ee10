//! A proof of what became of an invoice, which a stranger can check.

use quay_state::{BadAccount, Header, Invoice, InvoiceState, NetworkId};
use serde::{Deserialize, Serialize};

use crate::{CertifiedHeader, Committees, ProofError, ProvenRead, Succession};

/// An invoice's row, or its absence, under a certified header. Wallets save it as JSON.
///
/// It shows what Quay did about these terms. An invoice is unsigned, so the proof doesn't show who
/// made it: compare [`Self::invoice`] with the one that the payee gave out.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct InvoiceProof {
    /// The terms.
    pub invoice: Invoice,
    /// The network whose sequencers certified it.
    pub network: NetworkId,
    /// The handovers from the founders to those sequencers.
    pub handovers: Vec<CertifiedHeader>,
    /// The row.
    pub read: ProvenRead,
}

/// Why an [`InvoiceProof`] shows nothing.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each variant's message describes it")]
pub enum BadInvoiceProof {
    #[error("that proof is from another network")]
    OtherNetwork,
    #[error("that proof's invoice is not for this network")]
    OtherKind(#[from] BadAccount),
    #[error("that proof is false")]
    False(#[from] ProofError),
    #[error("too many of the sequencers who certified that proof have retired: make a new one")]
    Retired,
}

impl InvoiceProof {
    /// The block after which the state holds.
    pub fn header(&self) -> &Header {
        &self.read.head.header
    }

    /// The state that it proves. `known` should be up to date, since retired keys may be in anyone's
    /// hands, and a forger would leave out the handovers that retired them.
    pub fn verify(&self, known: &Succession) -> Result<InvoiceState, BadInvoiceProof> {
        if self.network != known.network().id {
            return Err(BadInvoiceProof::OtherNetwork);
        }
        self.invoice.payee.on(known.network())?;
        let mut succession = known.clone();
        self.handovers.iter().try_for_each(|handover| succession.learn(handover))?;
        let row = self.read.verify_one(&succession, &self.invoice.row())?;
        if self.header().height < succession.believed_from() {
            return Err(BadInvoiceProof::Retired);
        }
        Ok(self.invoice.state(row, self.header().time_ms))
    }
}
