//! An ended batch outlives every copy, is in a backup, and can be compared with others.

use std::fs;
use std::time::{Duration, Instant};

use crate::amounts::{completed, plant, put_line};
use crate::batches::{KETTLE, put_kettle};
use crate::console::in_a_browser_at;
use crate::harness::{Plant, Site, block_on, eventually, files_under, text};

fn changes(plant: &Plant, copy: &str) -> std::path::PathBuf {
    plant.site.path(&format!("plant/lines/line-01/{copy}/changes"))
}

/// The files of a copy's archive, once there are so many final ones.
fn kept(plant: &Plant, copy: &str, count: usize) -> Vec<std::path::PathBuf> {
    eventually(|| {
        let dir = fs::read_dir(changes(plant, copy).join("batches")).into_iter().flatten();
        let mut files = Vec::from_iter(dir.flatten().map(|entry| entry.path()));
        files.retain(|file| file.to_string_lossy().ends_with(".final.json.gz"));
        files.sort();
        if files.len() == count { Ok(files) } else { Err(format!("{copy} has {files:?}")) }
    })
}

#[test]
fn an_ended_batch_is_in_a_backup_and_outlives_damage_and_the_loss_of_every_disk_in_turn() {
    let plant = plant();
    for command in
        ["batch formula set R A Kg=310", "set T-WAIT=1", "batch start R --formula A --lot =L1"]
    {
        plant.site.ok(command);
    }
    plant.site.ok("set T-SP=42");
    plant.site.ok("set T-WAIT=0");
    completed(&plant, 1);
    for copy in ["a", "b", "c"] {
        kept(&plant, copy, 1);
    }
    let first = completed(&plant, 1);
    assert!(first.lines.iter().any(|it| it.name.as_deref() == Some("T-SP")), "{first:?}");
    plant.site.ok("batch start R --lot L2 Kg=7");
    completed(&plant, 2);
    plant.site.ok("backup last.json");

    // The new line's log has neither batch, so only its files can.
    let site = Site::new();
    put_line(&site);
    fs::copy(plant.site.path("last.json"), site.path("last.json")).unwrap();
    drop(plant);
    site.ok("init plant --from line.toml --backup last.json");
    let plant = Plant::run(site);
    plant.site.wait_for_row("batch status", &["no batch since batch 2"]);
    plant.site.wait_for_row("batch record", &["batch 2 of R (lot L2)"]);
    plant.site.ok("batch start R --lot L3");
    completed(&plant, 3);
    for copy in ["a", "b", "c"] {
        plant.kill(&[copy]);
        fs::remove_dir_all(&plant.process(copy).data).unwrap();
        fs::remove_dir_all(changes(&plant, copy)).unwrap();
        plant.restart(&[copy]);
        plant.site.wait_for_health("healthy");
        eventually(|| {
            let files = files_under(&changes(&plant, copy));
            let has_first = files.iter().any(|file| file.to_string_lossy().contains("/T.1."));
            has_first.then_some(()).ok_or(format!("{copy} has {files:?}"))
        });
    }
    let files = files_under(&changes(&plant, "a"));
    let file = files.iter().find(|file| file.to_string_lossy().contains("/T.1.")).unwrap();
    let mut bytes = fs::read(file).unwrap();
    bytes[40] ^= 1;
    fs::write(file, bytes).unwrap();
    for copy in ["a", "b", "c"] {
        let record = eventually(|| {
            block_on(plant.client(copy).batch_record("T", 1)).map_err(|it| it.to_string())
        });
        assert_eq!(record, first);
    }

    plant.site.wait_for_row("batch list", &["T", "1", "complete", "=L1"]);
    plant.site.wait_for_row("batch compare", &["Kg (kg)", "310", "7", "100"]);
    let csv = plant.site.ok("batch compare --lot l1 --csv");
    let rows = Vec::from_iter(csv.lines());
    assert!(
        rows.len() == 2 && rows[1].starts_with("\"T\",1,\"'=L1\",\"R\",\"A\",\"complete\""),
        "{csv}"
    );
    assert_eq!(plant.site.json("batch compare --last 2")[0]["number"], 2);
}

