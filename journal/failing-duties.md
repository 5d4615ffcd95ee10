# Alarms for nodes that still answer

## The problem

`/health` said 200 for an operator that paid nothing, a member whose Keelchain node was 16 blocks behind, and a second process with a running member's key.
Each alarm had been added for one fault. Some thirty other places logged an error, most at debug level, and tried again.

## Failing duties

| option | verdict |
| --- | --- |
| An alarm and a `Watchdog` for each place | Thirty runbook sections, and the next loop would still forget. |
| Count errors in the log | It can't see a success, and lost races are errors too. |
| Alarm when a kind of duty has had no success for 30 s | A bystander loses every race for a batch, which is a false alarm. And one transaction that can never be sent hides behind the others' successes. |
| **Track each piece of work** | Chosen. `duty_failing` names the duty and its last error once the same piece has only failed for 30 s. |

There are two forms because duties come at two paces. A piece, such as one transaction or request, is tried every few seconds, so one that isn't tried for 15 s is no longer due and is forgotten.
A loop that runs once a Keelchain block reports each round, and a round with nothing to do is a success. With real blocks its alarm comes at the second failure, ten minutes on.

A refusal for a fee, a conflict or a timelock is no failure: with real blocks a sound transaction meets those for minutes. Nor is what one cheat can cause at no cost to the node,
such as an early Take that it won't sign, or its own Payout that can't be carried. Those would let it page every member.

To look for false alarms, six small scenarios with cheats and reorgs ran with every single failure logged. There were 22, and no `duty_failing`: 12 races for a lot, 6 races to report a claim,
and 4 watchers that started before their mirror. The reports showed a flaw. They all counted as one piece, so a watcher that lost every race in a long storm would have raised the alarm. A lost race now counts as done.

The first version also raised it when a whole ledger was out of reach. An older test, which expects exactly the alarms that name the cause, failed. It was right: a list of failing duties only hides `keelchain_lost`.
So failures don't count while an alarm for such an outage is raised.

An independent review found three failures that were still only logged. All are now rounds:

| duty | what is no failure |
| --- | --- |
| signing Vetoes | A claim by an operator that has no Take on the lot, which one cheat can make. A lot that this operator never signed, where there is no shared key. |
| signing a plan | A signer's silence or bad share, which ends in an accusation. A plan is tried once, so a piece would lapse before the next: the alarm comes with a second plan, and lasts until one is signed. |
| making the FROST key | Waiting for an absent sequencer. A bad dealing does count, though one cheat can cause it: the key is then never made, and the error names whom to replace. |

Only the first has a test. No cheat in the test kit spoils a DKG on real processes, and only a bug makes a plan fail.

An alarm can now have several reasons, one for each check, so that one check's success doesn't clear another's finding.

## A stuck Keelchain node

The old check compared the node with Quay's *buried* block, so it came six blocks late: an hour. Every role now compares with Quay's tip. That is not enough when a third of the sequencers are stuck, since
Quay's tip then stops too. So sequencers read each other's heights, and believe one that more have reached than can cheat. Operators don't: all but one of them may lie, and 40 more pollers would only repeat the sequencers' alarm.

The same check asks the node for the block at the buried height. An operator that restarted long after a deep reorg had a view that began above that block, and so said only `quay_behind`.

## Twins

| option | verdict |
| --- | --- |
| A lock file | It doesn't cover a second machine, which is the case. |
| A lease on Quay | A restart would wait for it to run out, and no member could start while Quay is down. |
| Ask sequencers whether they hear from the member | One cheat could keep it from starting. |
| **Challenge the member's addresses** | Chosen. Only a live process with the key can sign the challenge, so a dead one or a stranger delays a start by two timeouts of 2 s at most. |

The first design tried only the addresses in the node's own configuration. Someone who copies that and replaces the port everywhere erases the clue, so sequencers are asked where they call the member.
A first process that is paused or cut off can't be found, and nothing could tell it from a dead one. So the search repeats every 30 s and raises `key_in_use`. It doesn't end the process, since neither knows which is wanted.
