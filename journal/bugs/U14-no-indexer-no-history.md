# U14: No indexer no history

Status: open
Tests: none

A bridge can be founded with no indexer, and then forgets each crossing 12 blocks after its end.

A review of the project's own documents and journal found it admitted there. It was not reached: no fix has been tried, and no test shows it yet.
