//! An SVG file as it is written. The tree's depth is bounded, so whatever walks it may recurse.

use std::collections::BTreeMap;
use std::error::Error;

use quick_xml::events::{BytesStart, Event};
use quick_xml::{Reader, XmlVersion, escape};

use super::{Child, Fault};

pub const DEEPEST: usize = 64;

#[derive(Default)]
pub struct Node {
    pub offset: usize,
    pub name: String,
    /// With each declaration of its `style`, which wins over an attribute of that name.
    pub attributes: BTreeMap<String, String>,
    pub children: Vec<Child<Self>>,
}

impl Node {
    pub fn get(&self, name: &str) -> Option<&str> {
        self.attributes.get(name).map(String::as_str)
    }

    pub fn elements(&self) -> impl Iterator<Item = &Self> {
        self.children.iter().filter_map(Child::element)
    }

    /// A length that is in pixels.
    pub fn pixels(&self, name: &str) -> Option<f64> {
        self.get(name)?.trim_end_matches("px").parse().ok()
    }

    fn new(offset: usize, start: &BytesStart<'_>) -> quick_xml::Result<Self> {
        let mut attributes = BTreeMap::<String, String>::new();
        for attribute in start.attributes() {
            let attribute = attribute?;
            let value = attribute.normalized_value(XmlVersion::Implicit1_0)?;
            attributes.insert(
                attribute.key.into_inner().trim_start_matches("xlink:").into(),
                value.into(),
            );
        }
        let style = attributes.remove("style").unwrap_or_default();
        let declarations = style.split(';').filter_map(|it| it.split_once(':'));
        // draw.io repeats each colour there, for dark pages too.
        let plain = declarations.filter(|it| !it.1.contains("light-dark("));
        attributes.extend(plain.map(|(name, value)| (name.trim().into(), value.trim().into())));
        let name = start.name().into_inner().trim_start_matches("svg:").into();
        Ok(Self { offset, name, attributes, children: Vec::new() })
    }

    fn add_text(&mut self, more: &str) {
        match self.children.last_mut() {
            Some(Child::Text(text)) => text.push_str(more),
            _ => self.children.push(Child::Text(more.into())),
        }
    }
}

pub fn parse(text: &str) -> Result<Node, Fault> {
    let mut reader = Reader::from_str(text);
    reader.config_mut().expand_empty_elements = true;
    root(&mut reader).map_err(|error| {
        (reader.buffer_position() as usize, format!("{error}; save it as SVG again"))
    })
}

fn root(reader: &mut Reader<&[u8]>) -> Result<Node, Box<dyn Error>> {
    let mut open = vec![Node::default()];
    loop {
        let (offset, depth) = (reader.buffer_position() as usize, open.len());
        let last = &mut open[depth - 1];
        match reader.read_event()? {
            Event::Start(_) if depth > DEEPEST => {
                return Err(format!("its elements lie over {DEEPEST} deep").into());
            }
            Event::Start(start) => open.push(Node::new(offset, &start)?),
            Event::End(_) => {
                let done = open.remove(depth - 1);
                match &mut open[..] {
                    [_, .., parent] => parent.children.push(Child::Element(done)),
                    _ => return Ok(done),
                }
            }
            Event::Text(text) => last.add_text(&text.xml10_content()),
            Event::CData(text) => last.add_text(&text.xml10_content()),
            // Only XML's own entities are known. Those of a DOCTYPE are never expanded.
            Event::GeneralRef(name) => {
                last.add_text(&escape::unescape(&format!("&{};", name.xml10_content()))?)
            }
            Event::Eof => return Err("it has no whole <svg>".into()),
            _ => {}
        }
    }
}
