//! Which values a point takes. Every way in judges a value, and reads a typed one, by this page.

/// Which numbers within its span a point can have.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Steps {
    /// Any.
    Any,
    /// Whole ones: it is a count or a code.
    Whole,
    /// Whole ones from 0, which have these names.
    Choices(&'static [&'static str]),
}

/// The values that a point takes. `S` is a choice's name, which a client has as a `String`.
#[derive(Clone, Copy, Debug)]
pub struct Domain<'a, S = &'static str> {
    /// The lowest.
    pub min: f64,
    /// The highest.
    pub max: f64,
    /// Whether it takes only whole numbers.
    pub is_whole: bool,
    /// The name of each value from 0, if they have names.
    pub choices: &'a [S],
}

/// Why a point does not take a value. It reads well after the point's name.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("takes {takes}, and not {given}")]
pub struct Misfit {
    takes: String,
    given: String,
}

impl Domain<'static> {
    /// That of a point with this span and these steps.
    pub fn new((min, max): (f64, f64), steps: Steps) -> Self {
        let choices = if let Steps::Choices(names) = steps { names } else { &[] };
        Self { min, max, is_whole: steps != Steps::Any, choices }
    }
}

impl<S: AsRef<str>> Domain<'_, S> {
    /// The value, if the point takes it.
    pub fn admit(&self, value: f64) -> Result<f64, Misfit> {
        let fits =
            (self.min..=self.max).contains(&value) && (!self.is_whole || value.fract() == 0.0);
        // Adding zero turns -0 into 0.
        fits.then_some(value + 0.0).ok_or_else(|| self.misfit(value.to_string(), ""))
    }

    /// What a person means by `text`: a number, or a choice's name in either case.
    pub fn parse(&self, text: &str) -> Result<f64, Misfit> {
        let text = text.trim();
        let named = self.choices.iter().position(|name| name.as_ref().eq_ignore_ascii_case(text));
        let value = named.map(|position| position as f64).or_else(|| text.parse().ok());
        let hint = match text.contains(',') && self.choices.is_empty() {
            true => ", with a point for decimals and no commas between thousands",
            false => "",
        };
        self.admit(value.ok_or_else(|| self.misfit(format!("`{text:.80}`"), hint))?)
    }

    fn misfit(&self, given: String, hint: &str) -> Misfit {
        let (Self { min, max, .. }, names) = (self, self.choices.iter().map(S::as_ref));
        let choices = Vec::from_iter(names.zip(0..).map(|(name, n)| format!("{n} ({name})")));
        let takes = match (choices.split_last(), self.is_whole) {
            (Some((last, others)), _) => format!("{} or {last}", others.join(", ")),
            (None, true) => format!("a whole number in the range {min} to {max}{hint}"),
            (None, false) => format!("a number in the range {min} to {max}{hint}"),
        };
        Misfit { takes, given }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_choice_is_taken_by_its_name_or_number_and_nothing_between() {
        let command = Domain::new((0.0, 1.0), Steps::Choices(&["stop", "run"]));
        assert_eq!(["stop", " RUN", "1.0"].map(|it| command.parse(it)), [0.0, 1.0, 1.0].map(Ok));
        for text in ["0.5", "0.999999", "1e-9", "2", "auto", "", "nan"] {
            let message = command.parse(text).unwrap_err().to_string();
            assert!(message.starts_with("takes 0 (stop) or 1 (run), and not"), "{message}");
        }
    }

    #[test]
    fn a_number_that_could_mean_two_things_is_refused() {
        let setpoint = Domain::new((-10.0, 10_000.0), Steps::Any);
        assert_eq!(["7.5", "-2", "1e3"].map(|it| setpoint.parse(it)), [7.5, -2.0, 1e3].map(Ok));
        for text in ["7,5", "1,000", "1 000", "50%", "0x10", "inf", "NaN", "10001"] {
            assert!(setpoint.parse(text).is_err(), "{text}");
        }
        assert!(Domain::new((0.0, 42.0), Steps::Whole).admit(0.4).is_err());
    }
}
