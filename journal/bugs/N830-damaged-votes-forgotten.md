# N830: A sequencer forgot that damage had taken its votes, and ignored its owner's consent

Component: sequencer and consensus
Status: fixed
Tests: `a_folder_that_turns_out_to_lack_votes_is_no_original_until_its_owner_consents`, `damage_still_shows_after_a_crash_that_follows_the_cut`

## How it showed

An independent review read it from the code. It was never released. One damaged page can cut up to 300 views from the [journal of votes](../syncs-in-a-row.md), and the node then waits for peers with intact disks.

- The cut journal looks whole at the next start, and the folder kept its mark. So after a restart the node counted as an original, for itself and for peers with lost disks. The test failed in this way before the fix.
- Its alarm told the owner to create `accept-history`, which nothing read. That invites the restart.
- If its epoch ended before it had caught up, it counted as a lost disk for the rest of the run.

A double vote would still have needed several lost disks at once.

## Cause

There were two owners of "this disk lacks votes". The folder's keeper looked only at the start, and the voter had a task of its own, which knew of neither the mark nor the consent.

## Fix

The voter only reports the loss, and its task is gone. The keeper removes the mark, and then does as it does for a new folder.

That left a crash between the journal's cut and the mark's removal. [U18](U18-lost-votes-pass-as-original.md) covered it only as far as the mark's name was up to date, which a power cut doesn't ensure.
The mark can't be removed first, since the library cuts the journal while it finds the damage. Removing it before every opening would turn each crash during a start into a lost disk.
So the journal's size is saved before it is opened, and is kept until the journal has proved whole or the node has caught up. A start after such a crash measures the same cut again. It costs two syncs a start.
