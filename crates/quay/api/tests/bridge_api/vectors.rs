//! Writes what these crates make of some inputs, for the TypeScript client's tests to match.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bitcoin::OutPoint;
use quay_state::bridge::{
    AddressId, BridgeAction, Change, Destination, ReclaimForm, RosterChain, RosterVersion,
    Settings, Statement, WithdrawalId,
};
use quay_state::{Action, Amount, Blob, Digest, Expiry, Network, Nonce, OutputKey, codec};
use serde_json::{Value, json};
use testkit::world::{RATE, coins};
use testkit::{Cast, keypair};
use tx_graph::{
    BridgeScript, Coin, Context, DepositKeys, DepositTerms, FeeCap, OperatorId, Roster, RosterId,
};
use wallet::{DepositAddress, Keys};

use crate::served::Served;
use crate::stories;

const MNEMONIC: &str =
    "legal winner thank year wave sausage worth useful legal winner thank yellow";

#[tokio::test]
async fn every_state_is_reached_and_the_vectors_are_written() {
    let (keys, mut served) = (Keys::from_mnemonic(&MNEMONIC.parse().unwrap()), Served::new());
    let crossings = stories::all().await;
    let reached = BTreeSet::from_iter(crossings.iter().map(|it| it["item"]["state"].as_str()));
    let schemas = json!(quay_api::openapi().components)["schemas"].take();
    let documented = ["DepositState", "WithdrawalState"].map(|name| &schemas[name]["enum"]);
    let documented = documented.iter().flat_map(|it| it.as_array().unwrap()).map(Value::as_str);
    assert_eq!(reached, documented.collect());

    let vectors = json!({
        "parameters": served.get("parameters").await,
        "keys": {
            "mnemonic": MNEMONIC,
            "accountKey": keys.account.id(),
            "account": quay_state::AccountAddress::new(keys.account.id(), true),
            "refundKey": keys.terms().refund_key,
            "address": keys.address(),
            "descriptor": keys.descriptor.to_string(),
            "changeDescriptor": keys.change_descriptor.as_ref().unwrap().to_string(),
            "number": 0,
        },
        "requests": requests(&keys, served.replica.network()),
        "heads": crate::heads::vectors(served.replica.network()),
        "paths": paths(),
        "addresses": addresses(&keys),
        "destinations": destinations(served.world.state.settings()),
        "lineages": ([0, 1].map(roster_chain)),
        "states": reached,
        "crossings": crossings,
        "archive": crate::archive::vectors().await,
    });
    let path = concat!(env!("CARGO_TARGET_TMPDIR"), "/client-vectors.json");
    std::fs::write(path, vectors.to_string()).unwrap();
}

fn requests(keys: &Keys, network: &Network) -> Vec<Value> {
    let (amount, withdrawal) = (Amount::MAX_MONEY, WithdrawalId(300));
    let refund_key = keys.terms().refund_key;
    let paid = [
        Action::transfer(network.sequencers[0], amount),
        BridgeAction::Withdraw { script: keys.script(), amount, fee_max: coins(1) }.into(),
        BridgeAction::WithdrawWithoutDeadline { script: keys.script(), amount, fee_max: coins(1) }
            .into(),
    ];
    let free = [
        BridgeAction::OpenAddress { roster: RosterId(200), refund_key, fast: false },
        BridgeAction::open(RosterId(200), keys.terms()),
        BridgeAction::open(
            RosterId(200),
            DepositTerms { fast: true, fee_cap: FeeCap::High, ..keys.terms() },
        ),
        BridgeAction::Reclaim { withdrawal, form: ReclaimForm::OnQuay },
        BridgeAction::Reclaim { withdrawal, form: ReclaimForm::FromVault },
        BridgeAction::Cancel { withdrawal },
    ];
    let memo = "Rechnung Nº 7 ✓".repeat(9);
    let fee = quay_state::transfer_fee(network.fee, &memo);
    let with_memo = (fee, Action::Transfer { to: network.sequencers[0], amount, memo });
    let actions = paid.map(|action| (network.fee, action)).into_iter().chain([with_memo]);
    let actions = actions.chain(free.map(|action| (Amount::ZERO, action.into())));
    let sign = |(fee, action): (Amount, Action)| {
        [Expiry(1_800_000_000), Expiry::LATEST].map(|it| {
            keys.account.sign_until(network.id, (Nonce(1 << 52), it), fee, action.clone())
        })
    };
    actions
        .flat_map(sign)
        .map(|request| json!({ "id": request.id(), "request": request }))
        .collect()
}

