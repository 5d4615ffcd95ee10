# WW6: Six tabs hang a payment

Status: open
Tests: none

With six tabs open, the web wallet's payments hang.

An independent test of the web pages saw it in a browser. It was not reached: no fix has been tried, and no test shows it yet.
