//! The budget of work at one sequencer's door, against blocks of a known size and pace.

use std::collections::BTreeMap;
use std::time::{Duration, SystemTime};

use consensus::Seat;
use quay_state::Share::{self, Addresses, Repeats, Transfers, Withdrawals};
use quay_state::{
    AccountKey, Action, Amount, Body, Execution, Forge, NetworkId, Nonce, PaymentKey, Policy,
    QuayHeight, Request, SequencerIndex, Slot, State, WorkBudget, bridge::BridgeAction,
};
use testkit::world::{By, World, coins};

use super::governor::WAIT;
use super::tests::{FEE, NOW, pool_of, rich, transfer};
use super::{Budget, Pool};

const BLOCK_GAP: Duration = Duration::from_millis(250);

/// A pool that is offered requests at its door, and whose blocks take at most `capacity` of them.
struct Door {
    pool: Pool,
    state: State,
    samples: BTreeMap<Share, Request>,
    now: SystemTime,
    round_trip: Duration,
    capacity: usize,
    /// The doors that get a load like this one's, itself included. They pass their requests on to it.
    doors: u16,
    offered: u64,
    taken: BTreeMap<Share, usize>,
    turned_away: BTreeMap<Share, usize>,
}

impl Door {
    /// One of twelve like doors. Capacities and counts are those of each.
    fn new(capacity: usize) -> Self {
        Self { doors: 12, ..Self::for_everyone(capacity) }
    }

    /// One that all of the load comes to, as it does in a stall, when clients try every door.
    fn for_everyone(capacity: usize) -> Self {
        let world = World::new();
        let (fee, user, amount) = (world.state.rules().fee, By::User.key(), coins(1));
        let sign = |fee, action| user.sign(NetworkId([0; 32]), Nonce(0), fee, action);
        let (roster, refund_key) = (world.state.roster_id(), world.terms().refund_key);
        let opening = BridgeAction::OpenAddress { roster, refund_key, fast: false };
        let withdrawal =
            BridgeAction::Withdraw { script: world.user_script(), amount, fee_max: amount };
        let payment = sign(fee, Action::transfer(user.id(), fee));
        let samples = BTreeMap::from([
            (Transfers, payment.clone()),
            (Repeats, payment),
            (Withdrawals, sign(fee, withdrawal.into())),
            (Addresses, sign(Amount::ZERO, opening.into())),
        ]);
        let (round_trip, taken, turned_away) = Default::default();
        let (pool, state, offered) = (pool_of(1 << 20), world.state, 1 << 40);
        let (now, doors) = (NOW, 1);
        Self { pool, state, samples, now, round_trip, capacity, doors, offered, taken, turned_away }
    }

    fn has_room(&mut self, share: Share) -> bool {
        self.pool.admit((share, 0), self.now, &self.state).is_ok()
    }

    fn offer(&mut self, share: Share, count: usize) {
        for _ in 0..count {
            if !self.has_room(share) {
                *self.turned_away.entry(share).or_default() += 1;
                continue;
            }
            *self.taken.entry(share).or_default() += 1;
            for seat in 0..self.doors {
                self.offered += 1;
                // A pool leaves signatures to its caller.
                let request =
                    Request { nonce: Nonce(self.offered), ..self.samples[&share].clone() };
                let (held, from) = ((seat == 0).then_some(share), (Seat(seat), self.now));
                self.pool.insert_under(held, from, request, &self.state).unwrap();
            }
        }
    }

    fn select(&self) -> Vec<Request> {
        let requests = self.capacity.saturating_mul(self.doors.into());
        self.pool.block(&self.state, Budget { requests, bytes: usize::MAX / 100 })
    }

    /// The governor is shown this door's part of the block, so its budget is for one door too.
    fn retire(&mut self, block: &[Request]) {
        let is_own = |it: &&Request| self.pool.holds_own(it);
        let (own, others): (Vec<_>, Vec<_>) = block.iter().partition(is_own);
        others.into_iter().for_each(|request| self.pool.retire(request));
        self.pool.retire_block((self.now, self.round_trip), own.into_iter(), &self.state);
    }

    fn a_door(&self, requests: usize) -> usize {
        requests.div_ceil(self.doors.into())
    }

    fn waiting(&self) -> usize {
        self.a_door(self.pool.len())
    }

    /// Confirms a block that took `gap`, and says how many requests it held.
    fn confirm(&mut self, gap: Duration) -> usize {
        self.now += gap;
        let block = self.select();
        self.retire(&block);
        block.len() / usize::from(self.doors)
    }

