# N2205: `ceremony state` asked only the founders

Component: founding and recovery
Status: fixed
Tests: `a_member_that_the_network_file_lacks_is_asked_for_its_later_block`

An independent test saw it say that no node answers, while a successor and a rotated operator ran. So a founder that lagged could pass its block off as the last, and a refounding would drop the rest.

**Cause.** It took its addresses from `network.json`, which names only founders.

**Fix.** Unless `--quay` is given, it also asks each successor and operator that the newest state names, until that names no more. If no founder answers it still needs `--quay`. The test came with the fix.
