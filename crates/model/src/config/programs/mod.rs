//! Programs: their files, and the points that they bring.

pub mod batches;
mod bind;
mod recipes;

use std::collections::BTreeMap;
use std::path::{Component, Path};
use std::sync::Arc;

use baton_logic::{External, Kind, Role, Scalar, Source, Variable};

pub use bind::resolve;

use super::error::{Checked, Mistake, require};
use super::families::{Family, Scale};
use super::file::{self, Name};
use super::names;
use super::scope::Unit;
use crate::{PointKind, Stop, fingerprint};

/// So many of a program's own variables are points, for the console. Each takes a share of the displayed values.
const MOST_VISIBLE: usize = 64;

const PHASE: Source<'_> = Source { name: "the phases' library", text: include_str!("phase.st") };

/// One `programs` or `phases` entry of the file, compiled.
pub struct Compiled {
    code: Arc<baton_logic::Program>,
    digest: u64,
}

/// By where the entry's name stands in the file.
pub struct Programs(BTreeMap<usize, Compiled>);

impl Programs {
    /// The mistakes in all the programs come together.
    pub fn compile(file: &file::File, texts: &BTreeMap<String, String>) -> Checked<Self> {
        let (mut programs, mut mistakes) = (BTreeMap::new(), Vec::new());
        let plain = file.unit.iter().flat_map(|unit| &unit.programs).map(|it| (it, None));
        let phases = file.unit.iter().flat_map(|unit| &unit.phases).map(|it| (it, Some(PHASE)));
        for (table, library) in plain.chain(phases) {
            let sources = table.paths().map(|path| source(path, texts)).chain(library.map(Ok));
            let sources = sources.collect::<Checked<Vec<_>>>()?;
            let digest = fingerprint(&sources.iter().map(|it| it.text).collect::<Vec<_>>());
            match baton_logic::Program::compile(names::plain(&table.name)?, &sources) {
                Ok(code) => {
                    _ = programs
                        .insert(table.name.span().start, Compiled { code: code.into(), digest })
                }
                Err(found) => mistakes.extend(found),
            }
        }
        Mistake::in_programs(mistakes).map(|()| Self(programs))
    }

    fn get(&self, table: &file::Program) -> &Compiled {
        &self.0[&table.name.span().start]
    }

    /// A program's points, apart from those of its alarm.
    pub fn declare<'a>(
        &self,
        unit: &Unit<'a>,
        table: &'a file::Program,
        families: &mut Vec<Family<'a>>,
    ) {
        let (at, tag, code) = (&table.name, unit.tag(&table.name), &self.get(table).code);
        let mut declare = |first, kind, scale, initial| {
            families.push(Family { at, first, count: 1, kind, scale, initial });
        };
        declare(
            format!("{}.CODE", alarm_tag(&tag)),
            PointKind::Written,
            Scale { unit: "", min: Stop::SPAN.0, max: Stop::SPAN.1 },
            0.0,
        );
        for external in code.externals().iter().filter(|it| is_own_actuator(unit, it)) {
            declare(format!("{tag}.{}", external.name), PointKind::Computed, Scale::PERCENT, 0.0);
        }
        let initial = code.initial();
        for (_, variable) in published(code) {
            let (name, scale) = (format!("{tag}.{}", variable.name), scale_of(&variable.kind));
            match variable.number(&initial).filter(|_| variable.role == Role::Input) {
                Some(initial) => declare(name, PointKind::Written, scale, initial),
                None => declare(name, PointKind::Computed, scale, scale.min),
            }
        }
    }
}

/// The tag of the alarm that a program raises when it stops.
pub fn alarm_tag(program: &str) -> String {
    format!("{program}-FAULT")
}

/// Adds the files that a line's text names. Whatever is wrong here is reported when the text is checked.
pub fn gather(text: &str, dir: &Path, texts: &mut BTreeMap<String, String>) {
    let may_have_any = ["programs", "phases", "graphic"].iter().any(|key| text.contains(key));
    let Some(Some(file)) = may_have_any.then(|| super::review::readable(text)) else { return };
    let tables = file.unit.iter().flat_map(|unit| unit.programs.iter().chain(&unit.phases));
    let graphics = file.unit.iter().filter_map(|unit| unit.graphic.as_ref());
    for path in tables.flat_map(file::Program::paths).chain(graphics).filter_map(key_of) {
        if let Ok(bytes) = std::fs::read(dir.join(&path)) {
            // Older tools save in ISO 8859-1.
            let latin = |error: std::string::FromUtf8Error| {
                error.into_bytes().into_iter().map(char::from).collect()
            };
            texts.insert(path, String::from_utf8(bytes).unwrap_or_else(latin));
        }
    }
}

/// A revision's files are written out again beside the line's, so none may lie elsewhere.
fn key_of(path: &Name) -> Option<String> {
    let parts = Path::new(path.get_ref()).components().filter(|&part| part != Component::CurDir);
    let names =
        parts.map(|part| if let Component::Normal(name) = part { name.to_str() } else { None });
    Some(names.collect::<Option<Vec<_>>>()?.join("/"))
}

pub fn source<'a>(path: &Name, texts: &'a BTreeMap<String, String>) -> Checked<Source<'a>> {
    let key = key_of(path);
    require!(
        key.is_some(),
        path,
        "`{path}` is not in or below the folder of this file",
        "move it there, or link it"
    );
    let found =
        key.and_then(|key| texts.get_key_value(&key)).map(|(name, text)| Source { name, text });
    found.ok_or_else(|| {
        Mistake::at(
            path,
            format!("cannot read `{path}`"),
            "write its path from the folder of this file",
        )
    })
}

/// No actuator has an id yet when the points are declared.
fn is_own_actuator(unit: &Unit<'_>, external: &External) -> bool {
    let is_it = |name: String| name.eq_ignore_ascii_case(external.tag());
    // A family's size is checked later.
    let has_it = |it: names::Pattern<'_>| it.names().take(u16::MAX.into()).any(is_it);
    unit.table.actuators.iter().any(|it| names::Pattern::parse(&it.name).is_ok_and(has_it))
}

/// The variables that are points, by position.
fn published(code: &baton_logic::Program) -> impl Iterator<Item = (u32, &Variable)> {
    let numbers = || (0..).zip(code.variables()).filter(|(_, it)| it.kind.scalar().is_some());
    let visible = numbers().filter(|(_, it)| it.role == Role::Visible).take(MOST_VISIBLE);
    numbers().filter(|(_, it)| matches!(it.role, Role::Input | Role::Output)).chain(visible)
}

fn scale_of(kind: &Kind) -> Scale<'static> {
    let (min, max) = match kind {
        Kind::Enumeration(members) => {
            let values = || members.0.iter().map(|&(_, value)| f64::from(value));
            (values().fold(0.0, f64::min), values().fold(1.0, f64::max))
        }
        Kind::Scalar(scalar) if !scalar.is_real() => {
            (scalar.range().0 as f64, scalar.range().1 as f64)
        }
        _ => (-file::LARGEST, file::LARGEST),
    };
    let unit = match kind {
        Kind::Scalar(Scalar::Time | Scalar::Tod) => "ms",
        Kind::Scalar(Scalar::Date | Scalar::Dt) => "s",
        _ => "",
    };
    Scale { unit, min, max }
}
