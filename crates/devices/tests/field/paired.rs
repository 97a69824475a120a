//! A gateway with a partner, told by hand what a holder would have it do.

mod accounts;

use std::io::Write;
use std::net::{IpAddr, TcpStream};
use std::thread::sleep;

use std::sync::{Mutex, mpsc};

use baton_model::{Access, Duty, Epoch, Proof, Unreached};
use baton_rack::Request;

use super::*;

const HEARTBEAT: u16 = 100;
const TIMEOUT: Duration = Duration::from_millis(400);
const RUNNING: [f32; 3] = [40.0, 100.0, 0.0];
/// A device that is only displayed, and may be slow.
const METER: &str = "timeout_ms = 60000
    inputs = [{ tag = 'T-S01', table = 'input', address = 0, raw = [0, 10000] }]";

/// The two gateways of a pair, as uncalled spares of a [`SKID`] with these further keys.
fn pair(keys: &str) -> (Rack, [Gateway; 2]) {
    let rack = if keys.contains("one_connection") { Rack::bridge() } else { Rack::at("127.0.0.1") };
    pair_at(rack, keys)
}

fn pair_at(rack: Rack, keys: &str) -> (Rack, [Gateway; 2]) {
    let keys =
        format!("heartbeat = {HEARTBEAT}\ntimeout_ms = {}\n{keys}\n{SKID}", TIMEOUT.as_millis());
    let both = partners(&rack, &keys);
    (rack, both)
}

fn partners(rack: &Rack, device: &str) -> [Gateway; 2] {
    let partner = "'127.0.0.5' }, { name = 'g1b', address = '127.0.0.6', partner_of = 'g1' }";
    let text = text_of_line(rack, device.matches("T-S").count(), &[device])
        .replace("'127.0.0.5' }", partner);
    let line = patient_pair(&text);
    [0, 1].map(|id| Gateway::start_as(line.clone(), GatewayId(id)))
}

impl Gateway {
    /// Scans without commanding.
    #[track_caller]
    pub fn idle_until(&mut self, mut holds: impl FnMut(&Self) -> bool) {
        let began = Instant::now();
        while !holds(self) {
            assert!(began.elapsed() < PATIENCE, "it never came about: {:?}", self.io.faults());
            self.scan();
            sleep(self.line.timing.cycle);
        }
    }

    fn idle_for(&mut self, scans: usize) {
        let mut left = 0..scans;
        self.idle_until(|_| left.next().is_none());
    }

    fn access(&self) -> Access {
        Access { may_lag: false, ..self.io.account().iter().next().unwrap() }
    }

    fn call(&mut self) {
        self.io.keep_connections(deadline_in(PATIENCE * 3));
        self.io.set_duty(Duty::Called);
        self.idle_until(|it| it.io.is_fresh());
        self.scan();
    }

    pub fn valve_at_first_fresh_scan(&mut self) -> f32 {
        let began = Instant::now();
        while !self.io.is_fresh() {
            assert!(began.elapsed() < PATIENCE);
            sleep(Duration::from_millis(1));
        }
        self.scan();
        self.found[VALVE].value
    }

    fn command_within(&mut self, permit: Duration, outputs: [f32; 3]) {
        self.io.set_duty(Duty::Writer);
        self.io.permit(Some(deadline_in(permit)));
        self.io.write(&outputs);
        self.idle_until(|it| it.io.is_settled());
    }

    fn command(&mut self, outputs: [f32; 3]) {
        self.command_within(PATIENCE, outputs);
    }

    fn stand_down(&mut self) {
        self.io.permit(None);
        self.io.set_duty(Duty::Spare);
    }
}

fn writes(rack: &Rack) -> Vec<Request> {
    rack.state().requests.iter().filter(|it| !it.written.is_empty()).cloned().collect()
}

