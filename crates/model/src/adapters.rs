//! The optional adapters of a line: how SCADA and historians reach it.

use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use serde::{Deserialize, Serialize};

/// Which applications may open a secure OPC UA channel. Their users need a token either way.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum ClientCertificates {
    /// Those whose certificate an engineer has approved.
    Trusted,
    /// All, as with HTTPS.
    Any,
}

/// Where one copy serves OPC UA, and to whom.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct OpcUa {
    /// Its address.
    pub socket: SocketAddr,
    /// Its copy's address on a second network, where it listens too.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub second_address: Option<IpAddr>,
    /// The applications that it talks to.
    pub client_certificates: ClientCertificates,
}

impl OpcUa {
    /// Everywhere that it listens.
    pub fn sockets(&self) -> crate::Sockets {
        crate::Sockets::new(self.socket, self.second_address)
    }

    /// What a client connects to.
    pub fn url(&self) -> String {
        format!("opc.tcp://{}", self.socket)
    }
}

/// Where the holder publishes the line's points, as a Sparkplug B edge node.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Mqtt {
    /// The broker.
    pub broker: Broker,
    /// Sparkplug's group id. The edge node's id is the line's name.
    pub group: String,
    /// How often changes are published.
    pub interval: Duration,
}

/// How much of the line's past each copy's history keeps.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Retention {
    /// Counted as recorded and not by the calendar, so that a wrong clock deletes nothing.
    pub seconds: u64,
    /// The most that it takes of its disk.
    pub bytes: u64,
}

/// The address of an MQTT broker.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Broker {
    /// A host name or an IP address.
    pub host: String,
    /// Its TCP port.
    pub port: u16,
    /// Whether it speaks TLS.
    pub tls: bool,
}

impl Broker {
    /// Reads `mqtt://HOST[:PORT]` or `mqtts://HOST[:PORT]`.
    pub(crate) fn from_url(url: &str) -> Option<Self> {
        let (tls, usual_port, rest) = match url.split_once("://")? {
            ("mqtt", rest) => (false, 1883, rest),
            ("mqtts", rest) => (true, 8883, rest),
            _ => return None,
        };
        let (host, port) = match rest.rsplit_once(':').filter(|_| !rest.ends_with(']')) {
            Some((host, port)) => (host, port.parse().ok().filter(|&port| port != 0)?),
            None => (rest, usual_port),
        };
        let is_name = |host: &&str| {
            !host.is_empty() && host.chars().all(|c| c.is_ascii_alphanumeric() || ".-".contains(c))
        };
        let host = match host.strip_prefix('[') {
            Some(rest) => rest.strip_suffix(']').filter(|host| host.parse::<IpAddr>().is_ok())?,
            None => Some(host).filter(is_name)?,
        };
        Some(Self { host: host.into(), port, tls })
    }

    pub(crate) fn is_loopback(&self) -> bool {
        self.host == "localhost" || self.host.parse().is_ok_and(|ip: IpAddr| ip.is_loopback())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_broker_is_a_scheme_a_host_and_perhaps_a_port() {
        let read = |url| Broker::from_url(url).map(|b| format!("{} {} {}", b.host, b.port, b.tls));
        assert_eq!(read("mqtt://localhost").unwrap(), "localhost 1883 false");
        assert_eq!(read("mqtts://[::1]").unwrap(), "::1 8883 true");
        assert_eq!(read("mqtts://10.0.0.9:443").unwrap(), "10.0.0.9 443 true");
        for url in ["localhost", "http://a", "mqtt://", "mqtt://a:0", "mqtt://u:p@a", "mqtt://a/b"]
        {
            assert_eq!(read(url), None, "{url}");
        }
    }
}
