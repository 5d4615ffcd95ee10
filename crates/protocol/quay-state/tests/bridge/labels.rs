//! Labels of deposit addresses.

use quay_state::{
    AccountId, Blob,
    bridge::{AddressId, BridgeAction, BridgeRefusal, LABEL_BYTES_MAX, LabelledOpening},
};
use testkit::world::{By, World};
use tx_graph::RosterId;

fn opening(world: &World, label: &[u8], only_if_closed: bool) -> LabelledOpening {
    let (account, refund_key) = (By::User.key().id(), world.terms().refund_key);
    let label = Blob::from(label.to_vec());
    LabelledOpening { account, roster: RosterId(0), refund_key, label, only_if_closed }
}

fn open(world: &mut World, label: &[u8], only_if_closed: bool) -> Result<(), BridgeRefusal> {
    let opening = opening(world, label, only_if_closed);
    world.ask(By::Stranger, BridgeAction::OpenLabelledAddress(opening.into())).map(drop)
}

fn label(world: &World) -> Option<&[u8]> {
    let id = AddressId::of(RosterId(0), &world.terms());
    world.state.address_labels.get(&id).map(|label| &label[..])
}

fn open_others(world: &mut World, accounts: std::ops::Range<u8>) {
    for account in accounts.map(|nth| AccountId([nth; 32])) {
        let other = LabelledOpening { account, ..opening(world, b"", true) };
        world.ask(By::Stranger, BridgeAction::OpenLabelledAddress(other.into())).unwrap();
    }
}

#[test]
fn an_open_address_takes_a_label_once_and_never_from_a_claim() {
    let mut world = World::new();
    world.open().unwrap();
    assert_eq!(open(&mut world, b"claim", true), Err(BridgeRefusal::AlreadyDone));
    assert_eq!(open(&mut world, &[0; LABEL_BYTES_MAX + 1], false), Err(BridgeRefusal::TooLarge));
    assert_eq!(open(&mut world, b"first", false), Ok(()));
    assert_eq!(open(&mut world, b"second", false), Err(BridgeRefusal::AlreadyDone));
    assert_eq!(label(&world), Some(&b"first"[..]));
}

#[test]
fn a_label_outlasts_a_renewal_and_goes_with_its_address() {
    let mut world = World::with(|settings| settings.addresses_max = 4);
    open(&mut world, b"first", true).unwrap();
    open_others(&mut world, 1..4);
    open(&mut world, b"second", false).unwrap();
    assert_eq!(label(&world), Some(&b"first"[..]));
    open_others(&mut world, 4..10);
    assert_eq!((label(&world), world.state.address_labels.len()), (None, 4));
}
