use std::collections::BTreeSet;
use std::time::{Duration, SystemTime};

use consensus::Seat;
use quay_state::{
    AccountKey, Action, Amount, Execution, Forge, Genesis, NetworkId, Nonce, QuayHeight, Request,
    Rules, SequencerIndex, Share, Slot, State,
    bridge::{BridgeAction, LotId, OperatorStatus},
};
use testkit::world::{By, Size, World, coins};
use tx_graph::OperatorId;

use super::selection::BRIDGE_WORK_FIRST;
use super::{Budget, DUTIES_MAX, OVERHEAD_BYTES, Pool, Source, Unpooled};

impl Pool {
    /// Adds a request as it would come from `origin`, and puts this sequencer's own in its stream at once.
    pub(crate) fn insert_under(
        &mut self,
        share: Option<Share>,
        (origin, now): (Seat, SystemTime),
        request: Request,
        confirmed: &State,
    ) -> Result<bool, Unpooled> {
        if origin != self.seat {
            return self
                .insert_streamed((origin, self.arrivals), now, request, confirmed)
                .map(|()| true);
        }
        self.insert_own(share, now, request, confirmed).inspect(|_| self.extend_stream(u64::MAX))
    }

    pub(crate) fn insert(
        &mut self,
        from: (Seat, SystemTime),
        request: Request,
        confirmed: &State,
    ) -> Result<bool, Unpooled> {
        self.insert_under(None, from, request, confirmed)
    }

    /// The requests of the next block, if voters hold every stream.
    pub(crate) fn block(&self, parent: &State, budget: Budget) -> Vec<Request> {
        let selected = self.select(parent, budget, &vec![super::Scope::below(u64::MAX); 12]);
        selected.iter().map(|selected| (*selected.request).clone()).collect()
    }
}

pub(super) const FEE: Amount = Amount::from_sat(10);
pub(crate) const NOW: SystemTime = SystemTime::UNIX_EPOCH;

pub(crate) fn transfer(wallet: u8, nonce: u64, units: u64) -> Request {
    let key = AccountKey::from_seed([wallet; 32]);
    let action = Action::transfer(key.id(), Amount::from_sat(units));
    key.sign(NetworkId([0; 32]), Nonce(nonce), FEE, action)
}

fn state_funding(wallets: &[u8], balance: Amount) -> State {
    let id = |wallet| AccountKey::from_seed([wallet; 32]).id();
    let rules = Rules { sequencers: vec![id(0)], turn_ms: 100, fee: FEE, devnet: true };
    Genesis::funded(rules, wallets.iter().map(|&wallet| (id(wallet), balance))).state().unwrap()
}

pub(crate) fn rich() -> State {
    state_funding(&[1, 2], Amount::ONE_BTC)
}

pub(super) fn pool_of(requests_an_origin: usize) -> Pool {
    Pool::new(Seat(0), requests_an_origin * (transfer(1, 0, 1).size_bytes() + OVERHEAD_BYTES))
}

#[test]
fn a_flood_at_one_origin_takes_neither_the_memory_nor_the_blocks_of_another() {
    let mut pool = pool_of(10);
    let flood = (0..50).map(|nonce| pool.insert((Seat(0), NOW), transfer(1, nonce, 1), &rich()));
    assert_eq!(flood.filter(|taken| *taken == Err(Unpooled::Full)).count(), 40);
    assert_eq!(pool.insert((Seat(1), NOW), transfer(2, 0, 1), &rich()), Ok(true));

    let block = pool.block(&rich(), Budget { requests: 3, bytes: 1 << 20 });
    assert_eq!(block, [transfer(1, 0, 1), transfer(2, 0, 1), transfer(1, 1, 1)]);
}

#[test]
fn a_repeat_is_welcome_and_a_rival_is_not() {
    let mut pool = pool_of(10);
    assert_eq!(pool.insert((Seat(0), NOW), transfer(1, 7, 1), &rich()), Ok(true));
    assert_eq!(pool.insert((Seat(0), NOW), transfer(1, 7, 1), &rich()), Ok(false));
    pool.insert((Seat(1), NOW), transfer(1, 7, 1), &rich()).unwrap();
    assert_eq!(pool.block(&rich(), Budget { requests: 9, bytes: 1 << 20 }), [transfer(1, 7, 1)]);
    assert_eq!(pool.insert((Seat(0), NOW), transfer(1, 7, 2), &rich()), Err(Unpooled::Rival));
    pool.retire(&transfer(1, 7, 2));
    assert_eq!((pool.len(), pool.floor(Seat(0)), pool.floor(Seat(1))), (0, None, None));
}

