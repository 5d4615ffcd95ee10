# U22: A cheat delays a reclaim

Status: open
Tests: none

A cheat that offers on each baton of a lane, and bribes against its Voids, delays a reclaim for as long as it pays.

A review of the project's own documents and journal found it admitted there. It was not reached: no fix has been tried, and no test shows it yet.
