# PR6: Missing cookie shuts out the spare

Status: open
Tests: none

A missing cookie file for one Keelchain node keeps a member from using its spare.

An independent test showed it on the unchanged programs. It was not reached: no fix has been tried, and no test shows it yet.
