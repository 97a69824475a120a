//! The generated line is as large as it claims, and its simulator as busy.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::time::Duration;

use baton_model::{GatewayId, Io, Line, PointId, PointKind, Takeover, Timing};
use baton_plant::{BURST, FEWEST_POINTS, Options, Simulator, generate};

fn line(options: Options) -> Line {
    Line::parse("line.toml", &generate(&options)).unwrap()
}

fn scan(simulator: &mut Simulator) -> Vec<(PointId, f32)> {
    let mut changed = Vec::new();
    simulator.scan(&mut changed);
    changed
}

/// How often each sensor changes in ten seconds, with the burst actuators at `burst` percent.
fn changes(line: &Line, burst: f32) -> BTreeMap<PointId, usize> {
    let mut counts = BTreeMap::new();
    for gateway in line.roster().gateway_ids() {
        let mut simulator = Simulator::new(line, gateway, 1);
        scan(&mut simulator);
        let actuators = line.actuators_of(gateway).iter();
        let outputs =
            actuators.map(|a| if a.follows == line.catalog.find(BURST) { burst } else { a.rest });
        simulator.write(&outputs.collect::<Vec<_>>());
        for _ in 0..100 {
            let changed = scan(&mut simulator);
            let distinct: BTreeSet<_> = changed.iter().map(|(id, _)| *id).collect();
            assert_eq!(distinct.len(), changed.len(), "a scan read a sensor twice");
            for id in distinct {
                *counts.entry(id).or_default() += 1;
            }
        }
    }
    counts
}

#[test]
fn it_is_full_size_on_any_number_of_gateways() {
    for count in 1..=16 {
        let gateways =
            (0..count).map(|host| SocketAddr::from(([127, 20, 1, 1], 7400 + 4 * host))).collect();
        let line = line(Options { gateways, ..Options::default() });
        assert_eq!(
            (line.loops.len(), line.actuators.len(), line.catalog.len()),
            (300, 400, 50_000)
        );
        assert!(line.gateways.iter().all(|g| !g.actuators.is_empty() && !g.inputs.is_empty()));
        assert!(line.actuators.iter().filter(|actuator| actuator.actions).count() >= 8);
        let written = line.catalog.range_of(PointKind::Written).map(PointId);
        assert!(written.filter(|&id| line.catalog.span(id) == (0.0, 100.0)).count() >= 2_000);
    }
}

#[test]
fn it_has_exactly_as_many_points_as_asked() {
    for points in [FEWEST_POINTS, 12_345, 500_000] {
        let catalog = line(Options { points, ..Options::default() }).catalog;
        assert_eq!(catalog.len(), points as usize);
        assert!(catalog.ids().all(|id| catalog.find(catalog.point(id).name) == Some(id)));
    }
}

#[test]
fn every_option_reaches_the_line() {
    let ms = Duration::from_millis;
    let timing = Timing { lease: ms(450), renew: ms(30), retry: ms(30), ..Timing::default() };
    let (takeover, catch_up_rate) = (Takeover::Fence, Some(18_000));
    let line = line(Options { timing, takeover, catch_up_rate, ..Options::default() });
    assert_eq!((line.timing, line.takeover), (timing, takeover));
    assert_eq!(line.catch_up_rate, catch_up_rate);
}

#[test]
fn the_first_scan_reads_every_sensor_within_its_span() {
    let line = line(Options::default());
    let mut changed = scan(&mut Simulator::new(&line, GatewayId(2), 1));
    changed.sort_by_key(|(id, _)| *id);
    assert!(changed.iter().map(|(id, _)| id.0).eq(line.gateways[2].sensors.clone()));
    for (id, reading) in changed {
        let (min, max) = line.catalog.span(id);
        assert!((min..=max).contains(&reading.into()));
    }
}

#[test]
fn sensors_change_at_the_rate_asked_and_unevenly() {
    let line = line(Options::default());
    let mut counts: Vec<_> = changes(&line, 0.0).into_values().collect();
    assert!(counts.iter().sum::<usize>().abs_diff(50_000) <= 4);
    counts.sort_by(|a, b| b.cmp(a));
    assert!(counts[..1_500].iter().sum::<usize>() > 25_000);
    assert!(counts.len() > 10_000);
}

#[test]
fn a_burst_is_ten_times_the_rate() {
    let total: usize = changes(&line(Options::default()), 100.0).values().sum();
    assert!(total.abs_diff(500_000) <= 4, "{total}");
}

#[test]
fn at_the_highest_rate_every_sensor_changes_in_every_scan() {
    let line = line(Options { sensor_rate: u32::MAX, points: 12_000, ..Options::default() });
    let counts = changes(&line, 0.0);
    assert_eq!(counts.len(), line.gateways.iter().map(|g| g.sensors.len()).sum::<usize>());
    assert!(counts.values().all(|&count| count == 100));
}

#[test]
fn a_seed_decides_every_reading() {
    let line = line(Options::default());
    let readings = |seed| scan(&mut Simulator::new(&line, GatewayId(0), seed));
    assert!(readings(1) == readings(1) && readings(1) != readings(2));
}
