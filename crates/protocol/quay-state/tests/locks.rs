//! Locks: paid by the secret or returned, once, and never returned for want of a running Quay.

use quay_state::{LockRefusal::*, *};

use crate::ledger::{NETWORK, START_S};

const FEE: Amount = Amount::from_sat(100);
const AMOUNT: Amount = Amount::from_sat(5_000);
const SECRET: Secret = Secret([8; 32]);
const TIMEOUT_S: u32 = START_S + 3_600;
const TURN_S: u32 = 30;
const DAY_S: u32 = 86_400;
const ACCEPTED: Result<Outcome, Rejection> = Ok(Outcome::Accepted { number: None });

pub fn key(nth: u8) -> AccountKey {
    AccountKey::from_seed([nth; 32])
}

pub fn payer() -> AccountKey {
    key(100)
}

fn payee() -> AccountKey {
    key(101)
}

/// Twelve sequencers with production's turns, and no bridge.
pub struct Quay {
    pub state: State,
    pub time_s: u32,
    nonce: u64,
}

impl Quay {
    pub fn new() -> Self {
        let sequencers = (0..12).map(|seat| key(seat).id()).collect();
        let rules =
            Rules { sequencers, turn_ms: u64::from(TURN_S) * 1_000, fee: FEE, devnet: true };
        let state = Genesis::funded(rules, [(payer().id(), Amount::ONE_BTC)]).state().unwrap();
        let mut quay = Self { state, time_s: START_S, nonce: 0 };
        quay.block(0, &[]).unwrap();
        quay
    }

    pub fn block(&mut self, seat: u8, requests: &[Request]) -> Result<Effects, InvalidBody> {
        let slot = Slot::new(QuayHeight(1), u64::from(self.time_s) * 1_000, SequencerIndex(seat));
        let body = Body { facts: None, requests: requests.into() };
        let effects = Execution::run(&self.state, slot, &body)?;
        self.state = effects.state.clone();
        assert!(self.state.covers_its_locks());
        assert_eq!(self.state.total_balance() + self.state.total_burned(), Amount::ONE_BTC);
        Ok(effects)
    }

    /// At the least fee, if it has one.
    pub fn sign(&mut self, by: &AccountKey, action: Action) -> Request {
        self.nonce += 1;
        let free = by.sign(NETWORK, Nonce(self.nonce), Amount::ZERO, action);
        Request { fee: self.state.required_fee(&free).unwrap_or_default(), ..free }
    }

    pub fn ask(&mut self, by: &AccountKey, action: Action) -> Result<Outcome, Rejection> {
        let request = self.sign(by, action);
        match self.block(0, &[request]) {
            Ok(mut effects) => Ok(effects.outcomes.remove(0).1),
            Err(InvalidBody::Inadmissible { reason, .. }) => Err(reason),
            Err(other) => panic!("{other}"),
        }
    }

    /// Gives the payer a hot key that may pay only `payee`.
    pub fn hot_key(&mut self, daily_limit: Amount, payee: AccountId) -> AccountKey {
        let hot = HotKey { key: key(102).id(), daily_limit, payees: vec![Payee::Account(payee)] };
        let policy = Policy { hot_key: Some(hot), ..Policy::of_one_key(payer().id()) };
        assert_eq!(self.ask(&payer(), Action::SetPolicy(policy.into())), ACCEPTED);
        key(102).acting_for(payer().id())
    }

    fn lock(&mut self) -> LockId {
        let request = self.sign(&payer(), Action::Lock(terms().into()));
        assert!(self.block(0, std::slice::from_ref(&request)).unwrap().outcomes[0].1.is_accepted());
        request.id()
    }

    fn unlock(&mut self, lock: LockId) -> Result<Outcome, Rejection> {
        self.ask(&key(200), Action::Unlock { lock, secret: SECRET })
    }

    /// A block every 10 seconds, with `seats` leading in turn.
    fn run(&mut self, seconds: u32, seats: u32) {
        for _ in 0..seconds / 10 {
            self.time_s += 10;
            self.block((self.time_s / TURN_S % seats) as u8, &[]).unwrap();
        }
    }

    fn row(&self, lock: LockId) -> &Lock {
        self.state.locks.get(&lock).unwrap()
    }
}

fn terms() -> LockTerms {
    let (to, hash, timeout) = (payee().id(), SECRET.hash(), Timeout::TimeS(Expiry(TIMEOUT_S)));
    LockTerms { to, amount: AMOUNT, hash, timeout, memo: "tag:7".into() }
}

fn rejected(why: LockRefusal) -> Result<Outcome, Rejection> {
    Err(why.into())
}

pub fn legs_of(effects: &Effects) -> Vec<&Leg> {
    let legs =
        effects.events.iter().map(|it| if let Event::Leg(leg) = it { Some(leg) } else { None });
    legs.flatten().collect()
}

