//! Stake outputs that cost no block space until they are used.

use bitcoin::{Amount, OutPoint};
use serde::{Deserialize, Serialize};

use crate::{
    Claimant, Coin, Context, Draft, Error, EscapeKind, fee,
    transaction::branch::{self, CHILDREN_MAX},
};

/// A tree of unbroadcast transactions that splits one claimant's UTXO, the root, into many stake
/// outputs. Only the root need be on Keelchain.
///
/// Every branch is fixed by this description, so anyone can work out a stake output's outpoint. An
/// owner that spends its tree another way only loses the ability to claim its lots.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct StakeTree {
    /// Whose stake outputs they are.
    pub owner: Claimant,
    /// An output that pays [`StakeTree::root_value`] to the owner's [`Context::stake_script`].
    pub root: OutPoint,
    /// The value of each stake output.
    #[serde(rename = "seed_size")]
    pub stake_size: Amount,
    /// How many stake outputs there are.
    pub count: u32,
}

impl StakeTree {
    /// The sizes of trees made after founding: three times a power of four. A root's value then
    /// identifies its whole tree, and differs from that of any full branch.
    pub const COUNTS: [u32; 8] = [12, 48, 192, 768, 3_072, 12_288, 49_152, 196_608];

    /// The tree of each of [`StakeTree::COUNTS`], with no root yet, and what its root must hold.
    pub fn priced(context: &Context, owner: Claimant, stake_size: Amount) -> Vec<(Self, Amount)> {
        let trees =
            Self::COUNTS.map(|count| Self { owner, root: OutPoint::null(), stake_size, count });
        trees.into_iter().filter_map(|it| Some((it, it.root_value(context).ok()?))).collect()
    }

    /// The largest tree like this one, of under `limit` stake outputs, that `root` pays for. With it
    /// comes what `root` holds beyond that.
    pub fn bought_by(self, context: &Context, root: Coin, limit: u32) -> Option<(Self, Amount)> {
        let of = |count| Self { root: root.outpoint, count, ..self };
        let surplus = |count| root.value.checked_sub(of(count).root_value(context).ok()?);
        let (mut paid, mut unpaid) = (1, limit);
        (surplus(paid).is_some() && surplus(unpaid).is_none()).then_some(())?;
        while unpaid - paid > 1 {
            let between = paid.midpoint(unpaid);
            *(if surplus(between).is_some() { &mut paid } else { &mut unpaid }) = between;
        }
        Some((of(paid), surplus(paid)?))
    }

    /// The root, and the nodes on the way from it to the last stake output. Every other node is
    /// full, so only these could be mistaken, by their value, for the root of a new tree.
    pub fn spine(&self, context: &Context) -> Result<Vec<OutPoint>, Error> {
        let spine = self.branches(context, self.count.saturating_sub(1))?;
        Ok(spine.iter().map(|branch| branch.unsigned().input[0].previous_output).collect())
    }

    /// What the root must hold: the stake outputs, and every branch's fee and anchor. It does not
    /// depend on `root`, so ask with a null one before the root exists.
    pub fn root_value(&self, context: &Context) -> Result<Amount, Error> {
        if self.count == 0 {
            return Err(Error::Empty("stake output"));
        }
        self.node_value(
            self.count.into(),
            self.height(),
            branch::cost(context, self.script(context))?,
        )
    }

    /// Every value that its root, one of its inner nodes or a stake output holds.
    pub fn node_values(&self, context: &Context) -> Result<Vec<Amount>, Error> {
        let (cost, count) = (branch::cost(context, self.script(context))?, u64::from(self.count));
        let nodes = (0..=self.height()).flat_map(|height| {
            let span = CHILDREN_MAX.pow(height);
            [span.min(count), count % span].map(|under| (under, height))
        });
        let nodes = nodes.filter(|(under, _)| *under > 0);
        nodes.map(|(under, height)| self.node_value(under, height, cost)).collect()
    }

    /// The outpoint of stake output `index`. Costs a few hashes a level.
    pub fn stake_output(&self, context: &Context, index: u32) -> Result<OutPoint, Error> {
        Ok(self.descend(context, index, Amount::ZERO)?.1)
    }

    /// The branches from the root down to stake output `index`, parents first. Neighbouring stake
    /// outputs share all or most of them. The owner signs them: an operator with its key, Quay with
    /// the seal.
    pub fn branches(&self, context: &Context, index: u32) -> Result<Vec<Draft>, Error> {
        self.overpaid_branches(context, index, Amount::ZERO)
    }

    /// The same, if the root holds `surplus` beyond [`StakeTree::root_value`]. That adds to the first
    /// branch's fee, so it changes what the owner signs, and no txid.
    pub fn overpaid_branches(
        &self,
        context: &Context,
        index: u32,
        surplus: Amount,
    ) -> Result<Vec<Draft>, Error> {
        Ok(self.descend(context, index, surplus)?.0)
    }

    fn descend(
        &self,
        context: &Context,
        index: u32,
        surplus: Amount,
    ) -> Result<(Vec<Draft>, OutPoint), Error> {
        if index >= self.count {
            return Err(Error::NoSuchStakeOutput { index, count: self.count });
        }
        let cost = branch::cost(context, self.script(context))?;
        let (mut index, mut stake_outputs) = (u64::from(index), u64::from(self.count));
        let mut node = Coin {
            outpoint: self.root,
            value: fee::sum([self.node_value(stake_outputs, self.height(), cost)?, surplus])?,
        };
        let mut branches = Vec::new();
        for height in (0..self.height()).rev() {
            let span = CHILDREN_MAX.pow(height);
            let stake_outputs_under = |child: u64| (stake_outputs - child * span).min(span);
            let values = (0..stake_outputs.div_ceil(span))
                .map(|child| self.node_value(stake_outputs_under(child), height, cost));
            let branch = branch::draft(
                context,
                self.script(context),
                node,
                &values.collect::<Result<Vec<_>, _>>()?,
            )?;
            let child = index / span;
            node = branch.coin(child as u32).expect("the index is under one of the children");
            (index, stake_outputs) = (index % span, stake_outputs_under(child));
            branches.push(branch);
        }
        Ok((branches, node.outpoint))
    }

    /// What the script of its nodes follows from.
    fn script(&self, context: &Context) -> (Claimant, EscapeKind) {
        (self.owner, EscapeKind::of(context.params(), self.stake_size))
    }

    /// Levels of branches. There is always one, so a stake output is never an output that the
    /// owner's wallet made, and a watcher of the stake script sees it appear.
    fn height(&self) -> u32 {
        let mut height = 1;
        while CHILDREN_MAX.pow(height) < u64::from(self.count) {
            height += 1;
        }
        height
    }

    fn node_value(
        &self,
        stake_outputs: u64,
        height: u32,
        branch_cost: Amount,
    ) -> Result<Amount, Error> {
        let branches =
            (1..=height).map(|level| stake_outputs.div_ceil(CHILDREN_MAX.pow(level))).sum();
        let times = |amount: Amount, count| amount.checked_mul(count).ok_or(Error::Overflow);
        fee::sum([times(self.stake_size, stake_outputs)?, times(branch_cost, branches)?])
    }
}
