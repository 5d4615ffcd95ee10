//! Invoices that are paid short, in full and again.

use quay_state::{Action, Invoice};
use testkit::world::{By, coins};

use crate::plays::begin;
use crate::story::{Story, assert_clean};

#[test]
fn the_books_take_one_exact_payment_of_an_invoice() {
    let mut world = begin();
    // A story's headers are dated from zero, and the audit judges an expiry by those.
    world.time_ms = 1_000;
    let payee = world.state.address_of(By::Stranger.key().id());
    let expiry_s = quay_state::Expiry::after(world.time_ms, quay_state::MAX_LIFETIME);
    let invoice = Invoice::new(payee, coins(1), expiry_s, "order 7").unwrap();
    let short =
        Action::Transfer { to: payee.id(), amount: coins(1) / 2, memo: invoice.to_string() };
    let fee = invoice.fee(world.state.rules().fee);
    let outcomes = [short, invoice.payment(), invoice.payment()]
        .map(|action| world.request(By::User, fee, action).is_accepted());
    assert_eq!(outcomes, [false, true, false]);
    assert_clean(&Story::of(&world).audit(), &[]);
}
