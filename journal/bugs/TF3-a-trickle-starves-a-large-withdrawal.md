# TF3: A trickle starves a large withdrawal

Status: open
Tests: none

A lone operator whose Keelchain node lags never pays a withdrawal of most of its coins, while small ones keep coming.

An independent test showed it on the unchanged programs. It was not reached: no fix has been tried, and no test shows it yet.
