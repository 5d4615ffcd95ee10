//! Reclaims, cancels and reports of false claims, beside floods that cost their senders nothing.

use consensus::Seat;
use quay_state::bridge::{BridgeAction, ReclaimForm, WithdrawalId};
use quay_state::{Amount, Request};
use testkit::world::World;
use tx_graph::OperatorId;

use super::tests::{NOW, pool_of, transfer};

#[test]
fn no_free_flood_takes_the_room_of_a_reclaim_a_cancel_or_a_report() {
    let world = World::new();
    let (roster, refund_key) = (world.state.roster_id(), world.terms().refund_key);
    let opening = BridgeAction::OpenAddress { roster, refund_key, fast: false };
    let cancel = |id| BridgeAction::Cancel { withdrawal: WithdrawalId(id) };
    let reclaim =
        |id| BridgeAction::Reclaim { withdrawal: WithdrawalId(id), form: ReclaimForm::OnQuay };
    let report = BridgeAction::ReportClaim { operator: OperatorId(0) };
    for flood in [opening, cancel(0), reclaim(0), report.clone()] {
        let mut pool = pool_of(400);
        let mut offer = |wallet, nonce, action: &BridgeAction| {
            let request = Request {
                action: action.clone().into(),
                fee: Amount::ZERO,
                ..transfer(wallet, nonce, 1)
            };
            pool.insert((Seat(0), NOW), request, &world.state)
        };
        assert!((0..100).any(|nonce| offer(201, nonce, &flood).is_err()));
        for (nonce, urgent) in (0..).zip([cancel(1), reclaim(2), report.clone()]) {
            if urgent != flood {
                assert_eq!(offer(202, nonce, &urgent), Ok(true), "{urgent:?} beside {flood:?}");
            }
        }
    }
}
