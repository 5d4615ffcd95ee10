//! The transactions that the old members sign. All take script paths or an operator's own key, so
//! each member signs once, alone, and keeps no nonce.

use std::collections::BTreeMap;

use anyhow::Context as _;
use bitcoin::{Amount, Script, ScriptBuf, TapSighash, Transaction, XOnlyPublicKey};
use quay_state::State;
use quay_state::bridge::{Lot, LotId, Member, Payer};
use serde::{Deserialize, Serialize};
use signing::{Keypair, Message, Signature};
use tx_graph::{Coin, Draft, EscapeKind, InputSeal, Refund, output::DepositOutput};

use super::chain::Chain;
use super::old_bridge::{Guard, OldBridge};
use super::payouts::fronted;
use super::predecessor::Predecessor;
use super::vault::OldCoin;

/// All that it may take to spend one coin.
pub(crate) struct Move {
    pub coin: Coin,
    /// What somebody may lose if it is never mined.
    pub at_risk: Amount,
    /// Parents first. A lot's spare Escapes are here too, in case an operator vetoes the first.
    pub drafts: Vec<Draft>,
    /// The keys of its seal, in order.
    sequencers: Vec<XOnlyPublicKey>,
}

/// One member's signatures.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Signatures {
    key: XOnlyPublicKey,
    pub signatures: BTreeMap<TapSighash, Signature>,
}

impl Move {
    /// Moves `found` to the script `to`, in a transaction of its own, so that no Take which wins a
    /// race holds up another lot. Fails if the deed's way can't spend it.
    pub(super) fn of(
        old: &OldBridge,
        found: &OldCoin,
        (deed, to): (&Predecessor, &Script),
    ) -> anyhow::Result<Self> {
        let (state, coin) = (&old.sides[found.side], found.coin);
        let context = state.context(match &found.guard {
            Guard::Lot(signers) => signers.roster,
            Guard::EscapeOutput(script) => script.roster,
        })?;
        let onward = |input| Draft::emptying(vec![input], to, deed.fee_rate);
        let drafts = match (&found.guard, deed.rescuers.is_empty()) {
            (Guard::Lot(signers), false) => {
                let mut rescuers = deed.rescuers.iter();
                let rescuer = rescuers.find(|id| context.roster().operators.contains_key(id));
                let rescuer = rescuer.context("no rescuer is in its roster")?;
                vec![onward(state.covenant(signers)?.lot().spend_by_seal(coin, *rescuer)?)?]
            }
            (Guard::Lot(_), true) => {
                escapes(state, found.row.as_ref().context("no state has its graph")?, onward)?
            }
            (Guard::EscapeOutput(script), false) => {
                vec![onward(context.escape_paths(script.kind).escape_output.spend(coin))?]
            }
            (Guard::EscapeOutput(script), true) => {
                anyhow::ensure!(
                    script.kind == EscapeKind::Recoverable,
                    tx_graph::Error::NoRecoveryLeaf
                );
                vec![onward(context.recover_escape_output(coin)?)?]
            }
        };
        Ok(Self {
            coin,
            at_risk: coin.value,
            drafts,
            sequencers: context.roster().sequencers.clone(),
        })
    }

    /// An operator's spend of a coin of its own.
    fn of_own(coin: Coin, draft: Draft) -> Self {
        Self { coin, at_risk: coin.value, drafts: vec![draft], sequencers: Vec::new() }
    }

