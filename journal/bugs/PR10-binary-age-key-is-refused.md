# PR10: Binary age key is refused

Status: open
Tests: none

A key file in age's binary form is refused as no key file.

An independent test showed it on the unchanged programs. It was not reached: no fix has been tried, and no test shows it yet.
