//! `scripts/record-formats`.

use anyhow::{Result, bail};
use baton_formats::{Recorded, describe};
use baton_model::Release;

fn main() -> Result<()> {
    let is_released = match &Vec::from_iter(std::env::args().skip(1))[..] {
        [] => false,
        [flag] if flag == "--release" => true,
        _ => bail!("usage: scripts/record-formats [--release]"),
    };
    let recorded = Recorded { is_released, lines: describe(Release::THIS.newest) };
    recorded.save(&Recorded::dir(), Release::THIS.newest)?;
    println!(
        "the formats of protocol {} are recorded in {}",
        Release::THIS.newest,
        Recorded::dir().display()
    );
    Ok(())
}
