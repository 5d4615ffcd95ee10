//! What a depositor must know of a roster to take a deposit back, posted on Keelchain so that it can
//! be found while Quay and every operator are down.

use bitcoin::{
    Amount, Script, ScriptBuf, TapNodeHash, TxOut, XOnlyPublicKey, hashes::Hash,
    script::PushBytesBuf,
};
use params::Params;

use crate::{
    Coin, Context, DepositTerms, Input, Taproot, commitment, output::OwnPaths,
    taproot::unspendable_key,
};

/// The parts of a deposit address that come from its roster.
///
/// It needs no signature. A false one only leads a refund to an address that holds nothing. For the
/// same reason, never *pay* an address that was derived from one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct RosterAnnouncement {
    internal_key: XOnlyPublicKey,
    rescue: TapNodeHash,
}

impl RosterAnnouncement {
    /// What an announcement must burn to the announcement script, in the output before its
    /// `OP_RETURN`. Each announcement is work for every wallet for good, and nothing else keeps
    /// strangers from posting them.
    pub const PRICE: Amount = Amount::from_sat(100_000);

    /// The announcement of this roster.
    pub fn of(context: &Context) -> Self {
        Self { internal_key: context.deposit_signers().joint_key(), rescue: context.rescue().root }
    }

    /// The script that every announcement pays. Nobody can spend it, so a scan of the UTXO set
    /// always finds them all.
    pub fn announcement_script(founders: &Context) -> ScriptBuf {
        let tree = commitment("founders", &founders.covenant().key().serialize());
        Taproot::new(unspendable_key("signpost"), Some(tree)).script_pubkey().into()
    }

    /// The outputs that post it.
    pub fn outputs(&self, founders: &Context) -> [TxOut; 2] {
        let bytes = [self.internal_key.serialize(), self.rescue.to_byte_array()].concat();
        let bytes = PushBytesBuf::try_from(bytes).expect("64 bytes can be pushed");
        [
            TxOut { value: Self::PRICE, script_pubkey: Self::announcement_script(founders) },
            TxOut { value: Amount::ZERO, script_pubkey: ScriptBuf::new_op_return(bytes) },
        ]
    }

    /// The roster announcement in an output's script, if there is one.
    pub fn read(script: &Script) -> Option<Self> {
        let [0x6a, 64, bytes @ ..] = script.as_bytes() else { return None };
        let (key, rescue) = bytes.split_at_checked(32)?;
        let internal_key = XOnlyPublicKey::from_slice(key).ok()?;
        Some(Self { internal_key, rescue: TapNodeHash::from_slice(rescue).ok()? })
    }

    /// The script of the address with these terms.
    pub fn address(&self, params: &Params, terms: &DepositTerms) -> ScriptBuf {
        self.taproot(&OwnPaths::new(params, terms)).script_pubkey().into()
    }

    pub(crate) fn spend_by_refund(
        &self,
        params: &Params,
        terms: &DepositTerms,
        coin: Coin,
    ) -> Input {
        let own = OwnPaths::new(params, terms);
        own.spend_by_refund(&self.taproot(&own), self.rescue, coin)
    }

    fn taproot(&self, own: &OwnPaths) -> Taproot {
        Taproot::new(self.internal_key, Some(own.tree(self.rescue)))
    }
}
