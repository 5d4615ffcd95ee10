//! Users, operators and coordinators who do all that Quay can see of a crossing, and sign nothing.

use std::collections::HashSet;

use bitcoin::hashes::Hash;
use bitcoin::key::TweakedPublicKey;
use bitcoin::secp256k1::{All, Secp256k1};
use bitcoin::transaction::Version;
use bitcoin::{
    Amount, Block, OutPoint, ScriptBuf, Transaction, TxIn, TxOut, Txid, XOnlyPublicKey,
    absolute::LockTime,
};
use quay_state::bridge::{BridgeAction, LotId, Offer, Payer, View};
use quay_state::{AccountId, Action, Digest, Expiry, ForgeCoins, Nonce, Request, Signature, State};
use rand::{RngExt, SeedableRng, rngs::StdRng};
use testkit::Cast;
use testkit::world::{RATE, Size, World, coins};
use tx_graph::{Coin, DepositTerms, output::DepositOutput};

/// How many blocks Quay makes in each of Keelchain's.
pub const QUAY_BLOCKS: u64 = 8;
const KEELCHAIN_BLOCK_MS: u64 = 2_000;
const DEPOSITS: u64 = 2_500 / QUAY_BLOCKS;
const WITHDRAWALS: u64 = 5_000 / QUAY_BLOCKS;
const TRANSFERS: u64 = 10_000 / QUAY_BLOCKS;

pub struct Traffic {
    pub view: View,
    pub time_ms: u64,
    secp: Secp256k1<All>,
    random: StdRng,
    /// Each wallet's last nonce. Members count theirs together, in the last place.
    nonces: Vec<u64>,
    depositors: HashSet<usize>,
    mempool: Vec<Transaction>,
}

impl Traffic {
    /// A bridge of 40 operators, and its first state.
    pub fn start(wallets: usize) -> (Self, State) {
        let size = Size { stake_outputs: 2_000, lots: vec![coins(500); 200], lanes: 190 };
        let keep_briefly = |settings: &mut quay_state::bridge::Settings| {
            settings.finished_blocks = 12;
        };
        let World { mut state, view, time_ms, .. } =
            World::sized(Cast::new(40, 4, 0).unwrap(), keep_briefly, &size);
        for nth in 0..wallets {
            state.credit(wallet(nth), coins(1) + coins(100_000) / (nth as u64 + 1));
        }
        state.take_writes();
        let (random, nonces) = (StdRng::seed_from_u64(1), vec![0; wallets + 1]);
        let (secp, depositors, mempool) = Default::default();
        (Self { view, time_ms, secp, random, nonces, depositors, mempool }, state)
    }

    /// A block of all that has been sent.
    pub fn mine(&mut self) -> Block {
        let mut block = bitcoin::constants::genesis_block(bitcoin::Network::Regtest);
        block.header.time = (self.time_ms / 1_000) as u32;
        block.txdata.append(&mut self.mempool);
        block
    }

    /// The requests of the next Quay block.
    pub fn requests(&mut self, state: &State) -> Vec<Request> {
        self.time_ms += KEELCHAIN_BLOCK_MS / QUAY_BLOCKS;
        let mut requests = self.duties(state);
        for _ in 0..DEPOSITS + WITHDRAWALS + TRANSFERS {
            let (payer, kind) = (
                self.busy_wallet(),
                self.random.random_range(0..DEPOSITS + WITHDRAWALS + TRANSFERS),
            );
            let action = if kind < DEPOSITS {
                self.deposit(state, payer)
            } else if kind < DEPOSITS + WITHDRAWALS {
                let key = TweakedPublicKey::dangerous_assume_tweaked(key(self.random.random()));
                let (script, amount) = (ScriptBuf::new_p2tr_tweaked(key), coins(1) / 20);
                Some(BridgeAction::Withdraw { script, amount, fee_max: coins(1) }.into())
            } else {
                Some(Action::transfer(wallet(self.busy_wallet()), Amount::from_sat(100_000)))
            };
            requests.extend(action.map(|it| self.request(state, (payer, wallet(payer)), it)));
        }
        requests
    }

    /// Each power of two of the wallets gets the same share.
    fn busy_wallet(&mut self) -> usize {
        ((self.nonces.len() - 1) as f64).powf(self.random.random()) as usize - 1
    }

