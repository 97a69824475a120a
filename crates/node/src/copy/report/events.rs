//! The turns in a copy's life, for its diagnostics and its metrics.

use baton_lease as lease;
use baton_model::Line;
use baton_points as points;
use tracing::{error, info, warn};

use super::metrics::Metrics;

pub fn report_lease(event: lease::Event, metrics: &Metrics) {
    use lease::Event::*;
    match event {
        Recalled(epoch) => info!(%epoch, "learned the newest epoch, and votes from now on"),
        Elected(epoch, cause) => {
            metrics.count_election(cause);
            info!(%epoch, cause = <&str>::from(cause), "elected");
        }
        Leased(epoch) => info!(%epoch, "holds the line"),
        Surviving { epoch, reseed, .. } => warn!(%epoch, reseed, "drives alone, under a token"),
        TokenRefused(why) => warn!("a gateway refused the token: {why}"),
        Lost(epoch, why) | WindowClosed(epoch, why) => {
            metrics.leases_lost.inc();
            info!(%epoch, ?why, "holds the line no more");
        }
    }
}

pub fn report_points(event: &points::Event, line: &Line, metrics: &Metrics) {
    use points::Event::*;
    match *event {
        DiskLost(baton_points::Loss::Old) => {
            warn!("the disk is old, or its files were put back; recovering from the other copies")
        }
        DiskLost(loss) => warn!(?loss, "the disk has lost data; recovering from the other copies"),
        DiskFailing(ref error) => error!("the point log takes no writes: {error}"),
        DiskRecovered => info!("the point log takes writes again"),
        CaughtUp(basis) => info!(?basis, "caught up"),
        MissedReseed => warn!("the line was reseeded without this copy, which sets its log aside"),
        Opened => info!("the sensors have been fetched"),
        WritingAgain(writes) => info!(writes, "saving what was written to the survivor"),
        Conflict { point, unsaved, saved } => {
            metrics.conflicts.inc();
            let name = line.catalog.point(point).name;
            warn!(unsaved, saved, "{name} was written both to a survivor and to a majority");
        }
        SaveRefused(why) => warn!("a value that control wanted saved was not: {why}"),
        Leading(view) => info!(%view, "leads the log"),
        Resigned(view) => info!(%view, "leads the log no more"),
        Misfit(_) => drop(metrics.misfits.inc()),
    }
}
