//! A token that is revoked ends everywhere, and takes no other with it.

use std::io::{BufRead, BufReader, Write};
use std::net::TcpStream;
use std::thread::{sleep, spawn};
use std::time::{Duration, Instant, SystemTime};

use baton_admin::client::{CopyClient, Error};

use crate::harness::{Plant, RECIPE, Remote, block_on, eventually};

/// A second for the copy to read the change, and five more.
const STREAMS_END_WITHIN: Duration = Duration::from_secs(6);

/// The lines of a watch, begun on a connection that another token has used.
fn watch_after(plant: &Plant, first: &str, watcher: &str) -> impl Iterator<Item = String> + use<> {
    let (mut stream, body) =
        (TcpStream::connect(plant.socket("a")).unwrap(), format!(r#"{{"points": ["{RECIPE}"]}}"#));
    let head = format!("authorization: Bearer {watcher}\r\ncontent-length: {}", body.len());
    write!(stream, "GET /v1/me HTTP/1.1\r\nauthorization: Bearer {first}\r\n\r\n").unwrap();
    write!(stream, "POST /v1/watch HTTP/1.1\r\n{head}\r\n\r\n{body}").unwrap();
    let mut lines = BufReader::new(stream).lines().map_while(Result::ok);
    assert!(lines.any(|line| line.starts_with("data:")));
    // A chunk of no length ends the answer.
    lines.take_while(|line| line != "0")
}

#[test]
fn a_watch_ends_with_its_own_token_whoever_used_its_connection_before() {
    let plant = Plant::start("");
    let [ann, bob] =
        ["ann", "bob"].map(|name| plant.site.ok(&format!("token add {name} --role viewer")));
    let anns = watch_after(&plant, bob.trim(), ann.trim());
    let bobs = watch_after(&plant, ann.trim(), bob.trim());
    plant.site.ok("token revoke ann");
    let revoked = Instant::now();
    assert!(block_on(CopyClient::new(plant.process("a"), ann.trim()).status()).is_err());

    let shows = |mut lines, value: f64| {
        assert!(block_on(plant.client("a").write(&[(RECIPE, value)])).unwrap().saved);
        let wanted = format!(r#""value":{value}"#);
        Iterator::any(&mut lines, |line: String| line.contains(&wanted))
    };
    assert!(!shows(anns, 73.25), "ann saw what was written after her token was revoked");
    assert!(revoked.elapsed() < STREAMS_END_WITHIN, "{:?}", revoked.elapsed());
    assert!(shows(bobs, 74.25));
}

#[test]
fn a_token_is_refused_everywhere_within_a_second_of_its_expiry_and_its_watch_ends_within_five_more()
{
    let plant = Plant::start("");
    let added = plant.site.json("token add ann --role viewer --expires-in 8s");
    let [token, expires] = ["token", "expires"].map(|field| added[field].as_str().unwrap());
    // The report leaves the fraction of a second out.
    let expires = humantime::parse_rfc3339(expires).unwrap() + Duration::from_secs(1);
    let watch = watch_after(&plant, token, token);
    let watch = spawn(|| watch.count());
    // A token expires by the wall clock, which may be set back while we sleep.
    while let Ok(left) = expires.duration_since(SystemTime::now()) {
        sleep(left);
    }
    for copy in ["a", "b", "c"] {
        let answer = block_on(CopyClient::new(plant.process(copy), token).status());
        assert!(matches!(answer, Err(Error::Refused { status: 401, .. })), "{answer:?}");
    }
    sleep(STREAMS_END_WITHIN - Duration::from_secs(1));
    assert!(watch.is_finished(), "the watch goes on");
}

#[test]
fn a_revocation_that_misses_a_host_fails_names_it_and_can_be_repeated() {
    let remote = Remote::start("");
    let site = &remote.site;
    // Without this key, tokens travel only in the shares.
    std::fs::remove_file(site.path("plant/plant.key")).unwrap();
    let token =
        site.ok(&format!("token add ann --role operator {}", remote.carrying_to(&[1, 2, 3])));
    let manifest = site.manifest();
    let accepted = || -> Vec<_> {
        let accepts = |copy| block_on(CopyClient::new(copy, token.trim()).status()).is_ok();
        manifest.copies("line-01").map(accepts).collect()
    };
    eventually(|| (accepted() == [true; 3]).then_some(()).ok_or("the new token".into()));

    let missed = format!("may still work at line-01/b ({}):", site.address(2));
    site.fails(&format!("token revoke ann {}", remote.carrying_to(&[1, 3])), &missed);
    assert_eq!(accepted(), [false, true, false]);
    site.fails("token revoke anne", "no token for anne");

    site.ok(&format!("token revoke ann {}", remote.carrying_to(&[2])));
    assert_eq!(accepted(), [false; 3]);
    site.fails("token revoke ann", "no token for ann");
}

#[test]
fn a_revocation_does_without_the_word_of_a_stopped_copy_but_not_of_a_frozen_one() {
    // With TLS, a frozen copy seems to take no connection.
    let plant = Plant::start("--tls");
    plant.site.ok("token add ann --role operator");
    plant.freeze("c");
    plant.site.fails("token revoke ann", "may still work at line-01/c");
    plant.kill(&["c"]);
    plant.site.ok("token revoke ann");
}

#[test]
fn a_request_whose_body_comes_after_its_token_was_revoked_is_refused() {
    let plant = Plant::start("");
    let token = plant.site.ok("token add ann --role viewer");
    eventually(|| {
        let status = block_on(CopyClient::new(plant.process("a"), token.trim()).status());
        status.map_err(|error| error.to_string())
    });
    let body = format!(r#"{{"points": ["{RECIPE}"]}}"#);
    let head = format!("authorization: Bearer {}\r\ncontent-length: {}", token.trim(), body.len());
    let begun = ["read", "watch"].map(|call| {
        let mut stream = TcpStream::connect(plant.socket("a")).unwrap();
        write!(stream, "POST /v1/{call} HTTP/1.1\r\n{head}\r\n\r\n").unwrap();
        stream
    });
    plant.site.ok("token revoke ann");
    for mut stream in begun {
        // The copy may have closed the connection by now, which is as good.
        _ = stream.write_all(body.as_bytes());
        let answer = BufReader::new(stream).lines().next().and_then(Result::ok);
        assert!(!answer.unwrap_or_default().contains("200"), "it is served");
    }
}
