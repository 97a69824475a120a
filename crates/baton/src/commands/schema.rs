//! `baton schema`.

use std::process::ExitCode;

use anyhow::Result;

use crate::print;

pub fn run() -> Result<ExitCode> {
    print::line(format_args!("{:#}", baton_model::schema()))?;
    Ok(ExitCode::SUCCESS)
}