#[test]
fn anyone_with_the_secret_pays_a_payee_that_has_no_coins_once() {
    let mut quay = Quay::new();
    let lock = quay.lock();
    let spent = AMOUNT + lock_fee(FEE, "tag:7");
    assert_eq!(quay.state.balance(&payer().id()), Amount::ONE_BTC - spent);
    assert_eq!((quay.state.locked(), quay.state.total_burned()), (AMOUNT, FEE / 2 * 3));
    let guess = Action::Unlock { lock, secret: Secret([9; 32]) };
    assert_eq!(quay.ask(&payee(), guess), rejected(WrongSecret));
    assert_eq!(quay.unlock(RequestId([1; 32])), rejected(Unknown));

    let unlock = quay.sign(&key(200), Action::Unlock { lock, secret: SECRET });
    let effects = quay.block(0, std::slice::from_ref(&unlock)).unwrap();
    let [leg] = legs_of(&effects)[..] else { panic!() };
    assert_eq!(
        (leg.source, leg.from, leg.to, &*leg.memo),
        (lock, AccountId::LOCKS, payee().id(), "tag:7")
    );
    let ids = Vec::from_iter(effects.outcomes.iter().map(|(id, _)| *id));
    assert_eq!(ids, [unlock.id(), leg.id()]);
    let account = quay.state.accounts.get(&payee().id()).unwrap();
    assert_eq!((account.balance, account.counts.transfers_in), (AMOUNT, 1));
    assert!(!quay.state.accounts.contains(&key(200).id()), "a free request makes no account");
    assert!(matches!(quay.row(lock).state, LockState::Unlocked { secret: SECRET, .. }));
    assert_eq!(quay.unlock(lock), rejected(AlreadyUnlocked));
}

#[test]
fn a_lock_returns_by_itself_after_ten_minutes_of_grace_and_its_row_goes_after_30_days() {
    let mut quay = Quay::new();
    let lock = quay.lock();
    let before = quay.state.balance(&payer().id());
    quay.run(3_590, 12);
    assert_eq!((quay.row(lock).state, quay.state.lock_clock.len()), (LockState::Open, 0));
    quay.run(10 + 600, 12);
    assert!(matches!(quay.row(lock).state, LockState::Overdue { .. }));
    quay.run(130, 12);
    assert!(matches!(quay.row(lock).state, LockState::Returned { declined: false, .. }));
    assert_eq!(quay.state.balance(&payer().id()), before + AMOUNT);
    assert_eq!(quay.unlock(lock), rejected(AlreadyReturned));
    quay.time_s += 30 * DAY_S - 10;
    quay.run(10, 12);
    assert!(quay.state.locks.contains(&lock));
    quay.time_s += DAY_S;
    quay.run(10, 12);
    let state = &quay.state;
    assert_eq!([state.locks.len(), state.lock_agenda.len(), state.lock_clock.len()], [0; 3]);
}

#[test]
fn no_halt_and_no_run_of_cheats_blocks_costs_a_payee_its_lock() {
    for ran_s in [3_000, 3_600, 3_700] {
        let mut quay = Quay::new();
        let lock = quay.lock();
        quay.run(ran_s, 12);
        quay.time_s += 20 * DAY_S;
        // Quay comes back with only the three sequencers that may cheat getting blocks in.
        quay.run(DAY_S / 4, 3);
        quay.run(360, 12);
        assert_eq!(quay.unlock(lock), ACCEPTED, "after {ran_s} s");
        assert_eq!(quay.state.balance(&payee().id()), AMOUNT);
    }
}

#[test]
fn a_lock_that_is_unlocked_in_its_last_block_does_not_return_too() {
    let mut quay = Quay::new();
    let [lock, other] = [quay.lock(), quay.lock()];
    let before = quay.state.balance(&payer().id());
    let mut last = quay.state.clone();
    while quay.row(other).holds_coins() {
        last = quay.state.clone();
        quay.run(10, 12);
    }
    quay.state = last;
    assert_eq!(quay.unlock(lock), ACCEPTED);
    quay.run(3_600, 12);
    assert!(!quay.row(other).holds_coins());
    let balances = [payer(), payee()].map(|key| quay.state.balance(&key.id()));
    assert_eq!(balances, [before + AMOUNT, AMOUNT]);
}

#[test]
fn only_its_payee_declines_a_lock() {
    let mut quay = Quay::new();
    let lock = quay.lock();
    quay.ask(&payer(), Action::transfer(payee().id(), FEE * 2)).unwrap();
    let decline = Action::Decline { lock };
    assert_eq!(quay.ask(&payer(), decline.clone()), Ok(Outcome::Refused(NotThePayee.into())));
    let before = quay.state.balance(&payer().id());
    let request = quay.sign(&payee(), decline.clone());
    let effects = quay.block(0, &[request]).unwrap();
    assert_eq!(legs_of(&effects)[0].memo, "", "the payer's books must credit nobody for it");
    assert_eq!(quay.state.balance(&payer().id()), before + AMOUNT);
    assert_eq!(quay.unlock(lock), rejected(AlreadyReturned));
    assert_eq!(quay.ask(&payee(), decline), Ok(Outcome::Refused(AlreadyReturned.into())));
}

