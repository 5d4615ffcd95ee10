# LD1: Advanced and minted again

Status: open
Tests: none

After an Unsweep, a deposit that was advanced is minted to its owner as well, at the lender's cost.

An independent test showed it on the unchanged programs. It was not reached: no fix has been tried, and no test shows it yet.