    /// Whether another transaction has spent a stake output that it needs, or its last connector.
    pub(super) async fn is_blocked(&self, chain: &impl Chain) -> anyhow::Result<bool> {
        let (escapes, others): (Vec<_>, Vec<_>) =
            self.drafts.iter().partition(|it| it.unsigned().input.len() > 1);
        for draft in others.iter().chain(escapes.last()) {
            if let Some(input) = draft.unsigned().input.last()
                && let Some((_, spender)) = chain.spender(input.previous_output).await?
                && spender.compute_txid() != draft.txid()
            {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// For each Payout that could still be mined, a spend of one of its funding coins back to its
    /// operator's wallet. Its users get their escrow back, and must not be paid by it later too.
    pub(super) async fn cancelling_offers(
        old: &OldBridge,
        (deed, undone): (&Predecessor, &[&Transaction]),
        chain: &impl Chain,
    ) -> anyhow::Result<Vec<Self>> {
        let attempts =
            old.sides.iter().flat_map(|state| state.attempts.iter().map(move |it| (state, it)));
        let offered = attempts.filter_map(|(state, (&(batch, txid), attempt))| {
            let Payer::Operator(_, offer) = &attempt.payer else { return None };
            let inputs = [&offer.baton].into_iter().chain(&offer.funding).map(|it| it.outpoint);
            Some((
                inputs.collect(),
                state.settled_by(batch, txid).map_or(Amount::ZERO, |it| it.escrow()),
            ))
        });
        let lost = undone.iter().filter_map(|it| {
            Some((
                Vec::from_iter(it.input.iter().map(|it| it.previous_output)),
                fronted(old, it)?.1,
            ))
        });
        let mut moves = BTreeMap::<_, Self>::new();
        'offers: for (inputs, credit) in offered.chain(lost) {
            for input in &inputs {
                if chain.spender(*input).await?.is_some() {
                    continue 'offers;
                }
            }
            let mut funding = Vec::new();
            for &outpoint in inputs.iter().skip(1) {
                funding.extend(chain.output(outpoint).await?.map(|output| (output, outpoint)));
            }
            let Some((output, outpoint)) = funding.into_iter().max() else { continue };
            let mut wallets = old.sides.iter().flat_map(|state| {
                state.operators.iter().filter_map(|(id, _)| state.latest_context().wallet(*id).ok())
            });
            let (coin, script) = (Coin { outpoint, value: output.value }, &*output.script_pubkey);
            if let Some(wallet) = wallets.find(|it| it.script_pubkey() == script)
                && let Ok(draft) = Draft::emptying(vec![wallet.spend(coin)], script, deed.fee_rate)
            {
                let at_risk = moves.get(&outpoint).map_or(credit, |it| credit.max(it.at_risk));
                moves.insert(outpoint, Self { at_risk, ..Self::of_own(coin, draft) });
            }
        }
        Ok(moves.into_values().collect())
    }

    /// For each operator's claim that was open at the halt, a spend of its stake back to its wallet.
    /// It matures only after the Take would have, so the books don't wait for it.
    pub(super) fn returning_stakes(old: &OldBridge, deed: &Predecessor) -> Vec<Self> {
        let mut moves = BTreeMap::new();
        for state in &old.sides {
            let open = state.lots.iter().flat_map(|(_, lot)| {
                state.claims_on(lot).filter_map(move |claim| Some((claim.operator()?, &**lot)))
            });
            let stranded = state.stakes.iter().map(|((operator, _), lot)| (*operator, &**lot));
            let returning = |(operator, lot): (_, &Lot)| {
                let graph = state.claim_graph(lot, operator).ok()?;
                let wallet = state.latest_context().wallet(state.rotated_to(operator)).ok()?;
                let draft =
                    Draft::emptying(vec![graph.stake()], wallet.script_pubkey(), deed.fee_rate);
                let coin = graph.claim().coin(0)?;
                Some((coin.outpoint, Self::of_own(coin, draft.ok()?)))
            };
            moves.extend(open.chain(stranded).filter_map(returning));
        }
        moves.into_values().collect()
    }

    /// For each fee that an operator paid for a migration and that no Sweep took, its Refund. Its new
    /// node knows no old address. `scan` finds the coins of some scripts, since Quay may never have seen one.
    pub(crate) async fn refunding_fees(
        old: &OldBridge,
        deed: &Predecessor,
        scan: impl AsyncFnOnce(&[ScriptBuf]) -> anyhow::Result<Vec<(ScriptBuf, Coin)>>,
    ) -> anyhow::Result<Vec<Self>> {
        let mut addresses = BTreeMap::<ScriptBuf, _>::new();
        for state in &old.sides {
            let owners = BTreeMap::from_iter(state.operators.iter().filter_map(|(&id, it)| {
                Some(((it.account.0, state.key_of(Member::Operator(id))?), id))
            }));
            let open = state.addresses.iter().map(|(_, it)| (it.roster, it.terms));
            for (roster, terms) in
                open.chain(state.deposits.iter().map(|(_, it)| (it.roster, it.terms)))
            {
                let Some(&id) = owners.get(&(terms.account, terms.refund_key)) else { continue };
                let wallet = state.latest_context().wallet(state.rotated_to(id))?.script_pubkey();
                let context = state.context(roster)?;
                let script = DepositOutput::new(context, &terms).script_pubkey().into();
                addresses.insert(script, (context, terms, wallet));
            }
        }
        if addresses.is_empty() {
            return Ok(Vec::new());
        }
        let coins = scan(&Vec::from_iter(addresses.keys().cloned())).await?;
        let refunding = |(script, coin): (ScriptBuf, Coin)| {
            let &(context, terms, wallet) = addresses.get(&script)?;
            let refund = Refund {
                deposit: coin,
                terms,
                destination: wallet.into(),
                fee_rate: deed.fee_rate,
            };
            Some(Self::of_own(coin, refund.draft(context).ok()?))
        };
        let least = old.kept().settings().deposit_min;
        Ok(coins.into_iter().filter(|(_, it)| it.value >= least).filter_map(refunding).collect())
    }
}

/// A lot's way out by the recovery leaves: its Branches, and each claim, Escape and `onward` spend.
fn escapes(
    state: &State,
    lot: &Lot,
    onward: impl Fn(tx_graph::Input) -> Result<Draft, tx_graph::Error>,
) -> anyhow::Result<Vec<Draft>> {
    let (context, covenant) = (state.context(lot.signers.roster)?, state.covenant(&lot.signers)?);
    let signed = state.graphs.get(&LotId(lot.output.number)).context("no state has its graph")?;
    let branches = state.escape_branches(lot).context("it has no Escape")?;
    let mut stake_context = state.context(lot.stake_roster)?;
    let mut drafts =
        branches.iter().map(|it| stake_context.by_recovery(it)).collect::<Result<Vec<_>, _>>()?;
    for (graph, signatures) in state.escape_graphs(lot)?.iter().zip(&signed.escapes) {
        graph.verify(signatures).context("its graph is false")?;
        drafts.push(std::mem::replace(&mut stake_context, context).by_recovery(graph.claim())?);
        drafts.push(graph.escape_by_recovery(context, &covenant, signatures)?);
        drafts.push(onward(context.recover_escape_output(graph.escape_output())?)?);
    }
    Ok(drafts)
}

fn seal_messages(draft: &Draft) -> Vec<Message> {
    draft.seal_sighashes().into_iter().map(|sighash| Message { sighash, tweak: None }).collect()
}

impl Signatures {
    /// Signs whatever names `keypair` in `moves`.
    pub fn make<'a>(
        keypair: &Keypair,
        moves: impl Iterator<Item = &'a Move>,
    ) -> anyhow::Result<Self> {
        let (key, mut messages) = (keypair.x_only_public_key().0, Vec::new());
        for Move { drafts, sequencers, .. } in moves {
            messages.extend(drafts.iter().flat_map(|it| it.messages(&key)));
            messages.extend(
                drafts.iter().filter(|_| sequencers.contains(&key)).flat_map(seal_messages),
            );
        }
        let signatures = signing::sign(keypair, &messages)?;
        Ok(Self { key, signatures: messages.iter().map(|it| it.sighash).zip(signatures).collect() })
    }

    /// Its signatures on `messages`, if it has them all and they are true.
    fn on(&self, messages: &[Message]) -> Option<Vec<Signature>> {
        let found = messages.iter().map(|it| self.signatures.get(&it.sighash).copied());
        let found = found.collect::<Option<Vec<_>>>()?;
        signing::verify(&self.key, messages, &found).is_ok().then_some(found)
    }
}

/// One of a move's transactions, if enough members have `signed` it. False signatures are passed over.
pub(crate) fn complete(of: &Move, draft: &Draft, signed: &[Signatures]) -> Option<Transaction> {
    let mut draft = draft.clone();
    for member in signed {
        if let Some(signatures) = member.on(&draft.messages(&member.key)) {
            draft = draft.attach(&member.key, &signatures).ok()?;
        }
    }
    let messages = seal_messages(&draft);
    if !messages.is_empty() {
        let shares = (0..).zip(&of.sequencers).filter_map(|(seat, key)| {
            let mut own = signed.iter().filter(|it| it.key == *key);
            Some((seat, own.find_map(|it| it.on(&messages))?.pop()?))
        });
        let seal = InputSeal(shares.take(params::quorum(of.sequencers.len())).collect());
        draft = draft.attach_input_seal(&seal).ok()?;
    }
    draft.finish().ok()
}
