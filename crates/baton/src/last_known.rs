//! What each copy would drive on as a survivor. The arbiter needs it just when no copy can vouch for it.

use std::collections::BTreeMap;

use anyhow::{Result, ensure};
use baton_admin::client::{Catalog, CatalogPoint, CopyClient, Error, Kind, LineClient, Reading};
use futures_util::future::join_all;
use serde::Serialize;

use crate::points;
use crate::print;

/// More rows than this would push the arbiter's warnings off the screen.
const ROWS_BEFORE_A_TOKEN: usize = 12;

/// By copy and then by point. Copies that do not answer are left out.
#[derive(Serialize)]
pub struct LastKnown {
    copies: BTreeMap<String, BTreeMap<String, Reading>>,
}

impl LastKnown {
    pub async fn read(line: &LineClient, points: &[&CatalogPoint]) -> Result<Self> {
        let names: Vec<_> = points.iter().map(|point| point.name.as_str()).collect();
        let answers = join_all(line.copies().iter().map(|copy| read_at(copy, &names))).await;
        let mut copies = BTreeMap::new();
        for (copy, answer) in line.copies().iter().zip(answers) {
            match answer {
                Ok(readings) => drop(copies.insert(copy.id().to_owned(), readings)),
                Err(error) => print::remark(format!("{} shows nothing: {error}", copy.id())),
            }
        }
        ensure!(!copies.is_empty(), "no copy of {} answers", line.name());
        Ok(Self { copies })
    }

    pub fn table(&self, points: &[&CatalogPoint]) -> String {
        let heading = self.copies.keys().fold("POINT".into(), |all, id| format!("{all}\tAT {id}"));
        let rows = points.iter().map(|it| format!("{}\t{}", it.name, self.cells(it).join("\t")));
        format!("Last known, and may be old:\n{}", print::table(&heading, rows))
    }

    fn cells(&self, point: &CatalogPoint) -> Vec<String> {
        let readings = self.copies.values().filter_map(|readings| readings.get(&point.name));
        readings.map(|reading| points::value(reading, point)).collect()
    }
}

pub async fn read_at(
    copy: &CopyClient,
    names: &[&str],
) -> Result<BTreeMap<String, Reading>, Error> {
    let mut all = BTreeMap::new();
    for names in points::parts_of(names) {
        all.extend(points::read_part(copy, async || copy.last_known(names).await).await?.points);
    }
    Ok(all)
}

/// The written points that match any of `patterns`, or with none every loop's setpoint.
pub fn select<'a>(catalog: &'a Catalog, patterns: &[String]) -> Result<Vec<&'a CatalogPoint>> {
    if patterns.is_empty() {
        return Ok(catalog.points.iter().filter(|point| point.name.ends_with(".SP")).collect());
    }
    let mut selected = points::select(catalog, patterns)?;
    selected.retain(|point| point.kind == Kind::Written);
    ensure!(!selected.is_empty(), "only written points have last-known values");
    Ok(selected)
}

/// Shows the arbiter the setpoints, beginning with those on which the copies differ.
pub async fn show_setpoints(line: &LineClient) -> Result<()> {
    let catalog = line.catalog().await?;
    let mut setpoints = select(&catalog, &[])?;
    let known = LastKnown::read(line, &setpoints).await?;
    setpoints.sort_by_cached_key(|point| known.cells(point).windows(2).all(|it| it[0] == it[1]));
    let shown = &setpoints[..setpoints.len().min(ROWS_BEFORE_A_TOKEN)];
    if !shown.is_empty() {
        print::remark(known.table(shown));
    }
    let (shown, all, name) = (shown.len(), setpoints.len(), line.name());
    print::remark(format!(
        "That is {shown} of {all} setpoints. `baton get --line {name} --last-known` shows all, or any written point."
    ));
    Ok(())
}
