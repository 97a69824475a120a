//! The attributes that a drawing keeps, and the values that they may have.

use super::xml::Node;

const KEPT: &str = "viewBox preserveAspectRatio transform d points x y dx dy x1 y1 x2 y2 cx cy fx fy r rx ry width height rotate \
    display visibility overflow opacity color fill fill-opacity fill-rule paint-order vector-effect clip-path clip-rule mask \
    stroke stroke-opacity stroke-width stroke-dasharray stroke-dashoffset stroke-linecap stroke-linejoin stroke-miterlimit \
    font-family font-size font-style font-weight letter-spacing text-anchor text-decoration dominant-baseline baseline-shift \
    offset stop-color stop-opacity gradientUnits gradientTransform spreadMethod clipPathUnits maskUnits startOffset \
    patternUnits patternContentUnits patternTransform \
    marker-start marker-mid marker-end markerUnits markerWidth markerHeight refX refY orient id href class";

/// What `console/style/graphics.css` draws. Any other class could be one of the console's own.
const CLASSES: [&str; 7] = ["vessel", "pipe", "signal", "device", "box", "label", "heading"];
const PICTURES: [&str; 3] =
    ["data:image/png;base64,", "data:image/jpeg;base64,", "data:image/gif;base64,"];
/// No id of the console's own begins with this.
const ID: &str = "drawn-";

pub const VALUE: &str = "data-value";
pub const ALARM: &str = "data-alarm";
pub const OPEN: &str = "data-open";
const BINDINGS: [&str; 5] = [VALUE, "data-level", "data-on", ALARM, OPEN];

/// Each with its new value, or with `None` if it could lead out of the drawing.
pub fn kept(node: &Node) -> impl Iterator<Item = (&'static str, Option<String>)> {
    let names = KEPT.split_whitespace().filter(|&name| (&*node.name, name) != ("a", "href"));
    names.filter_map(|name| Some((name, admit(node, name, node.get(name)?))))
}

fn admit(node: &Node, name: &str, value: &str) -> Option<String> {
    let is_plain = |text: &str| {
        let is_known =
            |c: char| c.is_alphanumeric() || c.is_whitespace() || "#%(),.+-_/'\"".contains(c);
        // A mask also takes an address from `image-set()` and its like, in quotes.
        let quotes = text.contains('(') && text.contains(['"', '\'']);
        text.chars().all(is_known) && !text.to_lowercase().contains("url(") && !quotes
    };
    match (name, value.strip_prefix("url(")) {
        ("id", _) => Some(own_id(value)),
        ("class", _) => Some(
            Vec::from_iter(value.split_whitespace().filter(|it| CLASSES.contains(it))).join(" "),
        ),
        ("href", _) if node.name == "image" => {
            PICTURES.iter().any(|it| value.starts_with(it)).then(|| value.into())
        }
        ("href", _) => Some(format!("#{}", own_id(value.strip_prefix('#')?))),
        (_, Some(rest)) => {
            let id = rest.split_once(')')?.0.trim_matches(['"', '\'']).strip_prefix('#')?;
            Some(format!("url(#{})", own_id(id)))
        }
        _ => is_plain(value).then(|| value.into()),
    }
}

fn own_id(id: &str) -> String {
    format!("{ID}{:x}", crate::fingerprint_of_bytes(id.as_bytes()))
}

/// The id that a new value refers to, if it does.
pub fn reference(value: &str) -> Option<&str> {
    Some(value.split_once('#')?.1.trim_end_matches(')')).filter(|it| it.starts_with(ID))
}

/// Each binding with its name, or a word that is none. Drawing programs make it easier to give an element a label or an id,
/// such as `on=PUMP open=PUMP`, than an attribute.
pub fn bindings(node: &Node) -> impl Iterator<Item = Result<(&'static str, &str), &str>> {
    let labels = ["inkscape:label", "data-cell-id"].into_iter().filter_map(|it| node.get(it));
    let pairs = labels.flat_map(str::split_whitespace).filter_map(|it| it.split_once('='));
    let labelled = pairs.map(|(word, name)| {
        let binding = BINDINGS.into_iter().find(|it| it.strip_prefix("data-") == Some(word));
        Ok((binding.ok_or(word)?, name))
    });
    BINDINGS.into_iter().filter_map(|it| Some(Ok((it, node.get(it)?)))).chain(labelled)
}
