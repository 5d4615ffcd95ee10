# VP2: An invisible character makes a new id, which is paid again

Component: Wallet service
Status: fixed
Tests: `no_way_in_takes_a_new_name_that_only_looks_like_another`, `such_an_id_that_an_earlier_release_paid_stays_paid_however_it_is_written`, `a_name_passes_only_if_it_looks_like_no_other`

## How it showed

An independent test put a header in front of an export that began with a byte-order mark. The mark became part of the first id, and `pay-batch` paid that invoice a second time.

## Cause

A key is a hash of an id's bytes, and only control characters and outer spaces were refused. `--id` and TypeScript refused nothing.

## Fix

The service, `pay-batch`, `--id` and TypeScript refuse a new id or reference that only looks like another. One that is in use keeps its answer. See [Ids that look alike](../lookalike-ids.md).
