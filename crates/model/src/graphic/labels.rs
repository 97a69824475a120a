//! draw.io's labels, as SVG text.
//!
//! It saves each as three nested HTML `div`s. What it offers beside those is cut short, or is a picture.

use super::Child;
use super::xml::Node;

/// In ems.
const LINE_HEIGHT: f64 = 1.2;
const BASELINE: f64 = 0.95;
const LETTER_WIDTH: f64 = 0.5;

/// The text that stands for a `foreignObject`, if it is such a label.
pub fn as_text(foreign: &Node) -> Option<Node> {
    let frame = foreign.elements().next()?;
    let body = frame.elements().next()?.elements().next()?;
    let (width, size) = (frame.pixels("width")?, body.pixels("font-size")?);
    let wraps = body.get("white-space") == Some("normal") && width > size;
    let letters = if wraps { (width / size / LETTER_WIDTH) as usize } else { usize::MAX };
    let lines = Vec::from_iter(words(body).lines().flat_map(|it| wrap(it, letters)));

    let (across, anchor) = alignment(frame.get("justify-content")?);
    let height = lines.len() as f64 * LINE_HEIGHT * size;
    let x = frame.pixels("margin-left")? + across * width;
    let top = frame.pixels("padding-top")? - alignment(frame.get("align-items")?).0 * height;
    let node = |name: &str, attributes: Vec<(&str, String)>, children| Node {
        offset: foreign.offset,
        name: name.into(),
        attributes: attributes.into_iter().map(|(name, value)| (name.into(), value)).collect(),
        children,
    };
    let spans = lines.into_iter().zip(0..).map(|(line, at)| {
        let y = top + (f64::from(at) * LINE_HEIGHT + BASELINE) * size;
        Child::Element(node(
            "tspan",
            vec![("x", x.to_string()), ("y", y.to_string())],
            vec![Child::Text(line)],
        ))
    });
    let font = ["font-size", "font-family", "font-weight", "font-style", "color"];
    let font = font.into_iter().filter_map(|name| Some((name, body.get(name)?)));
    let attributes = font.chain([("text-anchor", anchor), ("fill", "currentColor")]);
    Some(node(
        "text",
        attributes.map(|(name, value)| (name, value.into())).collect(),
        spans.collect(),
    ))
}

/// How far along its frame a label lies, and the anchor for that.
fn alignment(value: &str) -> (f64, &'static str) {
    match value.trim_start_matches("unsafe ") {
        "flex-start" => (0.0, "start"),
        "flex-end" => (1.0, "end"),
        _ => (0.5, "middle"),
    }
}

fn words(html: &Node) -> String {
    let parts = html.children.iter().map(|child| match child {
        Child::Text(text) => text.replace('\n', " "),
        Child::Element(it) if ["br", "div", "p", "li", "tr", "h1"].contains(&&*it.name) => {
            format!("\n{}\n", words(it))
        }
        Child::Element(it) => words(it),
    });
    parts.collect()
}

fn wrap(text: &str, letters: usize) -> Vec<String> {
    let mut lines = Vec::<String>::new();
    for word in text.split_whitespace() {
        match lines.last_mut().filter(|it| it.len() + word.len() < letters) {
            Some(line) => line.extend([" ", word]),
            None => lines.push(word.into()),
        }
    }
    lines
}
