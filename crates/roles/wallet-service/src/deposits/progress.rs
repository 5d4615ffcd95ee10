//! Asking both ledgers how far some deposits have come, in a few calls for them all.

use std::collections::{HashMap, hash_map::Entry};

use bitcoin::{Amount, OutPoint, Txid};
use keel_client::Located;
use params::Params;
use quay_state::{
    bridge::{self, DepositStatus, first_sweep_fee},
    keys,
};
use tx_graph::{Refund, RosterId};
use wallet::Bridge;

use super::store::Row;
use crate::deposit::DepositState;

/// A relay passes on this many calls in one batch.
const CALLS_A_BATCH: usize = 256;

/// What Keelchain says of a deposit's output.
enum Output {
    Absent,
    Unspent {
        depth: u32,
    },
    /// By a Sweep, for all that Keelchain shows.
    Swept,
    Refunded {
        txid: Txid,
        depth: u32,
    },
}

/// One look at both ledgers.
pub(super) struct Look<'a> {
    bridge: &'a Bridge,
    tip: u32,
    sweep_fee: Amount,
    /// Many deposits share a Sweep.
    spends: HashMap<Txid, Option<Located>>,
}

impl<'a> Look<'a> {
    pub async fn begin(bridge: &'a Bridge) -> anyhow::Result<Self> {
        let (founders, going) =
            (bridge.roster(RosterId(0)).await?, bridge.seen_by_quay().await?.fee_rate);
        let sweep_fee = first_sweep_fee(founders.context()?, going, Amount::ONE_BTC)?;
        Ok(Self {
            bridge,
            tip: bridge.keelchain.tip().await?.height,
            sweep_fee,
            spends: HashMap::new(),
        })
    }

    /// Brings rows up to date, but for their being credited.
    pub async fn update(&mut self, rows: &mut [Row]) -> anyhow::Result<()> {
        let Bridge { quay, keelchain, .. } = self.bridge;
        for rows in rows.chunks_mut(CALLS_A_BATCH) {
            let ids = Vec::from_iter(rows.iter().map(|row| row.deposit.id));
            // The coins are read first, so that one which is spent in between doesn't seem dropped.
            let (coins, spenders) =
                (keelchain.coins(&ids, true).await?, keelchain.spenders(&ids).await?);
            let on_quay =
                quay.read_many(&Vec::from_iter(ids.iter().map(keys::deposits))).await?.value;
            let held =
                quay.read_many(&Vec::from_iter(ids.iter().map(keys::over_fee_cap))).await?.value;
            for (place, row) in rows.iter_mut().enumerate() {
                let output = match (&coins[place], spenders[place]) {
                    (_, Some(spender)) => self.spent_by(spender.txid, ids[place]).await?,
                    (Some(coin), None) => Output::Unspent { depth: coin.confirmations },
                    (None, None) => Output::Absent,
                };
                self.take_in(row, output, on_quay[place].as_ref(), held[place].is_some());
            }
        }
        Ok(())
    }

    async fn spent_by(&mut self, txid: Txid, deposit: OutPoint) -> anyhow::Result<Output> {
        let spend = match self.spends.entry(txid) {
            Entry::Occupied(known) => known.into_mut(),
            Entry::Vacant(new) => new.insert(self.bridge.keelchain.transaction(txid).await?),
        };
        let is_refund = |spend: &&Located| {
            let mut inputs = spend.transaction.input.iter();
            inputs.any(|input| input.previous_output == deposit && Refund::is_path_of(input))
        };
        let refund = spend.as_ref().filter(is_refund);
        Ok(refund
            .map_or(Output::Swept, |refund| Output::Refunded { txid, depth: refund.confirmations }))
    }

    fn take_in(
        &self,
        row: &mut Row,
        output: Output,
        on_quay: Option<&bridge::Deposit>,
        is_held: bool,
    ) {
        use DepositState::*;
        let (settings, value) = (self.bridge.settings(), Amount::from_sat(row.deposit.value));
        let refund_blocks = u32::from(settings.params.refund_blocks);
        row.is_on_quay = on_quay.is_some();
        row.height = match output {
            Output::Absent | Output::Unspent { depth: 0 } => None,
            Output::Unspent { depth } => Some((self.tip + 1).saturating_sub(depth)),
            _ => {
                on_quay.and_then(|deposit| Some(deposit.mined?.0)).or(row.height).or(Some(self.tip))
            }
        };
        let depth = row.height.map_or(0, |height| self.tip.saturating_sub(height) + 1);
        let (state, refund_txid) = match (on_quay.map(|deposit| deposit.status), output) {
            (Some(DepositStatus::Lost { .. }), _) => (Lost, None),
            (Some(DepositStatus::Refunded { refund, .. }), _) => (Refunded, Some(refund)),
            (_, Output::Absent) => (Dropped, None),
            (_, Output::Refunded { txid, depth }) => {
                let is_buried = depth >= settings.params.burial_blocks.into();
                (if is_buried { Refunded } else { Refunding }, Some(txid))
            }
            (_, Output::Swept) => (Confirming, None),
            _ if depth >= refund_blocks => (Refundable, None),
            _ if value < settings.deposit_min => (TooSmall, None),
            _ if value > settings.deposit_max() => (TooLarge, None),
            _ if depth == 0 => (Seen, None),
            _ => (if is_held { Held } else { Confirming }, None),
        };
        let advance_fee =
            if row.terms.fast { settings.advance_fee(value, 1) } else { Amount::ZERO };
        let fees = self.sweep_fee.min(row.terms.fee_cap.fee_max(value)) + advance_fee;
        let deposit = &mut row.deposit;
        deposit.state = state;
        deposit.depth = Some(depth);
        deposit.expected_credit =
            state.is_on_its_way().then(|| deposit.value.saturating_sub(fees.to_sat()));
        deposit.overdue = state.is_on_its_way() && depth > Params::PAYOUT_BLOCKS.into();
        deposit.refund_height = row.height.map(|height| height + refund_blocks - 1);
        deposit.refund_txid = refund_txid;
        if state.has_ended() {
            row.end(state);
        }
    }
}

impl Row {
    /// Puts the deposit in a `state` that has ended, and clears what would go out of date.
    pub fn end(&mut self, state: DepositState) {
        let deposit = &mut self.deposit;
        (deposit.state, deposit.overdue) = (state, false);
        (deposit.depth, deposit.expected_credit, deposit.refund_height) = (None, None, None);
    }
}
