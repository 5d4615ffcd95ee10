# N950: With an operator away, 3,000 deposits a block outrun one machine of 32 cores

Component: tests
Status: open
Tests: none, since it takes a whole machine of 32 cores; `ferry bench scenarios/deposit-rush.toml` shows it

## How it shows

On a quiet host the deposits' p99 wait was 11 and 12 blocks against a limit of 8, the withdrawals' 4 against 3, and the confirmations' 2.4 and 3.6 s against 1.
When the host took CPU away, deposits waited 16 to 20 blocks, and up to 77,751 requests were refused. No promise broke. The scenario's blocks come every 2 s, and all its nodes share the machine.

## Cause, and what to try

The cores are full from the first rushed block, and Sweep plans queue for their signers. The largest part is the FROST seal on each rescued deposit: about 8 ms over all sequencers, or 24 of a block's 64 core-seconds (derived).
[The trace](../deposit-rush.md) has the runs, the floor and [what is left to try](../deposit-rush.md#not-built).

A cheaper seal may not be enough. Quay's blocks take up to a second or two each once the mints begin, and three runs with 3-second blocks failed too, on a busy host.

## Where it stands

The above is from before [pair keys](../pair-keys.md), with which an absent operator no longer forces the FROST seal. At `6fc251fd` the scenario [passed its one run](../runs/redesigns.md#a-rush-of-deposits), with waits of 7 and 2 blocks. It stays open until two more seeds pass.
