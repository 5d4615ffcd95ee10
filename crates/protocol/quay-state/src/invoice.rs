//! An invoice: a payee's terms for one payment, and how people write them. See `journal/invoices.md`.
//!
//! Making an invoice takes no request and no signature. A transfer pays one by having its code as
//! the memo, so whatever lists, counts or proves transfers does the same for invoices' payments.

use std::{fmt, ops::Deref, str::FromStr, time::Duration};

use bitcoin::{
    Amount,
    bech32::{self, Bech32m, Hrp, primitives::decode::CheckedHrpstring},
};
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

use crate::{AccountAddress, AccountId, Action, Expiry, transfer_fee};

/// Quay settles no invoice whose expiry is further ahead, since the expiry says when its row goes.
pub const MAX_INVOICE_LIFETIME: Duration = Duration::from_secs(365 * 24 * 60 * 60);

/// The longest reference. With it a code is just short of the longest memo.
pub const MAX_REFERENCE_BYTES: usize = 100;

const REAL_PREFIX: &str = "quayinv";
const DEVNET_PREFIX: &str = "tquayinv";

/// What a payee asks for. Any change to a field makes another invoice.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Invoice {
    /// Who is to be paid.
    pub payee: AccountAddress,
    /// The only amount that pays it.
    pub amount: Amount,
    /// From when it can't be paid.
    pub expiry_s: Expiry,
    /// What tells it from the payee's other invoices.
    pub reference: Reference,
}

/// Up to [`MAX_REFERENCE_BYTES`] of the payee's choice. A payment makes them public.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Reference {
    bytes: [u8; MAX_REFERENCE_BYTES],
    len: u8,
}

impl Reference {
    fn new(given: &[u8]) -> Option<Self> {
        let mut bytes = [0; MAX_REFERENCE_BYTES];
        bytes.get_mut(..given.len())?.copy_from_slice(given);
        Some(Self { bytes, len: given.len() as u8 })
    }
}

impl Deref for Reference {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        &self.bytes[..self.len.into()]
    }
}

/// Why some text is not an invoice.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each variant's message describes it")]
pub enum BadInvoice {
    #[error("that is not an invoice, which begins with quayinv1 (tquayinv1 on a devnet)")]
    NoPrefix,
    #[error("that invoice is mistyped: a character is wrong, missing or extra")]
    Mistyped,
    #[error("an invoice's amount must be more than nothing, and at most 21 million coins")]
    Amount,
    #[error("an invoice's reference may have at most {MAX_REFERENCE_BYTES} bytes")]
    Reference,
}

impl Invoice {
    /// An invoice with these terms.
    pub fn new(
        payee: AccountAddress,
        amount: Amount,
        expiry_s: Expiry,
        reference: impl AsRef<[u8]>,
    ) -> Result<Self, BadInvoice> {
        let reference = Reference::new(reference.as_ref()).ok_or(BadInvoice::Reference)?;
        let is_payable = (Amount::ONE_SAT..=Amount::MAX_MONEY).contains(&amount);
        is_payable.then_some(Self { payee, amount, expiry_s, reference }).ok_or(BadInvoice::Amount)
    }

    /// Whether `text` begins as an invoice's code does. Quay holds such a memo to the invoice's rules.
    pub fn is_meant_by(text: &str) -> bool {
        is_devnet_by_prefix(text).is_some()
    }

    /// The invoice that a transfer with this memo pays, or `None` if it is an ordinary memo.
    pub fn in_memo(memo: &str) -> Option<Result<Self, BadInvoice>> {
        Self::is_meant_by(memo).then(|| memo.parse())
    }

    /// The transfer that pays it.
    pub fn payment(&self) -> Action {
        Action::Transfer { to: self.payee.id(), amount: self.amount, memo: self.to_string() }
    }

    /// The payee's action that stops it from being paid.
    pub fn closing(&self) -> Action {
        Action::CloseInvoice { code: self.to_string() }
    }

    /// The least fee for paying or closing it, where a plain transfer costs `fee`.
    pub fn fee(&self, fee: Amount) -> Amount {
        transfer_fee(fee, &self.to_string())
    }

    /// The terms, as its code holds them.
    pub(crate) fn to_bytes(self) -> Vec<u8> {
        let (amount, expiry) = (self.amount.to_sat().to_be_bytes(), self.expiry_s.0.to_be_bytes());
        [&self.payee.id().0[..], &amount, &expiry, &self.reference[..]].concat()
    }

    fn from_bytes(bytes: &[u8], is_devnet: bool) -> Result<Self, BadInvoice> {
        let (payee, rest) = bytes.split_first_chunk().ok_or(BadInvoice::Mistyped)?;
        let (amount, rest) = rest.split_first_chunk().ok_or(BadInvoice::Mistyped)?;
        let (expiry, reference) = rest.split_first_chunk().ok_or(BadInvoice::Mistyped)?;
        Self::new(
            AccountAddress::new(AccountId(*payee), is_devnet),
            Amount::from_sat(u64::from_be_bytes(*amount)),
            Expiry(u32::from_be_bytes(*expiry)),
            reference,
        )
    }
}

fn prefix(is_devnet: bool) -> Hrp {
    Hrp::parse_unchecked(if is_devnet { DEVNET_PREFIX } else { REAL_PREFIX })
}

/// Which kind of network the prefix of `text` names, if it is an invoice's.
fn is_devnet_by_prefix(text: &str) -> Option<bool> {
    let begins = |prefix: &str| {
        let parts = text.as_bytes().split_at_checked(prefix.len());
        parts.is_some_and(|(start, rest)| {
            start.eq_ignore_ascii_case(prefix.as_bytes()) && rest.starts_with(b"1")
        })
    };
    begins(REAL_PREFIX).then_some(false).or_else(|| begins(DEVNET_PREFIX).then_some(true))
}

impl fmt::Display for Invoice {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        bech32::encode_to_fmt::<Bech32m, _>(out, prefix(self.payee.is_devnet()), &self.to_bytes())
            .map_err(|_| fmt::Error)
    }
}

impl FromStr for Invoice {
    type Err = BadInvoice;

    fn from_str(text: &str) -> Result<Self, BadInvoice> {
        let is_devnet = is_devnet_by_prefix(text).ok_or(BadInvoice::NoPrefix)?;
        let checked = CheckedHrpstring::new::<Bech32m>(text).map_err(|_| BadInvoice::Mistyped)?;
        // A longer prefix or a spare bit would be a second spelling of the same terms.
        if checked.hrp() != prefix(is_devnet) || checked.validate_segwit_padding().is_err() {
            return Err(BadInvoice::Mistyped);
        }
        Self::from_bytes(&Vec::from_iter(checked.byte_iter()), is_devnet)
    }
}

impl Serialize for Invoice {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_str(&self.to_string())
    }
}

impl<'de> Deserialize<'de> for Invoice {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        String::deserialize(deserializer)?.parse().map_err(de::Error::custom)
    }
}
