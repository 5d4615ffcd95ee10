//! Checking a deed that refounds a bridge, and `ferry ceremony show`, which says what comes of it.

use std::path::PathBuf;

use anyhow::{Context, ensure};
use bitcoin::{Amount, FeeRate, OutPoint, ScriptBuf};
use quay_state::{AccountAddress, Digest, Genesis};
use serde_json::json;
use wallet::coins;

use super::burial::bury_cut_off;
use super::files;
use super::old_states::OldFiles;
use super::payments::spenders;
use crate::refounding::{Chain, Move, NodeAt, OldBridge, Settlement, coins_of};
use crate::{FundedGenesis, Predecessor};

/// The most that moves may pay, in percent of the normal rate. Fees beyond the organiser's gift come out
/// of the vault.
const FEE_PERCENT_MAX: u64 = 10_000;

#[derive(clap::Args)]
pub(super) struct Sources {
    /// The organiser's deed.
    pub deed: PathBuf,
    #[command(flatten)]
    old: OldFiles,
    /// Your own Keelchain node's URL.
    #[arg(long, value_name = "URL")]
    keelchain: keel_client::NodeUrls,
}

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    sources: Sources,
    /// Also show this account's balance on the new bridge.
    #[arg(long)]
    account: Option<AccountAddress>,
    /// Print one JSON object. Amounts are in units there.
    #[arg(long)]
    json: bool,
}

/// A deed, with the states that it names.
pub(super) struct Review {
    pub deed: FundedGenesis,
    pub predecessor: Predecessor,
    pub old: OldBridge,
    pub node: keel_client::Client,
    script: ScriptBuf,
}

/// The unspent lots that Keelchain has and no state lists.
pub(super) async fn stray_lots(
    old: &OldBridge,
    node: &keel_client::Client,
) -> anyhow::Result<Vec<OutPoint>> {
    let listed = old.sides.iter().flat_map(|it| it.lots.iter().map(|(_, lot)| lot.output.outpoint));
    let listed = std::collections::HashSet::<_>::from_iter(listed);
    let lots = coins_of(node, &Vec::from_iter(old.lot_scripts()?)).await?;
    Ok(lots.iter().map(|(_, it)| it.outpoint).filter(|it| !listed.contains(it)).collect())
}

impl Sources {
    pub fn review(&self) -> anyhow::Result<Review> {
        self.review_of(files::read(&self.deed)?)
    }

    pub fn review_of(&self, deed: FundedGenesis) -> anyhow::Result<Review> {
        Review::new(deed, &self.old, &self.keelchain)
    }
}

impl Review {
    pub fn new(
        deed: FundedGenesis,
        old: &OldFiles,
        keelchain: &keel_client::NodeUrls,
    ) -> anyhow::Result<Self> {
        let predecessor = deed.predecessor.clone().context("the deed replaces no bridge")?;
        let (old, network, blocks) =
            old.read()?.context("the deed replaces a bridge, so give --old-network and --state")?;
        ensure!(network == predecessor.network, "the deed replaces another bridge");
        ensure!(blocks == predecessor.blocks, "the deed names other states, or in another order");
        let context = deed.verify()?;
        ensure!(
            !context.params().veto_is_on(),
            "the new bridge can't have the veto on, since its seal alone holds the vault at first"
        );
        let mut rosters = old.kept().rosters.iter().map(|(_, it)| it.roster());
        ensure!(
            !rosters.any(|it| it
                .sequencers
                .iter()
                .any(|key| context.roster().sequencers.contains(key))),
            "every sequencer of the new bridge needs a new key"
        );
        drop(rosters);
        let most = params::scale(old.kept().params().normal_fee_rate, FEE_PERCENT_MAX);
        ensure!(
            predecessor.fee_rate <= most,
            "the deed's fee rate is over 100 times the normal one"
        );
        ensure!(
            predecessor.fee_rate >= FeeRate::BROADCAST_MIN,
            "the deed's fee rate is under 1 unit a vbyte, so no node would relay the moves: \
             set it with `ceremony top-up --move-fee-rate`"
        );
        let (script, node) =
            (context.escape_output().script_pubkey().into(), keel_client::Client::new(keelchain));
        Ok(Self { deed, predecessor, old, node, script })
    }

