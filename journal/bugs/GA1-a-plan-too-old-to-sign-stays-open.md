# GA1: Quay waits for a plan that is too old for any signer

Component: rules
Status: open
Tests: none
Summary: With very short timelocks and blocks, a Sweep plan that is too old for its signers stays open until its deadline, and its deposit can time out.

The stored bridge of 0.3.0 has a deposit of 130 lots. On a very busy machine its graphs were all signed, and its Sweep never was. The deposit timed out.

The cause is reasoned from the code and a log's timing. Signers refuse a plan that is older than `take_blocks - release_blocks - burial_blocks`. That was 18 blocks, or 9 seconds. Quay doesn't apply that limit, and each stored graph had moved the plan's deadline, to over 200 seconds.

With real blocks the limit is far longer than any deadline. A cure would have Quay abandon a plan at the signers' limit.
