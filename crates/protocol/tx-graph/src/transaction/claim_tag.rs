use bitcoin::{OutPoint, Transaction, TxOut, Txid};
use serde::{Deserialize, Serialize};

use super::stamp::{self, Stamp};
use crate::{Claimant, Draft, Error, Input, OperatorId, draft::V3};

const QUAY_ID: u16 = u16::MAX;

/// A Claim's lot and claimant, written in its nLockTime and nSequence at no cost in bytes.
///
/// Anyone can write any tag, so it only says where to look: derive that one Claim and compare ids.
/// A Claim that has a Take can't hide its tag, since the Take is signed for its id.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ClaimTag {
    /// The number of the lot that is claimed.
    pub lot: u64,
    /// Who claims it.
    pub claimant: Claimant,
}

impl ClaimTag {
    /// The highest lot number that fits.
    pub const LOT_MAX: u64 = (1 << (stamp::BITS - u16::BITS)) - 1;

    /// The Take connector of the Claim with this id, an operator's or Quay's.
    pub fn take_connector_of(claim: Txid) -> OutPoint {
        OutPoint::new(claim, TAKE_CONNECTOR_VOUT)
    }

    /// The Release connector of the operator's Claim with this id.
    pub fn release_connector_of(claim: Txid) -> OutPoint {
        OutPoint::new(claim, RELEASE_CONNECTOR_VOUT)
    }

    /// The tag of a transaction that is shaped like a Claim, an operator's or Quay's.
    pub fn read(transaction: &Transaction) -> Option<Self> {
        let ([input], [_, _]) = (&transaction.input[..], &transaction.output[..]) else {
            return None;
        };
        let bits = Stamp::Claim.read(transaction.lock_time, input.sequence);
        bits.filter(|_| transaction.version == V3).map(Self::from_bits)
    }

    /// A transaction that carries this tag.
    pub(crate) fn draft(self, stake_output: Input, outputs: [TxOut; 2]) -> Result<Draft, Error> {
        let (lock_time, sequence) = Stamp::Claim.write(self.to_bits()?);
        Draft::new(V3, lock_time, vec![stake_output.with_sequence(sequence)], outputs.into())
    }

    pub(super) fn from_bits(bits: u64) -> Self {
        let claimant = match bits as u16 {
            QUAY_ID => Claimant::Quay,
            id => Claimant::Operator(OperatorId(id)),
        };
        Self { lot: bits >> u16::BITS, claimant }
    }

    pub(super) fn to_bits(self) -> Result<u64, Error> {
        if self.lot > Self::LOT_MAX {
            return Err(Error::LotNumber(self.lot));
        }
        let id = match self.claimant {
            Claimant::Operator(OperatorId(id)) => id,
            Claimant::Quay => QUAY_ID,
        };
        Ok(self.lot << u16::BITS | u64::from(id))
    }
}

pub(crate) const TAKE_CONNECTOR_VOUT: u32 = 0;
pub(crate) const RELEASE_CONNECTOR_VOUT: u32 = 1;
