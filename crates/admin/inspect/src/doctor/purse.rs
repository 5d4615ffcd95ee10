//! Checking a member's seat, and an operator's bond, coins and stake outputs.

use bitcoin::{Address, Amount, XOnlyPublicKey};
use node_runtime::{Health, Secret};
use operator::StakeOutputCount;
use params::coins;
use quay_state::State;
use quay_state::bridge::{Member, Operator, OperatorStatus};
use tx_graph::output::KeyOutput;

use super::finding::{Finding, Findings};
use super::subject::{Role, Subject};

/// Where a state was read. The genesis says nothing of what has happened since.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Source {
    Quay,
    Genesis,
}

const ASK_AGAIN: &str = "Run this again once a sequencer is ready.";

pub(super) async fn check(
    subject: &Subject,
    secret: &Secret,
    (state, source): (&State, Source),
    running: Option<&Health>,
    findings: &mut Findings,
) {
    let keypair = cosigner::keypair(secret);
    let member = cosigner::Identity::find(subject.network.id, state, keypair).map(|it| it.member);
    let (member, name) = match (member, subject.role) {
        (Some(it @ Member::Sequencer(index)), Role::Sequencer) => (it, index.0.to_string()),
        (Some(it @ Member::Operator(id)), Role::Operator) => (it, id.to_string()),
        _ if running.is_some_and(|health| health.waiting_for.contains(super::SEATED)) => {
            let remedy = "docs/operating/membership.md says how to get one.";
            return findings.add("seat", Finding::warning("this key has no seat yet", remedy));
        }
        (_, role) if source == Source::Genesis => {
            let found =
                format!("this is no founding {}'s key, and Quay can't be read", role.name());
            let remedy = format!("Check that it is the right key. {ASK_AGAIN}");
            return findings.add("seat", Finding::failure(found, remedy));
        }
        (_, role) => {
            let remedy =
                "Check that it is the right key. docs/operating/membership.md says how to join.";
            let found = format!("this is no {}'s key", role.name());
            return findings.add("seat", Finding::failure(found, remedy));
        }
    };
    let name = format!("{} {name}", subject.role.name());
    let operator = match member {
        Member::Operator(id) => state.operators.get(&id),
        Member::Sequencer(_) => None,
    };
    findings.add("seat", seat(&name, operator, state.is_unavailable(member), state));
    let Some(operator) = operator.filter(|operator| operator.is_sitting()) else { return };
    findings.add("bond", bond(operator, state, source));
    // If Keelchain doesn't answer, its own check has said so.
    if let Some(url) = &subject.keelchain_url
        && let Ok(finding) = float(url, keypair.x_only_public_key().0, state).await
    {
        findings.add("coins", finding);
    }
    let counts = running.and_then(|health| health.details.get("seeds").cloned());
    if let Some(counts) = counts.and_then(|it| serde_json::from_value::<Vec<_>>(it).ok()) {
        findings.add("seeds", stake_outputs(&counts));
    }
}

fn seat(name: &str, operator: Option<&Operator>, is_unavailable: bool, state: &State) -> Finding {
    let see = |section| format!("See {section} in docs/operating/runbook.md.");
    match operator {
        Some(it) if it.ejected => {
            Finding::failure(format!("{name} was ejected"), see("OperatorUnseated"))
        }
        Some(it) if it.suspicion.is_some() => {
            Finding::failure(format!("{name} has made a false claim"), see("OperatorUnseated"))
        }
        Some(it) if it.operator_status == OperatorStatus::Gone => Finding::warning(
            format!("{name} is gone"),
            "Take its coins with `ferryd operator withdraw` and `drain`, and stop it.",
        ),
        Some(it) if !it.is_sitting() => Finding::warning(
            format!("{name} has given up its seat"),
            "Keep it running until `ferryd operator seats` shows it gone.",
        ),
        Some(it) if it.barred_until > state.tip() => Finding::warning(
            format!("{name} is barred until block {}", it.barred_until),
            see("OperatorBarred"),
        ),
        _ if is_unavailable => {
            Finding::warning(format!("{name} is listed as unavailable"), see("OperatorBenched"))
        }
        _ => Finding::fine(format!("this key is {name}")),
    }
}

fn bond(operator: &Operator, state: &State, source: Source) -> Finding {
    let wanted = state.settings().bond;
    if source == Source::Genesis {
        let found = format!("Quay can't be read. At the genesis it was {}", coins(operator.bond));
        let is_full = operator.bond >= wanted;
        return if is_full { Finding::fine(found) } else { Finding::failure(found, ASK_AGAIN) };
    }
    if operator.bond >= wanted {
        return Finding::fine(format!("it is full, at {}", coins(operator.bond)));
    }
    let (short, account) = (coins(wanted - operator.bond), state.address_of(operator.account));
    Finding::failure(
        format!("it is short by {short}, so this operator may front nothing"),
        format!("Send {short} to {account} on Quay, and run `ferryd operator bond`."),
    )
}

async fn float(
    url: &keel_client::NodeUrls,
    key: XOnlyPublicKey,
    state: &State,
) -> anyhow::Result<Finding> {
    let wallet = KeyOutput::wallet(key);
    let address = Address::from_script(wallet.script_pubkey(), keel_client::NETWORK)?;
    let keelchain = keel_client::Client::new(url).with_timeout(crate::PATIENCE);
    let unspents = keelchain.scan(&[wallet.script_pubkey().into()]).await?.unspents;
    let held: Amount = unspents.iter().map(|unspent| unspent.output.value).sum();
    let (found, batch_max) = (format!("it has {}", coins(held)), state.settings().batch_max);
    let remedy = format!("Pay {address} on Keelchain. docs/operating/sizing.md says how much.");
    Ok(match held {
        Amount::ZERO => Finding::failure(found, remedy),
        _ if held < batch_max => Finding::warning(
            format!("{found}, and one batch may take {}", coins(batch_max)),
            remedy,
        ),
        _ => Finding::fine(found),
    })
}

fn stake_outputs(counts: &[StakeOutputCount]) -> Finding {
    const REMEDY: &str = "It buys them from its coins, and they count 7 blocks later. \
                          If they stay short, see OperatorSeedsShort in \
                          docs/operating/runbook.md.";
    let shown = counts.iter().map(|it| format!("{} of {}", it.left, it.wanted));
    let found = format!("by size, it has {} asked for", Vec::from_iter(shown).join(", "));
    if counts.iter().any(|it| it.left < it.wanted / 2) {
        Finding::failure(found, REMEDY)
    } else if counts.iter().any(|it| it.left < it.wanted) {
        Finding::warning(found, REMEDY)
    } else {
        Finding::fine(found)
    }
}

/// What a newcomer's `/health` waits for.
pub(super) const SEATED: &str = "seated";

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_quay_can_show_that_a_bond_is_to_be_paid() {
        let world = testkit::world::World::new();
        let mut operator = world.seat(0).clone();
        operator.bond = Amount::ZERO;
        let says_to_pay = |source| {
            let told = serde_json::to_string(&bond(&operator, &world.state, source)).unwrap();
            told.contains("is short") || told.contains("ferryd operator bond")
        };
        assert!(says_to_pay(Source::Quay));
        assert!(!says_to_pay(Source::Genesis), "it tells a bonded operator to pay");
    }
}
