//! Each unit's graphic.

use miniz_oxide::deflate::compress_to_vec;

use super::error::{Checked, Diagnostic, Mistake, require};
use super::scope::Unit;
use super::sources::{self, SVG};
use crate::{Graphic, Line, Signed};

/// A revision carries them twice: as they are, and as they were. A line that began with more could take none.
const MOST_PACKED_BYTES: usize = Signed::LARGEST * 3 / 8;
/// Placing a mistake goes over the whole file.
const MOST_MISTAKES: usize = 100;

pub fn resolve(units: &[Unit<'_>], line: &Line) -> Checked<Vec<Graphic>> {
    let (mut graphics, mut mistakes, mut packed) = (Vec::<Graphic>::new(), Vec::new(), 0);
    for unit in units {
        let Some(path) = &unit.table.graphic else { continue };
        let graphic = Graphic { unit: unit.name.clone(), file: sources::key_of(path, SVG)? };
        let text = &line.sources[&graphic.file];
        if graphics.iter().all(|it| it.file != graphic.file) {
            packed += compress_to_vec(text.as_bytes(), Signed::DEFLATE_LEVEL).len();
        }
        let most = MOST_PACKED_BYTES >> 10;
        require!(
            packed <= MOST_PACKED_BYTES,
            path,
            "with `{path}` the line's graphics pack to over {most} KiB",
            "leave out pictures, and draw.io's copy of the diagram"
        );
        let faults = graphic.read(line).err().into_iter().flatten();
        mistakes.extend(faults.take(MOST_MISTAKES - mistakes.len()).map(|(offset, message)| {
            let before = &text[..text.floor_char_boundary(offset)];
            let Diagnostic { file, line, column, .. } =
                Diagnostic::after(&graphic.file, before, "", "");
            baton_logic::Mistake { file, line: line as u32, column: column as u32, message }
        }));
        graphics.push(graphic);
    }
    Mistake::in_programs(mistakes).map(|()| graphics)
}