    /// Ends a view with no block.
    fn skip(&mut self) {
        self.now += BLOCK_GAP;
        self.pool.note_view((self.now, self.round_trip), &self.state);
    }

    /// Confirms a block of the requests that the ledger admits when their turn comes.
    fn execute(&mut self, height: QuayHeight) {
        self.now += BLOCK_GAP;
        let mut block = self.select();
        block.retain(|request| {
            let slot = Slot::new(height, 0, SequencerIndex(0));
            let body = Body { facts: None, requests: vec![request.clone()] };
            Execution::run(&self.state, slot, &body).map(|it| self.state = it.state).is_ok()
        });
        self.retire(&block);
    }

    /// Starts the counts afresh, and offers `load` before each of so many blocks.
    fn play(&mut self, blocks: usize, load: &[(Share, usize)]) {
        (self.taken, self.turned_away) = Default::default();
        for _ in 0..blocks {
            load.iter().for_each(|&(share, count)| self.offer(share, count));
            self.confirm(BLOCK_GAP);
        }
    }

    fn wait(&self) -> Duration {
        BLOCK_GAP * (self.waiting() / self.capacity) as u32
    }
}

#[test]
fn under_a_lasting_overload_the_wait_is_bounded_and_every_block_is_full() {
    for share in [Transfers, Repeats, Addresses] {
        for (capacity, offered) in [(100, 120), (100, 300), (500, 1500)] {
            let mut door = Door::new(capacity);
            for block in 0..200 {
                door.offer(share, offered);
                assert_eq!(door.confirm(BLOCK_GAP), capacity, "{share:?} {offered} {block}");
                let most = if block < 30 || share == Repeats { 4 * WAIT } else { WAIT };
                let (wait, most) = (door.wait(), most + Duration::from_secs(1));
                assert!(wait <= most, "{wait:?} at {offered} of {share:?} in block {block}");
            }
        }
    }
}

#[test]
fn transfers_make_way_for_crossings_and_are_let_in_again_soon_after_the_burst() {
    let mut door = Door::new(300);
    let mut play = |blocks, transfers, withdrawals| {
        door.play(blocks, &[(Transfers, transfers), (Withdrawals, withdrawals)]);
        Vec::from_iter(door.turned_away.keys().copied())
    };
    play(40, 350, 150);
    assert_eq!(play(100, 350, 150), [Transfers]);
    play(4, 100, 100);
    assert_eq!(play(100, 100, 100), []);
}

/// Transfers keep a share, so some withdrawals must be shed.
#[test]
fn nine_withdrawals_in_ten_get_in_though_they_alone_nearly_fill_the_blocks() {
    let (mut door, load) = (Door::new(300), [(Transfers, 250), (Withdrawals, 250)]);
    door.play(40, &load);
    door.play(100, &load);
    assert!(door.taken[&Withdrawals] > 100 * 235, "{:?}", door.taken);
}

#[test]
fn no_flood_of_one_kind_keeps_out_another() {
    let shares = [Addresses, Withdrawals, Transfers, Repeats];
    for flood in shares {
        let mut door = Door::new(1_000);
        let load = shares.map(|share| (share, if share == flood { 3_000 } else { 20 }));
        door.play(60, &load);
        door.play(60, &load);
        assert_eq!(Vec::from_iter(door.turned_away.into_keys()), [flood]);
        assert!(door.taken[&flood] > 60 * 850, "{flood:?} got only {}", door.taken[&flood]);
    }
}

#[test]
fn the_budget_is_lifted_once_the_overload_is_over() {
    let mut door = Door::new(300);
    door.play(60, &[(Withdrawals, 900)]);
    assert!(door.pool.own_budget().is_some());
    assert!(!door.pool.is_starved(door.now), "readers are served while blocks are quick");
    assert!(door.pool.is_starved(door.now + WAIT));
    door.play(60, &[(Withdrawals, 10)]);
    assert!(door.pool.own_budget().is_none() && !door.pool.is_starved(door.now));
}

#[test]
fn a_sequencer_that_has_just_started_goes_by_the_others_budget() {
    let mut door = Door::new(300);
    for seat in Vec::from_iter(door.state.sequencers()) {
        door.state.work_budgets.insert(seat, WorkBudget::MIN);
    }
    door.offer(Withdrawals, 4_000);
    assert!((1..200).contains(&door.waiting()), "it took {}", door.waiting());
}

