//! Keelchain addresses, and the Keelchain half of a [`PaymentLink`].

use std::{fmt, str::FromStr};

use bitcoin::{Address, Amount};

use crate::{LinkError, PaymentLink};

/// Whom to pay on Keelchain. A bare address is a link with nothing else.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Link {
    /// An address whose coins only its owner can spend.
    pub address: Address,
    /// What the payee asks for.
    pub amount: Option<Amount>,
}

impl FromStr for Link {
    type Err = LinkError;

    fn from_str(text: &str) -> Result<Self, LinkError> {
        let PaymentLink { keelchain, amount, .. } = text.parse()?;
        Ok(Self { address: keelchain.ok_or(LinkError::Account)?, amount })
    }
}

impl fmt::Display for Link {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let keelchain = Some(self.address.clone());
        PaymentLink { keelchain, amount: self.amount, ..PaymentLink::default() }.fmt(out)
    }
}
