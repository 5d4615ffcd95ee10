# Old and empty disks, with no timer

## The problem

A sequencer that starts [asks a quorum](rejoin.md) how far Quay has come. If most of them were restored from backups, or emptied, all agree on a past that lacks confirmed blocks.
So a start also asked the operators, and went on if none showed a later block within 5 s, or 30 s for block 1. It had to go on: from inside, a restore looked just like a power cut with the operators away, which Quay must survive unaided.

That rule was patched seven times ([PF4](bugs/PF4-old-backups.md), [PF1](bugs/PF1-second-genesis.md), [N104](bugs/N104-operators-that-moved.md), [N125](bugs/N125-silent-after-a-start.md), [N146](bugs/N146-stale-operator-ends-the-wait.md),
[N266](bugs/N266-second-block-one.md), [N267](bugs/N267-recent-backups.md)). Each patch moved the moment at which silence passed for an answer, and each ended with "what is left": a holder that is a second too late.
Restoring every backup is an ordinary act, and it dropped confirmed payments with no alarm.

## Options

The two cases can be told apart only by something that a restore changes and a power cut doesn't.

| option | why not |
| --- | --- |
| Wait for every operator | One absent or cheating operator halts Quay after any power cut. And an old disk doesn't know of operators that joined since |
| Ask the owners at every restart of a quorum | A power cut then needs seven people |
| Use Keelchain as the witness | It shows deposits and Payouts, and no transfer |
| A random identity in the folder | A backup copies it |
| A token for block 1, as a plain file | A backup from before the first start brings it back |
| The folder's inode, or a file's, written in a file | `rm -r` and `cp -a` often get the same inode back. And `rsync` or `cp` over the old folder keeps it |
| A file's change time | `chown` and `chmod` set it, and systemd and Kubernetes run those at a start, on every node at once |
| **A file that is named after its own inode and birth time, and is renamed at each block** | Built |

## The rule

**A folder is the original if it holds exactly one mark, and that mark names itself truly** (`sequencer/src/original.rs`). A copy's mark has another birth time. A backup that is poured over the original brings a second mark, since the name ends with the height.
The mark lies in the engine's folder, so moving that away counts as a lost disk. A rename needs no flush: after a power cut either name is true.

Each answer in the rejoin exchange now says whether it comes from an original. **A sequencer without one signs nothing until enough peers with originals have answered** (`consensus/src/rejoin/memory.rs`).
The flag travels with the certificates, on the authenticated link and under the start's nonce. It could not go with the HTTP call for the newest header: a signer of a confirmed block may hold only its notarization.

| sequencers | 4 | 7 | 12 |
| --- | --- | --- | --- |
| originals needed | 2 | 4 | 7 |
| cheats among them that can't hide a block | 0 | 1 | 3 |

Nine of 12 signed each confirmed block, so any seven include four signers, of whom one is honest and has its votes. Seven is also what remains beside three silent cheats and two lost disks, so the first trust row never waits.
For four sequencers the same count would need three, and then one lost disk beside one absent node would halt Quay. So the number is capped at a quorum less one.

A sequencer with an original waits for nobody new. It can't have forgotten a vote, and it can't make a quorum without those that wait.
A folder becomes the original once its node has a block that was confirmed after it started.

**The token for block 1 is the same mark.** `ferry ceremony accept --first-start` makes it, and so does the conversion of an older release's folder. It needn't be used up, since it stays true, and no copy of it is.
The flag is explicit because the guide also restores lost configurations with `accept`.

**Consent** is a file, `accept-history`, that the owner makes while the node runs. One that is there at a start is deleted, so no backup can hold it. It makes that folder the original.

Witnesses remain, as a second defence and to tell owners when not to consent. Each start asks every known member once, and operators, relays and lenders all show their newest header while Quay is halted. No consent overrides a proved block.
The only timers left bound one call, and delay the alarm by 10 s.

## Cost

One rename a block. A restart no longer waits 5 s for operators, and a new bridge needs none for block 1.
When 6 or more of 12 lose their disks together, Quay now waits for people, where it used to go on by itself and was usually right. With *k* originals, 7 − *k* owners must consent.

## What is left

- **An image of a whole disk or file system** (a VM's, LVM's, ZFS's) has the same inodes and birth times, and so does an old folder that was moved aside and back. If 6 or more of 12 come back so, a block is kept only if a member that holds it answers the one call or has shown it by then.
  Before, a holder at an unknown address had 5 s. Deleting `original/` after such a restore closes this. Nothing on the disk can: the image is what a power cut at that moment would have left.
- A file system with no birth times leaves only the inode. One that keeps no stable inodes makes every start look like a copy, which is safe.
- A backup that missed the mark in mid-rename, and is poured over the original without deleting anything, leaves the true mark alone. The newer votes stay there too.
- `ferryd upgrade` marks whatever folder it converts, since the earlier release left nothing to go by. So converting a backup from before the upgrade counts as consent.
- Owners can consent while the only holder is down. They have then chosen to drop its blocks.
- A node that proves a block and withholds it halts Quay for good if no honest sequencer, operator, relay or lender has it. That takes six lost disks and cheats together.

## Wrong guesses

The first design had every sequencer wait for seven originals. Only those without one need to. It also took the ceremony's token for a second mechanism, until it was clear that a plain token would come back from a backup, and that a mark can't.
