# N960: Clients take a proxy's 404 for "not found"

Component: web app
Status: fixed
Tests: `a_proxys_404_is_not_passed_on_as_a_nodes_answer`

## How it showed

By reading, after a waiting node was found to answer 404.

## Cause

The TypeScript client, the web app and the wallet service went by the status alone. A proxy with no route to its node gives the same status.
So the client stopped at that node, and the service took a transfer's proof to be gone, which a first statement then lists as unproven. The web gateway passed the 404 on, and kept to that node.

## Fix

"Not found" needs the API's code, `not_found`. Any other 404 counts as no answer, and the next node is asked. The Rust client of Quay and the Python package already went by the code.
`clients/typescript/test/offline/nodes.test.ts` has the client's test.
