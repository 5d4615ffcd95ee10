# ST2: An indexer's endless answer filled the wallet service's memory

Component: wallet service
Status: fixed
Tests: `an_answer_is_read_only_up_to_a_bound`

An independent stress test found it. An indexer that sent spaces without end took the service past 3,000 MiB in seconds. Indexers are not trusted, but only time bounded their answers.

The service now reads at most 16 MiB of one, with `tls::read_at_most`, and then asks the next indexer. It costs nothing. [R10](R10-endless-answers.md) is the same fault with a Keelchain node.

The tests were not run without the fix, and the case that showed it has not been rerun.

The first case was later rerun on a release build of da0c9fd5, and passed.
