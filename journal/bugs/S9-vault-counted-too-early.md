# S9: A Keelchain node that is one block late makes a relay report a short vault for a whole block

Component: web app
Status: fixed
Tests: `the_vault_is_counted_only_once_the_keelchain_node_has_quays_tip`

## How it showed

An independent review held back one block from a relay's Keelchain node. The relay showed the vault 20 coins short, and went on doing so after the block came.

## Cause

The relay counts once for each height, as soon as Quay has it. Lots that Quay had just minted were only 5 deep on the late node, and counted for nothing.

## Fix

The relay keeps that state, and counts it once its node has reached the same height. It doesn't wait for a node that is 6 or more blocks behind, since a Quay that imagines its tip must not be able to put the count off.
`ferry status` waits up to 5 seconds in the same way, and then says that the node is behind.

## Cost

A count comes as late as the node's block does.

## Review

An independent review read the fix, and found no fault. A Keelchain node that stops for good, one to five blocks short of a state, leaves the count at its last height.
