//! Follows `docs/first-line.md` to the letter, but on addresses of its own.

use std::fs;

use nix::sys::signal::Signal;

use crate::harness::{Site, eventually, text};

const GUIDE: &str = include_str!("../../../../docs/first-line.md");

fn blocks(language: &str) -> impl Iterator<Item = &str> {
    GUIDE.split("```").filter_map(move |block| block.strip_prefix(language))
}

/// Whether every line of `shown` was printed. Spacing is free, and `…` stands for anything.
fn check(printed: String, shown: &str) -> Result<(), String> {
    let words = |line: &str| line.split_whitespace().collect::<Vec<_>>().join(" ");
    let was_printed = |line| {
        let pattern = wildmatch::WildMatch::new(&words(line).replace('…', "*"));
        printed.lines().any(|line| pattern.matches(&words(line)))
    };
    if shown.lines().all(was_printed) { Ok(()) } else { Err(format!("{shown}in:\n{printed}")) }
}

#[test]
fn the_guide_takes_an_empty_folder_to_a_tank_under_control() {
    let site = Site::new();
    let file = blocks("toml").next().unwrap();
    let file = (1..=4).fold(file.to_owned(), |file, host| {
        file.replace(&format!("127.21.0.{host}"), &site.address(host))
    });
    fs::write(site.path("tank.toml"), file).unwrap();

    let mut up = None;
    for step in blocks("console").flat_map(|block| block.split("$ baton ").skip(1)) {
        let (command, shown) = step.split_once('\n').unwrap();
        if command == "up" {
            let running = up.insert(site.spawn(command));
            eventually(|| check(running.printed(), shown));
            site.wait_for_health("healthy");
        } else if command.starts_with("get") {
            eventually(|| check(text(site.output(command).stdout), shown));
        } else {
            check(site.ok(command), shown).unwrap();
        }
    }
    assert!(up.expect("the guide starts the plant").stop(Signal::SIGINT).success());
}
