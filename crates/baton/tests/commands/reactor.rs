//! Holds the unstable reactor through 100 takeovers, and draws `docs/reactor.svg`.

use std::ops::Range;
use std::thread;
use std::time::{Duration, Instant};

use plotters::coord::Shift;
use plotters::prelude::*;

use crate::control::kill_the_holder;
use crate::harness::{Plant, block_on};

const MIDDLE_CELSIUS: f64 = 76.85;
const SENSORS: [&str; 2] = ["R01-TT201", "R02-TT201"];
const PICTURE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../docs/reactor.svg");

/// Seconds, and degrees Celsius.
type Trace = Vec<(f64, f64)>;

#[test]
#[ignore = "takes five minutes"]
fn the_reactor_is_held_at_its_middle_state_through_a_hundred_takeovers() {
    let plant = Plant::start("");
    plant.site.ok("set R02-TIC202.MODE=0");
    let (start, mut traces) = (Instant::now(), [Trace::new(), Trace::new()]);
    let kills: Vec<_> = thread::scope(|scope| {
        let kill = |_| (start.elapsed().as_secs_f64(), kill_the_holder(&plant)).0;
        let killer = scope.spawn(move || (0..100).map(kill).collect());
        while !killer.is_finished() {
            sample(&plant, start, &mut traces);
            thread::sleep(Duration::from_millis(250));
        }
        killer.join().unwrap()
    });

    let furthest =
        |trace: &Trace| trace.iter().map(|(_, c)| (c - MIDDLE_CELSIUS).abs()).fold(0.0, f64::max);
    let [held, left] = traces.each_ref().map(furthest);
    println!("in {:?}, the held reactor strayed {held} K and the other {left} K", start.elapsed());
    assert!(held < 0.5 && left > 5.0);
    plant.assert_audit_is_clean();

    let page = SVGBackend::new(PICTURE, (900, 520)).into_drawing_area();
    page.fill(&WHITE).unwrap();
    let (top, bottom) = page.split_vertically(280);
    let whole = MIDDLE_CELSIUS - left - 5.0..MIDDLE_CELSIUS + left + 5.0;
    draw(&top, "Under control (blue), and left in manual (grey)", whole, &traces, &kills);
    let close = MIDDLE_CELSIUS - 2.0 * held..MIDDLE_CELSIUS + 2.0 * held;
    draw(&bottom, "Close up. Each red tick is a holder killed", close, &traces[..1], &kills);
    page.present().unwrap();
}

fn sample(plant: &Plant, start: Instant, traces: &mut [Trace; 2]) {
    let read = |copy| block_on(plant.client(copy).read(&SENSORS)).ok();
    let Some(readings) = ["a", "b", "c"].into_iter().find_map(read) else { return };
    for (trace, sensor) in traces.iter_mut().zip(SENSORS) {
        trace.extend(readings.points[sensor].value.map(|c| (start.elapsed().as_secs_f64(), c)));
    }
}

fn draw(
    area: &DrawingArea<SVGBackend, Shift>,
    title: &str,
    celsius: Range<f64>,
    traces: &[Trace],
    kills: &[f64],
) {
    let (end, _) = traces[0][traces[0].len() - 1];
    let tick = [celsius.start, celsius.start + (celsius.end - celsius.start) / 20.0];
    let mut chart = ChartBuilder::on(area);
    chart.caption(title, ("sans-serif", 18)).margin(10).x_label_area_size(35).y_label_area_size(65);
    let mut chart = chart.build_cartesian_2d(0.0..end, celsius).unwrap();
    chart
        .configure_mesh()
        .disable_mesh()
        .y_labels(6)
        .x_desc("seconds")
        .y_desc("°C")
        .draw()
        .unwrap();
    for (trace, colour) in traces.iter().zip([RGBColor(20, 80, 160), RGBColor(130, 130, 130)]) {
        chart.draw_series(LineSeries::new(trace.iter().copied(), colour)).unwrap();
    }
    chart
        .draw_series(kills.iter().map(|&at| PathElement::new(tick.map(|y| (at, y)), RED)))
        .unwrap();
}
