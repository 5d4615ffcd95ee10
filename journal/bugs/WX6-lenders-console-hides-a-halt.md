# WX6: Lenders console hides a halt

Status: open
Tests: none

A lender's console says that it is lending while Quay is halted.

An independent test of the web pages saw it in a browser. It was not reached: no fix has been tried, and no test shows it yet.
