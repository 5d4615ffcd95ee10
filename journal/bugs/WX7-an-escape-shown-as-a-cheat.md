# WX7: An escape shown as a cheat

Status: open
Tests: none

The overview shows Quay's own vetoed Escape as a cheat's claim.

An independent test of the web pages saw it in a browser. It was not reached: no fix has been tried, and no test shows it yet.
