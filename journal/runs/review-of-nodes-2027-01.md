# A review of the nodes, January 2027

An independent review read this round's changes to the nodes, and tried them by hand on real processes of `753a75ec`. Bridges had 4 sequencers and 3 to 5 operators unless a row says otherwise.
The machine was very busy. Load was two wallets at most, and no audit was run.

## The upgrade from bb0feab3

| tried | verdict |
| --- | --- |
| A new bridge with a replaced sequencer, a key in mid-rotation, an open claim, two open advances, open crossings and two payments in flight. An operator and the lender were killed before the halt. | Held. One root everywhere. All 12 deposits were minted, all 7 withdrawals paid, the claim taken, the lender repaid and the old key gone. Both payments were called expired, and landed once when sent again. |
| The absent nodes, and a sequencer that converted late, with `--from` | Held |
| SIGKILL during a conversion | It fell after the last move, so it tested little. The rerun prints no root to compare. |
| Then a sequencer and an operator on empty disks, and a kill of every node | Held: ready within 6 s |
| Seven halts, with sequencers 120 ms apart and idle | Six were clean. One wasn't, the log said so, and `--undo` gave the old release a working Quay. Expect more under load. |
| `ferry devnet upgrade` | Held |
| A configuration whose `data_dir` a service overrides | **Failed**: [N421](../bugs/N421-upgrade-of-the-wrong-folder.md), fixed |

## Confirmed blocks

| tried | verdict |
| --- | --- |
| Every node killed, folders moved behind a link, owners and times changed, no operator back | Held: Quay went on in 3 s, also with only three sequencers |
| One folder restored, one with a backup poured over it, one emptied, and every holder down | Held: `history_lost`, and no block. With the one original back they fetched its blocks and still waited. One consent started Quay, with the last payment. |
| Each folder in turn replaced by a copy, and then all killed | Held, with no consent |
| All four old folders moved back, which is how an image of a disk looks, with every holder down | **Failed**: a confirmed payment was dropped, with no alarm. [N422](../bugs/N422-images-of-disks-drop-blocks.md) is open. |

By reading, an operator can only prove a block or cost a start 5 s. Two gaps that [the design](../original-folders.md#what-is-left) admits remain: images of whole disks, and converting a restored backup.
The guide to upgrading now warns of the second. A real reboot, a remount and a container's volume were not tried.

## Expiry

By reading, no request can land twice: a run is forgotten only after its latest expiry, and that raises `known_from`. The state machine, the HTTP answer and both clients judge alike.
But both clients judged a request from before the upgrade by a header from before it, and on real processes a payment **was called expired and then landed**: [N420](../bugs/N420-expired-and-then-executed.md), fixed.

## Links, twins and Keelchain

| tried | verdict |
| --- | --- |
| 12 sequencers, 400 ms apart | Held: ready in 5.1 s from cold, 3.5 to 5.1 s after a restart, and a block 4 s after a cut of 8 s |
| A twin of a sequencer, and of an operator | Refused within 1 s. A restart took 1 to 2 s, and 3 s beside a silent stranger at the old address. |
| A twin that starts while the first process is paused | It starts, and raises `key_in_use` 30 s later. The first process and `ferry status` say nothing, as they don't know its address. |
| No fee estimate | Held: a deposit and a withdrawal ended, with no alarm |
| A stuck Keelchain node under a sequencer and an operator | Held: `keelchain_behind` after 12 s on those two alone, `doctor` failed, and a withdrawal was paid |
| Reorgs of 5 blocks and of 10 | Held. The second raised `deep_reorg` on every role, after restarts too, and a withdrawal was refused. `deposit --yes` warns, and still pays. |
| False alarms, asked for each second throughout these | None |
| `operator rotate` during a rest, while another operator leaves | Held: the old key could neither leave nor rotate elsewhere, and the command finished by itself |

The returned Sweep fee and the corrected clock were only read, and nothing was found.
