//! Batches in the example's kettle, on addresses of its own.

use std::fs;
use std::path::Path;

use baton_api::BatchOrder;

use crate::console::in_a_browser_at;
use crate::guide;
use crate::harness::{Plant, Site, block_on, copy_tree, eventually, text};

const GUIDE: &str = include_str!("../../../../examples/resin-kettle/README.md");
const EXAMPLES: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../examples");
pub const KETTLE: &str = "examples/resin-kettle/kettle.toml";
const PHASES: &str = "examples/resin-kettle/phases.st";

/// The harness knows a plant's first line as `line-01`.
pub fn put_kettle(site: &Site) {
    copy_tree(Path::new(EXAMPLES), &site.path("examples"));
    let text = fs::read_to_string(site.path(KETTLE)).unwrap().replace("\"kettle\"", "\"line-01\"");
    fs::write(site.path(KETTLE), guide::on_site(&text, site)).unwrap();
}

#[test]
fn the_kettles_guide_makes_a_batch() {
    let (site, mut up) = (Site::new(), None);
    put_kettle(&site);
    for (command, shown) in guide::steps(GUIDE) {
        match &*command.strip_prefix("baton ").unwrap().replace('\'', "") {
            command if command.starts_with("up") => {
                up.insert(site.spawn(command)).wait_for("Under control")
            }
            command => guide::check(site.ok(command), shown).unwrap(),
        }
    }
}

#[test]
fn the_console_makes_a_batch_through_a_takeover_and_exports_its_record() {
    in_a_browser_at("batches.py", "kettle", |site| {
        put_kettle(site);
        format!("--from {KETTLE}")
    });
}

