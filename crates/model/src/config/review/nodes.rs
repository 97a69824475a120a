//! Stand-ins for nodes. Every unit needs its gateway, so a faulty node is replaced, and not just set aside.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};
use std::ops::Range;

use toml::de::{DeArray, DeValue};

use super::tree::{self, Node, Step};

/// A span that holds no byte, so that no mistake is ever found in what is put there.
const NOWHERE: Range<usize> = usize::MAX..usize::MAX;
const LEAST: [(&str, usize); 3] = [("copy", 3), ("gateway", 1), ("unit", 0)];

pub fn is_node(path: &[Step]) -> bool {
    matches!(path, [Step::Key(list), Step::Index(_)] if list == "copy" || list == "gateway")
}

/// Makes nodes with nothing wrong. They are only ever checked, and never run.
pub struct StandIns {
    made: u16,
    /// A line's nodes are all of one family.
    is_ipv6: bool,
}

impl StandIns {
    pub fn for_line(root: &Node<'_>) -> Self {
        let copies = root.get_ref().get("copy").and_then(|it| it.get_ref().as_array());
        let first = copies.into_iter().flatten().find_map(|copy| {
            let address = copy.get_ref().get("address")?;
            address.get_ref().get(0).unwrap_or(address).get_ref().as_str()?.parse::<IpAddr>().ok()
        });
        Self { made: 0, is_ipv6: first.is_some_and(|it| it.is_ipv6()) }
    }

    pub fn make<'a>(&mut self, name: Option<&str>, span: Range<usize>) -> Node<'a> {
        self.made += 1;
        let mut node = tree::empty_table(span.clone());
        let name = name.map_or_else(|| format!("stand-in-{}", self.made), str::to_owned);
        tree::set(&mut node, "name", DeValue::String(name.into()), span);
        let [high, low] = self.made.to_be_bytes();
        let address = match self.is_ipv6 {
            true => Ipv6Addr::new(0x2001, 0xdb8, 0xffff, 0, 0, 0, 0, self.made).to_string(),
            false => Ipv4Addr::new(127, 255, high, low).to_string(),
        };
        tree::set(&mut node, "address", DeValue::String(address.into()), NOWHERE);
        node
    }
}

pub fn is_stand_in(node: &Node<'_>) -> bool {
    node.get_ref().get("address").is_some_and(|it| it.span() == NOWHERE)
}

/// Gives the line as many nodes as it must have.
pub fn fill(root: &mut Node<'_>, stand_ins: &mut StandIns) {
    for (key, least) in LEAST {
        let given = root.get_ref().get(key).map(|it| it.get_ref().as_array());
        let Some(count) = given.map_or(Some(0), |list| list.map(|it| it.len())) else { continue };
        if given.is_none() {
            tree::set(root, key, DeValue::Array(DeArray::new()), NOWHERE);
        }
        if let Some(DeValue::Array(list)) = list_mut(root, key) {
            for _ in count..least {
                list.push(stand_ins.make(None, NOWHERE));
            }
        }
    }
}

/// Lets every gateway do without devices, since what showed that it simulates may have been set aside.
pub fn excuse_gateways(root: &mut Node<'_>) {
    let Some(DeValue::Array(list)) = list_mut(root, "gateway") else { return };
    for gateway in list.as_mut().iter_mut().filter(|it| it.get_ref().get("simulate").is_none()) {
        tree::set(gateway, "simulate", DeValue::Boolean(true), NOWHERE);
    }
}

fn list_mut<'a, 'b>(root: &'b mut Node<'a>, key: &str) -> Option<&'b mut DeValue<'a>> {
    tree::get_mut(root, &[Step::Key(key.into())]).map(Node::get_mut)
}
