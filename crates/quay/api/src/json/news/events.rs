//! What a wallet's stream says, and how that is written.

use bitcoin::{OutPoint, ScriptBuf, Txid};
use bytes::Bytes;
use coin_index::CoinIndex;
use indexer::history::Item;
use params::KeelHeight;
use quay_proof::{CertifiedHeader, ProvenOutcomes, ProvenRead};
use quay_state::Amount;
use replica::Head;
use serde::Serialize;
use utoipa::ToSchema;

use super::cursor::Cursor;
use crate::bridge::{DepositView, WithdrawalView};
use crate::json::bridge::AsOf;
use crate::json::state::AccountView;
use crate::schema::{Hex, Hex32, OutPointText};

/// The data of one event. The event is named for its variant.
#[derive(Serialize, ToSchema, strum::IntoStaticStr)]
#[serde(untagged)]
#[strum(serialize_all = "snake_case")]
pub(super) enum News {
    /// `account`: the balance, with its proof.
    Account(AccountView),
    /// `payments`: transfers to and from the account, oldest first, as its history lists them.
    Payments {
        items: Vec<Item>,
        /// Their outcomes, by block. A payment that the node can't prove is left out, after a `gap`.
        #[schema(value_type = Vec<Object>)]
        proofs: Vec<ProvenOutcomes>,
    },
    /// `crossings`: those that are new or have changed, with their proof.
    Crossings {
        deposits: Vec<DepositView>,
        withdrawals: Vec<WithdrawalView>,
        #[serde(flatten)]
        as_of: AsOf,
    },
    /// `bridge`: what a deposit address depends on.
    Bridge {
        /// Those of `scripts` that Quay looks out for, on the node's word.
        #[schema(value_type = Vec<Hex>)]
        open_scripts: Vec<ScriptBuf>,
        /// Those of them whose deposits lenders may advance.
        #[schema(value_type = Vec<Hex>)]
        fast_scripts: Vec<ScriptBuf>,
        /// The rows of the roster's id and of a deep reorg.
        #[schema(value_type = Object)]
        proof: ProvenRead,
    },
    /// `coins`: every output of `scripts` that no block has spent, on the relay's word.
    Coins {
        coins: Vec<CoinView>,
        /// False if there are over 1,000, and the rest are left out.
        is_whole: bool,
    },
    /// `gap`: this node lacks some `payments` or `crossings` since the cursor. Ask an indexer for the list.
    Gap { of: &'static str },
    /// `head`: the node's newest block. The first says that the wallet has caught up.
    Head {
        #[schema(value_type = Object)]
        head: Option<CertifiedHeader>,
        /// The newest Keelchain block that Quay has seen, on the node's word.
        #[schema(value_type = Option<u32>, required)]
        keelchain_height: Option<KeelHeight>,
        /// The tip of the node's index of coins. While this is null, no `coins` are sent.
        #[schema(required)]
        coins_height: Option<u32>,
        /// Whether the node is an indexer. No other sends `payments`, or moves the cursor past them.
        has_payments: bool,
    },
}

/// An output on Keelchain.
#[derive(Serialize, ToSchema)]
#[schema(as = KeelchainCoin)]
pub(super) struct CoinView {
    #[schema(value_type = OutPointText)]
    pub(super) outpoint: OutPoint,
    #[schema(value_type = Hex)]
    pub(super) script: ScriptBuf,
    #[schema(value_type = u64)]
    pub(super) value: Amount,
    /// Null in the mempool.
    #[schema(required)]
    pub(super) height: Option<u32>,
    /// What spends it in the mempool.
    #[schema(value_type = Option<Hex32>, required)]
    pub(super) spender: Option<Txid>,
}

impl News {
    pub(super) fn head(head: &Head, coins: Option<&CoinIndex>, has_payments: bool) -> Self {
        Self::Head {
            head: head.certified(),
            keelchain_height: head.state().has_bridge().then(|| head.state().tip()),
            coins_height: coins.and_then(CoinIndex::tip).map(|tip| tip.height),
            has_payments,
        }
    }
}

/// Server-sent events. They are written here, and not by the server's library, so that thousands of
/// streams can send the same bytes, and so that the limiter charges for all that a slow reader holds.
#[derive(Default)]
pub(super) struct Events(Vec<u8>);

impl Events {
    pub(super) fn push(&mut self, news: &News) {
        let name: &str = news.into();
        self.0.extend(["event: ", name, "\ndata: "].iter().flat_map(|it| it.bytes()));
        serde_json::to_writer(&mut self.0, news).expect("it holds no map with keys but text");
        self.0.extend(b"\n\n");
    }

    pub(super) fn append(&mut self, more: &Self) {
        self.0.extend(&more.0);
    }

    pub(super) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Makes `cursor` the id of the last event. A reader that is cut off before it gets them all again.
    pub(super) fn reaching(mut self, cursor: Cursor) -> Self {
        if self.0.pop().is_some() {
            self.0.extend(format!("id: {cursor}\n\n").bytes());
        }
        self
    }

    pub(super) fn finish(self) -> Bytes {
        self.0.into_boxed_slice().into()
    }
}
