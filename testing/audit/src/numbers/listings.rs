//! How long the sequencers' lists kept sound members out of Sweep plans.

use std::collections::{BTreeMap, BTreeSet};

use quay_state::{
    AccountId,
    bridge::{Member, SignerList},
};

use super::Numbers;
use crate::notes::Notes;

/// Quay drops a list with the third Keelchain block after it was sent.
const LIST_BLOCKS: usize = 3;

impl Numbers {
    pub(super) fn add_listings(&mut self, notes: &Notes) {
        let is_sound = |member, at_ms| notes.faults.is_member_sound(member, at_ms);
        let left_out = left_out_blocks_max(&notes.lists, &notes.mined_ms, is_sound);
        self.set_count("left_out_blocks_max", left_out);
        self.set_count("signers_struck", strikes(&notes.lists));
    }
}

/// A list, when it was confirmed, and who sent it.
type Sent = (u64, AccountId, SignerList);

/// The most Keelchain blocks in a row that found a sound member left out of any kind of plan.
fn left_out_blocks_max(
    sent: &[Sent],
    mined_ms: &[u64],
    is_sound: impl Fn(Member, u64) -> bool,
) -> usize {
    let (mut sent, mut lists) = (sent.iter().peekable(), BTreeMap::new());
    let (mut runs, mut longest) = (BTreeMap::<Member, usize>::new(), 0);
    for (block, &now_ms) in mined_ms.iter().enumerate() {
        while let Some((_, by, list)) = sent.next_if(|(at_ms, ..)| *at_ms < now_ms) {
            lists.insert(by, (block, list));
        }
        lists.retain(|_, (first_block, _)| block + 1 < *first_block + LIST_BLOCKS);
        let heeds_strikes = lists.values().any(|(_, list)| !list.spoilers.is_empty());
        let doubted = lists.values().flat_map(|(_, list)| {
            list.mentioned().copied().filter(move |member| heeds_strikes || list.names(*member))
        });
        let left_out = BTreeSet::from_iter(doubted.filter(|member| is_sound(*member, now_ms)));
        runs = left_out
            .into_iter()
            .map(|member| (member, runs.get(&member).unwrap_or(&0) + 1))
            .collect();
        longest = runs.values().copied().fold(longest, usize::max);
    }
    longest
}

/// How often a sequencer began to list a member as a spoiler.
fn strikes(sent: &[Sent]) -> usize {
    let mut spoilers = BTreeMap::new();
    let new = sent.iter().map(|(_, by, list)| match spoilers.insert(by, &list.spoilers) {
        Some(before) => list.spoilers.difference(before).count(),
        None => list.spoilers.len(),
    });
    new.sum()
}

#[cfg(test)]
mod tests {
    use tx_graph::OperatorId;

    use super::*;

    const MEMBER: Member = Member::Operator(OperatorId(3));
    const BY: AccountId = AccountId([1; 32]);

    /// A block comes each second. The member wakes at 2.5 s, and is listed until `until_ms`.
    fn left_out(until_ms: u64, list: &SignerList) -> usize {
        let renewals = (100..until_ms).step_by(1_000).map(|at_ms| (at_ms, BY, list.clone()));
        let sent = Vec::from_iter(renewals.chain([(until_ms, BY, SignerList::default())]));
        let mined_ms = Vec::from_iter((1..20).map(|block| block * 1_000));
        left_out_blocks_max(&sent, &mined_ms, |_, at_ms| at_ms > 2_500)
    }

    #[test]
    fn only_blocks_after_a_member_has_woken_count() {
        let silent = SignerList { silent: [MEMBER].into(), ..SignerList::default() };
        assert_eq!([2_900, 3_200, 9_200].map(|until_ms| left_out(until_ms, &silent)), [0, 1, 7]);
    }

    #[test]
    fn an_earlier_strike_counts_only_while_someone_is_listed_as_a_spoiler() {
        let struck = SignerList { struck: [MEMBER].into(), ..SignerList::default() };
        assert_eq!(left_out(9_200, &struck), 0);
        let other = Member::Operator(OperatorId(0));
        let both = SignerList { spoilers: [other].into(), ..struck };
        let sent = [(100, BY, both)];
        assert_eq!(left_out_blocks_max(&sent, &[1_000, 2_000, 3_000], |id, _| id == MEMBER), 2);
        assert_eq!(strikes(&[sent[0].clone(), sent[0].clone()]), 1);
    }
}
