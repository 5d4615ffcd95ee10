//! The request that gives an address its label.

use bitcoin::XOnlyPublicKey;
use serde::{Deserialize, Serialize};
use tx_graph::{DepositTerms, RosterId};

use super::rows::AddressId;
use crate::{AccountId, Blob};

/// An opening of a standard address, with a label for it.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct LabelledOpening {
    /// The account that the address credits.
    pub account: AccountId,
    /// The operators that can sweep it.
    pub roster: RosterId,
    /// The key that refunds it.
    #[serde(deserialize_with = "tx_graph::parsed_keys::deserialize")]
    pub refund_key: XOnlyPublicKey,
    /// It is kept unless the address has a label already.
    pub label: Blob,
    /// Whether to reject this if the address is open. Of those who race for an address, one then wins.
    pub only_if_closed: bool,
}

impl LabelledOpening {
    pub(super) fn address(&self) -> AddressId {
        AddressId::of(self.roster, &self.terms())
    }

    pub(crate) fn terms(&self) -> DepositTerms {
        DepositTerms::new(self.account.0, self.refund_key)
    }
}
