# N621: The days that a new run's view catches up on count for its ration

Component: operator
Status: fixed
Tests: `the_days_that_its_view_catches_up_on_bring_no_lots`

## How it showed

An independent review found it by reading. An operator acts on a state whose Keelchain tip is up to 256 blocks old. Captors who showed an empty disk such a state could get two lots in its first minute and a third 32 blocks later, if its view was still catching up when it began to act.

## Cause

A grant was dated by the view's tip, and a view starts in the past.

## Fix

Nothing is granted until the view has reached the height that Keelchain had when the run began.

## Cost

None.
