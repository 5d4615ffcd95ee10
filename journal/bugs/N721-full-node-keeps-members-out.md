# N721: A node that was full of strangers dropped members, and didn't answer `/health`

Component: node runtime
Status: fixed
Tests: `a_server_with_no_memory_left_answers_health_and_members_old_and_new`, `a_server_with_no_connections_left_answers_health_and_members_old_and_new`

## How it showed

With 8,000 balance streams at one node, each from its own address, an independent review got no answer from `/health` in four runs of four. Both tests failed before the fix:
the first because `/health` had its connection reset, and the second because a member lost its only connection.

## Cause

- Memory was taken only from a party twice as greedy. Some 4,000 streams hold all of it at about 33 KiB each, and a new connection costs 24. So it was closed before its first byte, and a member had no way to show that it was one.
- At the limit on connections, the party with the most lost one. An operator counted as one address, and ties went against members.

## Fix

Until a connection calls something other than `/health` it is new. Up to 96 KiB of a party's new connections are no greed, and get their room from the greediest party. That covers one TLS handshake.
A member's first 8 connections don't count against it. Among equals, the party with the oldest connection gives way.

| option | why, or why not |
| --- | --- |
| A few hundred places kept for newcomers | The same crowd redialled 3,900 times a second. Silent callers at that rate would turn 256 places over in 65 ms, less than one handshake between continents (derived). |
| A port for members alone | Strangers can reach it as well, and every firewall and URL would change. |
| **A newcomer takes a stranger's place** | Chosen. To push a handshake out, strangers must turn over the whole server within its round trip. |

## Cost

On a full node, anyone can close the greediest stranger's connection by opening one. That was already so at the limit on connections.