/// Each first byte, before a small number, a large one, one too large, and none.
fn paths() -> Vec<(Blob, Digest)> {
    let ends = [vec![5], codec::encode(&u64::MAX), [&[0xff; 9][..], &[2]].concat(), vec![0xff; 31]];
    let keys = (0..=u8::MAX).flat_map(|first| ends.clone().map(|end| [vec![first], end].concat()));
    keys.map(|key| (key.clone().into(), quay_proof::Leaf::path_of(&key))).collect()
}

fn addresses(keys: &Keys) -> Vec<Value> {
    let sizes = [(1, 1, 0), (2, 4, 0), (3, 4, 0), (7, 4, 1), (40, 12, 0), (40, 12, 5)];
    let casts = sizes.map(|(operators, sequencers, veto)| Cast::new(operators, sequencers, veto));
    let with_terms = |context: &Context, terms: DepositTerms| {
        let address = DepositAddress::new(RosterId(0), context, terms);
        let txid = "0123456789abcdef".repeat(4).parse().unwrap();
        let coin = Coin { outpoint: OutPoint::new(txid, 3), value: coins(1) };
        let refund =
            address.refund(context, coin, (keys.keypair().unwrap(), keys.script()), RATE).unwrap();
        json!({
            "choices": { "fast": terms.fast, "feeCapPercent": terms.fee_cap },
            "address": address.address(),
            "row_key": quay_state::keys::addresses(&AddressId::of(RosterId(0), &terms)).bytes(),
            "coin": { "txid": txid, "vout": 3, "value": coin.value },
            "fee_max": ([100_099, 5_000 * coins(1).to_sat()].map(|units| {
                (units, terms.fee_cap.fee_max(Amount::from_sat(units)))
            })),
            "refund_txid": refund.compute_txid(),
        })
    };
    let describe = |context: &Context| {
        let ejected = Context::new(context.roster().clone(), context.params().clone());
        let ejected = ejected.unwrap().after_an_ejection();
        let scripts = [context, &ejected].into_iter().flat_map(Context::bridge_scripts);
        json!({
            "roster": context.roster(),
            "params": context.params(),
            "deposit_keys": context.deposit_keys(),
            "variants": Vec::from_iter(keys.terms().variants().map(|terms| with_terms(context, terms))),
            "bridge_scripts": BTreeMap::from_iter(scripts),
        })
    };
    let with_each_kind_of_key = |cast: Cast| {
        let seal_key = Some(keypair("seal").x_only_public_key().0);
        let sealed = Roster { seal_key, ..cast.context.roster().clone() };
        let sealed = Context::new(sealed, cast.context.params().clone()).unwrap();
        let described = [describe(&cast.context), describe(&sealed)];
        let shared = sealed.with_deposit_keys(deposit_keys(cast.sequencers.len(), "dealt"));
        described.into_iter().chain(shared.ok().as_ref().map(describe))
    };
    casts.into_iter().map(Result::unwrap).flat_map(with_each_kind_of_key).collect()
}

fn deposit_keys(sequencers: usize, operators: &str) -> DepositKeys {
    let key = |name: &str| keypair(name).x_only_public_key().0;
    let pairs = (0..sequencers / 4 * 6).map(|pair| key(&format!("pair {pair}"))).collect();
    DepositKeys { pairs, operators: key(operators) }
}

/// The rows of each kind of payee, and which amounts it may be paid.
fn destinations(settings: &Settings) -> Vec<Value> {
    use BridgeScript::*;
    let own =
        [Vault, Baton, Receipt, Stake, Connector, Announcement].map(|kind| (Some(kind), false));
    let (least, most, key) = (settings.deposit_min, settings.deposit_max(), OutputKey([7; 32]));
    let describe = |(bridge_script, is_deposit_address)| {
        let destination = Destination { bridge_script, is_deposit_address };
        let amounts = [least - Amount::ONE_SAT, least, most, most + Amount::ONE_SAT];
        json!({
            "key": key,
            "row_keys": [quay_state::keys::bridge_scripts(&key).bytes(), quay_state::keys::address_keys(&key).bytes()],
            "row": bridge_script.map(|kind| Blob::from(codec::encode(&kind))),
            "bridgeScript": bridge_script,
            "isDepositAddress": is_deposit_address,
            "verdicts": amounts.map(|amount| (amount, destination.check(amount, settings).is_ok())),
        })
    };
    own.into_iter().chain([(None, true), (None, false)]).map(describe).collect()
}

