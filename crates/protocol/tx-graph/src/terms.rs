//! What a depositor chooses, and what a deposit address commits to besides its roster's keys.

use std::fmt;

use bitcoin::{Amount, TapNodeHash, XOnlyPublicKey};
use serde::{Deserialize, Deserializer, Serialize, Serializer, de, ser::SerializeTuple};

use crate::{commitment, parsed_keys};

/// The most that a deposit may be charged for its Sweep, as a share of its value.
///
/// There are few values, so that a wallet that has only its words can try them all.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
#[serde(into = "u8", try_from = "u8")]
pub enum FeeCap {
    /// 1%.
    Low,
    /// 10%. At normal fees the least deposit pays 2%.
    #[default]
    Standard,
    /// 50%, for a small deposit that must not wait for fees to fall.
    High,
}

/// A percentage that is not that of any [`FeeCap`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the fee cap must be 1, 10 or 50 percent")]
pub struct UnknownFeeCap;

impl FeeCap {
    /// Every cap, lowest first.
    pub const ALL: [Self; 3] = [Self::Low, Self::Standard, Self::High];
    /// No deposit is charged more than this, however large it is.
    pub const FEE_MAX: Amount = Amount::ONE_BTC;

    /// The share, in percent.
    pub fn percent(self) -> u8 {
        match self {
            Self::Low => 1,
            Self::Standard => 10,
            Self::High => 50,
        }
    }

    /// The most that a deposit of `value` may be charged.
    pub fn fee_max(self, value: Amount) -> Amount {
        let share = value.to_sat().saturating_mul(self.percent().into()) / 100;
        Amount::from_sat(share).min(Self::FEE_MAX)
    }
}

impl From<FeeCap> for u8 {
    fn from(cap: FeeCap) -> Self {
        cap.percent()
    }
}

impl TryFrom<u8> for FeeCap {
    type Error = UnknownFeeCap;

    fn try_from(percent: u8) -> Result<Self, UnknownFeeCap> {
        Self::ALL.into_iter().find(|cap| cap.percent() == percent).ok_or(UnknownFeeCap)
    }
}

impl std::str::FromStr for FeeCap {
    type Err = UnknownFeeCap;

    fn from_str(text: &str) -> Result<Self, UnknownFeeCap> {
        text.trim_end_matches('%').parse::<u8>().or(Err(UnknownFeeCap))?.try_into()
    }
}

/// What a depositor chooses. With a roster, it gives a deposit address.
///
/// The address commits to all of it, so no request, replay or captured Quay can change any of it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct DepositTerms {
    /// The Quay account that is credited.
    pub account: [u8; 32],
    /// The key that takes the deposit back if it is not swept in time.
    pub refund_key: XOnlyPublicKey,
    /// Whether a lender may advance the deposit, for a fee.
    pub fast: bool,
    /// The most that the deposit may be charged for its Sweep.
    pub fee_cap: FeeCap,
}

impl DepositTerms {
    /// The standard terms: not fast, and with the default cap.
    pub fn new(account: [u8; 32], refund_key: XOnlyPublicKey) -> Self {
        Self { account, refund_key, fast: false, fee_cap: FeeCap::default() }
    }

    /// The standard terms of the same account and refund key.
    pub fn standard(self) -> Self {
        Self::new(self.account, self.refund_key)
    }

    /// All terms with this account and refund key, the standard ones first. A search for refunds
    /// must look at the address of each.
    pub fn variants(self) -> impl Iterator<Item = Self> {
        let with_cap = move |fee_cap| [false, true].map(|fast| Self { fast, fee_cap, ..self });
        let others =
            FeeCap::ALL.into_iter().flat_map(with_cap).filter(|terms| !terms.is_standard());
        std::iter::once(self.standard()).chain(others)
    }

    fn is_standard(&self) -> bool {
        *self == self.standard()
    }

    /// The unspendable leaf that ties an address to these terms. The refund key has its own leaf.
    ///
    /// Standard terms commit to the account alone, as every address did before there were choices.
    pub(crate) fn commitment(&self) -> TapNodeHash {
        if self.is_standard() {
            return commitment("account", &self.account);
        }
        commitment("terms", &[&self.account[..], &[self.fast.into(), self.fee_cap.into()]].concat())
    }
}

/// In the binary encoding, this in place of the refund key says that the key and both choices
/// follow. No key has these bytes. Standard terms are only the account and the key, because archived
/// rows and saved proofs hold them in that form.
const CHOICES_FOLLOW: [u8; 32] = [0xff; 32];
/// The account, that marker, the key and the two choices.
const ENCODED_FIELDS_MAX: usize = 5;

/// The terms in JSON.
#[derive(Serialize, Deserialize)]
#[serde(remote = "DepositTerms")]
struct NamedTerms {
    account: [u8; 32],
    refund_key: XOnlyPublicKey,
    #[serde(default)]
    fast: bool,
    #[serde(default, rename = "fee_cap_percent")]
    fee_cap: FeeCap,
}

impl Serialize for DepositTerms {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        if to.is_human_readable() {
            return NamedTerms::serialize(self, to);
        } else if self.is_standard() {
            return (self.account, self.refund_key).serialize(to);
        }
        let mut fields = to.serialize_tuple(ENCODED_FIELDS_MAX)?;
        fields.serialize_element(&self.account)?;
        fields.serialize_element(&CHOICES_FOLLOW)?;
        fields.serialize_element(&self.refund_key)?;
        fields.serialize_element(&self.fast)?;
        fields.serialize_element(&self.fee_cap)?;
        fields.end()
    }
}

impl<'de> Deserialize<'de> for DepositTerms {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        match from.is_human_readable() {
            true => NamedTerms::deserialize(from),
            false => from.deserialize_tuple(ENCODED_FIELDS_MAX, BinaryTerms),
        }
    }
}

struct BinaryTerms;

impl<'de> de::Visitor<'de> for BinaryTerms {
    type Value = DepositTerms;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("a deposit's terms")
    }

    fn visit_seq<A: de::SeqAccess<'de>>(self, mut fields: A) -> Result<DepositTerms, A::Error> {
        let account = next(&mut fields)?;
        let key: [u8; 32] = next(&mut fields)?;
        if key != CHOICES_FOLLOW {
            let refund_key = parsed_keys::parse(&key).map_err(de::Error::custom)?;
            return Ok(DepositTerms::new(account, refund_key));
        }
        let (refund_key, fast) = (next(&mut fields)?, next(&mut fields)?);
        Ok(DepositTerms { account, refund_key, fast, fee_cap: next(&mut fields)? })
    }
}

fn next<'de, T: Deserialize<'de>, A: de::SeqAccess<'de>>(fields: &mut A) -> Result<T, A::Error> {
    fields.next_element()?.ok_or_else(|| de::Error::custom("a deposit's terms are cut short"))
}