#[test]
fn a_request_that_a_peer_streamed_is_sent_again_at_once_unless_a_quorum_holds_it() {
    let (mut pool, state) = (pool_of(10), rich());
    for nonce in 0..2 {
        pool.insert_streamed((Seat(1), 1_000 * nonce), NOW, transfer(1, nonce, 1), &state).unwrap();
    }
    pool.note_spread(vec![0, 1_000]);
    (0..2).for_each(|nonce| {
        assert!(pool.insert((Seat(0), NOW), transfer(1, nonce, 1), &state).unwrap())
    });
    let own = |pool: &Pool| Vec::from_iter(pool.stream(Seat(0), 0).map(|it| it.request.nonce.0));
    assert_eq!(own(&pool), [1]);
    // The peer is a cheat, and takes its copy back.
    pool.forget_stream(Seat(1));
    (0..4).for_each(|_| pool.retire_block((NOW, Duration::ZERO), [].into_iter(), &state));
    pool.extend_stream(u64::MAX);
    assert_eq!(own(&pool), [1, 0]);
}

#[test]
fn on_a_full_link_a_duty_is_streamed_ahead_of_a_backlog_and_of_another_members_flood() {
    let (mut pool, mut state) = (pool_of(8_000), rich());
    let sequencers = [0, 3].map(|it| AccountKey::from_seed([it; 32]).id()).into();
    state.rules.insert((), Rules { sequencers, ..state.rules().clone() });
    let duty = |member, nonce| Request { fee: Amount::ZERO, ..transfer(member, nonce, 1) };
    for request in (0..500).flat_map(|nonce| [transfer(1, nonce, 1), duty(3, nonce)]) {
        pool.insert_own(None, NOW, request, &state).unwrap();
    }
    pool.extend_stream(1_000);
    let end = pool.own_end();
    pool.insert_own(None, NOW, duty(0, 0), &state).unwrap();
    pool.extend_stream(1);
    assert_eq!(Vec::from_iter(pool.stream(Seat(0), end).map(|it| it.request)), [duty(0, 0).into()]);
}

#[test]
fn a_copy_with_another_signature_is_not_taken_as_checked() {
    let mut pool = pool_of(10);
    let mut request = transfer(1, 0, 1);
    pool.insert((Seat(0), NOW), request.clone(), &rich()).unwrap();
    assert!(pool.holds(&request));
    let quay_state::Authorization::Key(signature) = &mut request.signature else { unreachable!() };
    signature.0[0] ^= 1;
    assert!(!pool.holds(&request));
}

#[test]
fn one_fee_buys_one_place() {
    let poor = state_funding(&[1], FEE);
    let mut pool = pool_of(10);
    assert_eq!(pool.insert((Seat(0), NOW), transfer(1, 0, 0), &poor), Ok(true));
    assert_eq!(pool.insert((Seat(0), NOW), transfer(1, 1, 0), &poor), Err(Unpooled::FeesPromised));
    pool.retire(&transfer(1, 0, 0));
    assert_eq!(pool.insert((Seat(0), NOW), transfer(1, 1, 0), &poor), Ok(true));
}

#[test]
fn requests_that_can_no_longer_land_are_skipped_and_then_swept() {
    let mut pool = pool_of(10);
    let later = NOW + Duration::from_secs(1);
    pool.insert((Seat(0), later), transfer(1, 0, 1), &rich()).unwrap();
    pool.insert((Seat(0), later), transfer(2, 0, 1), &rich()).unwrap();
    let state = state_funding(&[2], FEE);
    assert_eq!(pool.block(&state, Budget { requests: 9, bytes: 1 << 20 }), [transfer(2, 0, 1)]);
    pool.sweep(&state, NOW, 10);
    assert_eq!(pool.len(), 2);
    pool.sweep(&state, later, 10);
    assert!(pool.len() == 1 && pool.holds(&transfer(2, 0, 1)));
}

