//! Helpers that several stories need.

use bitcoin::{Amount, BlockHash, FeeRate, OutPoint, TxOut, hashes::Hash};
use tx_graph::{
    Claimant, Coin, Covenant, DepositTerms, Draft, Error, GraphSignatures, Lot, LotGraph, LotPlan,
    OperatorId, RosterId, StakeTree, Sweep, SweepPath, SweptDeposit,
    output::{DepositOutput, KeyOutput},
};

use crate::{Cast, Faucet, Step, imaginary_faucet};

/// The operator whom the stories follow.
pub(super) const HERO: OperatorId = OperatorId(0);
pub(super) const FEE_RATE: FeeRate = FeeRate::from_sat_per_vb_u32(10);
/// What a baton or a funding coin holds.
pub(super) const POCKET: Amount = Amount::from_sat(1_000_000);

/// An output that a step is known to have.
pub(super) fn coin(draft: &Draft, vout: u32) -> Coin {
    draft.coin(vout).expect("the story built the transaction with this output")
}

pub(super) fn user_wallet(cast: &Cast) -> KeyOutput {
    KeyOutput::wallet(cast.user.x_only_public_key().0)
}

pub(super) fn terms(cast: &Cast) -> DepositTerms {
    cast.terms([7; 32])
}

pub(super) fn deposit(cast: &Cast, faucet: Faucet<'_>, path: SweepPath) -> SweptDeposit {
    let terms = terms(cast);
    let coin = faucet(DepositOutput::new(&cast.context, &terms).holding(Amount::ONE_BTC));
    SweptDeposit { roster: RosterId(0), terms, coin, path }
}

/// The Sweep of a bridge's first plan, under its founders.
pub fn first_sweep(
    deposits: Vec<SweptDeposit>,
    escape_outputs: &[Coin],
    lots: Vec<Amount>,
) -> Sweep {
    let roster = RosterId(0);
    let escape_outputs = escape_outputs.iter().map(|coin| (Default::default(), *coin)).collect();
    Sweep { plan: 0, day: 0, roster, deposits, escape_outputs, lots, migrated: None }
}

/// Sweeps into `lots` equal lots, at the normal fee rate, and signs by whichever paths it takes.
pub(super) fn sweep(
    cast: &Cast,
    covenant: &Covenant,
    deposits: Vec<SweptDeposit>,
    escape_outputs: Vec<Coin>,
    lots: usize,
) -> Result<Draft, Error> {
    let contexts = |_| Some(&cast.context);
    let held: Amount = deposits
        .iter()
        .map(|deposit| &deposit.coin)
        .chain(&escape_outputs)
        .map(|coin| coin.value)
        .sum();
    let mut sweep = first_sweep(deposits, &escape_outputs, vec![Amount::ZERO; lots]);
    let vbytes = sweep.vbytes(contexts)?;
    let fee = FEE_RATE.fee_vb(vbytes).ok_or(Error::Overflow)?;
    sweep.lots.fill((held - fee) / lots as u64);
    let draft = sweep.draft(covenant, contexts)?;
    assert_eq!(
        (draft.txid(), draft.vbytes()),
        (sweep.txid(covenant, contexts)?, vbytes),
        "the shortcuts agree"
    );
    let rescuers = cast.context.params().assisting_operators(cast.operators.len());
    let draft = cast.operators[..rescuers].iter().try_fold(draft, Draft::sign)?;
    cast.seal(cast.sign_by_covenant(draft)?)
}

/// A lot in the vault with its signed graph, and the steps that put it and one stake output on
/// Keelchain.
pub(super) struct Vault {
    pub(super) steps: Vec<Step>,
    pub(super) lot: Lot,
    pub(super) graph: LotGraph,
    pub(super) signatures: GraphSignatures,
}

impl Vault {
    /// Every operator gets its part of the graph, but only `claimant`'s stake output is real.
    pub(super) fn new(
        cast: &Cast,
        faucet: Faucet<'_>,
        covenant: &Covenant,
        path: SweepPath,
        claimant: Claimant,
    ) -> Result<Self, Error> {
        let (context, params) = (&cast.context, cast.context.params());
        let sweep = sweep(cast, covenant, vec![deposit(cast, faucet, path)], Vec::new(), 1)?;
        let Coin { outpoint, value } = coin(&sweep, 0);
        let mut steps = vec![match path {
            SweepPath::Covenant => Step::new("Sweep, 1 deposit", sweep)?,
            SweepPath::Rescue(_) => Step::new("Sweep, 1 deposit by rescue", sweep)?,
        }];

        let mut imaginary = imaginary_faucet();
        let mut imagine = |value| imaginary(TxOut { value, ..TxOut::NULL });
        let mut plan = LotPlan {
            lot: Lot { number: 1, outpoint, value, planned_at: BlockHash::all_zeros() },
            stake_outputs: context
                .roster()
                .operators
                .keys()
                .map(|id| (*id, imagine(params.default_stake_size())))
                .collect(),
            quay_stake_output: (!params.veto_is_on()).then(|| imagine(params.quay_stake_size())),
        };
        match claimant {
            Claimant::Operator(id) => {
                let size = params.default_stake_size();
                plan.stake_outputs
                    .insert(id, grow_stake_output(cast, faucet, claimant, size, &mut steps)?);
            }
            Claimant::Quay => {
                plan.quay_stake_output = Some(grow_stake_output(
                    cast,
                    faucet,
                    claimant,
                    params.quay_stake_size(),
                    &mut steps,
                )?)
            }
        }
        let graph = LotGraph::new(context, covenant, &plan)?;
        Ok(Self { lot: plan.lot, steps, signatures: cast.sign_graph(covenant, &graph)?, graph })
    }
}

fn grow_stake_output(
    cast: &Cast,
    faucet: Faucet<'_>,
    owner: Claimant,
    stake_size: Amount,
    steps: &mut Vec<Step>,
) -> Result<Coin, Error> {
    let (context, index) = (&cast.context, 6);
    let mut tree = StakeTree { owner, root: OutPoint::null(), stake_size, count: 16 };
    let script_pubkey = context.stake_script(owner)?.into();
    tree.root = faucet(TxOut { value: tree.root_value(context)?, script_pubkey }).outpoint;
    for branch in tree.branches(context, index)? {
        steps.push(match owner {
            Claimant::Operator(id) => Step::new(
                "Branch of an operator's stake tree",
                branch.sign(&cast.operators[usize::from(id.0)])?,
            )?,
            Claimant::Quay => Step::new("Branch of Quay's stake tree", cast.seal(branch)?)?,
        });
    }
    Ok(Coin { outpoint: tree.stake_output(context, index)?, value: stake_size })
}
