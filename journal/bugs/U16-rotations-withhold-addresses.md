# U16: Rotations withhold addresses

Status: open
Tests: none

Rotations can withhold deposit addresses for 16 hours, and 400 coins of false announcements can block recovery through a relay.

A review of the project's own documents and journal found it admitted there. It was not reached: no fix has been tried, and no test shows it yet.
