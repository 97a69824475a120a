//! Lists of tables, whether they are written as `[[unit.sensors]]` or as `sensors = [{ … }]`.

use toml_edit::{Array, InlineTable, Item, RawString, Table, TableLike, Value};

const INDENT: &str = "  ";

pub fn entries(list: Option<&Item>) -> Vec<&dyn TableLike> {
    match list {
        Some(Item::ArrayOfTables(all)) => all.iter().map(|it| it as _).collect(),
        Some(Item::Value(Value::Array(all))) => {
            all.iter().filter_map(|it| Some(it.as_inline_table()? as _)).collect()
        }
        _ => Vec::new(),
    }
}

pub fn entries_mut(list: Option<&mut Item>) -> Vec<&mut dyn TableLike> {
    match list {
        Some(Item::ArrayOfTables(all)) => all.iter_mut().map(|it| it as _).collect(),
        Some(Item::Value(Value::Array(all))) => {
            all.iter_mut().filter_map(|it| Some(it.as_inline_table_mut()? as _)).collect()
        }
        _ => Vec::new(),
    }
}

/// Adds an entry on a line of its own, below any comment that ends the list.
pub fn push(list: &mut Item, mut entry: InlineTable) {
    match list {
        Item::ArrayOfTables(all) => all.push(entry.into_table()),
        Item::Value(Value::Array(all)) => {
            let mut end = text(Some(all.trailing()));
            let has_comma = all.trailing_comma();
            if let Some(last) = all.iter_mut().last()
                && !has_comma
            {
                end.insert_str(0, &text(last.decor().suffix()));
                last.decor_mut().set_suffix("");
            }
            entry.fmt();
            let before = format!("{}\n{INDENT}", end.trim_end());
            all.push_formatted(Value::from(entry).decorated(before, ""));
            all.set_trailing_comma(true);
            all.set_trailing("\n");
        }
        _ => {}
    }
}

/// Evens the spaces in an entry whose keys have changed, unless it runs over several lines.
pub fn tidy(list: &mut Item, at: usize) {
    let entry = list.as_array_mut().and_then(|all| all.get_mut(at)?.as_inline_table_mut());
    if let Some(entry) =
        entry.filter(|it| !Value::from((**it).clone()).decorated("", "").to_string().contains('\n'))
    {
        entry.fmt();
    }
}

/// The comments on an entry's own lines go with it. Those above it stay, since they may speak of its neighbours too.
pub fn remove(list: &mut Item, at: usize) {
    match list {
        Item::ArrayOfTables(all) => {
            let above = text(all.remove(at).decor().prefix());
            if let Some(decor) = all.get_mut(at).map(Table::decor_mut)
                && above.contains('#')
            {
                decor.set_prefix(above + text(decor.prefix()).trim_start_matches('\n'));
            }
        }
        Item::Value(Value::Array(all)) => remove_inline(all, at),
        _ => {}
    }
}

/// What stands between two entries is kept as the second one's prefix.
fn remove_inline(all: &mut Array, at: usize) {
    let removed = all.remove(at);
    let before = text(removed.decor().prefix());
    let joined = |after: String| match (before.rsplit_once('\n'), after.split_once('\n')) {
        (Some((above, _)), Some((_, below))) => format!("{above}\n{below}"),
        (None, Some(_)) => after,
        (_, None) => before.clone(),
    };
    if let Some(next) = all.get_mut(at) {
        let prefix = joined(text(next.decor().prefix()));
        next.decor_mut().set_prefix(prefix);
    } else {
        all.set_trailing(joined(text(removed.decor().suffix()) + &text(Some(all.trailing()))));
    }
}

fn text(raw: Option<&RawString>) -> String {
    raw.and_then(RawString::as_str).unwrap_or_default().into()
}