    /// Pays a wallet's address, and gives its opening the first time.
    fn deposit(&mut self, state: &State, nth: usize) -> Option<Action> {
        let terms = DepositTerms::new(wallet(nth).0, key(wallet(nth).0));
        // Deriving it under the state's own context would fill that one's cache.
        let tweak = DepositOutput::tweak(state.latest_context(), &terms);
        let joint_key = state.latest_context().deposit_signers().joint_key();
        let (key, _) = joint_key.add_tweak(&self.secp, &tweak.to_scalar()).unwrap();
        let script = ScriptBuf::new_p2tr_tweaked(TweakedPublicKey::dangerous_assume_tweaked(key));
        let input = vec![TxIn { previous_output: self.outpoint(), ..TxIn::default() }];
        let output = vec![TxOut { value: coins(1), script_pubkey: script }];
        let (version, lock_time) = (Version::TWO, LockTime::ZERO);
        self.mempool.push(Transaction { version, lock_time, input, output });
        self.depositors.insert(nth).then(|| BridgeAction::open(state.roster_id(), terms).into())
    }

    /// Stores each plan's graphs and then sends its Sweep, and pays each batch.
    fn duties(&mut self, state: &State) -> Vec<Request> {
        let mut duties = Vec::new();
        let signatures = state.graphs.get(&LotId(0)).unwrap();
        for id in state.signing_plans() {
            let plan = state.plans.get(&id).unwrap();
            let coordinator = state.rules().sequencers[usize::from(plan.coordinator.0)];
            if state.is_stored(plan) {
                self.mempool.push(state.sweep_draft(plan).unwrap().unsigned().clone());
                duties.push((coordinator, BridgeAction::SweepSent { plan: id }));
            } else {
                let store = |&lot| BridgeAction::StoreGraph { lot, signatures: signatures.clone() };
                duties.extend(plan.lots.iter().map(|lot| (coordinator, store(lot))));
            }
        }
        for (&id, batch) in state.batches.iter() {
            if let (None, Some(operator)) = (state.attempts_at(id).next(), batch.assigned) {
                let offer = Offer {
                    baton: state.baton_for(id).unwrap(),
                    funding: vec![Coin { outpoint: self.outpoint(), value: coins(300) }],
                    receipt_value: Amount::from_sat(20_000),
                    fee_rate: RATE,
                    signatures: Vec::new(),
                };
                let payout = state.attempt_draft(batch, &Payer::Operator(operator, offer.clone()));
                self.mempool.push(payout.unwrap().unsigned().clone());
                let account = state.operators.get(&operator).unwrap().account;
                duties.push((account, BridgeAction::Pay { batch: id, offer }));
            }
        }
        let members = self.nonces.len() - 1;
        let request =
            |(by, duty): (_, BridgeAction)| self.request(state, (members, by), duty.into());
        duties.into_iter().map(request).collect()
    }

    fn request(
        &mut self,
        state: &State,
        (nth, account): (usize, AccountId),
        action: Action,
    ) -> Request {
        let is_opening = matches!(&action, Action::Bridge(it) if it.opening(account).is_some());
        self.nonces[nth] += u64::from(!is_opening);
        let nonce = Nonce((1 << 40) + self.nonces[nth] + u64::from(is_opening) * (1 << 30));
        let (expiry_s, signature) = (Expiry::LATEST, Signature([0; 64]).into());
        let request = Request { account, nonce, expiry_s, fee: Amount::ZERO, action, signature };
        Request { fee: state.required_fee(&request).unwrap(), ..request }
    }

    fn outpoint(&mut self) -> OutPoint {
        OutPoint::new(Txid::from_byte_array(self.random.random()), 0)
    }
}

fn wallet(nth: usize) -> AccountId {
    AccountId(Digest::of("wallet", &nth).0)
}

/// The first point of the curve among the hashes of `seed`.
fn key(seed: [u8; 32]) -> XOnlyPublicKey {
    let point =
        |attempt: u8| XOnlyPublicKey::from_slice(&Digest::of("key", &(seed, attempt)).0).ok();
    (0..=u8::MAX).find_map(point).unwrap()
}
