//! Payments to customers' addresses that will not be minted, and so never reach the feed.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use anyhow::bail;
use bitcoin::{Amount, OutPoint, XOnlyPublicKey};
use params::coins;
use serde::Serialize;
use tx_graph::{RosterAnnouncement, RosterId};
use utoipa::ToSchema;

use super::directory::Directory;

/// A payment under the least deposit divided by this is hardly worth a refund's fee. It is listed, but
/// is no problem, or anyone could keep the service unhealthy for next to nothing.
const DUST_DIVISOR: u64 = 10;

/// A mined payment to a customer's address that only its refund key can take back.
#[derive(Debug, Clone, Serialize, ToSchema)]
pub(crate) struct Stray {
    /// Its outpoint.
    #[schema(value_type = String)]
    id: OutPoint,
    /// What was paid.
    value: u64,
    /// Your reference for its address.
    #[schema(required)]
    reference: Option<String>,
    reason: StrayReason,
    /// The Keelchain block from which `ferry wallet refund` can take it back.
    refund_height: u32,
    /// The key that can do so: key `number` of `descriptor`.
    #[schema(value_type = String)]
    refund_key: XOnlyPublicKey,
    descriptor: String,
    number: u32,
}

/// `timed_out` means that no Sweep took it in time.
#[derive(Debug, Clone, Copy, Serialize, ToSchema)]
#[serde(rename_all = "snake_case")]
enum StrayReason {
    TooSmall,
    TooLarge,
    TimedOut,
}

#[derive(Default)]
pub(crate) struct Strays {
    all: BTreeMap<OutPoint, Stray>,
    /// Those that can be refunded now, and are worth it.
    due: Vec<OutPoint>,
}

impl Strays {
    pub(super) async fn find(directories: &[Directory]) -> anyhow::Result<Self> {
        let mut strays = Self::default();
        for directory in directories {
            strays.add_those_of(directory).await?;
        }
        Ok(strays)
    }

    async fn add_those_of(&mut self, directory: &Directory) -> anyhow::Result<()> {
        let Directory { bridge, source, .. } = directory;
        let (numbers, settings) = (1..directory.next_number().await?, bridge.settings());
        if numbers.is_empty() {
            return Ok(());
        }
        // The tip is read first, so that a payment which a later block swept isn't called timed out.
        let (tip, chain) = (bridge.keelchain.tip().await?.height, bridge.roster_chain());
        let rosters = (0..).map_while(|id| chain.get(RosterId(id)));
        let rosters: BTreeSet<_> = rosters
            .filter_map(|roster| Some(RosterAnnouncement::of(roster.context().ok()?)))
            .collect();
        let mut references = None;
        for roster in rosters {
            for found in bridge.stray_payments(&source.customers, roster, numbers.clone()).await? {
                let (id, value, number) = (found.coin.outpoint, found.coin.value, found.index);
                let is_due = tip >= found.refund_height.0;
                let reason = if value < settings.deposit_min {
                    StrayReason::TooSmall
                } else if value > settings.deposit_max() {
                    StrayReason::TooLarge
                } else if is_due {
                    StrayReason::TimedOut
                } else {
                    continue;
                };
                let references = match &mut references {
                    Some(references) => references,
                    None => references.insert(HashMap::<_, _>::from_iter(directory.all().await?)),
                };
                let stray = Stray {
                    id,
                    value: value.to_sat(),
                    reference: references.get(&number).cloned(),
                    reason,
                    refund_height: found.refund_height.0,
                    refund_key: source.customers.terms(number).refund_key,
                    descriptor: source.descriptor.to_string(),
                    number,
                };
                self.all.insert(id, stray);
                self.due
                    .extend((is_due && value >= settings.deposit_min / DUST_DIVISOR).then_some(id));
            }
        }
        Ok(())
    }

    /// Up to `limit` of them, in the order of their outpoints.
    pub fn page(&self, after: Option<OutPoint>, limit: u32) -> Vec<Stray> {
        let rest = self.all.iter().skip_while(|(id, _)| Some(**id) <= after);
        rest.take(limit as usize).map(|(_, stray)| stray.clone()).collect()
    }

    /// Fails while any is due for a refund.
    pub fn check(&self) -> anyhow::Result<()> {
        let Some(first) = self.due.first().map(|id| &self.all[id]) else { return Ok(()) };
        bail!(
            "{} timed out, such as {} of {} for {:?}; /v1/stray-deposits lists them, and the refund \
             descriptor's wallet takes them back with `ferry wallet refund`",
            self.due.len(),
            first.id,
            coins(Amount::from_sat(first.value)),
            first.reference.as_deref().unwrap_or("no known customer"),
        )
    }
}
