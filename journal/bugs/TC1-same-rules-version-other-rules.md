# TC1: Quay's rules changed and kept their number

Component: operating and upgrading
Status: fixed
Tests: `a_node_on_an_unconverted_folder_says_what_to_run`, `each_node_converts_its_own_folder_and_the_bridge_goes_on_whole_from_rules_3`

## How it showed

Two independent tests, one of which called it TA1, started commit 936030d4 on folders that b1c5baa3 wrote. If a batch had ever been split, every node ended with "replaying the log gives another state root", and advised moving its files away. No release had this.

## Cause

The fixes of splits and migrations were made while rules 3 were still unreleased, and rules 3 were then released without them.

## Fix

They are part of [rules 4](../rules-4.md). A node refuses a folder of rules 3 and names `ferryd upgrade`, so it costs a halt. The pins can't see such a change, since no encoding moved; only a stored bridge of the last release does.

Both tests were seen to fail with the programs of 936030d4.
