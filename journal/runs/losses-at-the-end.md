# The scripts of earlier losses, and the losses that are left

One run each, after the cures of [MU1](../bugs/MU1-killed-after-its-result-pays-again.md) and NL1 to NL4, by their author. The programs were a development build, and `ferryd` was 75e31bc7's. The load average was 90 to 250 on 32 cores.

## The scripts

| script | result |
| --- | --- |
| VA2, VA4, VP1, VP2, VP5 | They pass unchanged. |
| VA1 and VA3, unchanged | **Their set-up fails**, as below. |
| VA1 and VA3, [the copies](upgrade-to-rules-5.md#the-scripts-of-earlier-losses) | They pass. The standby refuses to start, and the restored feed answers 422. |
| W1 | The standby gives the same address, and credits the right customer. |
| W2 | `/health` is 503 in a halt, and with an overdue payout. |
| W3 | At 10 and 30 times normal fees the deposit is held. The wallet refuses to make one, and names the 58%. |
| W4 | 5,000 coins are quoted 16 blocks, with no promise. Twelve parts were mined after 2 blocks, and eight after 16 to 20. |
| W5 | The small withdrawal is refused. |

## Why VA1 and VA3 can't set themselves up

Both halt b1c5baa3's bridge and start the programs under test, which now convert it straight to rules 5. Both then need b1c5baa3's wallet service to go on working.

| script | waits 60 s for | which can't happen, since |
| --- | --- | --- |
| VA1 | The old service to pay an order | It can't read Quay's rows, and [rules 5 reject its payouts](../old-services.md#stopping-payouts-with-no-key), which have no key. That rejection is VA1's cure. |
| VA3 | The old service's feed to catch up | It can't read the account. |

The product should not make them work. VA1's set-up is the very payment that was made twice. VA3's would need nodes to serve rules 4's rows with proofs, which means a second state tree. The changelog says that services upgrade with Quay. The copies reach both triggers the only way that a user now can, by way of 0.3.0.

## The README's bugs that lose coins

MU1 was the only one within the first trust row. These need more, under default settings.

| bug | needs | a cure left to try |
| --- | --- | --- |
| [K46](../bugs/K46-nine-and-an-operator.md) | Nine sequencers and an operator | Two tiers would bound the loss, in 6,000 lines or more. |
| [K52](../bugs/K52-six-fork-quay.md) | Six sequencers | Two for the double payment, and none for the fork. |
| [K45](../bugs/K45-empty-disk-trusts.md) | Nine sequencers | Fronting only on an attested state, which would put the 2 hours in a cheat's hands. |
| [N750](../bugs/N750-refounding-forgets-the-archive.md) | A fork, or a reorg of over 17 blocks | Saving the archive's leaves for a refounding. |
| [N600](../bugs/N600-fork-ejects-and-recovers.md) | Four sequencers' keys lost | One, which changes new lots' scripts. |
| [N2302](../bugs/N2302-replaced-keys-and-old-addresses.md) | Nine keys of an old address, and an operator | None can exist. It is now in the trust table. |
| [U38](../bugs/U38-what-a-refounding-can-miss.md) | A refounding | None can exist. It is now a limit. |

None of those cures was tried.
