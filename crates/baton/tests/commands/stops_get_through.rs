//! No limit of a token keeps its stop out.

use std::io::{Read, Write};
use std::net::TcpStream;

use baton_admin::client::CopyClient;

use crate::harness::{Plant, RECIPE, block_on, eventually, text};

#[test]
fn a_token_that_is_deep_in_debt_at_every_copy_can_still_stop_and_lock_out_and_nothing_else() {
    let plant = Plant::start("");
    let token = plant.site.ok("token add ann --role operator --rate 1");
    let [ann, ..] = ["a", "b", "c"].map(|copy| {
        let client = CopyClient::new(plant.process(copy), token.trim());
        // This costs two minutes of her rate.
        eventually(|| block_on(client.catalog()).map_err(|error| error.to_string()));
        client
    });
    let stop = plant
        .site
        .command("set R02-M206.CMD=stop")
        .env("BATON_TOKEN", token.trim())
        .output()
        .unwrap();
    assert!(stop.status.success(), "{}", text(stop.stderr));
    assert!(block_on(ann.write(&[("R01-M206.TRIP", 1.0)])).unwrap().saved);
    for other in [("R02-M206.CMD", 1.0), (RECIPE, 5.0), ("NOTHING", 0.0)] {
        assert!(block_on(ann.write(&[other])).unwrap_err().is_busy());
    }
    assert_eq!(plant.site.value("R02-M206.CMD"), 0.0);
}

#[test]
fn a_write_in_chunks_is_judged_as_one_with_a_length() {
    let plant = Plant::start("");
    let token = plant.site.ok("token add ann --role operator --rate 1");
    let ann = CopyClient::new(plant.process("a"), token.trim());
    eventually(|| block_on(ann.catalog()).map_err(|error| error.to_string()));
    let status = |token: &str, point: &str, value: u8, padding: usize| {
        let parts =
            [r#"{"points":"#, &" ".repeat(padding), &format!(r#"{{"{point}":{value}}}}}"#), ""];
        let body = parts.map(|it| format!("{:x}\r\n{it}\r\n", it.len())).concat();
        let head = "POST /v1/write HTTP/1.1\r\nconnection: close\r\ntransfer-encoding: chunked";
        let request = format!("{head}\r\nauthorization: Bearer {token}\r\n\r\n{body}");
        let (mut stream, mut answer) =
            (TcpStream::connect(plant.socket("a")).unwrap(), String::new());
        stream.write_all(request.as_bytes()).unwrap();
        stream.read_to_string(&mut answer).unwrap();
        answer.split(' ').nth(1).unwrap().to_owned()
    };
    assert_eq!(status(token.trim(), "R02-M206.CMD", 0, 1), "200");
    assert_eq!(status(token.trim(), RECIPE, 5, 1), "429");
    assert_eq!(status(&plant.site.manifest().token, RECIPE, 5, 40_000), "200");
}
