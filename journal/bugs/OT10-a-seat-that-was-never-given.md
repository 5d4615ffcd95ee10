# OT10: A seat that was never given

Status: open
Tests: none

`ferryd sequencer replace` reports success, and does nothing, for a sequencer that only changes its addresses.

An independent test showed it on the unchanged programs. It was not reached: no fix has been tried, and no test shows it yet.
