//! Which of the findings need someone's attention.

use std::collections::BTreeMap;

use params::coins;
use quay_state::bridge::Settings;

use super::report::{Heard, Node, Report};
use crate::bridge_summary::Agreement;

/// An idle Quay makes a block every 15 seconds, and a lost turn costs a few more.
const BLOCK_AGE_MS_MAX: u128 = 30_000;
/// The two hours in which a withdrawal is to be paid.
const UNPAID_BLOCKS_MAX: u32 = 12;

pub(super) fn of(report: &Report, settings: &Settings) -> Vec<String> {
    let mut concerns = Vec::new();
    if let Some(vault) = report.vault.filter(|vault| vault.minted > vault.buried) {
        concerns.push(format!("the vault is short by {}", coins(vault.minted - vault.buried)));
    }
    if let Some(quay) = report.quay.as_ref().filter(|it| it.block_age_ms > BLOCK_AGE_MS_MAX) {
        concerns.push(format!("Quay has made no block for {} s", quay.block_age_ms / 1_000));
    }
    if let Some(quay) = report.quay.as_ref().filter(|it| it.unpaid_blocks >= UNPAID_BLOCKS_MAX) {
        let blocks = quay.unpaid_blocks;
        concerns
            .push(format!("withdrawals have waited {blocks} blocks, and none has been paid since"));
    } else if let Some(quay) = &report.quay
        && let blocks @ UNPAID_BLOCKS_MAX.. = quay.longest_wait_blocks
    {
        concerns.push(format!("a withdrawal has waited {blocks} blocks, though others are paid"));
    }
    concerns.extend(report.keelchain.and_then(|it| of_keelchain(it, settings)));
    if let Some(claims) = report.claims.as_ref().filter(|claims| claims.open > 0) {
        let (open, left) = (claims.open, claims.blocks_left);
        concerns.push(format!("unanswered claims: {open}, with {left} blocks left to challenge"));
    }
    for seat in report.operators.iter().filter(|seat| seat.is_sitting && !seat.is_retired()) {
        if seat.bond < settings.bond {
            let short = coins(settings.bond - seat.bond);
            concerns.push(format!("the bond of operator {} is short by {short}", seat.id));
        }
        if !seat.marks.is_empty() {
            concerns.push(format!("operator {} is {}", seat.id, seat.marks.join(" and ")));
        }
    }
    if let Some(rules) = &report.rules
        && let Some(next) = rules.upgrades.next
    {
        let at = next.starts_at;
        let late = |member| format!("{member} is not ready for the rules of Keelchain block {at}");
        concerns.extend(rules.unprepared.iter().map(late));
    }
    let unavailable = report.unavailable_sequencers.iter();
    concerns.extend(unavailable.map(|index| format!("sequencer {} is unavailable", index.0)));
    concerns.extend(report.nodes.iter().flat_map(of_node));
    concerns.extend(twins(&report.nodes));
    concerns
}

/// The members that two processes answer for. One process may have two addresses.
fn twins(nodes: &[Node]) -> Vec<String> {
    let mut first = BTreeMap::new();
    let twin = |node| {
        let (Node { url, answer: Heard::Health(health) }, Some(_)) = (node, Node::seat(node))
        else {
            return None;
        };
        let process = health.details.get(node_runtime::PROCESS);
        let (first_url, first) = *first.entry(node.name()).or_insert((url, process));
        (first != process)
            .then(|| format!("{} is running twice, at {first_url} and {url}", node.name()))
    };
    nodes.iter().filter_map(twin).collect()
}

fn of_keelchain(agreement: Agreement, settings: &Settings) -> Option<String> {
    let lag = agreement.quay_lag_blocks;
    if agreement.is_another_chain {
        Some("the Keelchain node lacks a block that Quay took as buried".to_owned())
    } else if lag < -Agreement::LAG_BLOCKS_MAX {
        Some(format!("the Keelchain node is {} blocks behind Quay", -lag))
    } else {
        let is_far = lag > settings.params.burial_blocks.into();
        is_far.then(|| format!("Quay is {lag} blocks behind Keelchain"))
    }
}

fn of_node(node: &Node) -> Vec<String> {
    let health = match &node.answer {
        Heard::Error(error) => return vec![format!("{} doesn't answer: {error}", node.url)],
        Heard::Health(health) => health,
    };
    let other = health.check_wire().err().map(|other| format!("can't be called: {other}"));
    let theft =
        health.details.get("quay_alarm").map(|it| format!("shows that Quay holds the alarm {it}"));
    let problems = health.problems().into_iter().chain(other).chain(theft);
    problems.map(|problem| format!("{} {problem}", node.name())).collect()
}

#[cfg(test)]
mod tests {
    use testkit::world::{World, coins};

    use super::*;
    use crate::bridge_summary::BridgeSummary;

    #[test]
    fn a_withdrawal_that_nobody_pays_is_a_concern() {
        let mut world = World::new();
        world.withdraw(coins(1));
        for (blocks, is_late) in [(6, false), (12, true)] {
            world.mine(blocks);
            let (mut report, state) = (Report::default(), world.state.clone());
            let header = world.genesis.network().genesis_block().header;
            report.describe(&BridgeSummary { header, state });
            let concerns = of(&report, world.state.settings()).join("; ");
            assert_eq!(concerns.contains("none has been paid"), is_late, "{concerns}");
        }
    }

    #[test]
    fn so_is_one_that_waits_while_others_are_paid_unless_it_has_no_deadline() {
        for has_deadline in [true, false] {
            let mut world = World::new();
            match has_deadline {
                true => world.withdraw(coins(50)),
                false => world.withdraw_without_deadline(coins(50)),
            };
            world.mine(6);
            world.earn(0, coins(1));
            let (mut report, state) = (Report::default(), world.state.clone());
            let header = world.genesis.network().genesis_block().header;
            report.describe(&BridgeSummary { header, state });
            let concerns = of(&report, world.state.settings()).join("; ");
            assert_eq!(concerns.contains("though others"), has_deadline, "{concerns}");
        }
    }

    #[test]
    fn so_is_a_member_that_runs_twice_but_not_one_with_two_addresses() {
        let node = |operator: u8, process: &str, url: &str| {
            let monitor = node_runtime::Monitor::new("operator");
            monitor.show("operator", operator);
            monitor.show(node_runtime::PROCESS, process);
            Node::new(Ok(monitor.health()), url.into())
        };
        let nodes = [node(0, "a", "x"), node(1, "b", "y"), node(1, "b", "z"), node(0, "c", "w")];
        assert_eq!(twins(&nodes), ["operator 0 is running twice, at x and w"]);
    }

    #[test]
    fn so_is_a_stolen_lot() {
        let monitor = node_runtime::Monitor::new("operator");
        monitor.show("quay_alarm", "lot 3 was taken");
        let concerns = of_node(&Node::new(Ok(monitor.health()), String::new()));
        assert!(concerns.join("; ").contains("lot 3 was taken"));
    }
}
