//! A transaction between being derived and being sent, while it gathers its signatures.

use std::ops::Range;

use bitcoin::{
    Amount, FeeRate, OutPoint, Psbt, Script, TapNodeHash, TapSighash, TapSighashType, Transaction,
    TxIn, TxOut, Txid, XOnlyPublicKey,
    absolute::LockTime,
    sighash::{Prevouts, SighashCache},
    taproot::{ControlBlock, LeafVersion},
    transaction::Version,
};
use signing::{Keypair, Message, Signature};

use crate::{
    Coin, Error, Input, InputSeal, Leaf, Seal, fee,
    input::{Gathered, Path},
    seal::{SealShare, Sealer},
};

/// Version 3 (TRUC, BIP 431), whose relay rules bound what can be attached to a transaction in the
/// mempool.
pub(crate) const V3: Version = Version(3);
const V3_VBYTES_MAX: u64 = 10_000;
pub(crate) const V3_CHILD_VBYTES_MAX: u64 = 1_000;
const VBYTES_MAX: u64 = 100_000;

/// A transaction that is fixed but for its witnesses. Its id, size and fee are already final.
///
/// Each party signs the inputs that name its key, in any order; then [`Draft::finish`].
#[derive(Clone, Debug)]
pub struct Draft {
    unsigned: Transaction,
    txid: Txid,
    inputs: Vec<Input>,
    gathered: Vec<Gathered>,
    vbytes: u64,
    fee: Amount,
}

impl Draft {
    /// Refuses what Keelchain would: a coin spent twice, dust, overspending, too great a size.
    pub fn new(
        version: Version,
        lock_time: LockTime,
        inputs: Vec<Input>,
        outputs: Vec<TxOut>,
    ) -> Result<Self, Error> {
        check_outpoints(&inputs)?;
        check_dust(&outputs)?;
        let (vbytes, fee) =
            (fee::vbytes(&inputs, &outputs), fee::surplus(&inputs, &outputs, Amount::ZERO)?);
        let unsigned_input = |input: &Input| TxIn {
            previous_output: input.outpoint,
            sequence: input.sequence,
            ..TxIn::default()
        };
        let input = inputs.iter().map(unsigned_input).collect();
        let unsigned = Transaction { version, lock_time, input, output: outputs };
        let gathered = vec![Gathered::default(); inputs.len()];
        let draft = Self { txid: unsigned.compute_txid(), unsigned, inputs, gathered, vbytes, fee };
        draft.within(if version == V3 { V3_VBYTES_MAX } else { VBYTES_MAX })
    }

    /// A version 2 transaction with no absolute timelock.
    pub fn v2(inputs: Vec<Input>, outputs: Vec<TxOut>) -> Result<Self, Error> {
        Self::new(Version::TWO, LockTime::ZERO, inputs, outputs)
    }

    /// A version 3 transaction with no absolute timelock.
    pub fn v3(inputs: Vec<Input>, outputs: Vec<TxOut>) -> Result<Self, Error> {
        Self::new(V3, LockTime::ZERO, inputs, outputs)
    }

    /// Sends all that `inputs` hold, less the fee, to one script.
    pub fn emptying(inputs: Vec<Input>, to: &Script, fee_rate: FeeRate) -> Result<Self, Error> {
        let outputs = fee::Fee::at(fee_rate).rest_to(to, 0, &inputs, Vec::new())?;
        Self::v2(inputs, outputs)
    }

    pub(crate) fn within(self, limit: u64) -> Result<Self, Error> {
        if self.vbytes > limit {
            return Err(Error::TooLarge { vbytes: self.vbytes, limit });
        }
        Ok(self)
    }

    /// The transaction without witnesses.
    pub fn unsigned(&self) -> &Transaction {
        &self.unsigned
    }

    /// Its id.
    pub fn txid(&self) -> Txid {
        self.txid
    }

    /// Its exact size once signed.
    pub fn vbytes(&self) -> u64 {
        self.vbytes
    }

    /// What it pays the miner.
    pub fn fee(&self) -> Amount {
        self.fee
    }

    /// The outputs that it spends, in order.
    pub fn prevouts(&self) -> Vec<TxOut> {
        self.inputs.iter().map(|input| input.prevout.clone()).collect()
    }

    /// Its output at `vout`, if it has one.
    pub fn coin(&self, vout: u32) -> Option<Coin> {
        let output = self.unsigned.output.get(vout as usize)?;
        Some(Coin { outpoint: OutPoint::new(self.txid, vout), value: output.value })
    }