#[test]
fn the_console_compares_ended_batches_and_its_csv_keeps_a_lot_as_text() {
    in_a_browser_at("batches.py", "comparison", |site| {
        put_kettle(site);
        format!("--from {KETTLE}")
    });
}

#[test]
fn a_batch_that_is_damaged_at_every_copy_comes_back_from_the_log_or_is_named_and_raises_an_alarm() {
    let damage_and_compare = |plant: &Plant| {
        let files = ["a", "b", "c"].map(|copy| kept(plant, copy, 2).remove(0));
        for file in &files {
            fs::write(file, "damaged").unwrap();
        }
        plant.site.ok("batch compare");
    };
    let plant = plant();
    for number in [1, 2] {
        plant.site.ok(&format!("batch start R --lot L{number}"));
        completed(&plant, number);
    }
    damage_and_compare(&plant);
    plant.site.wait_for_row("batch compare", &["lot", "L1", "L2"]);
    for copy in ["a", "b", "c"] {
        eventually(|| {
            let page =
                block_on(plant.client(copy).kept_batches(None)).map_err(|it| it.to_string())?;
            let is_whole =
                page.batches.iter().filter(|it| it.name.ends_with(".final")).count() == 2;
            is_whole.then_some(()).ok_or(format!("{copy} lacks a final file"))
        });
    }
    eventually(|| {
        let output = plant.site.output("backup last.json");
        output.status.success().then_some(()).ok_or(text(output.stderr))
    });

    // The new line's log has neither batch.
    let site = Site::new();
    put_line(&site);
    fs::copy(plant.site.path("last.json"), site.path("last.json")).unwrap();
    drop(plant);
    site.ok("init plant --from line.toml --backup last.json");
    let plant = Plant::run(site);
    damage_and_compare(&plant);
    plant.site.wait_for_row("alarms", &["SYS-BATCHES-", "only a damaged file of T batch 1"]);
    for command in ["batch compare", "backup later.json"] {
        eventually(|| {
            let warnings = text(plant.site.output(command).stderr);
            warnings.contains("this lacks T batch 1,").then_some(()).ok_or(warnings)
        });
    }
}

#[test]
fn the_console_replaces_no_formula_that_it_has_not_shown_and_drops_nothing_that_is_typed() {
    in_a_browser_at("batches.py", "rival_edits", |site| {
        put_kettle(site);
        format!("--from {KETTLE}")
    });
}

#[test]
fn a_heavy_batch_leaves_the_log_once_it_is_archived_and_keeps_its_lot() {
    let site = Site::new();
    put_line(&site);
    let outputs = Vec::from_iter((0..11).map(|at| format!("O{at:031}"))).join(", ");
    let phase = fs::read_to_string(site.path("t.st")).unwrap();
    let reporting = format!("VAR_OUTPUT {outputs} : REAL; END_VAR Report := TRUE; IF State");
    fs::write(site.path("t.st"), phase.replace("IF State", &reporting)).unwrap();
    site.ok("init plant --from line.toml");
    let plant = Plant::run(site);
    plant.site.ok("set T-WAIT=1");
    plant.site.ok("batch start R --lot L1");
    plant.site.wait_for_row("batch record", &["no more alarms"]);
    plant.site.ok("set T-WAIT=0");
    completed(&plant, 1);
    plant.site.ok("batch start R --lot L2");
    completed(&plant, 2);
    let files = ["a", "b", "c"].map(|copy| kept(&plant, copy, 2).remove(0));
    assert_eq!(completed(&plant, 1).batch.lot.as_deref(), Some("L1"));

    // Until it has left the log, its files are made again from there. It cannot leave while they keep being damaged.
    let mut damaged_at = Instant::now();
    eventually(|| {
        if damaged_at.elapsed() > Duration::from_secs(5) {
            for file in &files {
                fs::write(file, "damaged").unwrap();
            }
            damaged_at = Instant::now();
        }
        match block_on(plant.client("a").batch_record("T", 1)) {
            Ok(_) => Err("the log to give it up".to_owned()),
            Err(_) => Ok(()),
        }
    });
    assert_eq!(completed(&plant, 2).batch.lot.as_deref(), Some("L2"));
}
