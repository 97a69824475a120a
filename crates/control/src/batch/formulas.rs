//! What the log keeps for batches beside their records: a recipe's formulas, and the label of each start.
//!
//! Control understands neither. A copy turns a formula into amounts before it saves a start.
//! See `journal/decisions/lots-and-formulas.md`.

use std::collections::BTreeMap;

use baton_model::{Append, BookLine};
use serde::{Deserialize, Serialize};

/// All the formulas of one recipe. They are one bookmark, so of two changes at once the log takes only the first.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Formulas {
    /// It rises with every change.
    pub version: u64,
    /// By their names.
    pub named: BTreeMap<String, Formula>,
}

/// A named set of amounts.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Formula {
    /// That of its recipe's formulas, when it was last changed.
    pub version: u64,
    /// The name of the token that did so.
    pub who: String,
    /// When, since 1970.
    pub unix_ms: u64,
    /// By parameter: the amount, and its unit or the name of its choice.
    pub amounts: BTreeMap<String, (f64, String)>,
}

/// What a start says of its batch, beside its amounts. It is saved in the start's own entry of the log.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Label {
    /// Its lot number.
    pub lot: Option<String>,
    /// Its formula's name and version.
    pub formula: Option<(String, u64)>,
    /// The parameters for which the start gave other amounts than that formula.
    pub departures: Vec<String>,
}

impl Formulas {
    const BOOK: &str = "formulas/";
    /// The most that those of one recipe may weigh, since they are saved in one entry.
    pub const MOST_BYTES: usize = 32 << 10;
    /// The same for those of a line, which every snapshot carries.
    pub const MOST_BYTES_OF_A_LINE: usize = 256 << 10;

    /// The name of the book whose last line has a recipe's.
    pub fn bookmark_of(unit: &str, recipe: &str) -> String {
        Append::bookmark_of(&Self::book_of(unit, recipe))
    }

    /// The unit and the recipe whose formulas are in the book of this name.
    pub fn owner_of(book: &str) -> Option<(&str, &str)> {
        book.strip_prefix(&Append::bookmark_of(Self::BOOK))?.split_once('/')
    }

    /// Those in the last line of that book.
    pub fn of(mark: &BookLine) -> Self {
        postcard::from_bytes(&mark.body).unwrap_or_default()
    }

    /// What saves them, unless the log has their version already.
    pub fn append(&self, unit: &str, recipe: &str) -> Append {
        let number = BookLine::FIRST_BOOKMARK + self.version;
        let body = postcard::to_stdvec(self).expect("formulas are plain data").into();
        let lines = vec![BookLine { number, unix_ms: 0, body }];
        Append { book: Self::book_of(unit, recipe), lines, keep_from: None }
    }

    fn book_of(unit: &str, recipe: &str) -> String {
        format!("{}{unit}/{recipe}", Self::BOOK)
    }
}

impl Label {
    /// The name of the book that has a unit's, by the index of each start's entry.
    pub fn book_of(unit: &str) -> String {
        format!("labels/{unit}")
    }
}
