//! What operators do about their seats, and about migrating lots, one step at a time.

use bitcoin::{Amount, OutPoint, Transaction, XOnlyPublicKey};
use quay_state::{
    Forge, ForgeCoins,
    bridge::{BridgeAction, BridgeRefusal, Newcomer, Operator, SeatAction, Statement},
};
use signing::{Keypair, SECP};
use tx_graph::{
    Claimant, Coin, DepositTerms, Draft, Merge, OperatorId, StakeTree, output::DepositOutput,
};

use super::{BOND, By, RATE, World};

pub type Answer = Result<Option<u64>, BridgeRefusal>;

pub const MIGRATION_FEE: Amount = Amount::from_sat(200_000);

impl World {
    /// A new key, which would be the next operator.
    pub fn newcomer(&mut self) -> (u16, Newcomer) {
        let id = self.cast.operators.len() as u16;
        let keypair = Keypair::from_seckey_slice(&SECP, &[id as u8; 32]).unwrap();
        self.cast.operators.push(keypair);
        let account = By::Operator(id).key().id();
        let proof = self.state.latest_roster_version().sign(&keypair, Statement::Account(account));
        (id, Newcomer { key: self.key(id), account, proof, url: format!("http://operator{id}") })
    }

    pub fn key(&self, operator: u16) -> XOnlyPublicKey {
        self.cast.operators[usize::from(operator)].x_only_public_key().0
    }

    pub fn seat(&self, operator: u16) -> &Operator {
        self.state.operators.get(&OperatorId(operator)).unwrap()
    }

    pub fn said(&self, operator: u16, statement: Statement) -> signing::Signature {
        self.state
            .latest_roster_version()
            .sign(&self.cast.operators[usize::from(operator)], statement)
    }

    pub fn about_seat(&mut self, operator: u16, action: SeatAction) -> Answer {
        self.ask(By::Operator(operator), BridgeAction::Seat(action))
    }

    pub fn admit(&mut self, operator: u16, key: XOnlyPublicKey) -> Answer {
        let consent = self.said(operator, Statement::Admit(key));
        self.about_seat(operator, SeatAction::Admit { key, consent })
    }

    /// Gives an operator's account some of the user's coins.
    pub fn endow(&mut self, operator: u16, amount: Amount) {
        self.state.accounts.update(&By::User.key().id(), |account| account.balance -= amount);
        self.state.credit(By::Operator(operator).key().id(), amount);
    }

    /// Seats a newcomer with everyone's consent, and gives it stake outputs.
    pub fn join(&mut self) -> u16 {
        let (id, newcomer) = self.newcomer();
        self.endow(id, BOND + self.state.rules().fee);
        for roster_version in self.state.sitting_operators().collect::<Vec<_>>() {
            self.admit(roster_version.0, newcomer.key).unwrap();
        }
        assert_eq!(self.about_seat(id, SeatAction::Join(newcomer)), Ok(Some(id.into())));
        self.stock(id);
        id
    }

    pub fn leave(&mut self, operator: u16) -> Answer {
        self.about_seat(operator, SeatAction::Leave(self.said(operator, Statement::Leave)))
    }

    /// `asker` asks Quay to retire the seat of `silent`.
    pub fn retire(&mut self, asker: u16, silent: u16) -> Answer {
        let operator = OperatorId(silent);
        let signature = self.said(asker, Statement::Retire(operator));
        self.about_seat(asker, SeatAction::Retire { operator, signature })
    }

    /// Returns the rotated-to key, which has stake outputs.
    pub fn rotate(&mut self, operator: u16) -> u16 {
        let (id, rotated_to) = self.rotated_to(operator);
        self.bequeath(operator, rotated_to).unwrap();
        self.stock(id);
        id
    }

    /// A new key that offers to take this operator's seat.
    pub fn rotated_to(&mut self, operator: u16) -> (u16, Newcomer) {
        let (id, rotated_to) = self.newcomer();
        let proof = self.said(id, Statement::Succeed(self.key(operator), rotated_to.account));
        (id, Newcomer { proof, ..rotated_to })
    }

    pub fn bequeath(&mut self, operator: u16, rotated_to: Newcomer) -> Answer {
        let signature = self.said(operator, Statement::Rotate(rotated_to.key));
        let id = (0..).find(|id| self.key(*id) == rotated_to.key).unwrap();
        let acceptance = rotated_to.acceptance(&By::Operator(id).key());
        self.about_seat(
            operator,
            SeatAction::Rotate { rotated_to: Box::new(rotated_to), signature, acceptance },
        )
    }

    /// The rotated-to key's signed Merge of one receipt, for the key `to`.
    pub fn hand_over(
        &mut self,
        rotated_to: u16,
        receipt: Coin,
        to: u16,
    ) -> Result<Draft, BridgeRefusal> {
        let (operator, to) = (OperatorId(rotated_to), OperatorId(to));
        let merge =
            Merge { operator, to, receipts: vec![receipt], funding: vec![], fee_rate: RATE };
        self.ask(By::Operator(rotated_to), BridgeAction::Merge(merge.clone()))?;
        Ok(self.signed(merge.draft(self.state.latest_context())?, rotated_to))
    }

    fn stock(&mut self, operator: u16) {
        let context = self.state.latest_context().clone();
        let owner = Claimant::Operator(OperatorId(operator));
        let stake_size = self.state.stake_size();
        let tree = StakeTree { owner, root: OutPoint::null(), stake_size, count: 16 };
        let script = context.stake_script(owner).unwrap().into();
        let root = self.fund(script, tree.root_value(&context).unwrap()).outpoint;
        self.ask(By::Operator(operator), BridgeAction::AddStakeOutputs(StakeTree { root, ..tree }))
            .unwrap();
    }

    /// Mines a migration fee of this operator's.
    pub fn migration_fee(&mut self, operator: u16) -> Coin {
        let (roster, refund_key) = (self.state.roster_id(), self.key(operator));
        let _open_already = self.ask(
            By::Operator(operator),
            BridgeAction::OpenAddress { roster, refund_key, fast: false },
        );
        let terms = DepositTerms::new(By::Operator(operator).key().id().0, refund_key);
        let address = DepositOutput::new(self.state.latest_context(), &terms);
        self.fund(address.script_pubkey().into(), MIGRATION_FEE)
    }

    /// A migration fee, and the signed migration that it pays for, not yet sent.
    pub fn signed_migration(&mut self, operator: u16) -> (Coin, Transaction) {
        let migration_fee = self.migration_fee(operator);
        (migration_fee, self.sign_plan(self.plan_of(migration_fee)))
    }

    /// Sends one migration and buries it.
    pub fn migration(&mut self, operator: u16) {
        let (_, migration) = self.signed_migration(operator);
        self.send(&migration);
        self.mine(6);
    }
}
