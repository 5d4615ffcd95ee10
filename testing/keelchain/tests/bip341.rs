//! BIP 341's published vectors, through Keelchain's script check.

use bitcoin::consensus::encode::deserialize_hex;
use bitcoin::{Amount, ScriptBuf, Transaction, TxOut, Witness};
use keelchain::script::{Reason, verify, verify_inputs};
use serde_json::Value;

fn vectors() -> Value {
    serde_json::from_str(include_str!("data/bip341.json")).expect("the vectors are JSON")
}

fn bytes(hex: &Value) -> Vec<u8> {
    const_hex::decode(hex.as_str().expect("a string")).expect("hexadecimal")
}

fn signed_transaction() -> (Transaction, Vec<TxOut>) {
    let case = &vectors()["keyPathSpending"][0];
    let spent = case["given"]["utxosSpent"].as_array().expect("a list").iter().map(|spent| TxOut {
        value: Amount::from_sat(spent["amountSats"].as_u64().expect("an amount")),
        script_pubkey: ScriptBuf::from(bytes(&spent["scriptPubKey"])),
    });
    let hex = case["auxiliary"]["fullySignedTx"].as_str().expect("a string");
    (deserialize_hex(hex).expect("a transaction"), spent.collect())
}

#[test]
fn every_sighash_type_verifies_and_binds_its_amount() {
    let (transaction, prevouts) = signed_transaction();
    assert_eq!(verify(&transaction, &prevouts), Ok(()));
    // Input 2 spends a P2PKH, whose signature covers no amount.
    for input in [0, 1, 3, 4, 5, 6, 7, 8] {
        assert_eq!(verify_inputs(&transaction, &prevouts, input..input + 1), Ok(()));
        let mut richer = prevouts.clone();
        richer[input].value += Amount::ONE_SAT;
        let refusal = verify_inputs(&transaction, &richer, input..input + 1).unwrap_err();
        assert_eq!(refusal.reason, Reason::Signature);
    }
}

fn leaves(tree: &Value) -> Vec<&Value> {
    match tree {
        Value::Array(branches) => branches.iter().flat_map(leaves).collect(),
        Value::Null => Vec::new(),
        leaf => vec![leaf],
    }
}

/// The vectors have no keys for their leaves, so the furthest that a spend can get is past the
/// commitment, to the script's own refusal of an empty signature.
#[test]
fn every_control_block_opens_its_leaf_and_no_other_output() {
    let (mut transaction, _) = signed_transaction();
    transaction.input.truncate(1);
    let mut opened = 0;
    for case in vectors()["scriptPubKey"].as_array().unwrap() {
        let script_pubkey = ScriptBuf::from(bytes(&case["expected"]["scriptPubKey"]));
        let prevouts = [TxOut { value: Amount::ONE_BTC, script_pubkey }];
        for (place, leaf) in leaves(&case["given"]["scriptTree"]).into_iter().enumerate() {
            let mut control = bytes(&case["expected"]["scriptPathControlBlocks"][place]);
            let mut refusal = |control: &[u8]| {
                let witness = [&[], &bytes(&leaf["script"])[..], control];
                transaction.input[0].witness = Witness::from_slice(&witness);
                verify(&transaction, &prevouts).unwrap_err().reason
            };
            let Reason::Unsatisfied(reached) = refusal(&control) else { continue };
            assert_eq!(
                reached,
                miniscript::interpreter::Error::ScriptSatisfactionError.to_string()
            );
            control[0] ^= 1;
            let closed = miniscript::interpreter::Error::ControlBlockVerificationError.to_string();
            assert_eq!(refusal(&control), Reason::Unsatisfied(closed));
            opened += 1;
        }
    }
    // Two of the twelve leaves are bare data, not Miniscript.
    assert_eq!(opened, 10);
}
