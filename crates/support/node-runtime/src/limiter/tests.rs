use std::time::Instant;

use futures::FutureExt;

use super::*;

const MEMBER: [u8; 4] = [10, 0, 0, 1];

impl Limiter {
    fn new() -> Arc<Self> {
        Self::within(Limits::MEMBER)
    }
}

fn hung_up<'a>(callers: impl IntoIterator<Item = &'a Caller>) -> Vec<bool> {
    callers.into_iter().map(|caller| caller.line.hung_up.is_cancelled()).collect()
}

/// Whether room is made for `size_bytes` more.
fn gets(caller: &Caller, size_bytes: usize) -> bool {
    let _wanted = caller.hold(size_bytes);
    caller.make_room(size_bytes)
}

#[test]
fn a_full_server_drops_the_oldest_connection_of_the_subscriber_with_the_most() {
    let limiter = Limiter::new();
    let stranger = |host| limiter.admit([0x2001, 0xdb8, 0, 0, 0, 0, 0, host].into(), 4);
    let all = [limiter.admit(MEMBER.into(), 4), stranger(1), stranger(2), stranger(3), stranger(4)];
    assert_eq!(hung_up(&all), [false, true, false, false, false]);
}

#[tokio::test]
async fn listeners_past_the_limit_are_refused_unless_one_address_has_far_more() {
    let limiter = Limiter::within(Limits { listeners: 3, ..Limits::MEMBER });
    let mut crowd = Vec::from([[10, 0, 0, 2]; 4].map(|address| limiter.admit(address.into(), 9)));
    for (caller, gets_a_place) in crowd.iter().zip([true, true, true, false]) {
        assert_eq!(caller.start_listening().await, gets_a_place);
    }
    assert!(crowd[0].start_listening().await, "a connection needs only one place");
    assert_eq!(hung_up(&crowd), [false; 4]);

    let (newcomer, oldest) = (limiter.admit(MEMBER.into(), 9), crowd.remove(0));
    let serving = oldest.attend(std::future::pending::<()>());
    assert_eq!(tokio::join!(newcomer.start_listening(), serving), (true, None));
    assert_eq!(hung_up(&crowd), [false; 3]);
}

#[tokio::test]
async fn the_listeners_memory_joins_the_budget_only_as_they_come() {
    let limiter = Limiter::within(Limits { listener_bytes: 100, ..Limits::MEMBER });
    for (at_once, gained_bytes) in [(0, 0), (2, 200), (1, 200), (3, 300)] {
        let crowd = Vec::from_iter((0..at_once).map(|_| limiter.admit(MEMBER.into(), 9)));
        for caller in &crowd {
            assert!(caller.start_listening().await);
        }
        crowd.iter().for_each(|caller| drop(caller.leave(&mut limiter.accounts.lock())));
        assert_eq!(limiter.budget.available_permits(), BUDGET_BYTES + gained_bytes);
    }
}

#[test]
fn room_is_made_only_at_the_cost_of_a_far_greedier_address() {
    let limiter = Limiter::new();
    let [member, small, large] =
        [MEMBER, [10, 0, 0, 2], [10, 0, 0, 2]].map(|address| limiter.admit(address.into(), 4));
    let _held = [member.hold(10), small.hold(30), large.hold(70)];
    assert!(!gets(&small, 1) && !gets(&member, 40));
    assert!(gets(&member, 20));
    assert_eq!(hung_up([&member, &small, &large]), [false, false, true]);
}

#[test]
fn a_member_that_has_proved_itself_takes_room_from_strangers_even_at_its_own_address() {
    let limiter = Limiter::new();
    let [member, stranger] = [MEMBER; 2].map(|address| limiter.admit(address.into(), 4));
    let _held = [member.hold(100), stranger.hold(10)];
    assert!(!gets(&member, 1));
    member.vouch("sequencer 7", SHARES_MAX);
    assert!(!gets(&stranger, 1) && gets(&member, 1));
    assert_eq!(hung_up([&member, &stranger]), [false, true]);
}

#[test]
fn parties_that_sit_on_room_give_way_to_a_large_answer_though_they_reconnect() {
    let limiter = Limiter::new();
    let sit = |host| {
        let caller = limiter.admit([10, 0, 1, host].into(), 1_000);
        (caller.hold(1 << 20), caller)
    };
    let follower = limiter.admit(MEMBER.into(), 1_000);
    for _ in 0..50 {
        let sitters = Vec::from_iter((0..128).map(sit));
        limiter.sample();
        sitters.iter().for_each(|(_, caller)| drop(caller.leave(&mut limiter.accounts.lock())));
    }
    limiter.sample();
    let sitters = Vec::from_iter((0..128).map(sit));
    assert!(gets(&follower, 12 << 20));
    let gone = hung_up(sitters.iter().map(|(_, caller)| caller));
    assert_eq!(gone.iter().filter(|is_gone| **is_gone).count(), 12);

    let (_answer, newcomer) = (follower.hold(12 << 20), sit(200).1);
    assert!(gets(&newcomer, 1 << 20) && hung_up([&follower]) == [false]);
}

