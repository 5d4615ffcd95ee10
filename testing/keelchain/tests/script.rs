//! The script check: what it accepts, and each rule that Miniscript's interpreter leaves out.

use bitcoin::hashes::{Hash, sha256};
use bitcoin::key::{Keypair, Secp256k1};
use bitcoin::opcodes::all::{OP_ADD, OP_CHECKSIG, OP_EQUAL};
use bitcoin::script::Builder;
use bitcoin::sighash::{Prevouts, SighashCache};
use bitcoin::taproot::{LeafVersion, TaprootBuilder};
use bitcoin::transaction::Version;
use bitcoin::{
    Amount, CompressedPublicKey, EcdsaSighashType, ScriptBuf, Sequence, TapLeafHash,
    TapSighashType, Transaction, TxIn, TxOut, Witness, XOnlyPublicKey, absolute, ecdsa,
};
use keelchain::script::{Reason, verify};
use miniscript::{ExtParams, Miniscript, Tap};

fn keypair(number: u8) -> Keypair {
    Keypair::from_seckey_slice(&Secp256k1::new(), &[number + 1; 32]).expect("a valid secret")
}

fn key(number: u8) -> XOnlyPublicKey {
    keypair(number).x_only_public_key().0
}

fn miniscript(text: &str) -> ScriptBuf {
    Miniscript::<XOnlyPublicKey, Tap>::from_str_ext(text, &ExtParams::allow_all())
        .expect("valid Miniscript")
        .encode()
}

fn spending(script_pubkey: ScriptBuf) -> (Transaction, [TxOut; 1]) {
    let prevout = TxOut { value: Amount::ONE_BTC, script_pubkey };
    let transaction = Transaction {
        version: Version::TWO,
        lock_time: absolute::LockTime::from_consensus(100),
        input: vec![TxIn { sequence: Sequence::from_height(10), ..TxIn::default() }],
        output: vec![prevout.clone()],
    };
    (transaction, [prevout])
}

/// A spend of an output with one leaf, at height 100 and 10 blocks after the output was made.
struct LeafSpend {
    transaction: Transaction,
    prevouts: [TxOut; 1],
    script: ScriptBuf,
    control: Vec<u8>,
}

impl LeafSpend {
    fn new(script: ScriptBuf) -> Self {
        let tree = TaprootBuilder::new().add_leaf(0, script.clone()).expect("one leaf");
        let tree = tree.finalize(&Secp256k1::new(), key(99)).expect("a whole tree");
        let control = tree.control_block(&(script.clone(), LeafVersion::TapScript));
        let (transaction, prevouts) = spending(ScriptBuf::new_p2tr_tweaked(tree.output_key()));
        Self { transaction, prevouts, script, control: control.expect("its leaf").serialize() }
    }

    fn signature(&self, number: u8) -> Vec<u8> {
        let leaf = TapLeafHash::from_script(&self.script, LeafVersion::TapScript);
        let prevouts = Prevouts::All(&self.prevouts);
        let sighash = SighashCache::new(&self.transaction)
            .taproot_script_spend_signature_hash(0, &prevouts, leaf, TapSighashType::Default)
            .expect("input 0 exists");
        Secp256k1::new().sign_schnorr(&sighash.into(), &keypair(number)).serialize().to_vec()
    }

    fn check(&self, mut witness: Vec<Vec<u8>>) -> Result<(), Reason> {
        witness.extend([self.script.to_bytes(), self.control.clone()]);
        let mut transaction = self.transaction.clone();
        transaction.input[0].witness = Witness::from_slice(&witness);
        verify(&transaction, &self.prevouts).map_err(|error| error.reason)
    }
}

#[test]
fn a_threshold_needs_exactly_its_count_of_right_signatures() {
    for (needed, keys) in [(9, 12), (1, 40), (40, 40)] {
        let list: Vec<_> = (0..keys).map(|number| key(number).to_string()).collect();
        let spend = LeafSpend::new(miniscript(&format!("multi_a({needed},{})", list.join(","))));
        let signed_by = |count: u8, shift: u8| {
            let argument = |n| if n < count { spend.signature(n + shift) } else { Vec::new() };
            spend.check((0..keys).rev().map(argument).collect())
        };
        assert_eq!(signed_by(needed, 0), Ok(()));
        assert!(signed_by(needed - 1, 0).is_err());
        assert!(signed_by(needed, 1).is_err());
    }
}

#[test]
fn a_hashlock_opens_but_a_commitment_leaf_never_does() {
    let hash = sha256::Hash::hash(&[7; 32]);
    let lock = LeafSpend::new(miniscript(&format!("sha256({hash})")));
    assert_eq!(lock.check(vec![vec![7; 32]]), Ok(()));
    assert!(lock.check(vec![vec![8; 32]]).is_err());
    let commitment = LeafSpend::new(miniscript(&format!("and_v(v:sha256({hash}),0)")));
    assert!(commitment.check(vec![vec![7; 32]]).is_err());
}

