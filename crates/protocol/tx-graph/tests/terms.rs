//! An address's terms: what it commits to, and how they are encoded.

use std::collections::HashSet;

use bitcoin::Amount;
use testkit::{Cast, keypair};
use tx_graph::{DepositTerms, FeeCap, RosterAnnouncement, output::DepositOutput};

fn standard() -> DepositTerms {
    DepositTerms::new([7; 32], keypair("user").x_only_public_key().0)
}

#[test]
fn each_choice_gives_an_address_of_its_own_that_an_announcement_finds() {
    let cast = Cast::new(4, 4, 0).unwrap();
    let (context, mut scripts) = (&cast.context, HashSet::new());
    for terms in standard().variants() {
        let script = DepositOutput::new(context, &terms).script_pubkey().to_owned();
        assert_eq!(RosterAnnouncement::of(context).address(context.params(), &terms), script);
        scripts.insert(script);
    }
    assert_eq!(scripts.len(), 6);
}

#[test]
fn standard_terms_are_encoded_as_the_account_and_the_key_alone() {
    let terms = standard();
    let released = [terms.account, terms.refund_key.serialize()].concat();
    assert_eq!(postcard::to_stdvec(&terms).unwrap(), released);
    let json = serde_json::json!({ "account": terms.account, "refund_key": terms.refund_key });
    assert_eq!(serde_json::from_value::<DepositTerms>(json).unwrap(), terms);
}

#[test]
fn all_terms_survive_both_encodings_in_the_middle_of_a_row() {
    for terms in standard().variants() {
        let row = (300u32, terms, 5u8);
        assert_eq!(postcard::from_bytes(&postcard::to_stdvec(&row).unwrap()), Ok(row));
        let json = serde_json::to_value(terms).unwrap();
        assert_eq!(serde_json::from_value::<DepositTerms>(json).unwrap(), terms);
    }
}

#[test]
fn a_cap_is_one_of_three_shares_and_never_over_a_coin() {
    assert_eq!(["1", "10%", "50"].map(|text| text.parse::<FeeCap>().unwrap()), FeeCap::ALL);
    assert!(["0", "5", "100", "ten", ""].iter().all(|text| text.parse::<FeeCap>().is_err()));
    let caps = FeeCap::ALL.map(|cap| cap.fee_max(Amount::from_sat(100_099)).to_sat());
    assert_eq!(caps, [1_000, 10_009, 50_049]);
    assert_eq!(FeeCap::Low.fee_max(Amount::MAX), Amount::ONE_BTC);
}
