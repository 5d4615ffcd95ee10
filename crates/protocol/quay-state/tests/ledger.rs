//! A Quay with no bridge, for tests of accounts.

use quay_state::*;

pub const NETWORK: NetworkId = NetworkId([7; 32]);
pub const FEE: Amount = Amount::from_sat(2);
pub const START_S: u32 = 1_800_000_000;
pub const MONTH_S: u32 = MAX_LIFETIME.as_secs() as u32;

/// A ledger with one payer, whose blocks are dated by the test.
pub struct Ledger {
    pub state: State,
    /// Signing is slow and nothing here checks signatures, so requests are copies of this one.
    pub model: Request,
}

impl Ledger {
    pub fn new() -> Self {
        let (payer, payee) = (AccountKey::from_seed([1; 32]), AccountKey::from_seed([2; 32]).id());
        let rules = Rules { sequencers: vec![payee], turn_ms: 100, fee: FEE, devnet: true };
        let state = Genesis::funded(rules, [(payer.id(), Amount::ONE_BTC)]).state().unwrap();
        let model = payer.sign(NETWORK, Nonce(0), FEE, Action::transfer(payee, Amount::ONE_SAT));
        let mut ledger = Self { state, model };
        ledger.block(START_S, &[]).unwrap();
        ledger
    }

    pub fn request(&self, nonce: u64, expiry_s: u32) -> Request {
        Request { nonce: Nonce(nonce), expiry_s: Expiry(expiry_s), ..self.model.clone() }
    }

    pub fn requests(&self, nonces: impl Iterator<Item = u64>, expiry_s: u32) -> Vec<Request> {
        nonces.map(|nonce| self.request(nonce, expiry_s)).collect()
    }

    pub fn block_ms(&mut self, time_ms: u64, requests: &[Request]) -> Result<(), Rejection> {
        let slot = Slot::new(QuayHeight(1), time_ms, SequencerIndex(0));
        match Execution::run(&self.state, slot, &Body { facts: None, requests: requests.into() }) {
            Ok(effects) => self.state = effects.state,
            Err(InvalidBody::Inadmissible { reason, .. }) => return Err(reason),
            Err(other) => panic!("{other}"),
        }
        Ok(())
    }

    pub fn block(&mut self, time_s: u32, requests: &[Request]) -> Result<(), Rejection> {
        self.block_ms(u64::from(time_s) * 1_000, requests)
    }

    /// By the stored rows, as a client works it out.
    pub fn fate(&self, request: &Request) -> Fate {
        let rows = Vec::from_iter(request.keys_of_fate().iter().map(|key| self.state.read(key)));
        let account: Option<Account> = rows[0].as_ref().map(|row| codec::decode(row).unwrap());
        let deleted = rows[1].as_ref().map(|row| codec::decode(row).unwrap());
        request.fate(self.state.time_ms, account.as_ref(), deleted)
    }

    pub fn nonces(&self) -> &Nonces {
        &self.state.accounts.get(&self.model.account).unwrap().nonces
    }
}
