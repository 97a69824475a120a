//! Follows `docs/programs.md`, on addresses of its own.

use std::fs;

use baton_audit::LogEvent;

use crate::control::kill_the_holder;
use crate::guide;
use crate::harness::{Plant, Site, block_on, eventually};

const GUIDE: &str = include_str!("../../../../docs/programs.md");

/// It has the guide's two files.
pub fn mixer() -> Site {
    let site = Site::new();
    fs::write(site.path("mixer.toml"), guide::line_file(GUIDE, &site)).unwrap();
    edit(&site, &[]);
    site
}

fn edit(site: &Site, edits: &[(&str, &str)]) {
    let source = guide::blocks(GUIDE, "iecst\n").next().unwrap().to_owned();
    let edited = edits.iter().fold(source, |text, (from, to)| text.replace(from, to));
    fs::write(site.path("mix.st"), edited).unwrap();
}

#[test]
fn the_guides_commands_print_what_it_shows() {
    let site = mixer();
    for (command, shown) in guide::steps(GUIDE) {
        guide::check(site.ok(&command.strip_prefix("baton ").unwrap().replace('\'', "")), shown)
            .unwrap();
    }
    site.ok("try mixer.toml --set 1s:START=1 --blackout 9s --expect 8s:FILL=100 --expect 9s:MIX.FILL+FILL=0 --expect 1m:FILL=0");
}

#[test]
fn a_trial_fails_for_an_expectation_or_a_fault_and_a_check_for_each_mistake() {
    let site = mixer();
    site.fails(
        "try mixer.toml --set 5s:START=1 --expect FILL=0",
        "at 5s: `FILL=0` does not hold, FILL is 100",
    );
    site.fails("try mixer.toml --expect 2m:FILL=0", "after the end");
    edit(&site, &[("Batches + 1", "1 / Batches")]);
    site.fails("try mixer.toml --set START=1", "division by zero at mix.st:23");
    edit(&site, &[("LEVEL >= Full", "LEVL >= Full"), ("T#20s", "20")]);
    site.fails("check mixer.toml", "mix.st:18:41: this is a plain number");
    site.fails("check mixer.toml", "mix.st:21:22: there is no variable `LEVL`");
}

#[test]
fn a_batch_goes_on_through_a_takeover_a_revision_that_faults_and_one_that_mends_it() {
    let site = mixer();
    // The harness knows a plant's first line by this name.
    fs::write(site.path("mixer.toml"), guide::line_file(GUIDE, &site).replace("mixer", "line-01"))
        .unwrap();
    site.ok("init plant --from mixer.toml");
    let plant = Plant::run(site);
    let site = &plant.site;
    let reaches = |point: &str, wanted: f64| {
        eventually(|| {
            Some(site.value(point))
                .filter(|it| *it != wanted)
                .map_or(Ok(()), |it| Err(format!("{point} is {it}")))
        });
    };
    site.ok("set M1-MIX.Full=20 M1-START=1");
    reaches("M1-MIX.Now", 2.0);
    kill_the_holder(&plant);
    edit(site, &[("(Idle, ", "(Idle, Weighing, "), ("T#20s", "T#1h")]);
    site.ok("apply plant mixer.toml --yes");
    reaches("M1-MIX.Now", 3.0);
    assert_eq!(moves(&plant), [[0, 0, 0], [100, 0, 0], [0, 100, 0]]);

    edit(site, &[("    FILL :=", "    WHILE TRUE DO END_WHILE; FILL :=")]);
    site.ok("apply plant mixer.toml --yes");
    eventually(|| {
        let alarms = block_on(plant.client("a").get::<serde_json::Value>("/v1/alarms"))
            .map_err(|it| it.to_string())?;
        let text = "Program M1-MIX has stopped: too many instructions in one scan at mix.st:25";
        (alarms["alarms"][0]["text"] == text).then_some(()).ok_or(alarms.to_string())
    });
    edit(site, &[("T#20s", "T#1s")]);
    site.ok("apply plant mixer.toml --yes");
    reaches("M1-MIX-FAULT.CODE", 4.0);
    site.ok("set M1-MIX-FAULT.CODE=0");
    reaches("M1-MIX.Batches", 1.0);
    assert_eq!(moves(&plant)[2..], [[0, 100, 0], [0, 0, 0], [0, 0, 100], [0, 0, 0]]);
    plant.assert_audit_is_clean();
}

/// Each position that the three actuators have had, in turn.
fn moves(plant: &Plant) -> Vec<[u8; 3]> {
    let positions = plant.log("g1").into_iter().filter_map(|event| match event {
        LogEvent::Cycle { values, .. } => Some([0, 1, 2].map(|at| values[at] as u8)),
        _ => None,
    });
    let mut moves: Vec<_> = positions.collect();
    moves.dedup();
    moves
}
