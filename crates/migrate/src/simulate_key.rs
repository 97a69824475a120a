//! The one edit that an old line's file needs. The first releases simulated any gateway that had no devices, and now
//! the file must say so.

use std::path::Path;

use baton_model::Line;
use toml::de::{DeTable, DeValue};

/// The text with `simulate = true` for each such gateway, if that is all that keeps it from being a line.
pub fn mended(path: &Path, text: &str) -> Option<String> {
    Line::parse_at(path, text).err()?;
    let file = DeValue::Table(DeTable::parse(text).ok()?.into_inner());
    let tables = |key| file.get(key).and_then(|it| it.get_ref().as_array()).into_iter().flatten();
    let mut mended = text.to_owned();
    for gateway in tables("gateway").rev().filter(|it| it.get_ref().get("simulate").is_none()) {
        let name = gateway.get_ref().get("name")?;
        let mut served = tables("modbus").filter_map(|it| it.get_ref().get("gateway"));
        if !served.any(|it| it.get_ref().as_str() == name.get_ref().as_str()) {
            let is_inline = text[gateway.span()].starts_with('{');
            let key = if is_inline { ", simulate = true" } else { "\nsimulate = true" };
            mended.insert_str(name.span().end, key);
        }
    }
    Line::parse_at(path, &mended).is_ok().then_some(mended)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn file(gateway: &str) -> String {
        format!(
            "name = 'bar' # The bar.
             copy = [{{ name = 'a', address = '::1' }}, {{ name = 'b', address = '::2' }}, {{ name = 'c', address = '::3' }}]
             {gateway}
             [[unit]]
             name = 'T'
             gateways = ['g1']
             actuators = [{{ name = 'P', safe = 0 }}]"
        )
    }

    #[test]
    fn a_gateway_without_devices_is_marked_as_simulated_in_either_kind_of_table() {
        for (table, key) in [
            ("gateway = [{ name = 'g1'^, address = '::4' }]", ", simulate = true"),
            ("[[gateway]]\r\naddress = '::4'\r\nname = 'g1'^ # Ours.", "\nsimulate = true"),
        ] {
            let [before, after] = ["", key].map(|it| file(&table.replace('^', it)));
            assert_eq!(mended(Path::new("line.toml"), &before), Some(after.clone()));
            assert_eq!(mended(Path::new("line.toml"), &after), None);
        }
    }
}
