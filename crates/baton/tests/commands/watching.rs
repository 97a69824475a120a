//! `baton watch` does not leave an old value standing as good when it falls back on a copy that lags.

use std::io::Write;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use serde_json::{Value, json};

use crate::harness::{Plant, RECIPE, eventually};

/// Each watch that the command opens gets the next of these readings. The first copy dies at once,
/// and the others never have news. Gives the first values and qualities that are printed.
fn printed(count: usize, readings: &'static [(u8, f64, &str)]) -> Value {
    printed_if(false, |_| true, count, readings)
}

/// The same, with events that were all sent at once if the stream `is_held_up`, and only the changes that `matter`.
fn printed_if(
    is_held_up: bool,
    matter: fn(&Value) -> bool,
    count: usize,
    readings: &'static [(u8, f64, &str)],
) -> Value {
    let (plant, opened) = (Plant::start(""), AtomicUsize::new(0));
    plant.relay(move |request| {
        if !request.is("POST /v1/watch") {
            return request.pass();
        }
        let turn = opened.fetch_add(1, Ordering::Relaxed);
        let (version, value, quality) = readings[turn.min(readings.len() - 1)];
        let reading = json!({"value": value, "version": version.to_string(), "quality": quality});
        let began = Instant::now();
        let event = |points| {
            let sent_ms = if is_held_up { 0 } else { began.elapsed().as_millis() };
            format!(
                "data: {}\n\n",
                json!({"state": "serving", "points": points, "sent_ms": sent_ms})
            )
        };
        let mut stream = request.answer(200, &event(json!({RECIPE: reading})));
        while turn > 0 && stream.write_all(event(json!({})).as_bytes()).is_ok() {
            thread::sleep(Duration::from_millis(100));
        }
    });
    let watch = plant.site.spawn(&format!("watch {RECIPE} --json --plant relayed"));
    eventually(|| {
        let printed = watch.printed();
        let lines = printed.split_inclusive('\n').filter(|line| line.ends_with('\n'));
        let changes = lines.map(|line| serde_json::from_str::<Value>(line).unwrap()).filter(matter);
        let shown =
            Vec::from_iter(changes.take(count).map(|it| json!([it["value"], it["quality"]])));
        if shown.len() == count { Ok(shown.into()) } else { Err(printed) }
    })
}

#[test]
fn a_point_that_returns_to_the_value_which_a_lagging_copy_first_gave_is_shown() {
    let readings = &[(2, 90.0, "good"), (1, 10.0, "good"), (3, 10.0, "good")];
    // A watch that takes a second to open rightly shows its value as stale meanwhile.
    let shown = printed_if(false, |change| change["quality"] == "good", 2, readings);
    assert_eq!(shown, json!([[90.0, "good"], [10.0, "good"]]));
}

#[test]
fn a_value_turns_stale_while_the_only_copy_in_reach_stays_behind() {
    let readings = &[(2, 90.0, "good"), (1, 10.0, "stale"), (1, 10.0, "stale"), (3, 55.0, "good")];
    assert_eq!(printed(3, readings), json!([[90.0, "good"], [90.0, "stale"], [55.0, "good"]]));
}

#[test]
fn a_value_turns_stale_while_the_events_that_arrive_are_old() {
    let shown = printed_if(true, |_| true, 2, &[(1, 10.0, "good")]);
    assert_eq!(shown, json!([[10.0, "good"], [10.0, "stale"]]));
}
