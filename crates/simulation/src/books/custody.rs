//! Where coins are put: the vault's under a sound graph, and an honest operator's in its own hands.

use bitcoin::{Amount, Script, TxOut, Txid};
use graph::{ClaimTag, Claimant, OperatorId, output::anchor};
use keelchain::Verified;
use ledger::bridge::Member;

use super::chain::Reading;
use crate::{Violation, stage::Stage};

/// The dearest that an honest bid gets: a Release at 128 times a tenfold fee.
const FEE_MAX: Amount = Amount::from_sat(10_000_000);

/// Each of a buried Sweep's lots has a valid graph on Quay, which a cheat can't get around.
pub(super) fn check_lots(stage: &Stage, sweep: Txid) -> Result<(), Violation> {
    let state = stage.quay.state();
    let outputs =
        stage.keel.chain().transaction(&sweep).into_iter().flat_map(|it| it.transaction.created());
    for (outpoint, output) in outputs.filter(|(_, output)| output.script_pubkey.is_p2tr()) {
        let is_guarded = state.lots.iter().filter(|(_, lot)| lot.output.outpoint == outpoint).any(
            |(id, lot)| {
                let is_honest = |member: Member| stage.node(member).is_honest();
                let graph = state.lot_graph(lot).ok().zip(state.graphs.get(id));
                lot.signers.members().any(is_honest)
                    && !stage.signed.has_other_graph(outpoint, *id)
                    && state
                        .covenant(&lot.signers)
                        .is_ok_and(|it| it.lot().holding(lot.output.value) == *output)
                    && graph.is_some_and(|(graph, signatures)| graph.verify(signatures).is_ok())
            },
        );
        if !is_guarded {
            return Err(Violation::Unguarded(outpoint));
        }
    }
    Ok(())
}

/// In the newest block, no honest operator loses anything but a sane fee, what it fronts and
/// the price of a tree for Quay.
pub(super) fn check_spending(stage: &Stage, chain: &Reading) -> Result<(), Violation> {
    for operator in stage.operators().filter(|id| stage.is_honest(*id)) {
        if stage
            .keel
            .chain()
            .tip()
            .transactions
            .iter()
            .any(|it| is_wasted(stage, chain, operator, it))
        {
            return Err(Violation::Wronged { operator, reason: "gave its coins away" });
        }
    }
    Ok(())
}

fn is_wasted(stage: &Stage, chain: &Reading, id: OperatorId, it: &Verified) -> bool {
    let context = &stage.cast.context;
    let is_of = |id, script: &Script| {
        [context.wallet(id), context.receipt(id)]
            .iter()
            .flatten()
            .any(|it| it.script_pubkey() == script)
            || context.seed_script(Claimant::Operator(id)) == Ok(script)
    };
    let is_own = |script: &Script| is_of(id, script);
    let state = stage.quay.state();
    let mut keys: Vec<_> = stage.operators().collect();
    keys.retain(|key| state.heir_of(*key) == state.heir_of(id));
    let is_own_gate = |txid| {
        let claim = stage
            .keel
            .chain()
            .transaction(&txid)
            .and_then(|it| ClaimTag::read(&it.transaction.body));
        claim.is_some_and(|tag| tag.claimant == Claimant::Operator(id))
    };
    let is_take = !it.body.output.contains(&anchor::output())
        && it.spent().any(|coin| coin.vout == 0 && is_own_gate(coin.txid));
    let is_its = is_take || it.prevouts.iter().any(|prevout| is_own(&prevout.script_pubkey));
    let is_gift = |output: &TxOut| {
        stage.in_some_roster(|then| then.seed_script(Claimant::Quay) == Ok(&output.script_pubkey))
            && stage.quay.state().gift_trees().iter().any(|(_, value)| *value == output.value)
    };
    let strays = it.body.output.iter().any(|output| {
        let script = &output.script_pubkey;
        !(keys.iter().any(|key| is_of(*key, script))
            || chain.payees.contains_key(script)
            || stage.fare_scripts.get(script) == Some(&id)
            || stage.in_some_roster(|then| **script == *then.baton().script_pubkey())
            || is_gift(output)
            || *output == anchor::output())
    });
    is_its && ClaimTag::read(&it.body).is_none() && (strays || it.fee > FEE_MAX)
}
