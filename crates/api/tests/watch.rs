//! The client's end of a watch, against a copy that falls silent.

use std::io::{Read, Write};
use std::net::TcpListener;
use std::thread;
use std::time::Duration;

use baton_api::WatchRequest;
use baton_api::client::{CopyClient, Endpoint, Error};
use tokio::time::timeout;

#[tokio::test]
async fn silence_is_noticed_by_a_caller_who_keeps_giving_up_the_wait() {
    let copy = TcpListener::bind("127.0.0.1:0").unwrap();
    let root = format!("http://{}", copy.local_addr().unwrap());
    let _open_connection = thread::spawn(move || {
        let (mut stream, _) = copy.accept().unwrap();
        assert!(stream.read(&mut [0; 4096]).unwrap() > 0);
        stream.write_all(b"HTTP/1.1 200 OK\r\n\r\n").unwrap();
        stream
    });
    let endpoint = Endpoint {
        id: "a".into(),
        root,
        authority: String::new(),
        certified_since: None,
        from: None,
        second: None,
        audience: None,
    };
    let request = WatchRequest { points: Vec::new(), every_ms: None };
    let mut watch = CopyClient::new(endpoint, "token").watch(&request).await.unwrap();

    for _ in 0..50 {
        if let Ok(news) = timeout(Duration::from_millis(100), watch.next()).await {
            assert!(matches!(news, Err(Error::NoAnswer(why)) if why.contains("silent")));
            return;
        }
    }
    panic!("five seconds of silence went unnoticed");
}
