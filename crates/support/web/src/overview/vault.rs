//! The promise that Quay's coins are backed, as two numbers: what Quay owes, and what Keelchain
//! says the vault holds.

use std::time::Duration;

use bitcoin::{Amount, OutPoint};
use keel_client::{Client, Error};
use params::KeelHeight;
use quay_state::State;
use quay_state::bridge::{LotStatus, WithdrawalStatus};
use serde::Serialize;

/// Both numbers at one moment.
#[derive(Debug, Clone, Copy, Serialize)]
pub struct Sample {
    /// Keelchain's height, as Quay knew it.
    pub height: KeelHeight,
    /// What Quay owes.
    pub minted: Amount,
    /// What the vault holds, buried.
    pub buried: Amount,
}

impl Sample {
    /// Whether `keelchain` is a little behind `state`, and would show its newest lots as not yet buried.
    /// Any further behind, and Quay may have imagined its tip, which a count must show.
    pub(super) async fn is_early(state: &State, keelchain: &Client) -> Result<bool, Error> {
        let late_blocks = state.tip().0.saturating_sub(keelchain.tip().await?.height);
        Ok((1..u32::from(state.params().burial_blocks)).contains(&late_blocks))
    }

    /// As [`Sample::take`], after waiting up to `patience` for a node that is a little behind `state`.
    #[tasks::boxed]
    pub async fn take_within(
        patience: Duration,
        state: &State,
        keelchain: &Client,
    ) -> anyhow::Result<Self> {
        let began = tokio::time::Instant::now();
        while Self::is_early(state, keelchain).await? {
            anyhow::ensure!(began.elapsed() < patience, "the Keelchain node is behind Quay");
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
        Self::take(state, keelchain).await
    }

    /// The outputs that Quay says are the vault's. A released lot is already its operator's.
    pub fn outpoints(state: &State) -> Vec<OutPoint> {
        let lots = state.lots.iter().filter(|(_, lot)| {
            !matches!(lot.status, LotStatus::Planned(_) | LotStatus::Released { .. })
        });
        let lots = lots.map(|(_, lot)| lot.output.outpoint);
        Vec::from_iter(lots.chain(state.escape_outputs.iter().map(|(it, _)| *it)))
    }

    /// Adds up `state`, and asks `keelchain` about each of its lots.
    #[tasks::boxed]
    pub async fn take(state: &State, keelchain: &Client) -> anyhow::Result<Self> {
        let books = state.clone();
        let minted = tokio::task::spawn_blocking(move || minted(&books)).await?;
        let buried = buried(state, keelchain).await?;
        Ok(Self { height: state.keelchain().tip.height, minted, buried })
    }
}

/// Every coin on Quay, wherever it rests: in an account, in escrow, in a bond or as credit.
fn minted(state: &State) -> Amount {
    let open = state.withdrawals.iter().filter(|(_, it)| {
        !matches!(it.status, WithdrawalStatus::Paid(_) | WithdrawalStatus::Reclaimed(_))
    });
    let held = (open.map(|(_, it)| it.amount + it.fee))
        .chain(state.operators.iter().map(|(_, it)| it.bond))
        .chain(state.receipts.iter().map(|(_, it)| it.credit));
    state.total_balance() + held.sum()
}

/// Quay only names the outputs. Their values and depths come from Keelchain, so a lot that Quay
/// has imagined counts for nothing.
async fn buried(state: &State, keelchain: &Client) -> Result<Amount, Error> {
    let outpoints = Sample::outpoints(state);
    let mut total = Amount::ZERO;
    for (outpoint, coin) in outpoints.iter().zip(keelchain.coins(&outpoints, false).await?) {
        let found = match coin {
            Some(coin) => Some((coin.output.value, coin.confirmations)),
            None => lately_spent(state, keelchain, *outpoint).await?,
        };
        let found = found.filter(|(_, depth)| *depth >= state.params().burial_blocks.into());
        total += found.map_or(Amount::ZERO, |(value, _)| value);
    }
    Ok(total)
}

/// The value and depth of an output whose spend isn't buried. Quay writes off what that spend pays
/// for only once it is, and so must this sum.
async fn lately_spent(
    state: &State,
    keelchain: &Client,
    outpoint: OutPoint,
) -> Result<Option<(Amount, u32)>, Error> {
    if let Some(block) =
        keelchain.spenders(&[outpoint]).await?.pop().flatten().and_then(|it| it.block)
        && let Some(block) = keelchain.header_info(block).await?
        && KeelHeight(block.id.height) <= state.keelchain().buried.height
    {
        return Ok(None);
    }
    Ok(keelchain.transaction(outpoint.txid).await?.and_then(|made| {
        Some((made.transaction.output.get(outpoint.vout as usize)?.value, made.confirmations))
    }))
}