#[test]
fn a_relative_timelock_needs_its_sequence_and_version_two() {
    assert!(LeafSpend::new(miniscript("older(11)")).check(vec![]).is_err());
    let mut spend = LeafSpend::new(miniscript("older(10)"));
    assert_eq!(spend.check(vec![]), Ok(()));
    spend.transaction.version = Version::ONE;
    assert_eq!(spend.check(vec![]), Err(Reason::RelativeLockInVersionOne));
}

#[test]
fn an_absolute_timelock_needs_its_lock_time_and_a_sequence_that_is_not_final() {
    assert!(LeafSpend::new(miniscript("after(101)")).check(vec![]).is_err());
    let mut spend = LeafSpend::new(miniscript("after(100)"));
    assert_eq!(spend.check(vec![]), Ok(()));
    spend.transaction.input[0].sequence = Sequence::MAX;
    assert_eq!(spend.check(vec![]), Err(Reason::AbsoluteLockWithFinalSequence));
}

#[test]
fn a_signature_may_not_spell_out_the_default_sighash() {
    let spend = LeafSpend::new(miniscript(&format!("pk({})", key(0))));
    let mut signature = spend.signature(0);
    assert_eq!(spend.check(vec![signature.clone()]), Ok(()));
    signature.push(0);
    assert_eq!(spend.check(vec![signature]), Err(Reason::ExplicitDefaultSighash));
}

#[test]
fn the_leaf_must_be_the_very_bytes_that_the_output_commits_to() {
    // The interpreter reads the one byte 0x01 as the script `1`, which is 0x51.
    let mut spend = LeafSpend::new(miniscript("1"));
    assert_eq!(spend.check(vec![]), Ok(()));
    spend.script = ScriptBuf::from_bytes(vec![0x01]);
    assert!(spend.check(vec![]).is_err());

    // NUMEQUAL VERIFY means the same as NUMEQUALVERIFY, in other bytes.
    let mut spend = LeafSpend::new(miniscript(&format!("and_v(v:multi_a(1,{}),1)", key(0))));
    let signature = spend.signature(0);
    assert_eq!(spend.check(vec![signature.clone()]), Ok(()));
    let mut bytes = spend.script.to_bytes();
    bytes.splice(bytes.len() - 2..bytes.len() - 1, [0x9c, 0x69]);
    spend.script = bytes.into();
    let refusal = spend.check(vec![signature]);
    assert!(matches!(refusal, Err(Reason::NonMinimalScript | Reason::NotMiniscript(_))));
}

#[test]
fn arithmetic_and_bare_scripts_cannot_be_spent() {
    let sum = Builder::new().push_opcode(OP_ADD).push_int(5).push_opcode(OP_EQUAL).into_script();
    let refusal = LeafSpend::new(sum).check(vec![vec![2], vec![3]]);
    assert!(matches!(refusal, Err(Reason::NotMiniscript(_))));
    let (transaction, prevouts) = spending(Builder::new().push_opcode(OP_CHECKSIG).into_script());
    assert_eq!(verify(&transaction, &prevouts).unwrap_err().reason, Reason::Unspendable);
}

#[test]
fn arithmetic_is_refused_in_older_scripts_too() {
    let sum = Builder::new().push_opcode(OP_ADD).push_int(5).push_opcode(OP_EQUAL).into_script();
    let (mut transaction, prevouts) = spending(sum.to_p2wsh());
    transaction.input[0].witness = Witness::from_slice(&[vec![2], vec![3], sum.into_bytes()]);
    assert_eq!(
        verify(&transaction, &prevouts).unwrap_err().reason,
        Reason::Opcode("OP_ADD".into())
    );
}

#[test]
fn an_anchor_takes_an_empty_witness_only() {
    let (mut transaction, prevouts) = spending(ScriptBuf::new_p2a());
    assert_eq!(verify(&transaction, &prevouts), Ok(()));
    transaction.input[0].witness.push([1]);
    assert_eq!(verify(&transaction, &prevouts).unwrap_err().reason, Reason::WitnessItems);
    assert_eq!(verify(&transaction, &[]).unwrap_err().reason, Reason::PrevoutCount);
}

#[test]
fn a_key_hash_output_needs_its_own_key() {
    let script =
        ScriptBuf::new_p2wpkh(&CompressedPublicKey(keypair(0).public_key()).wpubkey_hash());
    let (mut transaction, prevouts) = spending(script.clone());
    let sighash = SighashCache::new(&transaction)
        .p2wpkh_signature_hash(0, &script, Amount::ONE_BTC, EcdsaSighashType::All)
        .unwrap();
    for (signer, valid) in [(keypair(0), true), (keypair(1), false)] {
        let signature = Secp256k1::new().sign_ecdsa(&sighash.into(), &signer.secret_key());
        transaction.input[0].witness =
            Witness::p2wpkh(&ecdsa::Signature::sighash_all(signature), &signer.public_key());
        assert_eq!(verify(&transaction, &prevouts).is_ok(), valid);
    }
}

#[test]
fn the_first_bad_input_of_many_is_named() {
    let (mut transaction, [anchor]) = spending(ScriptBuf::new_p2a());
    transaction.input = vec![TxIn::default(); 300];
    for bad in [299, 191, 64] {
        transaction.input[bad].witness.push([1]);
        assert_eq!(verify(&transaction, &vec![anchor.clone(); 300]).unwrap_err().input, bad);
    }
}
