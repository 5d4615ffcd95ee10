//! Killing the claims that no Challenge can: Quay's own, and with the veto on, any that this
//! operator's copy of Quay never approved. Claims are found on Keelchain, never from Quay's word.

use std::{
    cell::LazyCell,
    collections::{BTreeMap, BTreeSet, HashMap, HashSet},
    panic::{AssertUnwindSafe, catch_unwind},
    sync::Arc,
};

use bitcoin::{OutPoint, Transaction, Txid, XOnlyPublicKey};
use params::{KeelHeight, Params};
use quay_state::{
    State,
    bridge::{Lot, LotId, LotStatus, Mined, View},
};
use signing::Error::{BadSignature, NotASigner, SignatureCount};
use tx_graph::{ClaimTag, Claimant, GraphSignatures, OperatorId};
use watcher::Graph;

use super::{
    briefing::{Briefing, Findings},
    live_claims::{LiveClaims, is_live},
    objection::{Objection, VetoShare},
    observation::{Done, Keys, REPEAT_MS, has_seen},
};
use crate::Policy;

/// How many Vetoes are sent, and how many shares published, at once. It is about a block's worth of
/// the smallest, so more would not be mined any sooner.
pub const OBJECTIONS_MAX: usize = 6_000;

/// A wait for Quay is counted in blocks, so it would never end while the view stands still. It ends
/// once the vetoer has run with no new block for this long, for each block of the wait.
const BLOCK_MS: u64 = 600_000;
/// A longer gap between two reviews is a pause, in which Quay was given no time.
const REVIEW_GAP_MS_MAX: u64 = 60_000;

/// A lot as it was signed: a state that its graph can be derived from, its row and its signatures.
pub type Mirrored = (State, Arc<Lot>, Arc<GraphSignatures>);

/// The part of an operator that vetoes. It needs no coins and no word from Quay, so it goes on
/// whatever else has stopped.
#[derive(Debug)]
pub struct Vetoer {
    keys: Keys,
    policy: Policy,
    live: LiveClaims,
    open: OpenClaims,
    findings: Findings,
    reviewed: Done,
    reviews: usize,
    watch: Watch,
    /// Lots whose spends are buried, though the view lacks them.
    spent: HashSet<OutPoint>,
}

/// Since when it has watched Keelchain. After a start or a pause, its operator needs time to catch
/// up with Quay, which may have approved any claim meanwhile.
#[derive(Debug, Default)]
struct Watch {
    /// The highest tip that it has reviewed, in this run or an earlier one.
    seen: KeelHeight,
    /// The best header that its Keelchain node has.
    headers: KeelHeight,
    /// How far it knew Keelchain to have got when `seen` last rose.
    known: KeelHeight,
    /// What it had seen when it was last away.
    left_at: KeelHeight,
    /// How far Keelchain had got when it came back. Its node may still have to fetch those blocks.
    back_at: Option<KeelHeight>,
    /// A tip that it has had for ten minutes or more of this run. A node that starts at a stale tip
    /// shows claims for only a moment, in which Quay has no time to approve them.
    long_seen: KeelHeight,
    /// When `seen` last rose in this run.
    rose_ms: Option<u64>,
    /// The time of the last review.
    looked_ms: u64,
    /// How long it has run since `seen` last rose.
    blind_ms: u64,
}

impl Watch {
    fn see(&mut self, tip: KeelHeight, params: &Params, now_ms: u64) {
        let gap_ms = now_ms.saturating_sub(std::mem::replace(&mut self.looked_ms, now_ms));
        self.blind_ms += gap_ms.min(REVIEW_GAP_MS_MAX);
        if self.rose_ms.is_some_and(|at| now_ms.saturating_sub(at) >= BLOCK_MS) {
            self.long_seen = self.seen;
        }
        let reached = tip.max(self.headers);
        if self.back_at.is_none() || reached.since(self.known) > params.burial_blocks.into() {
            (self.left_at, self.back_at) = (self.seen, Some(reached));
        }
        if tip > self.seen {
            (self.seen, self.known) = (tip, reached);
            (self.rose_ms, self.blind_ms) = (Some(now_ms), 0);
        }
    }

