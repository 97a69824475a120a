//! A command that removes outputs succeeds only once they have been seen safe.

use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use baton_rack::scripted::Reply;

use super::*;

#[test]
fn a_gateway_is_not_stopped_until_its_silent_rack_has_taken_the_safe_value() {
    let mut works = Works::start(&[north().with(0, "g2")]);
    works.wait_until_open(0);
    let rack = works.racks[0].clone();
    rack.reply(|_| Reply::Ignore);
    thread::spawn(move || (thread::sleep(Duration::from_secs(5)), rack.mend()));
    works.apply("plant", &north().without("g2")).unwrap();
    assert_eq!(works.valve(0), 0);
}

#[test]
fn a_rack_that_never_answers_is_removed_only_on_a_persons_word() {
    let hasty = Layout { more: "[timing]\nhold_ms = 3000", ..north() };
    let mut works = Works::start(&[hasty.with(0, "g1")]);
    works.wait_until_open(0);
    works.racks[0].reply(|_| Reply::Ignore);
    for _ in 0..2 {
        assert_refused(works.apply("plant", &hasty), "on skid0");
    }
    works.apply("plant --isolated", &hasty).unwrap();
    works.apply("plant", &hasty.with(1, "g1")).unwrap();
}

#[test]
fn a_dead_gateway_that_was_declared_isolated_blocks_no_later_edit() {
    let mut works = Works::start(&[north().with(0, "g1")]);
    works.supervisor.kill(&ProcessId::new("north", "g1")).unwrap();
    works.site.wait_for_health("degraded");
    works.apply("plant --isolated", &north()).unwrap();
    works.apply("plant", &north().with(1, "g2")).unwrap();
}

#[test]
fn a_removal_that_has_failed_is_rolled_back_with_no_word_of_a_person() {
    let mut works = Works::start(&[north().with(0, "g1")]);
    works.wait_until_open(0);
    works.racks[0].reply(|_| Reply::Ignore);
    assert_refused(works.apply("plant", &north()), "on skid0");
    works.racks[0].mend();
    works.run("rollback --yes").unwrap();
    works.site.ok("set S0-HAND=5");
    eventually(|| (works.valve(0) == 5).then_some(()).ok_or("the valve".into()));
}

#[test]
fn a_line_is_removed_only_once_its_valve_is_shut_whatever_the_directory_says_of_its_hold() {
    let works = Works::made(&[north(), south().with(0, "g1")]);
    let (site, _up) = (&works.site, works.site.spawn("up"));
    site.ok("status --wait 1m");
    works.wait_until_open(0);
    works.copy_the_directory();
    let patient = Layout { more: "[timing]\nhold_ms = 12000", ..south().with(0, "g1") };
    site.ok(&format!("apply other {} --yes", works.file(&patient)));
    site.ok("line remove south --yes");
    assert_eq!(works.valve(0), 0);
}

#[test]
fn a_line_whose_gateway_died_with_its_valve_open_is_removed_only_on_a_persons_word() {
    let works = Works::start(&[north(), south().with(0, "g1")]);
    works.wait_until_open(0);
    works.supervisor.stop_all(Duration::ZERO);
    works.site.fails("line remove south --yes", "g1 of south has not seen its devices");
    works.site.ok("line remove south --yes --isolated");
}

