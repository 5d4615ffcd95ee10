//! A matured claim that nobody challenged, against the seal on its Take.

use bitcoin::{Amount, FeeRate, Sequence, TapSighashType, Transaction};
use keel_client::Refusal;
use testkit::{SignatureSlot, forge_seal};
use tx_graph::{ClaimGraph, Draft, Lot, LotGraph, LotPlan};

use crate::on_keelchain::heist::{CHEAT, Heist};

const RATE: FeeRate = FeeRate::from_sat_per_vb_u32(100);

struct Matured {
    heist: Heist,
    lot: Lot,
    part: ClaimGraph,
    /// The covenant's, on the lot.
    signature: signing::Signature,
    take: Draft,
}

impl Matured {
    fn new() -> Self {
        let heist = Heist::new();
        let (context, covenant) = (&heist.cast.context, heist.cast.context.covenant());
        let (sweep, lot) = heist.plan(Amount::ONE_BTC, heist.stage.tip());
        let plan = LotPlan {
            lot,
            stake_outputs: [(CHEAT, heist.stake_output())].into(),
            quay_stake_output: None,
        };
        let graph = LotGraph::new(context, covenant, &plan).unwrap();
        let signatures = heist.cast.sign_graph(covenant, &graph).unwrap().claims[&CHEAT];
        let part = graph.claim(CHEAT).unwrap().clone();
        let take = part.take(&signatures, context.wallet(CHEAT).unwrap().script_pubkey(), RATE);
        heist.stage.confirm(&sweep);
        heist.mine_claim(&heist.signed(part.claim().clone()));
        heist.stage.mine(heist.params().take_blocks + 5);
        Self { lot, part, signature: signatures.take, take: take.unwrap(), heist }
    }

    /// The Take with this many sequencers' signatures, and the cheat's own in the other places.
    fn sealed_by(&self, count: usize) -> Transaction {
        let (cast, take) = (&self.heist.cast, self.take.clone());
        let sealed = forge_seal(&cast.context, take, &cast.sequencers[..count], &cast.operators[0]);
        self.heist.signed(sealed.unwrap())
    }

    /// The lot beside the Take connector's path that needs only the operator, at each sequence that
    /// matters.
    fn takes_by_own_path(&self) -> Vec<Result<(), Refusal>> {
        let (covenant, blocks) =
            (self.heist.cast.context.covenant(), self.heist.params().take_blocks);
        let waits = [blocks, blocks + 1, blocks + 2, blocks - 1].map(Sequence::from_height);
        // The covenant signs every bit, those that a timelock ignores included.
        let others = [
            Sequence(waits[0].0 | 1 << 16),
            Sequence::from_512_second_intervals(1),
            Sequence::ENABLE_RBF_NO_LOCKTIME,
            Sequence::MAX,
        ];
        let verdict = |sequence| {
            let lot = covenant.lot().spend_to_any_outputs(self.lot.coin()).after(blocks);
            let inputs = vec![lot, self.part.stake().with_sequence(sequence)];
            let take = Draft::v2(inputs, self.take.unsigned().output.clone()).unwrap();
            let take = take.attach(&covenant.key(), &[self.signature]).unwrap();
            self.heist.stage.dry_run(&self.heist.signed(take))
        };
        waits.into_iter().chain(others).map(verdict).collect()
    }
}

#[test]
fn a_take_needs_nine_sequencers() {
    let claim = Matured::new();
    let verdict = |take: &Transaction| claim.heist.stage.dry_run(take);
    for count in [0, 8] {
        let mut take = claim.sealed_by(count);
        assert_eq!(verdict(&take), Err(Refusal::Script), "{count}, and forgeries");
        let (cast, prevouts) = (&claim.heist.cast, claim.take.prevouts());
        let absent = &cast.context.roster().sequencers[count..];
        for slot in
            SignatureSlot::all(&take, &prevouts).iter().filter(|it| absent.contains(&it.key))
        {
            slot.set(&mut take, Vec::new());
        }
        assert_eq!(verdict(&take), Err(Refusal::Script), "{count} alone");
    }
    assert_eq!(verdict(&claim.sealed_by(9)), Ok(()));
}

#[test]
fn only_its_operator_can_change_a_sealed_takes_outputs() {
    let claim = Matured::new();
    let (cast, prevouts, mut take) = (&claim.heist.cast, claim.take.prevouts(), claim.sealed_by(9));
    take.output[0].script_pubkey = cast.context.escape_output().script_pubkey().into();
    assert_eq!(claim.heist.stage.dry_run(&take), Err(Refusal::Script));

    let own = cast.context.roster().operators[&CHEAT];
    let slot = SignatureSlot::all(&take, &prevouts).into_iter().find(|it| it.key == own).unwrap();
    slot.sign(&mut take, &prevouts, &cast.operators[0], TapSighashType::Default);
    assert_eq!(claim.heist.stage.dry_run(&take), Ok(()));
}

#[test]
fn the_stakes_path_takes_no_lot_at_any_sequence() {
    let claim = Matured::new();
    let wallet = claim.heist.cast.context.wallet(CHEAT).unwrap().script_pubkey();
    let stake_alone = Draft::emptying(vec![claim.part.stake()], wallet, RATE).unwrap();
    assert_eq!(claim.heist.stage.dry_run(&claim.heist.signed(stake_alone)), Ok(()), "the control");

    let verdicts = claim.takes_by_own_path();
    assert!(verdicts.iter().all(Result::is_err), "the lot is taken with no seal: {verdicts:?}");
    assert_eq!(verdicts[..4], [Err(Refusal::Script); 4]);
}