    /// The last of the blocks that were mined while it was away, until it has seen that one.
    fn backlog_end(&self) -> Option<KeelHeight> {
        self.back_at.filter(|at| *at > self.seen)
    }

    fn has_just_returned(&self, params: &Params) -> bool {
        self.back_at.is_none_or(|at| self.seen.since(at) < params.burial_blocks.into())
    }

    /// Whether `claim` can wait no longer. Each return begins a new wait, so returns that come one
    /// after another would otherwise spare it until its Take. The margin leaves room for another
    /// absence as long as the last.
    fn has_run_out_for(&self, claim: Mined, params: &Params) -> bool {
        let wait_blocks = u32::from(params.burial_blocks);
        let left_blocks = (claim.height + params.take_blocks).since(self.seen);
        let back_at = self.back_at.filter(|_| claim.height <= self.long_seen);
        let away_blocks = back_at.map_or(0, |at| at.since(self.left_at));
        let margin_blocks = wait_blocks + away_blocks.max(wait_blocks);
        claim.height <= self.left_at && left_blocks <= margin_blocks
            || self.blind_ms >= u64::from(wait_blocks) * BLOCK_MS
    }
}

/// What it remembers of the claims whose Take connectors are unspent.
#[derive(Debug, Default)]
struct OpenClaims {
    /// All the claims that it condemns. With a limit, decoys that can't be vetoed could fill it.
    objections: BTreeMap<Txid, Objection>,
    impostors: HashMap<LotId, Impostors>,
    /// The lots of the claims that the last review was the first to condemn.
    new_lots: BTreeSet<OutPoint>,
    /// Since what time and block each claim has been overdue for an approval.
    doubted_since: HashMap<Txid, (u64, KeelHeight)>,
    /// Why the last review couldn't sign a Veto that this operator owes.
    failure: Option<String>,
}

/// Transactions that only carry the tag of a Claim on one lot, or that claim it while its graph is false.
#[derive(Debug)]
struct Impostors {
    /// What the mirror held under the lot's number. After a crash Quay can give that to another lot.
    judged_by: Option<Graph>,
    claims: HashSet<Txid>,
}

fn graph_of(mirrored: Option<&Mirrored>) -> Option<Graph> {
    mirrored.map(|(_, lot, signatures)| (lot.clone(), signatures.clone()))
}

impl OpenClaims {
    fn dismiss(&mut self, id: LotId, claim: Txid, judged_by: Option<Graph>) {
        let none = Impostors { judged_by, claims: HashSet::new() };
        self.impostors.entry(id).or_insert(none).claims.insert(claim);
    }
}

/// What to do about one claim.
#[derive(Default)]
struct Verdict {
    is_condemned: bool,
    /// The claim's Release, if one was mined that Quay never approved.
    rogue: Option<Txid>,
}

impl Vetoer {
    /// A vetoer that has seen no claim.
    pub fn new(keys: Keys, policy: &Policy) -> Self {
        let (live, open, findings, reviewed, reviews, watch, spent) = Default::default();
        Self { keys, policy: policy.clone(), live, open, findings, reviewed, reviews, watch, spent }
    }

    /// Takes back what an earlier run had [seen](Vetoer::seen).
    pub fn recall(&mut self, seen: KeelHeight) {
        (self.watch.seen, self.watch.known) = (seen, seen);
    }

    /// Takes the height of its Keelchain node's best header. Old blocks that the node has yet to
    /// fetch come fast, so they don't count as time that Quay was given.
    pub fn hear_headers(&mut self, height: KeelHeight) {
        self.watch.headers = height;
    }

