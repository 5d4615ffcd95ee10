//! A scenario's genesis, on both ledgers.

use bitcoin::Amount;
use keelchain::Ledger;
use quay_state::{
    AccountId, AccountKey, Digest, Genesis, GenesisBuilder, Rules, State,
    bridge::{FoundersKeys, Member},
};
use testkit::{
    Cast,
    founding::{Endowment, fund, plant_trees},
};
use tx_graph::{Coin, Context, OperatorId, output::KeyOutput};

use crate::{Cheat, Scenario, Seat, scenario::USERS};

/// Small blocks fill up with few transactions, which keeps storms and fee spikes cheap to run.
const BLOCK_VBYTES: u32 = 5_000;

/// As in `scenarios/long-squeeze.toml`. A squeeze fills it within ten blocks.
const SQUEEZED_MEMPOOL_BLOCKS: u64 = 5;

const FEE: Amount = Amount::from_sat(10);

/// Signatures on requests are the sequencer's to check, before the ledger sees them. So an account
/// here needs no key.
pub(crate) fn account(seat: Seat) -> AccountId {
    account_key(seat).id()
}

pub(crate) fn account_key(seat: Seat) -> AccountKey {
    AccountKey::from_seed(Digest::of("simulation/seat", &format!("{seat:?}")).0)
}

pub(crate) fn user_account(user: usize) -> AccountId {
    AccountId(Digest::of("simulation/user", &user).0)
}

pub(crate) fn lender_account(lender: usize) -> AccountId {
    AccountId(Digest::of("simulation/lender", &lender).0)
}

/// All that exists before the first tick.
pub(crate) struct Founded {
    pub(crate) cast: Cast,
    pub(crate) keelchain: Ledger,
    pub(crate) state: State,
    /// A coin of the depositors' for each of the scenario's deposits.
    pub(crate) purses: Vec<Coin>,
}

pub(crate) fn found(scenario: &Scenario) -> anyhow::Result<Founded> {
    let (settings, params) = (scenario.settings.clone(), &scenario.settings.params);
    let cast =
        Cast::new(scenario.operator_keys(), scenario.sequencers.into(), params.veto_operators)?;
    let mut cast = cast.without_sessions();
    // The other seeds that want a FROST key have their sequencers make it on Quay.
    if settings.frost_rescue && scenario.seed.is_multiple_of(2) {
        cast = cast.with_frost()?;
    }
    // The books tell every operator's scripts from this context, the newcomers' too.
    let mut roster = cast.context.roster().clone();
    let newcomers = roster.operators.split_off(&OperatorId(scenario.operators));
    cast.context = Context::new(roster, params.clone())?.with_former(&newcomers);
    let context = &cast.context;
    let mut keelchain = new_keelchain(scenario);
    let ids = || (0..scenario.operators).map(OperatorId);

    let lots = scenario.lots.iter().map(|value| context.covenant().lot().holding(*value));
    let lots = fund(&mut keelchain, lots.collect());
    let batons =
        fund(&mut keelchain, vec![context.baton().holding(settings.baton_value); scenario.lanes]);
    let unit = scenario.wallet / scenario.wallet_shares.iter().sum::<u64>();
    let wallets = ids().chain(newcomers.keys().copied()).flat_map(|id| {
        scenario.wallet_shares.iter().map(move |it| Ok(context.wallet(id)?.holding(unit * *it)))
    });
    fund(&mut keelchain, wallets.collect::<Result<_, tx_graph::Error>>()?);
    let depositors = KeyOutput::wallet(cast.user.x_only_public_key().0);
    let purses = scenario.deposits.iter().map(|it| depositors.holding(it.value + Amount::ONE_BTC));
    let purses = fund(&mut keelchain, purses.collect());
    let stake_outputs = scenario.lots.len() as u32 + scenario.spare_stake_outputs;
    let stake_trees = plant_trees(&cast, stake_outputs, |roots| fund(&mut keelchain, roots))?;

    let bond = settings.bond;
    let mut builder = GenesisBuilder::default();
    let free = scenario.lots.iter().copied().sum::<Amount>()
        - scenario.lenders.iter().copied().sum()
        - bond * scenario.operators.into()
        - (bond + FEE) * newcomers.len() as u64;
    newcomers.keys().for_each(|id| builder.fund(account(Member::Operator(*id).into()), bond + FEE));
    (0..).zip(&scenario.lenders).for_each(|(nth, it)| builder.fund(lender_account(nth), *it));
    (0..USERS).for_each(|user| builder.fund(user_account(user), free / USERS as u64));
    let operators = ids().map(|id| (id, (account(Member::Operator(id).into()), bond))).collect();
    let endowment = Endowment {
        settings,
        operators,
        lots,
        batons,
        adds_lanes: scenario.adds_lanes,
        stake_trees,
    };
    endowment.found(&cast, &mut keelchain, &mut builder)?;
    // Half of the seeds that start with a FROST key make their deposit keys on Quay, as after an upgrade.
    let made_ahead = FoundersKeys::make(builder.state().latest_roster_version(), &cast.signers());
    if let Some(keys) = made_ahead.filter(|_| scenario.seed.is_multiple_of(4)) {
        builder.add_deposit_keys(&keys);
    }
    let sequencers = scenario.seats().into_iter().take(scenario.sequencers.into()).map(account);
    let rules = Rules { sequencers: sequencers.collect(), turn_ms: 1, fee: FEE, devnet: true };
    let state = Genesis::new(rules, builder.state()).state()?;
    Ok(Founded { cast, keelchain, state, purses })
}

fn new_keelchain(scenario: &Scenario) -> Ledger {
    let mut rules =
        keelchain::Rules { block_vbytes: BLOCK_VBYTES, seed: scenario.seed, ..Default::default() };
    let is_flooded = scenario.cheats.values().any(|it| it.contains(&Cheat::RaiseFloor));
    if scenario.is_squeezed() || is_flooded {
        rules.mempool_vbytes = SQUEEZED_MEMPOOL_BLOCKS * u64::from(BLOCK_VBYTES);
    }
    if scenario.is_squeezed() {
        rules.stranger_patience_blocks = u32::MAX;
    }
    Ledger::new(rules)
}