#[tokio::test]
async fn a_party_with_many_slow_calls_takes_turns_with_the_others() {
    async fn call<T>(caller: Caller, work: impl Future<Output = T>) -> T {
        caller.line.run(Work::SmallCall, Box::pin(work)).await
    }
    let (limiter, done) = (Limiter::new(), Arc::<AtomicUsize>::default());
    for _ in 0..20 {
        let (greedy, done) = (limiter.admit([10, 0, 0, 2].into(), 100), done.clone());
        let slow = async move {
            let began = Instant::now();
            while began.elapsed() < Duration::from_millis(6) {}
            done.fetch_add(1, Ordering::Relaxed);
        };
        tokio::spawn(call(greedy, slow));
    }
    let behind = async move { done.load(Ordering::Relaxed) };
    let behind = tokio::spawn(call(limiter.admit(MEMBER.into(), 100), behind));
    assert_eq!(behind.await.unwrap(), 1);
}

#[tokio::test]
async fn a_party_whose_jobs_have_all_of_its_places_holds_up_only_itself() {
    let (greedy, other) = (Workers::default(), Workers::default());
    let place = |party: &Workers| party.clone().lend(worker_place()).now_or_never().flatten();
    let jobs = Vec::from_iter(std::iter::from_fn(|| place(&greedy)).take(100));
    assert!(jobs.len() == 8 && place(&other).is_some());
}

#[test]
fn an_operator_gets_room_for_a_block_however_many_addresses_share_the_budget() {
    let gets_room_beside = |addresses: usize| {
        let limiter = Limiter::new();
        let sit = |host: usize| {
            let caller = limiter.admit([10, 1, (host >> 8) as u8, host as u8].into(), 1_000);
            (caller.reserve(BUDGET_BYTES / addresses).unwrap(), caller)
        };
        let _sitters = Vec::from_iter((0..addresses).map(sit));
        (0..SAMPLES_REMEMBERED).for_each(|_| limiter.sample());
        let operator = limiter.admit(MEMBER.into(), 1_000);
        operator.vouch("operator 7", 1);
        operator.reserve(1 << 20).is_some()
    };
    assert!(gets_room_beside(16), "a few greedy addresses give way");
    assert!(gets_room_beside(512), "hundreds of addresses crowd it out");
}

/// Addresses that share all of the budget that is free.
fn crowd(limiter: &Arc<Limiter>, addresses: u16) -> Vec<(Share, Caller)> {
    let each_bytes = limiter.budget.available_permits() / usize::from(addresses);
    let sit = |[high, low]: [u8; 2]| {
        let caller = limiter.admit([10, 1, high, low].into(), 1_000);
        (caller.reserve(each_bytes).unwrap(), caller)
    };
    (0..addresses).map(u16::to_be_bytes).map(sit).collect()
}

#[test]
fn a_member_keeps_its_room_from_strangers_only_while_members_hold_a_quarter_at_most() {
    for (held_bytes, is_kept) in [(MEMBERS_BYTES, true), (MEMBERS_BYTES + 1, false)] {
        let limiter = Limiter::new();
        let operator = limiter.admit(MEMBER.into(), 1_000);
        operator.vouch("operator 7", 1);
        let (_held, _crowd) = (operator.reserve(held_bytes).unwrap(), crowd(&limiter, 512));
        assert!(!gets(&operator, 1 << 20));
        assert!(gets(&limiter.admit([10, 0, 0, 2].into(), 1_000), 64 << 10));
        assert_eq!(hung_up([&operator]), [!is_kept]);
    }
}

/// A relay or a lender follows with no member's key to prove.
#[test]
#[should_panic(expected = "hundreds of addresses crowd it out")] // Known issue K36.
fn a_follower_gets_room_for_a_block_however_many_addresses_share_the_budget() {
    let gets_room_beside = |addresses| {
        let limiter = Limiter::new();
        let _crowd = crowd(&limiter, addresses);
        (0..SAMPLES_REMEMBERED).for_each(|_| limiter.sample());
        gets(&limiter.admit(MEMBER.into(), 1_000), 1 << 20)
    };
    assert!(gets_room_beside(16), "a few greedy addresses give way");
    assert!(gets_room_beside(512), "hundreds of addresses crowd it out");
}

#[tokio::test(start_paused = true)]
async fn sampling_that_has_gone_to_sleep_notices_a_party_that_begins_to_hold_room() {
    let limiter = Limiter::new();
    let caller = limiter.admit(MEMBER.into(), 9);
    tasks::spawn(limiter.clone().keep_sampling());
    tokio::time::sleep(Duration::from_secs(60)).await;
    let _held = caller.hold(2 * UNSAMPLED_BYTES);
    tokio::time::sleep(Duration::from_secs(3)).await;
    let past_bytes: usize = limiter.accounts.lock().values().map(|it| it.past_bytes).sum();
    assert!(past_bytes > 15 * UNSAMPLED_BYTES, "only {past_bytes} bytes were sampled");
}
