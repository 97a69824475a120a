//! Names the slips behind errors of syntax, of which the parser can say only what it expected.

use super::error::Mistake;

/// The parser stops within this many bytes of the slip.
const NEAR: usize = 8;

/// What word processors and web pages put in place of spaces, quotes and minus signs.
const LOOK_ALIKES: &str = "\u{a0}\u{202f}\u{200b}\u{feff}“”„‘’−–";

pub fn explain(text: &str, error: toml::de::Error) -> Mistake {
    let is_of_syntax = || text.parse::<toml::Table>().is_err();
    let offset = if is_of_syntax() { error.span().map(|span| span.start) } else { None };
    offset
        .and_then(|offset| slip_near(text, offset, error.message()))
        .unwrap_or_else(|| Mistake::Here(error.into()))
}

fn slip_near(text: &str, offset: usize, complaint: &str) -> Option<Mistake> {
    let start = text.floor_char_boundary(offset.saturating_sub(NEAR));
    let near = &text[start..text.ceil_char_boundary(offset + NEAR)];
    if let Some((at, letter)) = near.char_indices().find(|&(_, it)| LOOK_ALIKES.contains(it)) {
        let problem = format!(
            "`{letter}` is U+{:04X}, which only looks like a space, quote or minus",
            u32::from(letter)
        );
        return Some(Mistake::new(start + at, problem, "type it again in a plain text editor"));
    }
    let is_split = |it: &[u8]| matches!(it, [b'0'..=b'9', b',' | b' ' | b'\'', b'0'..=b'9']);
    let at = near.as_bytes().windows(3).position(is_split)?;
    let problem = format!("{} near `{}`", complaint.split(", expected").next()?, &near[at..at + 3]);
    let remedy =
        "if that is one number, write it with a point for decimals and nothing between thousands";
    Some(Mistake::new(offset, problem, remedy))
}
