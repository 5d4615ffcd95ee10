# WX5: Explorer omits a refund

Status: open
Tests: none

The explorer shows neither the amount nor the fee of a refund.

An independent test of the web pages saw it in a browser. It was not reached: no fix has been tried, and no test shows it yet.
