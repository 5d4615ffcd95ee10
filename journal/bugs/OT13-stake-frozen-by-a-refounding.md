# OT13: Stake frozen by a refounding

Status: open
Tests: none

A refounding freezes the stake of each claim that was open at the halt, about 0.0014 coin.

An independent test showed it on the unchanged programs. It was not reached: no fix has been tried, and no test shows it yet.
