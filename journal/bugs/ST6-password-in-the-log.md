# ST6: The Keelchain password reached a log, `doctor`'s report and a file that anyone could read

Component: founding and recovery
Status: fixed
Tests: `no_output_log_or_public_file_has_a_password`; `no_part_of_any_password_is_shown`

An independent stress test found it. A watcher logged its node's URL at each start, `ferryd doctor` printed it when that node was down, and `ceremony accept` saved it with mode 644.

The URL was a `String`, and each place had to remember to hide its login. Configurations now hold `keel_client::NodeUrls`, which has no `Display`, and whose `Debug` leaves logins out.
A `Display` that hid them would have been a trap, since the client took anything with `to_string` and would have lost the password without a word. A configuration that has a login is written with mode 600.

Looking for others, we found that a syntax error in a configuration quoted the whole line, a value of the wrong type was quoted too, and `doctor`, `status` and the client's set-up printed the logins of Quay's nodes.
A comma in a password also split the URL in two, so that its first half looked like a host.

The network file's `keelchain_url`, the `--keelchain` of wallets, `index_url` and Quay's URLs are still plain strings, which only the test guards.

It costs the quoted line in a syntax error, which now gives the line and the column. A node that runs as another user than the one who ran `accept` can't read a private configuration; the page on deploying says what to do.

The tests were not run without the fix, and the case that showed it has not been rerun.

The first case was later rerun on a release build of da0c9fd5, and passed.
