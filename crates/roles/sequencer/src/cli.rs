//! `ferryd sequencer`'s commands for replacing a sequencer. Each act is a request to Quay, signed
//! with the node's own key, so none needs the node to be running or reachable.

use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use anyhow::{Context, bail, ensure};
use node_runtime::Secret;
use params::PeerAddress;
use quay_client::{Client, Options};
use quay_proof::Succession;
use quay_state::{Action, Amount, Candidacy, Outcome, SequencerIndex, Successor, keys};

use crate::{Config, account_key};

/// What a sequencer's owner can do.
#[derive(clap::Subcommand)]
pub enum Command {
    /// Show who holds each seat, and which candidates they back.
    List,
    /// Write this node's candidacy for a seat, to hand to the sitting sequencers.
    Apply {
        /// The seat, as `list` shows it.
        #[arg(long)]
        seat: u8,
        /// Where the other sequencers will dial this node. By default, its `peer_listen`.
        #[arg(long, value_name = "HOST:PORT")]
        peer_address: Option<PeerAddress>,
        /// Where members will call its API. By default, its `api_listen`.
        #[arg(long)]
        url: Option<String>,
        /// Where to write the candidacy. It holds no secret.
        #[arg(long, value_name = "FILE", default_value = "candidacy.json")]
        out: PathBuf,
    },
    /// Vote to give a seat to a candidate. It takes effect once a quorum has.
    Replace {
        /// The file that the candidate's `apply` wrote.
        candidacy: PathBuf,
    },
    /// Take back this sequencer's vote for a candidate.
    Retract,
}

/// Carries out `command` for the node that `config_file` describes.
#[tasks::boxed(?Send)]
pub async fn run(config_file: &Path, command: Command) -> anyhow::Result<()> {
    let config = Config::load(config_file)?;
    let network = follower::read_genesis(&config.genesis_file)?.network();
    let secret = || Secret::unlock(&config.key_file, network.devnet);
    let own_url = format!("http://{}", config.api_listen);
    let urls = config.member_urls().chain([&own_url]);
    let options = Options { follows_seats: config.bridge.is_some(), ..Options::default() };
    let quay = Client::with_options(network.clone(), urls, options)?;
    quay.refresh().await?;
    match command {
        Command::List => list(&quay).await,
        Command::Apply { seat, peer_address, url, out } => {
            let (peer_address, url) = match (peer_address, url) {
                (Some(peer_address), Some(url)) => (peer_address, url),
                _ if [config.peer_listen, config.api_listen].iter().any(is_unspecified) => {
                    bail!("this node listens on every address, so give --peer-address and --url")
                }
                (_, None) if config.tls.is_some() => bail!("give this node's https:// --url"),
                (peer, url) => (peer.unwrap_or(config.peer_listen.into()), url.unwrap_or(own_url)),
            };
            apply(&quay, &secret()?, (seat, peer_address, url), &out)
        }
        Command::Replace { candidacy: file } => {
            let read = || anyhow::Ok(serde_json::from_str(&node_runtime::read_text(&file)?)?);
            let candidacy: Candidacy =
                read().with_context(|| format!("can't read {}", file.display()))?;
            println!("{}", describe(&candidacy));
            if holds_its_seat(&quay.succession(), &candidacy.successor)? {
                println!("It has been given the seat already.");
                return Ok(());
            }
            endorse(&quay, &secret()?, Some(candidacy)).await
        }
        Command::Retract => endorse(&quay, &secret()?, None).await,
    }
}

/// Signs a candidacy for `seat` at these addresses, and writes it to `out`.
fn apply(
    quay: &Client,
    secret: &Secret,
    (seat, peer_address, url): (u8, PeerAddress, String),
    out: &Path,
) -> anyhow::Result<()> {
    let outgoing = quay.succession().sitting().get(usize::from(seat)).copied();
    let outgoing = outgoing.with_context(|| format!("there is no seat {seat}"))?;

    let keys = (&account_key(secret), &cosigner::keypair(secret));
    let candidacy = Candidacy::sign((SequencerIndex(seat), outgoing), keys, peer_address, url);
    holds_its_seat(&quay.succession(), &candidacy.successor)?;
    std::fs::write(out, serde_json::to_vec_pretty(&candidacy)?)
        .with_context(|| format!("can't write {}", out.display()))?;
    println!("{}\nWrote {}.", describe(&candidacy), out.display());
    println!("Start this node now: it follows Quay, and votes once it has the seat.");
    Ok(())
}

