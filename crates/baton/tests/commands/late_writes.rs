//! A write that waited at a frozen copy is refused, even if most of it arrives only when that wakes.

use std::io::{Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::thread;
use std::time::Duration;

use baton_admin::client::PATIENCE_HEADER;
use tokio_rustls::rustls::{ClientConnection, StreamOwned};

use crate::harness::{Plant, RECIPE, block_on, id};

/// Well over the second for which a write may wait.
const FROZEN_FOR: Duration = Duration::from_secs(2);
/// A client says that it waits this long, and a freeze of under a second outlasts that.
const PATIENCE: Duration = Duration::from_millis(300);
/// Far more than a socket's buffer holds.
const LARGE: usize = 1 << 20;

fn write_of_one(plant: &Plant, padding: usize) -> String {
    let body = format!(r#"{{"points": {{"{RECIPE}": 1}}{}}}"#, " ".repeat(padding));
    let (token, length) = (plant.site.manifest().token, body.len());
    let head = format!("authorization: Bearer {token}\r\ncontent-length: {length}");
    format!("POST /v1/write HTTP/1.1\r\nconnection: close\r\n{head}\r\n\r\n{body}")
}

fn tls_to_c(plant: &Plant) -> impl Read + Write + Send {
    let to: SocketAddr = plant.socket("c").parse().unwrap();
    let config = baton_files::tls::client(plant.process("c").authority.as_ref().unwrap());
    let tls = ClientConnection::new(config.into(), to.ip().into()).unwrap();
    StreamOwned::new(tls, TcpStream::connect(to).unwrap())
}

/// Sends `requests` to copy c while it is frozen, and saves a newer value at a. Gives all that c answers.
fn across_a_freeze(
    plant: &Plant,
    frozen_for: Duration,
    mut stream: impl Read + Write + Send,
    requests: &str,
) -> String {
    plant.freeze("c");
    let answers = thread::scope(|scope| {
        let client = scope.spawn(|| {
            let mut answers = Vec::new();
            // A copy may hang up without waiting for the rest.
            drop((stream.write_all(requests.as_bytes()), stream.read_to_end(&mut answers)));
            String::from_utf8_lossy(&answers).into_owned()
        });
        thread::sleep(frozen_for);
        let newer = block_on(plant.client("a").write(&[(RECIPE, 3.0)]));
        plant.supervisor.resume(&id("c")).unwrap();
        assert!(newer.unwrap().saved);
        client.join().unwrap()
    });
    plant.site.wait_for_health("healthy");
    let readings = block_on(plant.client("a").read(&[RECIPE])).unwrap();
    assert_eq!(readings.points[RECIPE].value, Some(3.0), "{answers}");
    answers
}

#[track_caller]
fn assert_is_refused(answer: &str) {
    assert!(answer.starts_with("HTTP/1.1 503") && answer.contains("too late"), "{answer}");
}

#[test]
fn a_write_that_is_larger_than_the_frozen_copys_socket_is_refused() {
    let plant = Plant::start("");
    let (write, connect) = (write_of_one(&plant, LARGE), || TcpStream::connect(plant.socket("c")));
    assert_is_refused(&across_a_freeze(&plant, FROZEN_FOR, connect().unwrap(), &write));

    let behind_another = format!("GET /icon.svg HTTP/1.1\r\n\r\n{write}");
    assert!(
        !across_a_freeze(&plant, FROZEN_FOR, connect().unwrap(), &behind_another).contains("saved")
    );
}

#[test]
fn a_write_that_waited_for_the_frozen_copys_handshake_is_refused() {
    let plant = Plant::start("--tls");
    let write = write_of_one(&plant, 0);
    assert_is_refused(&across_a_freeze(&plant, FROZEN_FOR, tls_to_c(&plant), &write));
}

#[test]
fn a_handshake_that_waited_counts_against_the_patience_of_the_write_behind_it() {
    let plant = Plant::start("--tls");
    let header = format!("\r\n{PATIENCE_HEADER}: {}\r\n", PATIENCE.as_millis());
    let write = write_of_one(&plant, 0).replacen("\r\n", &header, 1);
    assert_is_refused(&across_a_freeze(&plant, PATIENCE * 5 / 2, tls_to_c(&plant), &write));
}

#[test]
fn a_write_that_comes_slowly_on_a_connection_that_was_long_idle_is_saved() {
    let plant = Plant::start("");
    let mut stream = TcpStream::connect(plant.socket("c")).unwrap();
    for piece in write_of_one(&plant, LARGE).as_bytes().chunks(LARGE * 2 / 3) {
        thread::sleep(FROZEN_FOR);
        stream.write_all(piece).unwrap();
    }
    let answer = std::io::read_to_string(stream).unwrap();
    assert!(answer.contains(r#""saved":true"#), "{answer}");
}
