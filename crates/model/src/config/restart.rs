//! The key `restart`, which has one value left. A revision that is already saved may have another, and runs as strict.

use serde::Deserialize;
use toml::Spanned;

use super::error::{Checked, Mistake};

#[derive(Deserialize)]
struct Heading {
    restart: Spanned<String>,
}

/// Refuses a person's file that expects a bare majority to resume.
pub(super) fn check(text: &str) -> Checked<()> {
    // A key has one spelling, but for escapes.
    if !text.contains("restart") && !text.contains('\\') {
        return Ok(());
    }
    match toml::from_str(text) {
        Ok(Heading { restart }) if restart.get_ref() != "strict" => Err(Mistake::at(
            &restart,
            "`restart` can only be \"strict\", since resuming without an absent copy could lose saved writes",
            "delete this line; if the plant runs release 0.2.0, apply that change with it before you upgrade. \
             To drive without an absent copy, use `baton arbiter grant`",
        )),
        _ => Ok(()),
    }
}

#[cfg(test)]
mod tests {
    use crate::config::parse_seated;
    use crate::{Line, Sources};

    fn file_with(restart: &str) -> String {
        let nodes = [("copy", "a"), ("copy", "b"), ("copy", "c"), ("gateway", "g")].iter().zip(1..);
        let nodes = String::from_iter(nodes.map(|((kind, name), n)| {
            format!("[[{kind}]]\nname = {name:?}\naddress = \"10.0.0.{n}\"\n")
        }));
        format!(
            "name = \"l\"\nrestart = {restart:?}\n{nodes}simulate = true\n[[unit]]\nname = \"U\"\ngateways = [\"g\"]\nactuators = [{{ name = \"V\", safe = 0 }}]\n"
        )
    }

    #[test]
    fn a_provisional_file_is_refused_with_the_step_to_take_and_a_saved_one_still_opens() {
        let strict = Line::parse("line.toml", &file_with("strict")).unwrap();
        let text = file_with("provisional");
        let refusal = Line::parse("line.toml", &text).unwrap_err().to_string();
        assert!(
            refusal.contains("line.toml:2:") && refusal.contains("delete this line"),
            "{refusal}"
        );
        let saved = parse_seated("line.toml", &text, &Sources::new(), (|_| None, None)).unwrap();
        assert_eq!(saved.digests().of_copy, strict.digests().of_copy);
    }
}
