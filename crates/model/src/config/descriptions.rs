//! What people call their tags. A [`Line`](crate::Line) keeps none of it, so a client reads the file.

use std::collections::BTreeMap;

/// The description of each tag that has one.
pub struct Descriptions(BTreeMap<String, String>);

impl Descriptions {
    /// Those in the text of a line's file.
    pub fn in_file(text: &str) -> Self {
        let described = super::entries(text).into_iter().filter_map(|((_, tag), keys)| {
            let value: toml::Value = keys.get("description")?.parse().ok()?;
            Some((tag, value.as_str()?.to_owned()))
        });
        Self(described.collect())
    }

    /// A point's, or an empty text. A motor's points, such as `M1.CMD`, have its actuator's.
    pub fn of(&self, point: &str) -> &str {
        let tag = point.split_once('.').map_or(point, |(block, _)| block);
        self.0.get(tag).map_or("", String::as_str)
    }
}
