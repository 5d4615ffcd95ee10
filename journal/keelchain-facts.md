# How Keelchain's blocks reach Quay's state

## The problem

Quay must mint, credit and free lots on what Keelchain did, through reorgs and changes of leader,
while its execution reads nothing but the block. Waiting for burial before doing anything would be
simple, but too slow: a deposit would wait 6 blocks to be noticed and 6 more for its Sweep, 12 against
a target of 8. So Quay has to act on blocks that may vanish.

## Options

These were weighed on paper; only the last was built.

1. **Sequencers attest with ordinary requests**, and 9 equal attestations make a fact. Consensus would
   never wait for Keelchain. But what is relevant depends on Quay's state, which moves between the
   first attestation and the ninth, so honest sequencers would attest different things. It also costs
   12 requests and at least one more Quay block for each Keelchain block.
2. **A stream of events**: for each Keelchain block, its spends of watched outputs, undone on a reorg.
   This was the first draft. It broke on outputs that are spent before they are watched. A receipt is
   watched once its payout is buried, so a cheat that spent it in the payout's own block was never
   noticed, and could have reserved a lot for good with a Release that can't be mined. Each such case
   needed its own patch, and every table needed an undo.
3. **A difference.** Quay stores, for each watched output, the spender that it last saw. Facts are
   what differs between that and the chain, plus whatever is now buried. An output that is watched
   late is found in the next facts, and a reorg is only a larger difference. Nothing is undone,
   because nothing unburied ever moved money.

The third costs a hash look-up for each watched output, once a Keelchain block: about 4,000 lots plus
seven blocks of deposits, so 7,500 at peak and 22,000 at five times peak (derived).

## Details that mattered

- Voters must get the same answer from views of different lengths, so a view is cut to
  `first_needed_block`, a function of Quay's state.
- Quay moves one Keelchain block for each of its own. Eight at once, the first guess, comes to 4.6 MB
  at five times peak (derived), which is over a Quay block.
- The fee rate is not a fact. No two mempools agree on it, so it can't be checked by equality. Each
  sequencer reports its own, and Quay takes the median, which 3 cheats can't move outside the honest range.
- Claims are found by a tag in their lock time and sequence, not by watching 160,000 seeds.

## What a review of the graph added

A Take doesn't spend the ticket. An operator with a sealed Release could leave it unmined and, if no
watcher objected, take the lot and keep its receipts. So a reserved lot that is taken consumes its
receipts either way (`a_take_that_skips_its_release_still_costs_the_receipts`).
