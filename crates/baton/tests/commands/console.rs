//! The console in Chromium, whose stories are in `tests/console`, and the stream behind it.

mod truth;
mod typing;

use std::io::{BufRead, BufReader, Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::os::fd::AsRawFd;
use std::sync::LazyLock;
use std::time::Duration;

use baton_admin::client::{Error, Overview, WatchEvent, WatchRequest};
use socket2::{Domain, SockFilter, SockRef, Socket, Type};
use tokio::sync::Semaphore;

use crate::harness::{Plant, RECIPE, SMALL, Site, block_on, eventually, id, peer, text};

const SCRIPTS: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/console");

/// Plays a story of one of the scripts, on a plant that is made with these flags.
pub fn in_a_browser(script: &str, story: &str, flags: &str) {
    in_a_browser_at(script, story, |site| format!("{SMALL} {flags} {}", site.base()));
}

/// The same, with all of `init`'s flags from a function that may write files at the site.
pub fn in_a_browser_at(script: &str, story: &str, flags: impl FnOnce(&Site) -> String) {
    // A browser takes as much of a small machine as several plants do.
    static TURNS: LazyLock<Semaphore> = LazyLock::new(|| {
        Semaphore::new(std::thread::available_parallelism().unwrap().get().div_ceil(12))
    });
    let (_turn, site) = (block_on(TURNS.acquire()), Site::new());
    site.ok(&format!("init plant {}", flags(&site)));
    let script = format!("{SCRIPTS}/{script}");
    let output = peer("python").args(["-B", &script, story]).arg(site.path("plant")).output();
    let output = output.expect("scripts/install-peers provides Python");
    assert!(output.status.success(), "{}", text(output.stderr));
}

fn in_chromium(story: &str) {
    in_a_browser("stories.py", story, "");
}

#[test]
fn a_setpoint_is_saved_and_its_trend_follows() {
    in_chromium("setpoint");
}

#[test]
fn an_open_page_follows_a_revision_and_says_who_applied_it() {
    in_chromium("revision");
}

#[test]
fn alarms_of_the_process_and_of_the_system_are_acknowledged_in_one_list() {
    in_chromium("alarms");
}

#[test]
fn one_list_has_the_alarms_of_every_line_and_the_horn_sounds_for_a_line_that_is_not_shown() {
    in_a_browser("accounting.py", "whole_plant", "--lines 2");
}

#[test]
fn the_console_names_who_got_there_first_and_lists_who_changed_what() {
    in_a_browser("accounting.py", "records", "");
}

#[test]
fn an_engineer_forces_a_sensor_and_its_faceplate_is_marked_until_it_is_released() {
    in_a_browser("accounting.py", "forces", "");
}

#[test]
fn the_console_leaves_a_copy_whose_disk_hangs_and_shows_its_alarm() {
    in_chromium("hung_disk");
}

#[test]
fn the_console_shows_the_takeover_when_the_holder_that_served_it_dies() {
    in_chromium("takeover");
}

#[test]
fn a_stopped_line_shows_the_command_that_starts_it_and_no_write_passes_for_saved() {
    in_chromium("outage");
}

#[test]
fn six_hundred_lines_fit_one_screen_with_the_worst_listed_first() {
    in_chromium("crowd");
}

#[test]
fn the_plants_page_shows_that_a_line_has_stopped_answering() {
    in_chromium("silent_line");
}

#[test]
fn a_link_signs_in_once_whatever_has_restarted_and_holds_no_token() {
    in_chromium("links");
}

#[test]
fn the_console_shows_its_token_whole_to_no_copy_but_the_one_that_served_it() {
    in_chromium("binding");
}

#[test]
fn no_other_copy_can_have_the_console_sign_for_a_copy_that_it_is_not() {
    in_chromium("false_directory");
}

#[test]
fn a_stranger_sees_nothing_and_a_viewer_changes_nothing() {
    in_chromium("stranger");
}

#[test]
fn a_watcher_that_reads_nothing_holds_back_nobody_and_is_owed_no_backlog() {
    let plant = Plant::start("--sensor-rate 20000");
    let (copy, manifest) = (plant.client("a"), plant.site.manifest());
    let names = block_on(copy.catalog()).unwrap().points.into_iter().map(|point| point.name);
    let body =
        serde_json::to_string(&WatchRequest { points: names.collect(), every_ms: None }).unwrap();
    let address = plant.process("a").http.as_ref().unwrap().trim_start_matches("http://");
    let mut idler = TcpStream::connect(address).unwrap();
    let head =
        format!("Authorization: Bearer {}\r\nContent-Length: {}", manifest.token, body.len());
    write!(idler, "POST /v1/watch HTTP/1.1\r\n{head}\r\n\r\n{body}").unwrap();

    // The idler is offered about 2 MB a second, so its socket is full long before this ends.
    const LAST: u8 = 100;
    block_on(async {
        let request = WatchRequest { points: vec![RECIPE.into()], every_ms: None };
        let mut watch = copy.watch(&request).await.unwrap();
        for value in (1..=LAST).map(f64::from) {
            assert!(copy.write(&[(RECIPE, value)]).await.unwrap().saved);
            while watch
                .next()
                .await
                .unwrap()
                .points
                .get(RECIPE)
                .is_none_or(|r| r.value != Some(value))
            {}
        }
    });

    idler.set_read_timeout(Some(Duration::from_secs(60))).unwrap();
    let mut seen = String::new();
    while !seen.contains(&format!(r#""{RECIPE}":{{"value":{LAST}"#)) {
        assert!((&mut idler).take(1 << 20).read_to_string(&mut seen).unwrap() > 0);
    }
    let told = seen.matches(RECIPE).count();
    assert!(told < usize::from(LAST) / 2, "it was told of {told} values");
}

#[test]
fn nothing_waits_in_the_copys_socket_for_a_watcher_that_is_slow() {
    let old = old_events_after_a_pause(4096).len();
    assert!(old <= 3, "it was given {old} old events");
}

// Limit: a-watcher-that-ignores-its-lag
#[test]
fn a_watcher_with_a_large_buffer_of_its_own_is_given_old_events_that_say_when_they_were_sent() {
    let old = old_events_after_a_pause(1 << 20);
    let sent_ms = |event: &String| {
        serde_json::from_str::<WatchEvent>(event.strip_prefix("data:").unwrap()).unwrap().sent_ms
    };
    let sent: Vec<_> = old.iter().map(sent_ms).collect();
    assert!(sent.len() > 3 && sent[0] == 0 && sent.is_sorted(), "{sent:?}");
    assert!(sent.last() > Some(&2_000), "{sent:?}");
}

#[test]
fn batons_own_watcher_knows_that_it_is_behind_and_skips_what_has_grown_old() {
    let plant = Plant::start("");
    let (copy, request) =
        (plant.client("a"), WatchRequest { points: vec![RECIPE.into()], every_ms: None });
    block_on(async {
        let mut watch = copy.watch(&request).await.unwrap();
        watch.next().await.unwrap();
        for value in [1.0, 2.0, 3.0] {
            copy.write(&[(RECIPE, value)]).await.unwrap();
            copy.read_confirmed(&[RECIPE]).await.unwrap();
            tokio::time::sleep(Duration::from_millis(1200)).await;
        }
        assert!(watch.is_behind());
        assert_eq!(watch.next().await.unwrap().points[RECIPE].value, Some(3.0));
        assert!(!watch.is_behind());
    });
}

#[test]
fn a_long_event_need_not_be_acknowledged_before_the_next_is_made_if_no_queue_has_been_seen() {
    const DROP: SockFilter = SockFilter::new(0x06, 0, 0, 0);
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let mut copy = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
    let (mut watcher, _) = listener.accept().unwrap();
    // To the copy, the acknowledgements are still on their way.
    SockRef::from(&copy).attach_filter(&[DROP]).unwrap();
    copy.set_nodelay(true).unwrap();
    copy.write_all(&[0; 8192]).unwrap();
    watcher.read_exact(&mut [0; 8192]).unwrap();
    assert!(baton_os::sockets::is_drained(copy.as_raw_fd()));
}

/// What a watcher reads before the newest, if it has read nothing during twenty writes.
fn old_events_after_a_pause(receive_buffer: usize) -> Vec<String> {
    const LAST: u8 = 20;
    let plant = Plant::start("");
    let copy = plant.client("a");
    let names = block_on(copy.catalog()).unwrap().points.into_iter().map(|point| point.name);
    let points = Vec::from_iter(names.filter(|name| name.contains("-RCP")).take(300));
    let request = WatchRequest { points: points.clone(), every_ms: Some(100) };
    let (body, token) = (serde_json::to_string(&request).unwrap(), plant.site.manifest().token);
    let socket = Socket::new(Domain::IPV4, Type::STREAM, None).unwrap();
    socket.set_recv_buffer_size(receive_buffer).unwrap();
    socket.connect(&plant.socket("a").parse::<SocketAddr>().unwrap().into()).unwrap();
    let mut slow = TcpStream::from(socket);
    let head = format!("Authorization: Bearer {token}\r\nContent-Length: {}", body.len());
    write!(slow, "POST /v1/watch HTTP/1.1\r\n{head}\r\n\r\n{body}").unwrap();
    slow.set_read_timeout(Some(Duration::from_secs(60))).unwrap();
    slow.peek(&mut [0]).unwrap();

    for value in (1..=LAST).map(f64::from) {
        let batch = Vec::from_iter(points.iter().map(|name| (name.as_str(), value)));
        block_on(plant.client("a").write(&batch)).unwrap();
        // A watch shows a write only once this copy's own disk has it.
        eventually(|| {
            let read = block_on(plant.client("a").read(&points[..1])).map_err(|e| e.to_string())?;
            let is_shown = read.points[&points[0]].value == Some(value);
            is_shown.then_some(()).ok_or(format!("{value} at a"))
        });
        std::thread::sleep(Duration::from_millis(120));
    }
    let lines = BufReader::new(slow).lines().map(Result::unwrap);
    let last = format!(r#""value":{LAST}.0"#);
    let events = lines.filter(|line| line.contains(&points[0]));
    events.take_while(|event| event.matches(&last).count() < points.len()).collect()
}

#[test]
fn a_copy_turns_away_watchers_beyond_its_budget_until_one_leaves() {
    let plant = Plant::start("");
    let copy = plant.client("a");
    block_on(async {
        let request = WatchRequest { points: vec![RECIPE.into(); 4_900], every_ms: Some(100) };
        let mut watches = Vec::new();
        // Two are the token's own share, and the rest are borrowed.
        for _ in 0..22 {
            watches.push(copy.watch(&request).await.unwrap());
        }
        assert!(matches!(copy.watch(&request).await, Err(Error::Refused { status: 429, .. })));
        watches.pop();
        let again = async {
            while copy.watch(&request).await.is_err() {
                tokio::time::sleep(Duration::from_millis(100)).await;
            }
        };
        tokio::time::timeout(Duration::from_secs(60), again).await.unwrap();
    });
}

#[test]
fn the_system_raises_alarms_of_its_own() {
    let plant = Plant::start("");
    let raises = |wanted: &[&str]| {
        eventually(|| {
            let seen = block_on(plant.client("a").get::<Overview>("/v1/overview"));
            let alarms = seen.map_err(|error| error.to_string())?.system_alarms;
            let is_raised = |name: &&str| alarms.iter().any(|alarm| alarm.name == *name);
            wanted.iter().all(is_raised).then_some(()).ok_or(format!("{wanted:?} in {alarms:?}"))
        });
    };
    plant.supervisor.pause(&id("g1")).unwrap();
    std::thread::sleep(Duration::from_millis(300));
    plant.supervisor.resume(&id("g1")).unwrap();
    raises(&["SYS-LATE-CYCLE"]);
    plant.kill(&["b", "c"]);
    raises(&["SYS-REDUNDANCY"]);
    eventually(|| {
        let grant = plant
            .site
            .output("arbiter grant plant --line line-01 --survivor a --yes --duration 3s");
        grant.status.success().then_some(()).ok_or(format!("a token: {grant:?}"))
    });
    raises(&["SYS-PROVISIONAL", "SYS-REDUNDANCY"]);
}
