# Accounts with a policy

## The problem

One key was the whole account. A trial as an exchange moved its balance after a pretended leak, and the next customer's deposit was still minted to the leaked account.
Every address commits to its account, so all 10,000 would have had to be reissued. There was no way to need two people, to limit a server, or to sign offline.

An ordinary request had to cost no more than before, and nothing new could get into a pool for free.

## Options

| an account's id is | |
| --- | --- |
| The hash of its policy, as in P2SH | No row. But a rotation is then a new account, which is the problem. |
| A serial number | A new user has nothing to pay for one with, and needs an address first. |
| **Its first key, with a policy in a table of its own** | Every existing account and address can take a policy, and one that has none stores nothing. |

| a signature names its key by | |
| --- | --- |
| Its place in the policy | 32 bytes fewer. But checking it needs the state just before that request, so a block's signatures could no longer be checked beside its execution, nor once at the door. |
| **The key** | Signatures stay free of state. Admission compares keys, and comes before any curve arithmetic at the door. |

A threshold signature (FROST) would need no rule at all. But it needs rounds between owners who are offline, and gives neither a limit nor a rotation.

| a daily limit as | the most that a thief takes in 24 hours |
| --- | --- |
| A calendar day | Twice the limit, in two seconds around midnight |
| A bucket that refills | Twice the limit |
| **Sums for the last 25 hours** | The limit. The row has 25 entries at most, and is apart from the policy, which may be a kilobyte. |

The limit behaves as a second balance. A fee that it can't cover is rejected, or a thief could give the account to a leader as a fee. An amount that it can't cover is turned away
at the door, and refused in a block. Had that been a rejection, a thousand payouts that each fit alone could fill a pool for one fee, and would then have no verdict until they expired.

## Costs

Executing a block of 2,000 transfers among 400,000 accounts, in one process, without signatures or hashing. Microseconds for each request, the best of about 1,000 runs,
in the dev profile on a busy shared machine. Repeats of the best differ by about 0.05.

| | before | first version | now |
| --- | --- | --- | --- |
| An ordinary transfer | 1.32 | 1.37 | 1.30 |
| The same, when 100,000 other accounts have policies | | 1.69 | 1.52 |
| A hot key's first transfer | | 2.23 | 2.34 |

The first version kept policies in a tree. The table that accounts use cut what 100,000 of them add from 0.32 to 0.22. Debiting with one look-up in place of two gave back 0.07.
Checking a signature costs over ten times the whole of this. A flag in the account's row would remove the 0.22, but changes a format that every client reads.

Each signature but the first costs one more fee, and 600 µs of the budget of work, which is reasoned from a transfer's 800 and not measured. Spare signatures are rejected.

## What a thief can do

The id covers no signature, so anyone with a key can sign a request that others made. Thinking as the holder of a stolen hot key gave these.

| attack | answer |
| --- | --- |
| See the rotation on its way, and spend its nonce. Or sign the owners' large payment alone, so that it is refused. | Nonces from 3 × 2⁵¹ up are the owners'. |
| Fill the account's 8,192 runs of nonces, so that the rotation has no room | A hot key may keep half of them unexpired. |
| Turn `fast` on, and collect lenders' fees outside the limit | A hot key may not. |
| Withdraw and cancel, to get the limit back | A cancel gives none back. |
| Empty the account, so that the rotation can't pay its fee | [A hot key must leave that fee](bugs/U17-a-replaced-key-takes-refunds.md). |
| With an operator's key: set a policy, so that the operator can't finish rotating its seat | A member can't take a first policy. |
| With a key that was rotated out: accept a seat for the account, so that it is a member and its policy is frozen | [Refused](bugs/N823-replaced-key-accepts-a-seat.md). |
| Wait for an earlier proposal to land, which still names the key | [Proposals that replace one policy share a nonce](bugs/N820-stale-rotation-brings-a-key-back.md). |

**The refund key can't be rotated**, since it is in the address's script. Whoever has a wallet's words can take any payment to its address that times out. Putting Quay's seal
in that leaf would fix it, and lose the promise that a refund needs nobody. So a rotated wallet has new words and a new address, `rotate` says what is still exposed, anyone can keep the old
address open so that it is swept, and [customers' addresses](watch-only.md) take their refund keys from a cold wallet.

There is no delay on a change of policy, and no recovery. With one key, a thief who rotates first also gets the later deposits, for which it could only race before.

## Wrong guesses

- Half of the runs seemed enough, with the old rule that a nonce next to a spent one always fits. But a thief could begin 4,096 runs, let them expire, begin 4,096 more, and revive the first.
  Only an unexpired neighbour counts now.
- A wrong key looked like a bad signature. But sequencers take a forwarded bad signature as proof that the peer cheats, and a peer one block behind a rotation is honest. It has a rejection of its own.
- It seemed that every caller would need an account beside its key. Letting the key carry the account that it acts for left every existing command as it was.
