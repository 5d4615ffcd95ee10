# U41: Tests that fail under load

Status: open
Tests: none

`bad_week`, two tests of changing members and a test of halts have failed on a crowded machine.

A review of the project's own documents and journal found it admitted there. It was not reached: no fix has been tried, and no test shows it yet.
