# An answer to every request

## The problem

At ten times the peak, requests waited up to 46 s for an answer, and we hadn't found why. An independent review did, and reproduced it on two cores with `scenarios/no-room.toml`.

Room in the lanes was a rule of admission. Each Keelchain block freed some, and for a round trip all 12 sequencers pooled more withdrawals than fitted. The surplus could enter no block,
and pools dropped it without telling anyone. Each caller waited out 10 s at one node after another.

## Options

The first three rows are the review's measurements, on a busy machine. The last is ours, on 8 cores of an AMD EPYC. Each is one run with `--set lanes=4`.

| | longest answer | broken promises |
| --- | ---: | --- |
| As it was | 61.0 s | 1,161 |
| A node tells the caller when a pooled request can no longer land | 7.6 s | none |
| No room is a refusal in a block | 2.1 s | not judged |
| **Both** | **1.8 s** | **none**, with 38,413 of 60,189 withdrawals refused |

[We had turned the refusal down](admission.md) because it costs the user a fee and fills blocks. That weighed 100 units against a wait that we hadn't seen.

Both were built, since some rules of admission must stay: a free request is kept out unless it has an effect, and a rival can spend a nonce. A node checks each waiting request
about once a second, and sends the rejection if it has stopped passing.

## Ten times the peak still fails

`peak` at `--load 10`, cut to 40 blocks, ran once on ten 8-core machines with both changes. It **broke promise 3** far more often than before: 224,404 times, with a longest confirmation of 50 s. No other promise was broken, and nothing was left unfinished.

Reads were slow too, 26 s for the slowest 1%, so this is not the silence above. A crossing took 12.3 ms of CPU where an earlier build on other machines took 6.4, and the operators, which answer the users, had 3,355 s of it on 48 cores.
One of their machines lost 18% of its working time to its host. Quay confirmed about 3.6 blocks a second, which is under 15,000 requests, and 17,500 were offered (derived). We haven't found how much is the machines, how much these refusals, and
how much other changes of the same day. In that run a node checked its waiting requests with every block. [The causes were found later](load-shedding.md).

## The audit

Its books have no lanes, so they take the certified outcome. They call it a violation if what is unpaid couldn't fill half a round. If the sender never heard the outcome, they look at whose row has the next
number. That can be fooled by two unheard withdrawals in a row from one account for one amount, and the audit would then fail a sound run, not pass a bad one.
