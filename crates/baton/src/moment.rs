//! A moment in the past, as users type it.

use std::time::{Duration, SystemTime, UNIX_EPOCH};

use anyhow::{Context, Result};
use time::OffsetDateTime;
use time::format_description::well_known::Rfc3339;

const DAY_MS: u64 = 86_400_000;

/// In milliseconds since 1970: an age, a date with its time, or the last time that clocks showed a time of day.
pub fn moment(text: &str) -> Result<u64> {
    let remedy = "give an age, such as 8h, or a time in UTC, such as 06:00 or 2027-01-08T06:00:00Z";
    before(since_1970(SystemTime::now()), text).context(remedy)
}

fn before(now_ms: u64, text: &str) -> Option<u64> {
    let Some(colon) = text.find(':') else {
        let age: Duration = crate::durations::parse(text).ok()?;
        return Some(now_ms.saturating_sub(age.as_millis() as u64));
    };
    let zone_at = text[colon..].find(['Z', 'z', '+', '-']).map(|at| colon + at);
    let (time, zone) = zone_at.map_or((text, "Z"), |at| text.split_at(at));
    let seconds = if time.matches(':').count() == 1 { ":00" } else { "" };
    let has_date = colon > 2;
    let date = match colon {
        1 => "1970-01-02T0",
        2 => "1970-01-02T",
        _ => "",
    };
    let parsed = OffsetDateTime::parse(&format!("{date}{time}{seconds}{zone}"), &Rfc3339).ok()?;
    let unix_ms = since_1970(parsed.into());
    if has_date {
        return Some(unix_ms);
    }
    now_ms.checked_sub(now_ms.checked_sub(unix_ms)? % DAY_MS)
}

fn since_1970(time: SystemTime) -> u64 {
    time.duration_since(UNIX_EPOCH).unwrap_or_default().as_millis() as u64
}

#[cfg(test)]
mod tests {
    use super::*;

    /// 06:00 on 8 January 2027.
    const SIX: u64 = 1_799_388_000_000;

    #[test]
    fn a_time_is_understood_with_its_offset() {
        let times = ["T06:00:00Z", " 06:00:00", "T08:00:00.000+02:00", "T00:30:00-05:30", " 06:00"];
        for time in times {
            assert_eq!(moment(&format!("2027-01-08{time}")).unwrap(), SIX, "{time}");
        }
        assert!(moment("2027-01-08T08:00:00.000+2").is_err());
    }

    #[test]
    fn a_time_of_day_is_the_last_time_that_it_came() {
        for time in ["06:00", "6:00", "06:00:00Z", "08:00+02:00"] {
            assert_eq!(before(SIX + 5, time), Some(SIX), "{time}");
            assert_eq!(before(SIX - 5, time), Some(SIX - DAY_MS), "{time}");
        }
        assert_eq!([before(SIX, "25:00"), before(SIX, ":00")], [None, None]);
    }
}
