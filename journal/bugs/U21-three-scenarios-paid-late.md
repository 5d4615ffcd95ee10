# U21: Three scenarios paid late

Status: open
Tests: none

Three scenarios have paid withdrawals late on a crowded machine, which was never traced.

A review of the project's own documents and journal found it admitted there. It was not reached: no fix has been tried, and no test shows it yet.
