# U18: A folder that has lost its last votes counts as an original

Component: sequencer and consensus
Status: fixed
Tests: `a_log_that_has_lost_its_last_vote_or_its_file_is_not_whole`

## How it showed

An independent review read it from the code. A sequencer whose file of votes was deleted, or damaged in its last pages, still vouched for peers with lost disks.

## Cause

Only the size of the cut told damage from a torn write. A small cut passed, and a missing file showed none.

## Fix

The test was seen to fail with the fix taken out.
The mark's name says where the log ended at its last sync. A log that ends before that has lost votes. That also holds after a crash between the cut and the mark's removal, which [N830](N830-damaged-votes-forgotten.md) had left.

## Cost

A rename for each vote as well as for each block, off the path of the vote. The name trails the log by that moment, and by the file system's delay after a power cut. So the rule of the cut's size stays.
