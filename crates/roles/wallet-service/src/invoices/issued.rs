//! An invoice's terms, and the three sealed forms that carry them: its code, the label of its address,
//! and its checkout's token. No I/O.
//!
//! The cipher is AES-GCM-SIV with a fixed nonce, so the same terms give the same bytes on every copy.

use std::sync::Arc;

use aes_gcm_siv::{
    Aes256GcmSiv, KeyInit,
    aead::{Aead, Payload},
};
use anyhow::Context;
use base64::prelude::{BASE64_URL_SAFE_NO_PAD, Engine};
use bitcoin::Amount;
use quay_state::{AccountAddress, Blob, Digest, Expiry, Generation, codec};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use tx_graph::DepositTerms;
use wallet::{Customers, Descriptor};

use crate::customers::Source;

/// The most bytes in a key and a reference together. With their lengths, `fast` and the cipher's tag,
/// they fill the room in a code.
pub(crate) const NAMES_BYTES_MAX: usize = 80;
/// The child of the descriptor's receiving keys' parent that invoices' refund keys descend from. No
/// customer's number comes near it.
const BRANCH: u32 = Customers::INDEX_END - 2;

/// All that makes one invoice differ from another. Its encoding is in codes, so it never changes.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct Terms {
    pub key: String,
    pub reference: Option<String>,
    pub amount: u64,
    pub expiry_s: u32,
    pub fast: bool,
}

/// What a checkout page shows besides the terms. Only its URL has this.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Checkout {
    pub description: Option<String>,
    pub return_url: Option<String>,
}

/// What a sealed text is for. One that was sealed for another use doesn't open.
#[derive(Serialize)]
enum Use {
    Code { amount: u64, expiry_s: u32 },
    Label,
    Token,
}

/// What one refund descriptor needs to make and read invoices.
struct Issuer {
    payee: AccountAddress,
    source: Source,
    cipher: Aes256GcmSiv,
}

impl Issuer {
    fn seal(&self, what_for: Use, value: &impl Serialize) -> Vec<u8> {
        let (msg, aad) = (&codec::encode(value), &codec::encode(&what_for));
        self.cipher.encrypt(&<_>::default(), Payload { msg, aad }).expect("the text is short")
    }

    fn open<T: DeserializeOwned>(&self, what_for: Use, msg: &[u8]) -> Option<T> {
        let aad = &codec::encode(&what_for);
        codec::decode(&self.cipher.decrypt(&<_>::default(), Payload { msg, aad }).ok()?).ok()
    }

    fn issue(self: &Arc<Self>, terms: Terms) -> anyhow::Result<Issued> {
        let Terms { ref key, ref reference, amount, expiry_s, fast } = terms;
        let names = self.seal(Use::Code { amount, expiry_s }, &(key, reference, fast));
        let (amount, expiry_s) = (Amount::from_sat(amount), Expiry(expiry_s));
        let code = quay_state::Invoice::new(self.payee, amount, expiry_s, names)?;
        Ok(Issued { terms, code, issuer: self.clone() })
    }
}

/// One for each refund descriptor. New invoices come from the last.
#[derive(Clone)]
pub(crate) struct Issuers(Vec<Arc<Issuer>>);

impl Issuers {
    /// A refounded bridge's feed lacks the earlier payments, so it must not take earlier invoices for
    /// its own, and call them unpaid.
    pub fn of(payee: AccountAddress, generation: Generation, sources: &[Source]) -> Self {
        let issuer = |source: &Source| {
            let cipher =
                Aes256GcmSiv::new(&source.label_key.derive("invoices", &generation.0).into());
            Arc::new(Issuer { payee, source: source.clone(), cipher })
        };
        Self(sources.iter().map(issuer).collect())
    }

    pub fn issue(&self, terms: Terms) -> anyhow::Result<Issued> {
        self.0.last().context("the service has no refund descriptor")?.issue(terms)
    }

    /// Whether the descriptor that made `invoice` is the one that new addresses come from.
    pub fn is_current(&self, invoice: &Issued) -> bool {
        self.0.last().is_some_and(|last| last.source.id == invoice.issuer.source.id)
    }

    /// The invoice with this code, unless somebody else made it up or altered it.
    pub fn read(&self, code: &str) -> Option<Issued> {
        let code: quay_state::Invoice = code.parse().ok()?;
        let (amount, expiry_s) = (code.amount.to_sat(), code.expiry_s.0);
        self.0.iter().filter(|issuer| issuer.payee == code.payee).find_map(|issuer| {
            let (key, reference, fast) =
                issuer.open(Use::Code { amount, expiry_s }, &code.reference)?;
            let terms = Terms { key, reference, amount, expiry_s, fast };
            Some(Issued { terms, code, issuer: issuer.clone() })
        })
    }

    /// The invoice in the label of the address with these `terms`. Anyone can copy a label to another
    /// address, so the invoice must lead back to this one.
    pub fn in_label(&self, label: &[u8], terms: &DepositTerms) -> Option<Issued> {
        let read = |issuer: &Arc<Issuer>| issuer.issue(issuer.open(Use::Label, label)?).ok();
        self.0.iter().find_map(read).filter(|invoice| invoice.deposit_terms() == *terms)
    }

