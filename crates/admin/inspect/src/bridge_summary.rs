//! The few rows of Quay that say how the bridge stands, each with a proof.

use std::collections::BTreeSet;

use anyhow::Context;
use quay_client::{Client, Options};
use quay_state::bridge::{Keelchain, LANES, LaneId, RULES_VERSION};
use quay_state::{Blob, Header, Network, State, keys};
use tx_graph::{OperatorId, RosterId};

/// Few enough for one answer, even if all are rosters.
const ROWS_A_READ: usize = 128;

/// Quay's newest header, and a state with only its rules, settings, rosters, members, delays and
/// view of Keelchain.
pub(crate) struct BridgeSummary {
    pub header: Header,
    pub state: State,
}

pub(crate) fn client(network: &Network, urls: &[String]) -> anyhow::Result<Client> {
    let options = Options { timeout: crate::PATIENCE, ..Options::default() };
    Ok(Client::with_options(network.clone(), urls, options)?)
}

/// `urls` starts with the founding sequencers'. This puts each one's successor in its place.
pub(crate) fn with_successors(quay: &Client, urls: &[String]) -> Vec<String> {
    let mut urls = urls.to_vec();
    for successor in quay.succession().successors() {
        if let Some(url) = urls.get_mut(usize::from(successor.seat.0)) {
            url.clone_from(&successor.url);
        }
    }
    urls
}

impl BridgeSummary {
    pub async fn take(quay: &Client) -> anyhow::Result<Self> {
        quay.refresh().await?;
        let mut bridge_summary = Self { header: quay.head().await?.value, state: State::default() };
        // Rows that follow may not decode under newer rules.
        let upgrades = quay.read(&keys::upgrades(&())).await?.value;
        upgrades.unwrap_or_default().check_known(RULES_VERSION)?;
        let roster = quay.read(&keys::roster_id(&())).await?.value;
        let roster = roster.context("this Quay has no bridge")?;
        let singles = [
            keys::rules(&()).bytes().clone(),
            keys::settings(&()).bytes().clone(),
            keys::keelchain(&()).bytes().clone(),
            keys::upgrades(&()).bytes().clone(),
            keys::delays(&()).bytes().clone(),
        ];
        let rosters = (0..=roster.0).map(|id| keys::rosters(&RosterId(id)).bytes().clone());
        bridge_summary.copy(quay, &Vec::from_iter(rosters.chain(singles))).await?;
        let operators =
            (0..bridge_summary.state.latest_roster_version().next_operator().0).map(OperatorId);
        let lists =
            bridge_summary.state.sequencers().map(|seat| keys::lists(&seat).bytes().clone());
        let rows = (operators.flat_map(|id| {
            [keys::operators(&id).bytes().clone(), keys::retired_seats(&id).bytes().clone()]
        }))
        .chain(lists);
        bridge_summary.copy(quay, &Vec::from_iter(rows)).await?;
        let accounts =
            bridge_summary.state.members().filter_map(|it| bridge_summary.state.account_of(it));
        let signals = Vec::from_iter(accounts.map(|it| keys::signals(&it).bytes().clone()));
        bridge_summary.copy(quay, &signals).await?;
        Ok(bridge_summary)
    }

    /// Adds each lane's newest batch, and if that is unpaid, its first and last withdrawals.
    pub async fn add_unpaid(&mut self, quay: &Client) -> anyhow::Result<()> {
        let lanes = (0..LANES as u64).map(|id| keys::lanes(&LaneId(id)).bytes().clone());
        self.copy(quay, &Vec::from_iter(lanes)).await?;
        let newest = self.state.lanes.iter().filter_map(|(_, lane)| lane.batches.last());
        let rows = newest.flat_map(|id| {
            [keys::batches(id).bytes().clone(), keys::mined_parts(id).bytes().clone()]
        });
        self.copy(quay, &Vec::from_iter(rows)).await?;
        let unpaid = self.state.batches.iter().filter(|(_, batch)| batch.mined.is_none());
        let ends = unpaid.flat_map(|(_, it)| [it.withdrawals.first(), it.withdrawals.last()]);
        let rows = ends.flatten().flat_map(|id| {
            [keys::withdrawals(id).bytes().clone(), keys::without_deadline(id).bytes().clone()]
        });
        self.copy(quay, &Vec::from_iter(BTreeSet::from_iter(rows))).await
    }

    /// Fails unless the network file has the founders and the settings that Quay proves.
    pub fn check_file(&self, public: &network_file::Public) -> anyhow::Result<()> {
        public.check(self.state.settings(), self.state.founding_context().roster())
    }

    /// `urls` has the founding sequencers', then the founding operators', then any others. This
    /// gives the operators that serve now in the founders' place, each where it last said it is.
    pub fn with_present_operators(&self, urls: &[String]) -> Vec<String> {
        let founder_count = self.state.founding_context().roster().operators.len();
        let (sequencers, rest) = urls.split_at(self.state.sequencers().count().min(urls.len()));
        // A list too short to hold every founder doesn't say whose each URL is.
        let (founders, others) = rest.split_at_checked(founder_count).unwrap_or((&[], rest));
        let serving = self.state.operators.iter().filter(|(_, it)| it.is_serving());
        let operators =
            serving.filter_map(|(id, it)| it.url.as_ref().or(founders.get(usize::from(id.0))));
        sequencers.iter().chain(operators).chain(others).cloned().collect()
    }

    async fn copy(&mut self, quay: &Client, keys: &[Blob]) -> anyhow::Result<()> {
        for keys in keys.chunks(ROWS_A_READ) {
            for (key, row) in keys.iter().zip(quay.read_encoded(keys.to_vec()).await?.value) {
                row.map(|row| self.state.restore_entry(key, &row)).transpose()?;
            }
        }
        Ok(())
    }
}

/// How a Keelchain node stands to what Quay knows.
#[derive(Debug, Clone, Copy, serde::Serialize)]
pub(crate) struct Agreement {
    pub height: u32,
    /// How far Quay is behind the node. It is negative if the node is the one behind.
    pub quay_lag_blocks: i64,
    /// Whether it has another block where Quay has its newest buried one.
    pub is_another_chain: bool,
}

impl Agreement {
    pub const LAG_BLOCKS_MAX: i64 = node_runtime::KEELCHAIN_LAG_BLOCKS_MAX as i64;

    pub async fn find(
        url: impl Into<keel_client::NodeUrls>,
        known: &Keelchain,
    ) -> anyhow::Result<Self> {
        let node = keel_client::Client::new(url).with_timeout(crate::PATIENCE);
        let (tip, buried) = tokio::try_join!(node.tip(), node.block_at(known.buried.height.0))?;
        Ok(Self {
            height: tip.height,
            quay_lag_blocks: i64::from(tip.height) - i64::from(known.tip.height.0),
            is_another_chain: buried.is_some_and(|block| block.hash != known.buried.hash),
        })
    }
}