#[test]
fn an_uncalled_spare_reads_one_register_now_and_then_from_its_own_address_and_tells_of_no_sensor() {
    // An answer that a busy machine delays past the timeout is a failure, after which a spare rightly reads everything.
    let (rack, [_, spare]) = pair("");
    let mut line = spare.line.clone();
    drop(spare);
    for device in line.gateways.iter_mut().flat_map(|gateway| &mut gateway.devices) {
        device.timeout = PATIENCE;
    }
    let mut spare = Gateway::start_as(line, GatewayId(1));
    let began = Instant::now();
    spare.io.retreat(&[(VALVE, 0.0), (DOSE, 0.0)]);
    let probes = || rack.state().requests.iter().filter(|it| it.reads(Holding, 0)).count();
    spare.idle_until(|_| probes() >= 3);
    assert!(began.elapsed() > Duration::from_millis(900));
    // At first it reads the heartbeat as well. One marker goes before that, to rule out an earlier client's answer.
    for (nth, Request { function, count, origin, .. }) in rack.state().requests.iter().enumerate() {
        let expected = if nth == 1 { 1 } else { 3 };
        assert_eq!((*function, *count, origin.from), (expected, 1, IpAddr::from([127, 0, 0, 6])));
    }
    assert_eq!(
        (spare.readings.len(), spare.io.account().unreached().written, spare.io.faults()),
        (0, 0, vec![])
    );
}

#[test]
fn an_uncalled_spare_tells_of_a_device_that_stops_answering() {
    let (rack, [_, mut spare]) = pair("");
    let probes = || rack.state().requests.iter().filter(|it| it.first != HEARTBEAT).count();
    spare.idle_until(|it| {
        probes() >= 3 && it.io.account().unreached().written == 0 && it.io.faults().is_empty()
    });
    rack.reply(|_| Reply::Ignore);
    spare.idle_until(|it| it.io.account().unreached().written == 1 && !it.io.faults().is_empty());
}

#[test]
fn a_called_spare_finds_the_outputs_at_each_scan_as_its_partner_moves_them() {
    let (rack, [_, mut spare]) = pair("");
    rack.set(Input, 0, &[5000]);
    spare.call();
    assert_eq!(spare.readings["T-S01"], 50.0);
    for value in [20, 30] {
        rack.set(Holding, 0, &[value * 100]);
        spare.idle_until(|it| it.found[VALVE].value == f32::from(value));
    }
    assert!(writes(&rack).is_empty());
}

#[test]
fn a_new_writers_first_command_is_written_though_its_partner_has_moved_the_outputs_since_its_scan()
{
    let (rack, [mut old, mut new]) = pair("");
    old.call();
    new.call();
    old.command([40.0, 100.0, 80.0]);
    new.command([41.0, 100.0, 0.0]);
    assert_eq!([0, 4].map(|at| rack.moves(Holding, at)), [[4000, 4100], [8000, 0]]);
    assert_eq!(writes(&rack).iter().filter(|it| it.table == Coil).count(), 1, "a second start");
}

#[test]
fn a_new_writer_does_not_start_again_what_has_stopped_since_it_was_called() {
    let (rack, [mut old, mut new]) = pair("");
    old.call();
    old.command(RUNNING);
    new.call();
    rack.set(Coil, 0, &[0]);
    new.idle_for(3);
    new.command(RUNNING);
    new.idle_until(|it| it.found[PUMP].has_moved);
    assert_eq!(rack.moves(Coil, 0), [1]);
    assert!(!new.found[PUMP].is_inherited);
}

#[test]
fn a_loops_valve_that_has_shut_since_the_call_is_left_for_the_holder_to_judge() {
    let (rack, [mut old, mut new]) = pair("");
    old.call();
    old.command([40.0, 0.0, 0.0]);
    new.call();
    rack.set(Holding, 0, &[0]);
    new.idle_until(|it| it.found[VALVE].value == 0.0);
    new.command([40.0, 0.0, 0.0]);
    new.idle_until(|it| it.found[VALVE].has_moved);
    assert!(new.found.iter().all(|it| it.is_inherited), "{:?}", new.found);
    assert_eq!(rack.moves(Holding, 0), [4000]);
}

#[test]
fn a_writer_feeds_the_watchdog_only_with_commands_and_does_not_undo_its_trip() {
    let (rack, [mut writer, _]) = pair("");
    rack.state().guarded = vec![0];
    writer.call();
    for _ in 0..2 {
        writer.command([40.0, 0.0, 0.0]);
    }
    writer.io.limit_retreats(deadline_in(PATIENCE));
    writer.io.retreat(&[(PUMP, 0.0)]);
    let before = writes(&rack).len();
    writer.idle_for(5);
    assert_eq!(writes(&rack).len(), before);

    rack.reply_once(|it| it.writes(HEARTBEAT).is_some(), Reply::ServeTooLate, Reply::Serve);
    writer.command([40.0, 0.0, 0.0]);
    assert_eq!(rack.state().trips, 1);
    assert_eq!(rack.moves(Holding, 0), [4000]);
}

