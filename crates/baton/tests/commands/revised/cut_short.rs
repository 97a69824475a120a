//! The plant's own files follow a revision, or the command fails. A folder in a file's place stands for a full disk.

use std::time::Duration;

use super::*;
use crate::harness::copy_tree;

const OWN: &str = "plant/lines/line-01";

#[test]
fn a_directory_that_lacks_a_revision_says_so_and_gives_its_number_to_no_other() {
    let skid = Skid::start();
    let (site, far) = (skid.site(), "apply far line.toml --yes");
    skid.revise("setpoint = 50", "setpoint = 40");
    // As on several machines, it has none of the nodes' disks.
    fs::create_dir_all(site.path("far/lines/line-01")).unwrap();
    copy_tree(&site.path("plant/plant.key"), &site.path("far"));
    for file in fs::read_dir(site.path(OWN)).unwrap().flatten().filter(|it| it.path().is_file()) {
        copy_tree(&file.path(), &site.path("far/lines/line-01"));
    }
    let list = skid.text("plant/processes.json").replace("/plant/", "/far/");
    fs::write(site.path("far/processes.json"), list).unwrap();
    let [note, revision] =
        ["sent-revision.json", "revision"].map(|it| site.path("far/lines/line-01").join(it));

    skid.edit("setpoint = 40", "setpoint = 30");
    fs::create_dir(&note).unwrap();
    site.fails(far, "the revision was not sent");
    fs::remove_dir(&note).unwrap();

    let second = fs::read(&revision).unwrap();
    fs::remove_file(&revision).unwrap();
    fs::create_dir(&revision).unwrap();
    site.fails(far, "has revision 3, but the plant's own files lack it");
    fs::remove_dir(&revision).unwrap();
    fs::write(&revision, second).unwrap();

    skid.plant.supervisor.stop_all(Duration::ZERO);
    site.fails(&format!("{far} --stopped"), "revision 3 may have been saved");
    skid.plant.supervisor.start_all().unwrap();
    site.wait_for_health("healthy");
    site.ok(far);
    skid.plant.supervisor.stop_all(Duration::ZERO);
    assert_eq!(site.json(&format!("{far} --stopped"))["lines"]["line-01"]["revision"], 4);
}

#[test]
fn a_repeat_rewrites_files_that_do_not_load_and_keeps_only_an_edit_aside() {
    let skid = Skid::start();
    let (site, before) = (skid.site(), skid.text("line.toml"));
    let (own, aside) = (format!("{OWN}/line.toml"), format!("{OWN}/unapplied.2"));
    skid.edit("points = [", "points = [{ name = 'MOST', span = [0, 9] },");
    let program = skid.text("mix.st").replacen("VAR_EXTERNAL", "VAR_EXTERNAL MOST : REAL;", 1);
    fs::write(site.path("mix.st"), program).unwrap();
    site.ok(APPLY);

    fs::write(site.path(&own), before).unwrap();
    site.ok(APPLY);
    assert_eq!(skid.text(&own), skid.text("line.toml"));
    assert!(!site.path(&aside).exists());

    fs::write(site.path(&own), "half an edit").unwrap();
    let output = site.output(APPLY);
    let warnings = String::from_utf8_lossy(&output.stderr);
    assert!(output.status.success() && warnings.contains("unapplied.2/line.toml"), "{warnings}");
    assert_eq!(skid.text(&own), skid.text("line.toml"));
    assert_eq!(skid.text(&format!("{aside}/line.toml")), "half an edit");
}