#[test]
fn a_node_turns_bad_terms_away_for_free() {
    let mut quay = Quay::new();
    let at = |time_s| LockTerms { timeout: Timeout::TimeS(Expiry(time_s)), ..terms() };
    let address = AccountAddress::new(payee().id(), true);
    let invoice = Invoice::new(address, AMOUNT, Expiry(TIMEOUT_S), b"").unwrap();
    let by_height = Timeout::KeelchainHeight(params::KeelHeight(9));
    for (terms, why) in [
        (at(START_S), TimeoutPassed.into()),
        (at(START_S + 366 * DAY_S), TooFarAhead.into()),
        (LockTerms { timeout: by_height, ..terms() }, NoKeelchain.into()),
        (LockTerms { memo: invoice.to_string(), ..terms() }, NamesAnInvoice.into()),
        (LockTerms { memo: "m".repeat(257), ..terms() }, Rejection::MemoTooLong),
        (LockTerms { amount: Amount::ZERO, ..terms() }, Rejection::NoAmount),
        (LockTerms { to: AccountId::LOCKS, ..terms() }, Rejection::Unspendable),
    ] {
        let request = quay.sign(&payer(), Action::Lock(terms.into()));
        assert_eq!(quay.state.screen(&request), Err(why));
        _ = quay.block(0, &[request]);
        assert!(quay.state.locks.is_empty());
    }
    let theft = Request {
        account: AccountId::LOCKS,
        ..quay.sign(&payer(), Action::transfer(payer().id(), AMOUNT))
    };
    assert_eq!(quay.state.admit(&theft), Err(Rejection::BadSignature));
}

#[test]
fn a_hot_key_locks_within_its_limit_and_its_list_and_declines_nothing() {
    let mut quay = Quay::new();
    let hot = quay.hot_key(AMOUNT * 2, payee().id());
    let locking = |to| Action::Lock(LockTerms { to, ..terms() }.into());
    assert_eq!(quay.ask(&hot, locking(key(103).id())), Err(Rejection::Unauthorized));
    assert_eq!(quay.ask(&hot, locking(payee().id())), ACCEPTED);
    let lock = *quay.state.locks.iter().next().unwrap().0;
    assert_eq!(quay.ask(&hot, Action::Decline { lock }), Err(Rejection::Unauthorized));
    let second = quay.ask(&hot, locking(payee().id()));
    assert!(matches!(second, Ok(Outcome::Refused(Refusal::OverLimit { .. }))), "{second:?}");
}

#[test]
fn a_keyed_lock_is_made_once_and_its_key_names_it() {
    let (mut quay, key) = (Quay::new(), PaymentKey::named(payer().id(), "swap"));
    let action = Action::Lock(terms().into()).under(key);
    assert_eq!(codec::decode(&codec::encode(&action)), Ok(action.clone()));
    assert_eq!(quay.ask(&payer(), action.clone()), ACCEPTED);
    assert_eq!(quay.ask(&payer(), action), Err(Rejection::KeyUsed));
    let row = codec::decode(&quay.state.read(key.row(payer().id()).bytes()).unwrap());
    let Ok(KeyUse::Paid { request, withdrawal: None, .. }) = row else { panic!("{row:?}") };
    assert_eq!(quay.row(request).terms, terms());
}

#[test]
fn a_refounding_keeps_each_lock_with_its_share_of_a_shortfall_and_a_weeks_grace() {
    let mut quay = Quay::new();
    let [lock, other, paid] = [quay.lock(), quay.lock(), quay.lock()];
    quay.unlock(paid).unwrap();
    quay.run(3_600 + 600, 12);
    let mut builder = GenesisBuilder::default();
    builder.fund(AccountId::LOCKS, AMOUNT * 2 * 9 / 10);
    builder.fund(payer().id(), Amount::ONE_BTC - AMOUNT * 2 * 9 / 10);
    builder.inherit(std::slice::from_ref(&quay.state));
    quay.state = Genesis::new(quay.state.rules().clone(), builder.state()).state().unwrap();
    quay.run(7 * DAY_S, 12);
    assert_eq!(quay.unlock(paid), rejected(AlreadyUnlocked));
    assert_eq!(quay.unlock(lock), ACCEPTED);
    assert_eq!(quay.state.balance(&payee().id()), AMOUNT * 9 / 10);
    quay.run(600, 12);
    assert!(!quay.row(other).holds_coins());
}