#[test]
fn no_write_leaves_whose_timeout_would_outlast_its_permit() {
    let (rack, [mut writer, _]) = pair("");
    writer.call();
    writer.command_within(TIMEOUT, RUNNING);
    assert!(writes(&rack).is_empty());
    assert_eq!(writer.io.cut_short(), 1);
}

#[test]
fn a_fence_waits_for_the_whole_command_in_hand_and_a_dismissal_cuts_it_short() {
    for (duty, moves) in [(Duty::Writer, &[4000][..]), (Duty::Spare, &[])] {
        let (rack, [mut writer, _]) = pair("");
        writer.call();
        writer.command([0.0; 3]);
        // The rack answers nothing meanwhile.
        let state = rack.state();
        writer.io.write(&RUNNING);
        writer.io.permit(None);
        writer.io.set_duty(duty);
        drop(state);
        writer.idle_until(|it| it.io.is_settled());
        assert_eq!(rack.moves(Holding, 0), moves);
    }
}

#[test]
fn a_stop_that_the_device_refuses_ends_the_heartbeat() {
    let (rack, [mut writer, _]) = pair("");
    writer.call();
    writer.command(RUNNING);
    rack.reply(|it| if it.function == 15 { Reply::Refuse(4) } else { Reply::Serve });
    writer.wanted = vec![41.0, 0.0, 0.0];
    writer.until_faulty(DeviceFault::RefusesWrites);
    rack.state().requests.clear();
    writer.until("it tries again", |_| writes(&rack).len() > 5);
    assert!(writes(&rack).iter().all(|it| it.writes(HEARTBEAT).is_none()));
}

#[test]
fn a_dismissed_writer_closes_its_own_dose_but_only_within_its_limit() {
    for (limit, moves) in [(PATIENCE, &[8000, 0][..]), (TIMEOUT, &[8000])] {
        let (rack, [mut writer, _]) = pair("");
        writer.call();
        writer.command([0.0, 0.0, 80.0]);
        writer.io.limit_retreats(deadline_in(limit));
        writer.stand_down();
        writer.io.retreat(&[(DOSE, 0.0)]);
        writer.idle_for(5);
        assert_eq!(rack.moves(Holding, 4), moves);

        // Its end is told only once the device has shown it, whoever wrote it.
        let has_ended = |it: &Gateway| it.io.last_move(DOSE).is_some_and(|it| it.value == 0.0);
        assert_eq!(has_ended(&writer), moves.len() == 2);
        rack.set(Holding, 4, &[0]);
        writer.idle_until(has_ended);
    }
}

#[test]
fn a_spare_does_not_close_its_partners_dose() {
    let (rack, [mut writer, mut spare]) = pair("");
    writer.call();
    writer.command([0.0, 0.0, 80.0]);
    spare.call();
    spare.io.limit_retreats(deadline_in(PATIENCE));
    spare.io.retreat(&[(DOSE, 0.0)]);
    spare.idle_for(4);
    assert_eq!(rack.moves(Holding, 4), [8000]);
}

#[test]
fn a_writer_whose_turn_the_device_refuses_writes_nothing_else() {
    let (rack, [mut writer, _]) = pair("turn = 200");
    rack.reply(|it| if it.first == 200 { Reply::Refuse(3) } else { Reply::Serve });
    writer.call();
    writer.io.set_turn(Epoch(1 << 48 | 7), 1 << 16 | 9);
    writer.command(RUNNING);
    let written: Vec<_> = writes(&rack).into_iter().map(|it| it.written).collect();
    assert_eq!(written, [[1, 0, 0, 7, 1, 9]]);
}

#[test]
fn a_command_to_a_silent_device_settles() {
    let (rack, [mut writer, _]) = pair("");
    writer.call();
    rack.reply(|_| Reply::Ignore);
    for _ in 0..2 {
        writer.command(RUNNING);
    }
    assert_eq!(writer.io.account().unreached().written, 1);
}

