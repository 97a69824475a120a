//! A node's TCP port.

use std::net::{TcpListener, TcpStream};
use std::time::Duration;

use baton_model::Sockets;
use baton_os::ports::Listeners;

#[tokio::test]
async fn hundreds_of_clients_connect_while_a_node_is_too_busy_to_accept_any() {
    let address = TcpListener::bind("127.0.0.1:0").unwrap().local_addr().unwrap();
    let _listeners = Listeners::open(Sockets::new(address, None)).unwrap();
    let connect = |_| TcpStream::connect_timeout(&address, Duration::from_secs(5)).ok();
    assert_eq!(Vec::from_iter((0..500).map_while(connect)).len(), 500);
}
