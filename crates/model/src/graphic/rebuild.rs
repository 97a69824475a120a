//! From a file's tree to one that only draws.

use std::collections::BTreeMap;

use super::attributes::{self, VALUE};
use super::xml::{DEEPEST, Node};
use super::{Child, Drawing, Fault, labels};

/// Each open console goes over them all several times a second.
const MOST_ELEMENTS: usize = 20_000;

const DRAWN: &str = "svg g defs symbol use path rect circle ellipse line polyline polygon text tspan textPath title image \
    linearGradient radialGradient stop pattern marker clipPath mask";
const TEXTS: [&str; 3] = ["text", "tspan", "textPath"];
/// These are left out, and so is any whose name has a prefix.
const PASSED_OVER: [&str; 4] = ["metadata", "desc", "style", "filter"];

/// Gives the full tag for a binding and a name.
type Binder<'a> = &'a dyn Fn(&str, &str) -> Result<String, String>;

struct Builder<'a> {
    bind: Binder<'a>,
    faults: Vec<Fault>,
}

pub fn drawing(root: &Node, bind: Binder<'_>) -> Result<Drawing, Vec<Fault>> {
    let refusal = |message: String| vec![(root.offset, message)];
    let size = || Some(format!("0 0 {} {}", root.pixels("width")?, root.pixels("height")?));
    let mut builder = Builder { bind, faults: Vec::new() };
    let drawing = builder.element(root).filter(|it| it.tag == "svg");
    let mut drawing =
        drawing.ok_or_else(|| refusal("this is no SVG; export the drawing as one".into()))?;
    if !builder.faults.is_empty() {
        return Err(builder.faults);
    }
    let view = drawing.attributes.remove("viewBox").or_else(size);
    let view = view.ok_or_else(|| refusal("it has no size; give <svg> a viewBox".into()))?;
    drawing.attributes.insert("viewBox", view);

    let (mut by_id, mut room) = (BTreeMap::new(), MOST_ELEMENTS);
    list_ids(&drawing, &mut by_id);
    fits(&drawing, &by_id, 0, &mut room).ok_or_else(|| {
        refusal(format!("it has over {MOST_ELEMENTS} elements, counting clones, or a clone of itself; simplify it"))
    })?;
    Ok(drawing)
}

impl Builder<'_> {
    fn element(&mut self, node: &Node) -> Option<Drawing> {
        let tag = match &*node.name {
            // A link leads nowhere, but what it holds is drawn.
            "a" => "g",
            "switch" => return self.chosen_in(node),
            name if name.contains(':') || PASSED_OVER.contains(&name) => return None,
            name => DRAWN.split_whitespace().find(|&it| it == name).or_else(|| {
                self.refuse(node, format!("a graphic cannot have <{name:.40}>; remove it, or make it a path or plain text"))
            })?,
        };
        let mut drawn = Drawing { tag, attributes: self.attributes(node), children: Vec::new() };
        if drawn.attributes.contains_key(VALUE) && !TEXTS.contains(&tag) {
            return self.refuse(node, "only a text can show a value; write {TAG} in one".into());
        }
        for child in &node.children {
            match child {
                Child::Element(it) => drawn.children.extend(self.element(it).map(Child::Element)),
                Child::Text(text) if TEXTS.contains(&tag) => {
                    self.text(node, text, &mut drawn.children)
                }
                Child::Text(text) if tag == "title" => {
                    drawn.children.push(Child::Text(text.clone()))
                }
                Child::Text(_) => {}
            }
        }
        Some(drawn)
    }

    fn chosen_in(&mut self, switch: &Node) -> Option<Drawing> {
        for option in switch.elements() {
            if option.name != "foreignObject" {
                return self.element(option);
            } else if let Some(text) = labels::as_text(option) {
                return self.element(&text);
            }
        }
        self.refuse(switch, "a graphic cannot have HTML; make it plain text".into())
    }

    fn attributes(&mut self, node: &Node) -> BTreeMap<&'static str, String> {
        let kept = attributes::kept(node).map(|(name, value)| {
            let remedy = "write a plain value, refer to an id of its own, or embed a PNG or JPEG";
            Ok((
                name,
                value.ok_or_else(|| {
                    format!("this `{name}` could lead outside the drawing; {remedy}")
                })?,
            ))
        });
        let bind = self.bind;
        let bound = attributes::bindings(node).map(|binding| match binding {
            Ok((binding, name)) => Ok((binding, bind(binding, name)?)),
            Err(word) => {
                Err(format!("`{word:.40}=` binds nothing; write value, level, on, alarm or open"))
            }
        });
        kept.chain(bound)
            .filter_map(|it| it.map_or_else(|why| self.refuse(node, why), Some))
            .collect()
    }

    /// Each `{TAG}` becomes an element of its own.
    fn text(&mut self, node: &Node, mut text: &str, into: &mut Vec<Child<Drawing>>) {
        while let Some((before, rest)) = text.split_once('{') {
            let Some((name, after)) = rest.split_once('}') else {
                return self.faults.push((
                    node.offset,
                    "this `{` has no `}`; give the whole {TAG} one style".into(),
                ));
            };
            let attributes = [(VALUE.into(), name.trim().into())].into();
            let value = Node {
                offset: node.offset,
                name: "tspan".into(),
                attributes,
                children: Vec::new(),
            };
            into.push(Child::Text(before.into()));
            into.extend(self.element(&value).map(Child::Element));
            text = after;
        }
        into.push(Child::Text(text.into()));
    }

    fn refuse<T>(&mut self, node: &Node, message: String) -> Option<T> {
        self.faults.push((node.offset, message));
        None
    }
}

/// Of two with one id, a browser takes the first.
fn list_ids<'a>(element: &'a Drawing, by_id: &mut BTreeMap<&'a str, &'a Drawing>) {
    if let Some(id) = element.attributes.get("id") {
        by_id.entry(id).or_insert(element);
    }
    for it in element.elements() {
        list_ids(it, by_id);
    }
}

/// Counts what a browser would draw. A few clones of clones can stand for millions.
fn fits(
    element: &Drawing,
    by_id: &BTreeMap<&str, &Drawing>,
    depth: usize,
    room: &mut usize,
) -> Option<()> {
    *room = room.checked_sub(1).filter(|_| depth < 2 * DEEPEST)?;
    let referred =
        element.attributes.values().filter_map(|it| by_id.get(attributes::reference(it)?).copied());
    element.elements().chain(referred).try_for_each(|it| fits(it, by_id, depth + 1, room))
}