    /// What `key` signs: one message for each input that names it. The key may be a covenant's.
    pub fn messages(&self, key: &XOnlyPublicKey) -> Vec<Message> {
        self.messages_where(|input| input.names(key), |_| TapSighashType::Default)
    }

    /// Those of [`Draft::messages`] whose places are in `range`, without hashing the others.
    pub fn messages_in(&self, key: &XOnlyPublicKey, range: Range<usize>) -> Vec<Message> {
        let mut places = 0..range.end;
        let is_wanted =
            |input: &Input| input.names(key) && places.next().is_some_and(|it| it >= range.start);
        self.messages_where(is_wanted, |_| TapSighashType::Default)
    }

    /// Adds signatures on [`Draft::messages`], unchecked: see [`signing::verify`].
    pub fn attach(mut self, key: &XOnlyPublicKey, signatures: &[Signature]) -> Result<Self, Error> {
        let named =
            self.inputs.iter().zip(&mut self.gathered).filter(|(input, _)| input.names(key));
        let named: Vec<_> = named.map(|(_, gathered)| gathered).collect();
        if named.len() != signatures.len() {
            let (got, expected) = (signatures.len(), named.len());
            return Err(signing::Error::SignatureCount { got, expected }.into());
        }
        for (gathered, signature) in named.into_iter().zip(signatures) {
            gathered.signatures.retain(|(signer, _)| signer != key);
            gathered.signatures.push((*key, *signature));
        }
        Ok(self)
    }

    /// Signs every input that names this key: wallet coins, stake outputs, receipts and script
    /// paths alike.
    pub fn sign(self, keypair: &Keypair) -> Result<Self, Error> {
        let key = keypair.x_only_public_key().0;
        let signatures = signing::sign(keypair, &self.messages(&key))?;
        self.attach(&key, &signatures)
    }

    /// What the seal signs: one sighash for each sealed input. Empty if it needs no seal.
    pub fn seal_sighashes(&self) -> Vec<TapSighash> {
        let messages = self.messages_where(|input| input.sealer().is_some(), Leaf::seal_type);
        messages.into_iter().map(|message| message.sighash).collect()
    }

    /// Adds the seal, unchecked: see [`Sealer::verify`](crate::Sealer::verify).
    pub fn attach_seal(mut self, seal: &Seal) -> Result<Self, Error> {
        let inputs = self.inputs.iter().zip(&mut self.gathered);
        let sealed = inputs.filter_map(|(input, gathered)| Some((input.sealer()?, gathered)));
        for (nth, (sealer, gathered)) in sealed.enumerate() {
            sealer.check_fits(gathered.seal.insert(sealer.select(seal, nth)))?;
        }
        Ok(self)
    }

    /// The seal attached to its first sealed input, if any.
    pub fn input_seal(&self) -> Option<&InputSeal> {
        self.gathered.iter().find_map(|gathered| gathered.seal.as_ref())
    }

    /// Gives its first sealed input a seal that was made for another draft with the same sighash,
    /// unchecked: see [`Sealer::verify_input`](crate::Sealer::verify_input).
    pub fn attach_input_seal(mut self, seal: &InputSeal) -> Result<Self, Error> {
        let mut inputs = self.inputs.iter().zip(&mut self.gathered);
        let sealed = inputs.find_map(|(input, gathered)| Some((input.sealer()?, gathered)));
        let (sealer, gathered) = sealed.ok_or(Error::OtherSeal)?;
        sealer.check_fits(gathered.seal.insert(seal.clone()))?;
        Ok(self)
    }

    /// The seals attached to its sealed inputs, in order.
    pub fn input_seals(&self) -> Vec<InputSeal> {
        self.gathered.iter().filter_map(|gathered| gathered.seal.clone()).collect()
    }

    /// Attaches another draft's [`Draft::input_seals`], unchecked.
    pub fn attach_input_seals(mut self, seals: &[InputSeal]) -> Result<Self, Error> {
        let inputs = self.inputs.iter().zip(&mut self.gathered);
        let sealed = inputs.filter_map(|(input, gathered)| Some((input.sealer()?, gathered)));
        for ((sealer, gathered), seal) in sealed.zip(seals) {
            sealer.check_fits(gathered.seal.insert(seal.clone()))?;
        }
        Ok(self)
    }