/// One change of each kind, after some forgeries of it.
fn roster_chain(veto_operators: u16) -> Value {
    let cast = Cast::new(4, 4, veto_operators).unwrap();
    let founders = RosterVersion::new(cast.context.roster().clone(), cast.context.params().clone());
    let key = |name: &str| keypair(name).x_only_public_key().0;
    let said = |by: u16, statement| founders.sign(&cast.operators[usize::from(by)], statement);
    let admitted = |key, signed_key, count: u16| {
        let consent = |by| (OperatorId(by), said(by, Statement::Admit(signed_key)));
        Change::Admitted { key, consents: (0..count).map(consent).collect::<BTreeMap<_, _>>() }
    };
    let left = |by| Change::Left { operator: OperatorId(1), signature: said(by, Statement::Leave) };
    let signature = said(2, Statement::Rotate(key("heir")));
    let rotated = |key| Change::Rotated { operator: OperatorId(2), key, signature };
    let (new, old) = (key("newcomer"), cast.operators[0].x_only_public_key().0);
    let needed = founders.consents_needed() as u16;
    let false_admissions =
        vec![admitted(new, new, needed - 1), admitted(key("thief"), new, 4), admitted(old, old, 4)];
    let seated_after = |changes: &[Change]| {
        let mut chain = RosterChain::new(Arc::new(RosterVersion::new(
            founders.roster().clone(),
            founders.params().clone(),
        )));
        changes.iter().for_each(|change| chain.extend(change.clone()).unwrap());
        chain.latest().operators_digest()
    };
    let dealt = |keys, (by, signed_key, seated)| Change::DepositKeys {
        keys,
        dealer: OperatorId(by),
        signature: said(by, Statement::Deal(key(signed_key), seated)),
    };
    let (first, later) = (seated_after(&[]), seated_after(&[admitted(new, new, needed), left(1)]));
    let (first_keys, later_keys) = (deposit_keys(4, "first"), deposit_keys(4, "later"));
    let first_dealing = dealt(first_keys.clone(), (0, "first", first));
    let doubled = DepositKeys { pairs: vec![key("pair 0"); 6], ..later_keys.clone() };
    let false_dealings = vec![
        first_dealing.clone(),
        dealt(deposit_keys(4, "thief"), (0, "later", later)),
        dealt(later_keys.clone(), (1, "later", later)),
        dealt(deposit_keys(8, "later"), (0, "later", later)),
        dealt(doubled, (0, "later", later)),
    ];
    // With the veto on, even a true dealing is refused.
    let if_no_veto = |change: Change, mut forgeries: Vec<Change>| match veto_operators {
        0 => (change, forgeries),
        _ => {
            forgeries.push(change);
            (Change::SealKey(key("another seal")), forgeries)
        }
    };
    // Operator 0 alone consents, when the others that sit are 4 and 5.
    let without = |retired: &[(u16, u16)]| {
        let retirement = |&(id, signed_id): &(u16, u16)| {
            let signature = said(0, Statement::Retire(OperatorId(signed_id)));
            (OperatorId(id), quay_state::bridge::Retirement { asker: OperatorId(0), signature })
        };
        let consents = [(OperatorId(0), said(0, Statement::Admit(key("last"))))].into();
        Change::AdmittedWithout {
            key: key("last"),
            consents,
            retired: retired.iter().map(retirement).collect(),
        }
    };
    let false_retirements =
        [&[(4, 4)][..], &[(4, 4), (5, 4)], &[(4, 4), (3, 3)], &[(4, 4), (0, 0)]];
    let story = [
        (Change::SealKey(key("first seal")), vec![first_dealing.clone()]),
        if_no_veto(first_dealing, Vec::new()),
        (admitted(new, new, needed), false_admissions),
        (left(1), vec![left(0)]),
        if_no_veto(dealt(later_keys, (0, "later", later)), false_dealings),
        (rotated(key("heir")), vec![rotated(key("thief")), left(1)]),
        (Change::Ejected(vec![OperatorId(3)]), Vec::new()),
        (Change::SealKey(key("seal")), Vec::new()),
        (Change::Committee(["a", "b", "c", "d"].map(key).into()), Vec::new()),
        if_no_veto(without(&[(4, 4), (5, 5)]), false_retirements.map(without).into()),
    ];
    let (mut last, mut steps) = (None::<RosterVersion>, Vec::new());
    for (change, forgeries) in story {
        let roster_version = last.as_ref().unwrap_or(&founders);
        assert!(forgeries.iter().all(|forgery| roster_version.amend(forgery.clone()).is_err()));
        let next = roster_version.amend(change.clone()).unwrap();
        let (row, roster) = (Blob::from(codec::encode(&next)), next.roster());
        steps.push(
            json!({ "row": row, "change": change, "roster": roster, "deposit_keys": next.deposit_keys(), "forgeries": forgeries }),
        );
        last = Some(next);
    }
    json!({ "founders": founders.roster(), "params": founders.params(), "steps": steps })
}
