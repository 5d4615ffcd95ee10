//! `bitcoin:` links (BIP 321) that can be paid on Keelchain, on Quay, or on either.

use std::{collections::BTreeMap, fmt, str::FromStr};

use bitcoin::{Address, AddressType, Amount, Denomination, address::NetworkUnchecked};
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, percent_decode_str, utf8_percent_encode};
use quay_state::{
    AccountAddress, Action, BadAccount, Invoice, Network, TaggedAddress, bridge::is_payable,
};

use crate::LinkError;

/// The longest label or message of a link that we make. Both at this length still fit in a QR code.
pub const MAX_LINK_TEXT_BYTES: usize = 200;

/// The key under which a link's query may hold the address: Keelchain's bech32 prefix.
const ADDRESS_KEY: &str = "bcrt";
/// The keys that BIP 321 allows only once, and our own.
const SINGLE_KEYS: [&str; 5] = ["amount", "label", "message", "pop", "quay"];
/// All but RFC 3986's unreserved characters.
const ESCAPED: &AsciiSet = &NON_ALPHANUMERIC.remove(b'-').remove(b'.').remove(b'_').remove(b'~');

/// A request to be paid. A bare address or code of either ledger is a link with nothing else.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct PaymentLink {
    /// Where to pay on Keelchain. A wallet that knows nothing of Quay sees only this.
    pub keelchain: Option<Address>,
    /// Whom to pay on Quay.
    pub quay: Option<QuayPayee>,
    /// What the payee asks for. With an invoice, it is the invoice's amount.
    pub amount: Option<Amount>,
    /// The payee's name, in its own words. Nothing checks it.
    pub label: Option<String>,
    /// What the payment is for, likewise.
    pub message: Option<String>,
}

/// Whom to pay on Quay.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum QuayPayee {
    /// An account.
    Account(AccountAddress),
    /// One customer of an account.
    Tagged(TaggedAddress),
    /// An invoice, which Quay enforces.
    Invoice(Invoice),
}

impl QuayPayee {
    /// The account that gets the coins.
    pub fn account(&self) -> AccountAddress {
        match self {
            Self::Account(account) => *account,
            Self::Tagged(tagged) => tagged.account,
            Self::Invoice(invoice) => invoice.payee,
        }
    }

    /// The memo that a payment must have. A plain account leaves that to the payer.
    pub fn memo(&self) -> Option<String> {
        match self {
            Self::Account(_) => None,
            Self::Tagged(tagged) => Some(tagged.memo()),
            Self::Invoice(invoice) => Some(invoice.to_string()),
        }
    }

    /// The transfer of `amount` to this payee.
    pub fn transfer(&self, network: &Network, amount: Amount) -> Result<Action, BadAccount> {
        let (to, memo) = (self.account().on(network)?, self.memo().unwrap_or_default());
        Ok(Action::Transfer { to, amount, memo })
    }
}

impl FromStr for QuayPayee {
    type Err = LinkError;

    fn from_str(text: &str) -> Result<Self, LinkError> {
        if let Some(invoice) = Invoice::in_memo(text) {
            return Ok(Self::Invoice(invoice?));
        }
        Ok(text.parse().map(Self::Tagged).or_else(|_| text.parse().map(Self::Account))?)
    }
}

impl fmt::Display for QuayPayee {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Account(account) => account.fmt(out),
            Self::Tagged(tagged) => tagged.fmt(out),
            Self::Invoice(invoice) => invoice.fmt(out),
        }
    }
}

impl PaymentLink {
    /// A link to `invoice`, which may be paid to a Keelchain address instead.
    pub fn for_invoice(invoice: Invoice, keelchain: Option<Address>) -> Self {
        let (quay, amount) = (Some(QuayPayee::Invoice(invoice)), Some(invoice.amount));
        Self { keelchain, quay, amount, ..Self::default() }
    }

    /// The same link, with words for its payer. Empty ones are left out.
    pub fn described(
        self,
        label: Option<String>,
        message: Option<String>,
    ) -> Result<Self, LinkError> {
        let checked = |field, text: Option<String>| match text {
            Some(text) if text.len() > MAX_LINK_TEXT_BYTES || text.contains(char::is_control) => {
                Err(LinkError::Text { field, bytes_max: MAX_LINK_TEXT_BYTES })
            }
            text => Ok(text.filter(|text| !text.is_empty())),
        };
        Ok(Self { label: checked("label", label)?, message: checked("message", message)?, ..self })
    }

