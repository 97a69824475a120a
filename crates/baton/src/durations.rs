//! Lengths of time, as people type them on the command line.

use std::time::Duration;

use anyhow::{Result, ensure};

/// Reads a length such as `90s`, `30m` or `1h 30m`.
///
/// The library takes `M` for months, and Structured Text takes it for minutes, so it is refused.
pub fn parse(text: &str) -> Result<Duration> {
    let mut units = text.split(|letter: char| !letter.is_alphabetic());
    ensure!(
        !units.any(|unit| unit == "M"),
        "`M` could be minutes or months: write `m` for minutes, or `months`"
    );
    Ok(humantime::parse_duration(text)?)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_capital_m_is_refused_wherever_it_stands() {
        for text in ["30M", "30 M", "1h30M", "30M 10s"] {
            assert!(parse(text).unwrap_err().to_string().contains("minutes or months"), "{text}");
        }
        assert_eq!(parse("1h30m").unwrap(), Duration::from_mins(90));
        assert!(parse("2months").unwrap() > Duration::from_hours(24 * 60));
    }
}
