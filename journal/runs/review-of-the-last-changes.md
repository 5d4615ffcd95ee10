# A review of the last changes

An independent review read the code's changes from d5af2fae to e57be100, for dropped defences, lost coins and wrong roots. **It found no way to lose a coin or to get a wrong root.** It built and ran none of them.
[Its verdicts on the tests](../changed-tests.md#a-review-of-the-last-changes) are apart.

| Change | We feared | Why not |
| --- | --- | --- |
| The trie reuses nodes | A live version's node is overwritten | A place is freed only once every earlier version is dropped, and a fork forgets the places that wait. It has no `unsafe` |
| The same | A shard that shrank joins buckets of which one has dropped rows | It then drops both halves' |
| Every root is checked | A path with no check | Execution compares the whole header, and opening compares the root |
| The same | bb0feab3's lenders, which say `rarely`, don't start | The word is an alias, and their log's extra row is ignored |
| A reburied transaction | A made-up block puts an accusation off while the operator fronts | Fronting needs the view to hold Quay's settled block, and that is enough to accuse |
| The same | A feigned reorg changes a height that decides something | A Sweep's deadline is checked, and a Release's height is read from the view |
| Padded parts | With no least share, parts put off a Void for ever | None is approved after a reclaim |
| The same | The padding is taken for a withdrawal | A refounding matches whole outputs, and the padding has no value |
| Replacing an outbid Sweep | A cheap Sweep is planned again in every Quay block | A new plan starts above the going rate, which is the sequencers' median |
| Refounding | A debt is collected twice | The second pass takes only what is left |
| Attestations asked ahead | An early answer passes for another block's | It is verified against the body that came |
| A list read in parallel | A change is lost or doubled at a cut | The stretches are disjoint, and the sum must still match the proven balance |
| Signing is asynchronous | A check of a PSBT isn't awaited | Every caller awaits it |

## What is left

- `sighash.ts` lays out BIP 341's message itself, over the library's hashes. A test compares it with the library's, but it is ours to keep right.
- A refounding gives a bond back unless every given side saw it lost. So a false claimant keeps its bond if one side halted early, as [N818](../bugs/N818-a-claim-on-the-other-side.md) admits.
- A captured Quay that names a settled block far ahead stops an operator from fronting, but its lie raises no `quay_untrusted` meanwhile.
- A coordinator whose Sweep is outbid gets a cooldown of 12 blocks, as if it had been late.
- A replica that had saved a false root under `rarely` now counts as damaged. That takes a captured Quay.
