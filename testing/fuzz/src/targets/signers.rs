//! Fuzzes the signing messages that members of the bridge send each other.

use std::sync::Arc;

use cosigner::{Answer, Call, Cosigner, Feed, Identity, Part};
use crew::Crew;
use quay_state::{
    NetworkId, QuayHeight, State,
    bridge::{Approval, LotId, Member, SweepPlanId},
};
use signing::{Aggregator, Batch, frost};
use testkit::world::{RATE, coins};
use tx_graph::{OperatorId, Release};

use crate::{
    Target,
    history::{History, deposits},
};

/// A coordinator's calls while a plan is being signed, to an operator and to a sequencer.
pub fn calls() -> Target {
    let History { blocks, view, world } = History::of(deposits);
    let feed = Feed::new(&world.state);
    feed.update(|own| *own = view);
    let keypairs = [world.cast.operators[0], world.cast.sequencers[0]];
    let find = |keypair| Identity::find(NetworkId([0; 32]), &world.state, keypair).unwrap();
    let members = keypairs.map(find);
    let scene = |(state, _): (State, _)| {
        let plan = *state.open_plans.iter().next()?.0;
        let signers = members.clone().map(Cosigner::new);
        Some((valid_calls(&state, plan, &members[0]), signers, state))
    };
    let scenes = Vec::from_iter(blocks.into_iter().filter_map(scene));
    Box::new(move |tape| {
        let (calls, signers, state) = tape.pick(&scenes);
        let (valid, signer, caller) = (tape.pick(calls), tape.below(2), &members[1]);
        if tape.one_in(16) {
            let sent = caller.envelope(QuayHeight(1), valid.clone());
            let key = node_runtime::ProvenKey(caller.keypair.x_only_public_key().0);
            let copy =
                tape.mangled(&sent).filter(|it| members[0].authenticate(state, it, key).is_ok());
            assert!(copy.is_none_or(|it| (it.caller, it.network) == (sent.caller, sent.network)));
        } else if let Some((from, call)) =
            tape.crossed::<(Member, _)>(&(caller.member, valid.clone()), calls)
            && let Ok(answer) = signers[signer].answer(state, &feed, from, &call)
        {
            if let Call::Seal(approval) = call {
                assert!(state.approved(approval).is_ok(), "it sealed what Quay never approved");
            }
            tape.mangled::<Answer>(&answer);
        }
    })
}

fn valid_calls(state: &State, plan: SweepPlanId, signer: &Identity) -> Vec<Call> {
    let row = state.plans.get(&plan).unwrap();
    let (lot, txid, sweep) = (row.lots[0], row.txid, state.sweep_draft(row).unwrap());
    let seals = [
        Approval::Sweep { plan },
        Approval::Release { lot, txid },
        Approval::Take { lot },
        Approval::PromptTake { lot, operator: tx_graph::OperatorId(0), fee_step: 0 },
        Approval::Redeem { operator: tx_graph::OperatorId(0), txid },
        Approval::Attempt { batch: Default::default(), txid },
    ];
    let mut calls = vec![Call::Heartbeat, Call::Rescue { plan }];
    calls.extend(seals.map(Call::Seal));
    for part in Part::of_sweep(state, row).chain([Part::Graph(lot)]) {
        let cosigner::Task::Covenant(batch) = part.task(state, row, &sweep).unwrap() else {
            continue;
        };
        let (_, own) = batch.begin(&signer.keypair).unwrap();
        let nonces = signing::AggregatedNonces { batch: own.batch, bytes: own.bytes };
        calls.extend([Call::Nonces { plan, part }, Call::Shares { plan, part, nonces }]);
    }
    calls
}

