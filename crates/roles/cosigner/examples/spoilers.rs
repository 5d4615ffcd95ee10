//! How long hostile signers can hold deposits up, under the ledger's real rules for planning and
//! the sequencers' real listing code. Signing is only a delay here, and Keelchain only its facts. See
//! `journal/signer-availability.md`.
//!
//! `cargo run --release -p cosigner --example spoilers`

use std::{collections::BTreeMap, error::Error, sync::Arc};

use bitcoin::{Amount, BlockHash, OutPoint, Txid, hashes::Hash};
use cosigner::attendance::{Lister, is_published};
use params::KeelHeight;
use quay_state::{
    AccountKey, Body, Execution, Genesis, GenesisBuilder, NetworkId, Nonce, Rules, SequencerIndex,
    Slot, State, bridge::*, codec,
};
use testkit::Cast;
use tx_graph::{Claimant, Coin, GraphSignatures, OperatorId, RosterId, StakeTree};

const OPERATORS: u16 = 40;
const SEQUENCERS: u8 = 12;
const STEP_MS: u64 = 100;
/// Signing a plan, or finding a bad share in it.
const SIGNING_MS: u64 = 300;
/// Giving up on a silent signer.
const PATIENCE_MS: u64 = 1_100;
const DEPOSITS_A_BLOCK: u32 = 12;
const LOAD_BLOCKS: u32 = 200;
const DRAIN_BLOCKS: u32 = 40;

type Outcome<T> = Result<T, Box<dyn Error>>;

/// Cheats answer heartbeats.
#[derive(Debug, Clone, Copy)]
struct Attack {
    cheats: u16,
    tactic: Tactic,
    noticed_after_ms: u64,
}

#[derive(Debug, Clone, Copy, PartialEq)]
enum Tactic {
    Together,
    /// Only one spoils each plan, so that only one is struck.
    InTurn,
    /// In turn, and each for three coordinators only, which is too few to be left out of all plans.
    Rationed,
    /// In turn, and only where the cheat has no strike, so that no listing lasts over a block.
    Sparing,
}

impl Attack {
    fn spoilers(self, state: &State, plan: &SweepPlan) -> Vec<Member> {
        let is_its_job = |id: &OperatorId| id.0 % 4 == u16::from(plan.coordinator.0 % 4);
        let cheats = plan.signers.operators.iter().filter(|id| id.0 < self.cheats);
        let cheats = cheats.filter(|id| self.tactic != Tactic::Rationed || is_its_job(id));
        let struck = state.list_of(plan.coordinator).map(|list| &list.struck);
        let is_struck =
            |id: &OperatorId| struck.is_some_and(|all| all.contains(&Member::Operator(*id)));
        let cheats = cheats.filter(|id| self.tactic != Tactic::Sparing || !is_struck(id));
        let count = if self.tactic == Tactic::Together { usize::MAX } else { 1 };
        cheats.take(count).copied().map(Member::Operator).collect()
    }
}

struct Run {
    state: State,
    listers: Vec<Lister>,
    time_ms: u64,
    height: u64,
    /// When each plan that is being signed was first seen.
    begun_ms: BTreeMap<SweepPlanId, u64>,
    sent: Vec<Arc<SweepPlan>>,
    waits_blocks: Vec<u32>,
    spoiled: u64,
}

fn key(member: Member) -> AccountKey {
    AccountKey::from_seed(match member {
        Member::Sequencer(index) => [index.0; 32],
        Member::Operator(id) => [100 + id.0 as u8; 32],
    })
}

fn block(height: u32) -> KeelBlockId {
    KeelBlockId { height: KeelHeight(height), hash: BlockHash::hash(&height.to_le_bytes()) }
}

fn outpoint(name: impl std::fmt::Debug) -> OutPoint {
    OutPoint::new(Txid::hash(format!("{name:?}").as_bytes()), 0)
}

