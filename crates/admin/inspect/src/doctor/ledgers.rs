//! Checking the node's peers, their clocks, and the two ledgers.

use futures::future::join_all;
use node_runtime::{Health, KEELCHAIN_LAG_BLOCKS_MAX};
use params::formats::OtherVersion;
use quay_state::{Network, State};
use serde::Deserialize;

use super::finding::Finding;
use super::subject::{Role, Subject};
use crate::bridge_summary::{Agreement, BridgeSummary};
use crate::caller::Caller;

/// Sequencers refuse a block whose time is further ahead of their own than this.
const CLOCK_GAP_MS_MAX: i64 = 2_000;

#[derive(Deserialize)]
struct Described {
    network: Network,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum LedgerStanding {
    Agrees,
    Differs,
    /// It is up, but won't say which network it is of until it has caught up.
    Unready,
    Silent,
}

struct Peer {
    url: String,
    standing: LedgerStanding,
    is_subject: bool,
    /// The seat that it claims, if it is a sequencer.
    seat: Option<u64>,
    keelchain_height: Option<u64>,
    clock_ahead_ms: Option<i64>,
    other_wire: Option<OtherVersion>,
}

pub(super) struct Peers(Vec<Peer>);

impl Peers {
    pub async fn call(
        subject: &Subject,
        running: Option<&Health>,
        urls: &[String],
        caller: &Caller,
    ) -> Self {
        let index = |health: &Health| health.details.get("index").cloned();
        let own_index = running.and_then(index);
        let call = async |url: &String| {
            let (health, described) =
                tokio::join!(caller.health(url), caller.get::<Described>(url, "/v1/network"));
            let standing = match (&health, described) {
                (_, Ok(it)) if it.body.network.id == subject.network.id => LedgerStanding::Agrees,
                (_, Ok(_)) => LedgerStanding::Differs,
                (Ok(_), Err(_)) => LedgerStanding::Unready,
                (Err(_), Err(_)) => LedgerStanding::Silent,
            };
            let is_subject =
                own_index.is_some() && health.as_ref().is_ok_and(|it| index(&it.body) == own_index);
            let other_wire = health.as_ref().ok().and_then(|it| it.body.check_wire().err());
            let seat = health.as_ref().ok().and_then(|it| index(&it.body)?.as_u64());
            let shown = health.as_ref().ok().and_then(|it| it.body.details.get("keelchain_height"));
            let keelchain_height = shown.and_then(serde_json::Value::as_u64);
            let clock_ahead_ms = health.ok().and_then(|answer| answer.clock_ahead_ms);
            Peer {
                url: tls::without_login(url),
                standing,
                is_subject,
                seat,
                keelchain_height,
                clock_ahead_ms,
                other_wire,
            }
        };
        Self(join_all(urls.iter().map(call)).await)
    }

    pub fn has_any_ready(&self) -> bool {
        !self.urls(&[LedgerStanding::Agrees]).is_empty()
    }

    pub fn judge(&self, subject: &Subject, is_running: bool) -> Finding {
        const REACH: &str = "Check their URLs and your firewall, and ask whoever runs them.";
        let (all, agreeing) = (self.0.len(), self.urls(&[LedgerStanding::Agrees]).len());
        let strangers = self.urls(&[LedgerStanding::Differs]);
        let absent = self.urls(&[LedgerStanding::Unready, LedgerStanding::Silent]).join(", ");
        let is_member = matches!(subject.role, Role::Sequencer | Role::Operator);
        if !strangers.is_empty() {
            let found = format!("these are of another network: {}", strangers.join(", "));
            let remedy = "Compare your network file's fingerprint with theirs. One of you has the \
                          wrong genesis, or you have the wrong URL.";
            // One peer that lies shouldn't keep a node from starting.
            if strangers.len() >= agreeing {
                Finding::failure(found, remedy)
            } else {
                Finding::warning(found, remedy)
            }
        } else if agreeing == 0 && is_member && !is_running {
            let remedy =
                format!("That is right for a bridge that has yet to start. If not: {REACH}");
            Finding::warning(format!("none of {all} is ready, so this goes by the genesis"), remedy)
        } else if agreeing == 0 {
            Finding::failure(format!("none of {all} is ready"), REACH)
        } else if agreeing < all {
            Finding::warning(format!("{agreeing} of {all} agree; not ready: {absent}"), REACH)
        } else {
            Finding::fine(format!("all {all} are ready, with the same genesis"))
        }
    }

