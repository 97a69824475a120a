//! Follows `docs/first-line.md` to the letter, but on addresses of its own.

use std::fs;

use nix::sys::signal::Signal;

use crate::guide::{self, check};
use crate::harness::{Site, eventually, text};

const GUIDE: &str = include_str!("../../../../docs/first-line.md");

#[test]
fn the_guide_takes_an_empty_folder_to_a_tank_under_control() {
    let site = Site::new();
    let file = guide::line_file(GUIDE, &site);
    fs::write(site.path("tank.toml"), &file).unwrap();

    let mut up = None;
    for (command, shown) in guide::steps(GUIDE) {
        let command = command.strip_prefix("baton ").unwrap();
        if command.starts_with("apply") {
            let addition = guide::blocks(GUIDE, "toml").nth(1).unwrap();
            fs::write(site.path("tank.toml"), file.clone() + addition).unwrap();
        }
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
