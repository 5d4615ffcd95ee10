//! The wallet's payments on Keelchain that a mempool or a reorg can still undo: what `status` says of
//! them, and when they hold up a new one.
//!
//! Each stays in the wallet's file, with its coins set aside, until a spend of those is buried. Only
//! then is a user told that it will never be made.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, bail};
use bitcoin::{OutPoint, ScriptBuf, Txid};
use serde_json::json;

use super::{
    Report, Session,
    record::{Made, Record},
    running::Running,
};
use crate::{
    paying,
    versions::{Depth, Effect, Standing, Versions, coins_of},
};

/// What a user must know of a payment that is not simply on its way.
#[derive(Clone, Copy, PartialEq)]
enum News {
    FeeTooLow,
    Dropped,
    /// A lender has paid for this dropped deposit.
    Advanced,
    Undone,
    /// The node lacks its coins, and has yet to reach a height at which they were seen.
    NodeBehind,
    /// This cancellation, or another spend of its coins, is not buried yet.
    Contested(Txid),
    /// That is buried.
    NeverMade(Txid),
    /// This version got ahead of its cancellation.
    MadeAnyway(Txid),
}

pub(super) const NODE_BEHIND: &str = "this Keelchain node is behind, and can't say what became of it. \
    Wait for it, or name another with --keelchain.";

impl Session {
    /// Every payment that could still be mined or undone, with its record if its command isn't over.
    pub(super) fn open_payments(&self) -> impl Iterator<Item = (&Versions, Option<&Record>)> {
        let unreported = self.unreported().iter().filter_map(|record| match &record.made {
            Some(Made::OnKeelchain(versions)) if !record.is_settled => {
                Some((versions, Some(record)))
            }
            _ => None,
        });
        self.unburied().iter().map(|it| (it, None)).chain(unreported)
    }

    pub(super) fn reserved_coins(&self) -> BTreeSet<OutPoint> {
        self.open_payments().flat_map(|(versions, _)| versions.coins()).collect()
    }

    pub(super) async fn standing(&self, versions: &Versions) -> anyhow::Result<Standing> {
        let burial_blocks = self.bridge.settings().params.burial_blocks.into();
        let earlier = Vec::from_iter(self.memories().flat_map(|it| &it.buried).copied());
        let wallet = (self.keys.keychain(), &earlier[..]);
        Ok(versions.standing(&self.bridge.keelchain, wallet, burial_blocks).await?)
    }

    /// Raises the floors of payments whose coins this node has just shown. The height of a node that
    /// lacks them says nothing, since it may be of another chain.
    pub(super) async fn raise_floors(&mut self, ids: &[Txid]) -> anyhow::Result<()> {
        if !ids.is_empty() {
            let height = self.bridge.keelchain.tip().await?.height;
            for id in ids {
                self.memory().raise_floor(*id, height);
            }
        }
        Ok(())
    }

    pub(super) async fn is_node_behind(&self, versions: &Versions) -> anyhow::Result<bool> {
        let floor = self.remembered().and_then(|it| it.keelchain_floors.get(&versions.id()));
        Ok(self.bridge.keelchain.tip().await?.height < floor.copied().unwrap_or(0))
    }

    /// The standing of each open payment. One that spends the change of a version which has lost for
    /// good has lost with it, though nothing will ever spend its own coins. It raises the floors
    /// of those whose coins this node has.
    async fn standings(&mut self) -> anyhow::Result<BTreeMap<Txid, Standing>> {
        let (mut standings, mut winners) = (BTreeMap::new(), BTreeMap::new());
        for (versions, _) in self.open_payments() {
            let mut standing = self.standing(versions).await?;
            if standing == Standing::Undone
                && let Some(&txid) = versions.coins().find_map(|coin| winners.get(&coin.txid))
            {
                standing =
                    Standing::Spent { txid, effect: Effect::Displaces, depth: Depth::Buried };
            }
            if let Standing::Spent { txid, depth: Depth::Buried, .. } = standing {
                winners.extend(versions.txids().filter(|it| *it != txid).map(|it| (it, txid)));
            }
            standings.insert(versions.id(), standing);
        }
        let known = standings.iter().filter(|it| *it.1 != Standing::Undone);
        let known = Vec::from_iter(known.map(|it| *it.0));
        if !known.is_empty() {
            self.raise_floors(&known).await?;
            self.save()?;
        }
        Ok(standings)
    }

