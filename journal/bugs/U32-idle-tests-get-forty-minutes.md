# U32: Idle tests get forty minutes

Status: open
Tests: none

A test at idle priority counts as hung only after 40 minutes.

A review of the project's own documents and journal found it admitted there. It was not reached: no fix has been tried, and no test shows it yet.
