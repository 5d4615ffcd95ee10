# Was a defence dropped for speed?

An independent review of the changes since `49b3e7b2`. **One change hand-wrote cryptography, and is undone. Quarantine and the ration had a hole each, now closed.**
Verdicts are by reading, unless a test is named. [The changed tests](../changed-tests.md#the-changes-since-49b3e7b2) have their own table.

## Speed

| change | verdict |
| --- | --- |
| FROST's own ciphersuite | **Hand-written cryptography.** It defined a group, chose how secrets were multiplied, negated secret nonces itself and left out the library's `pre_sign`. No fault was found in it. The negation can't be handed to the library, whose binding factors have no constructor, so [it is deleted](../absent-operator.md#the-ciphersuite-was-removed) |
| A certificate is checked once | Sound. Only a pass is kept, under a hash of the message and of every key and signature. The quorum and the order are checked each time |
| Signatures beside execution | Sound. The result is dropped unless every shard passes, and the trie is made afterwards. A leader's forged block now costs one execution, as a signed invalid one did |
| A graph is derived once | Sound. The rows compared are all that the messages depend on. A new row in `lot_graph` must be added to `graph_rows` by hand |
| The vetoer's shared blocks | Sound. It asks its own node for each hash, waits 250 ms at most, and the giver never waits |
| Heartbeats in turn | Each still accuses only on what it saw. Three cheats in a row can put the first alert off by one `patience` |
| A second and third attester | One operator's word, as before. A cheat that spoils the first two's answers is asked in three turns of 40, not one |
| Consensus | Not hand-written: the engine still makes and checks every vote and certificate. But ours now holds certificates back and ends views early. A mistake there costs time, and not safety |
| The trie's arenas | No old version changes. Nodes are only appended, a new branch's hashes are filled in under the same lock, and compaction copies |
| Layers of accounts, and the vault's index | No old version changes. Every write goes through `Arc::make_mut` or `Arc::get_mut` |

## Quarantine and the ration

| route | verdict |
| --- | --- |
| A second snapshot | **Any number of lots**, after a vouch for it: [N620](../bugs/N620-a-vouch-covers-an-older-forgery.md). Its test failed, and passes. The hole is older than the ration |
| The ration's clock | **Two lots too many, once**: [N621](../bugs/N621-past-days-count-for-a-ration.md). Its test failed, and passes |
| Restarts | None. A grant is saved before it is used, and a gap that wasn't saved is found again |
| One grant for two lots | None. A snapshot can't reuse a lot's number, and the mirror refuses a second lot under one |
| Early Takes | None. Each needs a buried Release and the covenant's signature on that Take |
| Merges | None. They move receipts, and the limit is on Claims and Redeems |
| Unsweeps, and rescues of lots | Signed only with no gap, by the checked state. So they shared N620 |
| Start-up | It is never `Checked` before it has replayed its absence. The exceptions are documented: its owner's consent, and an empty disk with the veto on |

One owner's consent lets that operator vouch from the founding, and so ends every ration, though no quarantine.