/// A MuSig2 session in which any message may be damaged. It ends in valid signatures or an error.
pub fn sessions() -> Target {
    let cast = testkit::Cast::new(2, 4, 0).unwrap();
    let covenant = cast.context.covenant();
    let story = testkit::stories(&cast)[1](&cast, &mut testkit::imaginary_faucet()).unwrap();
    let mut messages = story.iter().flat_map(|step| step.draft.messages(&covenant.key()));
    let batch = Batch::new(covenant.signers(), vec![messages.next().unwrap()]).unwrap();
    Box::new(move |tape| {
        let mut session = || {
            let (mut aggregator, mut secrets) = (Aggregator::new(batch.clone()), Vec::new());
            for keypair in &cast.operators {
                let (key, (secret, nonces)) =
                    (keypair.x_only_public_key().0, batch.begin(keypair).ok()?);
                aggregator.add_nonces(&key, &tape.mangled(&nonces)?).ok()?;
                secrets.push((key, secret));
            }
            let nonces = aggregator.aggregate_nonces().ok()?;
            for (key, secret) in secrets {
                let shares = secret.sign(&tape.mangled(&nonces)?).ok()?;
                aggregator.add_shares(&key, &tape.mangled(&shares)?).ok()?;
            }
            aggregator.finish().ok()
        };
        if let Some(signatures) = session() {
            batch.verify(&signatures).unwrap();
        }
    })
}

/// The making of a FROST key, or a session under one, in which any message may be damaged.
pub fn frost() -> Target {
    let members = testkit::Cast::new(2, 4, 0).unwrap().sequencers;
    let keys = Vec::from_iter(members.iter().map(|it| it.x_only_public_key().0));
    let mut formation = frost::Formation::new(keys.clone(), 3).unwrap();
    let mut steps = Vec::new();
    while let Some(due) = formation.missing().first().copied() {
        let sender = keys.iter().position(|key| *key == due).unwrap();
        let message = formation.contribution(&members[sender]).unwrap();
        steps.push((formation.clone(), due, message.clone()));
        formation.take(&due, message).unwrap();
    }
    let group = Arc::new(formation.finish().unwrap());
    let shares = Vec::from_iter(members.iter().map(|it| Arc::new(group.share(it).unwrap())));
    let sighash = bitcoin::hashes::Hash::from_byte_array([7; 32]);
    let batch = frost::Batch::new(group.clone(), keys[..3].to_vec(), vec![sighash]).unwrap();
    Box::new(move |tape| {
        if tape.one_in(2) {
            let (mut formation, sender, valid) = tape.pick(&steps).clone();
            let message = tape.crossed(&valid, &steps[0].2);
            if message.is_some_and(|it| formation.take(&sender, it).is_ok()) {
                drop((formation.contribution(&members[0]), formation.finish()));
            }
            return;
        }
        let mut session = || {
            let (mut aggregator, mut secrets) = (frost::Aggregator::new(batch.clone()), Vec::new());
            for (key, share) in keys[..3].iter().zip(&shares) {
                let (secret, nonces) = batch.begin(share.clone(), signing::entropy).ok()?;
                aggregator.add_nonces(key, &tape.mangled(&nonces)?).ok()?;
                secrets.push((key, secret));
            }
            let nonces = aggregator.aggregate_nonces().ok()?;
            for (key, secret) in secrets {
                let shares = secret.sign(&tape.mangled(&nonces)?).ok()?;
                aggregator.add_shares(key, &tape.mangled(&shares)?).ok()?;
            }
            aggregator.finish().ok()
        };
        if let Some(signatures) = session() {
            let message = signing::Message { sighash, tweak: None };
            signing::verify(&group.key(), &[message], &signatures).unwrap();
        }
    })
}

/// Two of the three shares that a Veto needs. No damage to them may make a third.
pub fn veto_shares() -> Target {
    let mut crew = Crew::new(4, 3, vec![coins(100); 4], coins(1_000));
    crew.keep_only(|id| id < 2);
    let world = &mut crew.world;
    let script = world.cast.context.receipt(OperatorId(3)).unwrap().script_pubkey().into();
    let receipts = vec![world.fund(script, coins(1))];
    let (graph, claim) = world.claim(3, LotId(0));
    let release = Release { receipts, funding: Vec::new(), fee_rate: RATE };
    let release = world.cast.seal(release.draft(&world.cast.context, &graph).unwrap()).unwrap();
    let release = world.signed(release, 3).finish().unwrap();
    world.keelchain.submit_package(vec![claim, release]).unwrap();
    crew.run(2);
    let valid = (OperatorId(2), crew.operators[&1].vetoer.shares());
    Box::new(move |tape| {
        let Some((from, shares)) = tape.mangled(&valid) else { return };
        let Some(key) = crew.world.state.key_of(Member::Operator(from)) else { return };
        let vetoer = &mut crew.operators.get_mut(&0).unwrap().vetoer;
        vetoer.hear_shares(key, &shares);
        assert!(vetoer.lacks_shares());
    })
}
