//! The configurations that are shipped in `config/`. The harness starts from them and changes only
//! what a cluster on one machine must, so that tests and benchmarks run what users run.

use anyhow::Context;
use serde::de::DeserializeOwned;

pub(crate) fn sequencer() -> anyhow::Result<sequencer::Config> {
    parse(include_str!("../../../config/sequencer.toml"))
}

pub(crate) fn operator() -> anyhow::Result<operator::Config> {
    parse(include_str!("../../../config/operator.toml"))
}

/// With the limits that the example suggests, since it has none of its own.
pub(crate) fn lender() -> anyhow::Result<lender::Config> {
    parse(&include_str!("../../../config/lender.toml").replace("#   limits_coins", "limits_coins"))
}

pub(crate) fn watcher() -> anyhow::Result<watcher::Config> {
    parse(include_str!("../../../config/watcher.toml"))
}

pub(crate) fn relay() -> anyhow::Result<relay::Config> {
    parse(include_str!("../../../config/relay.toml"))
}

fn parse<T: DeserializeOwned>(text: &str) -> anyhow::Result<T> {
    toml::from_str(text).context("a shipped configuration can't be read")
}

#[test]
fn no_example_shows_a_vote_as_a_default() {
    let examples = [
        include_str!("../../../config/sequencer.toml"),
        include_str!("../../../config/operator.toml"),
    ];
    assert!(!examples.iter().any(|it| it.contains("# vote_for_rules =")));
}
