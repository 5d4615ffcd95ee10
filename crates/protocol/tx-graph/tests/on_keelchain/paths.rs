//! Every path is accepted, and refused a block early, with a wrong key or with a wrong input.

use bitcoin::{Amount, Sequence, TapSighashType, Transaction};
use keel_client::Refusal;
use testkit::{Cast, Keyring, SignatureSlot, Step, keypair, stories};

use crate::on_keelchain::stage::KeelStage;

#[test]
fn every_path_with_the_veto_off() {
    play_all(cast(0));
}

#[test]
fn every_path_with_a_veto_by_one() {
    play_all(cast(1));
}

#[test]
fn every_path_with_a_veto_by_fourteen() {
    play_all(cast(14));
}

#[test]
fn every_path_with_a_frost_key() {
    play_all(cast(0).with_frost().unwrap());
}

#[test]
fn every_path_with_a_frost_key_and_a_veto() {
    play_all(cast(14).with_frost().unwrap().without_sessions());
}

/// Each step's trial shows that none of these signatures can be left out, or be a stranger's.
#[test]
fn recovery_takes_4_sequencers_and_every_operator_and_neither_makes_up_for_the_other() {
    let cast = cast(0).without_sessions();
    let play = |story: testkit::Story| story(&cast, &mut testkit::imaginary_faucet()).unwrap();
    let mut steps = Vec::from_iter(stories(&cast).into_iter().flat_map(play));
    steps.retain(|step| step.name.ends_with("by recovery"));
    assert_eq!(steps.len(), 4);
    for Step { name, draft, transaction, .. } in steps {
        let witnesses = || transaction.input.iter().flat_map(|input| &input.witness);
        let signers = [&cast.sequencers, &cast.operators].map(|keys| {
            let signatures =
                keys.iter().flat_map(|it| draft.signatures_of(&it.x_only_public_key().0));
            signatures.filter(|it| witnesses().any(|item| item == it.serialize())).count()
        });
        let moves_only_a_stake = name.contains("Quay's");
        assert_eq!(signers, [4, if moves_only_a_stake { 27 } else { 40 }], "{name}");
    }
    let coin = tx_graph::Coin { outpoint: bitcoin::OutPoint::null(), value: Amount::ONE_BTC };
    for (sequencers, operators, is_enough) in [(3, 40, false), (12, 39, false), (4, 40, true)] {
        let input = cast.context.recover_escape_output(coin).unwrap();
        let draft =
            tx_graph::Draft::v2(vec![input], vec![cast.context.baton().holding(coin.value)]);
        let mut keys = cast.sequencers[..sequencers].iter().chain(&cast.operators[..operators]);
        let signed = keys.try_fold(draft.unwrap(), tx_graph::Draft::sign).unwrap();
        assert_eq!(signed.finish().is_ok(), is_enough, "{sequencers} and {operators}");
    }
}

fn cast(veto_operators: u16) -> Cast {
    Cast::new(40, 12, veto_operators).unwrap()
}

fn play_all(cast: Cast) {
    let stage = KeelStage::new();
    for story in stories(&cast) {
        for step in story(&cast, &mut |output| stage.fund(output)).unwrap() {
            println!("{}", step.name);
            Trial { cast: &cast, stage: &stage, step: &step }.play();
        }
    }
}

struct Trial<'a> {
    cast: &'a Cast,
    stage: &'a KeelStage,
    step: &'a Step,
}

impl Trial<'_> {
    fn play(&self) {
        let (stage, transaction) = (self.stage, &self.step.transaction);
        let twins = stage.fund_all(&self.step.prevouts);
        if self.step.wait_blocks > 0 {
            self.wait_out_the_timelock();
        }
        assert_eq!(self.verdict(transaction), Ok(()));

        // The twins are as old as any timelock now, so only signatures can refuse them.
        stage.mine(self.step.wait_blocks);
        self.wrong_keys_are_refused();
        for (input, twin) in twins.iter().enumerate() {
            let mut forged = transaction.clone();
            forged.input[input].previous_output = twin.outpoint;
            assert_eq!(
                self.verdict(&forged),
                Err(Refusal::Script),
                "another coin as input {input}"
            );
            if !self.sign_as_cheats(&mut forged) {
                assert_eq!(
                    self.verdict(&forged),
                    Err(Refusal::Script),
                    "signed again, input {input}"
                );
            }
        }
        stage.confirm(transaction);
    }

    /// Leaves the chain where the next block is the first that can hold the step.
    fn wait_out_the_timelock(&self) {
        let (stage, transaction) = (self.stage, &self.step.transaction);
        let depths = transaction.input.iter().map(|input| stage.depth(input.previous_output.txid));
        let early = u32::from(self.step.wait_blocks) - 1;
        stage.mine(early - depths.min().unwrap());
        assert_eq!(stage.send(transaction), Err(Refusal::Timelock), "a block early");

        let mut hurried = transaction.clone();
        for input in hurried.input.iter_mut().filter(|input| input.sequence.is_height_locked()) {
            input.sequence = Sequence(input.sequence.0 - 1);
        }
        self.sign_as_cheats(&mut hurried);
        assert_eq!(stage.send(&hurried), Err(Refusal::Script), "a block early, with the wait cut");
        stage.mine(1_u32);
    }

    fn wrong_keys_are_refused(&self) {
        let Step { transaction, prevouts, .. } = self.step;
        let slots = SignatureSlot::all(transaction, prevouts);
        assert!(!slots.is_empty());
        for slot in slots {
            let mut forged = transaction.clone();
            slot.sign(&mut forged, prevouts, &keypair("stranger"), TapSighashType::Default);
            assert_eq!(self.verdict(&forged), Err(Refusal::Script), "a stranger signs {slot:?}");
            slot.set(&mut forged, Vec::new());
            assert_eq!(self.verdict(&forged), Err(Refusal::Script), "nobody signs {slot:?}");
        }
    }

    /// Signs with every key but the covenant's and the sequencers', and says if that was enough.
    fn sign_as_cheats(&self, transaction: &mut Transaction) -> bool {
        let keys = [&self.cast.operators[..], &[self.cast.user, self.cast.veto]].concat();
        Keyring::new(&keys, &self.step.draft).sign(
            transaction,
            &self.step.prevouts,
            TapSighashType::Default,
        )
    }

    fn verdict(&self, transaction: &Transaction) -> Result<(), Refusal> {
        if self.step.draft.fee() == Amount::ZERO {
            self.stage.pay_for(transaction);
        }
        self.stage.dry_run(transaction)
    }
}
