//! Spends of the addresses that users withdraw to, as their own wallets would make them.

use bitcoin::hashes::{Hash, hash160, sha256};
use bitcoin::opcodes::all::*;
use bitcoin::script::{Builder, PushBytesBuf};
use bitcoin::secp256k1::Message;
use bitcoin::sighash::SighashCache;
use bitcoin::{
    Amount, EcdsaSighashType, PublicKey, ScriptBuf, Sequence, Transaction, TxIn, TxOut, Witness,
    absolute::LockTime, ecdsa, transaction::Version,
};
use signing::SECP;

use crate::keypair;

const PREIMAGE: [u8; 32] = [7; 32];

/// How an output commits to its script.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Wrapping {
    /// It is the script.
    Bare,
    /// P2SH.
    ScriptHash,
    /// P2WSH, or P2WPKH for the script of a P2PKH.
    Witness,
    /// That, inside P2SH.
    WrappedWitness,
}

/// One item of the stack that a script starts with.
#[derive(Debug, Clone)]
pub enum Argument {
    /// By this one of the three keys.
    Signature(usize),
    /// Anything else.
    Bytes(Vec<u8>),
}

/// A spend that isn't signed yet, so that a test can change any of it first.
#[derive(Debug, Clone)]
pub struct OrdinarySpend {
    /// How the output commits to `script`.
    pub wrapping: Wrapping,
    /// What must be satisfied.
    pub script: ScriptBuf,
    /// What satisfies it.
    pub arguments: Vec<Argument>,
    /// What its signatures cover.
    pub sighash_type: EcdsaSighashType,
    /// It has one input, 10 blocks old at height 100.
    pub transaction: Transaction,
}

impl OrdinarySpend {
    /// A key, a key's hash, a 2-of-3, both sides of BIP 199's hashed timelock contract, a relative
    /// timelock and a threshold as Miniscript writes it, each in every wrapping that is standard.
    pub fn all() -> Vec<Self> {
        use Argument::{Bytes, Signature};
        let [a, b, c] =
            [0, 1, 2].map(|it| PublicKey::new(keypair(&format!("payee {it}")).public_key()));
        let (new, no, yes) = (Builder::new, || Bytes(Vec::new()), || Bytes(vec![1]));
        let shown = |key: PublicKey| Bytes(key.to_bytes());
        let hashed = |builder: Builder, key: PublicKey| {
            builder.push_opcode(OP_DUP).push_opcode(OP_HASH160).push_slice(key.pubkey_hash())
        };
        let by = |builder: Builder, key| builder.push_key(key).push_opcode(OP_CHECKSIG);
        let multisig = new().push_int(2).push_key(&a).push_key(&b).push_key(&c).push_int(3);
        let multisig = multisig.push_opcode(OP_CHECKMULTISIG);
        let contract = new().push_opcode(OP_IF).push_opcode(OP_SHA256);
        let contract = contract.push_slice(sha256::Hash::hash(&PREIMAGE).to_byte_array());
        let contract = hashed(contract.push_opcode(OP_EQUALVERIFY), a).push_opcode(OP_ELSE);
        let contract = hashed(contract.push_int(100).push_opcode(OP_CLTV).push_opcode(OP_DROP), b);
        let contract =
            contract.push_opcode(OP_ENDIF).push_opcode(OP_EQUALVERIFY).push_opcode(OP_CHECKSIG);
        let delayed = by(new().push_int(10).push_opcode(OP_CSV).push_opcode(OP_DROP), &a);
        let threshold = by(by(new(), &a).push_opcode(OP_SWAP), &b).push_opcode(OP_ADD);
        let threshold = threshold.push_opcode(OP_TOALTSTACK).push_opcode(OP_SIZE).push_int(32);
        let threshold = threshold.push_opcode(OP_EQUALVERIFY).push_opcode(OP_HASH160);
        let threshold = threshold.push_slice(hash160::Hash::hash(&PREIMAGE).to_byte_array());
        let threshold = threshold.push_opcode(OP_EQUAL).push_opcode(OP_FROMALTSTACK);
        let threshold = threshold.push_opcode(OP_ADD).push_int(2).push_opcode(OP_EQUAL);
        let preimage = || Bytes(PREIMAGE.into());
        let scripts = [
            (by(new(), &a).into_script(), vec![Signature(0)]),
            (ScriptBuf::new_p2pkh(&a.pubkey_hash()), vec![Signature(0), shown(a)]),
            (multisig.into_script(), vec![no(), Signature(0), Signature(2)]),
            (contract.clone().into_script(), vec![Signature(0), shown(a), preimage(), yes()]),
            (contract.into_script(), vec![Signature(1), shown(b), no()]),
            (delayed.into_script(), vec![Signature(0)]),
            (threshold.into_script(), vec![preimage(), Signature(1), no()]),
        ];
        let transaction = Transaction {
            version: Version::TWO,
            lock_time: LockTime::from_consensus(100),
            input: vec![TxIn { sequence: Sequence::from_height(10), ..TxIn::default() }],
            output: vec![TxOut { value: Amount::ONE_BTC / 2, script_pubkey: scripts[1].0.clone() }],
        };
        let mut spends = Vec::new();
        for (script, arguments) in scripts {
            let bare = (script.is_p2pk() || script.is_p2pkh()).then_some(Wrapping::Bare);
            let hashed = [Wrapping::ScriptHash, Wrapping::Witness, Wrapping::WrappedWitness];
            spends.extend(bare.into_iter().chain(hashed).map(|wrapping| Self {
                wrapping,
                script: script.clone(),
                arguments: arguments.clone(),
                sighash_type: EcdsaSighashType::All,
                transaction: transaction.clone(),
            }));
        }
        spends
    }

