//! An operator's prompt Take, and its pre-signed one while Quay is halted, or keeps no seal for it.

use bitcoin::OutPoint;
use crew::{Crew, Trusted};
use operator::Breach;
use quay_state::bridge::{LotId, LotStatus};
use testkit::world::{By, RATE, coins};
use tx_graph::{Draft, OperatorId, PromptTake};

struct Claim {
    crew: Crew,
    lot: OutPoint,
    take_connector: OutPoint,
}

impl Claim {
    /// Operator 0's Release has just been buried, and no sequencer has sealed its Take.
    /// Nor will any seal a prompt Take.
    fn released() -> Self {
        Self::released_under(0)
    }

    fn released_under(veto_operators: u16) -> Self {
        let mut crew = Crew::with_veto(veto_operators, 1);
        crew.seals_prompt_takes = false;
        crew.policy.unsealed_blocks = 20;
        crew.restart(0);
        crew.batch(coins(110));
        for _ in 0..40 {
            crew.run(1);
            let released = crew.world.state.lots.iter().find_map(|(_, lot)| match lot.status {
                LotStatus::Released { take_connector, .. } => {
                    Some((lot.output.outpoint, take_connector))
                }
                _ => None,
            });
            if let Some((lot, take_connector)) = released {
                return Self { crew, lot, take_connector };
            }
        }
        panic!("no lot was released");
    }

    /// Keelchain goes on, while Quay makes no block and its sequencers answer nobody.
    fn halt_quay(&mut self, blocks: u32) {
        let crew = &mut self.crew;
        (crew.stale, crew.is_sealing) = (Some(crew.world.state.clone()), false);
        for _ in 0..blocks {
            crew.work();
            crew.world.keelchain.mine(crew.world.time_ms);
            crew.world.follow();
        }
        (crew.stale, crew.is_sealing) = (None, true);
    }

    /// Whether its lot, and its Take connector, are spent.
    fn spent(&self) -> [bool; 2] {
        [self.lot, self.take_connector].map(|it| self.crew.mined_spender(it).is_some())
    }
}

#[test]
fn a_stored_seal_takes_the_lot_though_quay_has_halted_since() {
    let mut claim = Claim::released();
    claim.crew.world.store_take_seals();
    claim.crew.restart(0);
    claim.crew.is_caught_up = false;
    claim.halt_quay(34);
    assert_eq!(claim.spent(), [true; 2]);
}

#[test]
fn if_quay_halts_before_it_stores_the_seal_the_take_waits_for_it() {
    let mut claim = Claim::released();
    claim.halt_quay(45);
    assert_eq!(claim.spent(), [false; 2]);
    claim.crew.world.learn();
    claim.crew.run(2);
    assert_eq!(claim.spent(), [true; 2]);
}

#[test]
fn an_operator_asks_for_the_seal_itself_if_no_sequencer_stores_one() {
    let mut claim = Claim::released();
    for _ in 0..34 {
        claim.crew.ticks(20);
        claim.crew.world.mine(1);
    }
    assert!(claim.crew.world.state.lots.iter().all(|(_, lot)| lot.take_seal().is_none()));
    assert_eq!(claim.spent(), [true; 2]);
}

#[test]
fn alone_it_takes_the_lot_in_the_next_block_and_its_stake_after_the_timelock() {
    let mut claim = Claim::released();
    claim.crew.seals_prompt_takes = true;
    claim.crew.run(1);
    assert_eq!(claim.spent(), [true, false]);
    claim.crew.run(10);
    claim.crew.restart(0);
    claim.crew.run(30);
    assert_eq!(claim.spent(), [true; 2]);
    assert!(claim.crew.world.state.stakes.is_empty());
    claim.crew.assert_in_good_standing();
}

