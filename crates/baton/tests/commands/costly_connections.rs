//! Connections that cost a copy much time, and make no request, keep nobody's write from being saved.

use std::io::{Read, Write};
use std::net::{Shutdown, SocketAddr, TcpStream};
use std::thread;

use tokio_rustls::rustls::{ClientConnection, StreamOwned};

use crate::harness::{PATIENCE, Plant, RECIPE, Site, allow_many_files, block_on, id};

/// Nearly as many as a viewer may have.
const CONNECTIONS_EACH: usize = 250;
/// Less than a request's head may have, and little enough to lie in a socket's buffer.
const BYTES_EACH: usize = 60 << 10;

type Stream = StreamOwned<ClientConnection, TcpStream>;

/// A connection to copy a on which one request has been answered, and another has begun.
fn connect(plant: &Plant, token: Option<&str>) -> Stream {
    let to: SocketAddr = plant.socket("a").parse().unwrap();
    let config = baton_files::tls::client(plant.process("a").authority.as_ref().unwrap());
    let tls = ClientConnection::new(config.into(), to.ip().into()).unwrap();
    let mut stream = StreamOwned::new(tls, TcpStream::connect(to).unwrap());
    stream.sock.set_nodelay(true).unwrap();
    let first = match token {
        Some(token) => format!("GET /v1/me HTTP/1.1\r\nauthorization: Bearer {token}\r\n\r\n"),
        None => "GET /icon.svg HTTP/1.1\r\n\r\n".into(),
    };
    stream.write_all(first.as_bytes()).unwrap();
    stream.read_exact(&mut [0]).unwrap();
    stream.write_all(b"POST /sign-in HTTP/1.1\r\ntransfer-encoding: chunked\r\n\r\n").unwrap();
    stream
}

/// Lawful TLS 1.3: as many key updates in a row as a copy takes, and then a chunk's length gets
/// one more leading zero.
fn key_updates(tls: &mut ClientConnection) -> Vec<u8> {
    let mut bytes = Vec::new();
    while bytes.len() < BYTES_EACH {
        for _ in 0..31 {
            tls.refresh_traffic_keys().unwrap();
        }
        tls.writer().write_all(b"0").unwrap();
        while tls.wants_write() {
            tls.write_tls(&mut bytes).unwrap();
        }
    }
    bytes
}

/// On many threads, since they cost as much to make as to read.
fn floods_for(streams: &mut [Stream]) -> Vec<Vec<u8>> {
    let each = streams.len().div_ceil(thread::available_parallelism().unwrap().get());
    let make = |some: &mut [Stream]| {
        // The plant's own threads come first.
        rustix::process::nice(10).unwrap();
        Vec::from_iter(some.iter_mut().map(|stream| key_updates(&mut stream.conn)))
    };
    thread::scope(|scope| {
        let makers = streams.chunks_mut(each).map(|some| scope.spawn(move || make(some)));
        Vec::from_iter(makers).into_iter().flat_map(|maker| maker.join().unwrap()).collect()
    })
}

/// Gives copy a several seconds of work at once, while every write needs it for a majority.
fn assert_writes_are_saved_beside(plant: &Plant, tokens: &[Option<&str>]) {
    allow_many_files();
    let operator = plant.client_as("a", "ann --role operator");
    plant.kill(&["b"]);
    let tokens = tokens.repeat(CONNECTIONS_EACH);
    let mut streams: Vec<_> = tokens.into_iter().map(|token| connect(plant, token)).collect();
    let floods = floods_for(&mut streams);
    for (stream, flood) in streams.iter_mut().zip(floods) {
        // A stranger has only half a minute, which a slow machine may have used up.
        drop(stream.sock.write_all(&flood));
    }
    for (client, who) in [(plant.client("c"), "another copy"), (operator, "a newcomer")] {
        let answer = block_on(client.write(&[(RECIPE, 2.0)]));
        assert!(answer.as_ref().is_ok_and(|written| written.saved), "{who}: {answer:?}");
    }
}

#[test]
fn strangers_who_send_key_updates_keep_no_write_from_its_majority() {
    assert_writes_are_saved_beside(&Plant::start_at(Site::alone(), "--tls"), &[None; 3]);
}

#[test]
fn viewers_who_send_key_updates_keep_no_write_from_its_majority() {
    let plant = Plant::start_at(Site::alone(), "--tls");
    let tokens = [1, 2, 3].map(|n| plant.site.ok(&format!("token add greedy{n} --role viewer")));
    assert_writes_are_saved_beside(&plant, &tokens.each_ref().map(|token| Some(token.trim())));
}

#[test]
fn a_copy_that_was_held_up_shakes_hands_only_with_the_clients_that_still_wait() {
    let plant = Plant::start("--tls");
    let to: SocketAddr = plant.socket("a").parse().unwrap();
    let greet = || {
        let config = baton_files::tls::client(plant.process("a").authority.as_ref().unwrap());
        let mut stream = TcpStream::connect(to).unwrap();
        stream.set_read_timeout(Some(PATIENCE)).unwrap();
        let mut tls = ClientConnection::new(config.into(), to.ip().into()).unwrap();
        tls.write_tls(&mut stream).unwrap();
        stream
    };
    plant.freeze("a");
    let (waiting, gone) = (greet(), Vec::from_iter((0..50).map(|_| greet())));
    for stream in &gone {
        stream.shutdown(Shutdown::Write).unwrap();
    }
    plant.supervisor.resume(&id("a")).unwrap();
    let is_answered = |mut stream: &TcpStream| stream.read_exact(&mut [0]).is_ok();
    assert!(is_answered(&waiting));
    assert_eq!(gone.iter().filter(|stream| is_answered(stream)).count(), 0);
}
