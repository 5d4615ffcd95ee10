//! Getting every coin out of the vault once the operators are gone. Nobody cheats unless a test says so.

use bitcoin::{Amount, FeeRate, TxOut};
use crew::Crew;
use keelchain::Strangers;
use quay_state::bridge::{BridgeAction, ReclaimForm, WithdrawalId, WithdrawalStatus};
use testkit::world::{By, World, coins};
use tx_graph::{Bump, Claimant, output::KeyOutput};

use crate::attacks::{stage::cast, stranger::*};
use crate::limits::left_out::{imagine_stake_outputs, run, stranger_deposits};

fn ask_for_the_vault(world: &mut World, amounts: &[Amount]) -> Vec<WithdrawalId> {
    let ids = Vec::from_iter(amounts.iter().map(|amount| world.withdraw(*amount)));
    world.mine_with_sequencers(18);
    for &withdrawal in &ids {
        let reclaim = BridgeAction::Reclaim { withdrawal, form: ReclaimForm::FromVault };
        world.ask(By::User, reclaim).unwrap();
    }
    ids
}

fn is_paid(world: &World, id: WithdrawalId) -> bool {
    matches!(world.status(id), WithdrawalStatus::Paid(_))
}

/// Honest operators run for `blocks`, and everyone signs every plan, migrations too.
fn run_healthy(crew: &mut Crew, blocks: u32) {
    for _ in 0..blocks {
        crew.world.sign_all();
        crew.work();
        crew.world.mine_with_sequencers(1);
    }
}

/// The vault is four lots. If `has_outage`, the operators are once down for 20 blocks, in which the
/// user asks for the vault. They come back and veto, as they must. Much later they go for good.
fn status_when_they_have_gone(has_outage: bool) -> WithdrawalStatus {
    let mut crew = Crew::new(4, 0, vec![coins(100); 4], coins(1_000));
    if has_outage {
        crew.keep_only(|_| false);
        let ids = ask_for_the_vault(&mut crew.world, &[coins(175); 2]);
        // The Voids are mined before any operator could pay.
        crew.world.mine_with_sequencers(2);
        (0..4).for_each(|id| crew.restart(id));
        run_healthy(&mut crew, 20);
        assert!(
            ids.iter().all(|id| matches!(crew.world.status(*id), WithdrawalStatus::Reclaimed(_)))
        );
    }
    run_healthy(&mut crew, 200);
    crew.keep_only(|_| false);
    let id = ask_for_the_vault(&mut crew.world, &[coins(50)])[0];
    crew.world.mine_with_sequencers(100);
    crew.world.status(id)
}

#[test]
fn control_a_user_escapes_when_the_operators_have_gone() {
    assert!(matches!(status_when_they_have_gone(false), WithdrawalStatus::Paid(_)));
}

#[test]
fn a_lot_whose_escape_was_once_vetoed_can_still_escape_later() {
    let status = status_when_they_have_gone(true);
    assert!(matches!(status, WithdrawalStatus::Paid(_)), "it is {status:?}");
}

/// How many lots have no Escape, and what they hold.
fn without_an_escape(world: &World) -> (usize, Amount) {
    let lots = world.state.lots.iter().map(|(_, lot)| lot).filter(|lot| lot.plan().is_none());
    let bare = Vec::from_iter(lots.filter(|lot| !lot.stake_outputs.contains_key(&Claimant::Quay)));
    (bare.len(), bare.iter().map(|lot| lot.output.value).sum())
}

/// One of 40 operators is honest, and has stake outputs for every lot. The others give Quay none.
#[test]
fn every_full_lot_of_a_large_deposit_has_an_escape() {
    let mut crew = Crew::new(40, 0, vec![coins(500); 2], coins(1_000));
    crew.keep_only(|id| id == 0);
    imagine_stake_outputs(&mut crew.world, 1..40);
    while crew.world.state.tip().0 % 40 != 2 || crew.world.state.tip().0 < 40 {
        run(&mut crew, 1);
    }
    stranger_deposits(&mut crew.world, coins(500 * 60));
    run_healthy(&mut crew, 120);
    assert_eq!(without_an_escape(&crew.world), (0, Amount::ZERO), "lots have no Escape");
}

/// The one honest operator of 40 is the only donor. A stranger makes three small lots in every block, and
/// may give Quay the smallest tree whenever none is on its way. Nothing is gathered.
#[test]
fn a_stranger_that_uses_up_quays_stake_outputs_stops_no_deposit() {
    for (value, donates) in [(coins(1), false), (coins(500 * 30), true)] {
        let mut crew = Crew::new(40, 0, vec![coins(500); 2], coins(1_000));
        crew.keep_only(|id| id == 0);
        imagine_stake_outputs(&mut crew.world, 1..40);
        let script = crew.world.cast.context.stake_script(Claimant::Quay).unwrap().to_owned();
        let (_, price) = crew.world.state.donated_trees()[0];
        let (mut deposit, mut keys) = (None, Vec::new());
        for block in 0..90 {
            if keys.is_empty() {
                let [tiny, small, less_small] = [100_000, 1_000_000, 10_000_000].map(|each| {
                    pay_each_unopened(&mut crew.world, &format!("{block} {each}"), 30, units(each))
                });
                keys.extend((0..30).flat_map(|nth| [tiny[nth], small[nth], less_small[nth]]));
            }
            if donates && block % 5 == 0 {
                let output = TxOut { value: price, script_pubkey: script.clone() };
                crew.world.keelchain.faucet(&[output]).unwrap();
            }
            if block == 40 {
                crew.world.open().unwrap();
                deposit = Some(crew.world.deposit([value])[0]);
            }
            let (roster, opened) = (crew.world.state.roster_id(), keys.drain(..3));
            for refund_key in opened {
                let open = BridgeAction::OpenAddress { roster, refund_key, fast: false };
                crew.world.ask(By::Stranger, open).unwrap();
                crew.world.pass();
            }
            run(&mut crew, 1);
        }
        let outpoint = deposit.unwrap().outpoint;
        assert!(crew.world.keelchain.chain().coin(&outpoint).is_none(), "{value} is not swept");
        assert_eq!(without_an_escape(&crew.world), (0, Amount::ZERO), "lots have no Escape");
    }
}