    /// Members call each sequencer by its place in their list. One stray is only a warning, since a
    /// peer may lie.
    pub fn judge_order(&self, subject: &Subject) -> Option<Finding> {
        const REMEDY: &str = "List every sequencer once, in the order of the genesis, and restart.";
        let (listed, seats) = (self.0.len(), subject.network.sequencers.len());
        match subject.role {
            Role::Operator if listed != seats => {
                let found = format!("it lists {listed} sequencers, and there are {seats}");
                return Some(Finding::failure(found, REMEDY));
            }
            Role::Operator | Role::Sequencer => {}
            Role::Relay | Role::Watcher | Role::Lender => return None,
        }
        let strays = Vec::from_iter((0..).zip(&self.0).filter_map(|(place, peer)| {
            let seat = peer.seat.filter(|seat| *seat != place)?;
            Some(format!("{} is listed as sequencer {place}, and says that it is {seat}", peer.url))
        }));
        match strays.as_slice() {
            [] => None,
            [stray] => Some(Finding::warning(stray, REMEDY)),
            _ => Some(Finding::failure(strays.join("; "), REMEDY)),
        }
    }

    /// Only a warning, since a peer may lie. If too few are left, [`Peers::judge`] fails.
    pub fn judge_wire(&self) -> Option<Finding> {
        let mut others = self.0.iter().filter_map(|peer| Some((&peer.url, peer.other_wire?)));
        let (url, other) = others.next()?;
        let found = format!("at {url} and {} more, {other}", others.count());
        Some(Finding::warning(found, "Follow docs/operating/upgrading.md."))
    }

    /// Goes by the median, so that a few peers' bad clocks don't count against this one.
    pub fn judge_clock(&self, subject: &Subject) -> Finding {
        const SYNCHRONISE: &str = "Keep it synchronised: `timedatectl set-ntp true`.";
        // A sequencer's list of peers has itself in it.
        let others = self.0.iter().filter(|peer| !peer.is_subject);
        let mut gaps = Vec::from_iter(others.filter_map(|peer| peer.clock_ahead_ms));
        gaps.sort_unstable();
        let Some(&ahead_ms) = gaps.get(gaps.len() / 2) else {
            return Finding::warning("no peer is up to compare it with", SYNCHRONISE);
        };
        let side = if ahead_ms > 0 { "ahead of" } else { "behind" };
        let found = format!("it is {} s {side} the peers'", ahead_ms.abs() / 1_000);
        match subject.role {
            _ if ahead_ms.abs() <= CLOCK_GAP_MS_MAX => Finding::fine("it agrees with the peers'"),
            Role::Sequencer => Finding::failure(found, SYNCHRONISE),
            _ => Finding::warning(found, SYNCHRONISE),
        }
    }

    /// A height of Keelchain that more sequencers have reached than can cheat, or 0.
    pub fn keelchain_height(&self, subject: &Subject) -> u32 {
        let seats = subject.network.sequencers.len();
        let sequencers = self.0.iter().take(seats).filter(|peer| peer.seat.is_some());
        let mut heights = Vec::from_iter(sequencers.filter_map(|peer| peer.keelchain_height));
        heights.sort_unstable();
        let height = heights.into_iter().nth_back(seats - params::quorum(seats));
        height.and_then(|it| it.try_into().ok()).unwrap_or(0)
    }