    async fn news(&self, versions: &Versions, standing: Standing) -> anyhow::Result<Option<News>> {
        let is_cancelled = versions.is_cancelled(self.keys.keychain());
        Ok(Some(match standing {
            Standing::Dropped | Standing::Undone
                if matches!(self.advanced(versions).await, Ok(Some(_))) =>
            {
                News::Advanced
            }
            Standing::Dropped => News::Dropped,
            Standing::Undone if self.is_node_behind(versions).await? => News::NodeBehind,
            Standing::Undone => News::Undone,
            Standing::Spent { txid, effect, depth } if effect != Effect::Pays => match depth {
                Depth::Buried => News::NeverMade(txid),
                Depth::Waiting | Depth::Mined => News::Contested(txid),
            },
            Standing::Spent { txid, .. } if is_cancelled => News::MadeAnyway(txid),
            Standing::Spent { txid, depth: Depth::Waiting, .. }
                if paying::is_stuck(&self.bridge.keelchain, txid).await? =>
            {
                News::FeeTooLow
            }
            Standing::Spent { .. } => return Ok(None),
        }))
    }

    /// Fails if a new payment to `payees` might be meant to stand for an earlier one that can still be
    /// mined. That is so of any to the same address, and of any at all while Keelchain has dropped one
    /// and the user has yet to choose between `bump` and `cancel`.
    pub(super) async fn check_settled(&mut self, payees: &[ScriptBuf]) -> anyhow::Result<()> {
        let standings = self.standings().await?;
        for (versions, record) in self.open_payments() {
            if record.is_some_and(|it| self.asked.passes_over(it.asked)) {
                continue;
            }
            let Some(news) = self.news(versions, standings[&versions.id()]).await? else {
                continue;
            };
            let has_payee = versions
                .payments(self.keys.keychain())
                .iter()
                .any(|it| payees.contains(&it.script_pubkey));
            let holds_up = match news {
                News::Dropped => true,
                News::Undone | News::NodeBehind | News::Contested(_) | News::MadeAnyway(_) => {
                    has_payee
                }
                News::FeeTooLow | News::Advanced | News::NeverMade(_) => false,
            };
            let line = self.line_of(versions, news).text;
            if holds_up {
                bail!("no new payment was made, since it could be a second; see `status`. {line}");
            }
            eprintln!("Warning: {line}");
        }
        // `status` forgets the others, once it has said how they ended.
        let is_made = |it: &mut Versions| {
            let made =
                Standing::Spent { txid: it.id(), effect: Effect::Pays, depth: Depth::Buried };
            standings[&it.id()] == made && it.txids().count() == 1
        };
        for versions in Vec::from_iter(self.memory().unburied.extract_if(.., is_made)) {
            self.memory().note_buried(&versions);
        }
        Ok(())
    }

    /// As [`Session::check_settled`], for a withdrawal. It needs Keelchain only if this wallet has
    /// paid that address there.
    pub(super) async fn check_settled_with(&mut self, payee: &ScriptBuf) -> anyhow::Result<()> {
        let mut paid =
            self.open_payments().flat_map(|(versions, _)| versions.payments(self.keys.keychain()));
        let has_paid = paid.any(|it| it.script_pubkey == *payee);
        drop(paid);
        if has_paid { self.check_settled(std::slice::from_ref(payee)).await } else { Ok(()) }
    }

    /// A line for each payment of which there is news. It forgets those that are settled.
    pub(super) async fn payment_lines(&mut self) -> anyhow::Result<Vec<Report>> {
        let (standings, mut lines) = (self.standings().await?, Vec::new());
        for (versions, record) in self.open_payments() {
            if !record.is_some_and(|it| Running::is_marked(&self.path, it.began_ms)) {
                let news = self.news(versions, standings[&versions.id()]).await?;
                lines.extend(news.map(|news| self.line_of(versions, news)));
            }
        }
        let is_settled = |it: &Versions| {
            matches!(standings[&it.id()], Standing::Spent { depth: Depth::Buried, .. })
        };
        let path = self.path.clone();
        for record in self.memory().unreported.iter_mut().filter(|it| !it.is_settled) {
            record.is_settled = matches!(&record.made, Some(Made::OnKeelchain(it)) if is_settled(it))
                && !Running::is_marked(&path, record.began_ms);
        }
        for versions in Vec::from_iter(self.memory().unburied.extract_if(.., |it| is_settled(it))) {
            self.memory().note_buried(&versions);
            if let Standing::Spent { txid, effect: Effect::Cancels | Effect::Displaces, .. } =
                standings[&versions.id()]
            {
                let line = self.line_of(&versions, News::NeverMade(txid));
                self.memory().named.note_failure(versions.id(), &line.text);
            }
        }
        self.save()?;
        Ok(lines)
    }