fn found(cast: &Cast, deposits_per_sweep: u32) -> Outcome<State> {
    let settings = Settings { deposits_per_sweep, ..Settings::new(cast.context.params().clone()) };
    let ids = || (0..OPERATORS).map(OperatorId);
    let stake_size = |owner| match owner {
        Claimant::Quay => settings.params.quay_stake_size(),
        Claimant::Operator(_) => settings.params.default_stake_size(),
    };
    let tree = |owner| StakeTree {
        owner,
        root: outpoint(owner),
        stake_size: stake_size(owner),
        count: 12_288,
    };
    let baton = |lane| Coin { outpoint: outpoint(lane), value: settings.baton_value };
    let mut builder = GenesisBuilder::default();
    builder.found_bridge(Founding {
        adds_lanes: false,
        stake_size: None,
        roster: cast.context.roster().clone(),
        seal_group: None,
        operators: ids().map(|id| (id, (key(Member::Operator(id)).id(), Amount::ZERO))).collect(),
        tip: block(6),
        buried: block(1),
        batons: vec![baton(0), baton(1)],
        stake_trees: ids().map(Claimant::Operator).chain([Claimant::Quay]).map(tree).collect(),
        lots: Vec::new(),
        settings: settings.clone(),
    })?;
    let sequencers = (0..SEQUENCERS).map(|it| key(Member::Sequencer(SequencerIndex(it))).id());
    let rules = Rules {
        sequencers: sequencers.collect(),
        turn_ms: STEP_MS,
        fee: Amount::ZERO,
        devnet: true,
    };
    Ok(Genesis::new(rules, builder.state()).state()?)
}

impl Run {
    fn execute(
        &mut self,
        facts: Option<Facts>,
        actions: Vec<(Member, BridgeAction)>,
    ) -> Outcome<()> {
        self.height += 1;
        let sign = |(nth, (by, action)): (u64, (Member, BridgeAction))| {
            key(by).sign(
                NetworkId([0; 32]),
                Nonce(self.height << 16 | nth),
                Amount::ZERO,
                action.into(),
            )
        };
        let requests = (0..).zip(actions).map(sign).collect();
        let body = Body { facts: facts.map(|facts| codec::encode(&facts).into()), requests };
        let proposer = SequencerIndex((self.height % u64::from(SEQUENCERS)) as u8);
        let slot = Slot::new(quay_state::QuayHeight(self.height), self.time_ms, proposer);
        self.state = Execution::run(&self.state, slot, &body)?.state;
        Ok(())
    }

    /// Mines the Sweeps that were sent, and `deposits` new deposits.
    fn mine(&mut self, deposits: u32) -> Outcome<()> {
        let tip = block(self.state.tip().0 + 1);
        let (height, mut spends) = (tip.height, Vec::new());
        for plan in self.sent.drain(..) {
            let outpoints: Vec<_> = plan.sweep.deposits.iter().map(|it| it.coin.outpoint).collect();
            let mined = outpoints.iter().filter_map(|it| self.state.deposits.get(it)?.mined);
            self.waits_blocks.extend(mined.map(|mined| height.since(mined)));
            spends.push(Spend {
                by: Mined { txid: plan.txid, height },
                outpoints,
                refunds: Vec::new(),
            });
        }
        let key = *self.state.address_keys.iter().next().ok_or("no address is open")?.0;
        let arrival = |nth| Arrival {
            outpoint: outpoint((height, nth)),
            value: Amount::ONE_BTC,
            key,
            height,
        };
        let facts = Facts {
            tip,
            buried: block(height.0 - 5),
            arrivals: (0..deposits).map(arrival).collect(),
            spends,
            vanished: Vec::new(),
            unspent: Vec::new(),
            false_claims: Vec::new(),
            double_spenders: Vec::new(),
            stake_donations: Vec::new(),
            late_donations: Vec::new(),
            unapproved_commitments: Vec::new(),
            is_partial: false,
            reached: None,
            time_s: u32::MAX,
        };
        self.execute(Some(facts), Vec::new())?;
        let lists = self.lists_to_publish();
        self.execute(None, lists)
    }

    fn lists_to_publish(&mut self) -> Vec<(Member, BridgeAction)> {
        let state = &self.state;
        let publish = |(seat, lister): (SequencerIndex, &mut Lister)| {
            let list = Box::new(lister.list(state));
            let is_due = !is_published(state, seat, &list);
            is_due.then_some((Member::Sequencer(seat), BridgeAction::PublishList(list)))
        };
        state.sequencers().zip(&mut self.listers).filter_map(publish).collect()
    }

