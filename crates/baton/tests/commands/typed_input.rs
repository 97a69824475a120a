//! What people type and save is taken as it was meant, or refused with its cause.

use std::fs;

use serde_json::{Value, json};

use crate::bad_input::refusal;
use crate::harness::{Plant, RECIPE, block_on};

const COMMAND: &str = "R01-M206.CMD";

#[test]
fn a_choice_is_written_by_its_name_or_whole_number_and_nothing_between() {
    let plant = Plant::start("");
    let site = &plant.site;
    site.ok(&format!("set {COMMAND}=stop R01-FIC101.MODE=Manual"));
    assert_eq!(site.value("R01-FIC101.MODE"), 0.0);
    for value in ["0.5", "auto", "2"] {
        site.fails(&format!("set {COMMAND}={value}"), "takes 0 (stop) or 1 (run)");
    }
    site.fails("set R01-M206.TRIP=0.4", "a whole number");
    site.fails(&format!("set {RECIPE}=7,5"), "a point for decimals");
    site.fails("set r01-fic101.sp=50", "did you mean R01-FIC101.SP?");
    site.fails("set r01-fic101.mode=auto", "did you mean R01-FIC101.MODE?");

    let token = &site.manifest().token;
    let twice = format!(r#""{COMMAND}": 0, "{COMMAND}": 1"#);
    for points in [&format!(r#""{COMMAND}": 0.5"#), r#""R01-FIC101.MODE": 0.9"#, &twice] {
        let body = format!(r#"{{"points": {{{points}}}}}"#);
        assert_eq!(refusal(&plant, "POST /v1/write", token, &body), 422, "{body}");
    }
    assert_eq!(site.value(COMMAND), 0.0);

    let catalog: Value = block_on(plant.client("a").get("/v1/catalog")).unwrap();
    let command = catalog["points"].as_array().unwrap().iter().find(|it| it["name"] == COMMAND);
    assert_eq!(command.unwrap()["choices"], json!(["stop", "run"]));
}

#[test]
fn a_backup_that_was_edited_by_hand_is_read_as_meant_or_changes_nothing() {
    let plant = Plant::start("");
    let site = &plant.site;
    let save = |mark: &[u8], more: &str| {
        let points = format!(r#""points": {{"{RECIPE}": 5{more}}}"#);
        let text = format!("{{\r\n\"line\": \"line-01\", \"taken\": \"\",\r\n{points}}}");
        fs::write(site.path("edited.json"), [mark, text.as_bytes()].concat()).unwrap();
    };
    site.ok(&format!("set {RECIPE}=1"));
    for (mark, more, complaint) in [
        (&b""[..], format!(r#", "{RECIPE}": 6"#), format!("give {RECIPE} only one value")),
        (b"", format!(r#", "{COMMAND}": 0.5"#), "0 (stop) or 1 (run)".into()),
        (b"\xff\xfe", String::new(), "save it as UTF-8".into()),
    ] {
        save(mark, &more);
        site.fails("restore edited.json --with-modes", &complaint);
        assert_eq!(site.value(RECIPE), 1.0);
    }
    save("\u{feff}".as_bytes(), "");
    site.ok("restore edited.json");
    assert_eq!(site.value(RECIPE), 5.0);
}

#[test]
fn no_command_takes_what_is_not_a_number() {
    let site = crate::harness::Site::new();
    for command in [
        "force set X.INTERLOCK1 nan --for 1m",
        "force set X inf --for 1m",
        "act X nan --duration-ms 9",
    ] {
        site.fails(command, "write a number");
    }
}
