# Finding deposits that any wallet may send

## The problem

A deposit is a plain payment to a taproot address, with nothing on Keelchain to say whose it is. Quay
must know the address to see the payment. But a new user has no coins on Quay to pay a fee with, and
whatever is free can be flooded.

## Options (weighed on paper; the last was built)

| option | why not |
| --- | --- |
| The account in an `OP_RETURN` output | Exchanges and most wallets can't send one, and it adds 43 vbytes or more to a 99-vbyte floor. |
| The client announces each payment after making it | Can't be flooded, but the user must be online when someone else pays, or the deposit times out. |
| A list that each sequencer keeps for itself | Twelve requests for each address, and a restart on an empty disk forgets it. |
| A list on Quay, with proof of work | 16 bits is about 10 ms a request: nothing to an attacker, and 25 core-seconds a block to an honest load at five times peak. |
| **A free list on Quay, bounded, that loses nothing when it overflows** | |

The list holds 500,000 addresses, and the one unused for longest makes room, [unpaid ones first](bugs/K24-floods-hide-deposits.md). Opening an address also
searches the last `refund_blocks` blocks for payments to it. So a flood can make a user open an address
again (`ferry wallet status` does), and at worst a user who stays away gets a refund.

## A trap

Every request spends a nonce, and accounts are never removed, so a free request from a new key would
have made a permanent account: the same flood by another door. Such a request therefore makes no
account and spends no nonce. It is admitted only while it would change something, which is what stops
a replay.
