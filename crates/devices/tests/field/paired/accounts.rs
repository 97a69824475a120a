//! A paired gateway knows what it can do with each device, and has a device's only connection only while it is wanted.

use Proof::{Failed, FailedInPart, Proven, Untried};
use baton_model::{Sharing, Transition};

use super::*;

fn mute_sensors(request: &Request) -> Reply {
    if request.table == Input { Reply::Ignore } else { Reply::Serve }
}

#[test]
fn writes_are_proven_only_by_a_command_of_the_present_turn() {
    let (_, [mut gateway, _]) = pair("");
    for _ in 0..2 {
        gateway.call();
        assert_eq!(gateway.access(), Access { writes: Untried, ..Access::default() });
        gateway.io.set_duty(Duty::Writer);
        gateway.idle_for(2);
        assert_eq!(gateway.access().writes, Untried);
        gateway.until("it has written", |it| it.access().writes == Proven);
        gateway.stand_down();
        assert_eq!(gateway.access().writes, Untried);
    }
}

#[test]
fn a_device_that_gives_its_outputs_and_no_sensor_is_lost_and_stays_so_for_a_spare() {
    let (rack, [_, mut spare]) = pair("");
    spare.idle_until(|it| it.access().reads == Proven);
    rack.reply(mute_sensors);
    spare.call();
    assert_eq!(spare.io.faults(), [("d1".into(), DeviceFault::Silent)]);
    spare.stand_down();
    for _ in 0..15 {
        spare.idle_for(1);
        assert_eq!(spare.access().reads, Failed);
    }
    rack.reply(|_| Reply::Serve);
    spare.idle_until(|it| it.access().reads == Proven);
}

#[test]
fn a_device_whose_mute_display_keeps_commands_from_it_has_a_fault() {
    let rack =
        Rack::at("127.0.0.1").with(|it| if it.first == 500 { Reply::Ignore } else { Reply::Serve });
    let display = "inputs = [{ tag = 'T-S02', table = 'input', address = 500 }, ";
    let device =
        format!("heartbeat = 100\ntimeout_ms = 400\n{}", SKID.replace("inputs = [", display));
    let [mut gateway, _] = partners(&rack, &device);
    gateway.call();
    gateway.idle_for(15);
    for _ in 0..10 {
        gateway.idle_for(1);
        assert_eq!(gateway.io.faults(), [("d1".into(), DeviceFault::Silent)]);
    }
}

#[test]
fn a_refusal_of_some_outputs_or_sensors_counts_against_the_gateway() {
    let (rack, [mut writer, _]) = pair("");
    writer.call();
    writer.command([40.0, 0.0, 0.0]);
    rack.reply(|it| if it.table == Input { Reply::Refuse(4) } else { Reply::Serve });
    writer.until("reads fail", |it| {
        it.access() == Access { reads: FailedInPart, ..Access::default() }
    });
    rack.reply(|it| if it.function == 15 { Reply::Refuse(4) } else { Reply::Serve });
    writer.until("writes fail", |it| {
        it.access() == Access { writes: FailedInPart, ..Access::default() }
    });
}

#[test]
fn a_refused_heartbeat_shows_by_the_time_that_its_command_has_settled() {
    let (rack, [mut writer, _]) = pair("");
    writer.call();
    rack.reply(|it| if it.written.is_empty() { Reply::Serve } else { Reply::Refuse(1) });
    while writes(&rack).is_empty() {
        writer.command(RUNNING);
    }
    assert_eq!(writer.access().writes, Failed);
}

#[test]
fn a_gateway_that_no_holder_has_called_leaves_the_only_connection_alone() {
    let (rack, [mut gateway, _]) = pair("one_connection = true");
    gateway.io.set_duty(Duty::Called);
    gateway.idle_until(|it| it.io.is_fresh());
    assert_eq!((rack.state().requests.len(), gateway.access().reads), (0, Untried));
}

#[test]
fn a_writer_that_hangs_gives_up_the_only_connection_even_to_a_device_that_it_only_reads() {
    let rack = Rack::bridge();
    let [mut old, mut new] =
        partners(&rack, &format!("one_connection = true\n{}", METER.replace("60000", "400")));
    old.call();
    old.io.set_duty(Duty::Writer);
    old.idle_until(|it| it.access().displays == Proven);
    new.call();
    new.idle_for(10);
    assert_eq!(new.access().displays, Untried);
    old.io.keep_connections(deadline_in(TIMEOUT));
    old.scan();
    // The rack would drop an idle connection in the end, so it must be the writer that says it has left.
    new.idle_until(|_| old.access().displays == Untried);
    new.idle_until(|it| it.access().displays == Proven);
}

#[test]
fn a_turn_is_refused_for_a_device_that_could_not_take_it_in_one_write() {
    let partner = "'127.0.0.5' }, { name = 'g1b', address = '127.0.0.6', partner_of = 'g1' }";
    for limit in ["single_writes = true", "most_registers = 5"] {
        let device = format!("heartbeat = 100\nturn = 200\n{limit}\n{SKID}");
        let text =
            text_of_line(&Rack::at("127.0.0.1"), 1, &[&device]).replace("'127.0.0.5' }", partner);
        let mistake = Line::parse("line.toml", &text).unwrap_err().to_string();
        assert!(mistake.contains("one write of 6 registers"), "{mistake}");
    }
}

