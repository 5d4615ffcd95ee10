//! What becomes of the stored bridges' rows and blocks.

use quay_proof::Succession;
use quay_state::{
    Execution, OutputKey, QuayHeight, Slot,
    bridge::{AddressId, Facts, RULES_VERSION},
    codec,
};
use replica::{Options, Replica};
use tx_graph::output::DepositOutput;

use crate::stored::{RELEASES, Stored};

#[test]
fn each_converted_state_is_sound_and_takes_a_block() {
    for (release, rules) in RELEASES.into_iter().zip(2..) {
        let stored = Stored::by(release);
        let last = stored.final_state();
        assert_eq!((last.rules(), last.is_halted_by_vote()), (rules, rules > 2));
        let head = last.convert(&mut Succession::new(stored.genesis.network())).unwrap();
        let (state, founded) = (head.state(), stored.genesis.state().unwrap());
        assert_eq!(state.upgrades().version, RULES_VERSION);
        assert!(state.could_descend_from(&founded) && !head.is_provable(), "{release}");
        let slot = Slot { height: head.height().next(), ..head.header().slot() };
        let next = Execution::run_without_writes(state, slot, &Default::default()).unwrap().state;
        for state in [&founded, state, &next] {
            assert_eq!(state.check_invariants(), Ok(()), "{release}");
        }
    }
}

/// Saved proofs hold these headers, certificates and outcomes, and operators check these facts.
#[test]
fn every_old_block_keeps_its_digest_its_outcomes_proofs_and_readable_facts() {
    for release in RELEASES {
        let stored = Stored::by(release);
        let (folder, last) = (stored.replica("o0"), stored.final_state());
        converter::convert(&folder, &stored.genesis, &last).unwrap();
        let replica = Replica::open(&folder, &stored.genesis, Options::default()).unwrap();
        let mut parent = replica.network().genesis_block().digest();
        for height in (0..last.head.header.height.0).map(QuayHeight) {
            let block = replica.facts_after(height, 1).pop().unwrap();
            assert_eq!(std::mem::replace(&mut parent, block.digest()), block.header.parent);
            block.body.facts.iter().for_each(|facts| drop(codec::decode::<Facts>(facts).unwrap()));
        }
        assert_eq!(parent, last.head.header.digest());

        let ids = stored.transfers();
        let proven = replica.outcomes(&ids).unwrap();
        assert_eq!(proven.iter().map(|block| block.outcomes.len()).sum::<usize>(), ids.len());
        for block in proven {
            block.verify(&*replica.succession()).unwrap();
        }
    }
}

#[test]
fn every_old_address_has_the_standard_terms_and_its_script_and_the_old_vault_is_no_payee() {
    for release in RELEASES {
        let stored = Stored::by(release);
        let head = stored.final_state().convert(&mut Succession::new(stored.genesis.network()));
        let state = head.as_ref().unwrap().state();
        assert!(!state.addresses.is_empty());
        for (id, address) in state.addresses.iter() {
            let output = DepositOutput::new(state.context(address.roster).unwrap(), &address.terms);
            assert_eq!(address.terms, address.terms.standard());
            assert_eq!(*id, AddressId::of(address.roster, &address.terms));
            assert_eq!(OutputKey::of(output.script_pubkey()), Some(address.key));
        }
        for (_, lot) in state.lots.iter() {
            let covenant = state.covenant(&lot.signers).unwrap();
            assert!(state.check_payee(covenant.lot().script_pubkey(), lot.output.value).is_err());
        }
    }
}