    pub fn in_token(&self, token: &str) -> Option<(Issued, Checkout)> {
        let sealed = BASE64_URL_SAFE_NO_PAD.decode(token).ok()?;
        self.0.iter().find_map(|issuer| {
            let (terms, checkout) = issuer.open(Use::Token, &sealed)?;
            Some((issuer.issue(terms).ok()?, checkout))
        })
    }
}

/// An invoice that some copy of the service has made.
#[derive(Clone)]
pub(crate) struct Issued {
    pub terms: Terms,
    pub code: quay_state::Invoice,
    issuer: Arc<Issuer>,
}

impl Issued {
    pub fn id(&self) -> String {
        self.code.to_string()
    }

    pub fn label(&self) -> Blob {
        self.issuer.seal(Use::Label, &self.terms).into()
    }

    /// The last part of its checkout's URL.
    pub fn token(&self, checkout: &Checkout) -> String {
        BASE64_URL_SAFE_NO_PAD.encode(self.issuer.seal(Use::Token, &(&self.terms, checkout)))
    }

    /// The wallet whose first key refunds its deposits. That key's path has 93 bits of a keyed hash of
    /// the terms, so copies need not agree on a count, and no two invoices share an address.
    pub fn refund_signer(&self) -> Descriptor {
        let source = &self.issuer.source;
        let hash = source.label_key.derive("invoice path", &self.terms);
        let step = |nth: usize| {
            u32::from_be_bytes(std::array::from_fn(|place| hash[4 * nth + place])) >> 1
        };
        let path = [BRANCH, step(0), step(1), step(2)];
        source.customers.signer_at(&path).expect("every step is below 2^31")
    }

    /// What its Keelchain addresses commit to.
    pub fn deposit_terms(&self) -> DepositTerms {
        let standard = DepositTerms::new(self.code.payee.id().0, self.refund_signer().key());
        DepositTerms { fast: self.terms.fast, ..standard }
    }
}

/// The idempotency key of the payout that refunds the invoice with this `id`.
pub(super) fn refund_key(id: &str) -> String {
    format!("refund-{:.32}", Digest::of("wallet/refund", id).to_string())
}

#[cfg(test)]
mod tests {
    use quay_state::{AccountId, bridge::LABEL_BYTES_MAX};
    use wallet::Keys;

    use super::*;

    fn issuers_of(words: &str) -> Issuers {
        let keys = Keys::from_mnemonic(&wallet::mnemonic_in(words).unwrap());
        let source = Source::new(1, AccountId([1; 32]), keys.descriptor).unwrap();
        Issuers::of(AccountAddress::new(AccountId([1; 32]), true), Generation(0), &[source])
    }

    fn own() -> Issuers {
        issuers_of(&format!("{}about", "abandon ".repeat(11)))
    }

    fn terms(key: &str, reference: &str) -> Terms {
        let (key, reference) = (key.into(), Some(reference.into()));
        Terms { key, reference, amount: 250_000, expiry_s: 1_800_000_000, fast: false }
    }

    /// Payers and shops keep these, and a refund needs the key.
    #[test]
    fn an_invoices_code_label_token_and_refund_key_never_change() {
        let invoice = own().issue(terms("order 1", "ann")).unwrap();
        let forms = (
            invoice.id(),
            invoice.label(),
            invoice.token(&Checkout::default()),
            invoice.deposit_terms(),
            refund_key(&invoice.id()),
        );
        assert_eq!(
            Digest::of("test", &forms).to_string(),
            "3ef5be7641c877aa7a874418bf4772d0d3f5c6eaf1db816f0ca03530f57c7310"
        );
    }

    #[test]
    fn the_longest_terms_are_read_from_each_form_and_only_with_their_descriptor() {
        let longest = terms(&"k".repeat(NAMES_BYTES_MAX - 1), "r");
        let (invoice, other) = (
            own().issue(longest.clone()).unwrap(),
            issuers_of(&format!("{}wrong", "zoo ".repeat(11))),
        );
        let (label, address) = (invoice.label(), invoice.deposit_terms());
        let token = invoice.token(&Checkout::default());
        let read = |issuers: Issuers| {
            let in_token = issuers.in_token(&token).map(|(invoice, _)| invoice);
            [issuers.read(&invoice.id()), issuers.in_label(&label, &address), in_token]
                .map(|read| read.map(|invoice| invoice.terms))
        };
        assert!(label.len() <= LABEL_BYTES_MAX);
        assert_eq!(read(own()), [(); 3].map(|()| Some(longest.clone())));
        assert_eq!(read(other), [None, None, None]);
    }

    #[test]
    fn a_payer_can_neither_alter_an_invoice_nor_move_its_label() {
        let [invoice, another] = ["a", "b"].map(|key| own().issue(terms(key, "ann")).unwrap());
        let cheaper = quay_state::Invoice { amount: Amount::ONE_SAT, ..invoice.code };
        let later = quay_state::Invoice { expiry_s: Expiry(u32::MAX), ..invoice.code };
        assert!([cheaper, later].iter().all(|code| own().read(&code.to_string()).is_none()));
        assert!(own().in_label(&invoice.label(), &another.deposit_terms()).is_none());
    }
}
