//! Production timeouts, three honest operators at work and the production watcher. Operator 3 cheats.

use bitcoin::{
    Amount, FeeRate, OutPoint, ScriptBuf, Transaction, TxIn, TxOut, absolute::LockTime,
    transaction::Version,
};
use crew::{Crew, Watch};
use params::Params;
use quay_state::bridge::{Alarm, LotId};
use testkit::{
    Cast,
    world::{Size, World, coins},
};
use tx_graph::{ClaimGraph, Context, OperatorId};

use super::stranger::report_fees;

pub const CHEAT: u16 = 3;
const TAKE_VBYTES: u64 = 195;

pub struct AuditStage {
    pub crew: Crew,
    watch: Watch,
}

/// Four operators and four sequencers, whose thieves seal their own Takes.
pub fn cast(veto_operators: u16) -> Cast {
    cast_of(4, veto_operators)
}

pub fn cast_of(operators: u16, veto_operators: u16) -> Cast {
    Cast::new(operators, 4, veto_operators).unwrap().forging_take_seals()
}

/// [`Crew::small`], whose thieves seal their own Takes.
pub fn small_crew() -> Crew {
    Crew::of(cast(0), vec![coins(100); 12], coins(1_000))
}

pub fn production_cast() -> Cast {
    production_cast_with_veto(0)
}

pub fn production_cast_with_veto(veto_operators: u16) -> Cast {
    let mut cast = cast(veto_operators);
    let params = Params { veto_operators, ..Params::production() };
    cast.context = Context::new(cast.context.roster().clone(), params).unwrap();
    cast
}

pub fn production_world(lots: Vec<Amount>) -> World {
    world_of(production_cast(), lots)
}

pub fn production_world_with_veto(lots: Vec<Amount>) -> World {
    world_of(production_cast_with_veto(2), lots)
}

fn world_of(cast: Cast, lots: Vec<Amount>) -> World {
    World::sized(cast, |_| {}, &Size { lots, lanes: 3, stake_outputs: 64 })
}

impl AuditStage {
    /// Each honest operator has 1,000 coins.
    pub fn new(lots: Vec<Amount>) -> Self {
        Self::with_veto(0, lots)
    }

    pub fn with_veto(veto_operators: u16, lots: Vec<Amount>) -> Self {
        let mut crew = Crew::small();
        crew.world = world_of(production_cast_with_veto(veto_operators), lots);
        let wallet = |id| crew.world.cast.context.wallet(OperatorId(id)).unwrap();
        let floats = Vec::from_iter((0..CHEAT).map(|id| wallet(id).holding(coins(1_000))));
        crew.world.keelchain.faucet(&floats).unwrap();
        crew.world.mine(1);
        (0..=CHEAT).for_each(|id| crew.restart(id));
        crew.keep_only(|id| id != CHEAT);
        let mut stage = Self { watch: Watch::new(&crew.world), crew };
        stage.run(12);
        stage
    }

    /// The two ways to keep a lot whose Challenge costs more than operators bid for one: the seal,
    /// and with the veto on, a Veto alone.
    pub fn past_the_challenge(lots: Vec<Amount>) -> [Self; 2] {
        let mut sealed = Self::new(lots.clone());
        sealed.world().cast.forges_take_seals = false;
        [sealed, Self::with_veto(1, lots)]
    }

    pub fn world(&mut self) -> &mut World {
        &mut self.crew.world
    }

    pub fn run(&mut self, blocks: u32) {
        for _ in 0..blocks {
            self.work();
            self.world().mine(1);
        }
    }

    /// All that honest parties do between two blocks.
    pub fn work(&mut self) {
        let going = self.world().keelchain.estimate_units_per_vbyte();
        report_fees(self.world(), going as u32);
        self.watch.round(&mut self.crew);
        self.crew.work();
    }

    /// Mines the cheat's Claims on these lots in one block. It has no credit, and asks Quay nothing.
    pub fn claim_falsely(&mut self, lots: &[LotId]) -> Vec<(LotId, ClaimGraph)> {
        let claims = Vec::from_iter(lots.iter().map(|lot| (*lot, self.world().claim(CHEAT, *lot))));
        for (_, (_, claim)) in &claims {
            let keelchain = &mut self.world().keelchain;
            let fee = bitcoin::SignedAmount::from_sat(20 * params::CLAIM_VBYTES as i64);
            keelchain.prioritise(claim.compute_txid(), fee).unwrap();
            keelchain.submit(claim.clone()).unwrap();
        }
        self.world().mine(1);
        claims.into_iter().map(|(lot, (graph, _))| (lot, graph)).collect()
    }

    /// Sits out what is left of the window, sends the Takes, and returns what Quay finds stolen.
    pub fn take_in_time(&mut self, claims: &[(LotId, ClaimGraph)]) -> Amount {
        let chain = self.crew.world.keelchain.chain();
        let claimed = chain.transaction(&claims[0].1.claim().txid()).unwrap().height;
        let (opens, tip) =
            (claimed + u32::from(Params::production().release_blocks), chain.tip().height);
        self.run(claimed + 143 - tip);
        let chain = self.crew.world.keelchain.chain();
        let sizes = (opens..claimed + 144).map(|height| {
            chain.at(height).unwrap().transactions[1..].iter().map(|it| it.vbytes()).sum::<u64>()
        });
        println!("the fullest block of the window held {} vbytes", sizes.max().unwrap());
        println!("the watcher's last Challenge: {:?}", self.watch.refusal);
        for (lot, graph) in claims {
            let world = &mut self.crew.world;
            let outbid = graph.challenge_draft().fee().to_sat() / TAKE_VBYTES;
            let rate = outbid.max(world.keelchain.estimate_units_per_vbyte()) * 2;
            let signatures = world.state.graphs.get(lot).unwrap().claims[&OperatorId(CHEAT)];
            let loot = world.cast.context.wallet(OperatorId(CHEAT)).unwrap().script_pubkey();
            let take = graph.take(&signatures, loot, FeeRate::from_sat_per_vb(rate).unwrap());
            let take = world.finish_take(take.unwrap(), CHEAT);
            let _may_be_challenged = world.keelchain.submit(take);
        }
        self.world().must_be_solvent = false;
        self.run(7);
        let stolen = self.crew.world.state.alarms.iter().map(|(_, alarm)| match alarm {
            Alarm::LotStolen { value, .. } => *value,
            _ => Amount::ZERO,
        });
        stolen.sum()
    }
}

pub fn anchor(value: Amount) -> TxOut {
    TxOut { value, script_pubkey: ScriptBuf::new_p2a() }
}

/// Confirmed coins of a stranger's. It keeps them in anchors, to spare the test its signatures.
pub fn coins_of_stranger(world: &mut World, value: Amount, count: usize) -> Vec<OutPoint> {
    let outpoints = world.keelchain.faucet(&vec![anchor(value); count]).unwrap();
    while outpoints.iter().any(|it| world.keelchain.chain().coin(it).is_none()) {
        world.mine(1);
    }
    outpoints
}

pub fn padding(bytes: usize) -> TxOut {
    TxOut { value: Amount::ZERO, script_pubkey: [vec![0x6a], vec![0; bytes]].concat().into() }
}

pub fn spend(inputs: &[OutPoint], kept: &[Amount], padding_bytes: usize) -> Transaction {
    Transaction {
        version: Version::TWO,
        lock_time: LockTime::ZERO,
        input: inputs.iter().map(|it| TxIn { previous_output: *it, ..TxIn::default() }).collect(),
        output: kept.iter().copied().map(anchor).chain([padding(padding_bytes)]).collect(),
    }
}