#[test]
fn strangers_duties_and_paying_requests_each_have_their_own_room() {
    let (mut pool, state) = (pool_of(80), rich());
    let mut fill = |wallet, fee| {
        let requests = (0..200).map(|nonce| Request { fee, ..transfer(wallet, nonce, 1) });
        requests.filter(|r| pool.insert((Seat(0), NOW), r.clone(), &state).is_ok()).count()
    };
    assert_eq!(fill(9, Amount::ZERO), 10);
    assert_eq!(fill(1, FEE), 80);
    assert_eq!(fill(0, Amount::ZERO), 20);
}

/// The largest block of a pool in which `members` sequencers and one user each have a long queue.
/// At no fee a sequencer's own transfers stand for its duties.
fn block_beside_floods_of(members: u8, requests: usize) -> Vec<Request> {
    block_within(members, Budget { requests, bytes: 1 << 20 })
}

fn block_within(members: u8, budget: Budget) -> Vec<Request> {
    let (pool, state) = flooded_by(members);
    pool.block(&state, budget)
}

fn flooded_by(members: u8) -> (Pool, State) {
    let (mut pool, mut state) = (pool_of(8_000), state_funding(&[255], Amount::ONE_BTC));
    let sequencers = (0..members).map(|it| AccountKey::from_seed([it; 32]).id()).collect();
    state.rules.insert((), Rules { sequencers, ..state.rules().clone() });
    for (wallet, fee) in (0..members).map(|it| (it, Amount::ZERO)).chain([(255, FEE)]) {
        let sample = Request { fee, ..transfer(wallet, 0, 1) };
        for request in (0..1_000).map(|it| Request { nonce: Nonce(it), ..sample.clone() }) {
            assert!(pool.insert((Seat(0), NOW), request, &state).unwrap());
        }
    }
    state.rules.insert((), Rules { fee: Amount::ZERO, ..state.rules().clone() });
    (pool, state)
}

fn is_bridge_work(request: &&Request) -> bool {
    request.fee == Amount::ZERO
}

#[test]
fn chores_go_ahead_of_a_backlog_but_cannot_fill_a_block() {
    let block = block_beside_floods_of(4, BRIDGE_WORK_FIRST + 5 * 16);
    assert_eq!(block.iter().take_while(is_bridge_work).count(), BRIDGE_WORK_FIRST + 4);
    assert_eq!(block.iter().filter(is_bridge_work).count(), BRIDGE_WORK_FIRST + 4 * 16);
}

#[test]
fn one_member_has_only_its_ration_of_a_block() {
    let block = block_beside_floods_of(1, 1_000);
    assert_eq!((block.iter().filter(is_bridge_work).count(), block.len()), (DUTIES_MAX, 1_000));
}

/// A real block has room for only 43 of the largest graphs, which any sequencer may send for free.
#[test]
fn large_duties_leave_users_a_quarter_of_a_blocks_bytes() {
    let bytes = 43 * transfer(0, 0, 1).size_bytes();
    for members in [1, 3, 32] {
        let block = block_within(members, Budget { requests: 4_096, bytes });
        let bridge_work = block.iter().filter(is_bridge_work).count();
        assert_eq!((bridge_work, block.len()), (32, 43), "beside {members} members");
    }
}

/// An operator's earlier keys keep their accounts, so 39 cheats have 195 after a month of rotating,
/// and can choose how they sort. A real block has room for 300 of an operator's largest duties.
#[test]
fn a_member_is_served_however_many_sort_before_it() {
    let (mut pool, state) = flooded_by(196);
    let budget = Budget { requests: 4_096, bytes: 400 * transfer(0, 0, 1).size_bytes() };
    let mut served = BTreeSet::new();
    for _ in 0..2 {
        for request in pool.block(&state, budget) {
            pool.retire(&request);
            served.insert(request.account);
        }
    }
    assert_eq!(served.len(), 196 + 1);
}