    /// Its invoice, if it has one. The invoice's expiry holds for both ledgers.
    pub fn invoice(&self) -> Option<Invoice> {
        if let Some(QuayPayee::Invoice(invoice)) = self.quay { Some(invoice) } else { None }
    }

    fn bare(text: &str) -> Result<Self, LinkError> {
        match text.parse() {
            Ok(QuayPayee::Invoice(invoice)) => Ok(Self::for_invoice(invoice, None)),
            Ok(payee) => Ok(Self { quay: Some(payee), ..Self::default() }),
            Err(LinkError::Quay(BadAccount::NoPrefix)) => {
                Ok(Self { keelchain: Some(address_in(text)?), ..Self::default() })
            }
            Err(error) => Err(error),
        }
    }
}

impl FromStr for PaymentLink {
    type Err = LinkError;

    fn from_str(text: &str) -> Result<Self, LinkError> {
        let Some((scheme, rest)) = text.trim().split_once(':') else {
            return Self::bare(text.trim());
        };
        if !scheme.eq_ignore_ascii_case("bitcoin") {
            return Err(LinkError::NoAddress);
        }
        let (path, query) = rest.split_once('?').unwrap_or((rest, ""));
        let mut fields = fields_in(query)?;
        let address = if path.is_empty() { fields.remove(ADDRESS_KEY) } else { Some(path.into()) };
        let mut link = Self {
            keelchain: address.as_deref().map(address_in).transpose()?,
            quay: fields.get("quay").map(|text| text.parse()).transpose()?,
            amount: fields.get("amount").map(|text| amount_in(text)).transpose()?,
            label: fields.remove("label"),
            message: fields.remove("message"),
        };
        if link.keelchain.is_none() && link.quay.is_none() {
            return Err(LinkError::NoAddress);
        }
        if let Some(invoice) = link.invoice()
            && *link.amount.get_or_insert(invoice.amount) != invoice.amount
        {
            return Err(LinkError::Altered);
        }
        Ok(link)
    }
}

impl fmt::Display for PaymentLink {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        out.write_str("bitcoin:")?;
        self.keelchain.iter().try_for_each(|address| write!(out, "{address}"))?;
        let escaped = |text: &String| utf8_percent_encode(text, ESCAPED).to_string();
        let fields = [
            (
                "amount",
                self.amount.map(|amount| amount.display_in(Denomination::Bitcoin).to_string()),
            ),
            ("label", self.label.as_ref().map(escaped)),
            ("message", self.message.as_ref().map(escaped)),
            ("quay", self.quay.map(|payee| payee.to_string())),
        ];
        let given = fields.into_iter().filter_map(|(key, value)| Some((key, value?)));
        given.enumerate().try_for_each(|(nth, (key, value))| {
            write!(out, "{}{key}={value}", if nth == 0 { '?' } else { '&' })
        })
    }
}

/// A query's values, by their keys in lower case. Of a repeated key, the first counts.
fn fields_in(query: &str) -> Result<BTreeMap<String, String>, LinkError> {
    let decode = |text| percent_decode_str(text).decode_utf8_lossy();
    let mut fields = BTreeMap::new();
    for field in query.split('&') {
        let (key, value) = field.split_once('=').unwrap_or((field, ""));
        let key = decode(key).to_ascii_lowercase();
        if key.starts_with("req-") {
            return Err(LinkError::Required);
        }
        if SINGLE_KEYS.contains(&&*key) && fields.contains_key(&key) {
            return Err(LinkError::Repeated(key));
        }
        fields.entry(key).or_insert(decode(value).into_owned());
    }
    Ok(fields)
}

fn amount_in(text: &str) -> Result<Amount, LinkError> {
    let amount = Amount::from_str_in(text, Denomination::Bitcoin).ok();
    amount.filter(|amount| text != "." && *amount <= Amount::MAX_MONEY).ok_or(LinkError::Amount)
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
