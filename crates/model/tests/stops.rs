//! The line's file says which written values are stops.

use baton_model::{ConfigError, Halts, Line};

/// Two motors behind two gateways, whose keys these are. The point `A-ESD` has `keys` too.
fn line(keys: &str, near: &str, far: &str, more: &str) -> Result<Line, ConfigError> {
    let text = format!(
        "name = 'line'
         copy = [{{ name = 'a', address = '127.0.0.1' }}, {{ name = 'b', address = '127.0.0.2' }}, {{ name = 'c', address = '127.0.0.3' }}]
         gateway = [{{ name = 'g1', address = '127.0.0.4', simulate = true }}, {{ name = 'g2', address = '127.0.0.5', simulate = true }}]
         [[unit]]
         name = 'A'
         gateways = ['g1']
         points = [{{ name = 'ESD', span = [0, 200], {keys} }}]
         sensors = [{{ name = 'LT', span = [0, 100] }}]
         actuators = [{{ name = 'M', safe = 0 }}]
         motors = [{{ actuator = 'M', {near} }}]
         {more}
         [[unit]]
         name = 'B'
         gateways = ['g2']
         actuators = [{{ name = 'M', safe = 0 }}]
         motors = [{{ actuator = 'M', {far} }}]"
    );
    Line::parse("line.toml", &text)
}

const NEAR: &str = "interlocks = ['ESD > 50']";

#[test]
fn a_value_that_sets_every_interlock_of_its_point_is_a_stop_and_goes_alone() {
    let alarm = "alarms = [{ name = 'XA', when = 'ESD > 10', text = 'Soon' }]";
    let far = "interlocks = ['A-ESD > 50'], permissives = ['A-ESD < 20']";
    let line = line("", NEAR, far, alarm).unwrap();
    let (halts, point) = (Halts::new(&line), line.catalog.find("A-ESD").unwrap());
    for (value, stops) in [(0.0, false), (30.0, false), (50.0, false), (50.5, true), (200.0, true)]
    {
        assert_eq!(halts.stops(point, value), stops, "{value}");
        assert_eq!(halts.goes_alone(point, value), stops, "{value}");
        assert_eq!(halts.is_fleeting(point, value), stops, "{value}");
    }
    assert_eq!(line.stop_warnings(), [""; 0]);
}

#[test]
fn interlocks_that_disagree_or_have_a_point_in_an_expression_are_refused_with_the_edit() {
    for (near, far, edit) in [
        (NEAR, "interlocks = ['A-ESD > 150']", "give each a point of its own"),
        (NEAR, "interlocks = ['A-ESD < 50']", "give each a point of its own"),
        (NEAR, "interlocks = ['\"A-ESD\" * 2 < 20']", "compare it with a number"),
        ("interlocks = ['ESD * 2 > 50']", "", "compare it with a number"),
        ("interlocks = ['ESD > LT']", "", "compare it with a number"),
        ("interlocks = ['LT > 90 OR ESD > 0.5']", "", "compare it with a number"),
    ] {
        let refusal = line("", near, far, "").unwrap_err().to_string();
        for words in ["line.toml:7:", "A-ESD", edit, "`stops = false`"] {
            assert!(refusal.contains(words), "{refusal}");
        }
        line("stops = false", near, far, "").unwrap();
    }
}

#[test]
fn a_point_that_is_declared_no_stop_is_an_ordinary_setting() {
    let line = line("stops = false", NEAR, "", "").unwrap();
    let (halts, point) = (Halts::new(&line), line.catalog.find("A-ESD").unwrap());
    assert!(!halts.stops(point, 100.0) && !halts.halts(point, 0.0, 100.0));
    assert!(!halts.may_lift(point, 0.0));
}

#[test]
fn a_blocks_own_setting_needs_no_declaration() {
    let alarm = "alarms = [{ name = 'XA', when = 'LT > 10', text = 'High' }]";
    line("", "interlocks = ['LT > XA.LIMIT + 5']", "interlocks = ['A-M.CMD = 0']", alarm).unwrap();
}

#[test]
fn a_stop_that_may_also_open_something_keeps_to_its_write_and_is_warned_of() {
    let calculation = "calculations = [{ name = 'TWICE', value = 'ESD * 2', span = [0, 400] }]";
    for (far, more) in [
        ("permissives = ['A-ESD < 150']", ""),
        ("permissives = ['A-ESD = 70']", ""),
        ("", calculation),
    ] {
        let line = line("", NEAR, far, more).unwrap();
        let (halts, point) = (Halts::new(&line), line.catalog.find("A-ESD").unwrap());
        assert!(halts.stops(point, 200.0) && !halts.goes_alone(point, 200.0));
        assert!(line.stop_warnings()[0].contains("A-ESD"), "{far}{more}");
    }
}

#[test]
fn a_stop_that_makes_a_loop_track_goes_alone_only_if_that_is_to_the_safe_state() {
    for (safe, output, goes_alone) in
        [(0, 0, true), (0, 100, false), (100, 100, true), (100, 0, false)]
    {
        let unit = format!(
            "[[unit]]
             name = 'C'
             gateways = ['g1']
             actuators = [{{ name = 'V', safe = {safe} }}]
             loops = [{{ name = 'LIC', pv = 'A-LT', actuator = 'V', setpoint = 50, gain = 1, track = {{ when = ['A-ESD > 50'], output = {output} }} }}]"
        );
        let line = line("", NEAR, "", &unit).unwrap();
        let point = line.catalog.find("A-ESD").unwrap();
        assert_eq!(Halts::new(&line).goes_alone(point, 200.0), goes_alone, "{safe} {output}");
        assert_eq!(line.stop_warnings().is_empty(), goes_alone);
    }
}