    fn urls(&self, standings: &[LedgerStanding]) -> Vec<&str> {
        let peers = self.0.iter().filter(|peer| standings.contains(&peer.standing));
        peers.map(|peer| peer.url.as_str()).collect()
    }
}

pub(super) fn quay(bridge_summary: &anyhow::Result<BridgeSummary>) -> Finding {
    match bridge_summary {
        Ok(it) => Finding::fine(format!("the peers prove block {}", it.header.height)),
        Err(error) => Finding::failure(
            format!("{error:#}"),
            "Check that no proxy between you breaks HTTP/2, and that you run the peers' version.",
        ),
    }
}

pub(super) fn network_file(public: &network_file::Public, quay: Option<&BridgeSummary>) -> Finding {
    let fingerprint = format!("its fingerprint is {}", public.fingerprint());
    match quay.map(|it| it.check_file(public)) {
        Some(Err(error)) => Finding::failure(
            format!("{error}; {fingerprint}"),
            "Get the file again, and compare its fingerprint with several members'.",
        ),
        _ => Finding::fine(fingerprint),
    }
}

pub(super) fn rules(state: &State, known: u32) -> Finding {
    const REMEDY: &str = "Follow docs/operating/upgrading.md.";
    let upgrades = state.upgrades();
    match (upgrades.check_known(known), upgrades.check_prepared(known)) {
        (Err(unknown), _) => Finding::failure(unknown.to_string(), REMEDY),
        (_, Err(due)) => Finding::warning(due.to_string(), REMEDY),
        _ => Finding::fine(format!("version {} is in force, of {known} known", upgrades.version)),
    }
}

/// Says nothing of a node that doesn't answer, since [`keelchain`] does.
pub(super) async fn indexes(url: &keel_client::NodeUrls) -> Option<Finding> {
    const REMEDY: &str = "Start it with -txindex and -txospenderindex, and let it build them.";
    match keel_client::Client::new(url).with_timeout(crate::PATIENCE).missing_indexes().await {
        Ok(missing) if missing.is_empty() => {
            Some(Finding::fine("its Keelchain node has both indexes"))
        }
        Ok(missing) => {
            let found = format!("its Keelchain node has no finished {}", missing.join(" or "));
            Some(Finding::failure(found, REMEDY))
        }
        Err(keel_client::Error::Unreachable(_) | keel_client::Error::Login(_)) => None,
        Err(error) => Some(Finding::warning(format!("can't ask for its indexes: {error}"), REMEDY)),
    }
}

pub(super) async fn keelchain(
    url: &keel_client::NodeUrls,
    state: Option<&State>,
    height_elsewhere: u32,
) -> Finding {
    const SYNC: &str =
        "Let it sync. If it gets no further, it has no peers or is on another chain.";
    let silent = |error: anyhow::Error| {
        let remedy = "Start your Keelchain node, or correct its URL.";
        Finding::failure(format!("can't use {}: {error:#}", url.without_logins()), remedy)
    };
    let Some(state) = state else {
        let node = keel_client::Client::new(url).with_timeout(crate::PATIENCE);
        return match node.tip().await {
            Ok(tip) => Finding::warning(
                format!("it is at block {}, but of which chain is unknown", tip.height),
                "Run this again when Quay can be read.",
            ),
            Err(error) => silent(error.into()),
        };
    };
    match Agreement::find(url, state.keelchain()).await {
        Err(error) => silent(error),
        Ok(it) if it.is_another_chain => Finding::failure(
            format!(
                "its block {} is not the one that Quay buried",
                state.keelchain().buried.height
            ),
            "Use a node of the bridge's chain. If this is one, see deep_reorg in \
             docs/operating/runbook.md.",
        ),
        Ok(it) if it.quay_lag_blocks < -Agreement::LAG_BLOCKS_MAX => Finding::failure(
            format!("it is at block {}, which is {} behind Quay", it.height, -it.quay_lag_blocks),
            SYNC,
        ),
        Ok(it) if height_elsewhere.saturating_sub(it.height) > KEELCHAIN_LAG_BLOCKS_MAX => {
            Finding::failure(
                format!(
                    "it is at block {}, and sequencers' nodes have reached {height_elsewhere}",
                    it.height
                ),
                SYNC,
            )
        }
        Ok(it) => Finding::fine(format!("it is on the bridge's chain, at block {}", it.height)),
    }
}
