//! Swaps of the account's own coins between the ledgers, with one maker. See `journal/swaps.md`.
//!
//! They share the command line's notes, so `ferry wallet swap finish` can take over.

use std::{collections::BTreeMap, fmt, path::Path};

use anyhow::{anyhow, bail};
use bitcoin::Amount;
use quay_state::{Digest, LockId};
use serde::{Deserialize, Serialize};
use tokio::sync::Mutex;
use utoipa::ToSchema;
use wallet::{
    Bridge, Keys,
    swaps::{
        CONFIRMATIONS, CONFIRMATIONS_MAX, Direction, MakerClient, Notes, Order, ROUNDS_A_SEARCH,
        SWAP_MIN, Stage, Swapper, TooDear, notes_folder,
    },
};

use crate::invalid::Invalid;

const NOTE_PREFIX: &str = "service-";
/// The service's own copy of each swap that it has not seen end. The command line deletes the shared note.
const OPEN_PREFIX: &str = "open-";

/// Coins to move between the account and the service's own Keelchain wallet.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub(crate) struct SwapOrder {
    /// `in` pays on Keelchain and is paid on Quay, and `out` goes the other way.
    #[schema(value_type = String, pattern = "^(in|out)$")]
    direction: Direction,
    /// What to pay.
    amount: u64,
    /// The most that the maker may keep. By default that is 1% of the amount, and 10,000 units.
    fee_max: Option<u64>,
    /// For `out`: how deep the maker's payment must be, from 1 to 12. The default of 4 survives a reorg of 3.
    confirmations: Option<u32>,
}

/// A swap as it stands. Credit its coins on Quay only from the feed.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize, ToSchema)]
pub(crate) struct Swap {
    key: String,
    order: SwapOrder,
    /// Its lock on Quay, which is the `source` of its entries in the feed.
    #[schema(value_type = Option<String>, required)]
    lock: Option<LockId>,
    /// It is `locked`, `funded` and `claiming`, or `unwinding` if it is off. It ends as `swapped`, as
    /// `returned`, `refunded` or `cancelled` with the coins back, or as `lost`. It is null until it has begun.
    #[schema(value_type = Option<String>, required)]
    state: Option<Stage>,
    /// What is paid on Keelchain, before the fee of taking that.
    #[schema(required)]
    keelchain_amount: Option<u64>,
}

/// Its key has another order.
#[derive(Debug)]
pub(crate) struct KeyReused;

impl fmt::Display for KeyReused {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        out.write_str("that key has another order")
    }
}

pub(crate) struct Swaps {
    maker: MakerClient,
    notes: Notes,
    desk: Mutex<Desk>,
}

struct Desk {
    swapper: Swapper,
    /// By lock: the keys of the swaps that calls have begun.
    keys: BTreeMap<LockId, String>,
    /// Until a search has covered both ledgers: how many rounds are left before the next.
    rounds_to_search: Option<u32>,
}

fn name_of(key: &str) -> Digest {
    Digest::of("service/swap-order", &key)
}

fn note_of(key: &str) -> String {
    format!("{NOTE_PREFIX}{}", name_of(key))
}

impl SwapOrder {
    fn checked(self) -> Result<Order, Invalid> {
        let confirmations = match (self.direction, self.confirmations) {
            (Direction::In, None) => None,
            (Direction::Out, None) => Some(CONFIRMATIONS),
            (Direction::Out, depth @ Some(1..=CONFIRMATIONS_MAX)) => depth,
            _ => Err(Invalid(format!(
                "only a swap out has confirmations, from 1 to {CONFIRMATIONS_MAX}"
            )))?,
        };
        let amount = Amount::from_sat(self.amount);
        if !(SWAP_MIN..=Amount::MAX_MONEY).contains(&amount) {
            return Err(Invalid(format!(
                "a swap is of {} units or more, up to all coins",
                SWAP_MIN.to_sat()
            )));
        }
        Ok(Order { amount, fee_max: self.fee_max.map(Amount::from_sat), confirmations })
    }
}

