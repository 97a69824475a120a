//! Gives nodes of a line's file other addresses, and leaves every other byte as it is.

use std::collections::BTreeMap;
use std::net::IpAddr;

use super::file::File;

/// The same file, with each of these addresses of its nodes replaced. It must have been checked.
pub fn with_addresses(text: &str, moves: &BTreeMap<IpAddr, IpAddr>) -> String {
    let file: File = toml::from_str(text).expect("the file has been checked");
    let mut written = Vec::from_iter(file.copy.iter().chain(&file.gateway).map(|it| &it.address));
    written.sort_by_key(|it| it.span().start);
    let (mut text, moved) = (text.to_owned(), |it| *moves.get(&it).unwrap_or(&it));
    for address in written.into_iter().rev().filter(|it| moves.contains_key(&it.get_ref().first()))
    {
        let new = match (moved(address.get_ref().first()), address.get_ref().second().map(moved)) {
            (first, Some(second)) => format!(r#"["{first}", "{second}"]"#),
            (first, None) => format!(r#""{first}""#),
        };
        text.replace_range(address.span(), &new);
    }
    text
}
