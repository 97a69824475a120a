//! A single expression, such as a condition in a line's file.

use crate::{External, Mistake, Moment, Program, Scalar};

/// An expression has no loops, so the limit on its size bounds its time.
const BUDGET: u32 = u32::MAX;

/// An expression over named numbers. It remembers nothing.
///
/// Every name in it is an `LREAL` input. A name may have dots, as `FIC1.SP` has, and any other tag goes
/// in double quotes.
///
/// ```
/// use baton_logic::{Expression, Scalar};
///
/// let drop = Expression::compile(r#"MAX(PT1 - "R2-PT2", 0)"#, Scalar::Lreal).unwrap();
/// assert_eq!(drop.inputs()[1].name, "R2-PT2");
/// assert_eq!(drop.evaluate([Some(5.0), Some(3.5)]), Some(1.5));
/// assert_eq!(drop.evaluate([Some(5.0), None]), None);
/// ```
#[derive(Debug)]
pub struct Expression(Program);

impl Expression {
    /// Compiles one whose result is of this type.
    pub fn compile(text: &str, result: Scalar) -> Result<Self, Vec<Mistake>> {
        crate::compiler::compile_expression(text, result).map(Self)
    }

    /// The names in it, in the order in which they first come.
    pub fn inputs(&self) -> &[External] {
        self.0.externals()
    }

    /// Its value, given one for each of its inputs. It has none if an input has none and the expression
    /// never asks whether that one is `GOOD`, or if it divides by zero, or if any step gives what is not a number.
    pub fn evaluate(&self, values: impl IntoIterator<Item = Option<f64>>) -> Option<f64> {
        let mut kept = [0];
        let mut run = self.0.begin(&kept);
        for (input, value) in self.inputs().iter().zip(values) {
            run.set(input, value.or(input.is_guarded.then_some(0.0))?, value.is_some());
        }
        run.scan(Moment::default(), BUDGET).ok()?;
        run.keep(&mut kept);
        self.0.variables()[0].number(&kept).filter(|value| value.is_finite())
    }
}
