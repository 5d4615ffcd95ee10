# N1700: The wallet service's status showed an indexer's password

Component: founding and recovery
Status: fixed
Tests: `no_output_log_or_public_file_has_a_password`

That test found it as soon as it covered the wallet service. With a login in one of a private network file's `index_urls`, a failure of that indexer put the whole URL among the `problems` of `/v1/status`.

The feed named the indexer by the URL that it calls. It now leaves the login out. The test was seen to fail without that.
