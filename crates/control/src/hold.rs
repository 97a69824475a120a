//! What an approximate start knows of a latch.
//!
//! A saved `.MODE` of auto may have stood for a week, or be an order that was given while the gateway
//! was down. The state tells them apart. For when that is lost, control saves the difference in `.HELD`.
//! It cannot mark the order itself, by writing it again: that could overrule a "stop" from the same instant.

use baton_model::PointId;

use crate::layout::{Layout, Slot};
use crate::scan::Scan;

/// A block's `.HELD`, if it has one: whether only an order may let it move by itself again.
#[derive(Debug)]
pub struct Hold(Option<Slot>);

impl Hold {
    pub fn new(layout: &mut Layout<'_>, point: Option<PointId>) -> Self {
        Self(point.map(|point| layout.slot(point)))
    }

    /// Whether this step starts from nothing, and the block was held when control last saved anything.
    pub fn is_inherited(&self, scan: &Scan<'_>) -> bool {
        scan.is_start && self.0.is_some_and(|slot| scan.setting(slot) != 0.0)
    }

    pub fn note(&self, scan: &mut Scan<'_>, is_held: bool) {
        self.0.into_iter().for_each(|slot| scan.reply(slot, u8::from(is_held).into()));
    }
}
