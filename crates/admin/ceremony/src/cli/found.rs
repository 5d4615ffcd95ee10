//! `ferry ceremony found`.

use std::{collections::HashSet, path::PathBuf};

use anyhow::ensure;
use bitcoin::{Amount, FeeRate, TxOut};
use params::Params;
use quay_state::bridge::{LANES, RULES_VERSION, Settings};
use wallet::{cli::WalletFile, coins};

use super::burial::bury;
use super::files;
use super::old_states::OldFiles;
use super::review::{Review, stray_lots};
use super::top_up::gifts;
use crate::member_keys::{MemberKeys, Seat};
use crate::refounding::{NodeAt, Settlement};
use crate::{FundedGenesis, GenesisSpec, Override, Predecessor, Terms};

const QUAY_FEE: Amount = Amount::from_sat(100);

#[derive(clap::Args)]
pub struct Arguments {
    /// Every founder's card. List one region's sequencers together, which puts them in different groups.
    #[arg(required = true)]
    cards: Vec<PathBuf>,
    /// The wallet that pays, from `ferry wallet new`. Its coins aren't returned.
    #[arg(long, env = "FERRY_WALLET", value_name = "FILE")]
    wallet: PathBuf,
    /// Your Keelchain node's URL.
    #[arg(long, value_name = "URL")]
    keelchain: keel_client::NodeUrls,
    /// Change one of the bridge's settings from its default for 10-minute blocks, such as `lanes=8`.
    #[arg(long, value_name = "KEY=VALUE")]
    set: Vec<Override>,
    /// How long one sequencer leads.
    #[arg(long, default_value_t = 30_000)]
    turn_ms: u64,
    /// How many lots can be made, each with its Escape, before operators must front more. Nothing repays these.
    #[arg(long, default_value_t = 48)]
    quay_seeds: u32,
    /// With the veto on, what a claimant stakes, and so what a Veto pays miners [default: a thousandth of a full lot].
    #[arg(long, value_name = "UNITS")]
    stake_units: Option<u64>,
    /// Where to write the deed. If it is there already, nothing is paid twice.
    #[arg(long, value_name = "FILE", default_value = "deed.json")]
    deed: PathBuf,
    #[command(flatten)]
    old: OldFiles,
    /// Refounding: move the lots with the old seal and this old operator. Name more for lots that it isn't in.
    #[arg(long = "rescuer", value_name = "ID", requires = "old_network")]
    rescuers: Vec<u16>,
    /// Refounding: move them by their recovery leaves, with over a quarter of the sequencers and every operator.
    #[arg(long, requires = "old_network", conflicts_with = "rescuers")]
    without_seal: bool,
    /// Refounding: what the moves pay miners, in units a vbyte. The wallet makes that up to the vault.
    #[arg(long, value_name = "UNITS", default_value_t = 50)]
    move_fee_rate: u32,
    /// Refounding: give the new vault this much more, towards a shortfall.
    #[arg(long, value_name = "UNITS", default_value_t = 0, value_parser = clap::value_parser!(u64).range(..=Amount::MAX_MONEY.to_sat()))]
    gift_units: u64,
}

pub(super) async fn run(arguments: Arguments) -> anyhow::Result<()> {
    let genesis_spec = arguments.genesis_spec()?;
    let mut endowment = genesis_spec.endowment(&genesis_spec.context()?)?;
    let keelchain = keel_client::Client::new(&arguments.keelchain);
    let predecessor = arguments.predecessor(&genesis_spec, &keelchain, &mut endowment).await?;
    let cost: Amount = endowment.iter().map(|output| output.value).sum();
    if !arguments.deed.exists() {
        let (_, keys) = WalletFile::load(&arguments.wallet)?;
        let funding = wallet::payment(&keelchain, &keys, endowment).await?;
        let deed = FundedGenesis {
            genesis_spec: genesis_spec.clone(),
            funding,
            predecessor: predecessor.clone(),
        };
        deed.try_out()?;
        if deed.predecessor.is_some() {
            Review::new(deed.clone(), &arguments.old, &arguments.keelchain)?;
        }
        // Saved before it is sent, so that a second run finds it.
        files::write_json(&arguments.deed, &deed)?;
    }
    let mut deed: FundedGenesis = files::read(&arguments.deed)?;
    let shown = arguments.deed.display();
    let chosen = |it: &Predecessor| (it.rescuers.clone(), it.fee_rate, it.gift);
    let has_same_moves =
        deed.predecessor.iter().zip(&predecessor).all(|(old, new)| chosen(old) == chosen(new));
    ensure!(
        deed.genesis_spec == genesis_spec && has_same_moves,
        "{shown} has other founders or terms. To change a refounding's fee rate or gift, run \
         `ceremony top-up`, and to change its `rescuers`, edit them there. Otherwise move it away \
         first: but if its funding was sent, those coins are lost, and a new deed pays again"
    );
    let saved = deed.funding.compute_txid();
    let burial = bury(&mut deed, &keelchain).await?;
    if deed.funding.compute_txid() != saved {
        // The rest may have been changed during the wait.
        deed = FundedGenesis { funding: deed.funding, ..files::read(&arguments.deed)? };
        files::replace_json(&arguments.deed, &deed)?;
    }
    if deed.predecessor.is_some() || arguments.old.is_given() {
        let review = Review::new(deed, &arguments.old, &arguments.keelchain)?;
        review.print(&review.settlement().await?)?;
        println!("Send {shown} to every old member, to check and sign.");
        return Ok(());
    }
    let network = deed.genesis(burial)?.network();
    println!("Paid {}. Send {shown} to every founder.\nNetwork {}", coins(cost), network.id);
    Ok(())
}

impl Arguments {
    /// The bridge to replace, if any. This adds the moves' fees and the gift to `endowment`.
    async fn predecessor(
        &self,
        genesis_spec: &GenesisSpec,
        node: &keel_client::Client,
        endowment: &mut Vec<TxOut>,
    ) -> anyhow::Result<Option<Predecessor>> {
        let Some((old, network, blocks)) = self.old.read()? else { return Ok(None) };
        ensure!(self.without_seal || !self.rescuers.is_empty(), "give --rescuer or --without-seal");
        let chain = NodeAt { node, height: node.tip().await?.height };
        // One that is mined again now may be undone again by the cut-off.
        let settled: HashSet<_> =
            old.kept().settled.iter().flat_map(|(_, it)| &it.txids).copied().collect();
        // Their ancestors show whether a deposit was double-spent.
        let lost = node.lost_transactions(old.kept().settled_block().hash, settled).await?;
        let predecessor = Predecessor {
            network,
            blocks,
            lost,
            stray_lots: stray_lots(&old, node).await?,
            top_ups: Vec::new(),
            rescuers: self.rescuers.iter().copied().map(tx_graph::OperatorId).collect(),
            fee_rate: FeeRate::from_sat_per_vb_u32(self.move_fee_rate),
            gift: Amount::from_sat(self.gift_units),
            cut_off: None,
        };
        let context = genesis_spec.context()?;
        let output = context.escape_output();
        let forecast =
            Settlement::of(&old, &predecessor, (output.script_pubkey(), None), &chain).await?;
        endowment.extend(gifts(&context, forecast.unfunded));
        Ok(Some(predecessor))
    }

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