#[test]
fn a_spare_leaves_a_device_with_one_connection_alone_until_it_is_called() {
    let (rack, [_, mut spare]) = pair("one_connection = true");
    spare.idle_until(|it| it.io.account().unreached().written == 0);
    assert!(rack.state().requests.is_empty());
    spare.call();
    assert_eq!(spare.found.len(), 3);
}

#[test]
fn a_writer_that_gets_no_commands_gives_up_a_devices_one_connection() {
    let (rack, [mut old, mut new]) = pair("one_connection = true");
    old.call();
    old.command(RUNNING);
    old.io.keep_connections(deadline_in(old.line.timing.connection_kept_for()));
    new.io.keep_connections(deadline_in(PATIENCE));
    new.io.set_duty(Duty::Called);
    new.idle_until(|it| {
        old.scan();
        !it.found.is_empty()
    });
    new.command([41.0, 100.0, 0.0]);
    assert_eq!(rack.moves(Holding, 0), [4000, 4100]);
}

#[test]
fn a_spare_that_was_once_kept_from_a_devices_one_connection_can_still_take_over() {
    let (rack, [mut old, mut new]) = pair("one_connection = true");
    old.call();
    new.call();
    new.idle_for(5);
    new.stand_down();
    new.idle_until(|it| it.io.account().unreached().written == 0);
    old.stand_down();
    old.idle_for(15);
    rack.set(Holding, 0, &[2000]);
    new.call();
    assert_eq!(new.found[VALVE].value, 20.0);
}

#[test]
fn a_device_that_refuses_a_writers_heartbeat_counts_as_out_of_its_reach() {
    let (rack, [mut writer, _]) = pair("");
    writer.call();
    rack.reply(|it| if it.written.is_empty() { Reply::Serve } else { Reply::Refuse(1) });
    let began = Instant::now();
    while writer.io.account().unreached().written == 0 {
        assert!(began.elapsed() < PATIENCE);
        writer.command(RUNNING);
        writer.idle_for(1);
    }
}

#[test]
fn a_called_spare_does_not_wait_for_a_device_that_is_only_displayed() {
    let rack = Rack::at("127.0.0.1").with(|_| Reply::Ignore);
    let [_, mut spare] = partners(&rack, METER);
    spare.io.set_duty(Duty::Called);
    assert!(spare.io.is_fresh());
    assert_eq!(spare.io.account().unreached(), Unreached { shown: 1, ..Unreached::default() });
}

/// With no `poll_ms`, its next poll would be a whole timeout away.
#[test]
fn an_uncalled_spare_notices_at_its_next_poll_that_a_slow_display_hangs_up() {
    let rack = Rack::at("127.0.0.1");
    let [_, mut spare] = partners(&rack, &format!("poll_ms = 600\n{METER}"));
    spare.idle_until(|it| it.access().displays == Proof::Proven);
    rack.reply(|_| Reply::HangUp);
    spare.idle_until(|it| it.access().displays == Proof::Failed);
}

#[test]
fn a_device_that_is_never_written_misses_no_commands_though_its_timeout_outlasts_their_permits() {
    let rack = Rack::at("127.0.0.1");
    let [mut writer, _] = partners(&rack, METER);
    writer.call();
    writer.idle_until(|it| it.io.account().unreached().shown == 0);
    writer.scan();
    writer.command(RUNNING);
    assert_eq!(writer.io.cut_short(), 0);
}

#[test]
fn a_command_that_one_lost_request_has_broken_off_is_asked_for_again() {
    let (rack, [mut writer, _]) = pair("");
    writer.call();
    writer.command(RUNNING);
    let mut is_first = true;
    rack.reply(move |it| match !it.written.is_empty() && std::mem::take(&mut is_first) {
        true => Reply::Ignore,
        false => Reply::Serve,
    });
    writer.command(RUNNING);
    writer.idle_until(|it| it.io.account().unreached().written == 0);
    assert_eq!(writer.io.cut_short(), 1);
}

