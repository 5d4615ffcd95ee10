# VP3: `~` in a path is taken as a folder's name

Component: Node runtime
Status: fixed
Tests: `a_tilde_is_the_home_folder_in_an_option_a_variable_and_a_configuration`, `a_wallet_that_an_earlier_release_put_in_a_folder_named_tilde_is_still_found`, `a tilde in a folder's name is the home folder`

An independent test gave a relay `data_dir = "~/relay"`. It made a folder named `~` beside its configuration, where its owner would neither look nor back up.

**Cause.** Only a shell expands `~`, and it doesn't in a file, in quotes, after `--option=`, or in a variable that systemd sets.

**Fix.** One function, `user_files::locate`, reads every typed path. Configurations call it where they resolve paths, and the two variables that name files call it too. On the command line it is attached to every argument whose type is a path, so a new option can't miss it. TypeScript's `folderStorage` does the same.

A path that already exists under a folder named `~` is still used. Otherwise a node or a wallet that had this bug would start empty after the upgrade. Refusing `~` would have needed no such rule, but would have stopped those nodes. `~name` is not expanded.
