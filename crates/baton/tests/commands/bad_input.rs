//! Mistakes and mischief: each gets a clear refusal, and changes nothing.

use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream, UdpSocket};
use std::thread::sleep;
use std::time::Duration;

use crate::harness::{Plant, RECIPE, SMALL, Site, block_on, eventually};

#[test]
fn bad_flags_leave_no_plant_behind() {
    let site = Site::new();
    site.fails("init plant --lines 0", "--lines");
    site.fails("init plant --copies 2", "3, 4, 5, mixed");
    site.fails("init plant --gateways 99", "1 to 16");
    site.fails("init plant --points 10", "--points");
    site.fails("up --lease-ms 100", "raise lease_ms");
    site.fails("init plant --hosts 127.0.0.1,127.0.0.2", "add more to --hosts");
    site.fails("init plant --from line.toml --lines 2", "cannot be used with");
    site.fails("status", "baton up plant");
    site.fails("up /etc/passwd", "baton init plant --from");
    assert!(!site.path("plant").exists());
}

#[test]
fn a_port_in_use_stops_up_with_the_remedy_and_nothing_running() {
    let site = Site::new();
    let (http, lease) = (format!("{}:7400", site.address(2)), format!("{}:7401", site.address(5)));
    let squatter = TcpListener::bind(&http).unwrap();
    site.fails(&format!("up {SMALL} {}", site.base()), &format!("{http} is in use; stop"));
    drop(squatter);
    let _squatter = UdpSocket::bind(&lease).unwrap();
    site.fails("up", &format!("line-01/g2 could not start: {lease} is in use"));
    assert_eq!(site.node_pids(), [""; 0]);
}

#[test]
fn a_node_refuses_a_data_directory_that_is_busy_or_anothers() {
    let plant = Plant::start("");
    plant.kill(&["c", "g2"]);
    let run = |node: &str, data: &str| format!("{node} --data plant/lines/line-01/{data}/data");
    let (c, g2) = ("copy plant/lines/line-01/c", "gateway plant/lines/line-01/g2");
    plant.site.fails(&run(c, "b"), "is in use");
    plant.site.fails(&run(c, "g2"), "belongs to line-01/g2");
    plant.site.fails(&run(g2, "c"), "belongs to line-01/c");
    plant.site.fails("copy plant/lines/line-01/g2", "baton gateway");
    plant.restart(&["c", "g2"]);
    plant.site.wait_for_health("healthy");
}

/// Sends one request as it stands, and returns the status of an answer that must be a problem.
pub fn refusal(plant: &Plant, call: &str, token: &str, body: &str) -> u16 {
    let mut stream = TcpStream::connect((plant.process("a").address, 7400)).unwrap();
    let headers = format!("Host: a\r\nConnection: close\r\nAuthorization: Bearer {token}");
    let length = body.len();
    let request = format!("{call} HTTP/1.1\r\n{headers}\r\nContent-Length: {length}\r\n\r\n{body}");
    stream.write_all(request.as_bytes()).unwrap();
    let mut answer = String::new();
    stream.read_to_string(&mut answer).unwrap();
    assert!(answer.contains("application/problem+json"), "{call} {body}:\n{answer}");
    answer["HTTP/1.1 ".len()..][..3].parse().unwrap()
}

#[test]
fn a_bad_request_gets_a_4xx_and_changes_nothing_in_its_batch() {
    let plant = Plant::start("");
    let token = &plant.supervisor.manifest().token;
    let client = plant.client("a");
    let version = block_on(client.write(&[(RECIPE, 5.0)])).unwrap().versions.remove(RECIPE);

    let batch = |more: &str| format!(r#"{{"points": {{"{RECIPE}": 6, {more}}}}}"#);
    assert_eq!(refusal(&plant, "POST /v1/write", "guess", &batch(r#""R01-RCP002": 1"#)), 401);
    let sensor = block_on(plant.client("a").catalog()).unwrap().loops.remove(0).pv;
    let dose =
        |value| format!(r#"{{"actuator": "R01-DP401", "value": {value}, "duration_ms": 9}}"#);
    for (call, body) in [
        ("POST /v1/write", batch(r#""NOTHING": 1"#)),
        ("POST /v1/write", batch(r#""R01-RCP002": 100.1"#)),
        ("POST /v1/write", batch(r#""R01-RCP002": "5""#)),
        ("POST /v1/write", batch(r#""R01-RCP002": null"#)),
        ("POST /v1/write", batch(&format!(r#""{sensor}": 1"#))),
        ("POST /v1/write", batch("")),
        ("POST /v1/read", r#"{"points": ["NOTHING"]}"#.into()),
        ("PUT /v1/actions/too-far", dose(101)),
        ("POST /v1/handover", r#"{"to": "g1"}"#.into()),
        ("POST /v1/arbiter/token", "{}".into()),
        ("DELETE /v1/status", String::new()),
        ("GET /v2/status", String::new()),
    ] {
        let status = refusal(&plant, call, token, &body);
        assert!((400..500).contains(&status) && status != 401, "{call} {body}: {status}");
    }
    plant.site.fails(&format!("set {RECIPE}=6 R01-RCP002=-1"), "R01-RCP002");
    plant.site.fails("get r01-rcp01", "did you mean R01-RCP0");

    let read = block_on(plant.client("a").read(&[RECIPE])).unwrap().points.remove(RECIPE).unwrap();
    assert_eq!((read.value, read.version), (Some(5.0), version));
}

#[test]
fn rubbish_at_every_socket_is_counted_and_the_line_drives_on() {
    let plant = Plant::start("");
    let dropped = || -> f64 {
        let metrics = block_on(plant.client("b").metrics()).unwrap();
        let counts =
            metrics.lines().filter(|line| line.starts_with("baton_") && line.contains("dropped"));
        counts.map(|line| line.rsplit(' ').next().unwrap().parse::<f64>().unwrap()).sum()
    };
    let before = dropped();
    let (socket, mut random) =
        (UdpSocket::bind("127.0.0.1:0").unwrap(), fastrand::Rng::with_seed(1));
    for length in (0..1_500).step_by(5) {
        let mut rubbish = vec![0; length];
        random.fill(&mut rubbish);
        // Small first bytes look like a version, a kind and a sender, and so get further in.
        for byte in rubbish.iter_mut().take(length % 7) {
            *byte %= 3;
        }
        for node in &plant.supervisor.manifest().processes {
            socket.send_to(&rubbish, (node.address, 7401)).unwrap();
            socket.send_to(&rubbish, (node.address, 7402)).unwrap();
        }
        sleep(Duration::from_millis(3));
    }
    // A busy kernel may drop a few of the 600 before the copy sees them.
    eventually(|| if dropped() >= before + 300.0 { Ok(()) } else { Err("the count".into()) });
    assert!(plant.supervisor.reap().is_empty());
    let status = plant.site.wait_for_health("healthy");
    plant.wait_for_command("g1", status["holder"].as_str().unwrap());
    plant.site.ok(&format!("set {RECIPE}=1"));
    plant.assert_audit_is_clean();
}
