//! What `ferry status` found. `--json` prints this as it is.

use std::time::{Duration, UNIX_EPOCH};

use bitcoin::Amount;
use node_runtime::Health;
use quay_state::bridge::{Member, Operator, OperatorStatus, Upgrades, WithdrawalStatus};
use quay_state::{SequencerIndex, State};
use serde::Serialize;
use tx_graph::OperatorId;
use web::overview::Sample;

use crate::bridge_summary::{Agreement, BridgeSummary};

/// A part that couldn't be read is missing, and `concerns` says why.
#[derive(Default, Serialize)]
pub(super) struct Report {
    pub network: String,
    /// Of the network file.
    pub fingerprint: String,
    pub quay: Option<Quay>,
    pub rules: Option<Rules>,
    pub keelchain: Option<Agreement>,
    /// Keelchain's height, where Quay can't be read to compare with it.
    pub keelchain_alone: Option<u32>,
    pub vault: Option<Sample>,
    /// The values of the vault's escape outputs, which a quorum of sequencers can spend alone.
    pub under_the_seal: Vec<Amount>,
    pub claims: Option<Claims>,
    pub operators: Vec<Seat>,
    #[serde(rename = "benched_sequencers")]
    pub unavailable_sequencers: Vec<SequencerIndex>,
    pub nodes: Vec<Node>,
    pub concerns: Vec<String>,
}

#[derive(Serialize)]
pub(super) struct Quay {
    pub height: u64,
    /// Who made the newest block.
    pub leader: SequencerIndex,
    pub block_age_ms: u128,
    /// Keelchain blocks that withdrawals have waited since an operator last paid one.
    pub unpaid_blocks: u32,
    /// The longest that a batched withdrawal with a deadline has waited for its Payout.
    pub longest_wait_blocks: u32,
}

#[derive(Serialize)]
pub(super) struct Rules {
    #[serde(flatten)]
    pub upgrades: Upgrades,
    pub members: usize,
    /// Those that have not signalled the next version.
    pub unprepared: Vec<Member>,
}

/// The worst that any node's watcher says.
#[derive(Serialize)]
pub(super) struct Claims {
    /// Mined, and neither released nor challenged.
    pub open: u64,
    pub blocks_left: u64,
}

#[derive(Serialize)]
pub(super) struct Seat {
    pub id: OperatorId,
    pub bond: Amount,
    pub is_sitting: bool,
    /// Whatever is out of the ordinary.
    pub marks: Vec<&'static str>,
}

#[derive(Serialize)]
pub(super) struct Node {
    pub url: String,
    #[serde(flatten)]
    pub answer: Heard,
}

#[derive(Serialize)]
#[serde(rename_all = "snake_case")]
pub(super) enum Heard {
    Health(Health),
    Error(String),
}

fn longest_wait_blocks(state: &State) -> u32 {
    let unpaid = state.withdrawals.iter().filter(|(id, it)| {
        matches!(it.status, WithdrawalStatus::Batched(_))
            && it.reclaim.is_none()
            && state.payout_of(**id, it.status).is_none()
            && !state.without_deadline.contains(id)
    });
    unpaid.map(|(_, it)| state.tip().since(it.requested)).max().unwrap_or(0)
}

impl Report {
    /// Turns a failure into a concern.
    pub fn note<T>(&mut self, what: &str, result: anyhow::Result<T>) -> Option<T> {
        result.map_err(|error| self.concerns.push(format!("{what}: {error:#}"))).ok()
    }

    pub fn describe(&mut self, BridgeSummary { header, state }: &BridgeSummary) {
        let made = UNIX_EPOCH.checked_add(Duration::from_millis(header.time_ms));
        let block_age_ms = made.and_then(|it| it.elapsed().ok()).unwrap_or_default().as_millis();
        let (leader, unpaid_blocks) = (header.proposer, state.delays().unpaid_blocks);
        self.quay = Some(Quay {
            height: header.height.0,
            leader,
            block_age_ms,
            unpaid_blocks,
            longest_wait_blocks: longest_wait_blocks(state),
        });
        let (members, unprepared) = (state.members().count(), state.unprepared().collect());
        self.rules = Some(Rules { upgrades: state.upgrades(), members, unprepared });
        self.operators = state.operators.iter().map(|(id, it)| Seat::new(state, *id, it)).collect();
        self.unavailable_sequencers =
            state.sequencers().filter(|it| state.is_unavailable(Member::Sequencer(*it))).collect();
    }

    pub fn add_nodes(&mut self, nodes: Vec<Node>) {
        let all = |name| nodes.iter().filter_map(move |node| node.number(name));
        let worst = all("open_claims").max().zip(all("claim_blocks_left").min());
        self.claims = worst.map(|(open, blocks_left)| Claims { open, blocks_left });
        self.nodes = nodes;
    }
}

const RETIRED: &str = "retired";

impl Seat {
    /// Whether the others have given up on it, so that its absence is no longer news.
    pub fn is_retired(&self) -> bool {
        self.marks.contains(&RETIRED)
    }

    fn new(state: &State, id: OperatorId, operator: &Operator) -> Self {
        let marks = [
            ("ejected", operator.ejected),
            ("leaving", operator.operator_status == OperatorStatus::Leaving),
            ("gone", operator.operator_status == OperatorStatus::Gone),
            ("suspected", operator.suspicion.is_some()),
            ("barred", operator.barred_until > state.tip()),
            ("unavailable", operator.is_serving() && state.is_unavailable(Member::Operator(id))),
            (RETIRED, state.is_retired(id)),
        ];
        let marks = marks.into_iter().filter_map(|(mark, holds)| holds.then_some(mark)).collect();
        Self { id, bond: operator.bond, is_sitting: operator.is_sitting(), marks }
    }
}

impl Node {
    pub fn new(health: anyhow::Result<Health>, url: String) -> Self {
        let answer = health.map_or_else(|error| Heard::Error(error.to_string()), Heard::Health);
        Self { url: tls::without_login(&url), answer }
    }

    /// One of the figures that it shows in `/health`.
    pub fn number(&self, name: &str) -> Option<u64> {
        let Heard::Health(health) = &self.answer else { return None };
        health.details.get(name)?.as_u64()
    }

    /// Its seat or id, if it is a member.
    pub fn seat(&self) -> Option<u64> {
        self.number("index").or(self.number("operator"))
    }

    /// Such as "operator 3".
    pub fn name(&self) -> String {
        let Heard::Health(health) = &self.answer else { return "?".to_owned() };
        self.seat()
            .map_or_else(|| health.role.clone(), |number| format!("{} {number}", health.role))
    }
}
