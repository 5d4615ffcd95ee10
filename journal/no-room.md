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

Both were built, since some rules of admission must stay: a free request is kept out unless it has an effect, and a rival can spend a nonce. After a second, a node checks each waiting request
against every new block, and sends the rejection if it has stopped passing.

## The audit

Its books have no lanes, so they take the certified outcome. They call it a violation if what is unpaid couldn't fill half a round. If the sender never heard the outcome, they look at whose row has the next
number. That can be fooled by two unheard withdrawals in a row from one account for one amount, and the audit would then fail a sound run, not pass a bad one.