/// A cheat signs no migration, so nothing is gathered. Returns how many of 40 withdrawals are paid.
fn paid_from_lots_of(each: Amount) -> usize {
    let mut crew = Crew::new(4, 0, vec![coins(40) + units(1_000)], coins(1_000));
    crew.world.open().unwrap();
    for _ in 0..40 {
        crew.world.deposit([each]);
        run(&mut crew, 1);
    }
    run(&mut crew, 30);
    crew.keep_only(|_| false);
    let ids = ask_for_the_vault(&mut crew.world, &[coins(18) / 10; 40]);
    crew.world.mine_with_sequencers(200);
    ids.iter().filter(|id| is_paid(&crew.world, **id)).count()
}

#[test]
fn control_deposits_of_2_coins_escape() {
    assert_eq!(paid_from_lots_of(coins(2)), 40);
}

#[test]
fn so_do_deposits_of_a_little_less() {
    assert_eq!(paid_from_lots_of(coins(19) / 10), 40, "too few were paid");
}

/// Earlier users have used up the baton's reserve. A small baton only shortens that.
fn status_of_a_lone_withdrawal(amount: Amount) -> WithdrawalStatus {
    let mut world = World::with(|settings| settings.baton_value = units(200_000));
    ask_for_the_vault(&mut world, &[coins(1)]);
    world.mine_with_sequencers(55);
    for _ in 0..200 {
        let withdrawal = ask_for_the_vault(&mut world, &[units(10_000)])[0];
        world.mine_with_sequencers(22);
        if !is_paid(&world, withdrawal) {
            let reclaim = BridgeAction::Reclaim { withdrawal, form: ReclaimForm::OnQuay };
            world.ask(By::User, reclaim).unwrap();
            break;
        }
    }
    let id = ask_for_the_vault(&mut world, &[amount])[0];
    world.mine_with_sequencers(22);
    if !is_paid(&world, id) {
        world.mine_with_sequencers(2_016);
    }
    world.status(id)
}

#[test]
fn control_a_lone_withdrawal_of_a_coin_is_paid() {
    assert!(matches!(status_of_a_lone_withdrawal(coins(1)), WithdrawalStatus::Paid(_)));
}

#[test]
fn so_is_one_of_a_hundredth() {
    let status = status_of_a_lone_withdrawal(coins(1) / 100);
    assert!(matches!(status, WithdrawalStatus::Paid(_)), "two weeks later it is {status:?}");
}

/// Fees stay at 50 times normal. Returns whether Quay's claim is mined within 40 blocks.
fn is_claimed_at_high_fees(user_bumps: bool) -> bool {
    let mut world = World::of(cast(0), |_| {});
    let own = KeyOutput::wallet(world.terms().refund_key);
    let mut funding = Vec::from_iter((0..8).map(|_| world.fund(world.user_script(), coins(1))));
    world.keelchain.set_strangers(Strangers::new(1.2, 50.0).unwrap());
    report_fees(&mut world, 550);
    ask_for_the_vault(&mut world, &[coins(50)]);
    world.mine_with_sequencers(1);
    let (&lot, _) = world.state.escapes.iter().next().unwrap();
    let drafts = world.state.approved(quay_state::bridge::Approval::Escape { lot }).unwrap();
    let path = &drafts[..drafts.len() - 1];
    for _ in 0..40 {
        let unmined =
            path.iter().find(|it| world.keelchain.chain().transaction(&it.txid()).is_none());
        let Some(next) = unmined else { return true };
        if user_bumps {
            let parent = world.cast.seal(next.clone()).unwrap().finish().unwrap();
            let (funding, fee_rate) =
                (vec![funding.pop().unwrap()], FeeRate::from_sat_per_vb_u32(700));
            let bump = Bump { parent: &parent, parent_fee: next.fee(), funding, fee_rate };
            let child = bump.draft(&own).unwrap().sign(&world.cast.user).unwrap().finish().unwrap();
            world.keelchain.submit_package(vec![parent, child]).unwrap();
        }
        world.mine_with_sequencers(1);
    }
    false
}

/// Only the command is missing.
#[test]
fn held_at_50_times_normal_fees_an_escape_waits_until_anyone_bumps_it() {
    assert_eq!([false, true].map(is_claimed_at_high_fees), [false, true]);
}
