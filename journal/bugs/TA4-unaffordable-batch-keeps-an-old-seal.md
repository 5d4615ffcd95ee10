# TA4: Unaffordable batch keeps an old seal

Status: open
Tests: none

A batch that nobody can afford keeps a replaced sequencer's seal in use, so its reclaim can need more than a quorum.

An independent test showed it on the unchanged programs. It was not reached: no fix has been tried, and no test shows it yet.