/// Each block takes all that waits, so transfers come to an empty queue.
#[test]
fn while_crossings_keep_blocks_slow_only_a_few_transfers_get_in() {
    let mut door = Door::new(usize::MAX);
    for block in 0..50 {
        if block == 5 {
            door.taken.clear();
        }
        door.offer(Transfers, 50);
        door.offer(Withdrawals, 600);
        (0..12).for_each(|_| door.skip());
        door.confirm(BLOCK_GAP);
    }
    assert!((45..=45 * 20).contains(&door.taken[&Transfers]), "{:?}", door.taken);
    assert!(door.taken[&Withdrawals] > 45 * 32, "{:?}", door.taken);

    (door.taken, door.turned_away) = Default::default();
    for _ in 0..45 {
        door.offer(Transfers, 50);
        door.offer(Withdrawals, 100);
        door.confirm(WAIT * 3 / 2);
    }
    assert!(door.taken[&Withdrawals] > 45 * 95, "{:?}", door.taken);
    let load = [(Transfers, 50), (Withdrawals, 100)];
    door.play(40, &load);
    door.play(20, &load);
    assert_eq!(door.turned_away, BTreeMap::new());
}

/// A starved machine leaves no queue behind: each block takes all that waits, and is the slower for it.
#[test]
fn blocks_that_slow_down_with_their_size_are_an_overload_too() {
    let (mut door, mut last_gap) = (Door::new(usize::MAX), BLOCK_GAP);
    for nth in 0..100 {
        let block = door.select();
        let gap = BLOCK_GAP + Duration::from_millis(door.a_door(block.len()) as u64);
        for _ in 0..gap.as_millis() / 10 {
            door.now += Duration::from_millis(10);
            door.offer(Transfers, 15);
        }
        door.retire(&block);
        let wait = std::mem::replace(&mut last_gap, gap) + gap;
        assert!(nth < 30 || wait < WAIT * 5 / 2, "blocks {nth} and the one before took {wait:?}");
    }
}

#[test]
fn neither_a_stall_nor_a_burst_after_a_quiet_spell_turns_anybody_away() {
    let mut door = Door::new(400);
    for (blocks, offered, is_stalled) in
        [(20, 1, false), (1, 3000, false), (20, 50, false), (80, 50, true), (20, 50, false)]
    {
        for _ in 0..blocks {
            door.offer(Transfers, offered);
            if is_stalled { door.now += BLOCK_GAP } else { _ = door.confirm(BLOCK_GAP) }
        }
    }
    assert_eq!((door.turned_away.len(), door.pool.len()), (0, 0));
}

#[test]
fn nor_does_a_halt_after_which_the_first_views_fail() {
    let mut door = Door::new(4_000);
    for step in 0..60 {
        door.offer(Transfers, 125);
        match step {
            10..34 => door.now += BLOCK_GAP,
            34..44 => door.skip(),
            _ => _ = door.confirm(BLOCK_GAP),
        }
    }
    assert_eq!((door.turned_away.len(), door.pool.len()), (0, 0));
}

#[test]
fn nor_does_the_loss_of_leaders_for_two_seconds_under_a_heavy_load() {
    let mut door = Door::new(1_400);
    for view in 0..60 {
        door.offer(Transfers, 700);
        if (20..28).contains(&view) { door.skip() } else { _ = door.confirm(BLOCK_GAP) }
    }
    assert_eq!((door.turned_away.len(), door.pool.len()), (0, 0));
}

/// A region is lost. The bare quorum that is left only just keeps up, so the backlog stands for a while.
#[test]
fn nor_does_the_backlog_of_a_stall_though_it_drains_slowly() {
    let mut door = Door::for_everyone(1_400);
    door.play(20, &[(Transfers, 700)]);
    door.capacity = 740;
    for view in 0..80 {
        door.offer(Transfers, 700);
        if view < 8 { door.skip() } else { _ = door.confirm(BLOCK_GAP) }
    }
    assert_eq!(door.turned_away, BTreeMap::new());
}

#[test]
fn a_budget_that_a_long_stall_left_too_low_is_soon_raised() {
    let mut door = Door::new(4_000);
    door.pool.governor.note_refusal(door.now, WorkBudget::MIN);
    door.play(20, &[(Withdrawals, 1_000)]);
    door.play(4, &[(Withdrawals, 1_000)]);
    assert_eq!(door.turned_away, BTreeMap::new());
}

