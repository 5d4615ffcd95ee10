//! What a funding leaves on Keelchain, so that each side's words alone find it while Quay is down. No I/O.
//!
//! After the swap's own output comes dust to an address of each side's that nobody can spend, and then an
//! `OP_RETURN` with a [`Record`].

use bitcoin::{
    Amount, ScriptBuf, TapNodeHash, Transaction, TxOut, XOnlyPublicKey, hashes::Hash, key::Keypair,
    script::PushBytesBuf,
};
use quay_state::{LockId, RequestId};
use tx_graph::output::SwapOutput;

use super::{
    swap::{Side, Swap, marker_script, secret_of},
    terms::Terms,
};

pub(super) const FUNDERS_VOUT: u32 = 1;
pub(super) const CLAIMERS_VOUT: u32 = 2;

/// What neither side can work out from its words. It takes 77 of the 80 bytes that all nodes relay.
struct Record {
    lock: LockId,
    /// The claim's node XOR the refund key. Each side knows one, and needs the other.
    paths: [u8; 32],
    refund_height: u32,
    salt: u64,
    confirmations: u8,
}

fn xor(one: [u8; 32], other: [u8; 32]) -> [u8; 32] {
    std::array::from_fn(|nth| one[nth] ^ other[nth])
}

impl Record {
    fn script(&self) -> ScriptBuf {
        let (height, salt) = (self.refund_height.to_be_bytes(), self.salt.to_be_bytes());
        let data = [&self.lock.0[..], &self.paths, &height, &salt, &[self.confirmations]].concat();
        ScriptBuf::new_op_return(PushBytesBuf::try_from(data).expect("77 bytes can be pushed"))
    }

    fn of(funding: &Transaction) -> Option<Self> {
        // The data follows `OP_RETURN`, `OP_PUSHDATA1` and its length.
        let (lock, rest) =
            funding.output.get(3)?.script_pubkey.as_bytes().get(3..)?.split_first_chunk()?;
        let (paths, rest) = rest.split_first_chunk()?;
        let (height, rest) = rest.split_first_chunk()?;
        let (salt, rest) = rest.split_first_chunk()?;
        Some(Self {
            lock: RequestId(*lock),
            paths: *paths,
            refund_height: u32::from_be_bytes(*height),
            salt: u64::from_be_bytes(*salt),
            confirmations: *rest.first()?,
        })
    }
}

impl Swap {
    /// What its funding pays, before any change.
    pub fn funding_outputs(&self) -> [TxOut; 4] {
        let record = Record {
            lock: self.lock,
            paths: xor(self.claim.to_byte_array(), self.refund_key.serialize()),
            refund_height: self.refund_height,
            salt: self.salt,
            confirmations: self.confirmations.try_into().unwrap_or(u8::MAX),
        };
        [
            self.output().holding(self.amount),
            TxOut::minimal_non_dust(marker_script(self.refund_key)),
            TxOut::minimal_non_dust(self.claimers_marker.clone()),
            TxOut { value: Amount::ZERO, script_pubkey: record.script() },
        ]
    }

    /// Whether `spend` is a funding of it that both sides would find. It may name another lock: a claimer
    /// that finds it in a halt can't tell, and must not judge it otherwise afterwards.
    pub fn is_funded_by(&self, spend: &Transaction) -> bool {
        let Some(Record { lock, .. }) = Record::of(spend) else { return false };
        spend.input.first().is_some_and(|input| input.previous_output == self.coin)
            && spend.output.starts_with(&Self { lock, ..self.clone() }.funding_outputs())
    }

    /// The swap that `funding` is of, if `refund_key` can take it back.
    pub fn to_refund_from(funding: &Transaction, refund_key: XOnlyPublicKey) -> Option<Self> {
        let Record { lock, paths, refund_height, salt, confirmations } = Record::of(funding)?;
        let swap = Self {
            lock,
            amount: funding.output[0].value,
            refund_height,
            confirmations: confirmations.into(),
            coin: funding.input.first()?.previous_output,
            salt,
            claim: TapNodeHash::from_byte_array(xor(paths, refund_key.serialize())),
            claimers_marker: funding.output[CLAIMERS_VOUT as usize].script_pubkey.clone(),
            refund_key,
            side: Side::Funder { has_agreed: true, secret: None },
        };
        swap.is_funded_by(funding).then_some(swap)
    }

    /// The swap that `funding` is of, if `keypair`'s wallet made its terms.
    pub fn to_claim_from(funding: &Transaction, keypair: &Keypair) -> Option<Self> {
        let Record { lock, paths, refund_height, salt, confirmations } = Record::of(funding)?;
        let (amount, coin) = (funding.output[0].value, funding.input.first()?.previous_output);
        let (claim_key, confirmations) = (keypair.x_only_public_key().0, confirmations.into());
        let hash = secret_of(keypair, (salt, amount, refund_height, confirmations, coin)).hash();
        let claim = SwapOutput::claim_node(claim_key, hash.0).to_byte_array();
        let refund_key = XOnlyPublicKey::from_slice(&xor(paths, claim)).ok()?;
        let terms =
            Terms { amount, refund_height, confirmations, claim_key, refund_key, coin, salt };
        Some(Self::of_claimer(lock, &terms, keypair)).filter(|swap| swap.is_funded_by(funding))
    }
}

