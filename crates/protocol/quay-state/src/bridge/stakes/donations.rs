//! Quay's own stake trees, which anyone can buy for it by paying its stake script.

use bitcoin::Amount;
use tx_graph::{Claimant, Coin, Context, EscapeKind, RosterId, StakeTree};

use super::stake_outputs::STAKE_OUTPUTS_PER_TREE_MAX;
use crate::{
    OutputKey, State,
    bridge::{StakeDebt, TreeId},
};

impl State {
    /// The scripts of Quay's new trees: those of the sitting committee's first roster. If they
    /// followed the operators too, a cheat could void every donation by rotating its key.
    pub fn donation_context(&self) -> &Context {
        self.donation_context_of(self.resealed_roster())
    }

    pub(super) fn donation_context_of(&self, roster: RosterId) -> &Context {
        self.context(roster).unwrap_or_else(|_| self.latest_context())
    }

    /// The usual stake trees to donate to Quay, each with the amount to pay to Quay's stake
    /// script for it. These are the *listed* prices, which no Branch's output can be mistaken for.
    pub fn donated_trees(&self) -> Vec<(StakeTree, Amount)> {
        StakeTree::priced(self.donation_context(), Claimant::Quay, self.params().quay_stake_size())
    }

    /// The output key of Quay's stake script, which donations pay.
    pub fn stake_donation_key(&self) -> Option<OutputKey> {
        self.donation_key_for(self.resealed_roster(), self.params().quay_stake_size())
    }

    /// The output key that pays for Quay's stake outputs of this size, under this roster's seal.
    pub(crate) fn donation_key_for(&self, roster: RosterId, size: Amount) -> Option<OutputKey> {
        let paths =
            self.donation_context_of(roster).escape_paths(EscapeKind::of(self.params(), size));
        OutputKey::of(paths.stake_output.script_pubkey())
    }

    /// The sizes of stake output that Quay may be given. A donation can be on its way during an
    /// upgrade, so the earlier size counts until Quay has a tree of the new one.
    pub(crate) fn donation_sizes(&self) -> impl Iterator<Item = Amount> + use<> {
        let first = self.stake_terms.get(&()).map(|it| it.first_tree).unwrap_or_default();
        let is_changing = first > TreeId(0)
            && !self.params().veto_is_on()
            && self.stake_trees.range(first..).all(|(_, tree)| tree.owner != Claimant::Quay);
        let earlier = is_changing.then(|| self.params().escape_stake());
        earlier.into_iter().chain([self.params().quay_stake_size()])
    }

    /// The new tree whose root is this payment to Quay's stake script, if it has a listed price, or
    /// names an operator. A Branch's output does neither.
    pub fn stake_donation_at(&self, root: Coin) -> Option<StakeTree> {
        let list = self.donated_trees();
        let (tree, surplus) = self.donation_among(self.resealed_roster(), &list, root)?;
        (listed(&list, root).is_some() || self.operator_named_by(surplus).is_some()).then_some(tree)
    }

    /// The listed trees of all of [`Self::donation_sizes`].
    pub(crate) fn listed_donations(&self, roster: RosterId) -> Vec<(StakeTree, Amount)> {
        let context = self.donation_context_of(roster);
        self.donation_sizes()
            .flat_map(|it| StakeTree::priced(context, Claimant::Quay, it))
            .collect()
    }

    /// The new tree that `root` pays for, and what is left over: the one that has its price in the
    /// `list`, or else the largest of the present size.
    pub(crate) fn donation_among(
        &self,
        roster: RosterId,
        list: &[(StakeTree, Amount)],
        root: Coin,
    ) -> Option<(StakeTree, Amount)> {
        let (present, _) = list.last()?;
        // Every stranger's payment comes here, so dust is turned away before any hashing.
        let is_enough = list.iter().any(|(tree, _)| tree.stake_size < root.value);
        (is_enough && !self.is_in_a_tree(Claimant::Quay, root.outpoint)).then_some(())?;
        let largest = || {
            present.bought_by(self.donation_context_of(roster), root, STAKE_OUTPUTS_PER_TREE_MAX)
        };
        listed(list, root).map(|tree| (tree, Amount::ZERO)).or_else(largest)
    }

    /// Registers a donated stake tree for Quay. Its root must be buried: unlike an operator's tree,
    /// a fake one would cost its maker nothing.
    pub(crate) fn accept_stake_donation(&mut self, roster: RosterId, root: Coin) {
        if !self.sealing_committees().any(|it| it == roster) {
            return;
        }
        let Some((tree, surplus)) =
            self.donation_among(roster, &self.listed_donations(roster), root)
        else {
            return;
        };
        if surplus > Amount::ZERO {
            self.donation_surpluses.insert(root.outpoint, surplus);
        }
        let id = TreeId(self.next_numbers().trees);
        if self.add_tree(tree, roster).is_err() {
            return;
        }
        if let Some(operator) = self.operator_named_by(surplus) {
            let (price_each, not_yet_due) = (root.value / u64::from(tree.count), root.value);
            let debt = StakeDebt { operator, price_each, due: Amount::ZERO, not_yet_due };
            self.stake_debts.insert(id, debt);
        }
        if self.is_outdated(&tree) {
            let next = TreeId(self.next_numbers().trees);
            self.stake_terms.update(&(), |terms| terms.first_tree = next);
        }
    }
}

fn listed(list: &[(StakeTree, Amount)], root: Coin) -> Option<StakeTree> {
    let &(tree, _) = list.iter().find(|(_, value)| *value == root.value)?;
    Some(StakeTree { root: root.outpoint, ..tree })
}