    /// The highest tip of Keelchain at which it has judged claims.
    pub fn seen(&self) -> KeelHeight {
        self.watch.seen
    }

    /// Judges every open claim again, if a ledger has moved or some time has passed, and returns
    /// the Vetoes to send. `mirror` gives the node's own copy of a lot, which Quay can't change.
    pub fn review(
        &mut self,
        view: &View,
        briefing: &Briefing,
        mirror: impl Fn(LotId) -> Option<Mirrored>,
        now_ms: u64,
    ) -> Vec<Transaction> {
        let now = Done::at(view, &briefing.checked, now_ms);
        if !self.reviewed.is_stale(now, REPEAT_MS) {
            return Vec::new();
        }
        (self.reviewed, self.reviews) = (now, self.reviews + 1);
        if let Some(tip) = view.tip() {
            self.watch.see(tip.height, briefing.checked.params(), now_ms);
        }
        let mut last = std::mem::take(&mut self.open);
        let mut by_lot = BTreeMap::<_, Vec<_>>::new();
        let older = briefing.older.iter().filter(|(_, claim)| is_live(view, claim));
        for &(tag, claim) in older.chain(self.live.of(view)) {
            by_lot.entry(LotId(tag.lot)).or_default().push((tag, claim));
        }
        for (id, claims) in by_lot {
            // Read once at most: a forged row can take megabytes, and any number can claim its lot.
            let mirrored = LazyCell::new(|| mirror(id));
            let known = last.impostors.remove(&id);
            let known = known.filter(|it| it.judged_by == graph_of(mirrored.as_ref()));
            for (tag, claim) in claims {
                if known.as_ref().is_some_and(|it| it.claims.contains(&claim.txid)) {
                    self.open.dismiss(id, claim.txid, graph_of(mirrored.as_ref()));
                    continue;
                }
                let mut verdict = self.judge(&last, (view, briefing), (tag, claim), now_ms);
                let is_new = |release: &Txid| !self.policy.resume_after.contains(release);
                verdict.rogue = verdict.rogue.filter(is_new);
                if verdict.is_condemned
                    && let Some(kept) = last.objections.remove(&claim.txid)
                {
                    self.open.objections.insert(claim.txid, kept);
                } else if verdict.is_condemned
                    || (verdict.rogue.is_some() && self.findings.rogue_release.is_none())
                {
                    let ledgers = (view, &*briefing.checked);
                    self.examine(ledgers, mirrored.as_ref(), (tag, claim), &mut verdict);
                }
                self.findings.rogue_release = self.findings.rogue_release.or(verdict.rogue);
            }
        }
        let mut objections = Vec::from_iter(self.open.objections.values());
        objections.sort_by_key(|objection| objection.rank());
        let vetoes = objections.into_iter().filter_map(Objection::veto);
        self.findings.vetoes = vetoes.take(OBJECTIONS_MAX).collect();
        self.findings.vetoes.iter().map(|veto| veto.transaction.clone()).collect()
    }

    /// When it will next judge the claims, if neither ledger moves and it hears no share.
    pub fn next_review_ms(&self) -> u64 {
        self.reviewed.at_ms + REPEAT_MS
    }

    /// The lots of the claims that it has just condemned, to be looked up before it is heeded. A view
    /// may lack a lot's spend, if that is older or the lot was unknown when its block was read.
    pub fn take_questions(&mut self) -> Vec<OutPoint> {
        Vec::from_iter(std::mem::take(&mut self.open.new_lots))
    }

    /// Drops the Vetoes of claims on `lots`, whose spends are buried. It must then review again.
    pub fn hear_spent(&mut self, lots: Vec<OutPoint>) {
        self.spent.extend(lots);
        self.open.objections.retain(|_, it| !self.spent.contains(&it.lot));
        self.reviewed = Done::default();
    }

    /// Why the last review left a condemned claim without this operator's signature, if it did.
    pub fn failure(&self) -> Option<&str> {
        self.open.failure.as_deref()
    }