    /// The output of one coin that it spends.
    pub fn prevout(&self) -> TxOut {
        let script_pubkey = match self.wrapping {
            Wrapping::Bare => self.script.clone(),
            Wrapping::ScriptHash => self.script.to_p2sh(),
            Wrapping::Witness => self.program(),
            Wrapping::WrappedWitness => self.program().to_p2sh(),
        };
        TxOut { value: Amount::ONE_BTC, script_pubkey }
    }

    /// The transaction, with its script signature and witness.
    pub fn signed(&self) -> Transaction {
        let item = |argument: &Argument| match argument {
            Argument::Signature(by) => self.signature(*by),
            Argument::Bytes(bytes) => bytes.clone(),
        };
        let mut stack = Vec::from_iter(self.arguments.iter().map(item));
        let is_shown = self.wrapping == Wrapping::ScriptHash
            || self.wrapping != Wrapping::Bare && !self.script.is_p2pkh();
        stack.extend(is_shown.then(|| self.script.to_bytes()));
        let (pushes, witness) = match self.wrapping {
            Wrapping::Bare | Wrapping::ScriptHash => (stack, Vec::new()),
            Wrapping::Witness => (Vec::new(), stack),
            Wrapping::WrappedWitness => (vec![self.program().into_bytes()], stack),
        };
        let push = |builder: Builder, item: Vec<u8>| match item[..] {
            [small @ 1..=16] => builder.push_int(small.into()),
            _ => builder.push_slice(PushBytesBuf::try_from(item).expect("an item is under 4 GiB")),
        };
        let mut transaction = self.transaction.clone();
        transaction.input[0].script_sig =
            pushes.into_iter().fold(Builder::new(), push).into_script();
        transaction.input[0].witness = Witness::from_slice(&witness);
        transaction
    }

    fn program(&self) -> ScriptBuf {
        match self.script.is_p2pkh() {
            true => [&[0], &self.script.as_bytes()[2..23]].concat().into(),
            false => self.script.to_p2wsh(),
        }
    }

    fn signature(&self, by: usize) -> Vec<u8> {
        let (mut cache, sighash_type) = (SighashCache::new(&self.transaction), self.sighash_type);
        let sighash = match self.wrapping {
            Wrapping::Bare | Wrapping::ScriptHash => cache
                .legacy_signature_hash(0, &self.script, sighash_type.to_u32())
                .map(Message::from),
            _ => cache
                .p2wsh_signature_hash(0, &self.script, Amount::ONE_BTC, sighash_type)
                .map(Message::from),
        };
        let secret = keypair(&format!("payee {by}")).secret_key();
        let signature = SECP.sign_ecdsa(&sighash.expect("it has an input"), &secret);
        ecdsa::Signature { signature, sighash_type }.to_vec()
    }
}
