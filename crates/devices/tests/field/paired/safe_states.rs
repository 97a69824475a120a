//! A pair gives the safe state, and never beside a writer.

use super::*;

#[test]
fn the_last_writer_gives_the_safe_state_when_commands_stop_and_tells_of_it_as_of_a_watchdog() {
    let (rack, [mut writer, _]) = pair("");
    writer.call();
    while rack.state().value(VALVE as u16) == 0 {
        writer.command(RUNNING);
    }
    writer.found.clear();
    writer.idle_until(|it| {
        it.found.iter().any(|it| it.position == VALVE && it.value == 0.0 && it.has_moved)
    });
}

#[test]
fn a_writer_that_never_hears_of_its_partners_turn_gives_no_safe_state() {
    let (rack, [mut old, mut new]) = pair("");
    old.call();
    old.command(RUNNING);
    new.call();
    new.command(RUNNING);
    rack.state().requests.clear();
    let began = Instant::now();
    while began.elapsed() < old.line.timing.hold * 2 {
        old.scan();
        new.command(RUNNING);
    }
    assert!(writes(&rack).iter().all(|it| it.origin.from == IpAddr::from([127, 0, 0, 6])));
}
