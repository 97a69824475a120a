//! What a process graphic may hold, and what becomes of the rest.

use baton_model::Line;

const LINE: &str = r#"name = "test"
copy = [{ name = "a", address = "127.0.0.1" }, { name = "b", address = "127.0.0.2" }, { name = "c", address = "127.0.0.3" }]
gateway = [{ name = "g1", address = "127.0.0.4", simulate = true }]
[[unit]]
name = "T{1..2}"
gateways = ["g1"]
graphic = "tank.svg"
sensors = [{ name = "FT", span = [0, 100] }]
actuators = [{ name = "FV", safe = 0 }]
loops = [{ name = "FIC", pv = "FT", actuator = "FV", setpoint = 10, gain = 1 }]
"#;

fn parse(line: &str, svg: &str) -> Result<Line, String> {
    let files = [("tank.svg".to_owned(), svg.to_owned())].into();
    Line::parse_with("line.toml", line, files).map_err(|error| error.to_string())
}

fn svg(inside: &str) -> String {
    format!("<svg xmlns='http://www.w3.org/2000/svg' viewBox='0 0 9 9'>\n{inside}\n</svg>")
}

#[test]
fn each_unit_of_a_family_binds_one_drawing_to_its_own_tags() {
    let line =
        parse(LINE, &svg("<text data-value='FT' data-open='FIC'/><rect data-level='T1-FT'/>"))
            .unwrap();
    let tags: Vec<_> = line.graphics[1].tags.values().collect();
    assert_eq!(tags, ["T2-FIC", "T2-FT", "T1-FT"]);
    assert_eq!(line.fingerprint(), parse(LINE, &svg("")).unwrap().fingerprint());
    assert_eq!(Line::of(&line.revision).unwrap().graphics[1].points.len(), 2);
}

#[test]
fn what_a_drawing_program_adds_is_left_out_and_its_styles_become_attributes() {
    let inside = "<sodipodi:namedview><script/></sodipodi:namedview><defs><script>1</script></defs><!-- hm -->
        <text id='console' inkscape:label='x' href='javascript:1' style='fill: red; position: fixed'>&lt;b&gt; &#176;C</text>";
    let line = parse(LINE, &format!("\u{feff}<?xml version='1.0'?><!DOCTYPE svg>{}", svg(inside)))
        .unwrap();
    assert_eq!(
        serde_json::to_string(&line.graphics[0].drawing).unwrap(),
        r#"{"tag":"svg","attributes":{"viewBox":"0 0 9 9"},"children":[{"tag":"text","attributes":{"fill":"red"},"children":["<b> °C"]}]}"#
    );
}

#[test]
fn whatever_could_run_or_fetch_or_is_bound_to_nothing_is_refused_with_its_line() {
    for (inside, expected) in [
        ("<script>alert(1)</script>", "cannot have <script>"),
        ("<foreignObject><iframe/></foreignObject>", "cannot have <foreignObject>"),
        ("<a href='javascript:alert(1)'><rect/></a>", "cannot have <a>"),
        ("<image href='http://127.0.0.1/'/>", "cannot have <image>"),
        ("<use href='data:image/svg+xml,'/>", "cannot have <use>"),
        ("<rect><set attributeName='onclick' to='1'/></rect>", "cannot have <set>"),
        ("<style>body { display: none }</style>", "cannot have <style>"),
        ("<rect ONload='alert(1)'/>", "runs no script"),
        ("<rect fill='URL(#x)'/>", "plain numbers or a colour"),
        ("<rect style='fill: u\\72l(//host)'/>", "plain numbers or a colour"),
        ("<rect class='banner'/>", "write some of vessel"),
        ("<rect data-levle='FT'/>", "write one of data-value"),
        ("<rect data-value='FT'/>", "put it on a <text>"),
        ("<text data-value='FIC'/>", "unit T1 has no point or actuator `FIC`"),
        ("<rect data-alarm='FT'/>", "has no alarm `FT`"),
        ("<text>&secret;</text>", "plain SVG"),
        ("<g></rect>", "plain SVG"),
        (&"<g>".repeat(50_000), "too deep"),
    ] {
        let error = parse(LINE, &svg(inside)).unwrap_err();
        let is_one = error.starts_with("tank.svg:2:") && error.lines().count() == 1;
        assert!(is_one && error.contains(expected), "{error}");
    }
    for whole in [
        "",
        "<svg/>",
        "<svg viewBox='0 0 1 1'>",
        "<g viewBox='0 0 1 1'/>",
        &svg(&" ".repeat(300_000)),
    ] {
        assert!(parse(LINE, whole).unwrap_err().starts_with("tank.svg:1:"));
    }
}

#[test]
fn a_graphics_mistakes_come_with_the_files_own_but_not_their_echoes() {
    let drawing = svg("<g data-open='FIC'/>\n<script/>\n<text data-value='LT'/>");
    let error = parse(&LINE.replace("gain = 1", "gain = 0"), &drawing).unwrap_err();
    let places: Vec<_> = error.lines().map(|it| it.split(' ').next().unwrap()).collect();
    assert_eq!(places, ["line.toml:10:", "tank.svg:3:1:", "tank.svg:4:1:"], "{error}");
}
