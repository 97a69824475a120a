//! Reads an SVG file into the little of SVG that only draws.
//!
//! Nothing is filtered out of the file: a new tree is built from the lists here, and the file is never sent to a browser.

use quick_xml::events::{BytesStart, Event};
use quick_xml::{Reader, XmlVersion, escape};

use crate::graphic::{Child, Element};

/// Every node keeps it, and every open console draws it twice a second.
const MOST_BYTES: usize = 256 * 1024;
/// Whatever walks the tree recurses.
const DEEPEST: usize = 32;

const ELEMENTS: [&str; 12] = [
    "svg", "g", "path", "rect", "circle", "ellipse", "line", "polyline", "polygon", "text",
    "tspan", "title",
];
/// Drawing programs leave these, and any whose name has a prefix. They draw nothing.
const PASSED_OVER: [&str; 3] = ["metadata", "desc", "defs"];
const GEOMETRY: [&str; 20] = [
    "viewBox",
    "transform",
    "d",
    "points",
    "x",
    "y",
    "dx",
    "dy",
    "x1",
    "y1",
    "x2",
    "y2",
    "cx",
    "cy",
    "r",
    "rx",
    "ry",
    "width",
    "height",
    "display",
];
const PAINT: [&str; 14] = [
    "fill",
    "fill-opacity",
    "fill-rule",
    "opacity",
    "stroke",
    "stroke-opacity",
    "stroke-width",
    "stroke-dasharray",
    "stroke-linecap",
    "stroke-linejoin",
    "font-size",
    "font-weight",
    "text-anchor",
    "dominant-baseline",
];
/// What `console/style/graphics.css` draws.
const CLASSES: [&str; 7] = ["vessel", "pipe", "signal", "device", "box", "label", "heading"];
pub const VALUE: &str = "data-value";
pub const ALARM: &str = "data-alarm";
pub const OPEN: &str = "data-open";
const BINDINGS: [&str; 5] = [VALUE, "data-level", "data-on", ALARM, OPEN];

/// What is wrong and what to do, at a byte of the file.
pub type Fault = (usize, String);

/// A name that an element is bound to.
pub struct Binding {
    pub offset: usize,
    pub attribute: &'static str,
    pub name: String,
}

#[derive(Default)]
pub struct Drawing {
    pub root: Option<Element>,
    pub bindings: Vec<Binding>,
    pub faults: Vec<Fault>,
    open: Vec<Element>,
}

impl Drawing {
    pub fn read(text: &str) -> Self {
        let (mut drawing, mut reader) = (Self::default(), Reader::from_str(text));
        if text.len() > MOST_BYTES {
            drawing.faults.push((0, format!("it is too large; keep it to {MOST_BYTES} bytes")));
        } else if let Err(error) = drawing.read_all(&mut reader) {
            drawing.faults.push((
                reader.buffer_position() as usize,
                format!("{error}; save it as plain SVG"),
            ));
        }
        drawing
    }

    fn read_all(&mut self, reader: &mut Reader<&[u8]>) -> Result<(), Box<dyn std::error::Error>> {
        reader.config_mut().expand_empty_elements = true;
        loop {
            let offset = reader.buffer_position() as usize;
            match reader.read_event()? {
                Event::Start(_) if self.open.len() == DEEPEST => {
                    return Err("its elements lie too deep".into());
                }
                Event::Start(start) => match self.element(offset, &start)? {
                    Some(element) => self.open.push(element),
                    None => _ = reader.read_to_end(start.name())?,
                },
                Event::End(_) => match (self.open.pop(), self.open.last_mut()) {
                    (Some(done), Some(parent)) => parent.children.push(Child::Element(done)),
                    (done, _) => self.root = done,
                },
                Event::Text(text) => self.words(&text.xml10_content()),
                Event::CData(text) => self.words(&text.xml10_content()),
                // Only XML's own entities are known. Those of a DOCTYPE are never expanded.
                Event::GeneralRef(name) => {
                    self.words(&escape::unescape(&format!("&{};", name.xml10_content()))?)
                }
                Event::Eof => break,
                _ => {}
            }
        }
        let is_whole =
            |root: &Element| root.tag == "svg" && root.attributes.contains_key("viewBox");
        let is_whole = self.open.is_empty() && self.root.as_ref().is_some_and(is_whole);
        if is_whole { Ok(()) } else { Err("it is not one whole <svg> with a viewBox".into()) }
    }

