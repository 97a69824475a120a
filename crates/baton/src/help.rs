//! `baton --help`, with the commands grouped by task.

use std::fmt::Write;

use clap::Command;

/// Each heading, and the first command under it. The others follow in the order of their declaration.
const TASKS: [(&str, &str); 7] = [
    ("Set up a plant", "up"),
    ("Change it while it runs", "apply"),
    ("Operate it", "status"),
    ("Maintain and recover it", "handover"),
    ("Give access, and connect other systems", "token"),
    ("Test and measure it", "drill"),
    ("Run one process", "copy"),
];

/// Replaces the one long list of `baton`'s commands.
pub fn by_task(baton: Command) -> Command {
    let styles = baton.get_styles();
    let (heading, literal) = (styles.get_header(), styles.get_literal());
    let width = baton.get_subcommands().map(|it| it.get_name().len()).max().unwrap_or(0);
    let mut list = String::new();
    for command in baton.get_subcommands() {
        let name = command.get_name();
        if let Some((task, _)) = TASKS.iter().find(|(_, first)| *first == name) {
            _ = writeln!(list, "\n{heading}{task}:{heading:#}");
        }
        let about = command.get_about().unwrap_or_default();
        _ = writeln!(list, "  {literal}{name:width$}{literal:#}  {about}");
    }
    let options = format!("{heading}Options:{heading:#}\n{{options}}");
    let template =
        format!("{{about}}\n\n{{usage-heading}} {{usage}}\n{list}\n{options}{{after-help}}");
    baton.help_template(template)
}

#[cfg(test)]
mod tests {
    use clap::CommandFactory;

    use super::*;

    #[test]
    fn every_task_is_shown_and_every_command_is_under_one() {
        let help = by_task(crate::Cli::command()).render_help().to_string();
        let mut rest = help.as_str();
        for (task, first) in TASKS {
            rest = rest.split_once(&format!("{task}:\n  {first} ")).expect(task).1;
        }
        let tasks = &help[help.find(TASKS[0].0).unwrap()..];
        for command in crate::Cli::command().get_subcommands() {
            assert!(tasks.contains(&format!("\n  {} ", command.get_name())), "{help}");
        }
    }
}
