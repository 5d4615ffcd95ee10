# U23: A stalling leader shrinks the budget

Status: open
Tests: none

A leader that stalls can have Quay refuse up to a sixth of withdrawals.

A review of the project's own documents and journal found it admitted there. It was not reached: no fix has been tried, and no test shows it yet.
