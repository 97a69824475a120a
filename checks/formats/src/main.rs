//! `scripts/record-formats`.

use anyhow::{Result, bail};
use baton_formats::{Recorded, describe};
use baton_model::Formats;

fn main() -> Result<()> {
    let is_released = match &Vec::from_iter(std::env::args().skip(1))[..] {
        [] => false,
        [flag] if flag == "--release" => true,
        _ => bail!("usage: scripts/record-formats [--release]"),
    };
    let recorded = Recorded { is_released, lines: describe(Formats::NEWEST) };
    recorded.save(&Recorded::dir(), Formats::NEWEST)?;
    println!("formats {} are recorded in {}", Formats::NEWEST, Recorded::dir().display());
    Ok(())
}
