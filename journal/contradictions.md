# Where the manual contradicted itself

An independent review listed what the documents of b1c5baa3 promise, and found 20 places where two of them disagree. They were settled by reading, and nothing was run.

| subject | outcome |
| --- | --- |
| The five promises were "always" in the list, and conditional elsewhere | The list names the first trust row. The gap from the brief is [K46](bugs/K46-nine-and-an-operator.md) and [K67](bugs/K67-honest-and-able.md) |
| The README's trust rows left out conditions | They have them |
| The audit excuses less than the 2 hours do | It says that it is stricter. The list had left out round trips, which are [K66](bugs/K66-hours-need-short-trips.md) |
| Nonces, stepped clocks, refused withdrawals, and an unchallenged claim's stake | The list had shortened the manual until it said something else. It says what the manual does |
| "Old folders are harmless" | The promise stays. Where they aren't, that is [N422](bugs/N422-images-of-disks-drop-blocks.md) |
| "Quay pays any 32 bytes", proof after expiry, a break-in's cost, a quarantined operator's claims, and a watcher's memory | The sentence that was too broad is corrected |
| "Move `data_dir` aside", and "the node fetches it again" | That could have lost an operator's graphs or a relay's index. Both pages say what to keep |
| "Don't stop an operator" | The runbook names the exception |
| A failed row of `pay-batch` | It was mended earlier: such a row is `stopped` |
| The examples' ports | The sequencer's example uses the operator's ports for operators |
| What overload sheds, and what twelve words restore | The promises stay, and the differences are the bugs [N2102](bugs/N2102-policies-are-shed.md) and [N2103](bugs/N2103-words-alone-restore-too-little.md). A first edit narrowed both promises to match, and was undone |
| An upgrade "loses nothing" | The promise stays. The last release's deed is [accepted now](bugs/N2100-an-earlier-deed-is-refused.md), unless it is a refounding's. A transfer from before rules 3 has a proof only while its block is kept, since that release stored none |
