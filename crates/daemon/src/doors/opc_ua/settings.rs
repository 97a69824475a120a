//! What the library is told: who we are, our endpoints and our limits.

use std::net::IpAddr;

use baton_model::ClientCertificates;
use baton_points::MAX_BATCH;
use opcua::crypto::SecurityPolicy;
use opcua::server::{
    ANONYMOUS_USER_TOKEN_ID, Limits, OperationalLimits, ServerBuilder, ServerEndpoint,
    SubscriptionLimits,
};
use opcua::types::{BuildInfo, MessageSecurityMode};

use super::Door;
use super::certificates::{application_name, application_uri};

const PRODUCT_URI: &str = "urn:baton";
/// The most nodes in a request to read or monitor: a whole line of the usual size, and to spare.
pub const MOST_NODES: usize = 65_535;

/// Those that the standard has not withdrawn.
const POLICIES: [SecurityPolicy; 3] = [
    SecurityPolicy::Basic256Sha256,
    SecurityPolicy::Aes128Sha256RsaOaep,
    SecurityPolicy::Aes256Sha256RsaPss,
];

pub fn of(door: &Door) -> ServerBuilder {
    let (line, Door { me, config, certificates, .. }) = (door.service.line(), door);
    let socket = config.socket.to_string();
    let (host, _port) = socket.rsplit_once(':').expect("a socket's address ends in its port");
    let builder = ServerBuilder::new()
        .application_name(application_name(line, *me))
        .application_uri(application_uri(line, *me))
        .product_uri(PRODUCT_URI)
        .build_info(BuildInfo {
            product_uri: PRODUCT_URI.into(),
            product_name: "Baton".into(),
            software_version: env!("CARGO_PKG_VERSION").into(),
            ..BuildInfo::default()
        })
        .host(host)
        .port(config.socket.port())
        .discovery_urls(vec![config.url()])
        .pki_dir(&certificates.clients)
        .certificate_path(&certificates.own)
        .private_key_path(&certificates.key)
        .trust_client_certs(config.client_certificates == ClientCertificates::Any)
        .check_cert_time(true)
        .limits(limits());
    endpoints(config.socket.ip()).fold(builder, |builder, endpoint| {
        builder.add_endpoint(endpoint.security_policy.clone(), endpoint)
    })
}

fn endpoints(address: IpAddr) -> impl Iterator<Item = ServerEndpoint> {
    let secure =
        |policy| ServerEndpoint::new("/", policy, MessageSecurityMode::SignAndEncrypt, &[]);
    let plain = || ServerEndpoint::new_none("/", &[ANONYMOUS_USER_TOKEN_ID.into()]);
    POLICIES.map(secure).into_iter().chain(address.is_loopback().then(plain))
}

fn limits() -> Limits {
    Limits {
        max_array_length: MOST_NODES,
        max_message_size: 16 << 20,
        max_chunk_count: 0,
        // A session outlives its connection by up to a minute, and an idle one is small.
        max_sessions: 4096,
        subscriptions: SubscriptionLimits {
            max_subscriptions_per_session: 100,
            max_monitored_items_per_sub: MOST_NODES,
            max_monitored_item_queue_size: 100,
            // The library drops a publication that is too large, and the oldest of too many.
            max_notifications_per_publish: 1000,
            max_queued_notifications: 200,
            ..SubscriptionLimits::default()
        },
        operational: OperationalLimits {
            max_nodes_per_read: MOST_NODES,
            max_nodes_per_write: MAX_BATCH,
            max_nodes_per_register_nodes: MOST_NODES,
            max_monitored_items_per_call: MOST_NODES,
            max_nodes_per_translate_browse_paths_to_node_ids: 1000,
            max_subscriptions_per_call: 100,
            ..OperationalLimits::default()
        },
        ..Limits::default()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_on_loopback_is_there_an_endpoint_without_encryption_or_a_token() {
        let is_lax = |endpoint: &ServerEndpoint| {
            endpoint.message_security_mode() != MessageSecurityMode::SignAndEncrypt
                || !endpoint.user_token_ids.is_empty()
        };
        assert_eq!(endpoints([10, 0, 0, 1].into()).filter(is_lax).count(), 0);
        assert_eq!(endpoints([127, 0, 0, 1].into()).filter(is_lax).count(), 1);
    }
}
