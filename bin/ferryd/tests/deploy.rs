//! What `deploy/` runs is `ferryd`, with arguments that it takes.
#![allow(clippy::unwrap_used)]

use clap::{CommandFactory, Parser};
use ferryd::Command;

const ROLES: [&str; 5] = ["sequencer", "relay", "operator", "watcher", "lender"];

/// The rest of each line of a file in `deploy/` that starts with `prefix`.
fn lines_after(prefix: &str, file: &str) -> Vec<String> {
    let path = format!("{}/../../deploy/{file}", env!("CARGO_MANIFEST_DIR"));
    let text = std::fs::read_to_string(path).unwrap();
    text.lines().filter_map(|line| Some(line.trim().strip_prefix(prefix)?.to_owned())).collect()
}

fn assert_is_taken(arguments: &str) {
    let parsed = Command::try_parse_from(["ferryd"].into_iter().chain(arguments.split(' ')));
    assert_eq!(parsed.err().map(|error| error.to_string()), None, "ferryd {arguments}");
}

#[test]
fn it_has_the_roles_doctor_upgrade_and_keys_and_no_hidden_command() {
    let command = Command::command();
    let names = Vec::from_iter(command.get_subcommands().map(clap::Command::get_name));
    assert_eq!(names, [&ROLES[..], &["doctor", "upgrade", "keys"]].concat());
}

#[test]
fn each_systemd_unit_runs_it_in_its_role() {
    for role in ROLES {
        let unit = format!("systemd/ferry-{role}.service");
        let starts = lines_after("ExecStart=/usr/local/bin/ferryd ", &unit);
        assert!(starts.len() == 1 && starts[0].starts_with(role), "{unit}: {starts:?}");
        assert_is_taken(&starts[0]);
    }
}

#[test]
fn the_image_runs_it_and_compose_gives_it_commands_that_it_has() {
    assert_eq!(lines_after("ENTRYPOINT ", "Containerfile"), [r#"["/usr/local/bin/ferryd"]"#]);
    let commands = lines_after("command: ", "compose/compose.yaml");
    assert!(!commands.is_empty());
    commands.iter().for_each(|command| assert_is_taken(command));
}