    /// What members compare before they sign. It covers the whole deed but its cut-off.
    pub fn fingerprint(&self) -> Digest {
        let predecessor = Predecessor { cut_off: None, ..self.predecessor.clone() };
        Digest::of(
            "ceremony/refounding",
            &(&self.deed.genesis_spec, &self.deed.funding, predecessor),
        )
    }

    /// Where things stand at the cut-off, or at the tip if there is none yet.
    pub async fn settlement(&self) -> anyhow::Result<Settlement> {
        let Some(cut_off) = self.predecessor.cut_off else {
            return self.settlement_at(self.node.tip().await?.height).await;
        };
        bury_cut_off(&self.deed, cut_off, &self.node).await?;
        self.settlement_at(cut_off.height.0).await
    }

    pub async fn settlement_at(&self, height: u32) -> anyhow::Result<Settlement> {
        let missing = self.node.missing_indexes().await?;
        ensure!(missing.is_empty(), "the Keelchain node lacks {}", missing.join(" and "));
        let funding = self.deed.funding.compute_txid();
        ensure!(
            spenders(&self.node, &self.deed.funding).await?.iter().all(|it| *it == funding),
            "another transaction has taken the funding's coins. If that raised its fee, the \
             organiser runs `ceremony found` again, and sends everyone the deed"
        );
        let (new, chain) =
            ((&*self.script, Some(&self.deed.funding)), NodeAt { node: &self.node, height });
        Settlement::of(&self.old, &self.predecessor, new, &chain).await
    }

    /// Its `predecessor`, with the stray lots that have been mined since that was written.
    pub async fn with_new_strays(&self) -> anyhow::Result<Predecessor> {
        let mut found = stray_lots(&self.old, &self.node).await?;
        found.retain(|it| !self.predecessor.stray_lots.contains(it));
        let stray_lots = [&self.predecessor.stray_lots[..], &found].concat();
        Ok(Predecessor { stray_lots, ..self.predecessor.clone() })
    }

    /// What those would add to the coins that have yet to move at `height`, where `settled` is from.
    pub async fn value_of_new_strays(
        &self,
        settled: &Settlement,
        height: u32,
    ) -> anyhow::Result<Amount> {
        let (new, chain) =
            ((&*self.script, Some(&self.deed.funding)), NodeAt { node: &self.node, height });
        let whole = Settlement::of(&self.old, &self.with_new_strays().await?, new, &chain).await?;
        Ok(whole.left(|_| true).checked_sub(settled.left(|_| true)).unwrap_or_default())
    }

    /// The Refunds of operators' unswept fees for migrations.
    pub async fn fee_refunds(&self) -> anyhow::Result<Vec<Move>> {
        let scan = async |scripts: &[ScriptBuf]| coins_of(&self.node, scripts).await;
        Move::refunding_fees(&self.old, &self.predecessor, scan).await
    }

    /// The new Quay's genesis. `settled` is the settlement at the cut-off.
    pub async fn genesis(&self, settled: &Settlement) -> anyhow::Result<Genesis> {
        let cut_off = self.predecessor.cut_off;
        let cut_off =
            cut_off.context("the deed has no cut-off: use the one that `ceremony move` writes")?;
        let chain = NodeAt { node: &self.node, height: cut_off.height.0 };
        let funding = chain.mined(self.deed.funding.compute_txid()).await?;
        ensure!(funding.is_some(), "the funding was not mined by the cut-off");
        let burial = bury_cut_off(&self.deed, cut_off, &self.node).await?;
        let genesis = self.deed.genesis_with(burial, |builder, rules| {
            // Accounts are written differently on a devnet.
            rules.devnet = self.old.kept().rules().devnet;
            settled
                .shares
                .opening_balances
                .iter()
                .for_each(|(id, amount)| builder.fund(*id, *amount));
            settled.moved.iter().for_each(|coin| builder.add_escape_output(*coin));
            builder.inherit(&self.old.sides);
            builder.burn(settled.shares.surplus);
        })?;
        genesis.state()?.check_invariants()?;
        Ok(genesis)
    }

