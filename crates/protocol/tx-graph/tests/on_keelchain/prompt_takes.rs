//! Who can spend a lot by a prompt Take, and what they can make of one.

use bitcoin::{Amount, Transaction};
use keel_client::Refusal;
use testkit::{SignatureSlot, forge_seal};
use tx_graph::{Draft, Lot, OperatorId, PromptTake};

use crate::on_keelchain::heist::{CHEAT, Heist};

fn mined_lot() -> (Heist, Lot) {
    let heist = Heist::new();
    let (sweep, lot) = heist.plan(Amount::ONE_BTC, heist.stage.tip());
    heist.stage.confirm(&sweep);
    (heist, lot)
}

fn drafts<'a>(heist: &'a Heist, lot: &'a Lot) -> impl Fn(OperatorId, u8) -> Draft + 'a {
    let context = &heist.cast.context;
    |operator, fee_step| {
        PromptTake { operator, fee_step }.draft(context, context.covenant(), lot).unwrap()
    }
}

/// `take` with the signatures of these sequencers, and forgeries for the rest of a quorum.
fn sealed_by(heist: &Heist, take: Draft, sequencers: &[signing::Keypair]) -> Transaction {
    let forger = &heist.cast.operators[0];
    heist.signed(forge_seal(&heist.cast.context, take, sequencers, forger).unwrap())
}

#[test]
fn it_needs_nine_sequencers_and_the_operator_that_it_pays() {
    let (heist, lot) = mined_lot();
    let draft = drafts(&heist, &lot);
    let (cast, prevouts) = (&heist.cast, draft(CHEAT, 6).prevouts());
    let own = cast.context.roster().operators[&CHEAT];
    for count in 0..=cast.sequencers.len() {
        for signer in &cast.operators {
            let mut take = sealed_by(&heist, draft(CHEAT, 6), &cast.sequencers[..count]);
            let slots = SignatureSlot::all(&take, &prevouts);
            let slot = slots.iter().find(|slot| slot.key == own).unwrap();
            slot.sign(&mut take, &prevouts, signer, bitcoin::TapSighashType::Default);
            let may_spend = count >= 9 && signer.x_only_public_key().0 == own;
            let verdict = if may_spend { Ok(()) } else { Err(Refusal::Script) };
            assert_eq!(heist.stage.dry_run(&take), verdict, "{count} sequencers");
        }
    }
}

/// Quay knows a prompt Take by its txid, so its operator must not be able to change that.
#[test]
fn its_seal_fits_no_other_fee_or_claimant() {
    let (heist, lot) = mined_lot();
    let draft = drafts(&heist, &lot);
    let seals = heist.cast.seal(draft(CHEAT, 6)).unwrap().input_seals();
    let verdict = |operator: OperatorId, fee_step| {
        let take = draft(operator, fee_step).attach_input_seals(&seals).unwrap();
        let take = take.sign(&heist.cast.operators[usize::from(operator.0)]).unwrap();
        heist.stage.dry_run(&take.finish().unwrap())
    };
    assert_eq!(verdict(CHEAT, 6), Ok(()), "the control");
    assert_eq!(verdict(CHEAT, 7), Err(Refusal::Script));
    assert_eq!(verdict(OperatorId(1), 6), Err(Refusal::Script));
}

#[test]
fn only_its_operators_signature_shows_it_to_be_that_operators() {
    let (heist, lot) = mined_lot();
    let draft = drafts(&heist, &lot);
    let (cast, lot) = (&heist.cast, draft(CHEAT, 6).prevouts().remove(0));
    let own = cast.context.roster().operators[&CHEAT];
    let mut take = sealed_by(&heist, draft(CHEAT, 6), &cast.sequencers);
    assert!(PromptTake::is_signed_by(&take, &lot, own));
    take.output[0].value -= Amount::ONE_SAT;
    assert_eq!(PromptTake::key_of(&take), Some(own));
    assert!(!PromptTake::is_signed_by(&take, &lot, own));
}