#[test]
fn in_quarantine_it_signs_no_prompt_take() {
    let mut claim = Claim::released();
    claim.crew.seals_prompt_takes = true;
    for (trust, is_taken) in [(Trusted::Nothing, false), (Trusted::Shown, true)] {
        claim.crew.trusted = trust;
        claim.crew.run(3);
        assert_eq!(claim.spent(), [is_taken, false]);
    }
}

#[test]
fn it_stops_fronting_at_a_prompt_take_that_settles_no_claim() {
    let mut crew = Crew::with_veto(0, 1);
    let (world, take) = (&mut crew.world, PromptTake { operator: OperatorId(1), fee_step: 7 });
    let take = world.state.prompt_take_draft(world.state.lots.get(&LotId(0)).unwrap(), take);
    let take = world.signed(world.cast.seal(take.unwrap()).unwrap(), 1).finish().unwrap();
    world.send(&take);
    crew.run(2);
    assert_eq!(crew.operators[&0].breach(), Some(&Breach::RogueSeal(take.compute_txid())));
}

#[test]
fn a_bribe_against_its_prompt_takes_costs_it_only_the_timelock() {
    let mut claim = Claim::released();
    let world = &mut claim.crew.world;
    let lot = world.state.vault().at(claim.lot).next().unwrap().1.clone();
    for take in PromptTake::all(OperatorId(0), lot.output.value) {
        let txid = world.state.prompt_take_draft(&lot, take).unwrap().txid();
        world.keelchain.prioritise(txid, -coins(10).to_signed().unwrap()).unwrap();
    }
    claim.crew.seals_prompt_takes = true;
    claim.crew.run(20);
    assert_eq!(claim.spent(), [false; 2]);
    claim.crew.run(14);
    assert_eq!(claim.spent(), [true; 2]);
}

#[test]
fn it_recovers_a_stake_whose_claim_is_older_than_its_view() {
    let mut claim = Claim::released();
    claim.crew.seals_prompt_takes = true;
    claim.crew.run(1);
    claim.crew.keep_only(|_| false);
    claim.crew.world.mine(400);
    claim.crew.restart(0);
    claim.crew.run(2);
    assert_eq!(claim.spent(), [true; 2]);
}

#[test]
fn an_operator_that_is_refused_every_seal_keeps_its_claim() {
    let mut claim = Claim::released();
    claim.crew.is_sealing = false;
    claim.crew.run(60);
    assert_eq!(claim.spent(), [false; 2]);
    claim.crew.is_sealing = true;
    claim.crew.run(2);
    assert_eq!(claim.spent(), [true; 2]);
}

/// Release 0.3.0 gave up a stake, and may have done so just before the upgrade.
#[test]
fn a_claim_whose_stake_is_already_back_gets_its_lot_by_a_prompt_take() {
    let mut claim = Claim::released();
    let (crew, me) = (&mut claim.crew, OperatorId(0));
    crew.keep_only(|_| false);
    crew.world.mine(36);
    let (_, lot) = crew.world.state.vault().at(claim.lot).next().unwrap();
    let stake = crew.world.state.claim_graph(lot, me).unwrap().stake();
    let stake = Draft::emptying(vec![stake], &crew.world.user_script(), RATE).unwrap();
    crew.world.send(&crew.world.signed(stake, 0).finish().unwrap());
    crew.world.mine(6);
    crew.seals_prompt_takes = true;
    crew.restart(0);
    crew.run(2);
    assert_eq!(claim.spent(), [true; 2]);
}

#[test]
fn with_the_veto_on_one_that_is_refused_the_seal_for_long_settles_for_its_stake_and_a_balance() {
    let mut claim = Claim::released_under(1);
    claim.crew.is_sealing = false;
    claim.crew.run(48);
    assert_eq!(claim.spent(), [false; 2]);
    claim.crew.run(12);
    assert_eq!(claim.spent(), [false, true]);
    assert!(claim.crew.world.balance(By::Operator(0)) >= coins(100));
    claim.crew.assert_in_good_standing();
}