#[test]
fn the_console_asks_in_seconds_what_each_feed_of_a_dose_has_had_and_records_the_overrun() {
    let timed = "PROGRAM Timed VAR_EXTERNAL FORMALIN, UREA : REAL; END_VAR VAR T, U : TON; END_VAR
        IF State = Running THEN T(TRUE, T#20s); U(T.Q, T#3s); Done := U.Q;
        FORMALIN := SEL(T.Q, 4.0, 0.0); UREA := SEL(T.Q AND NOT Done, 0.0, 4.0); END_IF;
        END_PROGRAM\nPROGRAM Discharge";
    let recipe = "[[unit.recipes]]\nname = 'T'\nsteps = [{ name = 'TIMED' }]\n[[unit.recipes]]";
    in_a_browser_at("doses.py", "blackout", |site| {
        put_kettle(site);
        edit(site, PHASES, "PROGRAM Discharge", timed);
        edit(site, KETTLE, "phases = [", "phases = [{ name = 'TIMED', file = 'phases.st' },");
        edit(site, KETTLE, "[[unit.recipes]]", recipe);
        format!("--from {KETTLE}")
    });
}

/// A kettle whose recipe `R` charges 700 kg of formalin at a dribble, while a question that looks like a formula stands.
fn kettle() -> Plant {
    kettle_whose_recipe_is("R")
}

fn kettle_whose_recipe_is(name: &str) -> Plant {
    let site = Site::new();
    put_kettle(&site);
    let steps = "steps = [{ name = 'METER', with = { Amount = 700 } }, { name = 'CONDENSE', with = { Wanted = 9 }, after = [] }]";
    edit(
        &site,
        KETTLE,
        "[[unit.recipes]]",
        &format!("[[unit.recipes]]\nname = '{name}'\n{steps}\n[[unit.recipes]]"),
    );
    edit(&site, PHASES, "Take a sample.", "=1+1, \"so\";");
    edit(&site, PHASES, "Opening(Amount - Charged, 200.0)", "SEL(Charged < 690.0, 5.0, 20.0)");
    site.ok(&format!("init plant --from {KETTLE}"));
    Plant::run(site)
}

fn charging() -> Plant {
    let plant = kettle();
    plant.site.fails("batch hold", "has made no batch");
    plant.site.fails("batch start FU", "has no recipe FU; it has R, UF");
    plant.site.fails("batch start UF Urea=9000", "range 250 to 650");
    plant.site.fails("batch start UF Salt=1", "has no parameter Salt");
    plant.site.ok("batch start R");
    shows(&plant, "batch status", "CONDENSE asks");
    plant
}

pub fn edit(site: &Site, file: &str, from: &str, to: &str) {
    let text = fs::read_to_string(site.path(file)).unwrap();
    assert!(text.contains(from), "{file} has no {from}");
    fs::write(site.path(file), text.replace(from, to)).unwrap();
}

fn shows(plant: &Plant, command: &str, words: &str) {
    eventually(|| {
        let printed = text(plant.site.output(command).stdout);
        if printed.contains(words) { Ok(()) } else { Err(format!("no `{words}` in: {printed}")) }
    });
}

#[test]
fn a_batch_is_resumed_to_its_weight_after_a_blackout_and_no_revision_changes_its_phase() {
    let plant = charging();
    let (site, nodes) = (&plant.site, ["a", "b", "c", "g1", "g1b"]);
    site.fails("batch start UF", "batch 1 is running");
    site.fails("batch answer 61", "answer from 5 to 60");
    site.fails("batch answer 15,5", "with a point for decimals");
    let viewers = block_on(plant.client_as("a", "ann --role viewer").order_batch(
        "K1",
        1,
        &BatchOrder::Abort {},
    ));
    assert!(viewers.unwrap_err().to_string().contains("needs an operator"));
    plant.kill(&nodes);
    plant.restart(&nodes);
    shows(&plant, "batch status", "is held: control lost its memory");
    site.wait_for_health("healthy");

    edit(site, PHASES, "Tare", "Zero");
    site.fails(&format!("apply plant {KETTLE} --yes"), "K1 may be making a batch");
    site.ok("batch resume");
    site.ok("batch follow");
    site.ok("batch answer 10");
    site.ok("batch follow --to-the-end");
    let metered = site.value("K1-METERED").as_f64().unwrap();
    assert!((698.0..725.0).contains(&metered), "{metered} kg");
    assert!(site.ok("batch record --csv").contains(r#","'=1+1, ""so""; How many"#));
    site.fails("batch record 2", "no record of a batch 2");
}

#[test]
fn the_first_of_two_operators_wins_and_a_survivor_ends_a_batch_but_resumes_none() {
    let plant = charging();
    let site = &plant.site;
    site.ok("batch abort");
    site.ok("batch follow --to-the-end");
    let names = ["ann", "bob"];
    let clients =
        [0, 1].map(|at| plant.client_as(["a", "b"][at], &format!("{} --role operator", names[at])));
    let start = async |at: usize| {
        let parameters = [("Urea".into(), 300.0 + at as f64)].into();
        clients[at].order_batch("K1", 2, &BatchOrder::start("UF", parameters)).await
    };
    let at_once: [_; 2] = block_on(async { tokio::join!(start(0), start(1)) }).into();
    shows(&plant, "batch record", "parameter Urea");
    let record = site.ok("batch record");
    let first = usize::from(record.contains("start by bob"));
    assert!(record.contains(&format!("parameter Urea 30{first}")), "{record}");
    assert!(!at_once[1 - first].as_ref().is_ok_and(|it| it.is_taken));
    let refusal = block_on(start(1 - first)).unwrap_err().to_string();
    assert!(refusal.contains(&format!("{} has started it", names[first])), "{refusal}");

    site.ok("batch hold");
    shows(&plant, "batch record", "state held");
    plant.kill(&["b", "c"]);
    let grant = "arbiter grant plant --survivor a --yes";
    eventually(|| site.output(grant).status.success().then_some(()).ok_or("a token".into()));
    site.fails("batch resume", "no batch starts or resumes under a token");
    assert!(site.ok("batch abort").contains("not saved"));
}

#[test]
fn a_batch_whose_start_is_saved_can_be_aborted_before_control_has_taken_that() {
    let plant = kettle();
    plant.kill(&["g1", "g1b"]);
    let order =
        |it| block_on(plant.client("a").order_batch("K1", 1, it)).map_err(|it| format!("{it:?}"));
    let start = BatchOrder::start("UF", [].into());
    eventually(|| order(&start));
    eventually(|| order(&BatchOrder::Abort {}));
    assert_eq!(block_on(plant.client("a").batch_units(1)).unwrap()[0].starting, Some(1));
    plant.site.fails("batch abort", "the order is saved, but the record does not show it taken");
}

#[test]
fn an_abort_at_a_survivor_that_cannot_reach_its_gateway_is_not_said_to_be_saved() {
    let plant = kettle();
    plant.site.ok("batch start R");
    plant.kill(&["b", "c"]);
    let grant = "arbiter grant plant --survivor a --yes";
    eventually(|| plant.site.output(grant).status.success().then_some(()).ok_or("a token".into()));
    for it in ["g1", "g1b"] {
        plant.freeze(it);
    }
    plant.site.fails("batch abort", "a survivor has the order, which is NOT SAVED");
}

#[test]
fn a_record_has_the_writes_to_a_motor_that_has_its_recipes_name() {
    let plant = kettle_whose_recipe_is("AGITATOR");
    plant.site.ok("batch start AGITATOR");
    plant.site.ok("set K1-AGITATOR.CMD=0 K1-UF.Urea=301");
    plant.site.ok("batch abort");
    plant.site.wait_for_row("batch record 1", &["write K1-UF.Urea 301"]);
    let record = plant.site.ok("batch record 1");
    assert!(record.contains("write K1-AGITATOR.CMD 0"), "{record}");
    assert!(!record.contains("K1-BATCH.ABORT") && !record.contains(".START"), "{record}");
}

#[test]
fn a_start_that_waits_is_not_repeated_once_its_batch_is_aborted() {
    let plant = kettle();
    plant.kill(&["g1", "g1b"]);
    let order =
        |it| block_on(plant.client("a").order_batch("K1", 1, it)).map_err(|it| format!("{it:?}"));
    let start = BatchOrder::start("UF", [].into());
    eventually(|| order(&start));
    let site = &plant.site;
    std::thread::scope(|scope| {
        let command = scope.spawn(|| site.fails("batch start UF", "while its start waited"));
        while !command.is_finished() {
            eventually(|| order(&BatchOrder::Abort {}));
        }
    });
}

/// A token for `c`, which has missed the start of a batch. The others have lost their disks.
fn survivor_of_a_missed_start() -> Plant {
    let plant = kettle();
    plant.kill(&["c"]);
    eventually(|| {
        let start = plant.site.output("batch start R --lot L7");
        start.status.success().then_some(()).ok_or("a start".into())
    });
    shows(&plant, "batch status", "CONDENSE asks");
    plant.kill(&["a", "b"]);
    for copy in ["a", "b"] {
        fs::remove_dir_all(&plant.process(copy).data).unwrap();
    }
    plant.restart(&["c"]);
    grant(&plant, "");
    plant
}

fn grant(plant: &Plant, more: &str) {
    eventually(|| {
        let output = plant.site.output(&format!("arbiter grant plant --survivor c --yes{more}"));
        output.status.success().then_some(()).ok_or(text(output.stderr))
    });
}

#[test]
fn a_batch_that_a_survivor_has_missed_is_listed_and_aborted_and_the_next_follows_a_reseed() {
    let plant = survivor_of_a_missed_start();
    shows(&plant, "batch status", "batch 1");
    plant.site.ok("batch abort");
    grant(&plant, " --reseed");
    plant.restart(&["a", "b"]);
    plant.site.wait_for_health("healthy");
    shows(&plant, "batch record 1", "a reseed has given up");
    shows(&plant, "batch list", "aborted");
    plant.site.ok("batch start R");
    let first = block_on(plant.client("a").batch_record("K1", 1)).unwrap();
    assert_eq!((first.is_whole, first.batch.recipe.as_deref()), (false, Some("R")));
    assert_eq!(first.batch.lot.as_deref(), Some("L7"));
}

#[test]
fn an_abort_ends_the_batch_though_the_quickest_copy_is_cut_off_and_has_missed_its_start() {
    let plant = kettle();
    let (a, socket) = (plant.client("a"), plant.socket("a").to_owned());
    let [status, units] = ["/v1/status", "/v1/batches"]
        .map(|path| block_on(a.get::<serde_json::Value>(path)).unwrap().to_string());
    plant.site.ok("batch start R");
    plant.relay(move |request| match request.is_for(&socket) {
        true if request.is("GET /v1/status") => drop(request.answer(200, &status)),
        true if request.is("GET /v1/batches") => drop(request.answer(200, &units)),
        true => drop(request.answer(503, r#"{"title": "", "status": 503, "detail": "cut off"}"#)),
        false if request.is("GET /v1/status") => {}
        false => request.pass(),
    });
    eventually(|| {
        let output = plant.site.output("batch abort --plant relayed");
        output.status.success().then_some(()).ok_or(text(output.stderr))
    });
    shows(&plant, "batch list", "abort");
}

/// Where the rack has these of the kettle's outputs. Each is a real in two registers, in the file's order.
fn at_the_rack<const N: usize>(plant: &Plant, outputs: [&str; N]) -> [f64; N] {
    outputs.map(|name| plant.site.value(&format!("K1-AT_{name}")).as_f64().unwrap_or(f64::NAN))
}

/// The example, with a sensor that reads each output back from the rack, and these edits.
fn kettle_that_reads_its_rack(edits: &[(&str, &str, &str)]) -> Plant {
    let site = Site::new();
    put_kettle(&site);
    let outputs = ["FORMALIN", "UREA", "CAUSTIC", "ACID", "DRAIN", "STEAM", "WATER", "AGITATOR"];
    for (name, address) in outputs.into_iter().zip((0..).step_by(2)) {
        let input = format!(
            "{{ tag = 'K1-AT_{name}', table = 'holding', address = {address}, format = 'f32' }},"
        );
        edit(&site, KETTLE, "inputs = [", &format!("inputs = [{input}"));
        edit(
            &site,
            KETTLE,
            "sensors = [",
            &format!("sensors = [{{ name = 'AT_{name}', span = [0, 100] }},"),
        );
    }
    for (file, from, to) in edits {
        edit(&site, file, from, to);
    }
    site.ok(&format!("init plant --from {KETTLE}"));
    Plant::run(site)
}

fn wait_until_the_kettle_is_safe(plant: &Plant) {
    eventually(|| {
        let found =
            at_the_rack(plant, ["FORMALIN", "UREA", "CAUSTIC", "ACID", "DRAIN", "STEAM", "WATER"]);
        let is_safe = found == [0.0, 0.0, 0.0, 0.0, 0.0, 0.0, 100.0];
        if is_safe { Ok(()) } else { Err(format!("the rack has {found:?}")) }
    });
}

#[test]
fn the_kettles_rack_is_safe_whenever_its_batch_is_not_running() {
    let plant = kettle_that_reads_its_rack(&[]);
    let (site, nodes) = (&plant.site, ["a", "b", "c", "g1", "g1b"]);
    assert!(site.ok("check plant").contains("as K1-STIR says"));
    wait_until_the_kettle_is_safe(&plant);
    site.ok("batch start UF Formalin=700 Urea=250");
    shows(&plant, "batch status", "CONDENSE asks");
    assert!(at_the_rack(&plant, ["STEAM"])[0] > 0.0);

    site.ok("batch hold");
    wait_until_the_kettle_is_safe(&plant);
    assert_eq!(
        (at_the_rack(&plant, ["AGITATOR"]), site.value("K1-TIC.SP").as_f64()),
        ([100.0], Some(90.0))
    );
    site.ok("batch resume");
    eventually(|| (at_the_rack(&plant, ["STEAM"])[0] > 0.0).then_some(()).ok_or("steam".into()));

    plant.kill(&nodes);
    plant.restart(&nodes);
    shows(&plant, "batch status", "is held: control lost its memory");
    site.wait_for_health("healthy");
    wait_until_the_kettle_is_safe(&plant);
    site.ok("batch abort");
    shows(&plant, "batch list", "aborted");
    wait_until_the_kettle_is_safe(&plant);
    assert_eq!(at_the_rack(&plant, ["AGITATOR"]), [0.0]);
}

#[test]
fn a_timed_dose_asks_after_a_blackout_how_long_it_has_fed_and_then_gives_the_rest() {
    let fed_s = dose_through_a_blackout("TRUE");
    assert!((11.5..12.6).contains(&fed_s), "{fed_s} s of 12");
}

#[test]
fn so_does_one_whose_timer_waits_until_its_valve_reads_open() {
    // That takes a few cycles, each time that it opens. To start again would give 16 s or more.
    let fed_s = dose_through_a_blackout("AT_FORMALIN > 2.0");
    assert!((11.5..14.0).contains(&fed_s), "{fed_s} s of 12");
}

/// Formalin runs in at 10 kg a second, until a condition has held for 12 s. Gives for how long it has in all.
fn dose_through_a_blackout(condition: &str) -> f64 {
    let timed = &format!(
        "PROGRAM Timed VAR_EXTERNAL FORMALIN, AT_FORMALIN : REAL; END_VAR VAR T : TON; END_VAR
        IF State = Running THEN T({condition}, T#12s); Done := T.Q; FORMALIN := SEL(Done, 4.0, 0.0); END_IF;
        END_PROGRAM\nPROGRAM Discharge"
    );
    let recipe = "[[unit.recipes]]\nname = 'T'\nsteps = [{ name = 'TIMED' }]\n[[unit.recipes]]";
    let plant = kettle_that_reads_its_rack(&[
        (PHASES, "PROGRAM Discharge", timed),
        (KETTLE, "phases = [", "phases = [{ name = 'TIMED', file = 'phases.st' },"),
        (KETTLE, "[[unit.recipes]]", recipe),
    ]);
    let (site, nodes) = (&plant.site, ["a", "b", "c", "g1", "g1b"]);
    let fed_s = || site.value("K1-METERED").as_f64().unwrap() / 10.0;
    site.ok("batch start T");
    eventually(|| (fed_s() > 2.0).then_some(()).ok_or("a dose".into()));
    plant.kill(&nodes);
    plant.restart(&nodes);
    shows(&plant, "batch status", "TIMED asks: Its feed has been on for at least");
    site.wait_for_health("healthy");
    wait_until_the_kettle_is_safe(&plant);
    site.fails("batch resume", "cannot go on until this is answered");
    site.ok(&format!("batch answer {:.1}", fed_s()));
    site.ok("batch resume");
    site.ok("batch follow --to-the-end");
    wait_until_the_kettle_is_safe(&plant);
    assert!(site.ok("batch record").contains("(seconds fed, at most) unknown"));
    fed_s()
}