    /// The signatures that `key` has attached, in the order of [`Draft::messages`].
    pub fn signatures_of(&self, key: &XOnlyPublicKey) -> Vec<Signature> {
        let all = self.gathered.iter().flat_map(|gathered| &gathered.signatures);
        all.filter(|(signer, _)| signer == key).map(|(_, signature)| *signature).collect()
    }

    /// The transaction as a PSBT (BIP 174 and 371), with each input's coin and leaf. Whoever knows
    /// where the keys come from adds that.
    pub fn psbt(&self) -> Psbt {
        let mut psbt = Psbt::from_unsigned_tx(self.unsigned.clone()).expect("it has no witnesses");
        for (entry, input) in psbt.inputs.iter_mut().zip(&self.inputs) {
            entry.witness_utxo = Some(input.prevout.clone());
            match &input.path {
                Path::Key { key, .. } => entry.tap_internal_key = Some(*key),
                Path::Script { leaf, control_block, .. } => {
                    let block = ControlBlock::decode(control_block).expect("it was encoded here");
                    let join = |node, sibling: &_| TapNodeHash::from_node_hashes(node, *sibling);
                    entry.tap_merkle_root =
                        Some(block.merkle_branch.iter().fold(leaf.node(), join));
                    entry.tap_internal_key = Some(block.internal_key);
                    entry.tap_scripts.insert(block, (leaf.script().into(), LeafVersion::TapScript));
                }
                Path::Anchor => {}
            }
        }
        psbt
    }

    /// The transaction, ready to send.
    pub fn finish(self) -> Result<Transaction, Error> {
        let mut transaction = self.unsigned;
        for (index, (input, gathered)) in self.inputs.iter().zip(&self.gathered).enumerate() {
            transaction.input[index].witness =
                input.witness(gathered).ok_or(Error::Unsigned(index))?;
        }
        Ok(transaction)
    }

    fn messages_where(
        &self,
        mut wanted: impl FnMut(&Input) -> bool,
        type_in: impl Fn(&Leaf) -> TapSighashType,
    ) -> Vec<Message> {
        let prevouts: Vec<_> = self.inputs.iter().map(|input| &input.prevout).collect();
        let mut cache = SighashCache::new(&self.unsigned);
        let message = |(index, input): (usize, &Input)| {
            let (leaf, tweak, sighash_type) = match &input.path {
                Path::Key { tweak, sighash_type, .. } => (None, Some(*tweak), *sighash_type),
                Path::Script { leaf, .. } => (Some((leaf.hash(), u32::MAX)), None, type_in(leaf)),
                Path::Anchor => return None,
            };
            // Only SIGHASH_SINGLE without a matching output has no sighash; it stays unsigned.
            let sighash = cache
                .taproot_signature_hash(index, &Prevouts::All(&prevouts), None, leaf, sighash_type)
                .ok()?;
            Some(Message { sighash, tweak })
        };
        self.inputs
            .iter()
            .enumerate()
            .filter(|(_, input)| wanted(input))
            .filter_map(message)
            .collect()
    }
}

fn check_outpoints(inputs: &[Input]) -> Result<(), Error> {
    let mut outpoints: Vec<_> = inputs.iter().map(|input| input.outpoint).collect();
    outpoints.sort_unstable();
    match outpoints.windows(2).find(|pair| pair[0] == pair[1]) {
        Some(pair) => Err(Error::DuplicateInput(pair[0])),
        None if inputs.is_empty() => Err(Error::Empty("input")),
        None => Ok(()),
    }
}

fn check_dust(outputs: &[TxOut]) -> Result<(), Error> {
    match outputs.iter().position(|output| output.value < output.script_pubkey.minimal_non_dust()) {
        Some(vout) => Err(Error::Dust { vout, value: outputs[vout].value }),
        None if outputs.is_empty() => Err(Error::Empty("output")),
        None => Ok(()),
    }
}

impl Sealer {
    /// Attaches seals to `drafts`. `given` has, for each sequencer, its share of each draft's seal.
    /// Returns `None` while more sequencers are needed, which can happen even with a quorum: an
    /// output made before a sequencer was replaced can't use the new one's share.
    pub fn seal(&self, drafts: &[Draft], given: &[Vec<SealShare>]) -> Option<Vec<Draft>> {
        (given.len() >= self.quorum()).then_some(())?;
        let attach = |(nth, draft): (usize, &Draft)| {
            let seal = self.combine(given.iter().filter_map(|shares| shares.get(nth).cloned()));
            draft.clone().attach_seal(&seal.ok()?).ok()
        };
        drafts.iter().enumerate().map(attach).collect()
    }
}
