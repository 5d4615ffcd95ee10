# WX1: Explorer hides a standstill

Status: open
Tests: none

The explorer doesn't say that the bridge is standing still.

An independent test of the web pages saw it in a browser. It was not reached: no fix has been tried, and no test shows it yet.
