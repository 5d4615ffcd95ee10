//! A cheating operator's part of a graph, as the library makes it or with one defence taken out.

use bitcoin::{Amount, BlockHash, FeeRate, OutPoint, TapNodeHash, Transaction, TxOut};
use params::{DUST_VALUE, Params};
use testkit::Cast;
use tx_graph::{
    ClaimGraph, ClaimTag, Claimant, Coin, Condition, Draft, Input, Leaf, Lot, LotGraph, LotPlan,
    OperatorId, RosterId, SweepPath, SweptDeposit, Taproot, commitment,
    output::{DepositOutput, TakeConnector, anchor},
};

use crate::on_keelchain::stage::KeelStage;

pub const CHEAT: OperatorId = OperatorId(0);
/// High enough for a Take to replace the cheat's own pin.
const TAKE_FEE_RATE: FeeRate = FeeRate::from_sat_per_vb_u32(10_000);
const SWEEP_FEE: Amount = Amount::from_sat(50_000);

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Defence {
    /// The operator's path on the Take connector waits `take_blocks`.
    TakeConnectorTimelock,
    /// The Take's lot input waits `take_blocks`.
    LotTimelock,
    /// The Take connector commits to its lot.
    LotCommitment,
}

pub struct Part {
    pub claim: Transaction,
    /// The Take connector, by the cheat's own path.
    pub take_connector: Input,
    pub challenge: Transaction,
    /// The Take connector, as the Take spends it.
    pub take_input: Input,
    /// Has a valid seal, so that nothing hides a flaw in the Challenge's defences.
    pub take: Draft,
    /// The Release connector, by the seal.
    pub release_connector: Input,
}

pub struct Heist {
    pub cast: Cast,
    pub stage: KeelStage,
}

impl Heist {
    pub fn new() -> Self {
        Self { cast: Cast::new(40, 12, 0).unwrap(), stage: KeelStage::new() }
    }

    pub fn params(&self) -> &Params {
        self.cast.context.params()
    }

    /// The cheat signs whatever is left to sign.
    pub fn signed(&self, draft: Draft) -> Transaction {
        draft.sign(&self.cast.operators[0]).unwrap().finish().unwrap()
    }

    /// A confirmed stake output of the least size.
    pub fn stake_output(&self) -> Coin {
        let script_pubkey =
            self.cast.context.stake_script(Claimant::Operator(CHEAT)).unwrap().into();
        self.stage.fund(TxOut { value: self.params().least_stake_size(), script_pubkey })
    }

    /// A confirmed coin in the cheat's wallet.
    pub fn pocket(&self) -> Coin {
        self.stage.fund(self.cast.context.wallet(CHEAT).unwrap().holding(Amount::ONE_BTC))
    }

    /// A confirmed deposit, its Sweep, not yet sent, and the lot that the Sweep will make.
    pub fn plan(&self, value: Amount, planned_at: BlockHash) -> (Transaction, Lot) {
        let context = &self.cast.context;
        let terms = self.cast.terms([1; 32]);
        let coin = self.stage.fund(DepositOutput::new(context, &terms).holding(value + SWEEP_FEE));
        let deposits =
            vec![SweptDeposit { roster: RosterId(0), terms, coin, path: SweepPath::Covenant }];
        let sweep = testkit::first_sweep(deposits, &[], vec![value]);
        let sweep = sweep.draft(context.covenant(), |_| Some(context)).unwrap();
        let lot = Lot { number: 1, outpoint: OutPoint::new(sweep.txid(), 0), value, planned_at };
        (self.cast.sign_by_covenant(sweep).unwrap().finish().unwrap(), lot)
    }

    /// Gets a Claim mined without a Release.
    pub fn mine_claim(&self, claim: &Transaction) {
        self.stage.pay_for(claim);
        self.stage.confirm(claim);
    }

    pub fn claim_graph(&self, lot: &Lot, stake_output: Coin) -> ClaimGraph {
        let context = &self.cast.context;
        ClaimGraph::new(context, context.covenant(), lot, CHEAT, stake_output).unwrap()
    }

    pub fn part(&self, lot: &Lot, stake_output: Coin, without: Option<Defence>) -> Part {
        match without {
            None => self.real_part(lot, stake_output),
            Some(defence) => self.weakened_part(lot, stake_output, defence),
        }
    }

