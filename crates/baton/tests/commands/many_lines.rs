//! One desk runs many lines: the plant's page, and commands whose `--line` is a pattern.

use std::fs;
use std::net::TcpListener;

use serde_json::{Value, json};

use crate::console::in_a_browser_at;
use crate::harness::{Plant, Site, eventually, text};

/// Writes a list of these lines, and returns `init`'s flags.
fn put_lines(site: &Site, names: &[&str]) -> String {
    fs::write(site.path("line.toml"), include_str!("../console/shift/line.toml")).unwrap();
    fs::write(site.path("sample.st"), include_str!("../console/shift/sample.st")).unwrap();
    let (mut list, mut hosts) = (String::from("template = 'line.toml'\n"), 1..);
    for name in names {
        list += &format!("[[line]]\nname = '{name}'\n");
        for (node, host) in ["a", "b", "c", "g1"].into_iter().zip(&mut hosts) {
            list += &format!("{node} = '{}'\n", site.address(host));
        }
    }
    fs::write(site.path("list.toml"), list).unwrap();
    "--from list.toml".into()
}

fn on_two_lines(story: &str) {
    in_a_browser_at("shift.py", story, |site| put_lines(site, &["line-01", "line-02"]));
}

#[test]
fn the_console_shows_each_units_batch_and_one_list_of_questions_that_sound_the_horn() {
    on_two_lines("questions");
}

#[test]
fn the_console_says_that_a_frozen_lines_questions_are_not_known_and_goes_on_with_the_rest() {
    on_two_lines("frozen_line");
}

#[test]
fn the_console_filters_alarms_by_line_and_acknowledges_none_that_it_hides() {
    on_two_lines("alarms_by_line");
}

fn insist(site: &Site, command: &str) -> String {
    eventually(|| {
        let output = site.output(command);
        output.status.success().then(|| text(output.stdout)).ok_or(text(output.stderr))
    })
}

fn keys(object: &Value) -> Vec<&str> {
    object.as_object().unwrap().keys().map(String::as_str).collect()
}

#[test]
fn a_pattern_covers_each_line_that_matches_and_one_that_is_down_is_named_and_hides_no_other() {
    let site = Site::new();
    site.ok(&format!("init plant {}", put_lines(&site, &["north-1", "north-2", "south"])));
    let plant = Plant::run(site);
    let site = &plant.site;
    insist(site, "batch start UF -u R2 --lot L7 --line north-2");
    insist(site, "set R1-HOT=1 --line north-1");
    insist(site, "force set R1-STEAM 10 --for 1h --line north-1");
    let rows: [(_, &[_]); 8] = [
        ("revisions", &["north-1", "runs revision 1"]),
        ("batch status", &["north-2", "R2", "1", "UF", "L7", "running", "COOK"]),
        ("batch status", &["north-2", "L7", "COOK", "How thick is <b>the sample? (5 to 60)"]),
        ("batch list", &["north-2", "R2", "running", "L7"]),
        ("records", &["north-1", "write", "R1-HOT"]),
        ("get R1-HOT", &["north-1", "R1-HOT", "1", "good"]),
        ("force list", &["north-1", "R1-STEAM"]),
        ("alarms", &["north-2", "L7", "How thick"]),
    ];
    for (command, row) in rows {
        site.wait_for_row(&format!("{command} --line nor*-?"), row);
        assert!(!insist(site, &format!("{command} --line nor*")).contains("south"));
        site.fails(&format!("{command} --line west*"), "no line matches west*");
    }
    let report = |command: &str| serde_json::from_str::<Value>(&insist(site, command)).unwrap();
    assert_eq!(keys(&report("batch status --json")["lines"]), ["north-1", "north-2", "south"]);
    assert_eq!(keys(&report("revisions --json --line *h")["lines"]), ["south"]);
    assert_eq!(report("status --json --line n*")["lines"].as_array().unwrap().len(), 2);
    assert_eq!(report("alarms --json")["questions"][0]["line"], "north-2");
    let read = report("get R1-HOT --json --line *1");
    assert_eq!(read["lines"]["north-1"]["points"]["R1-HOT"]["value"], json!(1.0));
    insist(site, "backup some --line s*");
    assert!(site.path("some/south.json").is_file());
    for order in ["batch hold", "set R1-HOT=1", "force release R1-STEAM"] {
        site.fails(&format!("{order} --line s*"), "this command takes one line");
    }

    // Its copies now seem frozen: each takes connections, and never answers.
    let (mut manifest, mut listeners) = (site.manifest(), Vec::new());
    for process in
        manifest.processes.iter_mut().filter(|it| it.line == "south" && it.http.is_some())
    {
        let listener = TcpListener::bind((process.address, 0)).unwrap();
        process.http = Some(format!("http://{}", listener.local_addr().unwrap()));
        listeners.push(listener);
    }
    manifest.save(&site.path("frozen")).unwrap();
    for (command, row) in rows {
        eventually(|| {
            let output = site.output(&format!("{command} --line * --plant frozen"));
            let (shown, said) = (text(output.stdout), text(output.stderr));
            assert!(!output.status.success() && said.contains("south: no copy"), "{said}");
            let has_row = shown.lines().any(|it| row.iter().all(|cell| it.contains(cell)));
            has_row.then_some(()).ok_or(shown)
        });
    }
    let output = site.output("batch status --json --plant frozen");
    assert!(
        keys(&serde_json::from_slice::<Value>(&output.stdout).unwrap()["failed"])
            .contains(&"south")
    );
}
