//! What a graphic may hold, and what becomes of it.

use baton_model::Line;

const LINE: &str = include_str!("../../../examples/resin-kettle/kettle.toml");
const PHASES: &str = include_str!("../../../examples/resin-kettle/phases.st");
const INKSCAPE: &str = include_str!("drawings/inkscape.svg");
const DRAWIO: &str = include_str!("drawings/drawio.svg");

fn line(svg: &str) -> Result<Line, String> {
    let sources = [("phases.st".into(), PHASES.into()), ("kettle.svg".into(), svg.into())];
    Line::parse_with("kettle.toml", LINE, &sources.into()).map_err(|it| it.to_string())
}

fn drawn(svg: &str) -> Result<String, String> {
    line(svg).map(|line| format!("{:?}", line.graphics[0].drawing(&line)))
}

fn svg(body: &str) -> String {
    format!("<svg width='9px' height='9'>\n{body}</svg>")
}

#[test]
fn drawing_programs_files_are_bound_by_their_labels_and_texts_and_change_nothing_in_control() {
    for file in [INKSCAPE, DRAWIO] {
        let tree = drawn(file).unwrap();
        for part in
            [r#""data-value": "K1-TEMP""#, r#""data-on": "K1-AGITATOR.STATE""#, "url(#drawn-"]
        {
            assert!(tree.contains(part), "{part} is not in {tree}");
        }
        assert!(!tree.contains("not SVG") && !tree.contains("..."), "{tree}");
    }
    assert_eq!(line(INKSCAPE).unwrap().fingerprint(), line(DRAWIO).unwrap().fingerprint());
}

#[test]
fn every_unknown_name_is_given_with_its_line() {
    let said =
        drawn(&svg("<text>{TEMPP}</text>\n<rect data-alarm='TEMP'/>\n<g inkscape:label='no=PH'/>"))
            .unwrap_err();
    for part in [
        "kettle.svg:2:1: unit K1 has no point or actuator `TEMPP`",
        ":3:1: unit K1 has no alarm",
        ":4:1: `no=` binds nothing",
    ] {
        assert!(said.contains(part), "{said}");
    }
}

#[test]
fn scripts_and_outside_references_are_refused_or_left_out() {
    for (body, why) in [
        ("<script>run()</script>", "cannot have <script>"),
        ("<foreignObject><p/></foreignObject>", "cannot have <foreignObject>"),
        ("<set attributeName='href' to='/x'/>", "cannot have <set>"),
        ("<image href='/x.png'/>", "outside"),
        ("<image href='data:image/svg+xml;base64,AAAA'/>", "outside"),
        ("<use xlink:href='/x.svg#a'/>", "outside"),
        ("<rect style='fill: URL(/x)'/>", "outside"),
        (r"<rect fill='\75rl(/x)'/>", "outside"),
        ("<rect mask='image-set(\"/x\" 1x)'/>", "outside"),
        ("<text>&file;</text>", "save it as SVG"),
    ] {
        let said = drawn(&svg(body)).unwrap_err();
        assert!(said.contains(why), "{body}: {said}");
    }
    let body = "<style>@import 'evil';</style><a href='javascript:evil()'><rect id='evil' class='evil' onclick='evil()' \
        style='cursor:url(evil)' mask='url(#a), url(evil)'/></a><h:script>evil()</h:script>";
    let tree = drawn(&svg(body)).unwrap();
    assert!(tree.contains("rect") && !tree.contains("evil"), "{tree}");
}

#[test]
fn a_drawing_that_is_too_large_or_is_none_is_refused() {
    let clones =
        (1..30).map(|n| format!("<g id='{n}'><use href='#{0}'/><use href='#{0}'/></g>", n - 1));
    let mut rng = fastrand::Rng::with_seed(1);
    let noise = String::from_iter((0..200_000).map(|_| rng.alphanumeric()));
    for (file, why) in [
        (svg(&String::from_iter(clones)), "counting clones"),
        (svg("<use id='a' href='#a'/>"), "a clone of itself"),
        (svg(&"<g>".repeat(100_000)), "deep"),
        (svg(&format!("<!--{noise}-->")), "pack to over 96 KiB"),
        ("<mxfile/>".into(), "export the drawing"),
        (INKSCAPE[..INKSCAPE.len() / 2].into(), "save it as SVG"),
        (String::new(), "no whole <svg>"),
    ] {
        let said = drawn(&file).unwrap_err();
        assert!(said.contains(why), "{said}");
    }
}
