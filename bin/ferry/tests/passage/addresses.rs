//! The same words give the same account and addresses as they did under bb0feab3.

use bitcoin::{Address, Network};
use converter::FinalState;
use quay_proof::Succession;
use quay_state::Genesis;
use tx_graph::output::DepositOutput;
use wallet::Keys;

use super::town::with_a_final_state;

const WORDS: &str =
    "abandon abandon abandon abandon abandon abandon abandon abandon abandon abandon abandon about";

#[tokio::test(flavor = "multi_thread")]
async fn the_networks_id_an_account_and_a_deposit_address_are_as_they_were() {
    let (town, file) = with_a_final_state().await;
    let genesis = std::fs::read(town.party("s1").folder.join("genesis")).unwrap();
    let network = Genesis::from_file(&genesis).unwrap().network();
    assert_eq!(
        network.id.to_string(),
        "837d7555818b72cd23479d05188bdbbc5958c8df4369092356d4a495835d797b"
    );

    let keys = Keys::from_mnemonic(&WORDS.parse().unwrap());
    let last = FinalState::read(&file).unwrap().unwrap();
    let head = last.convert(&mut Succession::new(network.clone())).unwrap();
    let deposit = DepositOutput::new(head.state().latest_context(), &keys.terms());
    assert_eq!(network.address_of(keys.account.id()).to_string(), town.account("carol"));
    assert_eq!(
        keys.address().to_string(),
        "bcrt1p8wpt9v4frpf3tkn0srd97pksgsxc5hs52lafxwru9kgeephvs7rqjeprhg"
    );
    assert_eq!(
        Address::from_script(deposit.script_pubkey(), Network::Regtest).unwrap().to_string(),
        "bcrt1p3lyhx5h4cp2cerdheq8sycp2l60p0t8pt44t8fvze5kl9409lzuqwpv4a4"
    );
}