    /// What its operator needs to know.
    pub fn findings(&self) -> Findings {
        self.findings.clone()
    }

    /// Its signatures on the Vetoes of the claims that it condemns, for the other operators. If they
    /// are too many, each review turns to the next page of them.
    pub fn shares(&self) -> Vec<VetoShare> {
        let pages = self.open.objections.len().div_ceil(OBJECTIONS_MAX).max(1);
        let page = self.open.objections.values().skip(self.reviews % pages * OBJECTIONS_MAX);
        page.take(OBJECTIONS_MAX).map(Objection::share).collect()
    }

    /// Whether a Veto of its still lacks other operators' signatures.
    pub fn lacks_shares(&self) -> bool {
        !self.open.objections.values().all(Objection::is_whole)
    }

    /// Takes another operator's shares. It stops at a bad one, so a cheat wastes one check a call.
    pub fn hear_shares(&mut self, key: XOnlyPublicKey, shares: &[VetoShare]) {
        for share in shares {
            let objection = self.open.objections.get_mut(&share.claim);
            let Some(objection) = objection.filter(|it| !it.is_whole()) else { continue };
            if let Err(error) = objection.add(key, share.signature) {
                return tracing::debug!(%key, %error, "a bad share of a Veto");
            }
            if objection.is_whole() {
                self.reviewed = Done::default();
            }
        }
    }

    /// Decides whether to veto a claim. Quay's own claims are always vetoed. A wrong Veto costs an
    /// honest operator its stake, so an operator's is vetoed only once Quay has seen its block
    /// without approving it, or when waiting for Quay is no longer safe.
    fn judge(
        &mut self,
        last: &OpenClaims,
        (view, Briefing { checked, borne_out, is_last, spared, .. }): (&View, &Briefing),
        (tag, claim): (ClaimTag, Mined),
        now_ms: u64,
    ) -> Verdict {
        let Claimant::Operator(operator) = tag.claimant else {
            return Verdict { is_condemned: true, rogue: None };
        };
        let (params, tip) = (checked.params(), view.tip().map(|it| it.height).unwrap_or_default());
        let release = view.spender(&ClaimTag::release_connector_of(claim.txid));
        let row = checked.lots.get(&LotId(tag.lot));
        let approves = |claim: &LotStatus| is_approved(claim, operator, release);
        let is_shown = row.is_some_and(|lot| checked.claims_on(lot).any(approves));
        if is_shown && borne_out.as_ref().is_none_or(|it| it.on(LotId(tag.lot)).any(approves)) {
            return Verdict::default();
        }
        let is_certain = !is_shown && has_seen(view, checked, release.unwrap_or(claim).height);
        let mut is_unheard = false;
        if params.veto_is_on() && claim.height.depth_at(tip) >= params.release_blocks.into() {
            let (since_ms, since) = *last.doubted_since.get(&claim.txid).unwrap_or(&(now_ms, tip));
            let has_objected = last.objections.contains_key(&claim.txid);
            let since = self.watch.backlog_end().filter(|_| !has_objected).unwrap_or(since);
            self.open.doubted_since.insert(claim.txid, (since_ms, since));
            // An operator that was away needs time to fetch an approval, and to check it.
            let is_awaited = match is_shown {
                true => tip.since(since) < params.burial_blocks.into(),
                false => self.watch.has_just_returned(params) && !is_last && !has_objected,
            };
            is_unheard = now_ms - since_ms >= self.policy.doubt_ms
                && (!is_awaited || self.watch.has_run_out_for(claim, params));
        }
        Verdict {
            is_condemned: params.veto_is_on()
                && (is_certain || is_unheard)
                && !spared.contains(&operator),
            // Quay drops a lot's approvals with its row, so a Release is known to be unapproved
            // only while the row exists.
            rogue: release.filter(|_| is_certain && row.is_some()).map(|release| release.txid),
        }
    }

