//! An I/O list goes to a spreadsheet, and back into a running line.

use std::fs;

use crate::batches::{KETTLE, put_kettle};
use crate::harness::{Plant, Site};

#[test]
fn descriptions_from_a_spreadsheet_are_applied_and_shown_beside_named_states() {
    let site = Site::new();
    put_kettle(&site);
    site.ok(&format!("init plant --from {KETTLE}"));
    let plant = Plant::run(site);
    let site = &plant.site;
    let file = || fs::read_to_string(site.path(KETTLE)).unwrap();
    let [export, import] =
        [format!("tags export {KETTLE}"), format!("tags import {KETTLE} tags.csv")];
    let (before, sheet) = (file(), site.ok(&export));

    fs::write(site.path("tags.csv"), sheet.replace("0,150", "150,0")).unwrap();
    site.fails(&import, "tags.csv:5: ");
    let sheet = sheet
        .replace("TEMP,Kettle temperature", "TEMP,=Resin")
        .replace("AGITATOR,Stirrer", "AGITATOR,Main stirrer");
    fs::write(site.path("tags.csv"), sheet).unwrap();
    assert!(site.ok(&format!("{import} --dry-run")).contains("change K1: sensor TEMP"));
    assert_eq!(file(), before);

    site.ok(&import);
    assert!(site.ok(&export).contains("TEMP,'=Resin,"));
    site.ok(&format!("apply plant {KETTLE} --yes"));
    site.wait_for_row("get K1-TEMP", &["K1-TEMP", "=Resin"]);
    site.wait_for_row("get K1-AGITATOR.CMD", &["0 (stop)", "Main stirrer"]);
}
