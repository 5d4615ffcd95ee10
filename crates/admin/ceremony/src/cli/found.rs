//! `ferry ceremony found`.

use std::path::PathBuf;

use anyhow::ensure;
use bitcoin::Amount;
use params::Params;
use quay_state::bridge::{LANES, RULES_VERSION, Settings};
use wallet::{cli::WalletFile, coins};

use super::burial::bury;
use super::files;
use crate::member_keys::{MemberKeys, Seat};
use crate::{FundedGenesis, GenesisSpec, Override, Terms};

const QUAY_FEE: Amount = Amount::from_sat(100);

#[derive(clap::Args)]
pub struct Arguments {
    /// Every founder's card.
    #[arg(required = true)]
    cards: Vec<PathBuf>,
    /// The wallet that pays, from `ferry wallet new`. Its coins aren't returned.
    #[arg(long, env = "FERRY_WALLET", value_name = "FILE")]
    wallet: PathBuf,
    /// Your Keelchain node's URL.
    #[arg(long, value_name = "URL")]
    keelchain: String,
    /// Change one of the bridge's settings from its default for 10-minute blocks, such as `lanes=8`.
    #[arg(long, value_name = "KEY=VALUE")]
    set: Vec<Override>,
    /// How long one sequencer leads.
    #[arg(long, default_value_t = 30_000)]
    turn_ms: u64,
    /// How many lots can be made, each with its Escape, before anyone must donate more.
    #[arg(long, default_value_t = 1_024)]
    quay_seeds: u32,
    /// With the veto on, what a claimant stakes, and so what a Veto pays miners [default: a thousandth of a full lot].
    #[arg(long, value_name = "UNITS")]
    stake_units: Option<u64>,
    /// Where to write the deed. If it is there already, nothing is paid twice.
    #[arg(long, value_name = "FILE", default_value = "deed.json")]
    deed: PathBuf,
}

pub(super) async fn run(arguments: Arguments) -> anyhow::Result<()> {
    let genesis_spec = arguments.genesis_spec()?;
    let endowment = genesis_spec.endowment(&genesis_spec.context()?)?;
    let cost: Amount = endowment.iter().map(|output| output.value).sum();
    let keelchain = keel_client::Client::new(&arguments.keelchain);
    if !arguments.deed.exists() {
        let (_, keys) = WalletFile::load(&arguments.wallet)?;
        let funding = wallet::payment(&keelchain, &keys, endowment).await?;
        let deed = FundedGenesis { genesis_spec: genesis_spec.clone(), funding };
        deed.try_out()?;
        // Saved before it is sent, so that a second run finds it.
        files::write_json(&arguments.deed, &deed)?;
    }
    let deed: FundedGenesis = files::read(&arguments.deed)?;
    let shown = arguments.deed.display();
    ensure!(
        deed.genesis_spec == genesis_spec,
        "{shown} has other founders or terms; move it away first"
    );
    let network = deed.genesis(bury(&deed, &keelchain).await?)?.network();
    println!("Paid {}. Send {shown} to every founder.\nNetwork {}", coins(cost), network.id);
    Ok(())
}

impl Arguments {
    fn genesis_spec(&self) -> anyhow::Result<GenesisSpec> {
        let (mut settings, mut lanes) = (Settings::new(Params::production()), LANES);
        let cards: Vec<MemberKeys> =
            self.cards.iter().map(|file| files::read(file)).collect::<Result<_, _>>()?;
        let sequencers = cards.iter().filter(|it| matches!(it.party.seat, Seat::Sequencer { .. }));
        let least_ms = Settings::least_signing_ms(sequencers.count(), self.turn_ms);
        settings.signing_ms = settings.signing_ms.max(least_ms);
        Override::apply(&self.set, &mut settings, &mut lanes)?;
        let (turn_ms, quay_seeds) = (self.turn_ms, self.quay_seeds);
        Ok(GenesisSpec {
            cards,
            terms: Terms {
                settings,
                lanes,
                turn_ms,
                quay_fee: QUAY_FEE,
                quay_seeds,
                stake_size: self.stake_units.map(Amount::from_sat),
                rules_version: RULES_VERSION,
            },
        })
    }
}
