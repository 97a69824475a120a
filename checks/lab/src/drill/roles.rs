//! Roles, so that one scenario fits any line, whichever copy happens to hold it.

use std::collections::BTreeMap;
use std::fmt;

use anyhow::{Context, Result};
use serde::Deserialize;

/// Some nodes of a line: roles or names, with spaces between.
#[derive(Clone, Debug, PartialEq, Deserialize)]
pub struct Who(pub String);

/// Who plays which role. It stays so through takeovers: `holder` is the copy that held the line
/// when the roles were given out.
#[derive(Clone, Debug, Default)]
pub struct Roles {
    /// The holder, and then the others in the line's order from there.
    copies: Vec<String>,
    gateways: Vec<String>,
    /// The gateways that take commands: one of each pair, and all that have no partner.
    pub writers: Vec<String>,
    /// By node.
    pub machines: BTreeMap<String, String>,
}

impl Who {
    pub(super) fn gateways() -> Self {
        Self("gateways".into())
    }
}

impl fmt::Display for Who {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.0)
    }
}

impl Roles {
    pub fn new(mut copies: Vec<String>, gateways: Vec<String>, holder: &str) -> Self {
        let position = copies.iter().position(|copy| copy == holder).unwrap_or(0);
        copies.rotate_left(position);
        Self { copies, gateways, ..Self::default() }
    }

    /// The names of the nodes meant. A word that begins with `-` takes nodes away again.
    pub fn names(&self, who: &Who) -> Result<Vec<String>> {
        let mut names = Vec::new();
        for word in who.0.split_whitespace() {
            let role = word.trim_start_matches('-');
            let nodes = self.nodes_in(role).with_context(|| {
                format!("this line has no `{role}`: see `baton drill --help` for the roles")
            })?;
            names.retain(|name| !nodes.contains(name));
            names.extend(nodes.into_iter().filter(|_| role == word));
        }
        Ok(names)
    }

    /// The name of the one node meant.
    pub fn name(&self, who: &Who) -> Result<String> {
        let one = <[_; 1]>::try_from(self.names(who)?).ok().map(|[name]| name);
        one.with_context(|| format!("`{who}` must be exactly one node"))
    }

    fn nodes_in(&self, role: &str) -> Option<Vec<String>> {
        let (copies, gateways) = (&self.copies[..], &self.gateways[..]);
        let spare = (copies.len() - 1) / 2;
        let numbered = |prefix, among: &[String]| {
            let number: usize = role.strip_prefix(prefix)?.parse().ok()?;
            Some(vec![among.get(number.checked_sub(1)?)?.clone()])
        };
        if let Some(role) = role.strip_prefix("machine-of-") {
            let struck: Vec<_> =
                self.nodes_in(role)?.iter().map(|it| self.machines.get(it)).collect();
            let beside =
                self.machines.iter().filter(|(_, machine)| struck.contains(&Some(machine)));
            return Some(beside.map(|(node, _)| node.clone()).collect());
        }
        let spares: Vec<_> =
            gateways.iter().filter(|it| !self.writers.contains(it)).cloned().collect();
        Some(match role {
            "holder" => copies[..1].into(),
            "standbys" => copies[1..].into(),
            "minority" => copies[1..=spare].into(),
            "too-many" => copies[1..=spare + 1].into(),
            "copies" => copies.into(),
            "gateways" => gateways.into(),
            "writers" => self.writers.clone(),
            "spares" => spares,
            "all" => [copies, gateways].concat(),
            _ if copies.iter().chain(gateways).any(|name| name == role) => vec![role.into()],
            _ => numbered("standby-", &copies[1..])
                .or(numbered("gateway-", gateways))
                .or(numbered("writer-", &self.writers))
                .or(numbered("spare-", &spares))?,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn names(copies: &str, who: &str) -> Option<String> {
        let words = |text: &str| text.split(' ').map(String::from).collect();
        let roles = Roles::new(words(copies), words("g1 g2"), "b");
        roles.names(&Who(who.into())).ok().map(|names| names.join(" "))
    }

    #[test]
    fn a_line_can_lose_its_minority_but_not_one_more() {
        for (copies, minority, too_many) in
            [("a b c", "c", "c a"), ("a b c d", "c", "c d"), ("a b c d e", "c d", "c d e")]
        {
            assert_eq!(names(copies, "minority").unwrap(), minority);
            assert_eq!(names(copies, "too-many").unwrap(), too_many);
        }
    }

    #[test]
    fn roles_and_names_add_and_subtract() {
        assert_eq!(names("a b c", "all -holder -gateway-2 a").unwrap(), "c g1 a");
        assert_eq!(names("a b c", "standby-3"), None);
    }
}
