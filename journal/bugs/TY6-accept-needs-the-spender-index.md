# TY6: `ceremony accept` fails on a Keelchain node with no index of spenders

Component: founding and recovery
Status: fixed
Tests: none of its own

An independent test of [TW5](TW5-a-bumped-funding-kills-the-deed.md)'s fix found it, 2 times of 2. That fix asked for the spenders of the funding's coins before it looked for the funding itself, and the error blamed the funding.

It now asks only once Keelchain lacks the funding and refuses it. That also spares the call that TW5's fix had cost.

The first case passes on 459a22a6.
