//! A few thousand samples of neighbouring series, compressed together without loss.
//!
//! The units follow the six columns. Release 0.2.0 neither writes nor reads them.

use std::io;

use serde::{Deserialize, Serialize};

use crate::code::{
    Scale, Spelling, damaged, items, number_of, pack, pack_numbers, parse_first, quality_numbered,
    unpack,
};
use crate::series::{Sample, Second, Series};

/// Added to a quality's number for a sample with no value.
const NO_VALUE: u8 = 64;

/// What is said once of each series.
#[derive(Serialize, Deserialize)]
struct Head<'a> {
    #[serde(borrow)]
    name: Spelling<'a>,
    is_measured: bool,
    scale: Scale,
}

#[derive(Default)]
struct Columns<'a> {
    heads: Vec<Head<'a>>,
    counts: Vec<usize>,
    /// The seconds since the sample before. A series' first counts from its segment's start.
    gaps: Vec<Second>,
    qualities: Vec<u8>,
    /// Each series' first value, and then how each of its others differs from the one before.
    firsts: Vec<i64>,
    steps: Vec<i64>,
    units: Vec<Units<'a>>,
}

/// Those of one series, each with the seconds since its segment's start.
type Units<'a> = Vec<(Second, Option<&'a str>)>;

pub fn encode(all: &[Series], start: Second) -> Vec<u8> {
    let (mut columns, mut last_name) = (Columns::default(), "");
    for Series { name, is_measured, samples, units } in all {
        let scale = Scale::exact_for(samples.iter().filter_map(|sample| sample.value));
        let is_measured = *is_measured;
        columns.heads.push(Head { name: Spelling::of(name, last_name), is_measured, scale });
        columns.counts.push(samples.len());
        columns.push(samples, start, scale);
        columns.units.push(units.iter().map(|(at, it)| (at - start, it.as_deref())).collect());
        last_name = name;
    }
    let Columns { heads, counts, gaps, qualities, firsts, steps, units } = columns;
    let packed = [
        pack(&heads),
        pack_numbers(&counts),
        pack_numbers(&gaps),
        pack_numbers(&qualities),
        pack_numbers(&firsts),
        pack_numbers(&steps),
    ];
    [postcard::to_stdvec(&packed).expect("bytes are plain data"), pack(&units)].concat()
}

/// Every series, or those that it has of the `wanted`, which are sorted.
pub fn decode(bytes: &[u8], start: Second, wanted: Option<&[String]>) -> io::Result<Vec<Series>> {
    let (columns, units) = parse_first::<[&[u8]; 6]>(bytes)?;
    let [a, b, c, d, e, f] = columns.map(unpack);
    let units = if units.is_empty() { Vec::new() } else { unpack(units)? };
    series_in(&[a?, b?, c?, d?, e?, f?, units], start, wanted).ok_or_else(damaged)
}

impl Columns<'_> {
    fn push(&mut self, samples: &[Sample], mut last_at: Second, scale: Scale) {
        let mut last_code = None;
        for &Sample { at, value, quality } in samples {
            self.qualities.push(number_of(quality) + if value.is_none() { NO_VALUE } else { 0 });
            self.gaps.push(at - std::mem::replace(&mut last_at, at));
            let Some(code) = value.map(|value| scale.code(value)) else { continue };
            match last_code.replace(code) {
                None => self.firsts.push(code),
                Some(last) => self.steps.push(code.wrapping_sub(last)),
            }
        }
    }
}

fn series_in(
    [heads, counts, gaps, qualities, firsts, steps, units]: &[Vec<u8>; 7],
    start: Second,
    mut wanted: Option<&[String]>,
) -> Option<Vec<Series>> {
    let (mut all, mut name) = (Vec::new(), String::new());
    let mut rows = items(gaps).zip(items::<u8>(qualities));
    let (mut firsts, mut steps, mut units) = (items(firsts), items(steps), items::<Units>(units));
    for (head, count) in items::<Head>(heads).zip(items::<usize>(counts)) {
        if wanted.is_some_and(<[_]>::is_empty) {
            break;
        }
        head.name.follow(&mut name)?;
        let (mut at, mut code, mut samples) = (start, None::<i64>, Vec::new());
        let is_wanted = wanted.as_mut().is_none_or(|rest| {
            let passed = rest.split_off(..rest.partition_point(|it| *it <= name));
            passed.and_then(<[_]>::last) == Some(&name)
        });
        for _ in 0..count {
            let (gap, number) = rows.next()?;
            at = at.checked_add(gap)?;
            if number < NO_VALUE {
                code = match code {
                    None => firsts.next(),
                    Some(last) => Some(last.wrapping_add(steps.next()?)),
                };
            }
            if is_wanted {
                let value = if number < NO_VALUE { Some(head.scale.value(code?)?) } else { None };
                let quality = quality_numbered(number % NO_VALUE)?;
                samples.push(Sample { at, value, quality });
            }
        }
        let units = units.next().unwrap_or_else(|| vec![(0, None)]);
        if is_wanted {
            let units =
                units.iter().map(|(at, it)| (start.saturating_add(*at), it.map(Into::into)));
            let (name, is_measured) = (name.as_str().into(), head.is_measured);
            all.push(Series { name, is_measured, samples, units: units.collect() });
        }
    }
    Some(all)
}
