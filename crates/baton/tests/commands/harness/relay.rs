//! Stands between the commands and the copies, so that a test can say what becomes of a request.

use std::io::{self, BufRead, BufReader, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::sync::Arc;
use std::thread;

use super::Plant;

/// One request. If it is dropped, its client is hung up on.
pub struct Relayed {
    head: String,
    body: Vec<u8>,
    client: TcpStream,
    copy: String,
}

impl Relayed {
    fn read(client: TcpStream, copy: String) -> Option<Self> {
        let mut reader = BufReader::new(&client);
        let lines = reader.by_ref().lines().map_while(Result::ok);
        let head: Vec<_> = lines.take_while(|line| !line.is_empty()).collect();
        let length = head.iter().find_map(|line| line.strip_prefix("content-length: "));
        let mut body = vec![0; length.map_or(0, |length| length.parse().unwrap())];
        reader.read_exact(&mut body).ok()?;
        Some(Self { head: head.join("\r\n"), body, client, copy })
    }

    /// Whether it begins so, as in `POST /v1/write`.
    pub fn is(&self, call: &str) -> bool {
        self.head.starts_with(call)
    }

    /// Whether it is for the copy at this socket.
    pub fn is_for(&self, socket: &str) -> bool {
        self.copy == socket
    }

    pub fn has_key(&self) -> bool {
        self.head.contains(baton_api::KEY_HEADER)
    }

    /// Waits until its client has given it up.
    pub fn await_hang_up(&self) {
        drop(io::copy(&mut &self.client, &mut io::sink()));
    }

    /// Gives it to its copy, and the answer to its client.
    pub fn pass(mut self) {
        drop(self.deliver().and_then(|mut copy| io::copy(&mut copy, &mut self.client)));
    }

    /// Gives it to its copy, and the answer to nobody.
    pub fn lose_answer(&self) {
        io::copy(&mut self.deliver().unwrap(), &mut io::sink()).unwrap();
    }

    /// Answers in the copy's place. More of the body can be written to what is returned.
    pub fn answer(mut self, status: u16, body: &str) -> TcpStream {
        drop(write!(self.client, "HTTP/1.1 {status} \r\nconnection: close\r\n\r\n{body}"));
        self.client
    }

    fn deliver(&self) -> io::Result<TcpStream> {
        let mut copy = TcpStream::connect(&self.copy)?;
        let head = format!("{}\r\nconnection: close\r\n\r\n", self.head);
        copy.write_all(&[head.as_bytes(), &self.body].concat())?;
        Ok(copy)
    }
}

impl Plant {
    /// From now on, `handle` gets every request of a command with `--plant relayed`.
    pub fn relay(&self, handle: impl Fn(Relayed) + Send + Sync + 'static) {
        let (mut manifest, handle) = (self.site.manifest(), Arc::new(handle));
        for process in manifest.processes.iter_mut().filter(|process| process.http.is_some()) {
            let listener = TcpListener::bind((process.address, 0)).unwrap();
            let (copy, handle) = (self.socket(&process.id).to_owned(), handle.clone());
            process.http = Some(format!("http://{}", listener.local_addr().unwrap()));
            thread::spawn(move || {
                for client in listener.incoming().flatten() {
                    let (copy, handle) = (copy.clone(), handle.clone());
                    thread::spawn(move || Relayed::read(client, copy).map(&*handle));
                }
            });
        }
        manifest.save(&self.site.path("relayed")).unwrap();
    }
}
