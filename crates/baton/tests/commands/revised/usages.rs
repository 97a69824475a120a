//! A backup goes by what a point is for, whatever it is called.

use super::Skid;

#[test]
fn parameters_and_inputs_with_the_names_of_blocks_points_are_backed_up_and_restored() {
    let skid = Skid::start();
    let site = skid.site();
    let more = ["TRIP", "MODE", "MAN"].map(|it| format!("{{ name = '{it}', span = [0, 9] }}, "));
    skid.edit("Feed : Stuff;", "Feed : Stuff; TRIP : INT;");
    skid.revise("parameters = [", &format!("parameters = [{}", more.concat()));
    site.ok("set T-GLUE.TRIP=2");
    site.ok("backup saved.json");
    site.ok("set T-GLUE.TRIP=3 T-MIX.TRIP=4");
    site.ok("restore saved.json");
    assert_eq!(["T-GLUE.TRIP", "T-MIX.TRIP"].map(|it| site.value(it)), [2.0, 4.0]);
    site.ok("restore saved.json --with-modes");
    assert_eq!(site.value("T-MIX.TRIP"), 0.0);
}

#[test]
fn a_restore_takes_back_an_amount_that_was_written_after_its_backup() {
    let skid = Skid::start();
    let site = skid.site();
    skid.revise(
        "parameters = [",
        "parameters = [{ name = 'Salt', span = [0, 500], initial = 100 }, ",
    );
    site.ok("backup saved.json");
    skid.revise("initial = 100 }", "initial = 120 }");
    site.ok("set T-GLUE.Salt=310");
    assert!(site.ok("restore saved.json --dry-run").contains("T-GLUE.Salt"));
    assert_eq!(site.value("T-GLUE.Salt"), 310.0);
    site.ok("restore saved.json");
    assert_eq!(site.value("T-GLUE.Salt"), 120.0);
    assert!(site.ok("restore saved.json").contains("Nothing differs"));
}

#[test]
fn a_plain_restore_leaves_out_a_setpoint_and_a_flag_that_a_program_goes_by() {
    let skid = Skid::start();
    let site = skid.site();
    skid.edit("BASEV : BOOL;", r#"BASEV, SPARE : BOOL; Wanted AT "FIC.WSP" : REAL;"#);
    skid.revise(
        "BASEV := Feed = Base;",
        "BASEV := Wanted > 0.0 OR SPARE; IF ACIDV THEN SPARE := FALSE; END_IF;",
    );
    site.ok("set T-SPARE=1");
    site.ok("backup saved.json");
    site.ok("set T-SPARE=0 T-FIC.SP=0 T-FIC.GAIN=2");
    site.ok("restore saved.json");
    assert_eq!(["T-SPARE", "T-FIC.SP", "T-FIC.GAIN"].map(|it| site.value(it)), [0.0, 0.0, 1.0]);
}