    /// `None` for one that is left out, with all that it holds.
    fn element(
        &mut self,
        offset: usize,
        start: &BytesStart<'_>,
    ) -> quick_xml::Result<Option<Element>> {
        let name = start.name().into_inner();
        let Some(tag) = known(&ELEMENTS, name) else {
            if !name.contains(':') && !PASSED_OVER.contains(&name) {
                let message = format!(
                    "a graphic cannot have <{}>; draw with {}",
                    name.escape_debug(),
                    ELEMENTS.join(", ")
                );
                self.faults.push((offset, message));
            }
            return Ok(None);
        };
        let (mut element, mut style) =
            (Element { tag, attributes: [].into(), children: Vec::new() }, String::new());
        for attribute in start.attributes() {
            let attribute = attribute?;
            match (attribute.key.into_inner(), attribute.normalized_value(XmlVersion::Implicit1_0)?)
            {
                ("style", value) => style = value.into(),
                (name, value) => self.attribute(offset, &mut element, name, &value),
            }
        }
        // The console allows no style of a file's own, so each of its parts becomes an attribute.
        let parts = style.split(';').filter_map(|part| part.split_once(':'));
        for (name, value) in
            parts.filter(|(name, _)| PAINT.contains(&name.trim()) || name.trim() == "display")
        {
            self.attribute(offset, &mut element, name.trim(), value.trim());
        }
        Ok(Some(element))
    }

    /// One that is not known is left out, unless its author surely meant it to do something.
    fn attribute(&mut self, offset: usize, element: &mut Element, name: &str, value: &str) {
        let is_plain = |c: char| {
            c.is_ascii_alphanumeric() || c.is_ascii_whitespace() || "#%(),.+-_".contains(c)
        };
        let is_plain = value.chars().all(is_plain) && !value.to_lowercase().contains("url");
        let (binding, drawn) =
            (known(&BINDINGS, name), known(&GEOMETRY, name).or(known(&PAINT, name)));
        let remedy = match name {
            VALUE if !["text", "tspan"].contains(&element.tag) => "put it on a <text>".into(),
            ALARM if element.tag != "rect" => {
                "put it on a <rect>, whose place the alarm's symbol takes".into()
            }
            "class" if value.split_whitespace().any(|it| !CLASSES.contains(&it)) => {
                format!("write some of {}", CLASSES.join(", "))
            }
            _ if drawn.is_some() && !is_plain => "write plain numbers or a colour".into(),
            _ if name.starts_with("data-") && binding.is_none() => {
                format!("write one of {}", BINDINGS.join(", "))
            }
            _ if name.to_lowercase().starts_with("on") => {
                "a graphic runs no script, so remove it".into()
            }
            _ => {
                self.bindings.extend(binding.map(|attribute| Binding {
                    offset,
                    attribute,
                    name: value.into(),
                }));
                let name = binding.or(drawn).or(known(&["class"], name));
                return element.attributes.extend(name.map(|name| (name, value.into())));
            }
        };
        self.faults.push((
            offset,
            format!("`{}` cannot be used like this; {remedy}", name.escape_debug()),
        ));
    }

    fn words(&mut self, words: &str) {
        let Some(element) =
            self.open.last_mut().filter(|it| ["text", "tspan", "title"].contains(&it.tag))
        else {
            return;
        };
        match element.children.last_mut() {
            Some(Child::Text(text)) => text.push_str(words),
            _ => element.children.push(Child::Text(words.into())),
        }
    }
}

fn known(names: &[&'static str], name: &str) -> Option<&'static str> {
    names.iter().copied().find(|&it| it == name)
}
