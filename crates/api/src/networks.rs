//! What a copy says of its line's two networks.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// One network of a line that has two.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct NetworkStatus {
    /// 1 for that of each node's first address, and 2 for the other.
    pub network: u8,
    /// Where it carries nothing while the other does, as this copy and the gateways find.
    pub silent: Vec<SilentLink>,
    /// The nodes that depend on the other: they have no address on this one, or write for a pair with no spare.
    pub absent: Vec<String>,
}

/// One direction between two nodes.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
pub struct SilentLink {
    /// The node that is not heard.
    pub from: String,
    /// The node that does not hear it.
    pub to: String,
}

impl NetworkStatus {
    /// Where it is silent, in a few words that point at the cable or the switch. None if all is well.
    pub fn trouble(&self) -> Option<String> {
        let Self { network, silent, .. } = self;
        let SilentLink { from, to } = silent.first()?;
        let is_on_all = |node: &&String| silent.iter().all(|l| [&l.from, &l.to].contains(node));
        let place = match [from, to].into_iter().filter(is_on_all).collect::<Vec<_>>()[..] {
            _ if silent.len() == 1 => format!("from {from} to {to}"),
            [one] => format!("at {one}"),
            [one, other] => format!("between {one} and {other}"),
            _ => "at several nodes".into(),
        };
        Some(format!("network {network} is silent {place}"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn trouble(links: &[(&str, &str)]) -> Option<String> {
        let link = |&(from, to): &(&str, &str)| SilentLink { from: from.into(), to: to.into() };
        NetworkStatus { network: 2, silent: links.iter().map(link).collect(), absent: Vec::new() }
            .trouble()
    }

    #[test]
    fn the_trouble_names_the_node_that_all_silent_links_share() {
        assert_eq!(trouble(&[]), None);
        assert_eq!(trouble(&[("a", "b")]).unwrap(), "network 2 is silent from a to b");
        assert!(trouble(&[("a", "g1"), ("g1", "a")]).unwrap().ends_with("between a and g1"));
        assert!(trouble(&[("a", "g1"), ("g1", "a"), ("b", "g1")]).unwrap().ends_with("at g1"));
        assert!(trouble(&[("a", "g1"), ("b", "g2")]).unwrap().ends_with("at several nodes"));
    }
}