    fn real_part(&self, lot: &Lot, stake_output: Coin) -> Part {
        let (context, covenant) = (&self.cast.context, self.cast.context.covenant());
        let plan = LotPlan {
            lot: *lot,
            stake_outputs: [(CHEAT, stake_output)].into(),
            quay_stake_output: None,
        };
        let graph = LotGraph::new(context, covenant, &plan).unwrap();
        let signatures = self.cast.sign_graph(covenant, &graph).unwrap().claims[&CHEAT];
        let (part, wallet) = (graph.claim(CHEAT).unwrap(), context.wallet(CHEAT).unwrap());
        let tag = ClaimTag { lot: lot.number, claimant: Claimant::Operator(CHEAT) };
        assert_eq!(ClaimTag::read(part.claim().unsigned()), Some(tag));
        let take_connector = TakeConnector::new(context, covenant, lot, CHEAT).unwrap();
        let take = part.take(&signatures, wallet.script_pubkey(), TAKE_FEE_RATE).unwrap();
        Part {
            claim: self.signed(part.claim().clone()),
            take_connector: take_connector.spend_by_operator(part.take_connector()),
            take_input: take_connector.spend_in_take(part.take_connector()),
            challenge: part.challenge(&signatures).unwrap(),
            take: self.cast.seal(take).unwrap(),
            release_connector: covenant.release_connector().spend_by_seal(part.release_connector()),
        }
    }

    /// The same four transactions from the library's public parts, all but `without`.
    fn weakened_part(&self, lot: &Lot, stake_output: Coin, without: Defence) -> Part {
        let (context, covenant) = (&self.cast.context, self.cast.context.covenant());
        let wait_unless = |defence| if without == defence { 0 } else { self.params().take_blocks };
        let mut conditions = vec![Condition::Key(context.roster().operators[&CHEAT])];
        if without != Defence::TakeConnectorTimelock {
            conditions.push(Condition::Older(self.params().take_blocks));
        }
        let named = if without == Defence::LotCommitment { OutPoint::null() } else { lot.outpoint };
        let (leaf, sibling) =
            (Leaf::new(conditions, None), commitment("lot", named.to_string().as_bytes()));
        let take_connector_output =
            Taproot::new(covenant.key(), Some(TapNodeHash::from_node_hashes(leaf.node(), sibling)));

        let outputs = vec![
            take_connector_output.holding(stake_output.value - DUST_VALUE),
            covenant.release_connector().holding(DUST_VALUE),
        ];
        let claim = Draft::v3(
            vec![context.spend_stake_output(Claimant::Operator(CHEAT), stake_output).unwrap()],
            outputs,
        )
        .unwrap();
        let (take_connector_coin, release_connector) =
            (claim.coin(0).unwrap(), claim.coin(1).unwrap());
        let release_connector_input = covenant
            .release_connector()
            .spend_by_covenant(release_connector)
            .after(self.params().release_blocks);
        let challenge = Draft::v3(
            vec![take_connector_output.spend_by_key(take_connector_coin), release_connector_input],
            vec![anchor::output()],
        );

        let take_connector =
            take_connector_output.spend_by_leaf(take_connector_coin, &leaf, &[sibling]);
        let lot_input = covenant
            .lot()
            .spend_to_any_outputs(lot.coin())
            .after(wait_unless(Defence::LotTimelock));
        let loot =
            context.wallet(CHEAT).unwrap().holding(lot.value - TAKE_FEE_RATE.fee_vb(195).unwrap());
        let take = Draft::v2(
            vec![lot_input, take_connector.clone().after(self.params().take_blocks)],
            vec![loot],
        );
        Part {
            claim: self.signed(claim),
            take_input: take_connector.clone().after(self.params().take_blocks),
            take_connector: take_connector.after(wait_unless(Defence::TakeConnectorTimelock)),
            challenge: self.cast.sign_by_covenant(challenge.unwrap()).unwrap().finish().unwrap(),
            take: self.cast.sign_by_covenant(take.unwrap()).unwrap(),
            release_connector: covenant.release_connector().spend_by_seal(release_connector),
        }
    }
}