#[test]
fn a_write_that_waits_in_a_stalled_device_is_carried_out_before_any_of_the_next_writers() {
    const ON_ITS_WAY: Duration = Duration::from_millis(30);
    // The next writer has the older connection, so the device turns to it first when it wakes.
    let (rack, [mut old, mut new]) = pair_at(Rack::in_turn(), "");
    new.idle_until(|it| it.io.account().unreached().written == 0);
    old.call();
    old.command(RUNNING);
    new.call();

    // The device stalls over a third client's read.
    let stall = rack.state();
    let mut third = TcpStream::connect(rack.socket).unwrap();
    third.write_all(&[0, 0, 0, 0, 0, 6, 1, 3, 0, 0, 0, 1]).unwrap();
    for writer in [&mut old, &mut new] {
        sleep(ON_ITS_WAY);
        writer.io.set_duty(Duty::Writer);
        writer.io.permit(Some(deadline_in(PATIENCE)));
        writer.io.write(&RUNNING);
    }
    sleep(ON_ITS_WAY);
    old.stand_down();
    drop(stall);

    new.put(VALVE, 41.0);
    let mut senders = Vec::from_iter(writes(&rack).iter().map(|it| it.origin.from.to_string()));
    senders.dedup();
    assert_eq!(senders, ["127.0.0.5", "127.0.0.6"]);
}

#[test]
fn a_write_whose_connection_breaks_is_in_flight_until_its_timeout_has_passed() {
    let (rack, [mut writer, _]) = pair("");
    writer.call();
    // A bridge may have passed it on already.
    rack.reply_once(|it| !it.written.is_empty(), Reply::HangUp, Reply::Serve);
    let began = Instant::now();
    writer.command(RUNNING);
    assert!(began.elapsed() >= TIMEOUT, "its partner could write after {:?}", began.elapsed());
}

#[test]
fn a_called_spare_whose_first_read_is_lost_is_fresh_only_once_it_has_found_the_outputs() {
    let (rack, [_, mut spare]) = pair("");
    spare.call();
    spare.stand_down();
    spare.idle_for(3);
    rack.set(Holding, 0, &[2000]);
    rack.reply_once(|_| true, Reply::Ignore, Reply::Serve);
    spare.io.set_duty(Duty::Called);
    assert_eq!(spare.valve_at_first_fresh_scan(), 20.0);
}

#[test]
fn a_writer_that_is_called_is_fresh_only_once_it_has_found_what_its_partner_wrote() {
    let (rack, [mut old, _]) = pair("");
    old.call();
    old.command(RUNNING);
    rack.set(Holding, 0, &[2000]);
    old.io.set_duty(Duty::Called);
    assert_eq!(old.valve_at_first_fresh_scan(), 20.0);
}

#[test]
fn a_called_spare_that_has_stood_still_does_not_tell_where_the_outputs_were_before() {
    let (_, [_, mut spare]) = pair("");
    spare.call();
    sleep(spare.line.timing.max_input_age * 2);
    assert!(!spare.io.is_fresh());
    spare.io.scan(&mut Vec::new());
    assert_eq!(spare.io.take_findings(), [Finding::Unread]);
    spare.idle_until(|it| it.io.is_fresh());
}

/// An output of the last revision's.
const REMOVED: u16 = 50;

fn retire(rack: &Rack, gateway: &mut Gateway) {
    let device = format!(
        "heartbeat = {HEARTBEAT}\n{}",
        SKID.replace("address = 0", &format!("address = {REMOVED}"))
    );
    let last = Line::parse("line.toml", &text_of_line(rack, 1, &[&device])).unwrap();
    let [driven] = baton_devices::driven_devices(&last, GatewayId(0)).try_into().unwrap();
    rack.set(Holding, REMOVED, &[7000]);
    let debt = Debt::new(driven.without(&gateway.line.gateways[0].devices).unwrap(), true);
    gateway.io.retire(&gateway.line, GatewayId(0), debt).unwrap();
}

#[test]
fn a_writer_gives_a_removed_output_its_safe_value() {
    let (rack, [mut writer, _]) = pair("");
    writer.call();
    retire(&rack, &mut writer);
    let began = Instant::now();
    while rack.moves(Holding, REMOVED) != [0] {
        assert!(began.elapsed() < PATIENCE);
        writer.command(RUNNING);
    }
}

