//! Shows where a run's deposits waited, by executing the Quay blocks in its record.
//!
//! `cargo run --release -p audit --example deposit_stages -- out/bank-run`
//!
//! A line is the deposits of one Keelchain block in one Sweep plan. Each stage is in seconds from that
//! block to the harness seeing the stage confirmed, and then in Keelchain blocks.

use std::collections::BTreeMap;
use std::path::PathBuf;

use anyhow::Context;
use audit::record::{self, Entry};
use bitcoin::{OutPoint, Txid};
use quay_state::bridge::{BridgeEvent, PlanStage, SweepPlanId};
use quay_state::{Event, Execution, Genesis, State};

const STAGES: [&str; 7] = ["seen", "planned", "stored", "sent", "mined", "minted", "dropped"];

#[derive(Default)]
struct Plan {
    summary: String,
    /// By their block: how many deposits it has, and when Quay saw the last of them.
    deposits: BTreeMap<u32, (usize, u64)>,
    reached_ms: BTreeMap<&'static str, u64>,
}

#[derive(Default)]
struct Stages {
    blocks_ms: BTreeMap<u32, u64>,
    mined_ms: BTreeMap<Txid, u64>,
    seen_ms: BTreeMap<OutPoint, u64>,
    sweeps: BTreeMap<Txid, SweepPlanId>,
    plans: BTreeMap<SweepPlanId, Plan>,
}

fn main() -> anyhow::Result<()> {
    let folder = PathBuf::from(std::env::args().nth(1).context("name a run's folder")?);
    let genesis = std::fs::read(folder.join(record::GENESIS_FILE))?;
    let (mut state, mut stages) = (Genesis::from_owned_file(genesis)?.state()?, Stages::default());
    for entry in record::entries(&folder)? {
        match entry? {
            Entry::KeelchainBlock(mined) => {
                let block: bitcoin::Block = bitcoin::consensus::deserialize(&mined.block)?;
                let txids = block.txdata.iter().map(|it| (it.compute_txid(), mined.connected_ms));
                stages.mined_ms.extend(txids);
                stages.blocks_ms.insert(mined.height, mined.connected_ms);
            }
            Entry::QuayBlocks { at_ms, run } => {
                for block in run.blocks {
                    let done =
                        Execution::run_without_writes(&state, block.header.slot(), &block.body)?;
                    done.events.iter().for_each(|it| stages.note_event(it, &done.state, at_ms));
                    stages.note_plans(&state, &done.state, at_ms);
                    state = done.state;
                }
            }
            _ => {}
        }
    }
    stages.print();
    Ok(())
}

impl Stages {
    fn reach(&mut self, id: SweepPlanId, stage: &'static str, at_ms: u64) {
        self.plans.entry(id).or_default().reached_ms.entry(stage).or_insert(at_ms);
    }

    fn note_event(&mut self, event: &Event, state: &State, at_ms: u64) {
        match event {
            Event::Bridge(BridgeEvent::DepositSeen { deposit, .. }) => {
                self.seen_ms.insert(*deposit, at_ms);
            }
            Event::Bridge(BridgeEvent::Planned { plan }) => self.note_planned(*plan, state, at_ms),
            Event::Bridge(BridgeEvent::Minted { sweep, .. }) => {
                self.reach(self.sweeps[sweep], "minted", at_ms);
            }
            _ => {}
        }
    }

    fn note_planned(&mut self, id: SweepPlanId, state: &State, at_ms: u64) {
        let Some(row) = state.plans.get(&id) else { return };
        let plan = self.plans.entry(id).or_default();
        let (by, fee_rate) = (row.coordinator.0, row.fee_rate.to_sat_per_vb_ceil());
        plan.summary = format!("{by:>3} {:>4} {fee_rate:>4}", row.lots.len());
        for outpoint in row.sweep.deposits.iter().map(|it| &it.coin.outpoint) {
            let mined = state.deposits.get(outpoint).and_then(|it| it.mined).unwrap_or_default();
            let (count, seen_ms) = plan.deposits.entry(mined.0).or_default();
            (*count, *seen_ms) = (*count + 1, self.seen_ms[outpoint].max(*seen_ms));
        }
        self.sweeps.insert(row.txid, id);
        self.reach(id, "planned", at_ms);
    }

    fn note_plans(&mut self, before: &State, after: &State, at_ms: u64) {
        for (id, _) in before.open_plans.iter() {
            if after.plans.get(id).is_some_and(|plan| after.is_stored(plan)) {
                self.reach(*id, "stored", at_ms);
            }
            match after.open_plans.get(id) {
                Some(PlanStage::Sent { .. }) => self.reach(*id, "sent", at_ms),
                None if !self.plans[id].reached_ms.contains_key("minted") => {
                    self.reach(*id, "dropped", at_ms);
                }
                _ => {}
            }
        }
    }

    fn print(mut self) {
        for (txid, id) in std::mem::take(&mut self.sweeps) {
            if let Some(&at_ms) = self.mined_ms.get(&txid) {
                self.reach(id, "mined", at_ms);
            }
        }
        let titles = STAGES.map(|stage| format!("{stage:>9}")).concat();
        println!("plan  by lots rate block deposits{titles}");
        for (id, Plan { summary, deposits, reached_ms }) in &self.plans {
            for (height, (count, seen_ms)) in deposits {
                let cells = STAGES.map(|stage| {
                    let at_ms = if stage == "seen" { Some(seen_ms) } else { reached_ms.get(stage) };
                    format!("{:>9}", at_ms.map(|at| self.since(*height, *at)).unwrap_or_default())
                });
                println!("{:>4} {summary} {height:>5} {count:>8}{}", id.0, cells.concat());
            }
        }
    }

    fn since(&self, height: u32, at_ms: u64) -> String {
        let blocks = self.blocks_ms.range(height + 1..).filter(|(_, ms)| **ms <= at_ms).count();
        format!("{:.2}/{blocks}", at_ms.saturating_sub(self.blocks_ms[&height]) as f64 / 1e3)
    }
}
