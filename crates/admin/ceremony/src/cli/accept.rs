//! `ferry ceremony accept`.

use std::net::{IpAddr, Ipv4Addr};
use std::path::PathBuf;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use anyhow::{Context, ensure};
use node_runtime::Secret;
use wallet::Public;

use super::burial::bury;
use super::files;
use super::old_states::OldFiles;
use super::review::Review;
use crate::configs::{DATA_FOLDER, GENESIS_FILE, Site};
use crate::{FundedGenesis, GenesisSpec, Seat};

/// How long after its founding a bridge that has left no trace on Keelchain is taken to be new.
const NEW_FOR: Duration = Duration::from_secs(24 * 60 * 60);

#[derive(clap::Args)]
pub struct Arguments {
    /// The organiser's deed.
    deed: PathBuf,
    /// The key file that signed your card.
    #[arg(long, value_name = "FILE")]
    key: PathBuf,
    /// Your own Keelchain node's URL.
    #[arg(long, value_name = "URL")]
    keelchain: keel_client::NodeUrls,
    /// Only where veto_operators is 1: your copy of the key file that all operators share.
    #[arg(long, value_name = "FILE")]
    veto_key: Option<PathBuf>,
    /// A relay that will keep the history, for network.json. Give it once for each. Wallets ask these
    /// for old crossings and payments, and check what they say.
    #[arg(long = "indexer", value_name = "URL")]
    indexers: Vec<String>,
    /// The address that your node listens on. Its ports are those of your card.
    #[arg(long, default_value_t = Ipv4Addr::UNSPECIFIED.into())]
    bind: IpAddr,
    /// Where to write the genesis, network.json and your node's configuration.
    #[arg(long, default_value = ".")]
    dir: PathBuf,
    /// Your node has never run, so as a sequencer it may vote for block 1. It has no effect in a
    /// folder that has accepted this deed before, or once Keelchain shows that the bridge is not new.
    #[arg(long)]
    first_start: bool,
    #[command(flatten)]
    old: OldFiles,
    /// Accept a refounding that left up to this much in the old vault, counting what an old Sweep or
    /// Payout could still move.
    #[arg(long, value_name = "UNITS", requires = "old_network")]
    abandon: Option<u64>,
}

