# MY3: An operator's payment to itself can cost more than the simulation's books allow

Component: operator
Status: open
Tests: none

Two new seeds with `--reporting` failed with "gave its coins away". No output went to a stranger, and both fees are under the operator's own limit of 0.5 coin. We read only the ends of their traces, so either the operator or the books may be wrong.

| seed | the payment | its fee |
| --- | --- | ---: |
| 7100304, of `--hard-times` | It joins 50 coins, as fees pass 250 times normal. [N2405](N2405-a-dear-payment-to-itself.md) was like it | 0.10 coin |
| 7104045 | It buys a stake tree. A reorg of 4 undid it during a storm of claims, so it probably had to outbid its own children | 0.16 coin |
