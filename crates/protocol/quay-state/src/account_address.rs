//! How people write a Quay account: in bech32m (BIP 350), so that a typo is refused and not paid.
//!
//! Signed requests, blocks and proofs hold the bare key, as a transaction holds a script.

use std::{fmt, str::FromStr};

use bitcoin::bech32::{self, Bech32m, Hrp, primitives::decode::CheckedHrpstring};
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

use crate::{AccountId, Network, State};

const REAL_PREFIX: Hrp = Hrp::parse_unchecked("quay");
const DEVNET_PREFIX: Hrp = Hrp::parse_unchecked("tquay");

/// An account, and the kind of network that it is meant for: `quay1…`, or `tquay1…` on a devnet.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct AccountAddress {
    id: AccountId,
    is_devnet: bool,
}

/// Why some text is not an account of this network.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each variant's message describes it")]
pub enum BadAccount {
    #[error("that is not a Quay account, which begins with quay1 (tquay1 on a devnet)")]
    NoPrefix,
    #[error("that Quay account is mistyped: a character is wrong, missing or extra")]
    Mistyped,
    #[error("that account is for a devnet, and this network's begin with quay1")]
    ForDevnet,
    #[error("that account is not for a devnet, whose accounts begin with tquay1")]
    NotForDevnet,
}

impl AccountAddress {
    /// The address of `id`.
    pub fn new(id: AccountId, is_devnet: bool) -> Self {
        Self { id, is_devnet }
    }

    /// The account, whatever the network. Use [`Self::on`] for an address that somebody gave.
    pub fn id(self) -> AccountId {
        self.id
    }

    /// Whether it is meant for a devnet.
    pub fn is_devnet(self) -> bool {
        self.is_devnet
    }

    /// The account, if the address is for this kind of network.
    pub fn on(self, network: &Network) -> Result<AccountId, BadAccount> {
        match (self.is_devnet, network.devnet) {
            (true, false) => Err(BadAccount::ForDevnet),
            (false, true) => Err(BadAccount::NotForDevnet),
            _ => Ok(self.id),
        }
    }
}

impl Network {
    /// How an account is written here.
    pub fn address_of(&self, id: AccountId) -> AccountAddress {
        AccountAddress::new(id, self.devnet)
    }
}

impl State {
    /// How an account is written here.
    pub fn address_of(&self, id: AccountId) -> AccountAddress {
        AccountAddress::new(id, self.rules().devnet)
    }
}

impl fmt::Display for AccountAddress {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        write(out, &self.id.0, self.is_devnet)
    }
}

impl FromStr for AccountAddress {
    type Err = BadAccount;

    fn from_str(text: &str) -> Result<Self, BadAccount> {
        read(text).map(|(key, is_devnet)| Self::new(AccountId(key), is_devnet))
    }
}

/// Writes an address that holds `bytes`.
pub(crate) fn write(out: &mut impl fmt::Write, bytes: &[u8], is_devnet: bool) -> fmt::Result {
    let prefix = if is_devnet { DEVNET_PREFIX } else { REAL_PREFIX };
    bech32::encode_to_fmt::<Bech32m, _>(out, prefix, bytes).map_err(|_| fmt::Error)
}

/// The bytes that an address holds, and whether it is for a devnet.
pub(crate) fn read<const BYTES: usize>(text: &str) -> Result<([u8; BYTES], bool), BadAccount> {
    let is_devnet = match text.rsplit_once('1').map(|(prefix, _)| Hrp::parse(prefix)) {
        Some(Ok(prefix)) if [REAL_PREFIX, DEVNET_PREFIX].contains(&prefix) => {
            prefix == DEVNET_PREFIX
        }
        _ if text.contains("quay1") => return Err(BadAccount::Mistyped),
        _ => return Err(BadAccount::NoPrefix),
    };
    let checked = CheckedHrpstring::new::<Bech32m>(text).map_err(|_| BadAccount::Mistyped)?;
    let (bytes, mut spelling) = (Vec::from_iter(checked.byte_iter()), String::new());
    // The last character before the checksum has spare bits, and only one spelling is the address.
    let is_exact =
        write(&mut spelling, &bytes, is_devnet).is_ok() && spelling.eq_ignore_ascii_case(text);
    Ok((bytes.try_into().ok().filter(|_| is_exact).ok_or(BadAccount::Mistyped)?, is_devnet))
}

impl Serialize for AccountAddress {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match serializer.is_human_readable() {
            true => serializer.collect_str(self),
            false => (self.id, self.is_devnet).serialize(serializer),
        }
    }
}

impl<'de> Deserialize<'de> for AccountAddress {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        match deserializer.is_human_readable() {
            true => String::deserialize(deserializer)?.parse().map_err(de::Error::custom),
            false => <_>::deserialize(deserializer).map(|(id, is_devnet)| Self { id, is_devnet }),
        }
    }
}
