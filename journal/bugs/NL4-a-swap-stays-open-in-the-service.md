# NL4: The wallet service shows a swap as open for good if the command line has finished it

Component: wallet
Status: fixed
Tests: `a_service_learns_how_a_swap_ended_that_the_command_line_has_finished`

## How it showed

A review read the code, and a test then showed it. The service and `ferry wallet swap finish` share their notes, and whichever sees an ending deletes the note. No search finds a lock that has returned, or a funding that was cancelled. So a service that was down meanwhile kept its last state, such as `unwinding`. So would one that was killed between deleting the note and saving the state.

## Fix

The service keeps a copy of each swap until it has saved an ending, and follows those when it starts. That is safe for the reason that an old disk is.