    /// What `status` says of the open payment `id`, unless a block or the mempool has it.
    pub(super) async fn why_unmade(&mut self, id: Txid) -> anyhow::Result<Option<String>> {
        let Some(versions) = &self.unburied().iter().find(|it| it.id() == id).cloned() else {
            return Ok(None);
        };
        let standing = self.standings().await?[&id];
        if matches!(standing, Standing::Spent { effect: Effect::Pays, .. }) {
            return Ok(None);
        }
        Ok(self.news(versions, standing).await?.map(|news| self.line_of(versions, news).text))
    }

    /// Takes in what another copy of the wallet has left in the mempool: `wanted`, or else all of it.
    pub(super) async fn adopt_waiting(&mut self, wanted: Option<Txid>) -> anyhow::Result<()> {
        let keelchain = self.bridge.keelchain.clone();
        let mut own_inputs = BTreeMap::<Txid, usize>::new();
        for spend in keelchain.activity(&[], &self.keys.keychain().scripts(), true).await? {
            if let Some(txid) = spend.spent_by.filter(|it| wanted.is_none_or(|txid| txid == *it)) {
                *own_inputs.entry(txid).or_default() += 1;
            }
        }
        let reserved = self.reserved_coins();
        for (txid, inputs) in own_inputs {
            if let Some(found) = keelchain.transaction(txid).await?
                && found.transaction.input.len() == inputs
                && !coins_of(&found.transaction).any(|coin| reserved.contains(&coin))
            {
                self.raise_floors(&[txid]).await?;
                self.memory().unburied.push(Versions::new(found.transaction));
            }
        }
        Ok(())
    }

    /// The payment that has a version `txid`, or else the only one that no block has settled.
    pub(super) async fn payment_named(&mut self, txid: Option<Txid>) -> anyhow::Result<Versions> {
        let standings = self.standings().await?;
        let mut all = self.open_payments().map(|(versions, _)| versions);
        if let Some(txid) = txid {
            let found = all.find(|it| it.get(txid).is_some()).cloned();
            return found
                .with_context(|| format!("{txid} is no unburied payment of this wallet's"));
        }
        let is_mined = |it: &Versions| {
            matches!(
                standings[&it.id()],
                Standing::Spent { depth: Depth::Mined | Depth::Buried, .. }
            )
        };
        match &Vec::from_iter(all.filter(|it| !is_mined(it)))[..] {
            [] => bail!("no payment of this wallet's waits for a block"),
            [only] => Ok((*only).clone()),
            several => {
                let names = Vec::from_iter(several.iter().map(|it| self.name_of(it)));
                bail!("name one by its txid: {}", names.join("; "))
            }
        }
    }

    /// Such as "4a5e…, of 1 coin to bcrt1…".
    pub(super) fn name_of(&self, versions: &Versions) -> String {
        let payments = versions.payments(self.keys.keychain());
        format!("{}, of {}", versions.id(), self.describe(&payments))
    }

    fn line_of(&self, versions: &Versions, news: News) -> Report {
        let (id, blocks) = (versions.id(), self.bridge.settings().params.burial_blocks);
        let [bump, cancel] = ["bump", "cancel"].map(|it| format!("`ferry wallet {it} {id}`"));
        let (state, by, text) = match news {
            News::FeeTooLow => (
                "fee_too_low",
                None,
                format!("its fee is too low for the next block. Raise it with {bump}."),
            ),
            News::Dropped if versions.is_cancelled(self.keys.keychain()) => (
                "dropped",
                None,
                format!(
                    "Keelchain has dropped its cancellation, so it can still be mined. Run {cancel} again."
                ),
            ),
            News::Dropped => (
                "dropped",
                None,
                format!(
                    "Keelchain has dropped it, but any node that kept it can mine it. Send it again with {bump}, or stop it with {cancel}."
                ),
            ),
            News::Advanced => (
                "advanced",
                None,
                format!(
                    "Keelchain has dropped it, and its coins are owed to the lender that paid you for it. Send it again with {bump}."
                ),
            ),
            News::Undone => (
                "undone",
                None,
                format!(
                    "a reorg has undone the coins that it spends. It can be mined if they return. To go on without it, run {cancel}."
                ),
            ),
            News::NodeBehind => ("unknown", None, NODE_BEHIND.into()),
            News::Contested(txid) => (
                "contested",
                Some(txid),
                format!(
                    "{txid} spends its coins, but it can still be mined until that is {blocks} blocks deep. {cancel} hurries a cancellation."
                ),
            ),
            News::NeverMade(txid) => (
                "never_made",
                Some(txid),
                format!("it will never be made, since {txid} is buried."),
            ),
            News::MadeAnyway(txid) => (
                "made_anyway",
                Some(txid),
                format!("it got ahead of its cancellation, as {txid}, so don't pay anew."),
            ),
        };
        Report {
            text: format!("Payment {}: {text}", self.name_of(versions)),
            json: json!({ "txid": id, "state": state, "by": by }),
        }
    }
}
