# U15: One peers flood

Status: open
Tests: none

One peer's flood can take the links' thread, and cheats' free duties can fill three quarters of a block.

A review of the project's own documents and journal found it admitted there. It was not reached: no fix has been tried, and no test shows it yet.
