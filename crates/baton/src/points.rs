//! Choosing points by name or pattern, reading them and showing them.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use anyhow::{Result, anyhow};
use baton_admin::client::{
    Catalog, CatalogPoint, CopyClient, Error, LineClient, Quality, Reading, Readings, State,
};
use wildmatch::WildMatch;

use crate::print::{self, DOUBTFUL, styled};

/// So many bytes of names fit in a request, and one request is answered at one moment.
const BYTES_PER_READ: usize = 4_000_000;

/// The longest that a read waits for a token that is over its rate. A copy holds back each refusal, so this does not spin.
const LONGEST_WAIT: Duration = Duration::from_secs(120);

/// What a copy asks of such a token. By then it has its whole allowance.
const RETRY_AFTER: Duration = Duration::from_secs(1);

/// Other clients of the token may use that up meanwhile.
const REFUSALS_OF_A_PART: usize = 3;

/// So many of the longest names fit in an address.
const POINTS_PER_QUERY: usize = 100;

/// The part of the catalog that has these points. It is quicker by far than the whole, which patterns and mistakes need.
pub async fn catalog_of(line: &LineClient, patterns: &[String]) -> Result<Catalog> {
    let is_plain =
        |it: &String| it.chars().all(|it| it.is_ascii_alphanumeric() || "-_.".contains(it));
    if (1..=POINTS_PER_QUERY).contains(&patterns.len()) && patterns.iter().all(is_plain) {
        let path = format!("/v1/catalog?only={}", patterns.join(","));
        let part: Catalog = line.any(async |copy| copy.get(&path).await).await?;
        if patterns.iter().all(|name| part.points.iter().any(|it| it.name == *name)) {
            return Ok(part);
        }
    }
    line.catalog().await
}

/// The points that match any of `patterns`, each once. Every pattern must match something.
pub fn select<'a>(catalog: &'a Catalog, patterns: &[String]) -> Result<Vec<&'a CatalogPoint>> {
    let mut seen = BTreeSet::new();
    let mut selected = Vec::new();
    for pattern in patterns {
        let matcher = WildMatch::new(pattern);
        let mut matches: Vec<_> =
            catalog.points.iter().filter(|p| matcher.matches(&p.name)).collect();
        if matches.is_empty() {
            return Err(no_such_point(catalog, pattern));
        }
        matches.sort_by_key(|point| &point.name);
        selected.extend(matches.into_iter().filter(|point| seen.insert(&point.name)));
    }
    Ok(selected)
}

pub fn no_such_point(catalog: &Catalog, wanted: &str) -> anyhow::Error {
    if catalog.actuators.iter().any(|it| it.name == wanted) {
        return anyhow!(
            "{wanted} is an actuator, and no point: only its present position can be read"
        );
    }
    let upper = wanted.to_uppercase();
    let distances = catalog
        .points
        .iter()
        .map(|p| (strsim::levenshtein(&upper, &p.name.to_uppercase()), &p.name));
    match distances.min() {
        Some((..=3, nearest)) => anyhow!("there is no point {wanted}: did you mean {nearest}?"),
        _ => anyhow!(
            "no point matches {wanted}: `baton get` lists the loops, and `baton get '*'` all"
        ),
    }
}

/// Reads from one copy, since what another shows has not been confirmed with it.
pub async fn read(copy: &CopyClient, names: &[&str]) -> Result<Readings, Error> {
    let mut all = Readings { state: State::Serving, points: Default::default(), revision: 0 };
    for names in parts_of(names) {
        let Readings { state, points, revision } =
            read_part(copy, async || copy.read(names).await).await?;
        all.revision = revision;
        all.points.extend(points);
        if state != State::Serving {
            all.state = state;
        }
    }
    Ok(all)
}

/// Repeats a read while its token is over its rate, as any is after a large request.
pub async fn patiently<T>(read: impl AsyncFn() -> Result<T, Error>) -> Result<T, Error> {
    let began = Instant::now();
    loop {
        match read().await {
            Err(error) if error.is_busy() && began.elapsed() < LONGEST_WAIT => {}
            answer => return answer,
        }
    }
}

/// Waits until the token has paid for its earlier requests to this copy.
pub async fn await_allowance(copy: &CopyClient) -> Result<(), Error> {
    // It has no body, so its refusal closes no connection.
    let ask = async || copy.get::<serde::de::IgnoredAny>("/v1/me").await.map(drop);
    match ask().await {
        Err(error) if error.is_busy() => patiently(ask).await?,
        answer => return answer,
    }
    tokio::time::sleep(RETRY_AFTER).await;
    Ok(())
}