#[test]
fn an_overload_that_follows_a_stall_is_shed_at_the_pace_of_the_blocks_since() {
    let mut door = Door::for_everyone(700);
    door.play(20, &[(Transfers, 600)]);
    for _ in 0..10 {
        door.offer(Transfers, 600);
        door.skip();
    }
    for block in 0..60 {
        door.offer(Transfers, 1_400);
        assert_eq!(door.confirm(BLOCK_GAP), 700, "block {block} had room to spare");
        assert!(door.wait() < 6 * WAIT, "{:?} in block {block}", door.wait());
    }
    assert!(door.wait() < 2 * WAIT);
}

/// The first request of each batch moves all of its sender's coins to the next sender. So the rest can
/// never land, and cost nothing.
#[test]
fn requests_that_can_never_land_keep_no_withdrawal_out() {
    for (opening, batch) in [(4200, 60), (4200, 1000)] {
        let samples = [(Withdrawals, transfer(1, 0, 1))].into();
        let mut door = Door { state: rich(), samples, ..Door::new(4096) };
        let id = |wallet| AccountKey::from_seed([wallet; 32]).id();
        let mut wallet = 2;
        for height in 1..=200 {
            let count = if height == 1 { opening } else { batch };
            if door.has_room(Repeats) {
                let sample = transfer(wallet, 0, 1);
                let action =
                    Action::transfer(id(wallet + 1), door.state.balance(&id(wallet)) - FEE);
                let rest = (1..count).map(|it| Request { nonce: Nonce(it), ..sample.clone() });
                for request in [Request { action, ..sample.clone() }].into_iter().chain(rest) {
                    let from = (Seat(0), door.now);
                    door.pool.insert_under(Some(Repeats), from, request, &door.state).unwrap();
                }
                wallet += 1;
            }
            // Any transfer that is turned away, even a forged one, prolongs an overload.
            door.has_room(Transfers);
            door.offer(Withdrawals, 1);
            door.execute(QuayHeight(height));
            door.pool.sweep(&door.state, door.now - 2 * BLOCK_GAP, 512);
            door.offer(Withdrawals, 1);
        }
        assert_eq!(door.turned_away.get(&Withdrawals), None, "for {} fees", wallet - 2);
    }
}

#[test]
fn distance_turns_nobody_away() {
    let mut door = Door { round_trip: Duration::from_millis(600), ..Door::new(4096) };
    for _ in 0..50 {
        let block = door.select();
        door.offer(Transfers, 600);
        door.now += 3 * door.round_trip;
        door.retire(&block);
    }
    assert!(door.turned_away.is_empty());
}

#[test]
fn a_flood_that_lets_no_block_be_confirmed_in_time_is_stopped_without_one() {
    let mut door = Door::new(400);
    for _ in 0..100 {
        door.offer(Withdrawals, 100);
        door.skip();
    }
    assert_eq!(door.waiting(), 1_200);
}

#[test]
fn all_of_that_flood_at_one_door_is_stopped_as_soon_and_a_light_load_after_26_seconds() {
    // The light one passes the longest backlog at 25 s, and the next review is a second later.
    for (offered, views) in [(1_200, 12), (100, 104)] {
        let mut door = Door::for_everyone(400);
        for _ in 0..200 {
            door.offer(Withdrawals, offered);
            door.skip();
        }
        assert!(door.waiting() <= offered * views, "{} of {offered} a view", door.waiting());
    }
}

#[test]
fn a_light_load_is_never_turned_away_however_slow_quay_is() {
    let mut door = Door::new(400);
    for seconds in 1..10 {
        door.offer(Transfers, 250);
        (0..4 * seconds).for_each(|_| door.skip());
        door.confirm(BLOCK_GAP);
    }
    assert!(door.turned_away.is_empty());
}

#[test]
fn nor_when_views_fail_for_half_a_minute_and_every_client_tries_this_door() {
    let mut door = Door::for_everyone(16_384);
    for view in 0..140 {
        door.offer(Transfers, 125);
        if (10..130).contains(&view) { door.skip() } else { _ = door.confirm(BLOCK_GAP) }
    }
    assert_eq!((door.turned_away.len(), door.pool.len()), (0, 0));
}

#[test]
fn nor_by_a_sequencer_that_starts_after_a_halt_and_is_given_its_backlog_at_once() {
    let mut door = Door::for_everyone(16_384);
    door.offer(Repeats, 5_000);
    for view in 0..40 {
        door.offer(Transfers, 125);
        if view < 30 { door.skip() } else { _ = door.confirm(BLOCK_GAP) }
    }
    assert_eq!((door.turned_away.len(), door.pool.len()), (0, 0));
}

