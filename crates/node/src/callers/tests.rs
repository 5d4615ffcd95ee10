use super::*;

const MEMBER: [u8; 4] = [10, 0, 0, 1];

fn hung_up<'a>(callers: impl IntoIterator<Item = &'a Caller>) -> Vec<bool> {
    callers.into_iter().map(|caller| caller.line.hung_up.is_cancelled()).collect()
}

#[test]
fn a_full_server_drops_the_oldest_connection_of_the_subscriber_with_the_most() {
    let callers = Arc::<Callers>::default();
    let stranger = |host| callers.admit([0x2001, 0xdb8, 0, 0, 0, 0, 0, host].into(), 4);
    let all = [callers.admit(MEMBER.into(), 4), stranger(1), stranger(2), stranger(3), stranger(4)];
    assert_eq!(hung_up(&all), [false, true, false, false, false]);
}

#[test]
fn room_is_made_only_at_the_cost_of_a_far_greedier_address() {
    let callers = Arc::<Callers>::default();
    let [member, small, large] =
        [MEMBER, [10, 0, 0, 2], [10, 0, 0, 2]].map(|address| callers.admit(address.into(), 4));
    let _held = [member.hold(10), small.hold(30), large.hold(70)];
    assert!(!small.make_room(1) && !member.make_room(40));
    assert!(member.make_room(20));
    assert_eq!(hung_up([&member, &small, &large]), [false, false, true]);
}