/// The same for a large read, which is sent again only when it will be served. A copy that refuses one hangs up on its body, which can lose the refusal.
pub async fn read_part(
    copy: &CopyClient,
    read: impl AsyncFn() -> Result<Readings, Error>,
) -> Result<Readings, Error> {
    for _ in 0..REFUSALS_OF_A_PART {
        let asked = Instant::now();
        match read().await {
            Err(error) if error.is_busy() => {}
            Err(Error::NoAnswer(_)) if asked.elapsed() < RETRY_AFTER => {}
            answer => return answer,
        }
        // By then that connection is seen to be closed.
        tokio::time::sleep(RETRY_AFTER).await;
        await_allowance(copy).await?;
        tokio::time::sleep(RETRY_AFTER).await;
    }
    read().await
}

/// Each fits in one request.
pub fn parts_of<'a>(mut names: &'a [&'a str]) -> Vec<&'a [&'a str]> {
    let mut parts = Vec::new();
    while !names.is_empty() {
        let mut bytes = 0;
        let count = names.iter().take_while(|name| {
            bytes += name.len() + r#""","#.len();
            bytes <= BYTES_PER_READ
        });
        let (part, rest) = names.split_at(count.count().max(1));
        parts.push(part);
        names = rest;
    }
    parts
}

/// Says so if a copy in this state may lack saved writes.
pub fn warn_unless_serving(state: State) {
    match state {
        State::Serving | State::CatchingUp => {}
        State::Provisional => {
            print::warning("these values are unconfirmed until the absent copies return")
        }
        State::Survivor => {
            print::warning("these values are a survivor's, and may lack saved writes")
        }
    }
}

/// A value with its unit, to the precision that a person can use. A mode or a state has its name too.
pub fn value(reading: &Reading, point @ CatalogPoint { unit, .. }: &CatalogPoint) -> String {
    let Some(value) = reading.latest() else { return "-".into() };
    if let Some((_, name)) = point.names().find(|&(number, _)| f64::from(number) == value) {
        return format!("{value} ({name})");
    }
    let zeros = if value == 0.0 { 0 } else { -value.abs().log10() as usize };
    let decimals = if value.abs() < 1.0 { (zeros + 4).max(5) } else { 3 };
    let digits = format!("{value:.decimals$}");
    format!("{} {unit}", digits.trim_end_matches('0').trim_end_matches('.')).trim_end().into()
}

pub fn quality(reading: &Reading) -> String {
    let word = match reading.last_known {
        Some(_) if reading.beyond_saved().is_none() => "last known, may be old".into(),
        _ => format!("{:?}", reading.quality).to_lowercase(),
    };
    let word = if reading.forced.is_some() && reading.quality != Quality::Forced {
        word + ", forced"
    } else {
        word
    };
    if reading.quality == Quality::Good { word } else { styled(DOUBTFUL, word) }
}

pub fn age(reading: &Reading) -> String {
    match reading.age_ms {
        None => "-".into(),
        Some(ms @ ..1_000) => format!("{ms} ms"),
        Some(ms @ ..120_000) => format!("{} s", ms / 1_000),
        Some(ms @ ..7_200_000) => format!("{} min", ms / 60_000),
        Some(ms) => format!("{} h", ms / 3_600_000),
    }
}

#[cfg(test)]
mod tests {
    use serde_json::{from_value, json};

    #[test]
    fn names_of_any_length_are_read_in_parts_that_fit_in_a_request() {
        let name = "N".repeat(58);
        let names = vec![&*name; 80_000];
        let parts = super::parts_of(&names);
        assert_eq!((parts.len(), parts.concat().len()), (2, names.len()));
        assert!(parts.iter().all(|part| json!({ "points": part }).to_string().len() < 4 << 20));
    }

    #[test]
    fn a_small_value_keeps_four_digits() {
        let point = json!({"name": "P", "kind": "written", "unit": "mbar", "min": 0, "max": 1});
        let shown = |value: f64| {
            let reading = from_value(json!({"value": value, "quality": "good"})).unwrap();
            super::value(&reading, &from_value(point.clone()).unwrap())
        };
        let texts = ["0.000004 mbar", "-0.0001235 mbar", "0.5 mbar", "0 mbar"];
        assert_eq!([4e-6, -0.000_123_456, 0.5, 0.0].map(shown), texts);
    }
}