#[test]
fn a_gateway_that_restarts_still_says_that_it_gave_up_on_a_rack() {
    let hasty = Layout { more: "[timing]\nhold_ms = 3000", ..north() };
    let mut works = Works::start(&[hasty.with(0, "g1")]);
    works.wait_until_open(0);
    works.racks[0].reply(|_| Reply::Ignore);
    eventually(|| match works.apply("plant", &hasty).unwrap_err() {
        complaint if complaint.contains("has given up") => Ok(()),
        complaint => Err(complaint),
    });
    let list = works.site.path("plant/lines/north/g1/data/outputs");
    eventually(|| {
        let list = fs::read_to_string(&list).unwrap();
        if list.contains(r#""abandoned_under":null"#) { Err(list) } else { Ok(()) }
    });
    works.restart();
    assert_refused(works.apply("plant", &hasty), "on skid0");
    works.apply("plant --isolated", &hasty.with(1, "g2")).unwrap();
    works.restart();
    works.apply("plant", &hasty.with(2, "g1")).unwrap();
    works.apply("plant", &hasty).unwrap();
}

#[test]
fn a_rack_that_refuses_reads_too_lacks_an_output_only_if_it_never_showed_it() {
    const ILLEGAL_ADDRESS: u8 = 2;
    let mut works = Works::start(&[north().with(0, "g1")]);
    works.wait_until_open(0);
    works.racks[1].reply(|_| Reply::Refuse(ILLEGAL_ADDRESS));
    drop(works.apply("plant", &north().with(0, "g1").with(1, "g1")));
    works.apply("plant", &north().with(0, "g1")).unwrap();
    works.racks[0].reply(|_| Reply::Refuse(ILLEGAL_ADDRESS));
    assert_refused(works.apply("plant", &north()), "on skid0");
}

#[test]
fn a_refused_safe_value_is_written_again() {
    let mut works = Works::start(&[north().with(0, "g1")]);
    works.wait_until_open(0);
    let refusals = AtomicUsize::new(0);
    works.racks[0].reply(move |it| match it.written[..] {
        [0] if refusals.fetch_add(1, Relaxed) < 3 => Reply::Refuse(1),
        _ => Reply::Serve,
    });
    works.apply("plant", &north()).unwrap();
    assert_eq!(works.valve(0), 0);
}

#[test]
fn a_gateway_that_let_go_and_died_blocks_no_edit_after_the_copies_restart() {
    let mut works = Works::start(&[north().with(0, "g2")]);
    works.apply("plant", &north()).unwrap();
    eventually(|| {
        let kept = fs::read_to_string(works.site.path("plant/lines/north/a/data/leftovers"));
        kept.ok().filter(|it| it.contains("g2")).ok_or("a to keep the word of g2".into())
    });
    works.supervisor.stop_all(Duration::ZERO);
    for node in ["a", "b", "c", "g1"] {
        works.supervisor.start(&ProcessId::new("north", node)).unwrap();
    }
    eventually(|| works.apply("plant", &north().with(1, "g1")));
    works.wait_until_open(1);
}

#[test]
fn a_stopped_gateway_is_judged_by_its_log_only_if_it_keeps_no_marks() {
    let hasty = Layout { more: "[timing]\nhold_ms = 3000", ..south() };
    let works = Works::start(&[north(), hasty.with(0, "g1")]);
    works.wait_until_open(0);
    for copy in ["a", "b", "c"] {
        works.supervisor.pause(&ProcessId::new("south", copy)).unwrap();
    }
    let mark = works.site.path("plant/lines/south/g1/data/outputs.safe");
    eventually(|| {
        (works.valve(0) == 0 && mark.exists()).then_some(()).ok_or("the safe state".into())
    });
    // The copies wake as they are stopped, and could command it once more.
    works.supervisor.kill(&ProcessId::new("south", "g1")).unwrap();
    works.supervisor.stop_all(Duration::ZERO);
    fs::rename(&mark, mark.with_extension("unsafe")).unwrap();
    works.site.fails("line remove south --yes", "g1 of south has not seen its devices");
    fs::remove_file(mark.with_extension("unsafe")).unwrap();
    works.site.ok("line remove south --yes");
}

#[test]
fn a_line_whose_gateway_is_on_another_machine_is_removed_only_once_its_rack_reads_as_safe() {
    let works = Works::start(&[north(), south().with(0, "g1")]);
    works.wait_until_open(0);
    works.supervisor.stop_all(Duration::ZERO);
    let data = works.site.path("plant/lines/south/g1/data");
    fs::remove_dir_all(&data).unwrap();
    works.site.fails("line remove south --yes", "an output is still on");
    // What `rsync --remove-source-files` leaves, and what a newcomer's share has.
    let first_disk = format!("plant/first-start/{}/south.g1", works.site.address(14));
    for empty in [works.site.path(&first_disk), data] {
        fs::create_dir_all(empty).unwrap();
        works.site.fails("line remove south --yes", "an output is still on");
    }
    works.racks[0].state().put(0, 0);
    works.site.ok("line remove south --yes");
}

#[test]
fn a_line_that_refuses_our_token_is_not_taken_for_a_stopped_one() {
    let works = Works::start(&[north(), south()]);
    works.copy_the_directory();
    let (other, mut manifest) = (works.site.path("other"), works.site.manifest());
    manifest = manifest.located(&other, "baton".as_ref()).unwrap();
    manifest.token = "replaced".into();
    manifest.save(&other).unwrap();
    works.site.fails("line remove south --yes --plant other", "south is running");
}

#[test]
fn a_paired_line_is_removed_only_once_its_watchdog_has_tripped() {
    let mut works = Works::start(&[north()]);
    let path = works.site.path(&works.file(&south().with(0, "g1")));
    let partner = format!(
        "heartbeat = 9\n[[gateway]]\nname = 'g1b'\npartner_of = 'g1'\naddress = '{}'",
        works.site.address(20)
    );
    fs::write(&path, fs::read_to_string(&path).unwrap() + &partner).unwrap();
    works.run("line add south.toml").unwrap();
    works.wait_until_open(0);
    works.supervisor.stop_all(Duration::ZERO);
    let rack = works.racks[0].clone();
    thread::spawn(move || (thread::sleep(Duration::from_secs(3)), rack.state().put(0, 0)));
    works.site.ok("line remove south --yes");
    assert_eq!(works.valve(0), 0);
}

#[test]
fn dead_meters_block_no_removal_of_a_sound_rack() {
    let mut works = Works::start(&[north().with(0, "g1")]);
    let meter = |host| {
        format!(
            "[[unit]]\nname = 'M{host}'\ngateways = ['g1']\nsensors = [{{ name = 'FT', span = [0, 9] }}]
            [[modbus]]\nname = 'meter{host}'\ngateway = 'g1'\naddress = '{}'
            inputs = [{{ tag = 'M{host}-FT', table = 'input', address = 0, raw = [0, 9] }}]\n",
            works.site.address(host)
        )
    };
    let metered = Layout { more: String::from_iter((240..244).map(meter)).leak(), ..north() };
    works.apply("plant", &metered.with(0, "g1")).unwrap();
    works.wait_until_open(0);
    works.site.wait_for_health("degraded");
    works.apply("plant", &metered).unwrap();
    assert_eq!(works.valve(0), 0);
}

#[test]
fn a_drain_beside_a_half_removed_line_says_to_finish_the_removal() {
    let hasty = Layout { more: "[timing]\nhold_ms = 3000", ..south() };
    let works = Works::made(&[north(), hasty.with(0, "g1")]);
    let (site, _up) = (&works.site, works.site.spawn("up"));
    works.wait_until_open(0);
    works.racks[0].reply(|_| Reply::Ignore);
    site.fails("line remove south --yes", "g1 of south");
    assert_eq!(site.manifest().copies("south").count(), 0);
    site.fails(&format!("drain {}", site.address(hasty.gateways[0].1)), "baton line remove");
}

#[test]
fn up_leaves_the_manifest_alone_while_another_command_is_changing_it() {
    let works = Works::made(&[north()]);
    let site = &works.site;
    let _changing = baton_admin::credentials::Credentials::open(&site.path("plant"), None).unwrap();
    let before = site.manifest().console;
    let _up = site.spawn("up");
    site.wait_for_health("healthy");
    assert_eq!(site.manifest().console, before);
}

#[test]
fn a_removal_counts_on_the_gateways_word() {
    let mut works = Works::start(&[north().with(0, "g1").with(1, "g2")]);
    works.wait_until_open(0);
    works.apply("plant", &north().with(0, "g1")).unwrap();
    assert_eq!(works.valve(1), 0);

    works.supervisor.kill(&ProcessId::new("north", "g2")).unwrap();
    works.site.wait_for_health("degraded");
    works.racks[0].reply(|_| Reply::Ignore);
    assert_refused(works.apply("plant", &north()), "on skid0");
    works.apply("plant --isolated", &north()).unwrap();
    works.restart();
}
