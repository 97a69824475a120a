//! A batch's start that has a lot or a formula. Those are texts, which no point holds, so it goes as a batch's order.

use std::collections::BTreeMap;

use baton_api::client::{CopyClient, Error};
use baton_api::{BatchOrder, BatchUnit, Reason};
use baton_model::PointId;
use opcua::types::{AttributeId, NumericRange, StatusCode, Variant, WriteValue};

use crate::transport::Result;
use crate::tree::{Node, Tree};
use crate::values;

/// The write of a `Lot` or a `Formula`.
pub struct Text {
    node: Node,
    /// The point that it belongs to.
    pub start: PointId,
    /// An empty one stands for none.
    text: Result<String>,
}

#[derive(Clone)]
pub struct Start {
    /// `UNIT-RECIPE`.
    tag: String,
    number: u32,
    lot: Option<String>,
    formula: Option<String>,
    parameters: BTreeMap<String, f64>,
    units: BTreeMap<String, String>,
}

impl Text {
    pub fn of(tree: &Tree, write: &WriteValue) -> Option<Self> {
        let node = tree.find(&write.node_id)?;
        let (Node::Lot(start) | Node::Formula(start)) = node else { return None };
        let text = match &write.value.value {
            _ if write.attribute_id != AttributeId::Value as u32 => Err(StatusCode::BadNotWritable),
            _ if write.index_range != NumericRange::None || !write.value.status().is_good() => {
                Err(StatusCode::BadWriteNotSupported)
            }
            Some(Variant::String(text)) => Ok(text.as_ref().into()),
            _ => Err(StatusCode::BadTypeMismatch),
        };
        Some(Self { node, start, text })
    }
}

impl Start {
    /// A request with texts must have the start that they belong to, and no other point but that recipe's parameters.
    pub fn of(tree: &Tree, texts: &[Text], points: &[Result<(String, f64)>]) -> Result<Self> {
        let (invalid, start) = (StatusCode::BadInvalidArgument, texts[0].start);
        let (mut lot, mut formula) = (None, None);
        for Text { node, start: its, text } in texts {
            let place = if matches!(node, Node::Lot(_)) { &mut lot } else { &mut formula };
            if *its != start || place.replace(text.clone()?).is_some() {
                return Err(invalid);
            }
        }
        let (tag, _) = tree.catalog.point(start).name.split_once('.').ok_or(invalid)?;
        let mut parameters = BTreeMap::new();
        for point in points {
            let (name, value) = point.as_ref().or(Err(invalid))?;
            match name.split_once('.') {
                Some((block, end)) if block == tag => parameters.insert(end.to_owned(), *value),
                _ => return Err(invalid),
            };
        }
        let number = parameters.remove("START").ok_or(invalid)? as u32;
        let unit_of = |name: &String| {
            let point = tree.catalog.find(&format!("{tag}.{name}"))?;
            Some((name.clone(), tree.catalog.point(point).unit.clone()))
        };
        let units = parameters.keys().filter_map(unit_of).collect();
        let [lot, formula] = [lot, formula].map(|text| text.filter(|text| !text.is_empty()));
        Ok(Self { tag: tag.into(), number, lot, formula, parameters, units })
    }

    /// It is Good only once the batch's record shows it.
    pub async fn give(&self, copy: &CopyClient) -> StatusCode {
        let Self { tag, number, lot, formula, parameters, units } = self.clone();
        // Either name may have a hyphen, so only the copy can say where the unit's ends.
        let all = match copy.batch_units(1).await {
            Ok(all) => all,
            Err(error) => return values::status_of_error(&error),
        };
        let Some((unit, recipe)) = recipe_tagged(&all, &tag) else {
            return StatusCode::BadNodeIdUnknown;
        };
        let order = BatchOrder::Start { recipe: recipe.into(), lot, formula, parameters, units };
        match copy.order_batch(unit, number, &order).await {
            Ok(receipt) if receipt.is_taken => StatusCode::Good,
            Err(error @ Error::Refused { status: 409, .. }) if !error.is_for(Reason::Overtaken) => {
                StatusCode::BadInvalidState
            }
            Err(error) if error.changed_nothing() => values::status_of_error(&error),
            _ => StatusCode::BadTimeout,
        }
    }
}

/// The names of its unit and its own.
fn recipe_tagged<'a>(units: &'a [BatchUnit], tag: &str) -> Option<(&'a str, &'a str)> {
    for BatchUnit { unit, recipes, .. } in units {
        if let Some(recipe) = recipes.iter().find(|it| format!("{unit}-{}", it.name) == tag) {
            return Some((unit, &recipe.name));
        }
    }
    None
}