#[test]
fn a_flood_that_is_spread_over_the_doors_counts_as_a_whole() {
    let mut door = Door::for_everyone(16_384);
    for view in 0..16 {
        door.offer(Withdrawals, 30);
        for (seat, nth) in (1..12).flat_map(|seat| (0..30).map(move |nth| (seat, nth))) {
            let nonce = Nonce(view * 1_000 + u64::from(seat) * 30 + nth);
            let request = Request { nonce, ..door.samples[&Withdrawals].clone() };
            door.pool.insert((Seat(seat), door.now), request, &door.state).unwrap();
        }
        door.skip();
    }
    assert_eq!(door.taken[&Withdrawals], 12 * 30);
}

/// Blocks could carry 4,000 a second, and 600 come. A leader makes no block for 5 s in each 20.
#[test]
fn a_leader_that_stalls_has_nobody_turned_away_from_a_quay_with_room_to_spare() {
    let mut door = Door::for_everyone(1_000);
    for view in 0..240 {
        door.offer(Withdrawals, 150);
        if view % 80 < 60 { _ = door.confirm(BLOCK_GAP) } else { door.skip() }
    }
    let count: usize = door.turned_away.values().sum();
    assert!(count == 0, "{count} withdrawals were turned away");
}

#[test]
fn a_load_that_was_carried_is_stopped_too_if_the_stall_lasts_or_the_load_grows() {
    for (offered, views) in [(150, 108), (1_200, 12)] {
        let mut door = Door::for_everyone(1_000);
        door.play(40, &[(Withdrawals, 150)]);
        for _ in 0..200 {
            door.offer(Withdrawals, offered);
            door.skip();
        }
        assert!(door.waiting() <= offered * views, "{} of {offered} a view", door.waiting());
    }
}

/// A change of policy, and a closing of a key.
fn changes_of_keys(door: &Door) -> [Request; 2] {
    let user = By::User.key();
    let policy = Policy::of_one_key(user.id());
    let fee = door.state.rules().fee * 100;
    let closing = Action::CloseKey { key: PaymentKey::named(user.id(), "order-1") };
    [(5_000, Action::SetPolicy(policy.into())), (5_001, closing)]
        .map(|(nonce, action)| user.sign(NetworkId([0; 32]), Nonce(nonce), fee, action))
}

/// One that turns away every kind of payment and opening.
fn overloaded_door() -> Door {
    let mut door = Door::new(10);
    let floods = [Withdrawals, Transfers, Addresses, Repeats].map(|share| (share, 100));
    door.play(40, &floods);
    for (share, count) in floods {
        door.offer(share, 10 * count);
        assert!(!door.has_room(share));
    }
    door
}

fn enter(door: &mut Door, request: Request) -> bool {
    let share = door.pool.share_for(&request, false, &door.state);
    share.is_none_or(|share| door.has_room(share))
        && door.pool.insert_under(share, (Seat(0), door.now), request, &door.state).is_ok()
}

#[test]
fn no_flood_of_another_kind_sheds_a_change_of_policy_or_a_closing() {
    for request in changes_of_keys(&Door::new(1)) {
        assert!(enter(&mut overloaded_door(), request));
    }
}

#[test]
fn payments_that_fill_a_doors_memory_leave_room_for_a_change_of_policy_and_a_closing() {
    let mut door = Door { pool: pool_of(100), ..Door::new(1) };
    let payment = door.samples[&Transfers].clone();
    let flood = |nonce| Request { nonce: Nonce(nonce), ..payment.clone() };
    assert!((10..1_000).any(|nonce| !enter(&mut door, flood(nonce))));
    let changes = changes_of_keys(&door);
    assert!(changes.iter().all(|request| enter(&mut door, request.clone())));
    let block = door.select();
    assert!(changes.iter().all(|request| block.contains(request)));
}

#[test]
#[should_panic(expected = "it is shed with its own kind")] // Known issue N2102.
fn a_change_of_policy_is_never_shed() {
    let mut door = overloaded_door();
    let [policy, closing] = changes_of_keys(&door);
    for nonce in 10..1_000 {
        enter(&mut door, Request { nonce: Nonce(nonce), ..closing.clone() });
    }
    assert!(enter(&mut door, policy), "it is shed with its own kind");
}
