//! Keelchain addresses, and the `bitcoin:` links that carry them (BIP 321).

use std::{collections::BTreeMap, fmt, str::FromStr};

use bitcoin::{Address, AddressType, Amount, Denomination, address::NetworkUnchecked};
use percent_encoding::percent_decode_str;
use quay_state::{AccountAddress, bridge::is_payable};

/// The key under which a link's query may hold the address: Keelchain's bech32 prefix.
const ADDRESS_KEY: &str = "bcrt";
/// The keys that BIP 321 allows only once.
const SINGLE_KEYS: [&str; 4] = ["amount", "label", "message", "pop"];

/// Whom to pay. A bare address is a link with nothing else.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Link {
    /// An address whose coins only its owner can spend.
    pub address: Address,
    /// What the payee asks for.
    pub amount: Option<Amount>,
}

/// Why a text can't be paid.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each variant's message describes it")]
pub enum LinkError {
    #[error("that is not a Keelchain address; check it for a wrong character")]
    Address,
    #[error("that is not a bitcoin: link with a Keelchain address in it")]
    NoAddress,
    #[error("that is a Quay account; pay it with `ferry wallet send`")]
    Account,
    #[error("that address is for another chain; Keelchain's begin with bcrt1")]
    Network,
    #[error("anyone could spend what is paid to that address")]
    Unguarded,
    #[error("nobody could spend what is paid to that address: its key is not on the curve")]
    OffCurve,
    #[error("that link's amount is not a number of coins, with at most 8 decimals")]
    Amount,
    #[error("that link gives its {0} twice")]
    Repeated(String),
    #[error("that link requires a feature that this wallet lacks")]
    Required,
}

impl FromStr for Link {
    type Err = LinkError;

    fn from_str(text: &str) -> Result<Self, LinkError> {
        let Some((scheme, rest)) = text.trim().split_once(':') else {
            return Ok(Self { address: address_in(text.trim())?, amount: None });
        };
        if !scheme.eq_ignore_ascii_case("bitcoin") {
            return Err(LinkError::NoAddress);
        }
        let (path, query) = rest.split_once('?').unwrap_or((rest, ""));
        let (decode, mut fields) =
            (|it| percent_decode_str(it).decode_utf8_lossy(), BTreeMap::new());
        for field in query.split('&') {
            let (key, value) = field.split_once('=').unwrap_or((field, ""));
            let key = decode(key).to_ascii_lowercase();
            if key.starts_with("req-") {
                return Err(LinkError::Required);
            }
            if SINGLE_KEYS.contains(&&*key) && fields.contains_key(&key) {
                return Err(LinkError::Repeated(key));
            }
            fields.entry(key).or_insert(decode(value));
        }
        let address = match path {
            "" => fields.get(ADDRESS_KEY).ok_or(LinkError::NoAddress)?,
            path => path,
        };
        let amount = fields.get("amount").map(|it| amount_in(it).ok_or(LinkError::Amount));
        Ok(Self { address: address_in(address)?, amount: amount.transpose()? })
    }
}

impl fmt::Display for Link {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(out, "bitcoin:{}", self.address)?;
        let coins = self.amount.map(|it| it.display_in(Denomination::Bitcoin));
        coins.map_or(Ok(()), |coins| write!(out, "?amount={coins}"))
    }
}

fn amount_in(text: &str) -> Option<Amount> {
    let amount = Amount::from_str_in(text, Denomination::Bitcoin).ok()?;
    (text != "." && amount <= Amount::MAX_MONEY).then_some(amount)
}

fn address_in(text: &str) -> Result<Address, LinkError> {
    if text.parse::<AccountAddress>().is_ok() {
        return Err(LinkError::Account);
    }
    let address: Address<NetworkUnchecked> = text.parse().map_err(|_| LinkError::Address)?;
    let address = address.require_network(keel_client::NETWORK).map_err(|_| LinkError::Network)?;
    match address.address_type() {
        None | Some(AddressType::P2a) => Err(LinkError::Unguarded),
        Some(_) if !is_payable(&address.script_pubkey()) => Err(LinkError::OffCurve),
        Some(_) => Ok(address),
    }
}
