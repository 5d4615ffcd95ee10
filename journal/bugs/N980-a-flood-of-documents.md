# N980: A flood of unread calls for metrics can grow a sequencer past 256 MiB

Status: open
Tests: none that fails every time

## How it shows

At `c5359c0e`, `no_caller_or_single_sequencer_grows_a_node_by_256_mib` failed in the whole test run, on a machine that ran nothing else. Its "documents on every connection" grew a sequencer by 264 MiB.

## Cause

It was not traced, and its age is not known. Two more measurements of that build gave 168 and 172 MiB, which don't clear the failure. With no huge pages and earlier purges, one gave 158.
The test and its limit are unchanged.

## What to try

Profile the heap over many such floods, and count the answers that are built and not yet sent.
