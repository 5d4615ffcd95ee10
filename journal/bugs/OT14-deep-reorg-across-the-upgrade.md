# OT14: Deep reorg across the upgrade

Status: open
Tests: none

A deep reorg that reaches back past the upgrade from rules 2 stops the bridge until it is refounded.

An independent test showed it on the unchanged programs. It was not reached: no fix has been tried, and no test shows it yet.
