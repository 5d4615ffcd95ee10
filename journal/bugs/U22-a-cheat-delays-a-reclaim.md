# U22: A cheat delays a reclaim

Component: operator
Status: a limit
Tests: `a_reclaim_ends_though_a_cheat_offers_and_bribes_against_every_void` (expected to fail)

A cheat that offers on each baton of a lane, and bribes against its Voids, delays a reclaim for as long as it pays.

A review of the project's own documents and journal found it admitted there.

## Why nothing can fix it

The cheat may hold a sealed Payout, and nothing that is signed for Keelchain expires. To return the escrow before a conflict is buried would let that Payout pay the user as well.
The user can outbid the bribe with `reclaim --fee-rate`, as in [K11](K11-void-outbid.md).

So only a buried conflict makes a refund safe. Each that Quay can make has a finite fee, and a miner that is paid more leaves it out. Sending the cheat's own Payout is no help, since it bribes against that too.
A second reader found no refutation. The part that could be fixed is [TK1](TK1-joins-drain-the-baton.md): one bribe against the highest bid used to hold a Void for good.
