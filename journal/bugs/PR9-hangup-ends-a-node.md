# PR9: Hangup ends a node

Status: open
Tests: none

SIGHUP ends a node, and systemd doesn't start it again.

An independent test showed it on the unchanged programs. It was not reached: no fix has been tried, and no test shows it yet.
