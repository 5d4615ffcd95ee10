# PR7: A starting keelchain node fails the wallet

Status: open
Tests: none

Wallet commands fail while their first Keelchain node is starting, though a second is listed.

An independent test showed it on the unchanged programs. It was not reached: no fix has been tried, and no test shows it yet.
