//! Who we are, our endpoints and our limits.

use baton_api::{AdapterSettings, MAX_BATCH};
use baton_model::OpcUa;
use opcua::crypto::SecurityPolicy;
use opcua::server::{
    ANONYMOUS_USER_TOKEN_ID, Limits, OperationalLimits, ServerBuilder, ServerEndpoint,
};
use opcua::types::{
    ApplicationDescription, ApplicationType, BuildInfo, EndpointDescription, MessageSecurityMode,
    profiles,
};

use crate::certificates::Certificates;
use crate::library::Upstream;
use crate::sessions::{LONGEST_TIMEOUT, MOST_SESSIONS};
use crate::subscriptions::MOST_SUBSCRIPTIONS;
use crate::transport::POLICIES;
use crate::transport::chunk::MAX_MESSAGE;
use crate::transport::messages::MOST_NODES;
use crate::users;
use crate::weights::MOST_REFERENCES_OF_A_NODE;

const PRODUCT_URI: &str = "urn:baton";
/// Of each session. A client that is refused one browses fewer nodes at once.
const MOST_CONTINUATION_POINTS: usize = 256;

/// What the library is told. It has no key, and one endpoint, which is for us.
pub fn of(
    adapter: &AdapterSettings,
    upstream: &Upstream,
    certificates: &Certificates,
) -> ServerBuilder {
    let endpoint = ServerEndpoint::new_none(&upstream.path, &[ANONYMOUS_USER_TOKEN_ID.into()]);
    ServerBuilder::new()
        .application_name(application_name(adapter, &adapter.copy))
        .application_uri(application_uri(adapter, &adapter.copy))
        .product_uri(PRODUCT_URI)
        .build_info(BuildInfo {
            product_uri: PRODUCT_URI.into(),
            product_name: "Baton".into(),
            software_version: env!("CARGO_PKG_VERSION").into(),
            ..BuildInfo::default()
        })
        .host(upstream.socket.ip().to_string())
        .discovery_urls(adapter.opcua.iter().map(OpcUa::url).collect())
        .pki_dir(&certificates.clients)
        .max_secure_channel_token_lifetime_ms(u32::MAX)
        .max_session_timeout_ms(LONGEST_TIMEOUT.as_millis() as u64)
        .limits(limits())
        .add_endpoint("inside", endpoint)
}

/// What names a copy among all OPC UA applications.
pub fn application_uri(adapter: &AdapterSettings, copy: &str) -> String {
    format!("urn:baton:{}:{copy}", adapter.line)
}

pub fn application_name(adapter: &AdapterSettings, copy: &str) -> String {
    format!("Baton {} {copy}", adapter.line)
}

/// Every server of the redundant set, with ours first.
pub fn applications(adapter: &AdapterSettings) -> Vec<ApplicationDescription> {
    let mut copies: Vec<_> = adapter.copies.iter().zip(&adapter.opcua_of_copies).collect();
    copies.sort_by_key(|&(copy, _)| *copy != adapter.copy);
    copies.into_iter().map(|(copy, &config)| application(adapter, copy, config)).collect()
}

pub fn application(adapter: &AdapterSettings, copy: &str, config: OpcUa) -> ApplicationDescription {
    let url = |socket| OpcUa { socket, ..config }.url().into();
    ApplicationDescription {
        application_uri: application_uri(adapter, copy).into(),
        product_uri: PRODUCT_URI.into(),
        application_name: application_name(adapter, copy).into(),
        application_type: ApplicationType::Server,
        discovery_urls: Some(config.sockets().all().map(url).collect()),
        ..Default::default()
    }
}

pub fn has_plain_endpoint(config: OpcUa) -> bool {
    config.sockets().are_loopback()
}

/// Those that clients are offered, the strongest first.
pub fn endpoints(
    config: OpcUa,
    common: &EndpointDescription,
) -> impl Iterator<Item = EndpointDescription> {
    let secure = POLICIES.into_iter().zip(1..=3).rev();
    let plain = has_plain_endpoint(config).then_some((SecurityPolicy::None, 0));
    secure.chain(plain).map(|(policy, security_level)| EndpointDescription {
        security_mode: match policy {
            SecurityPolicy::None => MessageSecurityMode::None,
            _ => MessageSecurityMode::SignAndEncrypt,
        },
        security_policy_uri: policy.to_uri().into(),
        user_identity_tokens: Some(users::policies(policy == SecurityPolicy::None)),
        transport_profile_uri: profiles::TRANSPORT_PROFILE_URI_BINARY.into(),
        security_level,
        ..common.clone()
    })
}

fn limits() -> Limits {
    Limits {
        max_array_length: MOST_NODES,
        max_message_size: MAX_MESSAGE,
        max_chunk_count: 0,
        // We make room before it is full, but one that we were cut off from making is its alone.
        max_sessions: 2 * MOST_SESSIONS,
        max_browse_continuation_points: MOST_CONTINUATION_POINTS,
        operational: OperationalLimits {
            max_nodes_per_read: MOST_NODES,
            max_nodes_per_write: MAX_BATCH,
            max_nodes_per_register_nodes: MOST_NODES,
            max_monitored_items_per_call: MOST_NODES,
            max_nodes_per_translate_browse_paths_to_node_ids: 1000,
            max_subscriptions_per_call: MOST_SUBSCRIPTIONS,
            max_references_per_browse_node: MOST_REFERENCES_OF_A_NODE,
            ..OperationalLimits::default()
        },
        ..Limits::default()
    }
}

#[cfg(test)]
mod tests {
    use baton_model::ClientCertificates;
    use opcua::types::UserTokenType;

    use super::*;

    #[test]
    fn only_on_loopback_is_there_an_endpoint_without_encryption_or_a_token() {
        let is_lax = |endpoint: &EndpointDescription| {
            let mut policies = endpoint.user_identity_tokens.iter().flatten();
            endpoint.security_mode != MessageSecurityMode::SignAndEncrypt
                || policies.any(|policy| policy.token_type != UserTokenType::UserName)
        };
        let lax_at = |address: [u8; 4]| {
            let socket = (address, 4840).into();
            let config = OpcUa {
                socket,
                second_address: None,
                client_certificates: ClientCertificates::Any,
            };
            endpoints(config, &Default::default()).filter(is_lax).count()
        };
        assert_eq!(lax_at([10, 0, 0, 1]), 0);
        assert_eq!(lax_at([127, 0, 0, 1]), 1);
    }
}