    /// Lets one step pass for the coordinators. Returns whether any plan was being signed.
    fn coordinate(&mut self, attack: Attack) -> Outcome<bool> {
        let (mut actions, mut is_busy) = (Vec::new(), false);
        let signing =
            self.state.open_plans.iter().filter(|it| matches!(it.1, PlanStage::Signing { .. }));
        for (&id, plan) in signing.filter_map(|(id, _)| Some((id, self.state.plans.get(id)?))) {
            is_busy = true;
            let age_ms = self.time_ms - *self.begun_ms.entry(id).or_insert(self.time_ms);
            let members = attack.spoilers(&self.state, plan);
            let by = Member::Sequencer(plan.coordinator);
            if members.is_empty() && age_ms >= SIGNING_MS {
                let signatures =
                    Arc::new(GraphSignatures { claims: BTreeMap::new(), escapes: Vec::new() });
                actions.push((by, BridgeAction::StoreGraph { lot: plan.lots[0], signatures }));
                actions.push((by, BridgeAction::SweepSent { plan: id }));
                self.sent.push(plan.clone());
            } else if !members.is_empty() && age_ms >= attack.noticed_after_ms {
                let lister = &mut self.listers[usize::from(plan.coordinator.0)];
                for member in members {
                    lister.note_spoiler(&self.state, plan, member);
                    lister.note_answer(member, false);
                }
                self.spoiled += 1;
            }
        }
        actions.extend(self.lists_to_publish());
        self.execute(None, actions)?;
        self.time_ms += STEP_MS;
        Ok(is_busy)
    }
}

fn play(cast: &Cast, attack: Attack, (block_ms, per_plan): (u64, u32)) -> Outcome<String> {
    let (begun_ms, sent, waits_blocks) = Default::default();
    let state = found(cast, per_plan)?;
    let mut run = Run {
        listers: state.sequencers().map(|seat| Lister::new(seat, &state)).collect(),
        state,
        time_ms: 0,
        height: 0,
        begun_ms,
        sent,
        waits_blocks,
        spoiled: 0,
    };
    let open = BridgeAction::OpenAddress {
        roster: RosterId(0),
        refund_key: cast.user.x_only_public_key().0,
        fast: false,
    };
    run.execute(None, vec![(Member::Operator(OperatorId(0)), open)])?;
    for nth in 0..LOAD_BLOCKS + DRAIN_BLOCKS {
        let next_block_ms = run.time_ms + block_ms;
        run.mine(if nth < LOAD_BLOCKS { DEPOSITS_A_BLOCK } else { 0 })?;
        while run.time_ms < next_block_ms && run.coordinate(attack)? {}
        run.time_ms = next_block_ms;
    }
    if run.waits_blocks.is_empty() && run.spoiled == 0 {
        return Err("Quay planned no Sweep, so this bridge's genesis lacks something".into());
    }
    let waits = &mut run.waits_blocks;
    waits.sort_unstable();
    let at =
        |percent: usize| waits.get(waits.len().saturating_sub(1) * percent / 100).unwrap_or(&0);
    let unswept = (LOAD_BLOCKS * DEPOSITS_A_BLOCK) as usize - waits.len();
    Ok(format!("{} | {} | {} | {unswept} | {}", at(50), at(99), at(100), run.spoiled))
}

fn main() -> Outcome<()> {
    let cast = Cast::new(OPERATORS, SEQUENCERS.into(), 0)?;
    println!(
        "| block | deposits a plan | cheats | how | wait p50 | p99 | max | left to refund | plans spoiled |"
    );
    println!("| --- | --- | --- | --- | --- | --- | --- | --- | --- |");
    let ways = [
        ("silent", Tactic::Together, PATIENCE_MS),
        ("bad shares in turn", Tactic::InTurn, SIGNING_MS),
        ("silent in turn", Tactic::InTurn, PATIENCE_MS),
        ("silent, rationed", Tactic::Rationed, PATIENCE_MS),
        ("silent, sparing", Tactic::Sparing, PATIENCE_MS),
    ];
    for pace @ (block_ms, per_plan) in
        [(2_000, 1), (2_000, DEPOSITS_A_BLOCK), (600_000, DEPOSITS_A_BLOCK)]
    {
        for (how, tactic, noticed_after_ms) in ways {
            for cheats in [1, 10, 39] {
                let figures = play(&cast, Attack { cheats, tactic, noticed_after_ms }, pace)?;
                println!("| {} s | {per_plan} | {cheats} | {how} | {figures} |", block_ms / 1_000);
            }
        }
    }
    Ok(())
}
