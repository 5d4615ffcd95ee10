# K31: Some damage to a node's files loses saved rows unnoticed

Component: storage and syncing
Status: fixed
Tests: `nor_does_a_bit_that_flips_in_the_header_after_a_crash_undo_a_commit`, `nor_does_any_other_bit_of_the_header_whichever_commit_is_the_newer`, `a_disk_that_fails_reads_for_a_while_costs_no_irreplaceable_row`, `a_graph_that_is_lost_with_its_listing_is_missed`, `a_row_that_a_changed_page_hides_is_never_taken_for_one_that_was_not_there`

## How it showed

The first reviews reasoned all three from the code, and a test then showed the first.

1. One bit in the header of a file that a crash left undid its last commit, and the store said that it was whole.
2. A disk that failed reads for a while cost all of a file's rows.
3. A graph that was lost together with its listing raised no alarm.
4. A developer, while testing K32, found a fourth: a page that changed under an open store hid rows, and the store said that it was whole.

## Cause

1. The bit that names the newer of redb's two commits has no checksum, and after a commit in two phases redb believes it.
2. What couldn't be read was taken for damage, and the file was replaced.
3. Nothing outside the mirror's file said what it should hold.
4. redb checks pages only on opening, and a row's checksum is read only if the row is found.

## Fix

1. If the other commit has the higher number, and all its pages check, the store opens that one. So the row is kept, where a count of commits in a second file would only have reported it lost.
2. On opening, and always for rows that can't be fetched again, a failed read is an error and the file is left alone. Only a part that fails twice, while the file's start reads and the disk takes a write, counts as lost.
   Challenges and Vetoes go on meanwhile, as [under a disk that hangs](K30-hung-disk.md).
3. The lots are listed again in `listing.v1.redb`. One that is listed there and missing from the mirror is fetched again, or raises `graph_lost`, even if the mirror's whole file is gone.
4. The store remembers a CRC of each page that it has written or checked. A page that reads otherwise is damage, and redb never sees it.

## Cost

A synced write for each batch of new graphs. A CRC of each page that is read or written, and 2 kB of memory for each MB of file. A file that returns from memory is read once more. A node doesn't start while its disk fails reads. The store knows three offsets of redb's header, and a test holds them to it.

## What is left

Damage that takes a lot from both files is a lost disk, and reads as one.

## Review

An independent tester read the fix, and made a running operator's reads fail while a false claim was made: it challenged the claim, though probably from its cache. The header's bit, changed pages and the second listing were only read, and nothing was found.
