# WW1: A stuck deposit has no way out

Status: open
Tests: none

The web wallet can neither speed up nor give up a stuck deposit of all its coins.

An independent test of the web pages saw it in a browser. It was not reached: no fix has been tried, and no test shows it yet.