impl Swaps {
    /// It makes no network call.
    pub fn open(
        maker_url: &str,
        (wallet, keys): (&Path, Keys),
        bridge: Bridge,
    ) -> anyhow::Result<Self> {
        let folder = notes_folder(wallet, &bridge);
        let (mut swapper, notes) = (Swapper::open(bridge, keys, &folder)?, Notes::open(&folder)?);
        notes.all(OPEN_PREFIX)?.into_iter().for_each(|copy| swapper.follow(copy));
        let begun = notes.all::<Swap>(NOTE_PREFIX)?.into_iter();
        let keys = begun.filter_map(|swap| Some((swap.lock?, swap.key))).collect();
        let desk = Mutex::new(Desk { swapper, keys, rounds_to_search: Some(0) });
        Ok(Self { maker: MakerClient::new(maker_url), notes, desk })
    }

    pub fn get(&self, key: &str) -> anyhow::Result<Option<Swap>> {
        self.notes.read(&note_of(key))
    }

    /// Begins the swap with this key, unless it has begun.
    pub async fn begin(&self, key: &str, order: SwapOrder) -> anyhow::Result<Swap> {
        let (checked, mut desk) =
            (order.checked().map_err(|why| anyhow!(why))?, self.desk.lock().await);
        let new = Swap { key: key.into(), order, lock: None, state: None, keelchain_amount: None };
        let mut swap = self.get(key)?.unwrap_or(new);
        if swap.order != order {
            bail!(KeyReused);
        }
        if swap.lock.is_none() {
            // The key is bound to the order only once something may be signed for it.
            let bind = |_: &_| self.notes.save(&note_of(key), &swap);
            let taken = desk.swapper.take(name_of(key), (&self.maker, checked), &bind).await;
            let taken = taken.map_err(|error| match error.is::<TooDear>() {
                true => anyhow!(Invalid(error.to_string())),
                false => error,
            })?;
            if let Some(why) = taken.refusal {
                tracing::warn!(key, "the maker may not pay: {why:#}");
            }
            if let Some(copy) = desk.swapper.copy_of(taken.lock) {
                self.notes.save(&format!("{OPEN_PREFIX}{}", taken.lock), &copy)?;
            }
            (swap.lock, swap.state) = (Some(taken.lock), Some(Stage::Locked));
            self.notes.save(&note_of(key), &swap)?;
            desk.keys.insert(taken.lock, key.into());
            desk.swapper.forget_order(name_of(key));
        } else if let (Some(lock), Direction::Out, Some(Stage::Locked)) =
            (swap.lock, order.direction, swap.state)
        {
            // The maker may have missed the first call.
            _ = self.maker.fund(lock).await;
        }
        Ok(swap)
    }

    /// Takes each swap a step further, those that only the wallet's words find included. It fails if one
    /// is held up, or may be missing.
    pub async fn round(&self) -> anyhow::Result<()> {
        let (mut desk, mut failures) = (self.desk.lock().await, Vec::new());
        desk.rounds_to_search = match desk.rounds_to_search {
            Some(0) => desk.swapper.recover().await.pop().map(|why| {
                tracing::warn!("some swaps may be missing: {why:#}");
                ROUNDS_A_SEARCH
            }),
            left => left.map(|left| left - 1),
        };
        if desk.rounds_to_search.is_some() {
            failures.push(anyhow!("it has yet to search both ledgers for swaps"));
        }
        for progress in desk.swapper.round().await {
            failures.extend(progress.trouble.map(|why| anyhow!("swap {}: {why}", progress.lock)));
            let Some(key) = desk.keys.get(&progress.lock) else { continue };
            let Some(old) = self.get(key)? else { continue };
            let keelchain_amount = Some(progress.keelchain_amount.to_sat());
            let new = Swap { state: progress.state.or(old.state), keelchain_amount, ..old.clone() };
            if new != old {
                match self.notes.save(&note_of(key), &new) {
                    Ok(()) if new.state.is_some_and(Stage::has_ended) => {
                        self.notes.remove(&format!("{OPEN_PREFIX}{}", progress.lock));
                    }
                    saved => failures.extend(saved.err()),
                }
            }
        }
        failures.pop().map_or(Ok(()), Err)
    }
}
