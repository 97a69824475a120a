//! The one way in which a file that people edit is read.

use std::path::Path;
use std::{fs, io};

use crate::{ConfigError, Diagnostic};

/// The text of a file in UTF-8, without the byte-order mark that some editors put first.
pub fn read_text(path: &Path) -> Result<String, ConfigError> {
    let file = || path.display().to_string();
    let unreadable = |error: io::Error| ConfigError::Unreadable { file: file(), error };
    let bytes = fs::read(path).map_err(unreadable)?;
    match str::from_utf8(&bytes) {
        Ok(text) => Ok(text.strip_prefix('\u{feff}').unwrap_or(text).to_owned()),
        Err(error) => {
            let before = String::from_utf8_lossy(&bytes[..error.valid_up_to()]);
            let problem = "the file is in another encoding, such as Windows-1252 or UTF-16";
            Err(vec![Diagnostic::after(&file(), &before, problem, "save it as UTF-8")].into())
        }
    }
}