/// A later revision may have given that output back to the pair, unknown to it.
#[test]
fn a_writer_gives_a_removed_output_no_safe_value_once_its_turn_may_be_over() {
    for is_told in [true, false] {
        let (rack, [mut writer, _]) = pair("");
        writer.call();
        rack.reply(|it| if it.first == REMOVED { Reply::Refuse(4) } else { Reply::Serve });
        retire(&rack, &mut writer);
        writer.command_within(TIMEOUT * 2, RUNNING);
        if is_told {
            writer.stand_down()
        } else {
            sleep(TIMEOUT * 2)
        }
        writer.idle_until(|it| it.io.is_settled());
        rack.reply(|_| Reply::Serve);
        sleep(TIMEOUT * 4);
        assert_eq!(rack.moves(Holding, REMOVED), [0_u16; 0], "{is_told}");
    }
}

/// The old writer has started the pump if it `has_written`, and the new one is given that command again.
fn take_over_a_start(has_written: bool, habit: fn(&Rack)) -> (Rack, Gateway) {
    let (rack, [mut old, mut new]) = pair("");
    old.call();
    old.command([40.0, 0.0, 0.0]);
    let looks = || rack.state().requests.iter().filter(|it| it.reads(Holding, HEARTBEAT)).count();
    new.idle_until(|_| looks() >= 3);
    while has_written && rack.moves(Coil, 0).is_empty() {
        old.command(RUNNING);
    }
    habit(&rack);
    new.call();
    new.command(RUNNING);
    (rack, new)
}

#[test]
fn a_heartbeat_of_0_shows_a_new_writer_that_a_reset_has_stopped_the_motor() {
    let (rack, mut new) = take_over_a_start(true, |rack| {
        rack.set(Coil, 0, &[0]);
        rack.set(Holding, HEARTBEAT, &[0]);
    });
    assert_eq!(rack.moves(Coil, 0), [1]);
    new.found.clear();
    new.idle_until(|it| it.found.get(PUMP).is_some_and(|pump| pump.has_moved));
}

#[test]
fn a_start_that_never_arrived_is_written_by_the_new_writer() {
    let (rack, mut new) = take_over_a_start(false, |_| ());
    new.found.clear();
    while rack.moves(Coil, 0).is_empty() {
        assert!(!new.found.iter().any(|it| it.has_moved), "{:?}", new.found);
        new.command(RUNNING);
    }
}

/// The holder is given no scan while the account says that the device is untried.
#[test]
fn a_writer_that_is_called_back_to_the_only_connection_proves_it_only_once_it_has_the_sensors() {
    let (rack, [mut writer, _]) = pair("one_connection = true");
    writer.call();
    writer.command(RUNNING);
    writer.io.keep_connections(deadline_in(Duration::ZERO));
    writer.idle_until(|it| it.readings["T-S01"].is_nan() && it.access().reads == Proof::Untried);
    let ((tell_asked, asked), (release, released)) = (mpsc::channel(), mpsc::channel::<()>());
    let released = Mutex::new(released);
    rack.reply(move |request| {
        if request.table == Input {
            _ = tell_asked.send(());
            _ = released.lock().unwrap().recv();
        }
        Reply::Serve
    });
    writer.io.keep_connections(deadline_in(PATIENCE));
    asked.recv_timeout(PATIENCE).expect("it returns without waiting for a scan");
    assert_ne!(writer.access().reads, Proof::Proven, "the new holder is given a bad reading");
    drop(release);
    writer.idle_until(|it| it.access().reads == Proof::Proven && !it.readings["T-S01"].is_nan());
}

/// Starts the pump at a device that goes on showing it as off, and then begins a turn under a new holder.
/// Gives where the writer takes it to stand, unless the machine was too busy for all that to fit in a device's lag.
fn pump_after_a_takeover() -> Option<f32> {
    let (rack, [mut writer, _]) = pair("watchdog_ms = 3000");
    writer.call();
    writer.io.set_duty(Duty::Writer);
    writer.io.set_turn(Epoch(8), 1);
    writer.put(VALVE, 40.0);
    rack.reply(|it| if it.function == 1 { Reply::Show(0) } else { Reply::Serve });
    let began = Instant::now();
    writer.put(PUMP, 100.0);
    writer.io.set_turn(Epoch(9), 1);
    writer.put(VALVE, 50.0);
    (began.elapsed() < baton_model::SHOWN_WITHIN).then(|| writer.io.last_move(PUMP).unwrap().value)
}

#[test]
fn a_takeover_stops_no_pump_whose_start_has_yet_to_show() {
    assert_eq!((0..20).find_map(|_| pump_after_a_takeover()), Some(100.0));
}
