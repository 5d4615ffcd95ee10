# GC1: A node runs with a password in a file that every user can read

Component: Node runtime
Status: fixed
Tests: `a_configuration_with_a_password_is_refused_only_if_all_can_read_it`

A review found that the deployment guide installs a configuration with mode 644, and only warned about logins in it. The ceremony writes the Keelchain node's login into that file, so following the commands alone showed the password to every user of the machine.

**Fix.** Loading a configuration fails if a value has `user:password@` or `password=`, the file is readable by others, and others may enter every folder above it. The message names the setting, and the variable that can hold it.

The units run under a user that systemd makes, which can't read a file of root's with mode 600. So the guide still moves the login to an `EnvironmentFile=`, and a node that was set up that way is not affected.