/// Whether `candidate` sits already, just as it applied. Fails if its key can never be seated so.
fn holds_its_seat(succession: &Succession, candidate: &Successor) -> anyhow::Result<bool> {
    let holds = succession.sitting().contains(&candidate.key)
        && succession.successors().any(|it| it == candidate);
    ensure!(
        holds || !succession.has_seated(&candidate.key),
        "this key has had a seat, and no key is seated twice: apply with a new one, even to change only the addresses"
    );
    Ok(holds)
}

fn is_unspecified(address: &SocketAddr) -> bool {
    address.ip().is_unspecified()
}

fn describe(candidacy: &Candidacy) -> String {
    let Candidacy { outgoing, successor: new, seal_key, .. } = candidacy;
    format!(
        "Candidacy {}\n  seat           {}\n  replaces       {outgoing}\n  Quay key       {}\n  \
         Keelchain key  {seal_key}\n  addresses      {}, {}",
        candidacy.digest(),
        new.seat,
        new.key,
        new.peer_address,
        new.url
    )
}

async fn endorse(quay: &Client, secret: &Secret, whom: Option<Candidacy>) -> anyhow::Result<()> {
    let key = whom.as_ref().map(|candidacy| candidacy.successor.key);
    let action = Action::Endorse(whom.map(Box::new));
    let outcome = quay.submit(quay.signer(account_key(secret)).sign(Amount::ZERO, action)).await?;
    let (height, quorum) = (outcome.evidence.height, quay_proof::quorum(quay.network()) as u64);
    match outcome.value {
        Outcome::Refused(refusal) => bail!("the request {refusal}"),
        Outcome::Accepted { number: None | Some(0) } => println!("This sequencer backs nobody."),
        Outcome::Accepted { number: Some(backers) } if backers < quorum => {
            println!("{backers} of the {quorum} votes that it needs are in.");
        }
        Outcome::Accepted { .. } => {
            let is_seated = key.is_some_and(|key| quay.succession().has_seated(&key));
            ensure!(is_seated, "the roster changed in the same block: run this again");
            println!("It has the seat, after Quay block {height}.");
        }
    }
    Ok(())
}

async fn list(quay: &Client) -> anyhow::Result<()> {
    let seats = (0..=u8::MAX).take(quay.network().sequencers.len()).map(SequencerIndex);
    let rows: Vec<_> = seats.clone().map(|seat| keys::endorsements(&seat)).collect();
    let endorsements = quay.read_many(&rows).await?;
    let succession = quay.succession();
    println!("Epoch {}, at Quay block {}", succession.epoch(), endorsements.evidence.height);
    for ((seat, key), backed) in seats.zip(succession.sitting()).zip(endorsements.value) {
        let handover = succession.since(0).iter().find_map(|handover| {
            let successor = handover.header.successor.as_ref().filter(|it| it.key == *key)?;
            Some(format!("since block {}, at {}", handover.header.height.next(), successor.url))
        });
        println!("{:>3}  {key}  {}", seat.0, handover.as_deref().unwrap_or("a founder"));
        if let Some(candidacy) = backed {
            println!("     backs {} for seat {}", candidacy.digest(), candidacy.successor.seat);
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_sitting_key_that_only_changes_its_addresses_is_refused() {
        let network = testkit::world::World::new().genesis.network();
        let (seat, key) = (SequencerIndex(0), network.sequencers[0]);
        let peer_address = "127.0.0.1:1".into();
        let moved = Successor { seat, key, peer_address, url: "http://127.0.0.1:2".into() };
        let succession = Succession::new(network);
        assert!(holds_its_seat(&succession, &moved).unwrap_err().to_string().contains("a new one"));
        let newcomer = Successor { key: quay_state::AccountId([7; 32]), ..moved };
        assert!(!holds_its_seat(&succession, &newcomer).unwrap());
    }
}
