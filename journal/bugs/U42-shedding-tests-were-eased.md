# U42: Shedding tests were eased

Status: open
Tests: none

Tests were eased to allow shed withdrawals, a caller with a login, and no restocking after a burst.

A review of the project's own documents and journal found it admitted there. It was not reached: no fix has been tried, and no test shows it yet.
