//! The vectors that the TypeScript client is held to as well.

use bitcoin::hex::DisplayHex;
use serde_json::{Value, json};
use wallet::{
    Descriptor, Keys, Link, LinkError, PaymentLink, PsbtError, Signed, WordsError, mnemonic_in,
};

/// Holds `read` to each case of a list, in the `fields` that a case may have.
fn check(list: &str, fields: &[&str], read: impl Fn(&str) -> Value) {
    let vectors = include_str!("../../../../testing/wallet-vectors.json");
    let vectors: Value = serde_json::from_str(vectors).unwrap();
    let mut wrong = Vec::new();
    for case in vectors[list].as_array().unwrap() {
        let found = read(case["text"].as_str().unwrap());
        if fields.iter().chain(&["refused"]).any(|field| found[field] != case[field]) {
            wrong.push(format!("{}: {found}", case["name"]));
        }
    }
    assert!(wrong.is_empty(), "{}", wrong.join("\n"));
}

#[test]
fn words_restore_the_right_wallet_or_name_the_cause() {
    check("words", &["mnemonic", "address", "position"], |text| match mnemonic_in(text) {
        Ok(it) => {
            json!({ "mnemonic": it.to_string(), "address": Keys::from_mnemonic(&it).address() })
        }
        Err(WordsError::Word(position)) => json!({ "refused": "word", "position": position }),
        Err(WordsError::Numbering) => json!({ "refused": "numbering" }),
        Err(WordsError::Count(_)) => json!({ "refused": "count" }),
        Err(WordsError::Checksum) => json!({ "refused": "checksum" }),
    });
}

#[test]
fn links_are_read_by_bip_321() {
    use LinkError::*;
    check("links", &["address", "amount"], |text| match text.parse::<Link>() {
        Ok(Link { address, amount }) => json!({ "address": address, "amount": amount }),
        Err(Address | NoAddress | Account) => json!({ "refused": "address" }),
        Err(Network) => json!({ "refused": "network" }),
        Err(Unguarded | OffCurve) => json!({ "refused": "unspendable" }),
        Err(Amount) => json!({ "refused": "amount" }),
        Err(Repeated(_)) => json!({ "refused": "repeated" }),
        Err(Quay(_) | Invoice(_) | Altered | Text { .. }) => json!({ "refused": "quay" }),
        Err(Required) => json!({ "refused": "required" }),
    });
}

#[test]
fn links_for_quay_are_read_and_written_as_in_typescript() {
    let fields = [
        "written",
        "address",
        "account",
        "memo",
        "amount",
        "label",
        "message",
        "expiry_s",
        "reference",
        "row",
    ];
    check("payment_links", &fields, |text| match text.parse::<PaymentLink>() {
        Ok(link) => json!({
            "written": link.to_string(),
            "address": link.keelchain,
            "account": link.quay.map(|payee| payee.account()),
            "memo": link.quay.and_then(|payee| payee.memo()),
            "amount": link.amount,
            "label": link.label,
            "message": link.message,
            "expiry_s": link.invoice().map(|invoice| invoice.expiry_s),
            "reference": link.invoice().map(|invoice| invoice.reference.to_lower_hex_string()),
            "row": link.invoice().map(|invoice| invoice.row().bytes().clone()),
        }),
        Err(error) => {
            let causes =
                ["changed", "mistyped", "reference", "amount", "not a Quay account", "quay"];
            json!({ "refused": causes.into_iter().find(|cause| error.to_string().contains(cause)) })
        }
    });
}

#[test]
fn each_account_and_signer_has_the_same_addresses_as_in_typescript() {
    check("keychains", &["account", "count", "addresses"], |text| {
        let (words, which) = text.split_once('\n').unwrap();
        let keys = Keys::from_mnemonic(&words.parse().unwrap());
        let keys = match which.parse() {
            Ok(number) => keys.sibling(number),
            Err(_) => Some(keys.with_signer(which.parse().unwrap())),
        };
        let Some(keys) = keys else { return json!({ "refused": "number" }) };
        let (keychain, scripts) = (keys.keychain(), keys.keychain().scripts());
        let sampled = [0, 1, 499, 500, 999].into_iter().filter_map(|nth| scripts.get(nth));
        let addresses = sampled.map(|script| keychain.address(keychain.place_of(script).unwrap()));
        json!({ "account": keys.account.id(), "count": scripts.len(), "addresses": Vec::from_iter(addresses) })
    });
}

#[test]
fn descriptors_give_their_first_key_and_its_origin() {
    check("descriptors", &["key", "fingerprint", "path"], |text| {
        let Ok(descriptor) = text.parse::<Descriptor>() else {
            return json!({ "refused": "descriptor" });
        };
        let (fingerprint, path) = descriptor.source();
        json!({ "key": descriptor.key(), "fingerprint": fingerprint, "path": path.to_u32_vec() })
    });
}

#[test]
fn psbts_are_taken_only_with_good_signatures_and_a_sane_fee() {
    check("psbts", &["txid", "fee"], |text| match Signed::in_psbt(text.as_bytes()) {
        Ok(it) => json!({ "txid": it.transaction.compute_txid(), "fee": it.fee }),
        Err(PsbtError::Format) => json!({ "refused": "format" }),
        Err(PsbtError::Signature(_)) => json!({ "refused": "signature" }),
        Err(PsbtError::Fee) => json!({ "refused": "fee" }),
    });
}
