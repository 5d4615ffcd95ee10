# N2502: A relay fired `KeelchainStalled` when only Quay had stopped

Component: operating and upgrading
Status: fixed
Tests: `deploy/prometheus/alerts.test.yml`

An independent test ran the alerts against a real bridge. A relay counts the vault at Quay's height, so that gauge stands still with Quay. The alert now goes by it only while Quay makes blocks. The new case was seen to fail first, under `promtool`.

The same test found `TurnsFailing` silent with no quorum. No turn ends then, and `QuayStalled` pages, as the runbook now says.