    /// Checks that the claim is what its tag says, and signs its Veto if it is condemned.
    fn examine(
        &mut self,
        (view, checked): (&View, &State),
        mirrored: Option<&Mirrored>,
        (tag, claim): (ClaimTag, Mined),
        verdict: &mut Verdict,
    ) {
        // The mirror comes first: a captured Quay may have dropped or changed the lot's rows.
        let (id, judged_by) = (LotId(tag.lot), graph_of(mirrored));
        let mirrored = mirrored.map(|(state, lot, signatures)| (state, lot, signatures));
        let stored = checked.lots.get(&id).zip(checked.graphs.get(&id));
        let rows = [mirrored, stored.map(|(lot, signatures)| (checked, lot, signatures))];
        let mut known = rows.into_iter().flatten().peekable();
        let is_known = known.peek().is_some();
        let genuine = known.find(|it| claim_ids(it.0, it.1, tag.claimant).contains(&claim.txid));
        let Some((state, lot, signatures)) = genuine else {
            if is_known {
                self.open.dismiss(id, claim.txid, judged_by);
            }
            return *verdict = Verdict::default();
        };
        // A claim on a spent lot is not vetoed: it can only take back its stake, and may be honest.
        let buried = checked.keelchain().buried.height;
        let is_spent = view.spender(&lot.output.outpoint).is_some_and(|it| it.height <= buried)
            || self.spent.contains(&lot.output.outpoint);
        if verdict.is_condemned && !is_spent {
            match derive(|| {
                Objection::new(&self.keys, (state, lot, signatures), tag.claimant, claim)
            }) {
                Ok(objection) => {
                    self.open.new_lots.insert(objection.lot);
                    self.open.objections.insert(claim.txid, objection);
                }
                Err(tx_graph::Error::Signing(BadSignature(_) | SignatureCount { .. })) => {
                    self.open.dismiss(id, claim.txid, judged_by);
                }
                Err(error) => {
                    tracing::warn!(claim = %claim.txid, %error, "can't veto");
                    let is_owed = match error {
                        // Any operator can claim a lot that has no Take for it.
                        tx_graph::Error::OtherGraph => false,
                        // With no shared key, only the operators that signed a lot can veto for it.
                        tx_graph::Error::Signing(NotASigner(_)) => self.keys.veto.is_some(),
                        _ => true,
                    };
                    if is_owed {
                        self.open.failure = Some(format!("claim {}: {error}", claim.txid));
                    }
                }
            }
        }
    }
}

/// Whether this is the operator's claim, and its Release connector, if spent, by an approved
/// Release.
fn is_approved(claim: &LotStatus, claimant: OperatorId, release: Option<Mined>) -> bool {
    match claim {
        LotStatus::Reserved(held) => {
            held.operator == claimant && release.is_none_or(|it| held.release(it.txid).is_some())
        }
        LotStatus::Released { operator, .. } => *operator == claimant,
        _ => false,
    }
}

/// The id of each claim that `claimant` has on the lot. Quay has one for each Escape.
pub(super) fn claim_ids(state: &State, lot: &Lot, claimant: Claimant) -> Vec<Txid> {
    let ids = derive(|| {
        Ok(match claimant {
            Claimant::Operator(operator) => vec![state.claim_graph(lot, operator)?.claim().txid()],
            Claimant::Quay => {
                state.escape_graphs(lot)?.iter().map(|it| it.claim().txid()).collect()
            }
        })
    });
    ids.unwrap_or_default()
}

/// Runs `work`, and turns a panic into an error. A forged snapshot can add a lot with any row at
/// all, and a claim on that lot must not crash the vetoer and so shield other claims.
pub(super) fn derive<T>(
    work: impl FnOnce() -> Result<T, tx_graph::Error>,
) -> Result<T, tx_graph::Error> {
    catch_unwind(AssertUnwindSafe(work)).unwrap_or(Err(tx_graph::Error::OtherGraph))
}
