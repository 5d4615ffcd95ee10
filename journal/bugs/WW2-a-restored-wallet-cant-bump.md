# WW2: A restored wallet cant bump

Status: open
Tests: none

A restored wallet can't speed up a stuck deposit.

An independent test of the web pages saw it in a browser. It was not reached: no fix has been tried, and no test shows it yet.
