# U28: Donations are lost

Status: open
Tests: none

A stake donation is lost if it has the wrong value, comes after a block's 64th, or straddles the upgrade from rules 2.

An independent test showed it on the unchanged programs. It was not reached: no fix has been tried, and no test shows it yet.
