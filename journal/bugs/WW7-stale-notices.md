# WW7: Stale notices

Status: open
Tests: none

The web wallet keeps some notices after they stop being true.

An independent test of the web pages saw it in a browser. It was not reached: no fix has been tried, and no test shows it yet.
