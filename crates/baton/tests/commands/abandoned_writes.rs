//! A write whose client hangs up while its copy hears no majority is never made.

use std::io::{Read as _, Write as _};
use std::net::{Shutdown, TcpStream};
use std::time::Duration;

use baton_admin::client::Quality;
use serde_json::json;

use crate::harness::{Plant, RECIPE, block_on, eventually, id};

const OTHER: &str = "R02-RCP001";

/// Sends a write, waits 300 ms in vain, and hangs up.
fn write_and_hang_up(plant: &Plant, copy: &str, value: f64) {
    let body = json!({"points": {RECIPE: value}}).to_string();
    let token = plant.site.manifest().token;
    let head = format!("authorization: Bearer {token}\r\ncontent-length: {}", body.len());
    let mut stream = TcpStream::connect(plant.socket(copy)).unwrap();
    stream
        .write_all(format!("POST /v1/write HTTP/1.1\r\n{head}\r\n\r\n{body}").as_bytes())
        .unwrap();
    stream.set_read_timeout(Some(Duration::from_millis(300))).unwrap();
    let mut answer = String::new();
    _ = stream.read_to_string(&mut answer);
    assert!(answer.is_empty() || answer.starts_with("HTTP/1.1 503"), "{answer}");
    // To close it would not do: another test's child holds it too, from its fork to its exec.
    stream.shutdown(Shutdown::Both).unwrap();
}

#[test]
fn a_write_whose_client_hung_up_is_not_saved_when_a_majority_answers_after_all() {
    const COPIES: [&str; 3] = ["a", "b", "c"];
    // One of them leads the log.
    for lone in COPIES {
        let plant = Plant::start("");
        assert!(block_on(plant.client(lone).write(&[(RECIPE, 1.0)])).unwrap().saved);
        let others = Vec::from_iter(COPIES.into_iter().filter(|&it| it != lone).map(id));
        for copy in others.iter() {
            plant.supervisor.pause(copy).unwrap();
        }
        eventually(|| match block_on(plant.client(lone).read(&[RECIPE])) {
            Ok(readings) if readings.points[RECIPE].quality == Quality::Stale => Ok(()),
            other => Err(format!("{lone} to miss the others, and not {other:?}")),
        });
        write_and_hang_up(&plant, lone, 2.0);
        // This comes on a later connection, so the copy has seen the first one close.
        block_on(plant.client(lone).status()).unwrap();

        for copy in others.iter() {
            plant.supervisor.resume(copy).unwrap();
        }
        plant.site.wait_for_health("healthy");
        // One copy's writes are saved in order, so the abandoned one would be by the time that this is.
        eventually(|| {
            block_on(plant.client(lone).write(&[(OTHER, 1.0)])).map_err(|e| e.to_string())
        });
        let readings = block_on(plant.client(lone).read(&[RECIPE])).unwrap();
        assert_eq!(readings.points[RECIPE].value, Some(1.0), "at {lone}");
    }
}