#[test]
fn a_device_may_lag_until_it_has_shown_a_move_at_once() {
    let (_, [mut writer, _]) = pair("");
    let may_lag = |it: &Gateway| it.io.account().iter().any(|it| it.may_lag);
    writer.call();
    assert!(may_lag(&writer));
    let began = Instant::now();
    while may_lag(&writer) {
        assert!(began.elapsed() < PATIENCE);
        writer.wanted[VALVE] = writer.wanted[VALVE] % 90.0 + 5.0;
        writer.cycle();
    }
}

#[test]
fn a_spare_tries_the_only_connection_while_it_is_told_to_and_proves_it_by_every_read() {
    let (rack, [mut writer, mut spare]) = pair("one_connection = true");
    rack.reply(mute_sensors);
    spare.idle_for(2);
    spare.io.share_connections(&Sharing { retried: vec![0], ..Sharing::default() });
    spare.idle_until(|it| {
        assert_eq!(it.access().reads, Untried);
        rack.state().requests.iter().filter(|it| it.table == Input).count() >= 3
    });
    rack.mend();
    spare.idle_until(|it| it.access().reads == Proven);
    spare.io.share_connections(&Sharing::default());
    spare.idle_until(|it| it.access().reads == Untried);
    writer.call();
    writer.idle_until(|it| it.access().reads == Proven);
    assert!(writes(&rack).is_empty());
}

/// A holder would switch at once to a spare that led, which cuts the doses on every other device.
#[test]
fn a_device_that_a_revision_adds_does_not_count_against_a_writer_that_awaits_its_first_answer() {
    let rack = Rack::at("127.0.0.1");
    let writers = IpAddr::from([127, 0, 0, 5]);
    rack.reply(move |it| if it.origin.from == writers { Reply::Ignore } else { Reply::Serve });
    let [writer, mut spare] = pair_that_gains(&rack, METER);
    spare.idle_until(|it| it.access().displays == Proven);
    assert!(!spare.io.account().is_better_than(&writer.io.account()), "the spare leads");
    rack.reply(|_| Reply::HangUp);
    spare.io.set_duty(Duty::Writer);
    spare.idle_until(|it| it.access().displays == Failed);
}

/// A writer and a spare that a revision has just given this device.
fn pair_that_gains(rack: &Rack, device: &str) -> [Gateway; 2] {
    let with_it = partners(rack, device)[0].line.clone();
    let mut both = partners(&Rack::at("127.0.0.1"), device);
    both[0].io.set_duty(Duty::Writer);
    for (id, gateway) in (0..).zip(&mut both) {
        let old = std::mem::replace(&mut gateway.line, with_it.clone());
        gateway.io.revise(&Transition::between(old, with_it.clone()), GatewayId(id)).unwrap();
    }
    both
}

/// A holder keeps back the writer's scans while a spare that leads may save some outputs.
#[test]
fn a_spare_that_awaits_a_new_devices_first_answer_does_not_lead_a_writer_that_has_failed_there() {
    let writers = IpAddr::from([127, 0, 0, 5]);
    let rack = Rack::at("127.0.0.1")
        .with(move |it| if it.origin.from == writers { Reply::HangUp } else { Reply::Ignore });
    let [mut writer, spare] = pair_that_gains(&rack, METER);
    writer.idle_until(|it| it.access().displays == Failed);
    assert!(!spare.io.account().is_better_than(&writer.io.account()), "the spare leads");
}

/// The holder counts a device as lost only if it has been proven, so that this one cuts no dose.
#[test]
fn a_new_device_with_one_connection_that_has_never_answered_is_at_no_time_proven() {
    let rack = Rack::at("127.0.0.1").with(|_| Reply::HangUp);
    let device = format!("one_connection = true\nheartbeat = 100\ntimeout_ms = 400\n{SKID}");
    let [mut writer, mut spare] = pair_that_gains(&rack, &device);
    writer.io.keep_connections(deadline_in(PATIENCE * 3));
    writer.idle_until(|it| {
        assert!(it.access().reads != Proven && it.access().writes != Proven);
        it.access().reads == Failed
    });
    spare.idle_until(|it| !it.access().is_new);
    assert_eq!((spare.access().reads, spare.access().writes), (Untried, Untried));
}

/// A writer that is told to stop hands over only to a spare that does as well.
#[test]
fn a_spare_does_as_well_as_its_writer_at_a_new_device_that_has_answered_neither() {
    let rack = Rack::at("127.0.0.1").with(|_| Reply::Ignore);
    let alarm = "[[unit.alarms]]\nname = 'HI'\nwhen = 'S01 > 90'\ntext = 'high'";
    let timing = "[timing]\nmax_input_age_ms = 300000";
    let both = pair_that_gains(&rack, &format!("{METER}\n{alarm}\n{timing}"));
    let [writers, spares] = both.each_ref().map(|it| it.io.account());
    assert!(spares.does_as_well_as(&writers), "the spare is unable");
}

/// A planned switch is refused if the spare reaches fewer devices.
#[test]
fn a_device_that_a_revision_adds_does_not_count_against_a_spare_that_awaits_its_first_answer() {
    let spares = IpAddr::from([127, 0, 0, 6]);
    let rack = Rack::at("127.0.0.1")
        .with(move |it| if it.origin.from == spares { Reply::Ignore } else { Reply::Serve });
    let [mut writer, spare] = pair_that_gains(&rack, METER);
    writer.idle_until(|it| it.access().displays == Proven);
    let fewer = spare.io.account().worse_than(&writer.io.account(), |it| it.displays).count();
    assert_eq!(fewer, 0, "the spare reaches fewer devices");
}