#[cfg(test)]
mod tests {
    use bitcoin::{FeeRate, OutPoint, TxIn, Txid, absolute::LockTime, transaction::Version};
    use keel_client::{Client, Controls};
    use tx_graph::{Coin, Draft, Taproot, commitment};

    use super::*;
    use crate::Keys;

    fn funding_of(swap: &Swap) -> Transaction {
        Transaction {
            version: Version::TWO,
            lock_time: LockTime::ZERO,
            input: vec![TxIn { previous_output: swap.coin, ..TxIn::default() }],
            output: swap.funding_outputs().into(),
        }
    }

    /// A large child of a funding that waits would make its cancellation dearer than the wallet's cap.
    #[tokio::test(flavor = "multi_thread")]
    async fn a_markers_key_cant_spend_it() {
        let node = keelchain::Node::start(keelchain::Config::for_tests()).unwrap();
        let (keelchain, controls) =
            (Client::new(node.rpc_url()), Controls::new(node.control_url()));
        let keys = Keys::from_mnemonic(&Keys::new_mnemonic());
        let (key, value) = (keys.descriptor.key(), Amount::ONE_BTC);
        let can_spend = async |script_pubkey: &ScriptBuf, path: &Taproot| {
            let output = TxOut { value, script_pubkey: script_pubkey.clone() };
            let outpoint = controls.fund(&[output]).await.unwrap()[0];
            let input = path.spend_by_key(Coin { outpoint, value });
            let child =
                Draft::emptying(vec![input], &keys.script(), FeeRate::from_sat_per_vb_u32(9));
            let child = child.unwrap().sign(keys.keypair().unwrap()).unwrap().finish().unwrap();
            keelchain.send(&child).await.is_ok()
        };
        let trees = [&[][..], &key.serialize()].map(|data| Some(commitment("swap", data)));
        for path in trees.into_iter().chain([None]).map(|tree| Taproot::new(key, tree)) {
            assert!(can_spend(&path.script_pubkey().into(), &path).await, "the control");
            assert!(!can_spend(&marker_script(key), &path).await);
        }
    }

    #[test]
    fn a_marker_is_the_typescript_clients() {
        let key = "79be667ef9dcbbac55a06295ce870b07029bfcdb2dce28d959f2815b16f81798";
        let script = "5120670d0e0c409770832d9ca7b0324706d883fe0b48ae1f07d6e4e762fea4a29939";
        assert_eq!(marker_script(key.parse().unwrap()).to_hex_string(), script);
    }

    #[test]
    fn each_side_finds_a_funding_from_its_key_and_the_claimer_takes_none_with_other_terms() {
        let [claimer, funder] = [0; 2].map(|_| Keys::from_mnemonic(&Keys::new_mnemonic()));
        let (keypair, refund_key) = (claimer.keypair().unwrap(), funder.descriptor.key());
        let terms = Terms {
            amount: Amount::ONE_BTC,
            refund_height: 1_000,
            confirmations: 4,
            claim_key: claimer.descriptor.key(),
            refund_key,
            coin: OutPoint::new(Txid::hash(b"coin"), 1),
            salt: u64::MAX,
        };
        let swap = Swap::of_claimer(RequestId([1; 32]), &terms, keypair);
        let (funding, side) = (funding_of(&swap), Side::Funder { has_agreed: true, secret: None });
        assert_eq!(Swap::to_claim_from(&funding, keypair), Some(swap.clone()));
        assert_eq!(Swap::to_refund_from(&funding, refund_key), Some(Swap { side, ..swap.clone() }));
        assert_eq!(Swap::to_claim_from(&funding, funder.keypair().unwrap()), None);
        // Each has the swap's hash, so a claim of it would show the secret.
        for bait in [
            Swap { amount: Amount::from_sat(10_000), ..swap.clone() },
            Swap { refund_height: 2_000, ..swap.clone() },
            Swap { confirmations: 1, ..swap.clone() },
            Swap { coin: OutPoint::new(Txid::hash(b"coin"), 2), ..swap.clone() },
            Swap { salt: 0, ..swap.clone() },
            Swap { claimers_marker: marker_script(refund_key), ..swap.clone() },
        ] {
            assert_eq!(Swap::to_claim_from(&funding_of(&bait), keypair), None, "{bait:?}");
            assert!(!swap.is_funded_by(&funding_of(&bait)), "{bait:?}");
        }
    }
}