    /// Prints who gets the vault on what terms, where its coins are, and who bears a shortfall.
    pub fn print(&self, settled: &Settlement) -> anyhow::Result<()> {
        let founders = &self.deed.genesis_spec;
        println!("{}", toml::to_string(&founders.terms)?);
        for (seat, (party, _)) in founders.sequencers().enumerate() {
            println!("New sequencer {seat:<3} {:<20} {}", party.name, party.key);
        }
        for (id, party) in founders.operators() {
            println!("New operator  {:<3} {:<20} {}", id.0, party.name, party.key);
        }
        let seats = founders.sequencers().count();
        println!(
            "Any {} of those {seats} sequencers can spend all that moves.",
            params::quorum(seats)
        );
        println!(
            "The moves pay {} units a vbyte.",
            self.predecessor.fee_rate.to_sat_per_vb_floor()
        );
        let line = |label: &str, values: Vec<Amount>| {
            println!(
                "{label:<24} {} in {} outputs",
                coins(values.iter().copied().sum()),
                values.len()
            );
        };
        line("With the new bridge", settled.moved.iter().map(|it| it.value).collect());
        let unmoved =
            if self.predecessor.cut_off.is_some() { "Left behind" } else { "Yet to move" };
        line(unmoved, settled.moves.iter().map(|it| it.coin.value).collect());
        line("Funding open offers", settled.cancellations.iter().map(|it| it.coin.value).collect());
        settled.unrefunded.iter().for_each(|it| println!("An old Sweep could still spend {it}"));
        if settled.deposits_at_risk > Amount::ZERO {
            println!("{:<24} {}", "Deposits at risk", coins(settled.deposits_at_risk));
        }
        for (coin, reason) in &settled.stranded {
            println!("Can't move {} at {}: {reason}", coins(coin.value), coin.outpoint);
        }
        for (txid, credit) in &settled.unattributed {
            println!(
                "No state has the withdrawals that {txid} paid, so its operator's {} are unbacked. \
                 Look for a later state, first in that operator's folder.",
                coins(*credit)
            );
        }
        let (owed, short) = (settled.shares.owed, settled.shares.shortfall);
        for (rank, owed, short) in [
            ("Balances and credit", owed.balances, short.balances),
            ("Bonds", owed.bonds, short.bonds),
            ("Unbacked credit", owed.unbacked_credit, short.unbacked_credit),
        ] {
            println!("{rank:<24} {}, short by {}", coins(owed), coins(short));
        }
        println!("{:<24} {}", "Owed to nobody", coins(settled.shares.surplus));
        println!("Fingerprint {}", self.fingerprint());
        Ok(())
    }
}

pub(super) async fn run(Arguments { sources, account, json }: Arguments) -> anyhow::Result<()> {
    let review = sources.review()?;
    let settled = review.settlement().await?;
    let network = match review.predecessor.cut_off {
        Some(_) => Some(review.genesis(&settled).await?.network().id),
        None => None,
    };
    let account = account.map(|it| sources.old.account(it)).transpose()?;
    let balance =
        account.map(|it| settled.shares.opening_balances.get(&it).copied().unwrap_or_default());
    let crossings =
        Vec::from_iter(settled.crossings.iter().filter(|it| Some(it.account) == account));
    if json {
        let report = json!({
            "fingerprint": review.fingerprint().to_string(),
            "network": network,
            "moved": settled.moved,
            "unmoved": Vec::from_iter(settled.moves.iter().map(|it| it.coin)),
            "stranded": settled.stranded,
            "open_offers": settled.cancellations.len(),
            "unrefunded": settled.unrefunded,
            "deposits_at_risk": settled.deposits_at_risk,
            "unattributed": settled.unattributed,
            "owed": settled.shares.owed,
            "shortfall": settled.shares.shortfall,
            "surplus": settled.shares.surplus,
            "balance": balance,
            "crossings": crossings,
        });
        println!("{report}");
        return Ok(());
    }
    review.print(&settled)?;
    balance.inspect(|it| println!("The account opens with {}", coins(*it)));
    for it in crossings {
        println!("  {:<20} {}  {}", it.ending, it.id, coins(it.amount));
    }
    network.inspect(|id| println!("Network {id}"));
    Ok(())
}