#[test]
fn a_reclaim_is_a_chore() {
    let form = quay_state::bridge::ReclaimForm::OnQuay;
    let reclaim = BridgeAction::Reclaim { withdrawal: quay_state::bridge::WithdrawalId(0), form };
    let request = Request { action: reclaim.into(), ..transfer(1, 0, 1) };
    assert!(Source::of(&request, Seat(0), &rich()).is_bridge_work());
}

#[test]
fn a_graph_for_a_lot_that_does_not_exist_gets_no_free_place_in_a_block() {
    let world = World::new();
    let (state, (_, graph)) = (&world.state, world.state.graphs.iter().next().unwrap());
    let action = BridgeAction::StoreGraph { lot: LotId(u64::MAX), signatures: graph.clone() };
    let (key, network) = (By::Sequencer(0).key(), NetworkId([0; 32]));
    let request =
        key.sign_until(network, (Nonce(1 << 40), world.expiry()), Amount::ZERO, action.into());
    let mut pool = Pool::new(Seat(0), 16 << 20);
    if state.screen(&request).is_ok() {
        let _may_refuse = pool.insert((Seat(0), NOW), request, state);
    }
    let block = pool.block(state, Budget { requests: 4_096, bytes: 1 << 20 });
    let slot = Slot::new(QuayHeight(1), 0, SequencerIndex(0));
    let mut execution = Execution::begin(state, slot, None).unwrap();
    assert!(block.iter().all(|it| execution.apply(it).is_err()), "a block carries it for nothing");
}

/// Offers this many duties of 4.7 KiB from each operator. Returns the pool, and its next block.
fn after_duties_of(operators: &[u16], each: u64, state: &State) -> (Pool, Vec<Request>) {
    let mut pool = Pool::new(Seat(0), 16 << 20);
    for operator in operators {
        let action = BridgeAction::SetAside(vec![bitcoin::OutPoint::null(); 128]);
        let key = By::Operator(*operator).key();
        let request = key.sign(NetworkId([0; 32]), Nonce(0), Amount::ZERO, action.into());
        for nth in 0..each {
            let request = Request { nonce: Nonce((1 << 40) + nth), ..request.clone() };
            state.admit(&request).unwrap();
            let _may_be_full = pool.insert((Seat(0), NOW), request, state);
        }
    }
    let block = pool.block(state, Budget { requests: 4_096, bytes: 1 << 20 });
    (pool, block)
}

#[test]
fn a_key_that_has_gone_is_served_but_holds_little_of_a_pool_or_a_block() {
    let mut world = World::new();
    world.state.operators.update(&OperatorId(1), |it| it.operator_status = OperatorStatus::Gone);
    let (pool, block) = after_duties_of(&[1], 1_000, &world.state);
    assert!(
        pool.len() < 20 && block.len() == 2,
        "{} wait, and a block takes {}",
        pool.len(),
        block.len()
    );
}

#[test]
fn sitting_cheats_get_little_of_a_block_for_nothing() {
    let (_, block) = after_duties_of(&[1, 2, 3], 64, &World::new().state);
    let bytes: usize = block.iter().map(Request::size_bytes).sum();
    assert!(bytes < 1 << 19, "free duties fill most of a block");
}

#[test]
fn nor_do_39_of_them_and_the_honest_operator_has_as_much_work_done_as_each() {
    let size = Size { lots: vec![coins(500)], lanes: 3, stake_outputs: 4 };
    let state = World::sized(testkit::Cast::new(40, 4, 0).unwrap(), |_| {}, &size).state;
    let (mut pool, _) = after_duties_of(&Vec::from_iter(1..40), 64, &state);
    let honest = By::Operator(0).key();
    for nth in 0..64 {
        let duty = BridgeAction::SetAside(Vec::new()).into();
        let request = honest.sign(NetworkId([0; 32]), Nonce((1 << 40) + nth), Amount::ZERO, duty);
        pool.insert((Seat(0), NOW), request, &state).unwrap();
    }
    let block = pool.block(&state, Budget { requests: 4_096, bytes: 2 << 20 });
    assert!(block.iter().map(Request::size_bytes).sum::<usize>() < 1 << 19);
    assert!(block.iter().filter(|it| it.account == honest.id()).count() >= 8);
}