pub(super) async fn run(arguments: Arguments) -> anyhow::Result<()> {
    let Arguments {
        deed,
        key,
        keelchain,
        veto_key,
        indexers,
        bind,
        dir,
        first_start,
        old,
        abandon,
    } = arguments;
    ensure!(
        keelchain.is_unambiguous(),
        "--keelchain has a URL that is invalid, or whose password could end up in network.json: \
        begin each with its scheme, and percent-encode the signs in passwords"
    );
    ensure!(
        indexers.iter().all(|url| params::after_scheme(url).is_some() && !url.contains('@')),
        "each --indexer goes into network.json, which is public: give an http:// or https:// URL \
        with no login"
    );
    let mut deed: FundedGenesis = files::read(&deed)?;
    deed.verify()?;
    let own_key = cosigner::keypair(&Secret::unlock(&key, false)?).x_only_public_key().0;
    let party = deed.genesis_spec.parties().find(|party| party.key == own_key).cloned();
    let party = &party.with_context(|| format!("the deed has no card of {}", key.display()))?;

    let node = keel_client::Client::new(&keelchain);
    let genesis = if deed.predecessor.is_some() || old.is_given() {
        let review = Review::new(deed.clone(), &old, &keelchain)?;
        let settled = review.settlement().await?;
        let genesis = review.genesis(&settled).await?;
        review.print(&settled)?;
        let is_whole =
            settled.pending().count() + settled.stranded.len() + settled.unrefunded.len() == 0
                && settled.unsweeps.is_empty();
        match abandon {
            Some(most) => settled.check_left(bitcoin::Amount::from_sat(most))?,
            None => ensure!(
                is_whole,
                "not all had moved by the cut-off: give --abandon if you agree to that"
            ),
        }
        genesis
    } else {
        let named = deed.funding.compute_txid();
        let burial = bury(&mut deed, &node).await?;
        ensure!(
            deed.funding.compute_txid() == named,
            "Keelchain won't take the funding, since it has been replaced: the organiser runs \
             `ceremony found` again, and sends everyone the deed"
        );
        deed.genesis(burial)?
    };
    let quay_urls =
        [deed.genesis_spec.sequencer_urls(), deed.genesis_spec.operator_urls()].concat();
    let public =
        Public::new(genesis.network(), &genesis.state()?, quay_urls, keelchain.without_logins());
    let public = Public { index_urls: indexers, ..public };
    let mode = if keelchain.has_login() { files::PRIVATE } else { files::PUBLIC };
    let site = Site {
        key_file: std::path::absolute(key)?,
        veto_key_file: veto_key.map(std::path::absolute).transpose()?,
        keelchain_url: keelchain,
        bind,
    };
    let (role, config) = deed.genesis_spec.config(party, site)?;
    let config_file = dir.join(format!("{role}.toml"));
    let genesis_file = genesis.to_file();
    if first_start && matches!(party.seat, Seat::Sequencer { .. }) {
        let data_dir = dir.join(DATA_FOLDER);
        ensure!(
            !data_dir.join("replica").exists(),
            "this node has run before, so leave out --first-start"
        );
        let is_repeat = std::fs::read(dir.join(GENESIS_FILE)).is_ok_and(|it| it == genesis_file);
        if is_repeat || may_have_run(&deed, &genesis, &node).await? {
            eprintln!("This bridge may have run before, so --first-start is ignored.");
        } else {
            sequencer::mark_as_original(&data_dir)?;
        }
    }
    files::write(&dir.join(GENESIS_FILE), &genesis_file)?;
    files::write_json(&dir.join("network.json"), &public)?;
    files::write_as(&config_file, config.as_bytes(), mode)?;

    show(&deed.genesis_spec)?;
    println!(
        "Network {}\n\n\
         Hear that id from each founder above, by some way that the organiser doesn't control.\n\
         If all have the same and you agree to the terms, start your node:\n\n  \
         ferry {role} --config {}",
        public.network.id,
        config_file.display()
    );
    Ok(())
}

/// Whether Keelchain shows that the bridge has spent a baton, or was founded over a day ago.
async fn may_have_run(
    deed: &FundedGenesis,
    genesis: &quay_state::Genesis,
    keelchain: &keel_client::Client,
) -> anyhow::Result<bool> {
    let txid = deed.funding.compute_txid();
    let lanes = 0..deed.genesis_spec.terms.lanes as u32;
    let batons = Vec::from_iter(lanes.map(|lane| bitcoin::OutPoint::new(txid, lane)));
    let tip = genesis.state()?.keelchain.get(&()).context("the genesis has no bridge")?.tip;
    let founded = Duration::from_secs(keelchain.header(tip.hash).await?.time.into());
    Ok(UNIX_EPOCH + founded + NEW_FOR < SystemTime::now()
        || keelchain.coins(&batons, true).await?.iter().any(Option::is_none))
}

fn show(genesis_spec: &GenesisSpec) -> anyhow::Result<()> {
    for (index, (party, _)) in genesis_spec.sequencers().enumerate() {
        println!("sequencer {index:<3} {:<20} {}", party.name, party.url);
    }
    let context = genesis_spec.context()?;
    let groups = tx_graph::DepositKeys::groups_of(context.roster(), context.params());
    for seats in groups.into_iter().flat_map(tx_graph::SeatGroups::each) {
        println!("group of sequencers {seats:?}: deposits cost more while two of these are down");
    }
    for (id, party) in genesis_spec.operators() {
        println!("operator  {id:<3} {:<20} {}", party.name, party.url);
    }
    println!("\n{}", toml::to_string(&genesis_spec.terms)?);
    Ok(())
}
